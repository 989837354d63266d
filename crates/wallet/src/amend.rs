//! Resends, reprices or cancels a request that the account signed earlier. Each of these reuses the request's reference
//! or its nonce, so at most one version is ever recorded.

use api::{ErrorCode, RequestQuery};
use chain::{Action, Once, Reference, Request};
use primitives::{Bech32Key, RequestId};

use crate::Wallet;
use crate::amount::Amount;
use crate::checkout::{Fees, Row};
use crate::fate::{Fate, Use};
use crate::outbox_entry::{self, Shown};
use crate::output::{advise, explain};
use crate::records::Records;
use crate::spend::Consent;
use crate::spenders::signed_by_another;

impl Wallet {
    pub(crate) async fn resend(&self, id: RequestId, wait: bool) -> anyhow::Result<()> {
        let records = self.records_for_signing().await?;
        let request = self.signed(&records, id).await?;
        self.rule_out_rivals(&records, &request).await?;
        self.update(&records, |entries| _ = outbox_entry::add(entries, &request)).await?;
        self.about(&request, self.deliver(records, &request, wait).await.map(drop)).await
    }

    pub(crate) async fn reprice(
        &self,
        id: RequestId,
        chosen: Option<Amount>,
        consent: Consent,
        wait: bool,
    ) -> anyhow::Result<()> {
        let records = self.records_for_signing().await?;
        let earlier = self.signed(&records, id).await?;
        if !self.trusts(&earlier)? {
            return Err(signed_by_another(&earlier).into());
        }
        let Action::Withdraw { ref script, amount, max_fee: offered } = earlier.action else {
            return Err(advise("that request is not a withdrawal, so its fee is fixed", "").into());
        };
        if chosen.is_some_and(|it| it.0 < offered) {
            let problem = format!("it already offers {offered}, and that signature stays valid");
            return Err(advise(problem, "To pay less, cancel it and make a new withdrawal.").into());
        }
        let api::Quote { fee, prices, .. } = self.quote_for(amount, script).await?;
        let usual = prices.usual_limit(amount, script).max(offered);
        if chosen.is_none() && usual < fee && !self.fate(&records, &earlier).await?.is_recorded() {
            let problem = format!("a backlog has raised the fee to {fee}, and the default limit is {usual}");
            let advice =
                "Nothing was signed. Wait until the backlog has shrunk, or name a limit with --max-fee.";
            return Err(advise(problem, advice).into());
        }
        let fees = Fees { max_fee: chosen.or(Some(Amount(usual))), consent };
        let request = self.sign_again(&records, &earlier, &earlier.action, fees).await?;
        self.update(&records, |entries| _ = outbox_entry::add(entries, &request)).await?;
        self.about(&request, self.deliver(records, &request, wait).await.map(drop)).await
    }

    pub(crate) async fn cancel(&self, id: RequestId, wait: bool) -> anyhow::Result<()> {
        let records = self.records_for_signing().await?;
        let request = self.signed(&records, id).await?;
        self.take_back(records, &request, &id.to_string(), wait).await
    }

    /// It needs no copy of the request, which every node within reach may have lost.
    pub(crate) async fn cancel_reference(&self, reference: Reference, wait: bool) -> anyhow::Result<()> {
        let (records, name) = (self.records_for_signing().await?, format!("--reference {reference}"));
        match self.use_of(&records, &reference).await? {
            Use::Made(it) | Use::Open(it) => return self.take_back(records, &it, &name, wait).await,
            Use::Unused => eprintln!(
                "This node knows no request with the reference {reference}, so check that it is the right one."
            ),
            Use::Cancelled(_) => {}
        }
        let once = Once::Named { last_height: self.last_height().await? };
        let cancellation = self.cancellation(&records, once, reference).await?;
        self.send_cancellation(records, &cancellation, None, &name, wait).await
    }

    /// Whoever is told of a cancellation may refund the customer. So a reference is always used up, since only that stops the
    /// signatures which this wallet and its node do not know. `name` is how the owner has named the request.
    async fn take_back(
        &self,
        records: Records,
        request: &Request,
        name: &str,
        wait: bool,
    ) -> anyhow::Result<()> {
        if request.is_revocation() {
            return Err(advise("a revocation cannot be taken back", "Appoint another key.").into());
        }
        let (id, fate) = (request.id(), self.fate(&records, request).await?);
        if fate.is_recorded() && request.action != Action::Cancel {
            return Err(too_late(name));
        }
        // It may have come from the node, where the cancellation is about to take its place.
        if records.entry(id).is_none() {
            self.update(&records, |entries| _ = outbox_entry::add(entries, request)).await?;
        }
        let holder = self.holder_of_nonce(&records, request).await?;
        let cancellation = if request.reference.is_empty() {
            if let Some(death) = fate.death_of(request).filter(|it| !it.cancelled) {
                drop(records);
                let what_to_do = "There is nothing to cancel.".into();
                return self.about(request, Err(api::Error { what_to_do, ..death }.into())).await;
            }
            if let Some(other) = holder {
                return Err(bystander(other, "nonce"));
            }
            if let (Fate::Lost, Some(nonce), true) =
                (&fate, request.nonce(), request.action != Action::Cancel)
            {
                self.rule_out_lost_payments(&records, nonce, Some(id)).await?;
            }
            self.cancellation(&records, request.once, Reference::default()).await?
        } else {
            if holder.is_none() && request.nonce() >= Some(records.account.latest.nonce) {
                self.free_nonce(&records, request).await?;
            }
            let other = self.request_with(request.account, &request.reference).await?;
            if let Some(other) = other.filter(|it| it.id() != id && it.action != Action::Cancel) {
                return Err(bystander(other.id(), "reference"));
            }
            let last_height = self.last_height().await?.max(request.last_height().unwrap_or_default());
            self.cancellation(&records, Once::Named { last_height }, request.reference.clone()).await?
        };
        self.send_cancellation(records, &cancellation, Some(id), name, wait).await
    }

    /// Sends a cancellation of the request's nonce, so that the account's later ones can follow.
    async fn free_nonce(&self, records: &Records, request: &Request) -> anyhow::Result<()> {
        use ErrorCode::{NonceContested, NonceTooFar, NonceUsed};

        let Some(nonce) = request.nonce() else { return Ok(()) };
        match self.rule_out_lost_payments(records, nonce, Some(request.id())).await {
            Err(error) if explain(&error).code == NonceContested => return Ok(()),
            checked => checked?,
        }
        match self.node.relay(&self.cancellation(records, request.once, Reference::default()).await?).await {
            Err(error) if matches!(error.code(), Some(NonceContested | NonceUsed | NonceTooFar)) => Ok(()),
            sent => Ok(sent.map(drop)?),
        }
    }

    /// Signs and stores one.
    async fn cancellation(
        &self,
        records: &Records,
        once: Once,
        reference: Reference,
    ) -> anyhow::Result<Request> {
        let (action, id) = (&Action::Cancel, Action::Cancel.named_id(records.account.key, &reference));
        let row =
            Row { line: 0, reference: &reference, action, subject: action, id, status: None, signed: None };
        let cancellation =
            self.sign(self.check_one(records, row, Fees::default()).await?, once, false).await?;
        self.update(records, |entries| _ = outbox_entry::add(entries, &cancellation)).await?;
        Ok(cancellation)
    }

    async fn send_cancellation(
        &self,
        records: Records,
        cancellation: &Request,
        stopped: Option<RequestId>,
        name: &str,
        wait: bool,
    ) -> anyhow::Result<()> {
        use ErrorCode::{NonceContested, NonceUsed, ReferenceContested, ReferenceUsed};

        let status =
            self.deliver(records, cancellation, wait).await.map_err(|error| match explain(&error).code {
                // The node has pruned the block of an earlier cancellation.
                ReferenceUsed if explain(&error).cancelled => error,
                NonceContested | NonceUsed | ReferenceContested | ReferenceUsed => too_late(name),
                _ => error,
            })?;
        let mut outcome = "The request may still go through until this cancellation is saved.";
        if status.is_saved() {
            outcome = match stopped {
                Some(_) => "The request is cancelled, and will never be recorded or paid.",
                None => {
                    "No payment with exactly this reference will ever be made. That stops none with another."
                }
            };
            self.note_as_dead(&cancellation.reference).await?;
            if let Some(id) = stopped {
                self.showing(id, Shown::Ended, || Ok(())).await?;
            }
        }
        if self.output.json { Ok(()) } else { self.output.show(&status, &[("", outcome.into())]) }
    }

    /// The outbox lacks a request that was signed on another machine, or that is saved.
    async fn signed(&self, records: &Records, id: RequestId) -> anyhow::Result<Request> {
        if let Some(entry) = records.entry(id) {
            return Ok(entry.request.clone());
        }
        let query = RequestQuery { id: Some(id), ..RequestQuery::default() };
        if let Some(request) = self.signed_at_node(records.account.key, &query).await? {
            return Ok(request);
        }
        let Some(entry) = self.outbox().await?.read()?.remove(&id) else {
            let problem =
                "this wallet holds no such request for this network, and the node holds none of this account";
            let advice =
                "Check the id, --key and --node. If it was signed elsewhere, another node may hold it.";
            return Err(advise(problem, advice).into());
        };
        let (account, file) = (Bech32Key(entry.request.account), self.key_file.display());
        let problem = format!("that request is of account {account}, and {file} holds another key");
        Err(advise(problem, "Nothing was signed. Name that account's key file with --key.").into())
    }
}

/// `other` has the nonce or the reference of the request that the owner wants to cancel.
fn bystander(other: RequestId, claim: &str) -> anyhow::Error {
    let problem = format!("the {claim} was not cancelled, since the account's request {other} has it too");
    let advice = format!(
        "See `larkspur wallet status {other}`. Once that one is saved, this one is dead. To take back both, run `larkspur wallet cancel {other}`."
    );
    advise(problem, advice).into()
}

fn too_late(name: &str) -> anyhow::Error {
    let problem = "it is too late to cancel: a block has used that nonce or reference";
    advise(problem, format!("See `larkspur wallet status {name}`.")).into()
}
