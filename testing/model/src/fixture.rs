//! The real blocks, seals and transactions behind the state's names.

use std::collections::BTreeMap;
use std::sync::Arc;

use books::basalt::BasaltTx;
use chain::testing::Kept;
use chain::testing::{Network, Setup, device, federation, recipient};
use chain::{BURIED_DEPTH, Body, Chain, Header, Params, SAVED_DEPTH, Seal, Statement};
use custody::testing::{Draft, ScriptedBasalt};
use primitives::{BasaltHeight, BlockId, Epoch, Sats, SealNumber};
use signer::{Candidate, Lock, Phase, Polka, Vote};
use store::{MemoryStore, Store};

use crate::memo::Memo;
use crate::state::{Basalt, Block, Clock, Lineage, Motion, Payout, Set};

const EMERGENCY_DELAY: u32 = 10;
/// The Basalt height that both elections record.
const ELECTED_AT: u32 = 2;

pub(crate) struct Fixture {
    pub(crate) network: Network,
    headers: BTreeMap<Block, Header>,
    /// A disk with every named block, for each choice of the one fork that is 12 deep.
    disks: BTreeMap<Block, Arc<MemoryStore>>,
    origin: ScriptedBasalt,
    seals: Memo<Motion, Seal>,
    pub(crate) payouts: Memo<Lineage, Arc<Draft>>,
}

impl Fixture {
    pub(crate) fn new((devices, threshold, emergency_threshold): (usize, usize, usize)) -> Self {
        let params = Params { epoch_blocks: 2, emergency_delay_blocks: EMERGENCY_DELAY, ..Params::default() };
        let federation = federation(devices, threshold, emergency_threshold);
        let mut genesis =
            Setup { weights: vec![9, 1, 1, 1], federation, params, ..Setup::default() }.genesis();
        let origin = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
        let network = Network::with(genesis).buried_at(ELECTED_AT);

        let trunk = network.block(&network.genesis.header(), 0, Body::default());
        let header = Header { basalt_height: BasaltHeight(ELECTED_AT), ..trunk.header };
        let (mut blocks, mut headers) = (vec![network.sign(header, trunk.body)], BTreeMap::new());
        for (name, by) in Block::ALL.into_iter().zip([1, 1, 2, 3]) {
            let requests =
                Vec::from_iter(name.queue().last().map(|&from| network.withdrawal(from, 0, Sats(50_000))));
            let parent = name.parent().map_or(header, |parent| headers[&parent]);
            let block = network.block(&parent, by, Body { requests, ..Body::default() });
            headers.insert(name, block.header);
            blocks.push(block);
        }
        let disk = |fork: Block| {
            let (disk, tail) =
                (MemoryStore::shared(), network.branch(&headers[&fork], (1..SAVED_DEPTH).map(|_| 0)));
            network.feed(&mut network.open(disk.clone()), blocks.iter().chain(&tail));
            disk.sync().expect("the disk is sound");
            (fork, disk)
        };
        let disks = Block::FORKS.map(disk).into();
        Self { network, headers, disks, origin, seals: Memo::default(), payouts: Memo::default() }
    }

    pub(crate) fn disk(&self, heaviest: Block) -> Arc<MemoryStore> {
        self.disks[&heaviest].after_crash()
    }

    pub(crate) fn id(&self, block: Block) -> BlockId {
        self.headers[&block].id()
    }

    /// The highest named block of the best chain, up to `limit`.
    pub(crate) fn newest(&self, chain: &Chain, limit: BlockId) -> Option<Block> {
        let is_there = |id: BlockId| id.height <= limit.height && chain.on_best_chain(id).found();
        Block::ALL.into_iter().rfind(|&block| is_there(self.id(block)))
    }

    pub(crate) fn seal(&self, motion: Motion) -> Seal {
        self.seals.ask(motion, |_| {
            let statement = Statement {
                number: SealNumber(motion.number.into()),
                block: self.id(motion.block),
                sitting: epoch(motion.sitting),
                office: epoch(motion.office),
                proposer_order: (0..self.network.genesis.federation.devices().len() as u8).collect(),
                basalt_height: BasaltHeight(ELECTED_AT),
            };
            let attestations =
                self.network.attest(&statement, [0, if motion.block == Block::B1 { 3 } else { 1 }]);
            self.network.commit(statement, attestations)
        })
    }

    pub(crate) fn lock(&self, motion: Motion) -> Lock {
        let Seal { statement, attestations, commit, .. } = self.seal(motion);
        let (place, id) = ((statement.number, 0, Phase::Prevote), Some(statement.id()));
        let prevote =
            |by: u8| (by, Vote::sign(self.network.id(), (by, &device(by.into())), place, id).signature);
        let prevotes = commit.into_iter().map(|(by, _)| prevote(by)).collect();
        Lock { candidate: Candidate { statement, attestations }, polka: Polka { round: 0, prevotes } }
    }

    /// Basalt's blocks. No signer reads its mempool.
    pub(crate) fn basalt(&self, basalt: &Basalt) -> ScriptedBasalt {
        let mined: Vec<_> = self.drafts(&basalt.mined).map(|draft| BasaltTx::from(&draft.tx)).collect();
        let (buried, shallow) = mined.split_at(basalt.buried);
        let tip = match basalt.clock {
            Clock::Early => EMERGENCY_DELAY - 1,
            Clock::Late => EMERGENCY_DELAY,
            Clock::Later => EMERGENCY_DELAY + ELECTED_AT,
        };
        // The shallow payouts are one block short of buried.
        let mut scripted = self.origin.clone();
        scripted.idle(tip - BURIED_DEPTH);
        scripted.mine(buried.to_vec());
        scripted.mine(shallow.to_vec());
        scripted.idle(BURIED_DEPTH - 2);
        scripted
    }

    /// Whom the real transactions pay, in order.
    pub(crate) fn payments(&self, baton: &[Payout]) -> Vec<usize> {
        let outputs = self.drafts(baton).flat_map(|draft| draft.tx.output.clone());
        outputs
            .filter_map(|output| (0..3).find(|&account| output.script_pubkey == recipient(account)))
            .collect()
    }

    fn drafts(&self, baton: &[Payout]) -> impl Iterator<Item = Arc<Draft>> {
        (1..=baton.len()).map(|end| self.payouts.get(&baton[..end].to_vec()).expect("a device has built it"))
    }
}

pub(crate) fn epoch(set: Set) -> Epoch {
    Epoch((set != Set::First).into())
}
