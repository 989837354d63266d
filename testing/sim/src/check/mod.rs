//! The promises, checked from the outside: from what users did, what they were told, and what Basalt holds.
//!
//! All that the two chains show is checked by the [`oracle`]. The checks here need what only a simulation knows: every
//! answer at the moment it was given, every transaction that was signed whether or not it was broadcast, and which miner
//! is the devices' accomplice. None of them calls the code that keeps the promises.

mod books;
mod elections;
mod feeds;
mod fees;
mod forwards;
mod freshness;
mod payments;
mod prices;
mod records;
mod snapshots;

use std::collections::{BTreeMap, BTreeSet};

use api::{BlockSummary, RequestKind};
use bitcoin::{OutPoint, Script, Txid};
use chain::Chain;
use chain::testing::Kept;
use oracle::promises;
use primitives::{BlockId, Epoch, Height, Key, RequestId, Weight};
use replica::SyncState;
use vault::Vault;

pub(crate) use self::elections::Accomplice;
pub(crate) use self::forwards::mined_forwards;
use self::records::{audit_of, require};
use crate::{Cluster, HostId, Users};

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says it all")]
pub enum Violation {
    #[error("{host} calls {theirs} final, and clients were told that {told} is")]
    SavedTakenBack { host: HostId, theirs: BlockId, told: BlockId },
    #[error("{0} took a seal for a block below that of its last")]
    SealWentBack(HostId),
    #[error("{0} has seen two seals that conflict, and goes on signing")]
    IgnoredConflict(HostId),
    #[error("{0} says that it is ready, and has been behind the others for seconds")]
    Stale(HostId),
    #[error("request {0} is recorded twice")]
    RecordedTwice(RequestId),
    #[error("{0} shows another committee for {1} than clients were shown")]
    SplitCommittee(HostId, Epoch),
    #[error("{0} has another snapshot at {1} than a node or a block before it")]
    SplitSnapshot(HostId, Height),
    #[error("the committee of {0} is not the one that its blocks elect")]
    WrongCommittee(Epoch),
    #[error("the committee of {0} took office after a void election")]
    VoidElectionSeated(Epoch),
    #[error("the devices' accomplice has {theirs} of {total} in the committee of {epoch}")]
    HostileCommittee { epoch: Epoch, theirs: Weight, total: Weight },
    #[error("transaction {0} pays out of the vault without spending a baton, or loses the baton")]
    NoBaton(Txid),
    #[error("transaction {0} makes a payment that nobody asked for")]
    Theft(Txid),
    #[error("transaction {0} pays a withdrawal that one of its ancestors has paid")]
    PaidTwice(Txid),
    #[error("transaction {0} does not pay the next saved withdrawals in order")]
    OutOfOrder(Txid),
    #[error("transaction {0} was signed before any node had saved all that it pays")]
    PaidUnsaved(Txid),
    #[error("deposit {0} was not credited once, or not in full")]
    WrongCredit(OutPoint),
    #[error("{0} denies or misreports payment {1}, whose credit or sighting is sealed")]
    DeniedPayment(HostId, OutPoint),
    #[error("the feed of {0:?} lists {1} unlike another node's, untruly, or twice")]
    WrongFeed(HostId, OutPoint),
    #[error("{0} gives no feed although no set is older than version 3: {1}")]
    NeedlessDoubt(HostId, &'static str),
    #[error("forward {0} {1}")]
    WrongForward(Txid, &'static str),
    #[error("the block at {0} has a price that no payout posted")]
    WrongPrice(Height),
    #[error("sweep {0} burns more than its fee outputs")]
    SweepBurntCoins(Txid),
    /// A transaction was signed that spends a coinbase before it is mature.
    #[error("{0} spends a coinbase before it is mature")]
    PrematureSpend(Txid),
    #[error("{0} is called safe to forget, and its address holds coins")]
    ForgottenWithCoins(Epoch),
    #[error(
        "{0} is said to have only its connectors at risk, and more lies at its address or could be swept there"
    )]
    UnderstatedRisk(Epoch),
    #[error(
        "transaction {0} can still pay the address of {1}, which was called safe to forget after it was signed"
    )]
    PaysForgotten(Txid, Epoch),
    #[error("the oracle finds {promise} broken: {breaches}")]
    Broken { promise: &'static str, breaches: String },
    #[error("{0}")]
    Incident(String),
    #[error("the calm ended, and {0}")]
    Unfinished(String),
}

/// All that clients have been told is final.
#[derive(Default)]
pub struct Checker {
    /// From height 1.
    blocks: Vec<BlockSummary>,
    /// The saved withdrawals, in order.
    queue: Vec<RequestId>,
    pub(crate) saved: BTreeSet<RequestId>,
    offices: BTreeMap<Epoch, Vault>,
    /// The epochs that were ever missing between two offices of a host.
    passed_over: BTreeSet<Epoch>,
    /// The addresses that were called safe to forget, each with the number of transactions that had been signed by then.
    forgotten: BTreeMap<Epoch, usize>,
    history: freshness::History,
    pub(crate) feeds: feeds::Feeds,
    accomplice: Option<Accomplice>,
    /// The keys that have been hostile at some time.
    compromised: BTreeSet<Key>,
}

impl Checker {
    /// Asks a host what is final, as a client would, and holds that against every earlier answer.
    pub fn ask(&mut self, cluster: &mut Cluster, host: HostId) -> Result<(), Violation> {
        if let Some(incident) = cluster.incidents().first() {
            return Err(Violation::Incident(incident.to_string()));
        }
        if !cluster.is_ready(host) || cluster.is_hostile(host) {
            return Ok(());
        }
        let answer = cluster.call(host, |replica, _| {
            replica.sync().map_err(|error| Violation::Incident(error.to_string()))?;
            self.observe(host, replica.chain())
        });
        answer.unwrap_or(Ok(()))?;
        let shown = cluster.replica(host).map(|replica| replica.chain().last_seal_number());
        cluster.shown_seal = shown.into_iter().fold(cluster.shown_seal, Ord::max);
        self.observe_forgettable(cluster, host)
    }

    /// Holds a host's final blocks and its committees against every earlier answer.
    pub(crate) fn observe(&mut self, host: HostId, chain: &Chain) -> Result<(), Violation> {
        self.observe_blocks(host, chain)?;
        self.observe_offices(host, chain)
    }

    /// The height of the newest block that a client was told is final.
    pub fn final_height(&self) -> Height {
        Height(self.blocks.len() as u64)
    }

    /// How many withdrawals Basalt's blocks pay, whether or not any node has read them yet.
    pub fn paid(cluster: &Cluster, users: &Users) -> primitives::Seq {
        primitives::Seq(payments::count_mined(cluster, users) as u64)
    }

    /// How many credits the final blocks undo.
    pub fn undone_credits(&self) -> usize {
        self.blocks.iter().map(|block| block.undone.len()).sum()
    }

    /// The requests of the final blocks.
    pub(crate) fn requests(&self) -> impl Iterator<Item = &api::Recorded> {
        self.blocks.iter().flat_map(|block| &block.requests)
    }

    /// Whether a client was told that this withdrawal or duplicate is saved.
    pub fn is_saved(&self, request: RequestId) -> bool {
        self.saved.contains(&request)
    }

    /// The addresses that clients were shown, oldest first.
    pub fn offices(&self) -> impl DoubleEndedIterator<Item = &Vault> {
        self.offices.values()
    }

    /// The sets that clients were told are safe to forget.
    pub fn forgotten(&self) -> impl Iterator<Item = Epoch> {
        self.forgotten.keys().copied()
    }

    fn observe_blocks(&mut self, host: HostId, chain: &Chain) -> Result<(), Violation> {
        // Blocks are linked by hash, so agreeing on one is agreeing on all below it.
        let shared = chain.sealed().height.min(self.final_height());
        let told = (shared.0 as usize).checked_sub(1).map(|index| &self.blocks[index]);
        let told = told.map(|block| BlockId { height: block.height, hash: block.hash });
        if let Some((theirs, told)) =
            chain.id_at(shared).at_hand().zip(told).filter(|(theirs, told)| theirs != told)
        {
            return Err(Violation::SavedTakenBack { host, theirs, told });
        }
        for block in (shared.0 + 1..=chain.sealed().height.0)
            .map_while(|height| chain.block_at(Height(height)).at_hand())
        {
            let block = BlockSummary::of(&block, chain.genesis(), chain.sealed().height);
            for id in block.requests.iter().filter(|it| it.kind == RequestKind::Withdraw).map(|it| it.id) {
                if !self.saved.insert(id) {
                    return Err(Violation::RecordedTwice(id));
                }
                self.queue.push(id);
            }
            self.saved
                .extend(block.requests.iter().filter(|it| it.kind == RequestKind::Duplicate).map(|it| it.id));
            self.blocks.push(block);
        }
        Ok(())
    }

    fn observe_offices(&mut self, host: HostId, chain: &Chain) -> Result<(), Violation> {
        for (office, next) in chain.offices().iter().zip(chain.offices().iter().skip(1)) {
            self.passed_over.extend((office.epoch().0 + 1..next.epoch().0).map(Epoch));
        }
        for signers in chain.offices().iter().map(|office| &office.signers) {
            let epoch = signers.epoch();
            if let Some(shown) = self.offices.get(&epoch) {
                if shown.signers() != signers {
                    return Err(Violation::SplitCommittee(host, epoch));
                }
                continue;
            }
            if epoch != Epoch::ZERO {
                self.check_election(signers, chain.genesis())?;
            }
            self.offices.insert(epoch, vault::testing::derived(signers));
        }
        Ok(())
    }

    fn epoch_of(&self, script: &Script) -> Option<Epoch> {
        self.offices.values().find(|vault| vault.script_pubkey() == script).map(Vault::epoch)
    }

    /// What is still to be done, if anything. Addresses before `epoch` must be empty.
    pub fn work_left(&self, cluster: &Cluster, users: &Users, epoch: Epoch) -> Option<String> {
        self.work_besides(cluster, users, epoch, &BTreeMap::new())
    }

    /// The part of that work which is due in a calm that began at Basalt's `height`. A forward that nobody was owed is new work.
    pub(crate) fn work_due(
        &self,
        cluster: &Cluster,
        users: &Users,
        epoch: Epoch,
        height: u32,
    ) -> Option<String> {
        // The faults wipe no device while one is cold, so one that stayed cold would silently end them.
        let replicas = cluster.honest_hosts().filter_map(|host| cluster.replica(host));
        let cold = replicas.filter(|replica| replica.signers().is_cold()).count();
        self.work_besides(cluster, users, epoch, &self.unowed_forwards(cluster, users, height))
            .or_else(|| (cold > 0).then(|| format!("{cold} devices are still cold")))
    }

    fn work_besides(
        &self,
        cluster: &Cluster,
        users: &Users,
        epoch: Epoch,
        not_due: &BTreeMap<Txid, usize>,
    ) -> Option<String> {
        let unsaved = users.withdrawals.iter().filter(|it| !it.is_settled(&self.saved)).count();
        let unpaid = users.withdrawals.len().saturating_sub(payments::count_mined(cluster, users));
        let credits: usize = self.blocks.iter().map(|block| block.credited.len()).sum();
        let credits = credits.saturating_sub(self.undone_credits());
        let forwarded: usize = mined_forwards(cluster).map(forwards::credits_of).sum();
        let forwarded = forwarded - not_due.values().sum::<usize>();
        let uncredited = (users.mined_deposits(cluster).count() + forwarded).abs_diff(credits);
        let unready = cluster
            .honest_hosts()
            .filter_map(|host| cluster.sync_state(host))
            .filter(|it| *it != SyncState::Ready)
            .count();
        // A seal takes a moment to reach every host, and the audit reads the balances at all of them.
        let moves_money = |block: &&BlockSummary| {
            !block.credited.is_empty() || !block.undone.is_empty() || !block.requests.is_empty()
        };
        let newest = self.blocks.iter().rfind(moves_money).map(|block| block.height);
        let replicas = cluster.honest_hosts().filter_map(|host| cluster.replica(host));
        let lagging = replicas.filter(|replica| Some(replica.chain().sealed().height) < newest).count();
        let left = [
            (unready, "hosts are not ready"),
            (lagging, "hosts lack a seal"),
            (unsaved, "withdrawals are not saved"),
            (unpaid, "withdrawals are not paid"),
            (self.unforwarded(cluster, users), "deposits can pay and are not forwarded"),
            (uncredited, "deposits are mined and not credited, or the reverse"),
        ];
        let stranded = || {
            let coins = self.stranded_coins(cluster, epoch, not_due);
            Some((coins, "coins are at old addresses")).filter(|_| coins > 0)
        };
        left.into_iter()
            .find(|&(count, _)| count > 0)
            .or_else(stranded)
            .map(|(count, what)| format!("{count} {what}"))
    }

    /// The verdict on a run whose work is done.
    ///
    /// Two of the oracle's promises are left out, since stricter checks have run all along: [`ask`](Self::ask) holds every answer
    /// against the earlier ones, and [`work_left`](Self::work_left) waits for old addresses to empty while new elections go on.
    pub fn audit(&self, cluster: &Cluster, users: &Users) -> Result<(), Violation> {
        self.check_payments(cluster.signed(), cluster, users)?;
        snapshots::check(cluster)?;
        self.check_sweeps(cluster.signed(), cluster, users)?;
        self.check_forwards(cluster.signed(), users)?;
        self.check_forgotten(cluster)?;
        let records = self.records(cluster, users);
        let audit = audit_of(&records);
        self.check_credits(&audit, cluster, users)?;
        self.check_prices(&audit, cluster)?;
        require(promises::from_the_reserve(&audit, &records))?;
        require(promises::forwarded_in_full(&audit, &records))?;
        require(promises::balanced(&audit, &records))?;
        require(promises::exactly_once(&audit, &records))?;
        require(promises::in_order(&audit))?;
        require(promises::one_committee(&audit, &records))?;
        require(promises::both_layers(&audit.history, &records))
    }

    /// Holds all that was signed or mined so far against the guarantees on fees. Returns the largest share of the limit that
    /// was ever in use.
    pub fn check_fee_guarantees(&self, cluster: &Cluster, users: &Users) -> Result<f64, Violation> {
        cluster.premature_spend().map_or(Ok(()), |txid| Err(Violation::PrematureSpend(txid)))?;
        self.check_sweeps(cluster.signed(), cluster, users)?;
        self.check_forwards(cluster.signed(), users)?;
        self.check_forgotten(cluster)?;
        let records = self.records(cluster, users);
        let audit = audit_of(&records);
        require(promises::from_the_reserve(&audit, &records))?;
        Ok(promises::peak_limit_use(&audit, &records))
    }
}
