//! The signing policy, asked about mutations of honest proposals.
//!
//! The proposal is given the right transaction id, so that only the terms decide.
//!
//! Oracle: by the scene's own notes, what is approved pays the next final withdrawals, in order, and else only the vault,
//! and a sweep burns nothing but fee outputs. A forward names each deposit for its account, less no more than its limit, and brings
//! in all that it names.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction, TxOut};
use books::basalt::BasaltTx;
use books::coins::CONNECTOR;
use borsh::BorshDeserialize;
use chain::testing::Kept;
use chain::testing::{Network, Setup, account, device, recipient};
use chain::{Chain, Params, Request, SAVED_DEPTH};
use custody::Custody;
use custody::testing::{self, Draft, MARKET_RATE, ScriptedBasalt};
use policy::tx::deposit::Deposit;
use policy::tx::forward::ForwardTerms;
use policy::tx::joint::JointTerms;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::sweep::SweepTerms;
use primitives::{Epoch, FeeRate, Sats, VBytes};
use store::MemoryStore;
use vault::{SpendPath, Tier};

use crate::{Outcome, encode};

pub(crate) const SIGNER: usize = 1;
const COIN: u64 = 100_000_000;
const DEADLINE: u32 = 30;
const EPOCH_BLOCKS: u64 = 40;

/// Each scene is the one before, and one more thing has happened.
const PLOT: [fn(&mut Scene); 10] = [
    |scene| scene.save(&[50_000, COIN, 294]),
    |scene| scene.pay(),
    |scene| scene.save(&[2 * COIN, 70_000]),
    |scene| scene.record(&[80_000, 90_000]),
    |scene| scene.basalt.idle(DEADLINE),
    |scene| scene.save(&[60_000]),
    // The overdue withdrawals come first, and then the handover.
    |scene| scene.pay(),
    |scene| scene.pay(),
    |scene| scene.save(&[COIN / 2, 3 * COIN]),
    |scene| scene.basalt.idle(3),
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
    /// The mined baton, and how much of the queue it has paid.
    baton: (OutPoint, usize),
    baton_height: usize,
    /// What the vault holds.
    coins: BTreeMap<OutPoint, TxOut>,
    fee_outputs: BTreeSet<OutPoint>,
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
        genesis.version = chain::CHAIN_VERSION;
        let amounts = [COIN; 40].into_iter().chain([40_000, 4_000, 400]).map(Sats);
        let basalt = ScriptedBasalt::found(&mut genesis, &Vec::from_iter(amounts));
        let (baton, coins) =
            ((genesis.basalt.baton, 0), outputs(&basalt.blocks[0].transactions[0]).collect());
        let network = Network::with(genesis);
        let mut scene = Self {
            chain: network.chain(),
            network,
            basalt,
            queue: Vec::new(),
            sealed: 0,
            baton,
            baton_height: 0,
            coins,
            fee_outputs: BTreeSet::new(),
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

    /// Mines a payout of all that is sealed.
    fn pay(&mut self) {
        let signer = self.signer();
        let approved = self.honest_terms().into_iter().find_map(|terms| self.approved(&signer, terms));
        let payout = BasaltTx::from(&approved.expect("an honest payout is approved").tx);
        let fee_outputs = || outputs(&payout).skip(2 + self.sealed - self.baton.1);
        self.coins.retain(|coin, _| !payout.inputs.contains(coin));
        self.coins.extend(outputs(&payout).take(1).chain(fee_outputs()));
        self.fee_outputs.extend(fee_outputs().map(|(outpoint, _)| outpoint));
        self.baton = (OutPoint::new(payout.txid, 0), self.sealed);
        self.baton_height = self.basalt.blocks.len();
        self.basalt.mine(vec![payout]);
    }

    /// What a coordinator might ask for. Some of it comes too early.
    pub(crate) fn honest_terms(&self) -> Vec<Terms> {
        let mut all = Vec::new();
        let scripts = [Tier::Normal, Tier::Emergency].map(|tier| SpendPath::Script { tier, members: 2 });
        for spend_path in scripts.into_iter().chain([
            SpendPath::KeyPath,
            SpendPath::OneKey(0),
            SpendPath::TwoKeys { devices: 0, members: 0 },
        ]) {
            for relies_on in [self.chain.sealed(), self.chain.deep(), self.chain.tip()] {
                let payout = |to| PayoutTerms {
                    relies_on,
                    to,
                    spend_path,
                    rate: MARKET_RATE,
                    fee: Sats::ZERO,
                    connector_for: None,
                };
                all.extend(self.chain.offices().iter().map(|office| Terms::Payout(payout(office.epoch()))));
            }
            let deposit = |number: u8| Deposit {
                outpoint: OutPoint { vout: number.into(), ..OutPoint::null() },
                amount: Sats(COIN >> (4 * number)),
                account: account(number.into()).key(),
                max_fee: Sats(8_192),
                customer: number.is_multiple_of(2).then_some(number.into()),
            };
            let deposits = (0..3).map(deposit).collect();
            all.push(Terms::Forward(ForwardTerms {
                from: Epoch::ZERO,
                deposits,
                spend_path,
                fee: Sats(3_000),
                connector: None,
            }));
            all.push(Terms::Sweep(SweepTerms {
                from: Epoch::ZERO,
                batch: 0,
                spend_path,
                fee: Sats(100_000),
                leaves_spares: false,
            }));
        }
        all
    }

    /// No mutation can guess a hash, so a block is named by its height.
    pub(crate) fn aim(&self, mut terms: Terms) -> Terms {
        if let Terms::Payout(PayoutTerms { relies_on, .. }) = &mut terms {
            *relies_on = self.chain.id_at(relies_on.height).kept().unwrap_or(*relies_on);
        }
        terms
    }

    pub(crate) fn approved(&self, signer: &Custody, terms: Terms) -> Option<Draft> {
        let draft = testing::draft(signer, &self.chain, terms).ok()?;
        let tx = testing::validate(signer, &self.chain, None, &draft.proposal).ok()?;
        Some(Draft { tx, ..draft })
    }

    fn audit(&self, Draft { tx, load, proposal }: &Draft) {
        if let Terms::Forward(terms) | Terms::Joint(JointTerms { forward: terms, .. }) = &proposal.terms {
            return self.audit_forward(tx, &terms.deposits);
        }
        let inputs: BTreeSet<_> = tx.input.iter().map(|input| input.previous_output).collect();
        assert_eq!(inputs.len(), tx.input.len(), "no coin is spent twice");
        let spent: Vec<_> =
            inputs.iter().map(|input| self.coins.get(input).expect("the vault has it")).collect();
        assert!(spent.iter().all(|coin| coin.script_pubkey == spent[0].script_pubkey), "from one address");

        let taken: u64 = spent.iter().map(|coin| coin.value.to_sat()).sum();
        let fee = taken - tx.output.iter().map(|output| output.value.to_sat()).sum::<u64>();
        let is_overdue = self.baton.1 < self.sealed && self.basalt.blocks.len() > DEADLINE as usize;
        let office = vault::testing::derived(&self.chain.office().signers);
        let to = if is_overdue { &self.coins[&self.baton.0].script_pubkey } else { office.script_pubkey() };
        assert_eq!(tx.output[0].script_pubkey, *to);

        if inputs.contains(&self.baton.0) {
            let blocks_without_payout = (self.basalt.blocks.len() - 1 - self.baton_height) as u64;
            let allowance = VBytes((25_250 * blocks_without_payout.min(4)).max(2_500));
            let top_of_band = MARKET_RATE.scaled(5, 4) + FeeRate::from_sat_per_vb(1);
            let most = top_of_band.fee_for(load.size + allowance);
            assert!(fee <= most.0, "the fee is near the market's, but for the allowance");
            self.audit_payout(tx, self.baton);
        } else {
            assert!(tx.output.len() == 1 && spent[0].script_pubkey != tx.output[0].script_pubkey);
            let funds = inputs.intersection(&self.fee_outputs).map(|it| self.coins[it].value.to_sat());
            assert!(fee <= funds.sum(), "a sweep burns only fee outputs");
        }
    }

    /// The signatures hold only if the deposits are as the terms say, so those are taken as true.
    fn audit_forward(&self, tx: &Transaction, deposits: &[Deposit]) {
        let connector = self.coins.get(&tx.input[0].previous_output).expect("the vault has it");
        assert!(
            connector.value == CONNECTOR.into() && tx.output[1] == *connector,
            "it makes the next connector"
        );
        assert_eq!(tx.output[0].script_pubkey, connector.script_pubkey);
        assert!(
            tx.input[1..].iter().map(|input| input.previous_output).eq(deposits.iter().map(|it| it.outpoint))
        );

        let entries = chain::forward_entries(&tx.output);
        let memo = chain::ForwardMemo::of(&tx.output).expect("a new network's sets name their payments");
        assert!(memo.entries.into_iter().eq(deposits.iter().map(|it| (it.terms(), it.amount))));
        assert_eq!(entries.len(), deposits.len());
        for (deposit, &(account, amount)) in deposits.iter().zip(&entries) {
            let share = deposit.customer.map_or(0, |_| (deposit.amount.0 / 1_000).min(1_000_000));
            assert!(
                account == deposit.account && deposit.amount.0 - amount.0 <= deposit.max_fee.0.max(share)
            );
        }
        let named: u128 = entries.iter().map(|(_, amount)| u128::from(amount.0)).sum();
        // No signature is valid for more coins than there are.
        let is_possible = deposits.iter().all(|deposit| deposit.amount <= bitcoin::Amount::MAX_MONEY.into());
        assert!(
            named <= tx.output[0].value.to_sat().into() || !is_possible,
            "its first output backs the memo"
        );
    }

    fn audit_payout(&self, tx: &Transaction, (baton, paid): (OutPoint, usize)) {
        assert_eq!(tx.input[0].previous_output, baton);
        assert!(tx.output[1].script_pubkey.is_op_return() && tx.output[1].value.to_sat() == 0);
        let height = self.basalt.blocks.len() as u32 - 1;
        assert!(tx.lock_time.to_consensus_u32() <= height, "the emergency leaf waits for the deadline");
        let in_emergency =
            height >= self.chain.office().signers.deadline().0 && tx.lock_time.to_consensus_u32() > 0;
        let due = &self.queue[paid..if in_emergency { self.queue.len() } else { self.sealed }];
        let ours = || self.coins.values().chain(&tx.output[..1]);
        let is_ours = |output: &TxOut| ours().any(|it| it.script_pubkey == output.script_pubkey);
        let fee_outputs = tx.output[2..].iter().rev().take_while(|output| is_ours(output)).count();
        assert!(
            due.starts_with(&tx.output[2..tx.output.len() - fee_outputs]),
            "it pays what is due, in order"
        );
    }
}

fn outputs(tx: &BasaltTx) -> impl Iterator<Item = (OutPoint, TxOut)> {
    (0..).map(|index| OutPoint::new(tx.txid, index)).zip(tx.outputs.clone())
}
