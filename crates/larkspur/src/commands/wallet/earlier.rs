//! Finds the request that an earlier run of a command has made, on this machine or on another.

use std::time::Duration;

use api::{Account, RequestQuery};
use chain::{Action, Request};
use primitives::{Key, RequestId};

use super::outbox::Command;
use super::progress::Progress;
use super::send::Options;
use super::{Wallet, with_retries};
use crate::output::advise;

const POLL: Duration = Duration::from_millis(500);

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

    fn is_payment(&self) -> bool {
        matches!(self.action, Action::Withdraw { .. } | Action::Transfer { .. })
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
        let query = RequestQuery { reference: Some(sample.reference.clone()), ..RequestQuery::default() };
        let mut progress = None;
        loop {
            // The account is read first, so the search covers every nonce that it calls saved.
            let account = with_retries(async || self.node.account(sample.account).await).await?;
            // So is a cancellation, so the search also covers a request that was made after that.
            let not_cancelled = self.rule_out_cancelled(sample, &account, options).await;
            if let Some(earlier) = self.signed_at_node(sample.account, &query).await? {
                let id = earlier.id();
                let again =
                    Request { once: earlier.once, action: order.repeating(&earlier), ..sample.clone() };
                if again.id() != id || order.is_all && !self.was_for_all(&earlier).await? {
                    let problem =
                        format!("the reference {} already names another payment, {id}", sample.reference);
                    let advice = format!("Nothing was signed. See `larkspur wallet status {id}`.");
                    return Err(advise(problem, advice).into());
                }
                return Ok((account, Some(earlier)));
            }
            let nonce = options.nonce.unwrap_or(account.next_nonce);
            if nonce <= account.saved.nonce {
                return not_cancelled.map(|()| (account, None));
            }
            if nonce > account.next_nonce && !options.wait {
                let problem =
                    format!("the node knows no request number {} of this account", account.next_nonce);
                let advice = "Nothing was signed, since a reference waits until all earlier numbers are saved. Leave out --nonce, or add --wait.";
                return Err(advise(problem, advice).into());
            }
            wait_to_sign(&account, "that the reference is unused", options, &mut progress).await?;
        }
    }

    /// Fails if the last request that this wallet kept for the reference was cancelled. A retry must not undo that, so the owner has
    /// to name a later nonce.
    async fn rule_out_cancelled(
        &self,
        sample: &Request,
        account: &Account,
        options: &Options,
    ) -> anyhow::Result<()> {
        let last = self.outbox().await?.newest_with_reference_of(sample)?;
        let Some(last) = last.filter(|it| options.nonce <= it.nonce()) else {
            return Ok(());
        };
        let cancellation = last.cancellation_id();
        if with_retries(async || self.node.request(cancellation).await).await?.is_none_or(|it| !it.is_saved())
        {
            return Ok(());
        }
        let message =
            format!("the request with the reference {} was cancelled: {}", last.reference, last.id());
        let what_to_do = format!(
            "Nothing was signed. To pay it after all, add `--nonce {}`, or give a new --reference.",
            account.next_nonce
        );
        Err(api::Error { message, what_to_do, ..api::Error::cancelled() }.into())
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
        let mut progress = None;
        loop {
            // The account is read first, so the search covers every nonce that it calls saved.
            let account = with_retries(async || self.node.account(sample.account).await).await?;
            let (unfinished, last) = (command.unfinished()?, command.last()?);
            if unfinished.is_some() {
                return Ok((account, unfinished));
            }
            if let Some(nonce) = options.nonce {
                return Ok((account, self.under_nonce(order, sample.account, nonce, last).await?));
            }
            let earlier = self.open_run(order, sample, last).await?;
            // Money is lost if a payment takes any but the first nonce that is not saved. Another machine may run the same command
            // at a node that has heard nothing of this one, and only their common nonce then keeps both from being paid.
            if earlier.is_some() || !order.is_payment() || account.next_nonce <= account.saved.nonce {
                return Ok((account, earlier));
            }
            wait_to_sign(&account, "that it was not signed elsewhere", options, &mut progress).await?;
        }
    }

    /// What a command with `--nonce` goes on with. That is `last`, which it made from this wallet, unless it is `withdraw all`.
    ///
    /// Signing `all` anew would give another request if the balance has changed, or by chance the very one that named its amount.
    async fn under_nonce(
        &self,
        order: &Order,
        account: Key,
        nonce: u64,
        last: Option<Request>,
    ) -> anyhow::Result<Option<Request>> {
        let Some(terms) = order.action.terms_of_any_amount(account).filter(|_| order.is_all) else {
            return Ok(last);
        };
        let Some(found) =
            self.newest_like(account, terms, nonce).await?.filter(|it| it.nonce() == Some(nonce))
        else {
            return Ok(last);
        };
        if self.was_for_all(&found).await? {
            return Ok(Some(found));
        }
        if last.is_some() {
            return Ok(last);
        }
        let id = found.id();
        let problem =
            format!("the account's request with nonce {nonce} is a withdrawal of a named amount, {id}");
        Err(advise(problem, format!("Nothing was signed. See `larkspur wallet status {id}`.")).into())
    }

    /// Whether `withdraw all` made `request`, on any machine.
    pub(super) async fn was_for_all(&self, request: &Request) -> anyhow::Result<bool> {
        Ok(request.is_marked_as_all(self.outbox().await?.network, &self.secret()?))
    }

    /// The request of an earlier run that this one is to go on with. `last` is what the command last made from this wallet.
    async fn open_run(
        &self,
        order: &Order,
        sample: &Request,
        last: Option<Request>,
    ) -> anyhow::Result<Option<Request>> {
        let outbox = self.outbox().await?;
        let known = match sample.action.terms_of_any_amount(sample.account).filter(|_| order.is_all) {
            Some(terms) => {
                self.rule_out_all_from_elsewhere(sample.account, terms, last.as_ref()).await?;
                None
            }
            None => self.newest_like(sample.account, sample.action.terms(sample.account), u64::MAX).await?,
        };
        let newest = last.into_iter().chain(known).max_by_key(Request::nonce);
        let Some(earlier) = newest.filter(|it| !outbox.was_closed(it.id(), &self.at_start)) else {
            return Ok(None);
        };

        let id = earlier.id();
        let status = self.node.requests(vec![id]).await?.pop().flatten();
        let is_stuck = status.is_none_or(|it| it.waiting.is_some());
        let offers_more = |kept: Request| order.has_max_fee && order.action.max_fee() > kept.action.max_fee();
        if is_stuck || outbox.is_closed(id)? || outbox.find(id)?.is_some_and(offers_more) {
            return Ok(Some(earlier));
        }
        Err(made_already("the very same request", id).into())
    }

    /// Another client does not mark a request as for `all`, so any withdrawal to the same address may have been. Fails if there is one that
    /// this wallet has neither made nor shown as ended. Those below the nonce of `last` were looked at when it was signed.
    async fn rule_out_all_from_elsewhere(
        &self,
        account: Key,
        terms: RequestId,
        last: Option<&Request>,
    ) -> anyhow::Result<()> {
        let outbox = self.outbox().await?;
        let (first_nonce, mut last_nonce) = (last.and_then(Request::nonce).unwrap_or(0), Some(u64::MAX));
        while let Some(up_to) = last_nonce.filter(|&nonce| nonce >= first_nonce)
            && let Some(found) = self.newest_like(account, terms, up_to).await?
            && let Some(nonce) = found.nonce().filter(|&nonce| nonce >= first_nonce)
        {
            let id = found.id();
            if last.is_none_or(|it| it.id() != id)
                && !outbox.was_closed(id, &self.at_start)
                && !outbox.has_ordered(&found)?
            {
                return Err(made_already("a withdrawal to that address from another wallet", id).into());
            }
            last_nonce = nonce.checked_sub(1);
        }
        Ok(())
    }

    /// The account's newest request with these [terms](Action::terms), up to a nonce.
    async fn newest_like(
        &self,
        account: Key,
        terms: RequestId,
        last_nonce: u64,
    ) -> anyhow::Result<Option<Request>> {
        let query =
            RequestQuery { like: Some(terms), last_nonce: Some(last_nonce), ..RequestQuery::default() };
        self.signed_at_node(account, &query).await
    }

    /// Money is lost if the wallet signs again what a node has made up, so it must carry the account's signature for this network.
    pub(super) async fn signed_at_node(
        &self,
        account: Key,
        query: &RequestQuery,
    ) -> anyhow::Result<Option<Request>> {
        let find = async || self.node.signed_request(account, query).await;
        let Some(request) = with_retries(find).await? else { return Ok(None) };
        let is_genuine = request.account == account
            && query.id.is_none_or(|id| id == request.id())
            && query.like.is_none_or(|terms| request.terms().contains(&terms))
            && query.last_nonce.is_none_or(|last| request.nonce() <= Some(last))
            && request.clone().check(self.outbox().await?.network).is_ok();
        if !is_genuine {
            let problem = "the node answered with a request that you did not sign, or did not ask for";
            return Err(advise(problem, "Do not use this node. Name another with --node.").into());
        }
        Ok(Some(request))
    }
}

/// Lets a moment pass. Without `--wait` it fails instead if the wait may never end. `unknown` is what only a seal can show.
async fn wait_to_sign(
    account: &Account,
    unknown: &str,
    options: &Options,
    progress: &mut Option<Progress<bool>>,
) -> anyhow::Result<()> {
    let problem = if account.held_up {
        format!("the account's request with nonce {} is held up, and not saved yet", account.latest.nonce)
    } else {
        format!("the account's request with nonce {} is not saved yet", account.saved.nonce)
    };
    if account.held_up && !options.wait {
        let advice = format!(
            "Nothing was signed, since only a seal can show {unknown}. Reprice or cancel that request, or add --wait."
        );
        return Err(advise(problem, advice).into());
    }
    let line = format!("waiting to sign: {problem}, and only a seal can show {unknown}");
    progress.get_or_insert_with(Progress::new).show(account.held_up, line);
    tokio::time::sleep(POLL).await;
    Ok(())
}

fn made_already(what: &str, id: RequestId) -> api::Error {
    advise(
        format!("this account has made {what}, {id}, and this wallet has not shown it as saved"),
        format!(
            "No new one was made. Follow it with `larkspur wallet status {id} --wait`. To make a second payment like it, give a --reference."
        ),
    )
}
