//! The signing policy, asked about mutations of honest proposals.
//!
//! The proposal is given the right transaction id, so that only the terms decide.
//!
//! Oracle: by the scene's own notes, what is approved pays the next final withdrawals, in order, and else only the vault.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction, TxOut};
use borsh::BorshDeserialize;
use chain::testing::{Network, Setup, account, device, recipient};
use chain::{Chain, Params, Request, SAVED_DEPTH};
use cosign::basalt::BasaltTx;
use cosign::testing::{self, Draft, MARKET_RATE, ScriptedBasalt};
use cosign::{Custody, PayoutTerms, Price, SweepTerms, SweptCoin, Terms};
use store::MemoryStore;
use vault::{Epoch, Path, Sats, Way};

use crate::{Outcome, encode};

pub(crate) const SIGNER: usize = 1;
const COIN: u64 = 100_000_000;
const DEADLINE: u32 = 30;
const EPOCH_BLOCKS: u64 = 40;

/// Each scene is the one before, and one more thing has happened.
const PLOT: [fn(&mut Scene); 9] = [
    |scene| scene.save(&[50_000, COIN, 294]),
    |scene| scene.leave_pending(),
    |scene| scene.save(&[2 * COIN, 70_000]),
    |scene| scene.record(&[80_000, 90_000]),
    |scene| scene.mine(DEADLINE),
    |scene| scene.save(&[60_000]),
    |scene| scene.leave_pending(),
    |scene| scene.mine(1),
    |scene| scene.save(&[COIN / 2, 3 * COIN]),
];

thread_local! {
    pub(crate) static SCENES: Vec<(Scene, Custody)> = (1..=PLOT.len()).map(Scene::after).collect();
}

pub(crate) struct Scene {
    network: Network,
    pub(crate) chain: Chain,
    basalt: ScriptedBasalt,
    /// The queue, and how much of it is sealed.
    queue: Vec<TxOut>,
    sealed: usize,
    /// The batons that may be spent, with how much of the queue each has paid. The mined one is first.
    batons: Vec<(OutPoint, usize)>,
    /// What the vault has ever been paid, mined or pending, less what is spent and mined.
    coins: BTreeMap<OutPoint, TxOut>,
    spent: Vec<OutPoint>,
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let of_scene = |(number, (scene, _)): (u8, &(Scene, _))| -> Vec<_> {
        scene.honest_terms().into_iter().map(|terms| encode(&(number, terms))).collect()
    };
    SCENES.with(|scenes| (0..).zip(scenes).flat_map(of_scene).collect())
}

pub(crate) fn run(mut input: &[u8]) -> Outcome {
    let Ok((number, terms)) = <(u8, Terms)>::deserialize(&mut input) else { return Outcome::Refused };
    SCENES.with(|scenes| {
        let (scene, custody) = &scenes[usize::from(number) % scenes.len()];
        let approved = scene.approved(custody, scene.aim(terms));
        Outcome::taken_if(approved.inspect(|draft| scene.audit(draft)).is_some())
    })
}

impl Scene {
    fn after(steps: usize) -> (Self, Custody) {
        let params =
            Params { epoch_blocks: EPOCH_BLOCKS, emergency_delay_blocks: DEADLINE, ..Params::default() };
        let mut genesis =
            Setup { accounts: 1, balance: Sats(39 * COIN), params, ..Setup::default() }.genesis();
        let amounts = [COIN; 40].into_iter().chain([40_000, 4_000, 400]).map(Sats);
        let basalt = ScriptedBasalt::found(&mut genesis, &Vec::from_iter(amounts));
        let (batons, coins) =
            (vec![(genesis.basalt.baton, 0)], outputs(&basalt.blocks[0].transactions[0]).collect());
        let network = Network::with(genesis);
        let mut scene = Self {
            chain: network.chain(),
            network,
            basalt,
            queue: Vec::new(),
            sealed: 0,
            batons,
            coins,
            spent: Vec::new(),
        };
        PLOT[..steps].iter().for_each(|step| step(&mut scene));
        let signer = scene.signer();
        (scene, signer)
    }

    pub(crate) fn signer(&self) -> Custody {
        let mut custody =
            Custody::open(self.network.genesis.clone(), MemoryStore::shared(), vec![device(SIGNER)]);
        self.basalt.show(&mut custody, &self.chain);
        custody
    }

    fn record(&mut self, amounts: &[u64]) {
        for &amount in amounts {
            let (nonce, script) = (self.queue.len() as u64, recipient(self.queue.len()));
            self.queue.push(TxOut { value: Sats(amount).to_amount(), script_pubkey: script.clone() });
            let request = Request::withdraw(self.network.id(), &account(0), nonce, script, Sats(amount));
            self.chain.submit(request).expect("the account is funded");
        }
        self.network.grow(&mut self.chain, (0..4).cycle().take(SAVED_DEPTH as usize + 3));
    }

    fn save(&mut self, amounts: &[u64]) {
        self.record(amounts);
        self.network.seal_deep(&mut self.chain);
        self.sealed = self.queue.len();
    }

    fn leave_pending(&mut self) {
        let signer = self.signer();
        let approved = self.honest_terms().into_iter().find_map(|terms| self.approved(&signer, terms));
        let payout = approved.expect("an honest payout is approved").pending();
        self.batons.push((OutPoint::new(payout.tx.txid, 0), self.sealed));
        self.coins.extend(outputs(&payout.tx).take(1));
        self.basalt.pending.push(payout);
    }

    fn mine(&mut self, blocks: u32) {
        let mined: Vec<_> = self.basalt.pending.drain(..).map(|payout| BasaltTx::clone(&payout.tx)).collect();
        self.spent.extend(mined.iter().flat_map(|tx| &tx.inputs));
        self.coins.retain(|coin, _| !self.spent.contains(coin));
        self.batons.drain(..mined.len());
        self.basalt.mine(mined);
        self.basalt.idle(blocks - 1);
    }

    /// What a coordinator might ask for. Some of it comes too early.
    pub(crate) fn honest_terms(&self) -> Vec<Terms> {
        let (to, price) = (self.chain.office().epoch(), Price { rate: MARKET_RATE, evicts: Sats::ZERO });
        let coins: Vec<_> = self.coins.keys().rev().take(4).copied().map(SweptCoin).collect();
        let mut all = Vec::new();
        let scripts = [Path::Normal, Path::Emergency].map(|path| Way::Script { path, members: 2 });
        for way in
            scripts.into_iter().chain([Way::KeyPath, Way::OneKey(0), Way::TwoKeys { devices: 0, members: 0 }])
        {
            for relies_on in [self.chain.sealed(), self.chain.deep(), self.chain.tip()] {
                let terms = |&(parent, _): &_| {
                    Terms::Payout(PayoutTerms {
                        parent,
                        relies_on,
                        to,
                        stop_at: None,
                        way,
                        price,
                        posted: MARKET_RATE,
                        subsidies: Default::default(),
                    })
                };
                all.extend(self.batons.iter().map(terms));
            }
            all.push(Terms::Sweep(SweepTerms { from: Epoch::ZERO, coins: coins.clone(), way, price }));
        }
        all
    }

    /// No mutation can guess a hash, so a block is named by its height, and an unknown coin stands for a known one.
    pub(crate) fn aim(&self, mut terms: Terms) -> Terms {
        let batons = self.batons.iter().map(|(baton, _)| baton);
        let known: Vec<_> = batons.chain(self.coins.keys()).chain(&self.spent).collect();
        let aim = |coin: &mut OutPoint| {
            if !known.contains(&&*coin) {
                *coin = known.get(coin.vout as usize).map_or(*coin, |known| **known);
            }
        };
        match &mut terms {
            Terms::Payout(PayoutTerms { parent, relies_on, .. }) => {
                aim(parent);
                *relies_on = self.chain.id_at(relies_on.height).unwrap_or(*relies_on);
            }
            Terms::Sweep(sweep) => sweep.coins.iter_mut().for_each(|coin| aim(&mut coin.0)),
        }
        terms
    }

    pub(crate) fn approved(&self, signer: &Custody, terms: Terms) -> Option<Draft> {
        let draft = testing::draft(signer, &self.chain, terms).ok()?;
        let tx = testing::judge(signer, &self.chain, None, &draft.proposal).ok()?;
        Some(Draft { tx, ..draft })
    }

    fn audit(&self, Draft { tx, load, .. }: &Draft) {
        let inputs: BTreeSet<_> = tx.input.iter().map(|input| input.previous_output).collect();
        assert_eq!(inputs.len(), tx.input.len(), "no coin is spent twice");
        let spent: Vec<_> =
            inputs.iter().map(|input| self.coins.get(input).expect("the vault has it")).collect();
        assert!(spent.iter().all(|coin| coin.script_pubkey == spent[0].script_pubkey), "from one address");

        let taken: u64 = spent.iter().map(|coin| coin.value.to_sat()).sum();
        let fee = taken - tx.output.iter().map(|output| output.value.to_sat()).sum::<u64>();
        let evicted: u64 = self.basalt.pending.iter().map(|payout| payout.own.fee.0).sum();
        assert!(fee <= evicted + 2 * MARKET_RATE.fee_for(load.size).0, "the fee is near the market's");
        assert_eq!(
            tx.output[0].script_pubkey,
            *vault::testing::derived(&self.chain.office().signers).script_pubkey()
        );

        let batons: Vec<_> = self.batons.iter().filter(|(baton, _)| inputs.contains(baton)).collect();
        match batons[..] {
            [] => assert!(tx.output.len() == 1 && spent[0].script_pubkey != tx.output[0].script_pubkey),
            [&(baton, paid)] => self.audit_payout(tx, baton, paid),
            _ => unreachable!("a baton and its own descendant are spent together"),
        }
    }

    fn audit_payout(&self, tx: &Transaction, baton: OutPoint, paid: usize) {
        assert_eq!(tx.input[0].previous_output, baton);
        assert!(tx.output[1].script_pubkey.is_op_return() && tx.output[1].value.to_sat() == 0);
        let height = self.basalt.blocks.len() as u32 - 1;
        assert!(tx.lock_time.to_consensus_u32() <= height, "the emergency leaf waits for the deadline");
        let in_emergency =
            height >= self.chain.office().signers.deadline().0 && tx.lock_time.to_consensus_u32() > 0;
        let due = &self.queue[paid..if in_emergency { self.queue.len() } else { self.sealed }];
        assert!(due.starts_with(&tx.output[2..]), "it pays what is due, in order");
    }
}

fn outputs(tx: &BasaltTx) -> impl Iterator<Item = (OutPoint, TxOut)> {
    (0..).map(|index| OutPoint::new(tx.txid, index)).zip(tx.outputs.clone())
}
