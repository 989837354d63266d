//! The signing policy and the books without a network around them, for the model and the fuzzers.
//! Misuse panics, as a test should.

mod deposits;

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, CompactTarget, OutPoint, Target, Transaction, TxOut, Txid};
use books::basalt::{
    BasaltBlock, BasaltTx, Fetched, MempoolSnapshot, PackageStats, PendingPayout, Reply, Request,
};
use books::checked::CheckedBlock;
use books::coins::CONNECTOR;
use books::commitment::{Commitment, Handover, Prices, Skipped};
use books::ledger::Books;
use chain::{Chain, Genesis};
use cosign::protocol::context::Action;
use cosign::protocol::job::{Done, Job, Outcome, Task};
use cosign::protocol::message::{Message, NoncesId};
use policy::rules;
use policy::tx::deposit::Deposit;
use policy::tx::payout::Payout;
use policy::tx::proposal::{Proposal, Terms};
use policy::tx::refusal::Refusal;
use policy::tx::sweep::Sweep;
use policy::tx::{forward, joint};
use primitives::{BasaltHeight, BlockId, Digest, FeeRate, Height, Millis, Now, Sats, SecretKey, Seq};
use vault::testing::{derived, sign_together};
use vault::{Group, Vault};

use crate::{Custody, Event, World};

/// What [`ScriptedBasalt`] always estimates.
pub const MARKET_RATE: FeeRate = FeeRate::from_sat_per_vb(5);

/// A Unix time by which no block of a test is in the future.
const AFTER_EVERY_BLOCK: Millis = Millis(1 << 42);

/// A target that all but one hash in 65,536 meet.
const EASIEST_BITS: u32 = 0x2100_ffff;

/// A Basalt that checks nothing and mines what it is told to.
#[derive(Clone, Debug)]
pub struct ScriptedBasalt {
    /// The best chain, from height 0.
    pub blocks: Vec<Arc<BasaltBlock>>,
    /// The mempool.
    pub pending: Option<PendingPayout>,
}

impl ScriptedBasalt {
    /// Pays `coins` to the first vault, and names the first of them in `genesis` as the baton.
    pub fn found(genesis: &mut Genesis, coins: &[Sats]) -> Self {
        let vault = derived(&genesis.first_signers().expect("the committee is sound"));
        let grant = transaction(Vec::new(), coins.iter().map(|&amount| vault.output(amount)).collect());
        genesis.basalt.baton = OutPoint::new(grant.txid, 0);
        let mut basalt = Self { blocks: Vec::new(), pending: None };
        genesis.basalt.block = basalt.mine(vec![grant]).hash;
        basalt
    }

    /// Adds a block.
    pub fn mine(&mut self, transactions: Vec<BasaltTx>) -> Arc<BasaltBlock> {
        let parent = self.tip();
        let ids: Vec<_> = transactions.iter().map(|tx| tx.txid.to_byte_array()).collect();
        let mut hash = Digest::of("test block", &(parent.to_byte_array(), ids)).0;
        let (time, bits) = (self.blocks.len() as u32, CompactTarget::from_consensus(EASIEST_BITS));
        hash[31] -= u8::from(!Target::from(bits).is_met_by(BlockHash::from_byte_array(hash)));
        let hash = BlockHash::from_byte_array(hash);
        let block = Arc::new(BasaltBlock { hash, parent, time, bits, signature: None, transactions });
        self.blocks.push(block.clone());
        block
    }

    /// Adds empty blocks.
    pub fn idle(&mut self, blocks: u32) {
        (0..blocks).for_each(|_| drop(self.mine(Vec::new())));
    }

    /// The answer to `request`, unless Basalt would wait for a new block first.
    pub fn serve(&self, request: &Request) -> Option<Reply> {
        Some(match request {
            Request::Block { height, parent, .. } => Reply::Block(match self.blocks.get(height.0 as usize) {
                Some(block) => Fetched::Block {
                    block: block.clone(),
                    tip: BasaltHeight(self.blocks.len() as u32 - 1),
                    tip_hash: self.tip(),
                },
                None if parent.is_some() => return None,
                None => {
                    Fetched::NoneYet { tip: self.tip(), height: BasaltHeight(self.blocks.len() as u32 - 1) }
                }
            }),
            Request::Mempool { .. } => Reply::Mempool(Ok(MempoolSnapshot {
                estimate: Some(MARKET_RATE.into()),
                payout: self.pending.clone(),
                sweeps: Vec::new(),
            })),
            Request::Outputs(outpoints) => {
                let unspent = outpoints.iter().filter_map(|&it| self.unspent(it)).collect();
                Reply::Outputs { unspent, failed: Vec::new() }
            }
            Request::OldBlock(hash) => Reply::OldBlock(
                self.blocks.iter().find(|it| it.hash == *hash).cloned().ok_or(books::basalt::Failure::Gone),
            ),
            Request::BlockToKeep(hash) => Reply::BlockToKeep(
                self.blocks.iter().find(|it| it.hash == *hash).cloned().ok_or(books::basalt::Failure::Gone),
            ),
            // Its transactions have none.
            Request::Witnesses(_) | Request::StaleBlock(_) | Request::ConnectedBlock(_) => return None,
            Request::Broadcast(tx) => Reply::Broadcast { txid: tx.compute_txid(), outcome: Ok(()) },
        })
    }

    fn unspent(&self, outpoint: OutPoint) -> Option<books::basalt::Utxo> {
        let newest_first = (1..).zip(self.blocks.iter().rev());
        let mut mined = newest_first
            .flat_map(|(depth, block)| block.transactions.iter().rev().map(move |tx| (depth, tx)));
        let (confirmations, tx) =
            mined.find(|(_, tx)| tx.txid == outpoint.txid || tx.inputs.contains(&outpoint))?;
        let output = tx.outputs.get(outpoint.vout as usize).filter(|_| tx.txid == outpoint.txid)?.clone();
        Some(books::basalt::Utxo { outpoint, output, confirmations })
    }

    /// Puts `payout` in the mempool, in place of the one that was there. Nothing is checked.
    pub fn accept(&mut self, payout: &Transaction) {
        let known = self.blocks.iter().flat_map(|block| &block.transactions);
        let value = |coin: OutPoint| {
            Some(known.clone().find(|tx| tx.txid == coin.txid)?.outputs.get(coin.vout as usize)?.value)
        };
        let taken: Sats =
            payout.input.iter().filter_map(|input| value(input.previous_output)).map(Sats::from).sum();
        let fee = taken.saturating_sub(payout.output.iter().map(|output| Sats::from(output.value)).sum());
        let load = PackageStats { count: 1, size: payout.weight().into(), fee };
        self.pending = Some(PendingPayout::alone(payout, load, BasaltHeight(self.blocks.len() as u32 - 1)));
    }

    /// Lets a newly opened `custody` read all of it.
    pub fn show(&self, custody: &mut Custody, chain: &Chain) {
        let mut events = vec![Event::Tick];
        while let Some(event) = events.pop() {
            for action in tell(custody, chain, None, event) {
                if let Action::Basalt(request) = action {
                    events.extend(self.serve(&request).map(Event::Basalt));
                }
            }
        }
    }

    fn tip(&self) -> BlockHash {
        self.blocks.last().map_or(BlockHash::all_zeros(), |block| block.hash)
    }
}

/// An unsigned transaction with an id of its own.
pub fn transaction(inputs: Vec<OutPoint>, outputs: Vec<TxOut>) -> BasaltTx {
    let contents = (
        bitcoin::consensus::serialize(&outputs),
        Vec::from_iter(inputs.iter().map(bitcoin::consensus::serialize)),
    );
    let txid = Txid::from_byte_array(Digest::of("test transaction", &contents).0);
    BasaltTx {
        txid,
        time_locked: false,
        first_witness: Default::default(),
        may_reclaim: false,
        inputs,
        outputs,
    }
}

/// The commitment of a payout that claims to have paid up to `paid`, on the word of a block that does not exist. It names
/// the `skipped` addresses, and asks for a rescan from the start.
pub fn commitment(paid: Seq, fees: Sats, prices: Prices, skipped: &[Vault]) -> TxOut {
    let handover = Handover {
        to: primitives::Epoch::ZERO,
        elected_at: BasaltHeight(0),
        skipped: skipped.iter().map(|it| Skipped { address: it.into(), has_lapsed: false }).collect(),
    };
    let relies_on = BlockId { height: Height::ZERO, hash: primitives::BlockHash([0; 32]) };
    Commitment { paid, relies_on, fees, prices, handover: Some(handover), daily_fee_limit: None, rules: None }
        .output()
}

/// What some terms come to, whether or not anyone should sign it.
#[derive(Clone, Debug)]
pub struct Draft {
    /// What a coordinator would send.
    pub proposal: Proposal,
    /// What a signer would sign.
    pub tx: Transaction,
    /// Its size once signed, and its fee.
    pub load: PackageStats,
}

impl Draft {
    /// The payout as a snapshot would find it.
    pub fn pending(&self) -> PendingPayout {
        PendingPayout::alone(&self.tx, self.load, self.proposal.basalt_height)
    }
}

/// Builds `terms` as a coordinator with no scruples would.
pub fn draft(custody: &Custody, chain: &Chain, terms: Terms) -> Result<Draft, Refusal> {
    let (view, _) = custody.view(chain).ok_or(Refusal::NotReady)?;
    let spend = match &terms {
        Terms::Payout(terms) => Payout::build(&view, terms)?.with_fee(terms.fee)?,
        Terms::Sweep(it) => Sweep::build(&view, it)?.with_fee(it.fee)?,
        Terms::Forward(terms) => forward::build(&view, terms)?,
        Terms::Joint(terms) => joint::build(&view, terms)?,
    };
    Ok(Draft {
        proposal: Proposal::new(&view, spend.txid, terms),
        load: PackageStats { count: 1, size: spend.size, fee: spend.fee },
        tx: spend.tx,
    })
}

/// The epoch that a payout must send the baton to.
pub fn destination(custody: &Custody, chain: &Chain) -> Option<primitives::Epoch> {
    custody.view(chain).map(|(view, _)| view.destination())
}

/// The largest fee that `terms` can have, by the budget alone.
pub fn most_fee(custody: &Custody, chain: &Chain, terms: &Terms) -> Result<Sats, Refusal> {
    let (view, _) = custody.view(chain).ok_or(Refusal::NotReady)?;
    Ok(match terms {
        Terms::Payout(terms) => Payout::build(&view, terms)?.most_fee,
        Terms::Sweep(it) => Sweep::build(&view, it)?.most_fee,
        Terms::Forward(terms) | Terms::Joint(joint::JointTerms { forward: terms, .. }) => {
            let poorest = terms.deposits.iter().map(Deposit::affordable_fee).min().unwrap_or_default();
            let (count, params) = (terms.deposits.len() as u64, &view.genesis.params);
            let shared = poorest.saturating_sub(params.account_fee).saturating_mul(count);
            shared.saturating_sub(view.books.baton().prices.deposit_fee.max(CONNECTOR))
        }
    })
}

/// The transaction that the policy approves for `proposal`. Nothing is signed or remembered.
pub fn validate(
    custody: &Custody,
    chain: &Chain,
    lock: Option<BlockId>,
    proposal: &Proposal,
) -> Result<Transaction, Refusal> {
    let (view, mempool) = custody.view(chain).ok_or(Refusal::NotReady)?;
    Ok(rules::validate(&view, mempool.estimate, lock, proposal)?.into_spend().tx)
}

/// The same transaction, signed as if every signer had approved it too. A script is signed by its smallest quorum.
/// Of a joint forward, only that set's inputs are.
pub fn sign(
    custody: &Custody,
    chain: &Chain,
    proposal: &Proposal,
    secrets: &[SecretKey],
) -> Result<Transaction, Refusal> {
    let (view, mempool) = custody.view(chain).ok_or(Refusal::NotReady)?;
    let spend = rules::validate(&view, mempool.estimate, None, proposal)?.into_spend();
    let (signers, mut tx) = (spend.vault.signers(), spend.tx.clone());
    let secret = |seat| {
        secrets.iter().find(|it| Some(it.key()) == signers.key_at(seat)).expect("the seat's secret is given")
    };
    let expanded = spend.expand();
    let sighashes = expanded.as_ref().map_or_else(|| spend.sighashes(), |it| it.sighashes.clone());
    for (index, (input, sighash)) in tx.input.iter_mut().zip(sighashes).enumerate() {
        let witness = match expanded.as_ref().map(|expanded| expanded.input(index)) {
            Some(keys) => {
                let sign = |group: &Group| {
                    let secrets = Vec::from_iter(group.seats.iter().copied().map(secret));
                    sign_together(&group.key, &secrets, &sighash).expect("the whole group signs")
                };
                keys.witness(&Vec::from_iter(keys.groups().iter().map(sign)))
            }
            None => {
                let quorum = spend.leaf().smallest_quorum(signers.seats()).expect("all are enough");
                let witness = spend.leaf().witness(&quorum, |seat| Some(secret(seat).sign(&sighash)));
                witness.map(|witness| spend.script_witness(index, witness))
            }
        };
        input.witness = witness.expect("everyone has signed");
    }
    Ok(spend.with_own_witnesses(tx))
}

/// Sends `proposal` as the first device, and says whether `custody` set about signing it.
pub fn propose(custody: &mut Custody, chain: &Chain, lock: Option<BlockId>, proposal: Proposal) -> bool {
    let from = *chain.federation().devices().first().expect("a federation has devices");
    let event = Event::Message { from, message: Message::Proposal(proposal) };
    tell(custody, chain, lock, event).iter().any(|action| matches!(action, Action::Work(_)))
}

/// Hands over one event while time stands still and nobody else is heard from. Addresses are derived at once.
pub fn tell(custody: &mut Custody, chain: &Chain, lock: Option<BlockId>, event: Event) -> Vec<Action> {
    let world = World {
        chain,
        now: Now { wall: AFTER_EVERY_BLOCK, ..Now::default() },
        ready: true,
        lock,
        live: &BTreeSet::new(),
    };
    let (mut events, mut actions) = (vec![event], Vec::new());
    while let Some(event) = events.pop() {
        for action in custody.handle(event, &world) {
            match action {
                Action::Work(job) if matches!(job.task, Task::Derive(_)) => {
                    events.push(Event::Done(run(job, [0; 32])))
                }
                action => actions.push(action),
            }
        }
    }
    actions
}

/// Runs a job, but derives each address only once in this process.
pub fn run(job: Job, fresh: [u8; 32]) -> Done {
    job.run(fresh, derived)
}

/// Watches the work of any number of signers for the one mistake that leaks a key.
#[derive(Default)]
pub struct NonceWatch {
    /// A nonce is two points, and neither may ever come up again. Sixteen bytes of each tell them apart.
    made: HashSet<[u8; 16]>,
    used: BTreeSet<NoncesId>,
}

impl NonceWatch {
    /// Whether every public nonce in `done` is new, and every one that it signs with was unused.
    #[must_use]
    pub fn approves(&mut self, Done(outcome, _): &Done) -> bool {
        match outcome {
            Outcome::NoncesMade { nonces, .. } => {
                let nonces = nonces.iter().flat_map(|(_, public)| &public.0);
                let mut points = nonces.flat_map(|nonce| nonce.0.chunks(33)).filter_map(<[u8]>::last_chunk);
                points.all(|point| self.made.insert(*point))
            }
            Outcome::Signed { answers, .. } => answers.iter().all(|(_, answer)| match answer {
                Message::PartialSignatures { nonces, .. } => self.used.insert(*nonces),
                _ => true,
            }),
            Outcome::Derived(_)
            | Outcome::DerivedSighted(_)
            | Outcome::DerivedPages(_)
            | Outcome::Stepped(_)
            | Outcome::SpareNonceMade(_)
            | Outcome::Verified { .. }
            | Outcome::Session(..) => true,
        }
    }

    /// The nonces that keys have signed with.
    pub fn used(&self) -> &BTreeSet<NoncesId> {
        &self.used
    }

    /// How many times a key has signed with aggregated keys.
    pub fn uses(&self) -> usize {
        self.used.len()
    }
}

/// Takes the newest block out of the books, as a reorg does.
pub fn disconnect_block(books: &mut Books) -> bool {
    books.disconnect_block()
}

/// A settlement that spends `outpoint`, and that nobody has signed.
pub fn settlement(outpoint: OutPoint) -> books::settlement::Settlement {
    let from = books::coins::Address([0xad; 32]);
    books::settlement::Settlement {
        from,
        inputs: vec![books::settlement::Input { outpoint, amount: Sats(16) }],
        outputs: vec![TxOut { value: Sats(17).into(), script_pubkey: from.script_pubkey() }],
        witness: bitcoin::Witness::from_slice(&[[0x53; 64]]),
        buried_by: bitcoin::hashes::Hash::from_byte_array([0xb6; 32]),
    }
}

/// `settlement` as it would be had it relied on `block`. Both layers of `vault` have signed it, and it was never mined.
pub fn relying_on(
    settlement: &books::settlement::Settlement,
    block: BlockId,
    vault: &Vault,
    secrets: &[SecretKey],
) -> books::settlement::Settlement {
    let mut outputs = settlement.outputs.clone();
    let commitment = Commitment::among(&outputs).expect("it is a payout");
    outputs[1] = Commitment { relies_on: block, ..commitment }.output();
    let coins = Vec::from_iter(settlement.inputs.iter().map(|it| (it.outpoint, it.amount)));
    let spend_path = vault::SpendPath::Script { tier: vault::Tier::Emergency, members: 0 };
    let spend = policy::tx::spend::Spend::new(vault, spend_path, &coins, outputs.clone());
    let (signers, sighash) = (vault.signers(), spend.sighashes()[0]);
    let sign = |seat| Some(secrets.iter().find(|it| Some(it.key()) == signers.key_at(seat))?.sign(&sighash));
    let quorum = spend.leaf().smallest_quorum(signers.seats()).expect("all are enough");
    let witness = spend.leaf().witness(&quorum, sign).expect("the seats' secrets are given");
    books::settlement::Settlement { outputs, witness, ..settlement.clone() }
}

/// A payout from `vault` that relies on `block` and pays nobody. Both layers have signed it, and it was never mined.
pub fn withheld_payout(
    block: BlockId,
    vault: &Vault,
    secrets: &[SecretKey],
) -> books::settlement::Settlement {
    let prices = Prices { rate: MARKET_RATE, deposit_fee: Sats::ZERO };
    let commitment = Commitment {
        paid: Seq(0),
        relies_on: block,
        fees: Sats::ZERO,
        prices,
        handover: None,
        daily_fee_limit: None,
        rules: None,
    };
    let outputs = vec![vault.output(Sats(330)), commitment.output()];
    let unsigned =
        books::settlement::Settlement { from: vault.into(), outputs, ..settlement(OutPoint::null()) };
    relying_on(&unsigned, block, vault, secrets)
}

/// `settlement` with the claim that `block` buried it.
pub fn buried_by(
    settlement: &books::settlement::Settlement,
    block: bitcoin::BlockHash,
) -> books::settlement::Settlement {
    books::settlement::Settlement { buried_by: block, ..settlement.clone() }
}

/// `settlement` with many empty items at the end of its witness, which nobody has signed.
pub fn with_padded_witness(mut settlement: books::settlement::Settlement) -> books::settlement::Settlement {
    (0..90_000).for_each(|_| settlement.witness.push([]));
    settlement
}

/// `block`, as if its header had been checked.
pub fn assume_checked(block: impl Into<Arc<BasaltBlock>>) -> CheckedBlock {
    CheckedBlock::assumed(block)
}
