//! Which transactions the books let name their payments, whoever has signed them.

use bitcoin::{OutPoint, TxOut};
use books::basalt::BasaltTx;
use books::coins::CONNECTOR;
use books::commitment::Commitment;
use books::ledger::Books;
use chain::testing::{Setup, account};
use chain::{Credit, ForwardMemo, Genesis, PaidAddress, Payment, Rules};
use custody::testing::{ScriptedBasalt, assume_checked, transaction};
use primitives::{Epoch, Sats};
use vault::{AddressTerms, Vault};

use crate::bench::COIN;

const PAID: Sats = Sats(50_000);
const CHARGE: Sats = Sats(2_000);
const LIMIT: Sats = Sats(4_096);

struct Scene {
    genesis: Genesis,
    basalt: ScriptedBasalt,
    books: Books,
    vault: Vault,
}

impl Scene {
    /// A vault with a baton and a connector, whose genesis has this version.
    fn new(version: u32) -> Self {
        let mut genesis = Genesis { version, ..Setup::default().genesis() };
        let basalt = ScriptedBasalt::found(&mut genesis, &[Sats(COIN), CONNECTOR]);
        let books = Books::open(&genesis, &basalt.blocks[0]).unwrap();
        Self { vault: vault::testing::derived(&genesis.first_signers().unwrap()), genesis, basalt, books }
    }

    fn first_connector(&self) -> OutPoint {
        OutPoint { vout: 1, ..self.genesis.basalt.baton }
    }

    /// Returns the block's credits.
    fn mine(&mut self, transactions: &[&BasaltTx]) -> Vec<Credit> {
        let block = self.basalt.mine(transactions.iter().copied().cloned().collect());
        let rescan = self.books.rescan_for(&self.genesis, &block);
        self.books.connect_block(&assume_checked(block), &rescan).unwrap().credits
    }

    /// It spends `first` and a payment for each of the customers 7 and 8.
    fn forward(&self, first: OutPoint) -> BasaltTx {
        let terms = |customer| AddressTerms::numbered(account(1).key(), LIMIT, customer);
        let entries = vec![(terms(7), PAID), (terms(8), PAID)];
        let script_pubkey = ForwardMemo { epoch: Epoch::ZERO, charge: CHARGE, entries }.script();
        let merged = self.vault.output(PAID.saturating_sub(CHARGE).saturating_mul(2));
        let memo = TxOut { value: Sats::ZERO.into(), script_pubkey };
        transaction(vec![first, payment(7), payment(8)], vec![merged, self.vault.output(CONNECTOR), memo])
    }

    /// A payout that may post `rules`. Its output 2 is as large as a connector.
    fn payout(&self, rules: Option<Rules>) -> BasaltTx {
        let baton = self.books.baton();
        let (paid, relies_on, fees, prices) = (baton.paid, baton.relies_on, baton.fees, baton.prices);
        let commitment =
            Commitment { paid, relies_on, fees, prices, handover: None, daily_fee_limit: None, rules };
        let next = self.vault.output(baton.amount.saturating_sub(CONNECTOR));
        transaction(vec![baton.outpoint], vec![next, commitment.output(), self.vault.output(CONNECTOR)])
    }
}

fn payment(customer: u32) -> OutPoint {
    OutPoint { vout: customer, ..OutPoint::null() }
}

fn output(tx: &BasaltTx, vout: u32) -> OutPoint {
    OutPoint::new(tx.txid, vout)
}

#[test]
fn each_payment_gets_a_credit_that_names_it_and_the_next_connector_can_do_the_same() {
    let mut scene = Scene::new(chain::CHAIN_VERSION);
    let forward = scene.forward(scene.first_connector());

    let credits = scene.mine(&[&forward]).into_iter().map(|it| (it.deposit, it.amount, it.payment));

    let named = |customer| {
        let address = Some(PaidAddress { epoch: Epoch::ZERO, max_fee: LIMIT, customer: Some(customer) });
        (
            output(&forward, 0),
            Sats(48_000),
            Some(Payment { outpoint: payment(customer), paid: PAID, address }),
        )
    };
    assert_eq!(Vec::from_iter(credits), [named(7), named(8)]);
    assert_eq!(scene.mine(&[&scene.forward(output(&forward, 1))]).len(), 2);
}

#[test]
fn a_memo_names_nobody_behind_a_coin_that_a_stranger_has_made() {
    let mut scene = Scene::new(chain::CHAIN_VERSION);
    let forged = scene.forward(payment(99));
    assert_eq!(scene.mine(&[&forged]), []);

    // The keys of an old set may have been sold, and can spend what their buyer pays to its address.
    assert_eq!(scene.mine(&[&scene.forward(output(&forged, 1))]), []);
    let mut late = scene.forward(payment(98));
    late.inputs[1] = scene.first_connector();
    assert_eq!(scene.mine(&[&late]), []);
}

#[test]
fn a_memo_that_names_more_than_arrives_or_other_inputs_than_there_are_credits_nobody() {
    let flaws: [fn(&mut BasaltTx); 3] = [
        |tx| tx.outputs[0].value -= bitcoin::Amount::ONE_SAT,
        |tx| _ = tx.inputs.pop(),
        |tx| tx.inputs.push(payment(9)),
    ];
    for flaw in flaws {
        let mut scene = Scene::new(chain::CHAIN_VERSION);
        let mut forward = scene.forward(scene.first_connector());
        flaw(&mut forward);
        assert_eq!(scene.mine(&[&forward]), []);
    }
}

/// Release 0.3.0 takes such a forward for a gift, so no signers can split a network in which it still runs.
#[test]
fn before_the_posting_not_even_a_connector_can_name_payments() {
    let mut scene = Scene::new(5);
    let (payout, reserve) = (scene.payout(None), scene.books.balance(Sats::ZERO).reserve);
    let forwards = [scene.first_connector(), output(&payout, 2)].map(|it| scene.forward(it));

    assert_eq!(scene.mine(&[&payout, &forwards[0], &forwards[1]]), []);
    assert_eq!(scene.books.balance(Sats::ZERO).uncredited, Sats::ZERO);
    assert!(scene.books.balance(Sats::ZERO).reserve >= reserve);
}

#[test]
fn a_forward_names_its_payments_although_a_reorg_has_put_it_in_the_block_of_the_posting() {
    let mut scene = Scene::new(chain::OLDEST_CHAIN_VERSION);
    let posting = scene.payout(Some(Rules::THIRD));
    let forward = scene.forward(output(&posting, 2));

    let credits = scene.mine(&[&posting, &forward]);

    assert_eq!(Vec::from_iter(credits.iter().map(|it| it.arrived_at)), [Some(scene.books.height()); 2]);
}

#[test]
fn a_depositors_own_memo_names_its_payment_only_under_the_third_rules() {
    for (version, is_named) in [(5, false), (chain::CHAIN_VERSION, true)] {
        let mut scene = Scene::new(version);
        let script_pubkey = chain::deposit_memo(&[(account(1).key(), PAID)]);
        let outputs = vec![scene.vault.output(PAID), TxOut { value: Sats::ZERO.into(), script_pubkey }];
        let deposit = transaction(vec![payment(0)], outputs);

        let named = Payment { outpoint: output(&deposit, 0), paid: PAID, address: None };
        assert_eq!(scene.mine(&[&deposit])[0].payment, is_named.then_some(named));
    }
}
