//! Resends, reprices or cancels a request that the account signed earlier. Each of these reuses the request's nonce
//! or its reference, so at most one version is ever recorded.

use api::{ErrorCode, RequestQuery, State};
use chain::{Action, Once, Reference, Request};
use primitives::{Bech32Key, RequestId};

use super::Wallet;
use super::fate::{Fate, Records, Use, death_of};
use super::leeway::most_spent_by;
use super::spend::{Consent, Spend};
use crate::amount::Amount;
use crate::output::{advise, explain};

impl Wallet {
    pub(super) async fn resend(&self, id: RequestId, wait: bool) -> anyhow::Result<()> {
        let request = self.signed(id).await?;
        if self.account()? == Some(request.account) && request.action != Action::Cancel {
            self.rule_out_displacing(&self.records().await?, &request).await?;
        }
        self.with_twin(self.deliver(&request, wait).await, &request).await.map(drop)
    }

    pub(super) async fn reprice(
        &self,
        id: RequestId,
        chosen: Option<Amount>,
        consent: Consent,
        wait: bool,
    ) -> anyhow::Result<()> {
        let earlier = self.signed_by_this_key(id).await?;
        let Action::Withdraw { script, amount, max_fee: offered } = earlier.action.clone() else {
            return Err(advise("that request is not a withdrawal, so its fee is fixed", "").into());
        };
        let max_fee = self.max_fee(chosen, amount, &script).await?;
        if chosen.is_some() && max_fee < offered {
            let problem = format!("it already offers {offered}, and that signature stays valid");
            return Err(advise(problem, "To pay less, cancel it and make a new withdrawal.").into());
        }
        let action = Action::Withdraw { script, amount, max_fee: max_fee.max(offered) };
        let records = self.records().await?;
        self.rule_out_displacing(&records, &earlier).await?;
        self.approve_again(&records, &earlier, &action, consent).await?;
        let (once, is_all) = (self.renewed(&earlier).await?, self.was_for_all(&earlier).await?);
        let outbox = self.outbox().await?;
        let request = outbox.keep(self.sign(once, action, earlier.reference, is_all).await?)?;
        let status = self.with_twin(self.deliver(&request, wait).await, &request).await?;
        if status.waiting.is_none() { outbox.finish_command_of(&request) } else { Ok(()) }
    }

    /// Approves `action` as a new version of `earlier`. What it takes beyond the money set aside for that must be free.
    pub(super) async fn approve_again(
        &self,
        records: &Records,
        earlier: &Request,
        action: &Action,
        consent: Consent,
    ) -> anyhow::Result<()> {
        let is_earlier = |reference: &Reference, nonce: Option<u64>| {
            !reference.is_empty() && *reference == earlier.reference
                || nonce.map(Once::Nonce) == Some(earlier.once)
        };
        match &self.fates(records, &[earlier]).await?[..] {
            // Once its signature had expired, other payments were free to take its money.
            [Fate::Expired] => {
                return self.approve(action, Some(self.funds(records, is_earlier).await?), consent).await;
            }
            [Fate::Lost] => {}
            [Fate::Known(status)] if status.waiting.is_some() => {}
            _ => return self.approve(action, None, consent).await,
        }
        let funds = Some(self.funds(records, is_earlier).await?.max(most_spent_by(earlier)));
        Spend { funds, ..self.price(action).await? }.approve(consent).map_err(|mut refusal| {
            if refusal.code == ErrorCode::InsufficientBalance {
                refusal.what_to_do = format!(
                    "The earlier signature of {} stays valid, so do not make this payment anew. Deposit more, or wait until the fee falls.",
                    earlier.id()
                );
            }
            refusal.into()
        })
    }

    /// Whoever is told of a cancellation may refund the customer. So a reference is always used up too, since only that stops the
    /// signatures which this wallet and its node do not know.
    pub(super) async fn cancel(&self, id: RequestId, wait: bool) -> anyhow::Result<()> {
        let (outbox, name) = (self.outbox().await?, id.to_string());
        // It may have come from the node, where the cancellation is about to take its place.
        let request = outbox.keep(self.signed_by_this_key(id).await?)?;
        let records = self.records().await?;
        let fate = self.fates(&records, &[&request]).await?.pop().unwrap_or(Fate::Lost);
        if matches!(&fate, Fate::Known(status) if status.state > State::Submitted)
            && request.action != Action::Cancel
        {
            return Err(too_late(&name));
        }
        // If a rival is in the way, this lets the owner cancel that one, and with it both.
        outbox.set_unwanted(id, true)?;
        let once = if request.reference.is_empty() {
            if let Some(death) = death_of(&request, &fate).filter(|it| !it.cancelled) {
                let what_to_do = "There is nothing to cancel.".into();
                return self.with_twin(Err(api::Error { what_to_do, ..death }.into()), &request).await;
            }
            self.spare_bystanders(&records, &request, request.nonce()).await?;
            if let Some(twin) = self.twin_of(&request).await? {
                let outcome = if twin.once == request.once {
                    outbox.set_unwanted(twin.id(), true)?;
                    "has its nonce, so it is being cancelled too"
                } else {
                    "is not being cancelled"
                };
                eprintln!("warning: the account's request {} is like this one, and {outcome}.", twin.id());
            }
            request.once
        } else {
            self.free_nonce(&records, &request).await?;
            let other = self.request_with(request.account, &request.reference).await?;
            if let Some(other) = other.filter(|it| it.id() != id && it.action != Action::Cancel) {
                return Err(outlived_by(&other));
            }
            self.spare_bystanders(&records, &request, None).await?;
            self.renewed_by_name(&request).await?
        };
        if self.send_cancellation(once, request.reference.clone(), &name, wait).await? {
            // The request may yet be recorded as a duplicate, which pays nobody.
            outbox.close(id)?;
            outbox.finish_command_of(&request)?;
        }
        Ok(())
    }

    /// It needs no copy of the request, which every node within reach may have lost.
    pub(super) async fn cancel_reference(&self, reference: Reference, wait: bool) -> anyhow::Result<()> {
        let (records, name) = (self.records().await?, format!("--reference {reference}"));
        let mut once = Once::Named { last_height: self.last_height().await? };
        match self.use_of(&records, &reference, None).await? {
            Use::Made(it) | Use::Open(it) if it.action != Action::Cancel => {
                // It may have come from the node, where the cancellation is about to take its place.
                let request = self.outbox().await?.keep(it)?;
                if matches!(self.fate(&request).await?, Fate::Known(status) if status.state > State::Submitted)
                {
                    return Err(too_late(&name));
                }
                self.outbox().await?.set_unwanted(request.id(), true)?;
                self.free_nonce(&records, &request).await?;
                once = self.renewed_by_name(&request).await?;
            }
            Use::Unused => eprintln!(
                "This node knows no request with the reference {reference}, so check that it is the right one."
            ),
            Use::Made(_) | Use::Open(_) | Use::Cancelled(_) => {}
        }
        self.send_cancellation(once, reference, &name, wait).await.map(drop)
    }

    /// How to sign the cancellation of a request's reference.
    async fn renewed_by_name(&self, request: &Request) -> anyhow::Result<Once> {
        match request.once {
            Once::Named { .. } => self.renewed(request).await,
            Once::Nonce(_) => Ok(Once::Named { last_height: self.last_height().await? }),
        }
    }

    /// Fails if cancelling `nonce`, or without one the request's reference, would take back another payment.
    pub(super) async fn spare_bystanders(
        &self,
        records: &Records,
        request: &Request,
        nonce: Option<u64>,
    ) -> anyhow::Result<()> {
        let Some(other) = self.bystander(records, request, nonce).await? else { return Ok(()) };
        let claim = if nonce.is_some() { "nonce" } else { "reference" };
        let problem =
            format!("the account's request {other} has the same {claim}, and would be cancelled too");
        let advice = format!(
            "Nothing was cancelled. Once that one is saved, this one is dead: see to it with `larkspur wallet resend {other} --wait`. To take back both, run `larkspur wallet cancel {other}`."
        );
        Err(advise(problem, advice).into())
    }

    /// Sends a cancellation of the request's nonce, so that the account's later ones can follow, unless another request is using it.
    async fn free_nonce(&self, records: &Records, request: &Request) -> anyhow::Result<()> {
        if request.nonce() < Some(records.account.latest.nonce)
            || self.bystander(records, request, request.nonce()).await?.is_some()
        {
            return Ok(());
        }
        let cancellation = self.cancellation(request.once, Reference::default()).await?;
        match self.node.relay(&cancellation).await {
            Err(error)
                if matches!(
                    error.code(),
                    Some(ErrorCode::NonceContested | ErrorCode::NonceUsed | ErrorCode::NonceTooFar)
                ) =>
            {
                self.outbox().await?.give_up(cancellation.id())
            }
            sent => Ok(sent.map(drop)?),
        }
    }

    async fn cancellation(&self, once: Once, reference: Reference) -> anyhow::Result<Request> {
        self.approve(&Action::Cancel, None, Consent::default()).await?;
        self.outbox().await?.keep(self.sign(once, Action::Cancel, reference, false).await?)
    }

    /// Returns whether the cancellation is saved. `name` is how the owner has named the request.
    async fn send_cancellation(
        &self,
        once: Once,
        reference: Reference,
        name: &str,
        wait: bool,
    ) -> anyhow::Result<bool> {
        use ErrorCode::{NonceContested, NonceUsed, ReferenceContested, ReferenceUsed};

        let cancellation = self.cancellation(once, reference).await?;
        let status = match self.deliver(&cancellation, wait).await {
            Err(error)
                if matches!(
                    explain(&error).code,
                    NonceContested | NonceUsed | ReferenceContested | ReferenceUsed
                ) =>
            {
                self.outbox().await?.give_up(cancellation.id())?;
                return Err(too_late(name));
            }
            delivered => delivered?,
        };
        if !self.output.json {
            let outcome = if status.is_saved() {
                "The request is cancelled, and will never be recorded or paid."
            } else {
                "The request may still go through until this cancellation is saved."
            };
            self.output.show(&status, &[("", outcome.into())])?;
        }
        Ok(status.is_saved())
    }

    /// The outbox lacks a request that was signed on another machine.
    async fn signed(&self, id: RequestId) -> anyhow::Result<Request> {
        if let Some(request) = self.kept(id).await? {
            return Ok(request);
        }
        let query = RequestQuery { id: Some(id), ..RequestQuery::default() };
        let missing = || {
            let problem = "this wallet signed no such request for this network, and the node holds none of this account";
            advise(
                problem,
                "Check the id, --key and --node. If it was signed elsewhere, another node may hold it.",
            )
            .into()
        };
        self.signed_at_node(self.secret()?.key(), &query).await?.ok_or_else(missing)
    }

    /// The outbox goes by the key file's name, so it can hold the requests of a key that was there before. Signing with
    /// another account's nonce would cancel nothing, and would pay a second time.
    async fn signed_by_this_key(&self, id: RequestId) -> anyhow::Result<Request> {
        let request = self.signed(id).await?;
        if request.account != self.secret()?.key() {
            let (account, file) = (Bech32Key(request.account), self.key_file.display());
            let problem = format!("that request is of account {account}, and {file} holds another key");
            return Err(
                advise(problem, "Nothing was signed. Name that account's key file with --key.").into()
            );
        }
        Ok(request)
    }
}

/// `other` has the reference of the request that the owner wants to cancel.
fn outlived_by(other: &Request) -> anyhow::Error {
    let (reference, id) = (&other.reference, other.id());
    let problem = format!("the reference {reference} was not cancelled, since the request {id} has it too");
    let advice = format!(
        "See `larkspur wallet status {id}`. If that is not recorded, run `larkspur wallet cancel --reference {reference}`."
    );
    advise(problem, advice).into()
}

fn too_late(name: &str) -> anyhow::Error {
    let problem = "it is too late to cancel: a block has used that nonce or reference";
    advise(problem, format!("See `larkspur wallet status {name}`.")).into()
}
