//! Writing a history: founding the network in the past, and taking both chains through each epoch.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::{fs, thread};

use anyhow::{Context, ensure};
use chain::Chain;
use custody::Custody;
use disk::DataDir;
use primitives::{BasaltHeight, Epoch, Sats};
use serde::Serialize;
use store::SharedStore;

use super::Size;
use super::addresses::Addresses;
use super::basalt::Basalt;
use super::larkspur::Signers;
use super::plan::{PlannedBlock, Planner, basalt_height_at};
use super::pruning::{self, Pruning};
use super::traffic::Users;
use crate::cluster::founding::Founding;
use crate::cluster::{Past, age};
use crate::scenario::BLOCK_SECONDS;

/// The planner has threads of its own, so that signing a few seals never waits behind an epoch's requests.
const PLANNER_THREADS: usize = 4;

/// What a history holds.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Written {
    /// Larkspur's blocks.
    pub blocks: u64,
    /// Signer sets that have taken office since genesis.
    pub offices: usize,
    /// Withdrawals that Basalt has paid.
    pub withdrawals: u64,
    /// Deposits that Larkspur has credited.
    pub deposits: u64,
    /// Basalt's blocks.
    pub basalt_blocks: u32,
    /// What the node's store takes on the disk.
    pub store_bytes: u64,
    /// `None` until old blocks have been deleted.
    pub pruning: Option<Pruning>,
}

/// Writes a history into `dir`, which must be new or empty, and calls `progress` after each epoch.
pub fn write(dir: &Path, size: Size, mut progress: impl FnMut(Written)) -> anyhow::Result<Written> {
    fs::create_dir_all(dir)?;
    ensure!(fs::read_dir(dir)?.next().is_none(), "{} is not empty", dir.display());
    let (past, users) = (Past(dir), Users::new(size));
    let Founding { genesis, basalt_outputs } = found(size, &users)?;
    fs::write(past.genesis_file(), serde_json::to_vec(&genesis)?)?;

    let genesis = Arc::new(genesis);
    if size.aged_days > 0 {
        let store = DataDir::lock(&past.aged_dir())?.open(genesis.hash())?;
        let network = genesis.hash();
        age::write(&store, size.aged_days, |run| Some(users.aged_withdrawal(network, run)))?;
        drop(store);
        disk::share(&past.aged_dir(), &past.node_dir())?;
    }
    let store: SharedStore = Arc::new(DataDir::lock(&past.node_dir())?.open(genesis.hash())?);
    let mut chain = Chain::open(genesis.clone(), store.clone())?;
    let mut custody = Custody::open(genesis.clone(), store.clone(), Vec::new());
    if size.prune {
        chain.allow_pruning();
        custody.keep_checkpoints(chain::PRUNE_DEPTH);
    }
    let basalt = Basalt::found(
        &past.basalt_dir(),
        basalt_outputs,
        custody,
        &chain,
        size.busy.then(Addresses::default),
    )?;
    let mut writer = Writer {
        signers: Signers::new(&genesis),
        users: &users,
        chain,
        basalt,
        store,
        data_dir: past.node_dir(),
        pruning: None,
    };

    let threads = rayon::ThreadPoolBuilder::new().num_threads(PLANNER_THREADS).build()?;
    let (send, plans) = mpsc::sync_channel(1);
    let mut planner = Planner::new(&genesis, &users);
    thread::scope(|scope| {
        let plan = move |epoch| send.send(threads.install(|| planner.election_of(Epoch(epoch)))).ok();
        scope.spawn(move || (1..=size.epochs).try_for_each(plan));
        plans.into_iter().try_for_each(|blocks| writer.epoch(blocks?).map(|()| progress(writer.so_far())))
    })?;
    size.save(dir)?;
    Ok(writer.so_far())
}

/// The lab's usual network, with all the money shared among the users, and begun so long ago that the history is over by now.
fn found(size: Size, users: &Users) -> anyhow::Result<Founding> {
    let mut founding = Founding::new(&size.scenario(), Size::KEYRING, Size::SPEED)?;
    let genesis = &mut founding.genesis;
    let balance = Sats(genesis.supply().0.checked_div(size.accounts).context("there are no accounts")?);
    genesis.accounts = users.keys().map(|key| (key, balance)).collect();
    // A second more for each block allows for the slots that two rigs win, and six standard deviations for luck.
    let seconds = size.blocks() * (BLOCK_SECONDS + 1) + 6 * BLOCK_SECONDS * size.blocks().isqrt();
    genesis.start_ms = crate::time::now().since(genesis.real_time(seconds));
    Ok(founding)
}

struct Writer<'a> {
    signers: Signers,
    users: &'a Users,
    chain: Chain,
    basalt: Basalt,
    store: SharedStore,
    data_dir: PathBuf,
    pruning: Option<Pruning>,
}

impl Writer<'_> {
    fn epoch(&mut self, blocks: Vec<PlannedBlock>) -> anyhow::Result<()> {
        let Self { signers, users, chain, basalt, store, data_dir, pruning } = self;
        for block in blocks {
            while basalt.height() < basalt_height_at(chain.genesis(), block.ticket.slot) {
                signers.seal(chain, BasaltHeight(basalt.height()))?;
                signers.sign_snapshot(chain, &basalt.custody)?;
                let deposits = users.deposits(basalt.height());
                basalt.mine(chain, signers, &deposits).with_context(|| format!("after {}", chain.tip()))?;
                if chain.prunes() {
                    *pruning = pruning::prune(chain, &mut basalt.custody, data_dir)?.or(*pruning);
                }
            }
            signers.mine(chain, block, basalt.custody.peg(), basalt.addresses.as_mut())?;
            if store.has_backlog() {
                store.write_out()?;
            }
        }
        signers.seal(chain, BasaltHeight(basalt.height()))?;
        basalt.save()?;
        Ok(store.sync()?)
    }

    fn so_far(&self) -> Written {
        Written {
            blocks: self.chain.tip().height.0,
            offices: self.chain.offices().len() - 1,
            withdrawals: self.basalt.custody.basalt().baton().map_or(0, |baton| baton.paid.0),
            deposits: self.chain.last_credit().map_or(0, |credit| credit.number + 1),
            basalt_blocks: self.basalt.height(),
            store_bytes: super::measure::bytes_in(&self.data_dir).unwrap_or(0),
            pruning: self.pruning,
        }
    }
}
