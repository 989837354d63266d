//! Requests that have no reference. Only its nonce keeps such a request from being paid twice, so the wallet must find the one that an
//! earlier run of the command has made, on this machine or on another.

use std::time::Duration;

use api::{Account, RequestStatus};
use chain::{Once, Request};
use primitives::{Key, RequestId};

use super::Wallet;
use super::fate::{Fate, Records, terms_of};
use super::order::Order;
use super::outbox::Command;
use super::progress::Progress;
use super::send::GOING_ON;
use crate::output::{advise, explain};

const POLL: Duration = Duration::from_millis(500);

impl Wallet {
    pub(super) async fn send_without_reference(&self, order: &Order) -> anyhow::Result<()> {
        let outbox = self.outbox().await?;
        let terms = terms_of(&order.action, self.secret()?.key(), order.is_all);
        let command = outbox.command(terms, order.options.nonce);
        loop {
            let request = self.file_order(order, &command).await?;
            let outcome = if order.options.wait || order.options.nonce.is_some() || !order.action.is_payment()
            {
                self.deliver(&request, order.options.wait).await
            } else {
                self.deliver_to_a_block(&request).await
            };
            let error = match outcome {
                // Its owner may well run the command again to offer more, even just after a block has recorded it.
                Ok(RequestStatus { waiting: Some(_), .. }) => return command.leave_waiting(),
                Ok(_) => return command.finish(request.id()),
                Err(error) => error,
            };
            let is_final = explain(&error).is_final;
            if is_final && self.in_place_of(order, &request).await?.is_some() {
                continue;
            }
            let failure = self.failure_of(&error, &request).await?;
            // A request is given up only once it is certain that no block will ever record it.
            if is_final {
                outbox.close(request.id()).and_then(|()| command.finish(request.id()))?;
            }
            return Err(failure.into());
        }
    }

    /// Signs the order, or an earlier run's request again, and files that as the command's.
    async fn file_order(&self, order: &Order, command: &Command<'_>) -> anyhow::Result<Request> {
        let mut progress = None;
        loop {
            // The account is read first, so the search covers every nonce that it calls saved.
            let records = self.records().await?;
            let (account, unfinished) =
                (&records.account, self.unfinished_run(order, &records, command).await?);
            let last = command.last()?;
            let earlier = match (unfinished.clone(), order.options.nonce) {
                (Some(it), _) => Some(it),
                (None, Some(nonce)) => self.under_nonce(order, account.key, nonce, last.clone()).await?,
                (None, None) => self.open_run(order, &records, last.clone()).await?,
            };
            let earlier = match earlier {
                Some(it) => Some(self.in_place_of(order, &it).await?.unwrap_or(it)),
                // Money is lost if a payment takes any but the first nonce that is not saved. Another machine may run the same command
                // at a node that has heard nothing of this one, and only their common nonce then keeps both from being paid.
                None if order.options.nonce.is_none()
                    && order.action.is_payment()
                    && account.next_nonce > account.saved.nonce =>
                {
                    wait_to_sign(account, order.options.wait, &mut progress).await?;
                    continue;
                }
                None => None,
            };
            let fresh = Once::Nonce(order.options.nonce.unwrap_or(account.next_nonce));
            let (request, mut leeway) = self.sign_order(order, &records, earlier.as_ref(), fresh).await?;
            let Ok(lock) = leeway.lock(self.outbox().await?, std::slice::from_ref(&request))? else {
                continue;
            };
            // Another run of this command may have made a request meanwhile.
            if (command.unfinished()?, command.last()?) != (unfinished, last) {
                continue;
            }
            if earlier.is_some() {
                eprintln!("{GOING_ON}");
            }
            command.begin(&request, &lock)?;
            // Under the same nonce it is the same request, and the version with the higher maximum fee is sent.
            return self.outbox().await?.keep(request);
        }
    }

    /// The request that the command is unfinished with, unless another command has since shown the owner how it ended.
    ///
    /// Nothing tells another try from a second payment like the first, so it fails where the owner may mean either.
    async fn unfinished_run(
        &self,
        order: &Order,
        records: &Records,
        command: &Command<'_>,
    ) -> anyhow::Result<Option<Request>> {
        let has_succeeded = command.was_left_waiting()?;
        let Some(request) = command.unfinished()? else { return Ok(None) };
        let id = request.id();
        if order.options.nonce.is_some() || !self.outbox().await?.was_closed(id, &self.at_start) {
            return Ok(Some(request));
        }
        let is_saved = matches!(self.fates(records, &[&request]).await?[..], [Fate::Known(_)]);
        if is_saved && !has_succeeded && self.twin_of(&request).await?.is_none() {
            let problem =
                format!("the last run of this command did not finish, but its request {id} is saved");
            let advice = format!(
                "No new one was made. See `larkspur wallet status {id}`. To make a second payment like it, give a --reference, or add `--nonce {}`.",
                records.account.next_nonce
            );
            return Err(advise(problem, advice).into());
        }
        command.finish(id).map(|()| None)
    }

    /// The request that another run of this command has made under the nonce of `request`, with another amount or price.
    async fn in_place_of(&self, order: &Order, request: &Request) -> anyhow::Result<Option<Request>> {
        let terms = terms_of(&order.action, request.account, order.is_all);
        let Some(nonce) = request.nonce().filter(|_| terms != request.action.terms(request.account)) else {
            return Ok(None);
        };
        let found = self.newest_like(request.account, terms, nonce).await?;
        match found.filter(|it| it.nonce() == Some(nonce) && it.id() != request.id()) {
            Some(it) if !order.is_all || self.was_for_all(&it).await? => Ok(Some(it)),
            _ => Ok(None),
        }
    }

    /// What a command with `--nonce` goes on with. That is `last`, which it made from this wallet, unless its amount or price varies.
    ///
    /// Signing `all` anew would give another request if the balance has changed, or by chance the very one that named its amount.
    async fn under_nonce(
        &self,
        order: &Order,
        account: Key,
        nonce: u64,
        last: Option<Request>,
    ) -> anyhow::Result<Option<Request>> {
        let terms = terms_of(&order.action, account, order.is_all);
        if !order.is_all && order.action.is_payment() {
            return Ok(last);
        }
        let Some(found) =
            self.newest_like(account, terms, nonce).await?.filter(|it| it.nonce() == Some(nonce))
        else {
            return Ok(last);
        };
        if !order.is_all || self.was_for_all(&found).await? {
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
        records: &Records,
        last: Option<Request>,
    ) -> anyhow::Result<Option<Request>> {
        let (outbox, account) = (self.outbox().await?, records.account.key);
        let terms = terms_of(&order.action, account, order.is_all);
        let known = if order.is_all {
            self.rule_out_all_from_elsewhere(account, terms, last.as_ref()).await?;
            None
        } else {
            match self.newest_like(account, terms, u64::MAX).await? {
                // A node of release 0.2.0 finds a watch only at its own price.
                None if terms != order.action.terms(account) => {
                    self.newest_like(account, order.action.terms(account), u64::MAX).await?
                }
                known => known,
            }
        };
        let newest = last.into_iter().chain(known).max_by_key(Request::nonce);
        let Some(earlier) = newest.filter(|it| !outbox.was_closed(it.id(), &self.at_start)) else {
            return Ok(None);
        };
        // `withdraw all` has got here only if the owner was shown whatever took the place of its request.
        if order.is_all && self.in_place_of(order, &earlier).await?.is_some() {
            return Ok(None);
        }

        let id = earlier.id();
        let is_stuck = match &self.fates(records, &[&earlier]).await?[..] {
            [Fate::Known(status)] => status.waiting.is_some(),
            _ => true,
        };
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
