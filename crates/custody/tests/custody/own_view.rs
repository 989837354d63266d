//! Nodes may differ about what only one has seen on Basalt, and never about what either calls final.

use chain::BURIED_DEPTH;
use primitives::{Millis, Seq};

use crate::attribution::entry;
use crate::bench::{Bench, COIN};
use crate::connectors::lasting;
use crate::deposit_answers::peer;
use crate::deposit_log::seal_offers;
use crate::forwarding::{LIMIT, mine, pay, shop};

/// A node that has not heard of an address cannot tell its payment from any other.
#[test]
fn a_node_lacks_a_payment_only_while_the_others_call_it_provisional() {
    for mut bench in [Bench::with_connector(&[COIN; 5]), lasting()] {
        let deposit = pay(&mut bench, 0, 1, COIN, LIMIT).outpoint;
        let said = |bench: &Bench| [shop(), peer()].map(|node| entry(bench, node, deposit));
        bench.mine(1);
        assert!(matches!(said(&bench), [Some(shown), None] if shown.is_provisional));

        for _ in 0..2 + BURIED_DEPTH {
            mine(&mut bench, 1);
            bench.save(&[]);
            let [here, there] = said(&bench);
            assert!(here == there || here.iter().chain(&there).all(|it| it.is_provisional));
        }

        seal_offers(&mut bench, shop());
        let [here, there] = said(&bench);
        assert!(here == there && !here.unwrap().is_provisional);
    }
}

/// The node cannot tell this from a payout that every mempool has lost.
#[test]
fn a_withdrawal_is_only_saved_again_while_its_nodes_server_lacks_the_payout_and_is_paid_once() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.save(&[100_000]);
    bench.run(Millis(3_000));
    let said = |bench: &Bench| [shop(), peer()].map(|node| bench.nodes[&node].payouts().of(Seq::ZERO));
    let [pending, _] = said(&bench);

    bench.lagging.insert(shop());
    bench.run(Millis(3_000));
    assert_eq!(said(&bench), [None, pending.clone()]);

    bench.mine_slowly(2);
    let [here, there] = said(&bench);
    assert!(
        here == there && here.is_some_and(|it| it.mined_at.is_some() && it.txid == pending.unwrap().txid)
    );
    assert_eq!(bench.paid(), bench.requested);
}

/// The node could send the payout to its server again, if it kept the witnesses.
#[test]
#[should_panic(expected = "it is only saved again")]
fn a_pending_withdrawal_stays_so_while_its_nodes_server_lacks_the_payout() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.save(&[100_000]);
    bench.run(Millis(3_000));
    assert!(bench.nodes[&shop()].payouts().of(Seq::ZERO).is_some());

    bench.lagging.insert(shop());
    bench.run(Millis(3_000));

    assert!(bench.nodes[&shop()].payouts().of(Seq::ZERO).is_some(), "it is only saved again");
}
