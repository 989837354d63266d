//! The ledger, shared between callers. Its lock is never held while scripts run or the disk syncs.
//!
//! Whatever changes the ledger is a blocking method, run by [`Service::blocking`]. It therefore runs to its end
//! even if the caller hangs up, and a block is never left saved but not adopted.

use std::borrow::Cow;
use std::sync::{Arc, PoisonError};

use arc_swap::ArcSwap;
use axum::body::Bytes;
use basalt_headers::BlockSignature;
use bitcoin::consensus::deserialize;
use bitcoin::hashes::{Hash, sha256};
use bitcoin::{BlockHash, Transaction, TxOut, Txid};
use tokio::sync::{Mutex, RwLock, RwLockReadGuard, Semaphore, watch};

use super::store::{EncodedBlock, Store};
use super::{Config, Error, frame};
use crate::control::Condition;
use crate::faucet::{self, Faucet};
use crate::log::{self, Event};
use crate::scripts::MAX_INLINE_INPUTS;
use crate::{
    Branch, ClientId, CoinbasePayment, Ledger, Mempool, MempoolViews, Rate, Reject, genesis_block, standard,
};

/// The ledger keeps this many blocks in memory, to undo them.
const MAX_REORG_DEPTH: u32 = 100;
/// This many blocks are kept encoded: the new ones, and those that reach the depth at which deposits count.
const RECENT_BLOCKS: usize = 16;
/// Each sweep that waits for the script threads occupies a blocking thread, and payouts need those too.
const MAX_LARGE_CHECKS: usize = 64;

/// The newest block.
#[derive(Clone, Copy, serde::Serialize)]
pub(super) struct Tip {
    pub(super) hash: BlockHash,
    pub(super) height: u32,
}

/// Its lock is held from planning a branch to adopting it, so the tip cannot move in between.
struct Miner {
    paused: bool,
}

pub(super) struct Service {
    ledger: RwLock<Ledger>,
    /// Never locked before `ledger`.
    views: std::sync::RwLock<MempoolViews>,
    miner: Mutex<Miner>,
    faucet: Mutex<Faucet>,
    store: Store,
    log: log::Writer,
    /// Newest first.
    recent: ArcSwap<Vec<EncodedBlock>>,
    tip: watch::Sender<Tip>,
    large_checks: Arc<Semaphore>,
    credential: Option<sha256::Hash>,
    condition: ArcSwap<Condition>,
}

impl Service {
    pub(super) fn open(config: Config) -> Result<Self, Error> {
        standard::total_value(&config.genesis_outputs).ok_or(Error::GenesisTooLarge)?;
        let genesis = EncodedBlock::new(&genesis_block(&config.genesis_outputs));
        let store = Store::open(&config.data_dir, genesis, config.market_rate)?;
        let key = config.signing_key();
        let mut ledger = Ledger::new(config.rules, config.genesis_outputs);
        ledger.set_market_rate(store.market_rate()?.unwrap_or(config.market_rate));
        replay(&store, &mut ledger)?;
        let signature = ledger.block(&ledger.tip()).and_then(|block| BlockSignature::of(block));
        if signature.is_some_and(|it| !key.as_ref().is_some_and(|key| it.is_by(key.key()))) {
            return Err(Error::OtherBlockKey);
        }
        ledger.sign_blocks(key);

        let tip = Tip { hash: ledger.tip(), height: ledger.height() };
        let log = log::Writer::open(config.acceptance_log.as_deref())?;
        log.note(Event::Started { height: tip.height, hash: tip.hash });
        log.note(Event::MarketRate { sat_per_vb: ledger.market_rate() });
        log.flush();
        let needs_grant = tip.height == 0 && faucet::find_coins(&ledger).is_empty();
        let grant = needs_grant.then(|| ledger.plan_grant(faucet::endowment()));
        let service = Self {
            ledger: RwLock::new(ledger),
            views: MempoolViews::new(config.divergence, config.seed).into(),
            miner: Mutex::new(Miner { paused: config.start_paused }),
            faucet: Mutex::default(),
            store,
            log,
            recent: ArcSwap::default(),
            condition: ArcSwap::default(),
            tip: watch::Sender::new(tip),
            large_checks: Arc::new(Semaphore::new(MAX_LARGE_CHECKS)),
            credential: (!config.credential.is_empty()).then(|| Hash::hash(config.credential.as_bytes())),
        };
        if let Some(grant) = grant {
            service.save_and_adopt(&mut service.miner.blocking_lock(), &grant)?;
        }
        Ok(service)
    }

    /// Runs `work` on a thread that may block.
    pub(super) async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let service = self.clone();
        tokio::task::spawn_blocking(move || work(&service)).await.map_err(std::io::Error::from)?
    }

    /// Like [`Self::blocking`] for work that checks the scripts of `tx`. Only large transactions queue here.
    pub(super) async fn checking<T: Send + 'static>(
        self: &Arc<Self>,
        tx: Transaction,
        work: impl FnOnce(&Self, Transaction) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let large = tx.input.len() > MAX_INLINE_INPUTS;
        let turn = if large { self.large_checks.clone().acquire_owned().await.ok() } else { None };
        self.blocking(move |service| {
            let _turn = turn;
            Ok(work(service, tx))
        })
        .await
    }

    pub(super) async fn ledger(&self) -> RwLockReadGuard<'_, Ledger> {
        self.ledger.read().await
    }

    /// The mempool as `client` sees it. A caller that names no client sees the truth.
    pub(super) fn mempool<'a>(&self, ledger: &'a Ledger, client: Option<ClientId>) -> Cow<'a, Mempool> {
        let seen_by = |client| self.views().mempool(ledger, client, log::now_ms());
        client.map_or(Cow::Borrowed(ledger.mempool()), seen_by)
    }

    pub(super) fn views(&self) -> std::sync::RwLockReadGuard<'_, MempoolViews> {
        self.views.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn viewpoints_mut(&self) -> std::sync::RwLockWriteGuard<'_, MempoolViews> {
        self.views.write().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn condition(&self) -> Condition {
        Condition::clone(&self.condition.load())
    }

    pub(super) fn play(&self, condition: Condition) {
        self.condition.store(Arc::new(condition));
    }

    /// Why it acts as if it lacked this block, in Core's words.
    pub(super) async fn why_unavailable(&self, hash: BlockHash) -> Option<&'static str> {
        let (first, why) = match self.condition() {
            Condition::PrunedBelow(first) => (first, "pruned data"),
            Condition::MissingBelow(first) => (first, "not fully downloaded"),
            _ => return None,
        };
        self.ledger().await.known_block(&hash).filter(|block| block.height < first).map(|_| why)
    }

    pub(super) fn tip(&self) -> Tip {
        *self.tip.borrow()
    }

    pub(super) fn watch_tip(&self) -> watch::Receiver<Tip> {
        self.tip.subscribe()
    }

    /// Hashes are compared, so that the time this takes says nothing about the credential.
    pub(super) fn is_credential(&self, offered: &str) -> bool {
        self.credential == Some(Hash::hash(offered.as_bytes()))
    }

    /// A block's bytes. Every node asks for a new block at once, so a recent one costs no lock and no copy.
    pub(super) async fn block(self: &Arc<Self>, hash: BlockHash) -> Result<Option<Bytes>, Error> {
        let recent = self.recent.load().iter().find(|block| block.hash == hash).map(|b| b.bytes.clone());
        match recent {
            Some(bytes) => Ok(Some(bytes)),
            None => self.blocking(move |service| Ok(service.store.block(&hash)?)).await,
        }
    }

    /// The same as a message for a peer, and without witnesses.
    pub(super) async fn stripped_block(self: &Arc<Self>, hash: BlockHash) -> Result<Option<Bytes>, Error> {
        if let Some(recent) = self.recent.load().iter().find(|block| block.hash == hash) {
            return Ok(recent.stripped.clone());
        }
        self.blocking(move |service| {
            let block = service.store.block(&hash)?.map(|bytes| deserialize(&bytes)).transpose()?;
            Ok(block.as_ref().and_then(frame::stripped_block))
        })
        .await
    }

    pub(super) fn prepare(&self, tx: Transaction) -> Result<crate::Candidate, Reject> {
        self.ledger.blocking_read().prepare(tx)
    }

    pub(super) fn admit(&self, candidate: crate::Candidate) -> Result<Txid, Reject> {
        let (txid, event) = (candidate.entry().txid, Event::accepted(candidate.entry()));
        let verified = candidate.verify_scripts()?;
        let mut ledger = self.ledger.blocking_write();
        let evicted = ledger.accept(verified)?;
        self.viewpoints_mut().note_accepted(txid, evicted, log::now_ms());
        self.log.note(event);
        drop(ledger);
        self.log.flush();
        Ok(txid)
    }

    pub(super) fn pay(&self, outputs: &[TxOut], rate: Option<Rate>) -> Result<Txid, Error> {
        let mut faucet = self.faucet.blocking_lock();
        let payment = faucet.pay(&self.ledger.blocking_read(), outputs, rate);
        let split = payment.is_err().then(|| faucet.split_spare(&self.ledger.blocking_read()));
        if let Some(split) = split.flatten() {
            self.admit(self.prepare(split)?)?;
        }
        Ok(self.admit(self.prepare(payment?)?)?)
    }

    pub(super) fn pay_by_coinbase(&self, outputs: &[TxOut]) -> Result<CoinbasePayment, Error> {
        // A block that is planned and not yet adopted would have the promised height without the payment.
        let _miner = self.miner.blocking_lock();
        Ok(self.ledger.blocking_write().pay_by_coinbase(outputs)?)
    }

    pub(super) fn set_market_rate(&self, rate: Rate) -> Result<(), Error> {
        let _miner = self.miner.blocking_lock();
        self.store.set_market_rate(rate)?;
        self.ledger.blocking_write().set_market_rate(rate);
        self.log.note(Event::MarketRate { sat_per_vb: rate });
        self.log.flush();
        Ok(())
    }

    pub(super) async fn set_paused(&self, paused: bool) {
        self.miner.lock().await.paused = paused;
    }

    pub(super) fn mine_unless_paused(&self) -> Result<(), Error> {
        let mut miner = self.miner.blocking_lock();
        if miner.paused { Ok(()) } else { self.mine_one(&mut miner).map(drop) }
    }

    pub(super) fn mine(&self, blocks: u32) -> Result<Vec<BlockHash>, Error> {
        (0..blocks).map(|_| self.mine_one(&mut self.miner.blocking_lock())).collect()
    }

    pub(super) fn reorg(&self, depth: u32) -> Result<Vec<BlockHash>, Error> {
        let mut miner = self.miner.blocking_lock();
        let branch = self.ledger.blocking_read().plan_reorg(depth, unix_time())?;
        self.save_and_adopt(&mut miner, &branch)?;
        Ok(branch.blocks().map(|(_, block)| block.block_hash()).collect())
    }

    fn mine_one(&self, miner: &mut Miner) -> Result<BlockHash, Error> {
        let ledger = self.ledger.blocking_read();
        self.log.note(Event::Filled);
        let branch = ledger.plan_block(unix_time());
        drop(ledger);
        self.save_and_adopt(miner, &branch)?;
        Ok(self.tip().hash)
    }

    /// The order matters: nobody can learn of a block before it is synced, or before it can be fetched.
    fn save_and_adopt(&self, _: &mut Miner, branch: &Branch) -> Result<(), Error> {
        let encoded: Vec<EncodedBlock> = branch.blocks().map(|(_, block)| EncodedBlock::new(block)).collect();
        self.store.append(&encoded)?;
        let older = self.recent.load_full();
        self.recent
            .store(Arc::new(encoded.iter().rev().chain(&*older).take(RECENT_BLOCKS).cloned().collect()));

        let mut ledger = self.ledger.blocking_write();
        let old_height = ledger.height();
        let stale = ledger.adopt(branch)?;
        for (height, &hash) in (0..=old_height).rev().zip(&stale) {
            let transactions = ledger.block(&hash).into_iter().flat_map(|block| &block.txdata);
            let txids = transactions.map(bitcoin::Transaction::compute_txid).collect();
            self.log.note(Event::Disconnected { height, hash, txids });
        }
        ledger.forget_bodies(MAX_REORG_DEPTH, &stale);
        for (height, block) in branch.blocks() {
            self.log.note(Event::Connected { height, hash: block.block_hash() });
        }
        self.tip.send_replace(Tip { hash: ledger.tip(), height: ledger.height() });
        drop(ledger);
        self.log.flush();
        Ok(())
    }
}

fn replay(store: &Store, ledger: &mut Ledger) -> Result<(), Error> {
    let mut hashes = store.hashes()?.into_iter();
    if hashes.next() != Some(ledger.tip()) {
        return Err(Error::OtherGenesis);
    }
    for hash in hashes {
        let stale = ledger.replay(deserialize(&store.block(&hash)?.unwrap_or_default())?)?;
        ledger.forget_bodies(MAX_REORG_DEPTH, &stale);
    }
    Ok(())
}

fn unix_time() -> u32 {
    u32::try_from(log::now_ms() / 1000).unwrap_or(u32::MAX)
}
