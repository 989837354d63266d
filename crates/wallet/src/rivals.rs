//! A request's rivals for its nonce, its reference and the account's money. No command pushes one aside, since the command that made it
//! may have succeeded.

use std::collections::BTreeMap;
use std::time::Duration;

use api::{AccountRequest, ErrorCode, MAX_PAGE, PageQuery, RequestsQuery, State, WaitingCause};
use chain::{Action, Reference, Request};
use primitives::{RequestId, Sats};

use super::fate::{Fate, Records, asks_for};
use super::pages::Pages;
use super::{Wallet, with_retries};
use crate::amount::Amount;
use crate::output::advise;

/// A request that seems lost may be on its way from another run or another node, so the wallet looks this many times.
const LOOKS: usize = 4;
const BETWEEN_LOOKS: Duration = Duration::from_millis(250);
/// A node charges for a page by its limit, and most accounts have few requests waiting.
const WAITING_PAGE: usize = 200;

/// Another request that needs the same nonce or reference, and that no block records.
struct Rival {
    id: RequestId,
    nonce: Option<u64>,
    is_cancellation: bool,
    place: Place,
}

#[derive(PartialEq)]
enum Place {
    /// The node expects it in the next blocks, and refuses any other in its place.
    OnItsWay,
    HeldUp,
    Lost,
}

impl Wallet {
    /// The rivals that wait at the node, and those in the outbox that it lacks.
    async fn rivals_of(&self, records: &Records, request: &Request) -> anyhow::Result<Vec<Rival>> {
        let (account, id) = (&records.account, request.id());
        let named = match request.reference.is_empty() {
            true => None,
            false => self.request_with(account.key, &request.reference).await?,
        };
        let kept = Vec::from_iter(records.open().chain(&named).filter(|it| competes(it, request)));
        let mut rivals = Vec::new();
        for (it, fate) in kept.iter().zip(self.fates(records, &kept).await?) {
            let place = match fate {
                Fate::Known(status) if status.state == State::Submitted => place_of(&status),
                // Its nonce may be in a block that is not sealed, but the node refuses a newcomer then.
                Fate::Lost if it.nonce().is_none_or(|nonce| nonce >= account.latest.nonce) => Place::Lost,
                _ => continue,
            };
            rivals.push(Rival {
                id: it.id(),
                nonce: it.nonce(),
                is_cancellation: it.action == Action::Cancel,
                place,
            });
        }
        if request.nonce().is_some_and(|nonce| nonce >= account.latest.nonce && nonce != account.next_nonce) {
            let waiting = self.waiting(records).await?.into_iter();
            rivals.extend(waiting.filter(|it| it.nonce == request.nonce() && it.id != id).map(|it| Rival {
                id: it.id,
                nonce: it.nonce,
                is_cancellation: it.kind == api::EntryKind::Cancel,
                place: place_of(&it.status),
            }));
        }
        Ok(rivals)
    }

    /// Another request that a cancellation of `nonce`, or without one of the request's reference, would take back too.
    pub(super) async fn bystander(
        &self,
        records: &Records,
        request: &Request,
        nonce: Option<u64>,
    ) -> anyhow::Result<Option<RequestId>> {
        let outbox = self.outbox().await?;
        for rival in self.rivals_of(records, request).await? {
            let shares_nonce = rival.nonce.is_some() && rival.nonce == request.nonce();
            if shares_nonce == nonce.is_some() && !rival.is_cancellation && !outbox.is_unwanted(rival.id)? {
                return Ok(Some(rival.id));
            }
        }
        Ok(None)
    }

    /// Fails if `request`, which has never been sent, has a rival.
    pub(super) async fn rule_out_rivals(&self, records: &Records, request: &Request) -> anyhow::Result<()> {
        let mut rivals = self.rivals_of(records, request).await?;
        for _ in 1..LOOKS {
            if rivals.iter().any(|it| it.place == Place::Lost) {
                tokio::time::sleep(BETWEEN_LOOKS).await;
                rivals = self.rivals_of(records, request).await?;
            }
        }
        rivals.first().map_or(Ok(()), |rival| Err(refusal(request, rival).into()))
    }

    /// Fails if sending `request` again would push a rival aside.
    pub(super) async fn rule_out_displacing(
        &self,
        records: &Records,
        request: &Request,
    ) -> anyhow::Result<()> {
        let (outbox, rivals) = (self.outbox().await?, self.rivals_of(records, request).await?);
        if rivals.is_empty()
            || !matches!(self.fates(records, &[request]).await?[..], [Fate::Lost | Fate::Outbid])
        {
            return Ok(());
        }
        for rival in rivals.iter().filter(|it| it.place != Place::OnItsWay && !it.is_cancellation) {
            if !outbox.is_unwanted(rival.id)? {
                return Err(refusal(request, rival).into());
            }
        }
        Ok(())
    }

    /// What the account can spend once all its open requests are paid, also those that are held up or lost.
    /// `is_included` is given a request's reference and nonce, and says that the command pays for that one itself.
    pub(super) async fn funds(
        &self,
        records: &Records,
        is_included: impl Fn(&Reference, Option<u64>) -> bool,
    ) -> anyhow::Result<Sats> {
        let prices = self.first_status().await?.prices;
        let cost = |amount: Sats, max_fee: Option<Sats>| {
            amount.saturating_add(max_fee.map_or(prices.transfer_fee, |it| it.min(prices.withdrawal_fee)))
        };
        let is_held = |it: &api::RequestStatus| {
            it.waiting.as_ref().is_some_and(|it| it.cause != WaitingCause::Duplicate)
        };
        let mut costs = BTreeMap::new();
        for it in self.waiting(records).await? {
            let reference = it.reference.as_deref().unwrap_or_default().parse()?;
            if is_held(&it.status) && it.amount > Sats::ZERO && !is_included(&reference, it.nonce) {
                costs.insert(it.id, cost(it.amount, it.max_fee));
            }
        }
        let (outbox, open, mut lost) = (self.outbox().await?, self.still_open(records).await?, Vec::new());
        for (it, fate) in
            open.iter().filter(|(it, _)| it.action.is_payment() && !is_included(&it.reference, it.nonce()))
        {
            match fate {
                // It may have reached the node just after that listed the others.
                Fate::Known(status) if is_held(status) => {
                    _ = costs.insert(it.id(), cost(it.action.amount(), it.action.max_fee()))
                }
                // No block may ever come to its nonce, and then none records its cancellation either.
                Fate::Lost if outbox.is_unwanted(it.id())? => {}
                Fate::Lost if it.nonce().is_none_or(|nonce| nonce >= records.account.latest.nonce) => {
                    lost.push(it)
                }
                _ => {}
            }
        }
        for batch in lost.chunks(MAX_PAGE) {
            let references = Vec::from_iter(batch.iter().map(|it| it.reference.clone()));
            let ask = async || self.node.used_references(records.account.key, references.clone()).await;
            // A reference is paid once, and the request that has it at the node is counted already.
            let unrivalled = batch.iter().zip(with_retries(ask).await?).filter(|(_, is_used)| !is_used);
            costs.extend(unrivalled.map(|(it, _)| (it.id(), cost(it.action.amount(), it.action.max_fee()))));
        }
        let total = costs.values().copied().fold(Sats::ZERO, Sats::saturating_add);
        if let Some((id, _)) = costs.iter().max_by_key(|(_, cost)| *cost) {
            let (total, count) = (Amount(total), costs.len());
            eprintln!(
                "  {total} is set aside for requests that are held up or lost: {count}, of which the largest is {id}. Cancelling one frees its money"
            );
        }
        // A request is filed before it is sent, so the node may have heard of it only after it gave the balance.
        let mut available = records.account.available;
        if records.open().any(|it| it.action.is_payment() && !is_included(&it.reference, it.nonce())) {
            available = available.min(self.own_account().await?.available);
        }
        Ok(available.saturating_sub(total))
    }

    /// The account's requests in the node's mempool.
    async fn waiting(&self, records: &Records) -> anyhow::Result<Vec<AccountRequest>> {
        let (mut pages, mut waiting) = (Pages::of_requests(), Vec::new());
        let read = async |from| {
            let (query, page) =
                (RequestsQuery { unsaved: Some(true) }, PageQuery { from, limit: Some(WAITING_PAGE) });
            self.node.account_requests(records.account.key, query, page).await
        };
        while let Some(items) = pages.next(&read).await? {
            let before = waiting.len();
            waiting.extend(items.into_iter().filter(|it| it.status.state == State::Submitted));
            // They come first.
            if waiting.len() - before < WAITING_PAGE {
                break;
            }
        }
        Ok(waiting)
    }
}

fn place_of(status: &api::RequestStatus) -> Place {
    if status.waiting.is_some() { Place::HeldUp } else { Place::OnItsWay }
}

/// Whether they are two payments, of which a block can record only one.
pub(super) fn competes(one: &Request, other: &Request) -> bool {
    let is_one_payment = one.reference == other.reference && asks_for(one, &other.action);
    // A key is advertised once, and may have no money with which to cancel a first try.
    let are_advertisements = [one, other].iter().all(|it| matches!(it.action, Action::Advertise { .. }));
    !is_one_payment
        && !are_advertisements
        && (one.nonce().is_some() && one.nonce() == other.nonce()
            || !one.reference.is_empty() && one.reference == other.reference)
}

fn refusal(request: &Request, Rival { id, nonce, place, .. }: &Rival) -> api::Error {
    let (code, claim) = match request.nonce().filter(|it| Some(*it) == *nonce) {
        Some(nonce) => (ErrorCode::NonceContested, format!("nonce {nonce}")),
        None => (ErrorCode::ReferenceContested, format!("the reference {}", request.reference)),
    };
    let (state, remedy) = match place {
        Place::OnItsWay => ("is not saved yet", format!("See `larkspur wallet status {id}`")),
        Place::HeldUp => (
            "is held up, and not saved yet",
            format!("Run `larkspur wallet reprice {id}`, or take it back with `larkspur wallet cancel {id}`"),
        ),
        Place::Lost => (
            "this node lacks, although a block may still record it",
            format!(
                "Send it again with `larkspur wallet resend {id}`, or take it back with `larkspur wallet cancel {id}`"
            ),
        ),
    };
    let problem = format!("{claim} belongs to the account's request {id}, which {state}");
    api::Error { code, ..advise(problem, format!("Nothing was sent. {remedy}.")) }
}
