//! One account with many customers, and all that nodes tell it of their deposits.

use basalt::faucet::Faucet;
use bitcoin::Txid;
use deposits::status::deposits::{DepositState, DepositStatus, Reader};
use deposits::status::deposits_list::Payee;
use deposits::status::doubt::Doubt;
use deposits::status::feed::{FeedItem, FeedPlace};
use primitives::{BasaltHeight, Key, Millis, Sats};
use sim::{Cluster, HostId, Topology, Trial};
use vault::{AddressTerms, Vault};

use crate::joining::{join, topology};
use crate::{busy, chain, seconds};

/// It has read both chains from genesis.
pub(super) const ARCHIVE: HostId = HostId(1);
pub(super) const COIN: Sats = Sats(10_000_000);
const PAGE: usize = 3;

pub(super) fn owner() -> Key {
    chain::testing::account(2_000_000).key()
}

pub(super) fn reader(cluster: &Cluster, host: HostId) -> Option<Reader<'_>> {
    let replica = cluster.replica(host)?;
    replica.custody().deposits().reader(replica.chain())
}

#[derive(Clone)]
pub(super) struct Address {
    pub(super) vault: Vault,
    pub(super) terms: AddressTerms,
}

impl Address {
    pub(super) fn with_no_room_for_a_fee(self) -> Self {
        Self { terms: AddressTerms::plain(owner(), Sats(self.terms.customer.unwrap().into())), ..self }
    }
}

pub(super) struct Shop {
    pub(super) trial: Trial,
    /// Every transaction that has paid it.
    pub(super) txids: Vec<Txid>,
}

impl Shop {
    pub(super) fn open(followers: usize, seed: u64) -> Self {
        Self::on(Topology { followers, ..topology() }, seed)
    }

    pub(super) fn on(topology: Topology, seed: u64) -> Self {
        let mut trial = Trial::new(topology, seed);
        trial.takes_deposits = false;
        Self { trial: busy(trial), txids: Vec::new() }
    }

    /// A customer's address of `lag` sets ago, or of the oldest set that still forwards.
    pub(super) fn address(&self, lag: usize, customer: u32) -> Address {
        let replica = self.trial.cluster.replica(ARCHIVE).unwrap();
        let vaults = Vec::from_iter(replica.custody().deposits().forwarding(replica.chain()));
        let vault = vaults[vaults.len().saturating_sub(lag + 1)].clone();
        Address { vault, terms: AddressTerms::numbered(owner(), Sats(1 << 21), customer) }
    }

    pub(super) fn offer_watch(&mut self, Address { vault, terms }: &Address) {
        assert_eq!(
            self.trial.cluster.call(ARCHIVE, |it, _| it.watch_deposit_address(vault, *terms)),
            Some(true)
        );
    }

    /// Has a watch sealed.
    pub(super) fn watch(&mut self, address: &Address) {
        self.offer_watch(address);
        let watch = chain::Watch::of(address.vault.epoch(), address.terms);
        self.until("it is sealed", |it| it.replica(ARCHIVE).unwrap().custody().deposits().is_covered(&watch));
    }

    pub(super) fn pay(&mut self, to: &[&Address], amount: Sats) -> Txid {
        let outputs =
            Vec::from_iter(to.iter().map(|it| it.vault.deposit_addresses().of(it.terms).output(amount)));
        let tx = Faucet::default().pay(self.trial.cluster.ledger(), &outputs, None).unwrap();
        let txid = self.trial.cluster.broadcast(tx).unwrap();
        self.txids.push(txid);
        txid
    }

    pub(super) fn sync(&mut self, host: HostId) {
        self.trial.cluster.call(host, |it, _| it.sync()).unwrap().unwrap();
    }

    pub(super) fn wait(&mut self, span: Millis) {
        self.trial.watch_for(span).unwrap();
    }

    #[track_caller]
    pub(super) fn until(&mut self, what: &str, holds: impl Fn(&Cluster) -> bool) {
        let limit = self.trial.cluster.now() + seconds(300);
        while !holds(&self.trial.cluster) {
            assert!(self.trial.cluster.now() < limit, "gave up waiting until {what}");
            self.wait(Millis(50));
        }
    }

    pub(super) fn await_saved(&mut self, txid: Txid) {
        let is_saved = |it: &DepositStatus| matches!(it.state, DepositState::Saved { .. });
        self.until("it is saved", |it| {
            reader(it, ARCHIVE).is_some_and(|it| it.of_transaction(txid).iter().any(is_saved))
        });
    }

    pub(super) fn hurry(&mut self, blocks: u32) {
        for _ in 0..blocks.div_ceil(10) {
            (0..10).for_each(|_| self.trial.cluster.mine_mempool());
            self.wait(Millis(50));
        }
    }

    /// Wipes `host`, and has it join by a snapshot that leaves out all that has happened so far.
    pub(super) fn join(&mut self, host: HostId) {
        let cluster = &self.trial.cluster;
        let closed = chain(cluster, ARCHIVE).tip().height.plus(2 * cluster.topology().epoch_blocks);
        self.until("a buried payout leads to a newer snapshot", |cluster| {
            let replica = cluster.replica(ARCHIVE).unwrap();
            let anchor = replica.custody().basalt().buried_baton().map(|(_, it)| it.relies_on.height);
            replica
                .chain()
                .commitments()
                .any(|(carrier, it)| Some(carrier.height) <= anchor && it.block.height > closed)
        });
        join(&mut self.trial.cluster, host);
    }

    /// What `host` says once it is level with the archive, and neither puts an answer off.
    pub(super) fn answers(&mut self, host: HostId) -> Answers {
        let txids = self.txids.clone();
        let place = |cluster: &Cluster, host| {
            let replica = cluster.replica(host).filter(|_| cluster.is_ready(host))?;
            let (deposits, chain) = (replica.custody().deposits(), replica.chain());
            let has_read = deposits.has_read_log(chain) && deposits.has_read_watches(chain);
            has_read.then(|| (replica.custody().basalt().block(), chain.sealed(), chain.office().epoch()))
        };
        self.until("it answers", |cluster| {
            place(cluster, host).is_some_and(|it| Some(it) == place(cluster, ARCHIVE))
                && !cluster.replica(ARCHIVE).unwrap().custody().deposits().has_own_addresses()
                && [host, ARCHIVE].into_iter().all(|it| Answers::of(cluster, it, &txids).is_some())
        });
        Answers::of(&self.trial.cluster, host, &txids).unwrap()
    }

    #[track_caller]
    pub(super) fn compare(&mut self, host: HostId) {
        let (own, cluster) = (self.answers(host), &self.trial.cluster);
        let mut all = Answers::of(cluster, ARCHIVE, &self.txids).unwrap();
        if let Some(pruned) = chain(cluster, host).pruned_basalt_height() {
            all = all.without_pruned(pruned, &own);
        }
        for (txid, (own, all)) in self.txids.iter().zip(own.by_txid.iter().zip(&all.by_txid)) {
            assert_eq!(own, all, "{host:?} on {txid}");
        }
        assert_eq!(own.listed, all.listed, "the list of {host:?}");
        assert_eq!(own, all, "{host:?}");
    }
}

/// Every kind of answer about the shop's deposits.
#[derive(Debug, PartialEq)]
pub(super) struct Answers {
    /// `None` stands for the error `pruned`.
    by_txid: Vec<Option<Vec<DepositStatus>>>,
    pub(super) listed: Vec<DepositStatus>,
    /// Whether the list ends with that error.
    pub(super) is_cut_short: bool,
    pending: Vec<DepositStatus>,
    /// The feed from this place on.
    fed_from: FeedPlace,
    pub(super) feed: Vec<FeedItem>,
    /// What a stream would report as saved.
    streamed: Vec<DepositStatus>,
}

impl Answers {
    /// `None` if the node would answer `not_ready` to any call.
    fn of(cluster: &Cluster, host: HostId, txids: &[Txid]) -> Option<Self> {
        let reader = reader(cluster, host)?;
        let is_kept = |check: Result<(), Doubt>| match check {
            Ok(()) => Some(true),
            Err(doubt) => doubt.is_for_good.then_some(false),
        };
        let of_txid = |&txid| {
            let found = reader.of_transaction(txid);
            Some(is_kept(reader.check_transaction(txid, &found))?.then(|| comparable(found)))
        };
        let by_txid = txids.iter().map(of_txid).collect::<Option<_>>()?;

        reader.check_account(owner()).ok()?;
        let (payee, mut listed, mut from) = (Payee::Account(owner()), Vec::<DepositStatus>::new(), None);
        let is_cut_short = loop {
            if !is_kept(reader.check_page(payee, from))? {
                break true;
            }
            let (page, next) = reader.list(payee, from, PAGE);
            let new = Vec::from_iter(page.into_iter().filter(|it| !listed.contains(it)));
            listed.extend(new);
            let Some(next) = next else { break false };
            from = Some(next);
        };

        let first = reader.chain.pruned_height().unwrap_or_default().next();
        let fed_from = FeedPlace { height: first, ..FeedPlace::default() };
        reader.check_feed(owner(), first).ok()?;
        let feed = Some(reader.feed(owner(), fed_from, usize::MAX)).filter(|it| !it.has_more)?.items;
        let since = reader.chain.pruned_basalt_height().map_or(BasaltHeight::ZERO, |it| it.plus(1));
        let streamed = reader
            .saved_since(owner(), reader.log_place(chain(cluster, host).sealed().height, since), usize::MAX)
            .deposits;
        let pending = comparable(reader.pending(owner(), None, usize::MAX).0);
        let (listed, streamed) = (comparable(listed), comparable(streamed));
        Some(Self { by_txid, listed, is_cut_short, pending, fed_from, feed, streamed })
    }

    /// Leaves out what a node that has `pruned` may lack, and has left out of its `own` answers.
    fn without_pruned(mut self, pruned: BasaltHeight, own: &Self) -> Self {
        let is_old = |it: &DepositStatus| it.changed_at <= pruned;
        let is_unknown = |it: &DepositStatus, own: &[DepositStatus]| is_old(it) && !own.contains(it);
        self.by_txid
            .iter_mut()
            .zip(&own.by_txid)
            .filter(|(_, own)| own.is_none())
            .for_each(|(it, _)| *it = None);
        self.listed.retain(|it| !is_old(it));
        self.pending.retain(|it| !is_unknown(it, &own.pending));
        self.streamed.retain(|it| !is_unknown(it, &own.streamed));
        self.feed.retain(|it| it.next > own.fed_from);
        Self { is_cut_short: true, fed_from: own.fed_from, ..self }
    }
}

/// Only a node that has read a payment's block knows its height, and only one that has read a second forward counts confirmations from that.
fn comparable(mut deposits: Vec<DepositStatus>) -> Vec<DepositStatus> {
    for deposit in &mut deposits {
        match &mut deposit.state {
            DepositState::Saved { height, .. } => *height = None,
            DepositState::Arrived { .. } => deposit.mined_at = None,
            _ => {}
        }
    }
    deposits
}
