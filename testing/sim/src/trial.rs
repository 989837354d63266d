//! One run: faults under load, then a calm in which the work must get done, then the audit, and last a conflicting seal.

use std::collections::BTreeSet;

use primitives::{BasaltHeight, Epoch, Height, Millis, Sats};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use vault::{RECLAIM_AFTER_BLOCKS, Vault};

use crate::amenders::{self, Amends};
use crate::check::mined_forwards;
use crate::cluster::Signed;
use crate::faults::Faults;
use crate::operators::attend_cold_device;
use crate::permanent_faults::LONGEST_BLOCK_LAG;
use crate::topology::ACCOUNTS;
use crate::{Checker, Cluster, HostId, Operators, SeededRng, Topology, Users, Violation, conflicting_seal};

/// How often users and faults get their turn.
pub(crate) const TICK: Millis = Millis(50);

/// Finding out whether the work is done means reading all of Basalt, so it is not done at every beat.
const TICKS_BETWEEN_LOOKS: u32 = 10;

/// A user sends a withdrawal again this often, until it has been 12 deep.
const RESEND_PERIOD: Millis = Millis(10_000);

/// 80 Basalt blocks. A late deposit needs about ten, and so does an emergency payout.
const LONGEST_CALM: Millis = Millis(120_000);

/// The devices replay an old transaction once in this many beats, which is once in two Basalt blocks.
const TICKS_PER_REPLAY: u32 = 60;

/// How many Basalt blocks are mined at each beat while a week is hurried through.
const HURRIED_BLOCKS: u16 = 8;

/// The longest that the slowest host can take to fetch that week, and the blocks that are mined meanwhile.
const LONGEST_CATCH_UP: Millis = LONGEST_BLOCK_LAG.times(RECLAIM_AFTER_BLOCKS as u64 * 2);

/// A set forwards until seven more have held the baton. Its connector is then swept, and that sweep buried.
const EPOCHS_UNTIL_FORGOTTEN: u64 = 14;

/// In seeds from this one up, machines are also rebooted and restored whole.
pub const FIRST_SEED_WITH_REBOOTS: u64 = 2_000_000;

/// What a run did. A seed always gives the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    /// Withdrawals paid.
    pub withdrawals: usize,
    /// Those of them that were paid by named requests.
    pub named: usize,
    /// Requests that were recorded as duplicates.
    pub duplicates: usize,
    /// Deposits with a memo that were credited.
    pub deposits: usize,
    /// Payments to deposit addresses that were credited.
    pub forwarded: usize,
    /// Those that their owners took back.
    pub reclaimed: usize,
    /// Signer sets that were called safe to forget.
    pub forgotten: usize,
    /// Credits that a deep reorg undid.
    pub undone_credits: usize,
    /// Faults caused.
    pub faults: usize,
    /// Signer sets that took office after the first.
    pub recycles: usize,
    /// Devices that took office after the first ones.
    pub new_devices: usize,
    /// Payouts signed on the emergency leaf.
    pub emergency_payouts: usize,
    /// Final Larkspur blocks.
    pub height: Height,
    /// How long the work took once the faults had ended.
    pub calm: Millis,
    /// A hash of every message and its time.
    pub fingerprint: u64,
}

/// How a run goes on once its faults have ended.
pub(crate) type Sequel = fn(&mut Trial) -> Result<Summary, Violation>;

/// Each part has its own random stream, so that a change in the nodes leaves a seed's users and faults much as they were.
pub(crate) fn stream(seed: u64, number: u64) -> SeededRng {
    let mut rng = SeededRng::seed_from_u64(seed);
    rng.set_stream(number);
    rng
}

/// A network with its users and its checker. A test can break it by hand.
pub struct Trial {
    /// The network.
    pub cluster: Cluster,
    /// Its users.
    pub users: Users,
    /// What they were told.
    pub checker: Checker,
    /// Whether the users deposit as well as withdraw.
    pub takes_deposits: bool,
    /// Whether some of them pay their own deposit addresses too.
    pub takes_address_deposits: bool,
    /// Whether pools deposit from their coinbases too.
    pub(crate) takes_rewards: bool,
    /// Whether they read their feeds all along, and not only at the end.
    pub(crate) compares_feeds: bool,
    /// Whether the devices replay what was ever signed: now and then, even in the calm, and all that is left at the end.
    pub replays: bool,
    /// Without them, an undone credit halts the network for good.
    pub operators: Option<Operators>,
    /// Whether machines are rebooted among the faults, and operators see their cold devices through.
    pub has_reboots: bool,
    /// The devices that refuse to sign for good.
    pub(crate) refusers: Vec<HostId>,
    pub(crate) amends: Option<Amends>,
    rng: SeededRng,
}

impl Trial {
    /// A network that has just been started.
    pub fn new(topology: Topology, seed: u64) -> Self {
        let cluster = Cluster::new(topology, seed);
        Self {
            users: Users::new(&cluster),
            checker: Checker::default(),
            takes_deposits: true,
            takes_address_deposits: false,
            takes_rewards: false,
            compares_feeds: false,
            replays: false,
            operators: None,
            has_reboots: seed >= FIRST_SEED_WITH_REBOOTS,
            refusers: Vec::new(),
            amends: None,
            cluster,
            rng: stream(seed, 2),
        }
    }

    /// From now on half of the withdrawals have references.
    pub fn use_references(&mut self, seed: u64) {
        self.users.references = Some(stream(seed, 20));
    }

    /// Lets `span` pass while users withdraw, deposit and ask.
    pub fn work_for(&mut self, span: Millis) -> Result<(), Violation> {
        (0..span.0.div_ceil(TICK.0)).try_for_each(|_| {
            self.load();
            self.tick()
        })
    }

    /// Lets `span` pass while users only ask.
    pub fn watch_for(&mut self, span: Millis) -> Result<(), Violation> {
        (0..span.0.div_ceil(TICK.0)).try_for_each(|_| self.tick())
    }

    /// Waits until all that users have asked for is done, and audits it.
    pub fn finish(&mut self) -> Result<Summary, Violation> {
        let summary = self.settle()?;
        if self.replays {
            self.cluster.replay_all();
            self.settle()?;
        }
        Ok(summary)
    }

    /// The same, and then the devices keep forwards back for a week. They replay them while the depositors reclaim.
    pub fn outlast_deposits(&mut self) -> Result<Summary, Violation> {
        self.keep_forwards_back()?;
        self.hurry(RECLAIM_AFTER_BLOCKS)?;
        self.cluster.keep_back_forwards(false);
        self.replays = true;
        while self.users.depositors.reclaim(&mut self.cluster) && self.rng.random_ratio(9, 10) {
            self.watch_for(TICK.times(4))?;
        }
        self.finish_once_caught_up()
    }

    /// Waits until every coinbase is mature, and then for all that users have asked for.
    pub(crate) fn outlast_rewards(&mut self) -> Result<Summary, Violation> {
        self.hurry(basalt::COINBASE_MATURITY as u16)?;
        self.finish_once_caught_up()
    }

    fn hurry(&mut self, blocks: u16) -> Result<(), Violation> {
        (0..blocks.div_ceil(HURRIED_BLOCKS)).try_for_each(|_| {
            (0..HURRIED_BLOCKS).for_each(|_| self.cluster.mine_privately([]));
            self.tick()
        })
    }

    /// A host that is slow to fetch blocks needs longer than a calm to read a week, so the calm begins once it has caught up.
    fn finish_once_caught_up(&mut self) -> Result<Summary, Violation> {
        let limit = self.cluster.now() + LONGEST_CATCH_UP;
        while self.cluster.now() < limit
            && !self.have_all_read(BasaltHeight(self.cluster.ledger().height() - 1))
        {
            self.tick()?;
        }
        self.finish()
    }

    /// As [`outlast_deposits`](Self::outlast_deposits), but they keep forwards back until the set that signed them is safe to forget.
    pub fn outlast_set(&mut self) -> Result<Summary, Violation> {
        let signers = self.keep_forwards_back()?;
        let last =
            self.checker.final_height().plus(EPOCHS_UNTIL_FORGOTTEN * self.cluster.topology().epoch_blocks);
        while self.checker.final_height() < last && !self.checker.forgotten().any(|epoch| epoch == signers) {
            self.watch_for(Millis(1_000))?;
        }
        self.cluster.keep_back_forwards(false);
        self.replays = true;
        self.finish()
    }

    fn have_all_read(&self, height: BasaltHeight) -> bool {
        let mut replicas = self.cluster.hosts().filter_map(|host| self.cluster.replica(host));
        replicas.all(|replica| replica.custody().basalt().height() >= Some(height))
    }

    /// Has some more forwards signed and kept back, and returns the set that was in office when that began.
    fn keep_forwards_back(&mut self) -> Result<Epoch, Violation> {
        self.finish()?;
        (self.replays, self.takes_address_deposits) = (false, true);
        self.cluster.keep_back_forwards(true);
        let office = self.checker.offices().next_back().map_or(Epoch::ZERO, Vault::epoch);
        self.work_for(Millis(6_000)).map(|()| office)
    }

    fn settle(&mut self) -> Result<Summary, Violation> {
        // Time may have passed behind the checker's back, and it sees no work at an address that it has yet to be shown.
        self.ask_everyone()?;
        let began = self.cluster.now();
        let epoch = self.checker.offices().next_back().map_or(Epoch::ZERO, Vault::epoch);
        if let Some(left) = self.see_work_through(epoch)? {
            self.describe();
            // A wrong payment is worse than a late one, and may be its cause.
            self.ask_everyone()?;
            self.checker.check_payments(self.cluster.signed(), &self.cluster, &self.users)?;
            self.checker.check_fee_guarantees(&self.cluster, &self.users)?;
            return Err(Violation::Unfinished(left));
        }
        self.ask_everyone()?;
        self.checker.audit(&self.cluster, &self.users)?;
        self.checker.feeds.audit(&self.cluster, &self.users)?;
        let is_emergency = |signed: &&Signed| signed.tx.lock_time.to_consensus_u32() > 0;
        let devices: BTreeSet<_> =
            self.checker.offices().flat_map(|vault| vault.signers().devices()).collect();
        Ok(Summary {
            withdrawals: self.users.withdrawals.len(),
            named: self.checker.requests().filter(|it| it.last_height.is_some()).count(),
            duplicates: self.checker.requests().filter(|it| it.kind == api::RequestKind::Duplicate).count(),
            deposits: self.users.mined_deposits(&self.cluster).count(),
            forwarded: mined_forwards(&self.cluster).map(|tx| tx.input.len() - 1).sum(),
            reclaimed: self.users.depositors.reclaimed(&self.cluster),
            forgotten: self.checker.forgotten().count(),
            undone_credits: self.checker.undone_credits(),
            faults: 0,
            recycles: self.checker.offices().count().saturating_sub(1),
            new_devices: devices.len().saturating_sub(self.cluster.topology().federation.devices),
            emergency_payouts: self.cluster.signed().iter().filter(is_emergency).count(),
            height: self.checker.final_height(),
            calm: self.cluster.now().since(began),
            fingerprint: self.cluster.fingerprint(),
        })
    }

    /// Returns the work that was not done in time. What is due has one calm. A forward that nobody was owed, and that is mined
    /// during it, gets one more.
    fn see_work_through(&mut self, epoch: Epoch) -> Result<Option<String>, Violation> {
        let (limit, height) = (self.cluster.now() + LONGEST_CALM, self.cluster.ledger().height());
        let due = |it: &mut Self| it.checker.work_due(&it.cluster, &it.users, epoch, height);
        let all = |it: &mut Self| it.checker.work_left(&it.cluster, &it.users, epoch);
        if let Some(late) = self.wait(limit, due)? {
            return Ok(Some(late));
        }
        if self.wait(limit, all)?.is_none() {
            return Ok(None);
        }
        // Each replay could mine another such forward, just before any deadline.
        let replays = std::mem::take(&mut self.replays);
        let left = self.wait(self.cluster.now() + LONGEST_CALM, all)?;
        self.replays = replays;
        Ok(left)
    }

    /// Lets time pass until nothing is `left`, or returns what still is after `limit`.
    fn wait(
        &mut self,
        limit: Millis,
        left: impl Fn(&mut Self) -> Option<String>,
    ) -> Result<Option<String>, Violation> {
        loop {
            match left(self) {
                Some(_) if self.cluster.now() <= limit => {
                    (0..TICKS_BETWEEN_LOOKS).try_for_each(|_| self.tick())?
                }
                left => return Ok(left),
            }
        }
    }

    pub(crate) fn run_with_faults(
        &mut self,
        mut faults: Faults,
        length: Millis,
        sequel: Sequel,
    ) -> Result<Summary, Violation> {
        if self.has_reboots {
            faults.allow_reboots();
        }
        while self.cluster.now() < length {
            faults.act(&mut self.cluster, &mut self.users);
            self.work_for(TICK)?;
        }
        tracing::info!(at = self.cluster.now().0, "calm");
        faults.heal_all(&mut self.cluster);
        let laggards = Vec::from_iter(self.cluster.hosts().filter(|&it| !self.cluster.is_upgraded(it)));
        laggards.into_iter().for_each(|host| self.cluster.upgrade(host));
        let summary = Summary { faults: faults.count, ..sequel(self)? };
        conflicting_seal::inject(&mut self.cluster, &mut self.rng)?;
        Ok(summary)
    }

    fn ask_everyone(&mut self) -> Result<(), Violation> {
        self.cluster.hosts().try_for_each(|host| self.checker.ask(&mut self.cluster, host))
    }

    fn any_host(&mut self) -> HostId {
        self.cluster.hosts().choose(&mut self.rng).unwrap_or(HostId(0))
    }

    /// About three withdrawals a second, a few of them larger than most coins, and a deposit every two.
    fn load(&mut self) {
        let (host, rng) = (self.any_host(), &mut self.rng);
        if rng.random_ratio(3, 20) {
            let most = if rng.random_ratio(1, 20) { 1_500_000_000 } else { 5_000_000 };
            let (from, amount) = (rng.random_range(0..ACCOUNTS), Sats(rng.random_range(330..=most)));
            self.users.withdraw(&mut self.cluster, host, from, amount);
        }
        if rng.random_ratio(1, 40) && self.takes_deposits {
            let lag = if rng.random_ratio(1, 3) { rng.random_range(1..=3) } else { 0 };
            let amount = Sats(rng.random_range(1_000_000..=100_000_000));
            if let Some(vault) = self.checker.offices().rev().take(lag + 1).last() {
                self.users.deposit(&mut self.cluster, vault, amount);
            }
        }
        self.users.sign_again(&mut self.cluster, host);
        match self.amends {
            Some(Amends::Fees) => amenders::amend_fees(&mut self.cluster, host),
            Some(Amends::Rules) => amenders::amend_rules(&mut self.cluster, host, &mut self.rng),
            None => {}
        }
        if self.takes_address_deposits {
            self.users.depositors.act(&mut self.cluster, host);
        }
        if self.takes_rewards && self.rng.random_ratio(1, 20) {
            self.mine_for_a_pool();
        }
    }

    /// Its reward is often larger than the vault's other coins, and goes to the vault, to a deposit address or elsewhere. With these blocks
    /// the first rewards mature while the faults last.
    fn mine_for_a_pool(&mut self) {
        let (amount, lag) =
            (Sats(self.rng.random_range(1_000_000..=3_000_000_000)), self.rng.random_range(0..2));
        match (self.rng.random_range(0..4), self.checker.offices().rev().take(lag + 1).last()) {
            (0, Some(vault)) => self.users.deposit_a_reward(&mut self.cluster, vault, amount),
            (1, _) => self.users.depositors.pay_a_reward(&mut self.cluster, amount),
            _ => self.cluster.mine_mempool(),
        }
    }

    fn tick(&mut self) -> Result<(), Violation> {
        self.checker.watch(&mut self.cluster, TICK)?;
        if self.replays && self.rng.random_ratio(1, TICKS_PER_REPLAY) {
            self.cluster.replay_one();
        }
        let host = self.any_host();
        if self.has_reboots {
            attend_cold_device(&mut self.cluster, host, &self.refusers);
        }
        if let Some(operators) = &mut self.operators {
            operators.attend(&mut self.cluster, &mut self.users, host);
        }
        if self.cluster.now().0 % RESEND_PERIOD.0 < TICK.0 {
            self.users.resend(&mut self.cluster, &self.checker.saved, host);
            self.users.depositors.announce(&mut self.cluster, host);
        }
        // An answer syncs the host's disk. Were that done often, a missing sync would never show.
        if self.rng.random_ratio(1, 4) {
            self.checker.ask(&mut self.cluster, host)?;
            if self.compares_feeds && self.cluster.is_ready(host) {
                self.checker.feeds.ask(&self.cluster, &self.users, host)?;
            }
            self.users.look_at(&self.cluster, &self.checker.saved, host);
        }
        Ok(())
    }

    /// Logs where each host is stuck.
    fn describe(&self) {
        for (host, replica) in
            self.cluster.hosts().filter_map(|host| Some((host, self.cluster.replica(host)?)))
        {
            let (chain, custody) = (replica.chain(), replica.custody());
            tracing::warn!(
                host = host.0,
                sync_state = ?self.cluster.sync_state(host),
                tip = %chain.tip(),
                sealed = %chain.sealed(),
                seal = %chain.last_seal_number(),
                office = %chain.office().epoch(),
                pool = chain.pending_count(),
                bft = ?replica.signers().bft_status(),
                absence = ?replica.signers().absence(),
                recovery = ?custody.recovery(),
                must_agree = ?custody.finality().must_agree(chain),
                baton = ?custody.basalt().baton().map(|baton| (baton.paid, baton.relies_on)),
                home = ?custody.addresses().home().map(Vault::epoch),
                pending = custody.payouts().pending().is_some(),
                balance = ?custody.reserve().balance(chain),
                addresses = ?Vec::from_iter(custody.addresses().statuses().into_iter().filter(|it| it.coins > 0)),
                mempool = ?Vec::from_iter(self.cluster.ledger().mempool().entries().map(|it| (it.txid, it.rate()))),
            );
        }
    }
}
