//! Shows a request's progress, either once or until it has arrived.

use std::time::Duration;

use api::{ClientError, ErrorCode, RequestQuery, RequestStatus, State, WaitingCause};
use chain::{Action, Reference, Request, SAVED_DEPTH};
use primitives::{Bech32Key, Key, RequestId};

use super::Wallet;
use super::fate::{Use, taken_by};
use super::names::Name;
use super::progress::Progress;
use super::spend::Payee;
use crate::amount::Amount;
use crate::outbox_entry::Shown;
use crate::output::{advise, explain, roughly};

const POLL: Duration = Duration::from_millis(200);
/// How often one look sends a request to a node that takes it and then does not know it.
const OFFERS: usize = 3;
/// What a command says of a request that is not saved.
const ONLY_RECORDED: &str =
    "So far it is only recorded, and not made. Until it is saved, a reorg can undo it.";
const ONLY_SUBMITTED: &str = "So far it is only submitted, and not made. Until it is saved, a node can lose it or another request can take its place.";

impl Wallet {
    /// `wallet status`.
    pub(super) async fn report_name(&self, name: Name, wait: bool) -> anyhow::Result<()> {
        let outcome = self.report(name, None, wait).await.map(drop);
        match name {
            Name::Id(id)
                if outcome.is_err()
                    && let Some(kept) = self.outbox().await?.read()?.remove(&id) =>
            {
                self.about(&kept.request, outcome).await
            }
            _ => outcome,
        }
    }

    pub(super) async fn report_reference(&self, reference: &Reference, wait: bool) -> anyhow::Result<()> {
        match self.id_of(reference).await {
            Err(error) if explain(&error).is_final => self.note_as_dead(reference).await.and(Err(error)),
            id => self.report_name(Name::Id(id?), wait).await,
        }
    }

    pub(super) async fn id_of(&self, reference: &Reference) -> anyhow::Result<RequestId> {
        Ok(match self.use_of(&self.records().await?, reference).await? {
            Use::Made(it) | Use::Open(it) if it.action == Action::Cancel => return Err(taken_by(&it).into()),
            Use::Made(it) | Use::Open(it) => it.id(),
            Use::Cancelled(error) => return Err(error.into()),
            Use::Unused => {
                let what_to_do = "Another node may hold it. Making the payment again with the same reference is always safe.";
                return Err(api::Error { what_to_do: what_to_do.into(), ..unknown() }.into());
            }
        })
    }

    /// Prints where a request is. Given the `signed` request, it sends that again if the node forgets it.
    pub(super) async fn report(
        &self,
        name: Name,
        signed: Option<&Request>,
        wait: bool,
    ) -> anyhow::Result<RequestStatus> {
        let account = self.account()?;
        let look = async |name| self.look(name, signed).await;
        let status = if wait { follow(name, look, is_done).await? } else { look(name).await? };
        let own = match (signed, account) {
            (None, Some(account)) if status.withdrawal.is_none() => {
                let query = RequestQuery { id: Some(status.id), ..RequestQuery::default() };
                self.signed_at_node(account, &query).await?
            }
            _ => signed.cloned(),
        };
        if let Some(request) = own.as_ref().filter(|_| status.state > State::Submitted) {
            self.check_that_it_holds(request).await?;
        }
        let mut rows = rows(&status, own.as_ref());
        let owner = status.withdrawal.as_ref().map(|it| it.account).or(own.map(|it| it.account));
        if account.is_none() || owner != account {
            rows.extend(owner.map(|owner| ("account", Bech32Key(owner).to_string())));
            rows.splice(
                ..0,
                account.map(|_| ("", "This request is another account's, and not this wallet's.".into())),
            );
            return self.output.show(&status, &rows).map(|()| status);
        }
        let cause = status.waiting.as_ref().map(|it| it.cause);
        if cause == Some(WaitingCause::FeeTooLow) {
            rows.push(("offer more", format!("larkspur wallet reprice {}", status.id)));
        }
        if matches!(
            cause,
            Some(WaitingCause::FeeTooLow | WaitingCause::InsufficientBalance | WaitingCause::OverLimit)
        ) {
            rows.push(("take it back", format!("larkspur wallet cancel {}", status.id)));
        }
        if !is_done(&status) {
            rows.push(("follow it", format!("larkspur wallet status {} --wait", status.id)));
        }
        if !status.is_saved() {
            rows.push((
                "",
                if status.state == State::Submitted { ONLY_SUBMITTED } else { ONLY_RECORDED }.into(),
            ));
        }
        self.forget_saved([&status].into_iter()).await;
        let shown = match signed {
            _ if status.is_saved() => Shown::Ended,
            Some(_) => Shown::Submitted,
            None => Shown::Nothing,
        };
        self.showing(status.id, shown, || self.output.show(&status, &rows)).await.map(|()| status)
    }

    /// Runs `show`, and then notes what the owner knows of a request to which they gave no reference. In the other order, a command
    /// that was killed in between would have its rerun pay again.
    pub(super) async fn showing(
        &self,
        id: RequestId,
        shown: Shown,
        show: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let outbox = self.outbox().await?;
        let is_news = outbox.read()?.get(&id).and_then(|it| it.shown).is_some_and(|it| it < shown);
        let lock = if is_news { outbox.lock()? } else { None };
        show()?;
        let Some(lock) = lock else { return Ok(()) };
        outbox.update(&lock, |entries| {
            _ = entries.entry(id).and_modify(|it| it.shown = it.shown.max(Some(shown)))
        })
    }

    /// The owner is about to be told that nothing with this reference will be paid.
    pub(super) async fn note_as_dead(&self, reference: &Reference) -> anyhow::Result<()> {
        for entry in self.records().await?.with_reference(reference) {
            self.showing(entry.request.id(), Shown::Ended, || Ok(())).await?;
        }
        Ok(())
    }

    pub(super) async fn look(&self, name: Name, signed: Option<&Request>) -> anyhow::Result<RequestStatus> {
        let find = async || match name {
            Name::Id(id) => self.node.request(id).await,
            Name::Seq(seq) => self.node.withdrawal(seq).await,
        };
        // A node that holds an older version with a lower maximum fee takes ours only once ours can be recorded.
        let (found, absence) = match find().await {
            Err(ClientError::Api(error)) if error.code == ErrorCode::Pruned => (None, error),
            found => (found?, unknown()),
        };
        let is_absent = found.is_none();
        if let Some(status) = found.filter(|status| status.waiting.is_none() || signed.is_none()) {
            return own_if_numbered(status, name, self.account()?);
        }
        if let Name::Id(id) = name
            && is_absent
            && self.account()?.is_some()
        {
            // The chain never saw a dead request, but the wallet knows its reference or its nonce.
            let records = self.records().await?;
            if let Some(kept) = signed.or(records.entry(id).map(|it| &it.request))
                && let Some(death) = self.fate(&records, kept).await?.death_of(kept)
            {
                return Err(death.into());
            }
            if let Some(request) = signed {
                self.rule_out_rivals(&records, request).await?;
            }
        }
        let request = signed.ok_or(absence)?;
        // A rival can displace it between the two calls. The node then says so when it is offered the request again.
        for _ in 0..OFFERS {
            self.node.relay(request).await?;
            if let Some(status) = find().await? {
                return Ok(status);
            }
        }
        Err(unknown().into())
    }
}

/// A number in the queue is easily taken for a nonce, so a stranger's withdrawal is shown only by its id.
pub(super) fn own_if_numbered(
    status: RequestStatus,
    name: Name,
    account: Option<Key>,
) -> anyhow::Result<RequestStatus> {
    match (name, &status.withdrawal, account) {
        (Name::Seq(seq), Some(withdrawal), Some(account)) if withdrawal.account != account => {
            let owner = Bech32Key(withdrawal.account);
            let problem =
                format!("number {seq} in the queue of all withdrawals is another account's, {owner}");
            let advice =
                format!("Name your own request by its id. To see that account's, give the id {}.", status.id);
            Err(advise(problem, advice).into())
        }
        _ => Ok(status),
    }
}

async fn follow(
    mut name: Name,
    look: impl AsyncFn(Name) -> anyhow::Result<RequestStatus>,
    has_arrived: fn(&RequestStatus) -> bool,
) -> anyhow::Result<RequestStatus> {
    let mut progress = Progress::new();
    loop {
        let (stage, line) = match look(name).await {
            Ok(status) if has_arrived(&status) => return Ok(status),
            Ok(status) => {
                // A reorg can give its number to another withdrawal.
                name = Name::Id(status.id);
                let cause = status.withdrawal.as_ref().and_then(|it| Some(it.delay.as_ref()?.cause));
                (Some((status.state, cause, status.waiting.as_ref().map(|it| it.cause))), summary(&status))
            }
            Err(error) if error.downcast_ref().is_some_and(ClientError::is_retryable) => {
                (None, format!("still trying: {}", explain(&error).message))
            }
            Err(error) => return Err(error),
        };
        progress.show(stage, line);
        tokio::time::sleep(POLL).await;
    }
}

fn unknown() -> api::Error {
    let what_to_do =
        "Check the id. The request may still be waiting at another node, so do not make a new one: `larkspur wallet resend ID` is always safe, and says if it is dead.".into();
    api::Error { what_to_do, ..api::Error::new(ErrorCode::NotFound, "this node knows no such request") }
}

pub(super) fn is_done(status: &RequestStatus) -> bool {
    status.is_saved() && status.state == if status.withdrawal.is_some() { State::Paid } else { State::Saved }
}

fn state(status: &RequestStatus) -> String {
    let payment = status.withdrawal.as_ref().and_then(|withdrawal| withdrawal.payment);
    let state = match (
        status.state,
        payment.and_then(|payment| Some((payment.basalt_height?, payment.confirmations))),
    ) {
        (State::Submitted, _) => match &status.waiting {
            Some(waiting) => format!("submitted, but waiting: {}", waiting.message),
            None => "submitted, waiting for a block".into(),
        },
        (State::Recorded, _) if status.depth < SAVED_DEPTH - 1 => {
            format!("recorded, at depth {} of {SAVED_DEPTH}", status.depth)
        }
        (State::Recorded, _) => {
            format!("recorded, at depth {} of {SAVED_DEPTH} and waiting for the seal", SAVED_DEPTH - 1)
        }
        (State::Saved, _) => "saved, and can no longer be undone".into(),
        (State::Pending, _) => "pending on Basalt, waiting for a block".into(),
        (State::Paid, Some((height, 1))) => format!("paid at {height}, with 1 confirmation"),
        (State::Paid, Some((height, depth))) => format!("paid at {height}, with {depth} confirmations"),
        (State::Paid, None) => "paid".into(),
    };
    if status.provisional { format!("{state}, but not saved, so a reorg can still undo it") } else { state }
}

fn outlook(status: &RequestStatus) -> Option<(&'static str, String)> {
    let withdrawal = status.withdrawal.as_ref()?;
    Some(match &withdrawal.delay {
        Some(delay) => ("late because", delay.message.clone()),
        None => ("expected", format!("in about {}", roughly(withdrawal.expected_seconds?))),
    })
}

fn summary(status: &RequestStatus) -> String {
    outlook(status)
        .map_or_else(|| state(status), |(label, text)| format!("{}; {label} {text}", state(status)))
}

/// What a request asks for. Its status says that only for a withdrawal that is recorded.
fn terms(request: &Request) -> Vec<(&'static str, String)> {
    let to = Payee::of(&request.action).name();
    let rows = [
        (!request.reference.is_empty()).then(|| ("reference", request.reference.to_string())),
        to.is_some().then(|| ("amount", Amount(request.action.amount()).to_string())),
        request.action.max_fee().map(|limit| ("fee", format!("at most {}", Amount(limit)))),
        to.map(|to| ("to", to)),
    ];
    rows.into_iter().flatten().chain(terms_of_mandate(&request.action)).collect()
}

/// What an appointment or a revocation does, for people.
pub(super) fn terms_of_mandate(action: &Action) -> Vec<(&'static str, String)> {
    match *action {
        Action::Appoint { spender, daily_limit } => vec![
            ("appoints", Bech32Key(spender).to_string()),
            ("daily limit", format!("{}, fees included", Amount(daily_limit))),
        ],
        Action::Revoke { spender } => vec![("revokes", format!("{}, for good", Bech32Key(spender)))],
        _ => Vec::new(),
    }
}

fn rows(status: &RequestStatus, request: Option<&Request>) -> Vec<(&'static str, String)> {
    let mut rows = vec![("id", status.id.to_string()), ("state", state(status))];
    let Some(withdrawal) = &status.withdrawal else {
        return [rows, request.map(terms).unwrap_or_default()].concat();
    };
    rows.extend(withdrawal.reference.clone().map(|reference| ("reference", reference)));
    rows.push(("amount", Amount(withdrawal.amount).to_string()));
    rows.push(("fee", Amount(withdrawal.fee).to_string()));
    rows.extend(withdrawal.address.clone().map(|address| ("to", address)));
    let ahead =
        withdrawal.ahead.map(|ahead| format!(", with {ahead} ahead of it in the queue")).unwrap_or_default();
    rows.push(("number", format!("{}{ahead}", withdrawal.seq)));
    let height = status.height.filter(|_| status.state > State::Recorded);
    rows.extend(height.map(|it| ("recorded", format!("in block {}, now {} deep", it.0, status.depth))));
    rows.extend(outlook(status));
    let caveat = if status.state == State::Pending { " (a longer payout may replace it)" } else { "" };
    rows.extend(
        withdrawal.payment.map(|it| ("transaction", format!("{}, output {}{caveat}", it.txid, it.vout))),
    );
    rows
}
