//! What all the parts of a replica work on, and the operations on it that several of them need.
//!
//! Every block and seal enters the chain through this file, so that each change of tip is reported.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chain::Lookup::Found;
use chain::{
    Added, Block, BlockError, Chain, Genesis, NotYet, OpenError, Place, Prechecked, Relation, Rules, Seal,
    SealError, Update,
};
use custody::Custody;
use primitives::{BlockId, Key, Now, Slot};
use seal::PreferredPolka;
use signer::Signer;
use store::SharedStore;

use crate::compact::Compactor;
use crate::keys::Keys;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::wire::{CompactBlock, Direct, Gossip, Timestamp};
use crate::{PeerId, Report};

/// The newest rules that each signer knew when it was last connected, if it has been since this node started.
#[derive(Default)]
pub(crate) struct Builds(pub(crate) BTreeMap<Key, Rules>);

pub(crate) struct Context {
    pub(crate) genesis: Arc<Genesis>,
    /// A number that differs at every start of the process.
    pub(crate) run: u64,
    pub(crate) keys: Keys,
    pub(crate) chain: Chain,
    pub(crate) custody: Custody,
    pub(crate) peers: Peers,
    pub(crate) builds: Builds,
    pub(crate) outbox: Outbox,
    /// This device's proposals to its own key. It judges them once they have left for the other signers.
    pub(crate) own_proposals: Vec<custody::Event>,
    pub(crate) compactor: Compactor,
    /// The places of the requests that reorgs have returned to the mempool.
    requeued: BTreeSet<Place>,
}

impl Context {
    pub(crate) fn open(
        genesis: Arc<Genesis>,
        store: &SharedStore,
        signer: Signer,
        run: u64,
    ) -> Result<Self, OpenError> {
        let chain = Chain::open(genesis.clone(), store.clone())?;
        signer.take_over_released(&**store, &chain)?;
        let mut cx = Self {
            chain,
            custody: Custody::open(genesis.clone(), store.clone(), signer.clone()),
            keys: Keys::new(signer),
            peers: Peers::default(),
            builds: Builds::default(),
            outbox: Outbox::default(),
            own_proposals: Vec::new(),
            compactor: Compactor::default(),
            requeued: BTreeSet::new(),
            genesis,
            run,
        };
        cx.assign_seats();
        cx.outbox.reach(cx.chain.rules());
        Ok(cx)
    }

    /// Gives the devices in office their numbers. A retired device has none, and so is a signer like any member.
    fn assign_seats(&mut self) {
        let federation = self.chain.federation();
        self.keys.take_seat(federation);
        self.peers.values_mut().for_each(|peer| peer.take_seat(federation));
    }

    pub(crate) fn timestamp(&self, now: Now) -> Timestamp {
        Timestamp { run: self.run, at: now.steady }
    }

    /// Any this many devices include a signer of every seal.
    pub(crate) fn devices_that_meet_every_seal(&self) -> usize {
        let federation = self.chain.federation();
        federation.devices().len() - federation.threshold() + 1
    }

    /// Whether the deadline of the set in office has passed, and Basalt shows no later set.
    pub(crate) fn is_emergency(&self) -> bool {
        self.custody.basalt().is_emergency(&self.chain)
    }

    /// Whether the block is unknown, and could still join our chain.
    pub(crate) fn lacks(&self, block: BlockId) -> bool {
        self.chain.awaits(block)
    }

    /// The key of the device in office that `peer` has proved, if any.
    pub(crate) fn device_key_of(&self, peer: PeerId) -> Option<Key> {
        self.chain.federation().devices().get(usize::from(self.peers.get(&peer)?.device?)).copied()
    }

    /// Records that `peer` has named a block, and so can be asked for it if this node lacks it.
    pub(crate) fn want(&mut self, peer: PeerId, block: BlockId) {
        if self.lacks(block) {
            self.peers.entry(peer).and_modify(|peer| peer.download.wanted = Some(block));
        }
    }

    /// The block that the mined baton relies on, if this node lacks it. Both layers have signed for it, so it exists.
    pub(crate) fn missing_payout_block(&self) -> Option<BlockId> {
        let is_missing = |&block: &BlockId| block.height > self.chain.sealed().height && self.lacks(block);
        self.custody.finality().preferred().filter(is_missing)
    }

    /// Adds a block to the chain, and returns whether it was new.
    pub(crate) fn add_block(&mut self, block: Block, now: Now) -> Result<bool, BlockError> {
        let slot = block.header.slot;
        self.chain.add_block(block, now, self.custody.peg()).map(|added| self.report_added(added, slot))
    }

    pub(crate) fn add_prechecked(&mut self, checked: Prechecked, now: Now) -> Result<bool, BlockError> {
        let slot = checked.block().header.slot;
        self.chain
            .add_prechecked(checked, now, self.custody.peg())
            .map(|added| self.report_added(added, slot))
    }

    fn report_added(&mut self, added: Added, slot: Slot) -> bool {
        match added {
            Added::Known => return false,
            Added::Parked => {}
            Added::Accepted(update) => self.report_update(update),
        }
        self.outbox.report(Report::BlockSeen(slot));
        true
    }

    /// Adds a block that no peer has yet, and sends it to everyone.
    pub(crate) fn submit_block(&mut self, block: Block, now: Now) -> Result<(), BlockError> {
        let compact = self.compactor.compact(&block, &self.chain);
        if self.add_block(block.clone(), now)? {
            // It goes to all peers, since those in the gossip mesh may be the ones that would keep it out of an election.
            // The devices come first, since the members hear of it from them.
            let peers = [self.peers.devices(), self.peers.ids_where(|_, it| it.device.is_none())].concat();
            if let Some(compact) = compact {
                self.spread_compact(peers, compact, now);
            } else {
                self.outbox.send(peers, &Direct::Block(block.clone()));
                self.outbox.publish(&Gossip::Block(block));
            }
        }
        Ok(())
    }

    /// Sends a compact block to `peers`, and gossips it.
    pub(crate) fn spread_compact(&mut self, peers: Vec<PeerId>, block: CompactBlock, now: Now) {
        self.compactor.note_sent(block.rest.id());
        self.outbox.send(peers, &Direct::CompactBlock(block.clone()));
        self.outbox.publish(&Gossip::CompactBlock { salt: self.timestamp(now), block });
    }

    /// Adds a seal to the chain. It is not passed on, unless it conflicts with one of ours.
    pub(crate) fn add_seal(&mut self, seal: Seal) -> Result<(), SealError> {
        let knew_of_conflict = self.chain.conflict().is_some();
        let offices = self.chain.office_summary();
        let mut outcome = self.chain.add_seal(seal.clone());
        if outcome == Err(NotYet::NotFinal(seal.block()).into()) && self.settle_if_paid_from(seal.block()) {
            outcome = self.chain.add_seal(seal);
        }
        let outcome = outcome.map(|update| self.report_update(update));
        // If a power cut took this seal from everyone who had signed the handover, and too few devices came back to
        // decide it again, nobody would know the baton's address, and even the emergency path would be closed.
        if self.chain.office_summary() != offices {
            self.outbox.hold_for_sync();
            self.assign_seats();
        }
        // Nodes on either side of a conflict must stop, so both seals are shown to everyone. Gossip drops a seal that it has carried lately.
        if let Some(conflict) = self.chain.conflict().filter(|_| !knew_of_conflict) {
            self.outbox.hold_for_sync();
            for seal in [&conflict.theirs].into_iter().chain(self.chain.last_seal()) {
                self.outbox.send(self.peers.keys().copied(), &Direct::Seal(seal.clone()));
                self.outbox.publish(&Gossip::Seal(seal.clone()));
            }
        }
        outcome
    }

    /// Makes `block` final if the buried baton relies on it, and says whether it did.
    ///
    /// If the others went round the set that is in office here, that set attests nothing more, and only Basalt can vouch for their blocks.
    fn settle_if_paid_from(&mut self, block: BlockId) -> bool {
        let paid_from = self.custody.finality().paid_from().map(|top| self.chain.descends(top, block));
        matches!(paid_from, Some(Found(())))
            && self.chain.settle(block).map(|update| self.report_update(update)).is_ok()
    }

    /// Sends the newest seal to those of `peers` that may lack it.
    pub(crate) fn push_seal(&mut self, peers: &[PeerId]) {
        let Some(seal) = self.chain.last_seal() else { return };
        let mut lacking = Vec::new();
        for id in peers {
            if let Some(peer) = self.peers.get_mut(id).filter(|peer| peer.seal < seal.number()) {
                peer.seal = seal.number();
                lacking.push(*id);
            }
        }
        if !lacking.is_empty() {
            self.outbox.send(lacking, &Direct::Seal(seal.clone()));
        }
    }

    /// Chooses the best chain again, given what custody has read on Basalt, the preferred polka, the block of a peer's settlement and the time.
    pub(crate) fn update_best_chain(&mut self, polka: &PreferredPolka, settled: Option<BlockId>, now: Now) {
        let update = self.chain.park_future(now);
        self.report_update(update);
        let update = self.chain.retry(now, self.custody.peg());
        self.report_update(update);
        let preferred = self.block_to_prefer(polka);
        // Devices may be locked on a polka's block, and can then pay from no other, even if a deep reorg has parked it.
        if let Some(block) = preferred.filter(|_| preferred != self.custody.finality().preferred()) {
            self.endorse(block, now);
        }
        let settled = settled.filter(|&block| self.may_follow(polka, block) && !self.chain.is_parked(block));
        let update = self.chain.prefer(settled.or(preferred));
        self.report_update(update);
        if let Some(block) =
            self.custody.finality().settled().filter(|block| block.height > self.chain.sealed().height)
        {
            self.settle(block);
        }
    }

    /// See [`Chain::settle`]. A block that is unknown gets downloaded, and one that conflicts raises custody's alarm.
    pub(crate) fn settle(&mut self, block: BlockId) {
        let is_new = block.height > self.chain.sealed().height;
        if let Ok(update) = self.chain.settle(block) {
            self.report_update(update);
            // A device gives its word on the settlement, and after a deep reorg it could not read it from Basalt again.
            if is_new && self.keys.is_device() {
                self.outbox.hold_for_sync();
            }
        }
    }

    fn block_to_prefer(&self, polka: &PreferredPolka) -> Option<BlockId> {
        let basalt_height = self.custody.basalt().height().unwrap_or_default();
        polka.block_to_prefer(self.custody.finality().preferred(), basalt_height, &self.chain)
    }

    /// Whether fork choice may follow a peer's settlement of `block`. Its payout may never have been mined, so the mined baton and the
    /// polka come first.
    pub(crate) fn may_follow(&self, polka: &PreferredPolka, block: BlockId) -> bool {
        let leads_to_it = |first: BlockId| {
            first.height <= block.height && self.chain.relation(first, block) == Relation::Compatible
        };
        self.chain.knows(block) && self.block_to_prefer(polka).is_none_or(leads_to_it)
    }

    /// See [`Chain::endorse`].
    pub(crate) fn endorse(&mut self, block: BlockId, now: Now) {
        let update = self.chain.endorse(block, now);
        self.report_update(update);
    }

    /// The places of the requests that have lost their block since the last call.
    pub(crate) fn take_requeued(&mut self) -> BTreeSet<Place> {
        std::mem::take(&mut self.requeued)
    }

    fn report_update(&mut self, update: Update) {
        if !update.is_empty() {
            let Update { disconnected, connected, requeued } = update;
            self.requeued.extend(requeued.iter().map(chain::Request::place));
            self.outbox.reach(self.chain.rules());
            self.outbox.report(Report::Tip { disconnected, connected });
        }
    }
}
