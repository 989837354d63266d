//! What a signer builds, to the satoshi. Signers that differ by one satoshi refuse each other's transactions.

use bitcoin::{Transaction, TxOut};
use books::coins::CONNECTOR;
use books::commitment::Prices;
use chain::testing::Kept;
use chain::testing::{Network, Setup, device, federation};
use chain::{Chain, Params, SAVED_DEPTH};
use custody::Custody;
use custody::testing::{Draft, MARKET_RATE, ScriptedBasalt, commitment, draft, transaction, validate};
use policy::tx::delay::Delay;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use policy::tx::sweep::SweepTerms;
use primitives::{Epoch, Sats, Seq, VBytes};
use store::MemoryStore;
use vault::SpendPath;
use vault::testing::derived;

use crate::bench::COIN;

const EPOCH_BLOCKS: u64 = 40;
const RESERVE: u64 = 1_000_000;
/// A fee output is reckoned at 7 sat/vB, at which a key path input costs this much.
const DUST: u64 = 7 * 58;

/// One device, and a Basalt that the test writes by hand.
struct Scene {
    network: Network,
    chain: Chain,
    basalt: ScriptedBasalt,
}

impl Scene {
    /// The first UTXO is the baton.
    fn new(utxos: &[u64], reserve: u64, params: Params) -> Self {
        let (params, balance) =
            (Params { epoch_blocks: EPOCH_BLOCKS, ..params }, Sats(utxos.iter().sum::<u64>() - reserve));
        let setup = Setup { weights: vec![1], federation: federation(3, 3, 2), accounts: 1, balance, params };
        let mut genesis = setup.genesis();
        let basalt = ScriptedBasalt::found(&mut genesis, &Vec::from_iter(utxos.iter().copied().map(Sats)));
        let network = Network::with(genesis);
        Self { chain: network.chain(), network, basalt }
    }

    fn seal_after(mut self, blocks: u64) -> Self {
        self.network.grow(&mut self.chain, (0..blocks).map(|_| 0));
        self.network.seal_deep(&mut self.chain);
        self
    }

    fn withdraw(mut self, amounts: &[u64]) -> Self {
        for (nonce, &amount) in (0..).zip(amounts) {
            self.chain.submit(self.network.withdrawal(0, nonce, Sats(amount))).unwrap();
        }
        self.seal_after(SAVED_DEPTH)
    }

    fn elect(self) -> Self {
        self.seal_after(EPOCH_BLOCKS + SAVED_DEPTH)
    }

    /// Mines a payout that only makes the first address's connector.
    fn with_connector(mut self, baton: u64) -> Self {
        let prices = Prices { rate: MARKET_RATE, deposit_fee: Sats(1_000) };
        let mut outputs =
            vec![self.output(0, baton - CONNECTOR.0), commitment(Seq(0), Sats::ZERO, prices, &[])];
        outputs.push(self.output(0, CONNECTOR.0));
        self.basalt.mine(vec![transaction(vec![self.network.genesis.basalt.baton], outputs)]);
        self
    }

    /// Mines a handover that moves only the baton, and leaves these fee outputs at the old address.
    fn hand_over(self, baton: u64, fee_outputs: &[u64]) -> Self {
        let mut scene = self.elect();
        let prices = Prices { rate: MARKET_RATE, deposit_fee: Sats(1_000) };
        let mut outputs = vec![scene.output(1, baton - fee_outputs.iter().sum::<u64>())];
        outputs.push(commitment(Seq(0), Sats::ZERO, prices, &[]));
        outputs.extend(fee_outputs.iter().map(|&sats| scene.output(0, sats)));
        scene.basalt.mine(vec![transaction(vec![scene.network.genesis.basalt.baton], outputs)]);
        scene
    }

    fn output(&self, epoch: usize, sats: u64) -> TxOut {
        derived(&self.chain.offices()[epoch].signers).output(Sats(sats))
    }

    fn signer(&self) -> Custody {
        let mut signer = Custody::open(self.network.genesis.clone(), MemoryStore::shared(), vec![device(1)]);
        self.basalt.show(&mut signer, &self.chain);
        signer
    }

    fn terms(&self) -> PayoutTerms {
        let (relies_on, to) = (self.chain.sealed(), self.chain.office().epoch());
        PayoutTerms {
            relies_on,
            to,
            spend_path: SpendPath::KeyPath,
            rate: MARKET_RATE,
            fee: Sats::ZERO,
            connector_for: None,
        }
    }

    fn draft(&self) -> Result<Draft, Refusal> {
        draft(&self.signer(), &self.chain, Terms::Payout(self.terms()))
    }

    fn payout(&self) -> Transaction {
        self.draft().unwrap().tx
    }

    /// What the next payout sends to the first address.
    fn fee_outputs(&self) -> Vec<u64> {
        let outputs = self.payout().output.into_iter().skip(1);
        let old = self.output(0, 0).script_pubkey;
        let amounts = outputs.filter(|it| it.script_pubkey == old).map(|it| it.value.to_sat());
        amounts.filter(|&sats| sats != CONNECTOR.0).collect()
    }
}

fn scene(utxos: &[u64]) -> Scene {
    Scene::new(utxos, RESERVE, Params::default())
}

fn with_tx_size(vbytes: u64) -> Params {
    Params { max_tx_size: VBytes(vbytes), ..Params::default() }
}

#[test]
fn a_payout_may_rely_on_a_block_six_below_the_sealed_one_but_not_seven() {
    let scene = scene(&[COIN]).withdraw(&[50_000]).seal_after(7);
    let signer = scene.signer();
    let verdicts = [6, 7].map(|back| {
        let relies_on = scene.chain.id_at(scene.chain.sealed().height.minus(back)).unwrap();
        let terms = Terms::Payout(PayoutTerms { relies_on, ..scene.terms() });
        validate(&signer, &scene.chain, None, &draft(&signer, &scene.chain, terms).unwrap().proposal)
            .map(drop)
    });
    assert_eq!(verdicts, [Ok(()), Err(Refusal::StaleSeal)]);
}

/// The count of outputs takes two more bytes from 253 on.
#[test]
fn a_payout_pays_its_fee_rate_on_its_true_size() {
    for payments in [249, 250] {
        let Draft { tx, load, .. } = scene(&[COIN]).withdraw(&vec![50_000; payments]).draft().unwrap();
        assert_eq!((tx.output.len(), load.fee), (3 + payments, MARKET_RATE.fee_for(load.size)));
    }
}

#[test]
fn a_payout_adds_an_input_only_if_the_baton_would_hold_less_than_half_the_reserve() {
    let paying = |amount| scene(&[COIN, COIN]).withdraw(&[amount]);
    let most = COIN - RESERVE / 2 - CONNECTOR.0 - paying(50_000).draft().unwrap().load.fee.0;
    assert_eq!([most, most + 1].map(|amount| paying(amount).payout().input.len()), [1, 2]);
}

#[test]
fn a_small_baton_is_no_reason_for_a_payout() {
    assert_eq!(scene(&[10_000, COIN]).with_connector(10_000).draft().err(), Some(Refusal::NothingNew));
}

#[test]
fn utxos_are_gathered_for_a_withdrawal_that_needs_every_one_of_them() {
    let scene = Scene::new(&[COIN; 10], RESERVE, with_tx_size(400)).withdraw(&[19 * COIN / 2]);
    let payout = scene.payout();
    assert!(payout.input.len() > 1 && payout.output.len() == 3, "{payout:?}");
}

#[test]
fn no_payout_gathers_utxos_if_it_has_no_room_for_one() {
    let size = scene(&[COIN]).with_connector(COIN).withdraw(&[50_000]).draft().unwrap().load.size;
    let scene =
        Scene::new(&[COIN; 3], RESERVE, with_tx_size(size.0)).with_connector(COIN).withdraw(&[2 * COIN]);
    assert_eq!(scene.draft().err(), Some(Refusal::Delayed(Delay::Gathering)));
}

#[test]
fn a_handover_to_the_next_address_adds_only_an_epoch_and_a_height_to_its_op_return() {
    let size = |scene: Scene| scene.payout().output[1].size();
    assert_eq!(size(scene(&[COIN]).elect()), size(scene(&[COIN]).withdraw(&[50_000])) + 8);
}

#[test]
fn a_handover_adds_an_input_only_if_the_baton_would_hold_less_than_a_tenth_of_the_vault() {
    let cost = 5 * COIN - scene(&[5 * COIN; 2]).elect().payout().output[0].value.to_sat();
    let inputs = |vault| scene(&[COIN + cost, vault - COIN - cost]).elect().payout().input.len();
    assert_eq!([10 * COIN, 10 * COIN + 10].map(inputs), [1, 2]);
}

#[test]
fn a_handover_makes_a_fee_output_only_if_it_leaves_a_utxo_behind() {
    let shape = |utxos: &[u64]| {
        let scene = scene(utxos).elect();
        (scene.payout().input.len(), scene.fee_outputs().len())
    };
    assert_eq!([shape(&[10_000, COIN]), shape(&[10_000, COIN, COIN])], [(2, 0), (2, 1)]);
}

/// Twenty inputs would fit. Six of them bring 10,260 sat after their fees, and half of that makes three fee outputs.
#[test]
fn fee_outputs_take_at_most_half_of_what_a_third_of_the_inputs_bring() {
    let scene = Scene::new(&[2_000; 40], 79_000, with_tx_size(20 * 58)).elect();
    assert_eq!(scene.fee_outputs(), [1_574; 3]);
}

/// Each batch here is two UTXOs. Sweeps have half of the reserve, which is more than the key path needs and less than the script does.
#[test]
fn batches_share_a_short_budget_equally_and_a_batch_of_dust_takes_no_share() {
    let utxos = [[COIN; 5].as_slice(), &[DUST; 2]].concat();
    let scene = Scene::new(&utxos, 20_000, with_tx_size(2_200)).elect();
    assert_eq!(scene.fee_outputs(), [5_000; 2]);
}

#[test]
fn a_handover_with_no_budget_for_dust_leaves_utxos_that_are_worth_exactly_their_inputs() {
    let fee_outputs = |amount| {
        let params = Params { dust_budget: Sats::ZERO, ..Params::default() };
        Scene::new(&[[COIN].as_slice(), &[amount; 10]].concat(), RESERVE, params).elect().fee_outputs().len()
    };
    assert_eq!([DUST, DUST + 1].map(fee_outputs), [0, 1]);
}

#[test]
fn a_later_payout_sends_nothing_for_a_utxo_that_is_worth_exactly_its_input() {
    let fee_outputs = |utxos: &[u64]| scene(utxos).hand_over(COIN, &[]).fee_outputs();
    assert_eq!(fee_outputs(&[COIN, COIN, DUST]), fee_outputs(&[COIN, COIN]));
    assert!(fee_outputs(&[COIN, COIN, DUST + 1]) > fee_outputs(&[COIN, COIN]));
}

#[test]
fn fee_outputs_that_have_no_utxos_left_to_move_go_home_in_one_sweep() {
    let scene = scene(&[COIN]).hand_over(COIN, &[3_000, 4_000]);
    let terms = SweepTerms {
        from: Epoch(0),
        batch: 0,
        spend_path: SpendPath::KeyPath,
        fee: Sats(1_000),
        leaves_spares: false,
    };
    assert_eq!(draft(&scene.signer(), &scene.chain, Terms::Sweep(terms)).unwrap().tx.input.len(), 2);
}
