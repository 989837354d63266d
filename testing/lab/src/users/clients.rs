//! The people who make requests. Each signs a request once, and keeps at it until a node says that it is saved.
//!
//! An account does not wait for one request before it signs the next, so a refusal leaves a hole in its nonces.
//! The account fills it with a cancellation. Signing the later requests again would be the way to be paid twice.
//! A named withdrawal has no nonce, and leaves no hole.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use api::{ErrorCode, Outcome, State};
use bitcoin::TxOut;
use bitcoin::hex::DisplayHex;
use chain::{Action, Reference, Request};
use oracle::Submitted;
use primitives::{Backoff, Bech32Key, Digest, Height, RequestId, Sats, SecretKey, Seq};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::observe::history::{Answer, Entry, Once};
use crate::observe::network::{Endpoint, Network};
use crate::scenario::{AccountId, Order, Scenario};

const TICK: Duration = Duration::from_millis(10);
const MAX_BATCH: usize = 250;
const MAX_CALLS_AT_ONCE: usize = 32;
const MAX_OTHER_CALLS_AT_ONCE: usize = 4;
/// The first wait after a failed call. It doubles up to the longest.
const FIRST_RETRY: Duration = Duration::from_millis(20);
const LONGEST_RETRY: Duration = Duration::from_secs(3);
/// Every account is funded and has one client, so a refusal that depends on a node's state is a wrong answer once
/// it has been given this many times.
const REFUSALS_TO_BELIEVE: u32 = 8;
/// A request that a node has taken is looked up elsewhere after this many blocks' time, in case it died with it.
const BLOCKS_UNTIL_LOOKUP: u64 = 5;
/// One that is recorded is looked up again after this many, in case a reorg has lost it.
const BLOCKS_UNTIL_SAVED: u64 = 24;
/// No outage of a run outlasts it, so a client never signs a named request again.
const NEVER_EXPIRES: Height = Height(u32::MAX as u64);

/// All the clients of a run.
#[derive(Clone)]
pub(crate) struct Clients {
    network: Arc<Network>,
    max_fee: Sats,
    names_withdrawals: bool,
    requests: Arc<Mutex<OpenRequests>>,
}

#[derive(Default)]
struct OpenRequests {
    /// Each account's key and its next nonce.
    accounts: BTreeMap<AccountId, (SecretKey, u64)>,
    /// The requests that still need attention.
    open: HashMap<RequestId, OpenRequest>,
    /// Withdrawals have the second to themselves, so that a flood of transfers delays them only if the nodes do.
    schedules: [Schedule; 2],
    asked: BTreeMap<usize, Submitted>,
    events: HashMap<RequestId, usize>,
    /// The bystander's withdrawals, which some client outside the lab made.
    guests: BTreeMap<Seq, (Submitted, TxOut)>,
}

/// When each open request next needs attention, with its event.
#[derive(Default)]
struct Schedule {
    later: BinaryHeap<Reverse<(Instant, usize, RequestId)>>,
    /// The earliest event goes first. In any other order a long backlog would fill the pools with requests behind gaps.
    due: BinaryHeap<Reverse<(usize, RequestId)>>,
}

impl Schedule {
    fn next(&mut self, now: Instant) -> Option<RequestId> {
        while let Some(&Reverse((when, event, id))) = self.later.peek()
            && when <= now
        {
            self.later.pop();
            self.due.push(Reverse((event, id)));
        }
        self.due.pop().map(|Reverse((_, id))| id)
    }
}

struct OpenRequest {
    event: usize,
    account: AccountId,
    request: Request,
    /// Whether some node is thought to have it, so that asking is enough.
    taken: bool,
    /// Calls in a row that brought no progress.
    setbacks: u32,
    refusals: u32,
}

impl Clients {
    pub(crate) fn spawn(network: &Arc<Network>, scenario: &Scenario, tasks: &mut JoinSet<()>) -> Self {
        let (max_fee, names_withdrawals) = (scenario.funding().max_fee, scenario.references);
        let clients = Self { network: network.clone(), max_fee, names_withdrawals, requests: Arc::default() };
        for withdrawals in [true, false] {
            tasks.spawn(clients.clone().work(withdrawals));
        }
        clients
    }

    pub(crate) fn withdraw(&self, Order { event, account, recipient, sats }: Order) {
        let script = &recipient.script();
        let action = Action::Withdraw { script: script.clone(), amount: sats, max_fee: self.max_fee };
        let note = |requests: &mut OpenRequests, id, account: Bech32Key, once| {
            let submitted_at = Some((*self.network.height.borrow(), crate::time::now()));
            requests.events.insert(id, event);
            requests.asked.insert(
                event,
                Submitted { id, account: account.0, submitted_at, refused: None, told_saved: Vec::new() },
            );
            Entry::Request { event, id, account, once, script, sats }
        };
        if !self.names_withdrawals {
            return self.ask(event, account, action, |requests, id, account, nonce| {
                note(requests, id, account, Once::Nonce { nonce })
            });
        }
        let mut requests = self.requests();
        let (secret, _) = requests.account(&self.network, account);
        let request = Request::named(self.network.hash, secret, reference_of(event), action, NEVER_EXPIRES);
        let (reference, last_height) = (&reference_of(event), NEVER_EXPIRES);
        let once = Once::Named { reference, last_height };
        self.network.history.record(note(&mut requests, request.id(), Bech32Key(request.account), once));
        requests.open(event, account, request);
    }

    pub(crate) fn transfer(&self, event: usize, account: AccountId, to: AccountId, sats: Sats) {
        let to = Bech32Key(self.network.keyring.account(to).key());
        self.ask(event, account, Action::Transfer { to: to.0, amount: sats }, |_, id, account, nonce| {
            Entry::Transfer { event, id, account, nonce, to, sats }
        });
    }

    pub(crate) fn advertise(&self, event: usize, account: AccountId) {
        self.ask(event, account, Action::Advertise { replaces: None }, |_, id, account, nonce| {
            Entry::Advertisement { event, id, account, nonce }
        });
    }

    /// Signs the account's next request, and leaves the rest to the background. `note` makes its line of the history.
    fn ask<'a>(
        &self,
        event: usize,
        account: AccountId,
        action: Action,
        note: impl FnOnce(&mut OpenRequests, RequestId, Bech32Key, u64) -> Entry<'a>,
    ) {
        let mut requests = self.requests();
        let (secret, next) = requests.account(&self.network, account);
        let nonce = std::mem::replace(next, *next + 1);
        let request = Request::sign(self.network.hash, secret, nonce, action);
        self.network.history.record(note(&mut requests, request.id(), Bech32Key(request.account), nonce));
        requests.open(event, account, request);
    }

    /// How many requests are neither saved nor refused.
    pub(crate) fn unsaved(&self) -> usize {
        self.requests().open.len()
    }

    /// A node has said that a withdrawal is saved.
    pub(crate) fn told_saved(&self, endpoint: &Endpoint, status: &api::RequestStatus) {
        let Some(api::WithdrawalStatus { seq, account, ref script, amount, .. }) = status.withdrawal else {
            return;
        };
        let mut requests = self.requests();
        let (id, event) = (status.id, requests.events.get(&status.id).copied());
        self.network.history.record(Entry::Saved {
            node: endpoint.node,
            id,
            event,
            seq,
            height: status.height,
        });
        requests.open.remove(&id);
        if event.is_none() && account == self.network.keyring.bystander().key() {
            let asked = Submitted { id, account, submitted_at: None, refused: None, told_saved: vec![seq] };
            requests
                .guests
                .insert(seq, (asked, TxOut { value: amount.into(), script_pubkey: script.clone() }));
        }
        if let Some(asked) = event.and_then(|event| requests.asked.get_mut(&event))
            && !asked.told_saved.contains(&seq)
        {
            asked.told_saved.push(seq);
        }
    }

    /// The event that made a request.
    pub(crate) fn event_of(&self, id: RequestId) -> Option<usize> {
        self.requests().events.get(&id).copied()
    }

    /// What was asked and answered, by event.
    pub(crate) fn take_record(&self) -> BTreeMap<usize, Submitted> {
        std::mem::take(&mut self.requests().asked)
    }

    /// What outsiders withdrew from the bystander's account, in the order in which it was saved.
    pub(crate) fn take_guests(&self) -> Vec<(Submitted, TxOut)> {
        std::mem::take(&mut self.requests().guests).into_values().collect()
    }

    async fn work(self, withdrawals: bool) {
        let slots =
            Arc::new(Semaphore::new(if withdrawals { MAX_CALLS_AT_ONCE } else { MAX_OTHER_CALLS_AT_ONCE }));
        let mut calls = JoinSet::new();
        while let Ok(slot) = slots.clone().acquire_owned().await {
            while calls.try_join_next().is_some() {}
            let Some(endpoint) = self.network.any_node() else { return };
            let (submissions, lookups) = self.requests().take_due(withdrawals, Instant::now());
            let is_all = submissions.len() + lookups.len() < MAX_BATCH;
            let clients = self.clone();
            calls.spawn(async move {
                tokio::join!(clients.submit(&endpoint, submissions), clients.look_up(&endpoint, lookups));
                drop(slot);
            });
            if is_all {
                tokio::time::sleep(TICK).await;
            }
        }
    }

    async fn submit(&self, endpoint: &Endpoint, requests: Vec<Request>) {
        if requests.is_empty() {
            return;
        }
        let ids: Vec<RequestId> = requests.iter().map(Request::id).collect();
        for &id in &ids {
            self.network.history.record(Entry::Submit { node: endpoint.node, id });
        }
        match endpoint.api.submit_batch(&requests).await {
            Ok(outcomes) if outcomes.len() == ids.len() => {
                ids.into_iter().zip(outcomes).for_each(|(id, outcome)| self.answered(endpoint, id, &outcome));
            }
            failed => {
                self.network.view().avoid(endpoint.node);
                let error = failed.err();
                let (code, reason) =
                    (error.as_ref().and_then(|error| error.code()), error.map(|e| e.to_string()));
                for id in ids {
                    let (node, answer, reason) = (endpoint.node, Answer::Retry, reason.as_deref());
                    self.network.history.record(Entry::Answer { node, id, answer, code, reason });
                    self.requests().postpone(id, false, FIRST_RETRY, LONGEST_RETRY);
                }
            }
        }
    }

    fn answered(&self, endpoint: &Endpoint, id: RequestId, outcome: &Outcome) {
        let mut requests = self.requests();
        let (answer, error) = match outcome {
            Outcome::Submitted(_) => (Answer::Submitted, None),
            Outcome::Refused(error) if requests.believes(id, error) => (Answer::Refused, Some(error)),
            Outcome::Refused(error) => (Answer::Retry, Some(error)),
        };
        let (code, reason) = (error.map(|error| error.code), error.map(|error| error.message.as_str()));
        self.network.history.record(Entry::Answer { node: endpoint.node, id, answer, code, reason });
        match (answer, error) {
            (Answer::Submitted, _) => {
                let wait = self.network.blocks_time(BLOCKS_UNTIL_LOOKUP);
                requests.postpone(id, true, wait, wait * 4);
            }
            (Answer::Refused, Some(error)) => self.refused(&mut requests, id, error),
            _ => requests.postpone(id, false, FIRST_RETRY, LONGEST_RETRY),
        }
    }

    fn refused(&self, requests: &mut OpenRequests, id: RequestId, error: &api::Error) {
        let Some(OpenRequest { event, account, request, .. }) = requests.open.remove(&id) else { return };
        if !is_flaw(error.code) {
            let message = format!("event {event} is sound and funded, yet refused: {}", error.message);
            self.network.history.wrong_answer(message);
        }
        let Some(asked) = requests.asked.get_mut(&event).filter(|asked| asked.id == id) else { return };
        asked.refused = Some(error.message.clone());
        let (secret, Some(nonce)) = (self.network.keyring.account(account), request.nonce()) else { return };
        let filler = Request::sign(self.network.hash, &secret, nonce, Action::Cancel);
        self.network.history.record(Entry::Filler {
            event,
            id: filler.id(),
            account: Bech32Key(filler.account),
            nonce,
        });
        requests.open(event, account, filler);
    }

    async fn look_up(&self, endpoint: &Endpoint, ids: Vec<RequestId>) {
        if ids.is_empty() {
            return;
        }
        let answers =
            endpoint.api.requests(ids.clone()).await.ok().filter(|answers| answers.len() == ids.len());
        let Some(answers) = answers else {
            self.network.view().avoid(endpoint.node);
            return ids
                .into_iter()
                .for_each(|id| self.requests().postpone(id, true, FIRST_RETRY, LONGEST_RETRY));
        };
        for (id, status) in ids.into_iter().zip(answers) {
            let state = status.as_ref().map(|status| status.state);
            self.network.history.record(Entry::Lookup { node: endpoint.node, id, state });
            match status {
                None => self.requests().postpone(id, false, Duration::ZERO, Duration::ZERO),
                Some(status) if status.state >= State::Saved => {
                    // An emergency payout that is not yet buried needs no more asking, and promises nothing.
                    if status.is_saved() {
                        self.told_saved(endpoint, &status);
                    }
                    self.requests().open.remove(&id);
                }
                Some(status) => {
                    let blocks = if status.state == State::Recorded {
                        BLOCKS_UNTIL_SAVED
                    } else {
                        BLOCKS_UNTIL_LOOKUP
                    };
                    let wait = self.network.blocks_time(blocks);
                    // The event stream tells of withdrawals that are saved, and of nothing else.
                    let factor = if status.withdrawal.is_some() { 8 } else { 2 };
                    self.requests().postpone(id, true, wait, wait * factor);
                }
            }
        }
    }

    fn requests(&self) -> MutexGuard<'_, OpenRequests> {
        self.requests.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl OpenRequests {
    fn account(&mut self, network: &Network, account: AccountId) -> &mut (SecretKey, u64) {
        self.accounts.entry(account).or_insert_with(|| (network.keyring.account(account), 0))
    }

    fn open(&mut self, event: usize, account: AccountId, request: Request) {
        let id = request.id();
        self.schedules[usize::from(request.is_withdrawal())].later.push(Reverse((Instant::now(), event, id)));
        self.open.insert(id, OpenRequest { event, account, request, taken: false, setbacks: 0, refusals: 0 });
    }

    /// One call's worth of requests to submit, and of requests to look up.
    fn take_due(&mut self, withdrawals: bool, now: Instant) -> (Vec<Request>, Vec<RequestId>) {
        let (mut submissions, mut lookups) = (Vec::new(), Vec::new());
        while submissions.len() + lookups.len() < MAX_BATCH
            && let Some(id) = self.schedules[usize::from(withdrawals)].next(now)
        {
            match self.open.get(&id) {
                Some(open) if open.taken => lookups.push(id),
                Some(open) => submissions.push(open.request.clone()),
                None => {}
            }
        }
        (submissions, lookups)
    }

    /// Comes back to a request after `first`, doubled for each time that it has been left in the same state.
    fn postpone(&mut self, id: RequestId, taken: bool, first: Duration, longest: Duration) {
        let Some(open) = self.open.get_mut(&id) else { return };
        open.setbacks = if open.taken == taken { open.setbacks + 1 } else { 0 };
        open.taken = taken;
        let wait = Backoff { first, max: longest }.delay(open.setbacks);
        self.schedules[usize::from(open.request.is_withdrawal())].later.push(Reverse((
            Instant::now() + wait,
            open.event,
            id,
        )));
    }

    fn believes(&mut self, id: RequestId, error: &api::Error) -> bool {
        let is_suspect = !error.is_transient() && error.code != ErrorCode::NonceTooFar;
        let Some(open) = self.open.get_mut(&id).filter(|_| is_suspect) else { return false };
        open.refusals += 1;
        is_flaw(error.code) || open.refusals >= REFUSALS_TO_BELIEVE
    }
}

/// As long and as unordered as the UUID that an exchange would use.
fn reference_of(event: usize) -> Reference {
    let digits = Digest::of("lab-reference", &(event as u64)).0[..18].to_lower_hex_string();
    digits.parse().unwrap_or_default()
}

/// Whether every node would refuse the request, whatever its state.
fn is_flaw(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::Dust | ErrorCode::NonStandardRecipient)
}
