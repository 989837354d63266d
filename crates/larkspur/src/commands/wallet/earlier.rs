//! Requests that have no reference. Only its nonce keeps such a request from being paid twice, so the wallet must find the one that an
//! earlier run of the command has made, on this machine or on another.

use std::time::Duration;

use api::{Account, RequestQuery};
use chain::{Once, Reference, Request};
use primitives::{Key, RequestId};

use super::Wallet;
use super::order::Order;
use super::outbox::Command;
use super::progress::Progress;
use super::send::{GOING_ON, with_next_step};
use crate::output::{advise, explain};

const POLL: Duration = Duration::from_millis(500);

impl Wallet {
    pub(super) async fn send_without_reference(&self, order: &Order) -> anyhow::Result<()> {
        let outbox = self.outbox().await?;
        let command = outbox.command(self.secret()?.key(), &order.action, order.options.nonce);
        let (account, earlier) = self.earlier_run(order, &command).await?;
        let fresh = Once::Nonce(order.options.nonce.unwrap_or(account.next_nonce));
        let mut request = self.sign_order(order, &account, earlier.as_ref(), fresh).await?;
        let claimed = command.claim(&request)?;
        if earlier.is_some() || claimed.is_some() {
            eprintln!("{GOING_ON}");
        }
        if let Some(it) = claimed {
            request = self.sign(it.once, order.repeating(&it), Reference::default(), order.is_all).await?;
        }
        // Under the same nonce it is the same request, and the version with the higher maximum fee is sent.
        let request = outbox.keep(request)?;
        match self.deliver(&request, order.options.wait).await {
            // Its owner may well run the command again to offer more, even just after a block has recorded it.
            Ok(status) if status.waiting.is_some() => Ok(()),
            Ok(_) => command.finish(request.id()),
            Err(error) => {
                // A request is given up only once it is certain that no block will ever record it.
                if explain(&error).is_final {
                    outbox.close(request.id()).and_then(|()| command.finish(request.id()))?;
                }
                Err(with_next_step(&error, &request))
            }
        }
    }

    /// The account, and the request to go on with, unless a new one is to be made.
    ///
    /// Nothing tells another try from a second payment like the first, so it fails where the owner may mean either.
    pub(super) async fn earlier_run(
        &self,
        order: &Order,
        command: &Command<'_>,
    ) -> anyhow::Result<(Account, Option<Request>)> {
        let mut progress = None;
        loop {
            // The account is read first, so the search covers every nonce that it calls saved.
            let account = self.own_account().await?;
            let (unfinished, last) = (command.unfinished()?, command.last()?);
            if unfinished.is_some() {
                return Ok((account, unfinished));
            }
            if let Some(nonce) = order.options.nonce {
                return Ok((account, self.under_nonce(order, account.key, nonce, last).await?));
            }
            let earlier = self.open_run(order, account.key, last).await?;
            // Money is lost if a payment takes any but the first nonce that is not saved. Another machine may run the same command
            // at a node that has heard nothing of this one, and only their common nonce then keeps both from being paid.
            if earlier.is_some() || !order.is_payment() || account.next_nonce <= account.saved.nonce {
                return Ok((account, earlier));
            }
            wait_to_sign(&account, order.options.wait, &mut progress).await?;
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

    /// The request of an earlier run that this one is to go on with. `last` is what the command last made from this wallet.
    async fn open_run(
        &self,
        order: &Order,
        account: Key,
        last: Option<Request>,
    ) -> anyhow::Result<Option<Request>> {
        let outbox = self.outbox().await?;
        let known = match order.action.terms_of_any_amount(account).filter(|_| order.is_all) {
            Some(terms) => {
                self.rule_out_all_from_elsewhere(account, terms, last.as_ref()).await?;
                None
            }
            None => self.newest_like(account, order.action.terms(account), u64::MAX).await?,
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

    /// The account's newest request with these [terms](chain::Action::terms), up to a nonce.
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
}

/// Lets a moment pass. Without `--wait` it fails instead if the wait may never end.
async fn wait_to_sign(
    account: &Account,
    wait: bool,
    progress: &mut Option<Progress<bool>>,
) -> anyhow::Result<()> {
    let problem = match account.hold.and_then(|hold| hold.request) {
        Some(id) => format!("the account's request {id} is held up, and not saved yet"),
        None => format!("the account's request with nonce {} is not saved yet", account.saved.nonce),
    };
    if account.held_up && !wait {
        let advice = "Nothing was signed, since only a seal can show that this payment was not signed elsewhere. Give it a --reference, reprice or cancel that request, or add --wait.";
        return Err(advise(problem, advice).into());
    }
    let line = format!("waiting to sign: {problem}. A payment with a --reference need not wait for that");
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
