//! Finds the request that an earlier run of a command has made, on this machine or on another.

use std::time::Duration;

use api::{Account, MAX_PAGE, RequestQuery};
use chain::{Action, Request};
use primitives::{Key, RequestId};

use super::Wallet;
use super::outbox::Command;
use super::progress::Progress;
use super::send::Options;
use crate::output::advise;

const POLL: Duration = Duration::from_millis(500);
/// How many nonces are searched from the account's next one on. A request there waits behind a gap, which a new one would fill.
const BEHIND_A_GAP: u64 = 40;

/// What a command asks for.
pub(super) struct Order {
    /// For `withdraw all`, its amount means nothing, and nor does a maximum fee that the owner did not choose.
    pub(super) action: Action,
    pub(super) is_all: bool,
    /// Whether the owner chose the maximum fee.
    pub(super) has_max_fee: bool,
}

impl Order {
    pub(super) fn plain(action: Action) -> Self {
        Self { action, is_all: false, has_max_fee: false }
    }

    /// What this run asks for if it repeats `earlier`. The amount of `withdraw all` stays, although the balance may have changed.
    pub(super) fn repeating(&self, earlier: &Request) -> Action {
        let mut action = self.action.clone();
        if let Action::Withdraw { amount, max_fee, .. } = &mut action {
            *max_fee = earlier.action.max_fee().unwrap_or_default().max(*max_fee);
            if self.is_all {
                *amount = earlier.action.amount();
            }
        }
        action
    }
}

impl Wallet {
    /// For a command with a reference: the account, and the request that has that reference. `sample` is the order, signed under any nonce.
    ///
    /// A payment is made twice if it is signed while a lower nonce can still go to the same reference, and no node can rule that out
    /// for a nonce that is not saved. So the answer is `None` only when every lower nonce is saved.
    pub(super) async fn earlier_use(
        &self,
        order: &Order,
        sample: &Request,
        options: &Options,
    ) -> anyhow::Result<(Account, Option<Request>)> {
        let query = RequestQuery { reference: Some(sample.reference.clone()), id: None };
        let mut progress = None;
        loop {
            // The account is read first, so the search covers every nonce that it calls saved.
            let account = self.node.account(sample.account).await?;
            if let Some(earlier) = self.signed_at_node(sample.account, &query).await? {
                let id = earlier.id();
                if (Request { nonce: earlier.nonce, action: order.repeating(&earlier), ..sample.clone() })
                    .id()
                    != id
                {
                    let problem =
                        format!("the reference {} already names another payment, {id}", sample.reference);
                    let advice = format!("Nothing was signed. See `larkspur wallet status {id}`.");
                    return Err(advise(problem, advice).into());
                }
                return Ok((account, Some(earlier)));
            }
            if options.nonce.unwrap_or(account.next_nonce) <= account.saved.nonce {
                return Ok((account, None));
            }
            let problem = format!("the account's request number {} is not saved yet", account.saved.nonce);
            if !options.wait {
                let advice = "Nothing was signed, since only a seal can show that the reference is unused. Run the command again later, or add --wait.";
                return Err(advise(problem, advice).into());
            }
            progress.get_or_insert_with(Progress::new).show((), format!("waiting to sign: {problem}"));
            tokio::time::sleep(POLL).await;
        }
    }

    /// For a command without a reference: the account, and the request to go on with, unless a new one is to be made.
    ///
    /// Nothing tells another try from a second payment like the first, so it fails where the owner may mean either.
    pub(super) async fn earlier_run(
        &self,
        order: &Order,
        sample: &Request,
        command: &Command<'_>,
        options: &Options,
    ) -> anyhow::Result<(Account, Option<Request>)> {
        let (outbox, account) = (self.outbox().await?, self.node.account(sample.account).await?);
        let (unfinished, last) = (command.unfinished()?, command.last()?);
        if unfinished.is_some() || options.nonce.is_some() {
            return Ok((account, unfinished.or(last)));
        }
        let known = if order.is_all { None } else { self.newest_like(sample, account.next_nonce).await? };
        let newest = last.into_iter().chain(known).max_by_key(|it| it.nonce);
        let Some(earlier) = newest.filter(|it| !outbox.is_closed(it.id())) else {
            return Ok((account, None));
        };

        let id = earlier.id();
        let status = self.node.requests(vec![id]).await?.pop().flatten();
        let is_stuck = status.is_none_or(|it| it.waiting.is_some());
        let offers_more = |kept: Request| order.has_max_fee && order.action.max_fee() > kept.action.max_fee();
        if is_stuck || outbox.find(id)?.is_some_and(offers_more) {
            return Ok((account, Some(earlier)));
        }
        Err(made_already(id).into())
    }

    /// The newest request that differs from `sample` only in its nonce and its maximum fee, among the account's last nonces.
    async fn newest_like(&self, sample: &Request, next_nonce: u64) -> anyhow::Result<Option<Request>> {
        let nonces = (0..next_nonce.saturating_add(BEHIND_A_GAP)).rev().take(MAX_PAGE);
        let ids = nonces.map(|nonce| Request { nonce, ..sample.clone() }.id()).collect();
        let Some(status) = self.node.requests(ids).await?.into_iter().flatten().next() else {
            return Ok(None);
        };
        self.signed_at_node(sample.account, &RequestQuery { reference: None, id: Some(status.id) }).await
    }

    /// Money is lost if the wallet signs again what a node has made up, so it must carry the account's signature for this network.
    pub(super) async fn signed_at_node(
        &self,
        account: Key,
        query: &RequestQuery,
    ) -> anyhow::Result<Option<Request>> {
        let Some(request) = self.node.signed_request(account, query).await? else { return Ok(None) };
        let is_genuine = request.account == account
            && query.id.is_none_or(|id| id == request.id())
            && request.clone().check(self.outbox().await?.network).is_ok();
        if !is_genuine {
            let problem = "the node answered with a request that you did not sign, or did not ask for";
            return Err(advise(problem, "Do not use this node. Name another with --node.").into());
        }
        Ok(Some(request))
    }
}

fn made_already(id: RequestId) -> api::Error {
    advise(
        format!(
            "this account has made the very same request, {id}, and this wallet has not shown it as saved"
        ),
        format!(
            "No new one was made. Follow it with `larkspur wallet status {id} --wait`. To make a second payment like it, give a --reference."
        ),
    )
}
