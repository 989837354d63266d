//! Bugs that are still open. Each test asserts what is right, and is expected to fail.

use chain::BURIED_DEPTH;
use chain::testing::{account, producer};
use deposits::status::deposits::DepositState;
use primitives::{Millis, Seq};

use crate::attribution::entry;
use crate::bench::{Bench, COIN};
use crate::deposit_answers::peer;
use crate::forwarding::{LIMIT, mine, pay, shop};
use crate::recycling::finish;

#[test]
#[should_panic(expected = "it takes the height of its sweep")]
fn a_swept_deposit_with_a_memo_keeps_its_height_after_a_deep_reorg() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.hand_over();
    finish(&mut bench);
    let (fork, deposit) = (bench.ledger.height(), bench.deposit(0, &account(1), COIN));
    mine(&mut bench, 2 * BURIED_DEPTH);
    bench.save(&[]);
    let before = entry(&bench, shop(), deposit).unwrap();

    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.mine(1);
    bench.save(&[]);

    let after = entry(&bench, shop(), deposit).unwrap();
    assert!(!before.is_provisional && matches!(after.state, DepositState::Kept { .. }));
    assert_eq!(after.mined_at, before.mined_at, "it takes the height of its sweep");
}

#[test]
#[should_panic(expected = "the other node knows nothing of it")]
fn no_node_denies_a_payment_that_another_has_shown_as_provisional() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay(&mut bench, 0, 1, COIN, LIMIT);
    bench.mine(1);

    let [shown, known] = [shop(), peer()].map(|node| entry(&bench, node, deposit.outpoint).is_some());
    assert!(known || !shown, "the other node knows nothing of it");
}

#[test]
#[should_panic(expected = "it is only saved again")]
fn a_withdrawal_stays_pending_at_a_node_whose_new_basalt_server_lacks_its_payout() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.save(&[100_000]);
    bench.run(Millis(3_000));
    let payout = |bench: &Bench, node| bench.nodes[&node].payouts().of(Seq::ZERO);
    let pending = payout(&bench, shop()).unwrap();

    bench.lagging.insert(shop());
    bench.run(Millis(3_000));

    assert_eq!(payout(&bench, peer()), Some(pending.clone()));
    assert_eq!(payout(&bench, shop()), Some(pending), "it is only saved again");
}

/// Seals Basalt's credits in blocks of release 0.1.0, which have no place for sightings.
fn save_as_the_first_release(bench: &mut Bench) {
    bench.grow(0);
    let (Bench { network, chain, .. }, owner) = (bench, producer(0));
    for _ in 0..chain::SAVED_DEPTH {
        let ticket = network.ticket(0, chain.tip_header().slot);
        let block = chain.build_block(ticket, owner.key(), &owner, &network.peg).unwrap();
        let body = chain::Body { extension: None, ..block.body };
        network.feed(chain, [&network.sign(chain::Header { body: body.digest(), ..block.header }, body)]);
    }
    network.seal_deep(chain);
}

#[test]
#[should_panic(expected = "a final entry has changed")]
fn a_final_deposit_that_every_node_of_the_first_release_has_forgotten_does_not_change_when_it_is_found() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay(&mut bench, 0, 1, 400_000, LIMIT);
    mine(&mut bench, 2 + BURIED_DEPTH);
    save_as_the_first_release(&mut bench);
    bench.restart_all(|_| store::MemoryStore::shared());
    bench.run(Millis(2_000));
    bench.save(&[]);
    let before = entry(&bench, shop(), deposit.outpoint).unwrap();

    let vault = bench.vault(0);
    assert!(bench.nodes.get_mut(&shop()).unwrap().watch(&bench.chain, &vault, deposit.terms()));
    crate::deposit_log::seal_offers(&mut bench, shop());
    bench.run(Millis(2_000));

    let after = entry(&bench, shop(), deposit.outpoint).unwrap();
    assert!(before.is_provisional || after.paid == before.paid, "a final entry has changed");
}

#[test]
#[should_panic(expected = "it names the block of the handover")]
fn a_deposit_with_a_memo_names_its_own_block_although_it_was_mined_ahead_of_the_handover_to_its_address() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let fork = bench.ledger.height();
    bench.hand_over();
    let deposit = bench.deposit(1, &account(1), 500_000);
    let payment = bench.ledger.transaction(&deposit.txid).unwrap().clone();

    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.mine_privately([payment]);
    let height = primitives::BasaltHeight(bench.ledger.height());
    bench.mine_slowly(2 * BURIED_DEPTH);
    bench.save(&[]);

    let shown = entry(&bench, shop(), deposit).unwrap().mined_at;
    assert!(shown.is_none_or(|it| it == height), "it names the block of the handover");
}
