//! How the books come under rules after the second, and stop at those that this build lacks.

use bitcoin::Amount;
use books::alarm::Alarm;
use books::commitment::Commitment;
use books::ledger::Books;
use books::stored::deposit_rules_at;
use chain::Rules;
use chain::testing::Setup;
use custody::testing::{ScriptedBasalt, transaction};
use primitives::{BasaltHeight, Millis, Sats, Seq};
use store::MemoryStore;

use crate::bench::{Bench, COIN};
use crate::deposits::amend_the_rules;

fn stored_rules(bench: &Bench, height: u32) -> Rules {
    deposit_rules_at(&**bench.stores.values().next().unwrap(), BasaltHeight(height))
}

#[test]
fn one_payout_takes_the_books_from_the_first_rules_to_the_third_through_a_reorg_and_a_restart() {
    let mut bench = Bench::new(&[COIN; 5]);
    amend_the_rules(&mut bench, Rules::THIRD);
    bench.run(Millis(5_000));
    bench.mine(1);
    let posted = bench.ledger.height();
    assert_eq!([posted, posted + 1].map(|it| stored_rules(&bench, it)), [Rules::FIRST, Rules::THIRD]);

    bench.ledger.reorg(1).unwrap();
    bench.run(Millis(1_000));
    assert_eq!(stored_rules(&bench, posted + 9), Rules::FIRST);

    bench.mine(chain::BURIED_DEPTH);
    bench.restart_all(MemoryStore::after_crash);
    bench.run(Millis(5_000));
    assert_eq!(stored_rules(&bench, posted + 9), Rules::THIRD);
    assert!(bench.witness().deposits().takes_any_amount(), "the third rules include the second");
}

#[test]
fn the_books_stop_unchanged_at_a_payout_that_posts_rules_which_this_build_lacks() {
    let mut genesis = Setup::default().genesis();
    let mut basalt = ScriptedBasalt::found(&mut genesis, &[Sats(COIN)]);
    let mut books = Books::open(&genesis, &basalt.blocks[0]).unwrap();
    let (baton, future) = (*books.baton(), Rules::of_version(Rules::NEWEST.version() + 1));
    let (relies_on, prices) = (baton.relies_on, baton.prices);
    let commitment = Commitment {
        paid: Seq(0),
        relies_on,
        fees: Sats::ZERO,
        prices,
        handover: None,
        daily_fee_limit: None,
        rules: Some(future),
    };
    let next = bitcoin::TxOut {
        value: Amount::from_sat(COIN),
        ..basalt.blocks[0].transactions[0].outputs[0].clone()
    };
    let block = basalt.mine(vec![transaction(vec![baton.outpoint], vec![next, commitment.output()])]);

    let outcome = books
        .connect_block(&custody::testing::assume_checked(block.clone()), &books.rescan_for(&genesis, &block));

    assert_eq!(outcome.err(), Some(Alarm::UnknownRules(future)));
    assert_eq!((*books.baton(), books.rules()), (baton, Rules::FIRST));
}
