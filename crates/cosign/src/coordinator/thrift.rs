//! A device refuses a proposal that the policy allows, if no honest coordinator would need to make it.
//!
//! The policy must leave room for evicting a pin and for the script, and it cannot tell from the two chains when they are needed. A hostile
//! coordinator would use that room after every block, for a payout that nobody can replace. So each device also judges by its mempool and
//! its memory. That guards no money, so it is safe for a restart to forget it all. Members need not do the same, since every
//! quorum has more honest devices than it can do without.
//!
//! A device may be wrong, so it always gives way:
//!
//! - It accepts a high fee that more devices have asked for than can be hostile.
//! - It accepts anything once two Basalt blocks have brought no progress on what it refused, but for a joint forward that wastes a
//!   deposit's higher limit, for a forward that is a [trap](traps), for a fetch from signers who are away, for a connector that would
//!   strand an older set's deposits, and for a sweep over `fee_cap` that nobody waits for. That many devices must always have asked for one.
//! - In a halt it refuses no other forward than the first of those. It judges nothing while it knows of no quorum itself.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bitcoin::{OutPoint, Txid};
use books::basalt::{PackageStats, PendingPayout};
use policy::tx::deposit::Deposit;
use policy::tx::load::Load;
use policy::tx::payout::Payout;
use policy::tx::proposal::Terms;
use policy::tx::refusal::{Refusal, require};
use policy::tx::spend::Spend;
use policy::tx::{forward, joint, top_ups};
use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use policy::view::pool::Pool;
use primitives::{BasaltHeight, BlockId, Epoch, FeeRate, Key, Millis, Sats, VBytes};
use vault::{SpendPath, Tier};

use super::ages::Ages;
use super::answers::Duty;
use super::claim::Urgency;
use super::connectors::Connectors;
use super::forward_market::ForwardMarket;
use super::routes;
use super::sweep_bid::{self, SweepBid};
use super::unresponsive::{SpendPaths, Unresponsive};
use super::{bid, need, payers, plan, traps};
use crate::protocol::context::Context;
use crate::protocol::deposits::KnownDeposits;
use crate::timeouts;

/// A block can come before anyone has had time to sign, so one is too few.
const STALLED_BLOCKS: u32 = 2;
/// A device may have needlessly large witnesses signed until their excess adds up to this, counting one input of each. That is one or two
/// sweeps by the script, or three payouts with room for every member.
const SPARE_WITNESS: VBytes = VBytes(800);
const FORGIVEN_AFTER_BLOCKS: u32 = 144;
/// More than a coordinator can have validated between two polls of the mempool.
const MAX_SCRIPTS: usize = 256;

#[derive(Default)]
pub(super) struct Thrift {
    duties: BTreeMap<Duty, History>,
}

/// What the devices have asked for one duty.
#[derive(Default)]
struct History {
    began: BasaltHeight,
    progress: Progress,
    /// The height and the time of the first refusal since the last progress.
    refused_at: Option<(BasaltHeight, Millis)>,
    devices: BTreeMap<Key, Conduct>,
}

/// The baton or the connectors, or the number of UTXOs that are left to sweep.
type Progress = (BTreeSet<OutPoint>, usize);

#[derive(Default)]
struct Conduct {
    /// The most that it has asked for since the last progress, granted or not, for each baton, connector or fee output.
    most: BTreeMap<OutPoint, Ask>,
    /// The same for the flaws of its forwards.
    flaws: BTreeMap<OutPoint, traps::Flaws>,
    /// Its last payout, which its own mempool may show before ours does.
    payout: Option<PendingPayout>,
    /// The address and the spend path of that, if it is by aggregate keys.
    session: Option<(Epoch, SpendPath)>,
    /// Its last payouts by the script, with the sizes that their fees were set for.
    scripts: VecDeque<(Txid, VBytes)>,
    /// Whether one of those reached Basalt with a larger witness, which lowers its fee rate.
    has_padded: bool,
    excess_witness: VBytes,
}

/// Both figures count, since a small payout can need a high rate and a large one a high fee.
#[derive(Clone, Copy, Default)]
struct Ask {
    rate: FeeRate,
    /// What the fee has beyond the market's.
    surplus: Sats,
    is_costly_joint: bool,
    is_futile_fetch: bool,
    strands_deposits: bool,
}

impl Ask {
    /// Keeps the most of each figure.
    fn add(&mut self, other: Self) {
        (self.rate, self.surplus) = (self.rate.max(other.rate), self.surplus.max(other.surplus));
        self.is_costly_joint |= other.is_costly_joint;
        self.is_futile_fetch |= other.is_futile_fetch;
        self.strands_deposits |= other.strands_deposits;
    }
}

impl Thrift {
    /// Takes note of what Basalt has mined and accepted.
    pub(super) fn update(&mut self, view: &View, mempool: &MempoolView) {
        self.duties.retain(|_, history| view.books.height() < history.began.plus(FORGIVEN_AFTER_BLOCKS));
        for (&duty, history) in &mut self.duties {
            history.follow(view, duty);
            // A hostile device could otherwise ask in a quiet time, and pass that off as a stall.
            history.refused_at.take_if(|_| match duty {
                Duty::Payout if view.is_halted => !super::must_post_in_a_halt(view, mempool),
                Duty::Payout => mempool.pending.is_none() && !plan::is_due(view, mempool, view.payable()),
                Duty::Forward(_) => !mempool.has_deposits,
                Duty::Sweep(_) => false,
            });
            let Some(pending) = mempool.pending else { continue };
            for conduct in history.devices.values_mut() {
                if conduct
                    .scripts
                    .iter()
                    .any(|&(txid, size)| txid == pending.tx.txid && size < pending.own.size)
                {
                    (conduct.has_padded, conduct.excess_witness) =
                        (true, conduct.excess_witness + SPARE_WITNESS);
                    conduct.scripts.clear();
                }
            }
        }
    }

    /// The aggregate keys that signed the pending payout, if this device was asked too.
    pub(super) fn session_of(&self, pending: &PendingPayout) -> Option<(Epoch, SpendPath)> {
        let mut devices = self.duties.get(&Duty::Payout)?.devices.values();
        devices.find(|it| it.payout.as_ref().is_some_and(|it| it.tx.txid == pending.tx.txid))?.session
    }

    /// Whether to sign `spend`, which the policy has approved. `mempool` has the range of the devices' estimates.
    pub(super) fn check(
        &mut self,
        cx: &mut Context,
        (view, mempool): (&View, &MempoolView),
        deposits: KnownDeposits,
        coordinator: Key,
        terms: &Terms,
        spend: &Spend,
    ) -> Result<(), Refusal> {
        let ((basis, tiers), height) = (basis(view, terms, spend), view.books.height());
        let duty = counted_duty(view, terms);
        let own = Unresponsive::default().spend_paths(cx, &spend.vault, tiers, &[]);
        let Some(own) = own.filter(|_| mempool.estimate.is_some()) else { return Ok(()) };
        let is_costly_joint = is_costly_joint(cx, view, mempool, terms, spend);
        let flaws = traps::Flaws::of(view, mempool, spend, |it| deposits.is_mined(view, it));
        let fetch = check_fetch(cx, view, terms, spend);
        let strands_deposits = strands_deposits(view, deposits.pool, terms);

        let history =
            self.duties.entry(duty).or_insert_with(|| History { began: height, ..History::default() });
        history.follow(view, duty);
        let rate = FeeRate::of(spend.fee, spend.size);
        let contested = spend.tx.input.first().map_or(OutPoint::null(), |input| input.previous_output);
        let surplus = spend.fee.saturating_sub(mempool.highest_urgent.fee_for(spend.size));
        let most = history.devices.entry(coordinator).or_default().most.entry(contested).or_default();
        let is_futile_fetch = fetch.is_err();
        most.add(Ask { rate, surplus, is_costly_joint, is_futile_fetch, strands_deposits });
        let most = |it: &Conduct| it.most.get(&contested).copied().unwrap_or_default();
        let is_backed = rate <= history.backed(view, |it| most(it).rate)
            && surplus <= history.backed(view, |it| most(it).surplus);
        let needs_costly_joint = history.backed(view, |it| most(it).is_costly_joint);
        let needs_fetch = history.backed(view, |it| most(it).is_futile_fetch);
        let needs_connector = history.backed(view, |it| most(it).strands_deposits);
        let needs_this_connector = history.backed(view, |it| it.most.contains_key(&contested));
        let trap = history.judge_flaws(view, coordinator, contested, &flaws);
        let spare_witness = history.backed(view, |it| it.excess_witness) + SPARE_WITNESS;

        let conduct = history.devices.entry(coordinator).or_default();
        let excess = conduct.excess_of(duty, spend, own);
        require(!is_costly_joint || needs_costly_joint, Refusal::Wasteful)?;
        // A halted vault must get its deposits back.
        if view.is_halted && duty != Duty::Payout {
            return Ok(());
        }
        trap?;
        if !needs_fetch {
            fetch?;
        }
        require(!strands_deposits || needs_connector, Refusal::Wasteful)?;
        let urgency = LazyCell::new(|| urgency(cx, view, mempool, terms, spend));
        let is_over_cap = || SweepBid { view, mempool, from: &spend.vault, urgency: *urgency }.is_over_cap();
        require(is_backed || rate <= view.params().fee_cap || !is_over_cap(), Refusal::Wasteful)?;
        // Only a payout has outputs by which a stranger could pin it.
        let underpays = duty == Duty::Payout && rate < need::least_payout_rate(mempool);
        let waiting = whose_turn(view, deposits.pool, duty);
        let ages = Ages::new(view, mempool, deposits.pool, &spend.vault, &waiting);
        let overpays = (!is_backed && !conduct.may_need(view, mempool, terms, spend, &ages, || *urgency))
            || (!needs_this_connector && splits_needlessly(view, mempool, duty, spend, &ages));
        if overpays && (duty != Duty::Payout || bid::may_meet_consolidation(view, mempool)) {
            // A rival shows only those of its deposits that are asked about.
            let inputs = spend.tx.input.iter().map(|input| input.previous_output);
            let inputs = inputs.chain(history.progress.0.iter().copied());
            cx.poller.refresh_with_sweeps(inputs.chain(waiting.iter().map(|it| it.outpoint)));
        }
        let may_inflate = duty == Duty::Payout && need::may_leave_band(mempool, spend);
        if underpays
            || overpays
            || (excess > VBytes::ZERO && (may_inflate || conduct.excess_witness >= spare_witness))
        {
            // A payout can seem due for many blocks in which an honest coordinator would make none, and those are no stall either.
            if duty == Duty::Payout && history.refused_at.is_none() && mempool.pending.is_none() {
                let own_plan = plan::best(view, mempool, plan::Task::up_to(basis), own.cheapest);
                require(own_plan.is_ok(), Refusal::Wasteful)?;
            }
            let (since, at) = *history.refused_at.get_or_insert((height, cx.now));
            // Blocks that came before anyone had a payout signed show no stall, and nor does the first after it.
            let is_on_its_way =
                mempool.pending.is_some() && mempool.missed < STALLED_BLOCKS && !plan::is_underpaid(mempool);
            let is_early =
                duty == Duty::Payout && (is_on_its_way || cx.now.since(at) < timeouts::REFUSE_PAYOUT_FOR);
            require(height >= since.plus(STALLED_BLOCKS) && !is_early, Refusal::Wasteful)?;
        }
        conduct.grant(duty, spend, excess, height);
        Ok(())
    }
}

/// Both halves of a joint forward count for the set whose connector it spends, so that no device need ask twice.
fn counted_duty(view: &View, terms: &Terms) -> Duty {
    let partner = view.home().filter(|_| matches!(terms, Terms::Joint(_)));
    partner.map_or(Duty::of(terms), |home| Duty::Forward(home.epoch()))
}

/// The block that this device would pay up to in the coordinator's place, and the leaves that it could spend by.
fn basis(view: &View, terms: &Terms, spend: &Spend) -> (BlockId, &'static [Tier]) {
    match terms {
        Terms::Payout(it) if it.relies_on.height > view.chain.sealed().height => {
            (view.chain.deep(), &[Tier::Emergency])
        }
        _ => (view.chain.sealed(), view.open_tiers(&spend.vault)),
    }
}

/// Who waits for `spend`, as this device sees it.
fn urgency(cx: &Context, view: &View, mempool: &MempoolView, terms: &Terms, spend: &Spend) -> Urgency {
    let terms = match terms {
        Terms::Payout(_) => return Urgency::Payout,
        Terms::Forward(_) | Terms::Joint(_) => return Urgency::Forward,
        Terms::Sweep(terms) => terms,
    };
    let awaited = sweep_bid::awaited(cx, view, mempool, &Unresponsive::default());
    let batch = sweep_bid::batches(view, &spend.vault, spend.spend_path, awaited).nth(terms.batch.into());
    batch.map_or(Urgency::Patient(Sats::ZERO), |(_, urgency)| urgency)
}

/// The deposits that go first at the connectors of `duty`.
fn whose_turn(view: &View, pool: &Pool, duty: Duty) -> Vec<Deposit> {
    let Duty::Forward(set) = duty else { return Vec::new() };
    let route = routes::all(view, pool).into_iter().find(|it| it.into.epoch() == set);
    route.map_or_else(Vec::new, |it| it.deposits)
}

/// Whether `spend` is a forward of a connector that is [not open](super::connectors), or underpays and so would open another. Each further
/// forward adds to what a block's deposits pay.
fn splits_needlessly(view: &View, mempool: &MempoolView, duty: Duty, spend: &Spend, ages: &Ages) -> bool {
    let Duty::Forward(set) = duty else { return false };
    let Some(set) = view.vault_of(set).filter(|_| view.books.rules().gives_lasting_connectors()) else {
        return false;
    };
    let Some(connector) = spend.tx.input.first().map(|it| it.previous_output) else { return false };
    let is_first = view.books.at(set.into()).connectors.first() == Some(&connector);
    let underpays = spend.fee < mempool.lowest_urgent.fee_for(spend.size);
    let connectors = Connectors::of(
        view,
        set,
        &mempool.snapshot.sweeps,
        ForwardMarket::new(view, mempool.highest_urgent, ages),
    );
    !is_first && (underpays || !connectors.may_spend(connector, payers::is_full(view, spend)))
}

/// The size that a forward pays for. The second set to sign a joint one cannot know the spend path of the first, whose
/// devices have judged the fee already.
fn priced_size(view: &View, terms: &Terms, spend: &Spend) -> VBytes {
    let Terms::Joint(terms) = terms else { return spend.size };
    let Some((from, home)) = view.vault_of(terms.forward.from).zip(view.home()) else { return spend.size };
    let spend_path = if spend.vault == *from { spend.spend_path } else { forward::largest_spend_path(from) };
    joint::size(view, from, home, spend_path, Load::of(view, from.epoch(), &spend.deposits))
}

/// A vault that is whole is left short if it fetches a gift that nobody is there to sweep.
fn check_fetch(cx: &Context, view: &View, terms: &Terms, spend: &Spend) -> Result<(), Refusal> {
    match terms {
        Terms::Payout(terms) if top_ups::budget(view).is_some() => {
            let (payout, in_reach) =
                (Payout::build(view, terms)?, Unresponsive::default().top_ups_in_reach(cx, view));
            require(!plan::may_leave_short(view, &payout, spend.fee, in_reach), Refusal::Wasteful)
        }
        _ => Ok(()),
    }
}

/// Whether a payout asks for a skipped set's connector, which would retire a set whose deposits this device knows to wait.
/// The policy allows that request only before version 3 of the rules.
fn strands_deposits(view: &View, pool: &Pool, terms: &Terms) -> bool {
    let Terms::Payout(terms) = terms else { return false };
    let Some(set) = terms.connector_for.and_then(|epoch| view.vault_of(epoch)) else { return false };
    let mut waiting = pool.waiting_sets().into_iter().filter_map(|it| view.vault_of(it));
    !view.books.at(set.into()).has_connector()
        && Some(set) != view.home()
        && waiting.any(|older| view.books.connector_ends(set.into(), older.into()))
}

/// Whether `spend` is a joint forward that charges a deposit's higher limit for more than the signers that are there need.
///
/// It is the same transaction by any spend path, so only its fee shows what it pays for.
fn is_costly_joint(cx: &Context, view: &View, mempool: &MempoolView, terms: &Terms, spend: &Spend) -> bool {
    let Terms::Joint(terms) = terms else { return false };
    let Some((from, home)) = view.vault_of(terms.forward.from).zip(view.home()) else { return false };
    let charge = forward::charge(view, spend.deposits.len(), spend.fee);
    let cheapest =
        |set| Some((set, Unresponsive::default().spend_paths(cx, set, view.open_tiers(set), &[])?.cheapest));
    let overpays = |(first, second)| {
        let size = joint::size_by(first, second, Load::of(view, from.epoch(), &spend.deposits));
        // Like any other forward, it may pay for the aggregate keys that sign it. Only its coordinator may know of a saboteur.
        let size =
            if matches!(spend.spend_path, SpendPath::Script { .. }) { size } else { size.max(spend.size) };
        spend.fee > need::for_forward(view, mempool, spend, size, &Ages::default())
    };
    spend.deposits.iter().any(|it| charge > it.affordable_above_market())
        && cheapest(from).zip(cheapest(home)).is_some_and(overpays)
}

impl History {
    fn follow(&mut self, view: &View, duty: Duty) {
        let at = |epoch| view.vault_of(epoch).map(|vault| view.books.at(vault.into()));
        let progress = match duty {
            Duty::Payout => ([view.books.baton().outpoint].into(), 0),
            Duty::Forward(epoch) => (at(epoch).map_or_else(BTreeSet::new, |it| it.connectors.clone()), 0),
            Duty::Sweep(epoch) => (BTreeSet::new(), at(epoch).map_or(0, |it| it.largest_first().len())),
        };
        if self.progress != progress {
            self.progress = progress;
            self.refused_at = None;
            for conduct in self.devices.values_mut() {
                let Conduct { has_padded, excess_witness, .. } = *conduct;
                *conduct = Conduct { has_padded, excess_witness, ..Conduct::default() };
            }
        }
    }

    /// Notes the `flaws` of a forward of `connector`, and refuses it unless enough devices have asked for them.
    fn judge_flaws(
        &mut self,
        view: &View,
        coordinator: Key,
        connector: OutPoint,
        flaws: &traps::Flaws,
    ) -> Result<(), Refusal> {
        self.devices.entry(coordinator).or_default().flaws.entry(connector).or_default().add(flaws);
        let federation = view.chain.federation();
        let asked =
            federation.devices().iter().filter_map(|key| self.devices.get(key)?.flaws.get(&connector));
        flaws.check(&Vec::from_iter(asked), federation.most_faulty())
    }

    /// The highest `figure` that an honest device must have reached, because more have than can be hostile.
    fn backed<T: Ord + Default>(&self, view: &View, figure: impl Fn(&Conduct) -> T) -> T {
        let federation = view.chain.federation();
        let mut figures =
            Vec::from_iter(federation.devices().iter().filter_map(|key| self.devices.get(key)).map(figure));
        figures.sort_unstable();
        figures.into_iter().nth_back(federation.most_faulty()).unwrap_or_default()
    }
}

impl Conduct {
    fn may_need(
        &self,
        view: &View,
        mempool: &MempoolView,
        terms: &Terms,
        spend: &Spend,
        ages: &Ages,
        urgency: impl Fn() -> Urgency,
    ) -> bool {
        let terms = match terms {
            Terms::Payout(terms) => terms,
            // Finding out who waits for it takes a payout's plan, and most sweeps ask for no more than any may.
            Terms::Sweep(_) => {
                let is_needed = |urgency| spend.fee <= need::for_sweep(view, mempool, spend, urgency);
                return is_needed(Urgency::Patient(Sats::MAX)) || is_needed(urgency());
            }
            Terms::Forward(_) | Terms::Joint(_) => {
                let size = priced_size(view, terms, spend);
                return spend.fee <= need::for_forward(view, mempool, spend, size, ages);
            }
        };
        let is_needed_in = |mempool| spend.fee <= need::for_payout(view, &mempool, terms.relies_on, spend);
        is_needed_in(*mempool) || is_needed_in(mempool.with(view.books, self.payout.as_ref()))
    }

    /// By how much each input of a spend by the script is larger than it would be if every signer that is there did its part.
    ///
    /// A payout cannot wait for a session that has stalled, so it may always take the script. Its room for more members does count, because
    /// whoever leaves that room empty raises the fee rate.
    fn excess_of(&self, duty: Duty, spend: &Spend, own: SpendPaths) -> VBytes {
        let size = |spend_path| spend.vault.input_weight(spend_path).map_or(VBytes::ZERO, VBytes::from);
        let needed = if duty == Duty::Payout && !self.has_padded { own.script } else { own.cheapest };
        match spend.spend_path {
            SpendPath::Script { .. } => size(spend.spend_path).saturating_sub(size(needed)),
            _ => VBytes::ZERO,
        }
    }

    fn grant(&mut self, duty: Duty, spend: &Spend, excess: VBytes, height: BasaltHeight) {
        self.excess_witness += excess;
        if duty == Duty::Payout {
            let own = PackageStats { count: 1, size: spend.size, fee: spend.fee };
            self.payout = Some(PendingPayout::alone(&spend.tx, own, height));
            let is_by_script = matches!(spend.spend_path, SpendPath::Script { .. });
            self.session = (!is_by_script).then(|| (spend.vault.epoch(), spend.spend_path));
            if is_by_script {
                self.scripts.push_front((spend.txid, spend.size));
                self.scripts.truncate(MAX_SCRIPTS);
            }
        }
    }
}
