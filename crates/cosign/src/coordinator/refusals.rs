//! What a coordinator does when Basalt refuses what was signed.
//!
//! A higher fee mends only a refusal that is about the fee. After any other, the same spend is tried again at the same fee, with a growing
//! pause. Basalt does not say which input it dislikes, so the deposits of a refused forward are halved until one is left, and the others go
//! without it. Each round tries them all first, since the fault may have been the server's.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter;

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
    /// One of these is to blame.
    suspects: Vec<OutPoint>,
    /// Those that were the only suspect. A server that refuses everything makes one of each deposit.
    culprits: VecDeque<OutPoint>,
    /// Those that wait until the next culprit is found. If one of them is to blame too, every half that went with it would be refused.
    set_aside: Vec<OutPoint>,
    next: Attempt,
}

/// The forwards of one round, each of which follows at once on the refusal of the last.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Attempt {
    /// It comes first, since a deposit that was left out for nothing may be unable to pay without the others.
    #[default]
    All,
    /// The culprits take turns, since Basalt may have come to accept one.
    WithOneCulprit,
    WithoutCulprits,
}

impl Refusals {
    /// What a spend of `first_input` may leave out now, in the order to try. A forward's connector is one of `set`.
    pub(super) fn to_leave_out(
        &self,
        now: Millis,
        first_input: &OutPoint,
        set: Option<Epoch>,
    ) -> Vec<BTreeSet<OutPoint>> {
        let is_paused = self.pauses.get(first_input).is_some_and(|(_, pause)| pause.is_running(now));
        let search = set.and_then(|set| self.searches.get(&set));
        search.into_iter().flat_map(Search::to_leave_out).chain((!is_paused).then(BTreeSet::new)).collect()
    }

    /// A block may have mended anything. It also gives other deposits their turn, in case those that had it cannot pay.
    pub(super) fn block_connected(&mut self, view: &View) {
        self.pauses.retain(|coin, _| view.books.holds(coin));
        self.pauses.values_mut().for_each(|(_, pause)| pause.stop());
        for search in self.searches.values_mut() {
            search.suspects.reverse();
            search.next = Attempt::All;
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
            search.next = Attempt::All;
            search.suspects.retain(|deposit| !inputs.contains(deposit));
            if search.culprits.iter().any(|deposit| inputs.contains(deposit)) {
                search.culprits.clear();
            }
        }
    }

    /// Returns whether the forward should be tried again at once, with fewer deposits.
    pub(super) fn refused(&mut self, now: Millis, sent: &Sent, failure: &Failure, rank: u64) -> bool {
        let Some((first, deposits)) = sent.inputs.split_first() else { return false };
        let (backoff, pause) = self.pauses.entry(*first).or_default();
        pause.start(now, backoff.after(sent.txid, failure, rank));
        let Duty::Forward(set) = sent.duty else { return false };
        // One refusal can be a lost race. A server that is away has judged no deposit.
        let may_blame = matches!(failure.ground(), Some(Ground::Spent | Ground::Other));
        if !may_blame || (backoff.count <= 1 && !self.searches.contains_key(&set)) {
            self.searches.entry(set).and_modify(|search| search.next = Attempt::All);
            return false;
        }
        let search = self.searches.entry(set).or_default();
        search.narrow(deposits);
        search.next != Attempt::All
    }
}

impl Search {
    /// It leaves out half of the suspects, and then ever fewer, in case the other deposits cannot pay without them.
    fn to_leave_out(&self) -> impl Iterator<Item = BTreeSet<OutPoint>> {
        let culprits = self.culprits.iter().skip(usize::from(self.next == Attempt::WithOneCulprit));
        let ever_fewer = iter::successors(Some(self.suspects.len() / 2), |&it| (it > 0).then_some(it / 2));
        let without = move |count| culprits.clone().chain(self.suspects.iter().rev().take(count)).copied();
        let choices = ever_fewer.filter(|_| self.next != Attempt::All).map(without).map(BTreeSet::from_iter);
        let narrower = choices.clone().filter(|_| !self.set_aside.is_empty());
        let narrower = narrower.map(|it| it.into_iter().chain(self.set_aside.iter().copied()).collect());
        narrower.chain(choices).filter(|it| !it.is_empty())
    }

    /// Takes the `deposits` of a refused forward.
    fn narrow(&mut self, deposits: &[OutPoint]) {
        let has_culprit = self.culprits.iter().any(|it| deposits.contains(it));
        if !has_culprit && !self.culprits.is_empty() {
            // Several are to blame, so a refusal clears none of those that it held.
            let before = std::mem::replace(&mut self.suspects, deposits.to_vec());
            self.set_aside.extend(before);
            self.set_aside.retain(|it| !deposits.contains(it));
        } else if !has_culprit {
            self.suspects.retain(|it| deposits.contains(it));
            if self.suspects.is_empty() {
                self.suspects = deposits.to_vec();
            }
        }
        let is_found = !has_culprit && self.suspects.len() == 1;
        if is_found {
            self.culprits.extend(self.suspects.pop());
        }
        if self.suspects.is_empty() {
            self.set_aside.clear();
        }
        self.next = match self.next {
            Attempt::All if has_culprit && self.culprits.len() > 1 => Attempt::WithOneCulprit,
            Attempt::All => Attempt::WithoutCulprits,
            Attempt::WithOneCulprit => {
                self.culprits.rotate_left(usize::from(!self.culprits.is_empty()));
                Attempt::WithoutCulprits
            }
            Attempt::WithoutCulprits if is_found => Attempt::WithoutCulprits,
            Attempt::WithoutCulprits => Attempt::All,
        };
    }
}
