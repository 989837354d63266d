//! What a coordinator does when Basalt refuses what was signed.
//!
//! A higher fee mends only a refusal that is about the fee. After any other, the same spend is tried again at the same fee, with a growing
//! pause. Basalt does not say which input it dislikes, so the deposits of a refused forward are halved until one is left, and the others go
//! without it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bitcoin::{OutPoint, Txid};
use books::basalt::{Failure, Ground};
use policy::view::chains::View;
use primitives::{Epoch, Millis, Timer};

use super::answers::Duty;
use crate::timeouts;

/// The refusals in a row of the spends of one baton, connector or fee output.
#[derive(Default)]
pub(super) struct Backoff {
    /// How many of them no higher fee could mend.
    count: u32,
    last: Option<Txid>,
}

impl Backoff {
    /// How long to wait before the next try. A fee that is refused twice could not be raised, and is then like any other ground.
    ///
    /// Every device steps in for a spend that all servers refuse, so those of a higher `rank` try less often.
    pub(super) fn after(&mut self, txid: Txid, failure: &Failure, rank: u64) -> Millis {
        let is_repeated = self.last.replace(txid) == Some(txid);
        if failure.ground() == Some(Ground::Fee) && !is_repeated {
            return timeouts::RETRY_AFTER;
        }
        self.count = self.count.saturating_add(1);
        let longest = timeouts::LONGEST_PAUSE_AFTER_REFUSAL.times(1 + rank);
        timeouts::RETRY_AFTER.times(4u64.pow(self.count.min(8))).min(longest)
    }
}

/// A sweep or a forward that is on its way to Basalt.
pub(super) struct Sent {
    pub(super) txid: Txid,
    pub(super) duty: Duty,
    /// The fee output or the connector comes first.
    pub(super) inputs: Vec<OutPoint>,
}

/// The sweeps and the deposits that wait because Basalt has refused them.
#[derive(Default)]
pub(super) struct Refusals {
    /// By fee output or connector.
    pauses: BTreeMap<OutPoint, (Backoff, Timer)>,
    /// By the set whose connector the forwards spend.
    searches: BTreeMap<Epoch, Search>,
}

/// The search for the deposits that Basalt refuses.
#[derive(Default)]
struct Search {
    /// One of these is to blame. The next forward leaves out the second half.
    suspects: Vec<OutPoint>,
    /// Those that were the only suspect. A server that refuses everything makes one of each deposit, so the first is tried now and then.
    culprits: VecDeque<OutPoint>,
    next_trial: Timer,
}

impl Refusals {
    pub(super) fn is_paused(&self, now: Millis, first_input: &OutPoint) -> bool {
        self.pauses.get(first_input).is_some_and(|(_, pause)| pause.is_running(now))
    }

    /// The deposits that the next forward leaves out.
    pub(super) fn left_out(&self, now: Millis) -> BTreeSet<OutPoint> {
        self.searches.values().flat_map(|search| search.left_out(now)).collect()
    }

    /// A block may have mended anything. It also gives other deposits their turn, in case those that had it cannot pay.
    pub(super) fn block_connected(&mut self, view: &View) {
        self.pauses.retain(|coin, _| view.books.holds(coin));
        self.pauses.values_mut().for_each(|(_, pause)| pause.stop());
        for Search { suspects, culprits, .. } in self.searches.values_mut() {
            suspects.reverse();
            culprits.rotate_left(usize::from(!culprits.is_empty()));
        }
    }

    pub(super) fn keep_only(&mut self, is_waiting: impl Fn(&OutPoint) -> bool) {
        self.searches.retain(|_, Search { suspects, culprits, .. }| {
            suspects.retain(&is_waiting);
            culprits.retain(&is_waiting);
            suspects.len() + culprits.len() > 0
        });
    }

    pub(super) fn accepted(&mut self, Sent { duty, inputs, .. }: &Sent) {
        self.pauses.retain(|coin, _| Some(coin) != inputs.first());
        if let Duty::Forward(set) = duty
            && let Some(search) = self.searches.get_mut(set)
        {
            search.suspects.retain(|deposit| !inputs.contains(deposit));
            if search.culprits.iter().any(|deposit| inputs.contains(deposit)) {
                search.culprits.clear();
            }
        }
    }

    pub(super) fn refused(&mut self, now: Millis, sent: &Sent, failure: &Failure, rank: u64) {
        let Some((first, deposits)) = sent.inputs.split_first() else { return };
        let (backoff, pause) = self.pauses.entry(*first).or_default();
        let length = backoff.after(sent.txid, failure, rank);
        pause.start(now, length);
        let Duty::Forward(set) = sent.duty else { return };
        // One refusal can be a lost race. A server that is away has judged no deposit.
        let may_blame = matches!(failure.ground(), Some(Ground::Spent | Ground::Other));
        if may_blame && (backoff.count > 1 || self.searches.contains_key(&set)) {
            let search = self.searches.entry(set).or_default();
            if search.narrow(deposits) {
                search.next_trial.start(now, length);
                pause.stop();
            }
        }
    }
}

impl Search {
    fn left_out(&self, now: Millis) -> impl Iterator<Item = OutPoint> {
        let on_trial = usize::from(!self.next_trial.is_running(now));
        let later = self.suspects.iter().skip(self.suspects.len().div_ceil(2));
        later.chain(self.culprits.iter().skip(on_trial)).copied()
    }

    /// Takes the `deposits` of a refused forward, and returns whether it knows which one to blame.
    fn narrow(&mut self, deposits: &[OutPoint]) -> bool {
        if let Some(place) = self.culprits.iter().position(|it| deposits.contains(it)) {
            self.culprits.rotate_left(place + 1);
            return true;
        }
        self.suspects.retain(|it| deposits.contains(it));
        if self.suspects.is_empty() {
            self.suspects = deposits.to_vec();
        }
        let is_found = self.suspects.len() == 1;
        if is_found {
            self.culprits.extend(self.suspects.pop());
        }
        is_found
    }
}
