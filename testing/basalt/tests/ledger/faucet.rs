//! The faucet under the load of a run.

use basalt::faucet::{Faucet, InsufficientFunds, endowment};
use basalt::{Ledger, Rate, Rules};
use bitcoin::Txid;

use crate::kit::{COIN, mined, output};

fn pay(faucet: &mut Faucet, ledger: &mut Ledger, sats: u64) -> Txid {
    let tx = faucet.pay(ledger, &[output(sats)], None).unwrap();
    assert_eq!(tx.output[0], output(sats));
    ledger.submit(tx).unwrap()
}

#[test]
fn thousands_of_payments_wait_side_by_side_and_all_survive_a_reorg() {
    let (mut faucet, mut ledger) = (Faucet::default(), Ledger::new(Rules::default(), endowment()));
    let mut paid = Vec::new();
    for _ in 0..2 {
        paid.extend((0..3000).map(|_| pay(&mut faucet, &mut ledger, COIN)));
        assert_eq!(mined(&ledger.mine()).len(), 3000);
    }
    ledger.reorg(2).unwrap();
    ledger.mine();
    assert!(paid.iter().all(|txid| ledger.locate(txid).is_some()));
}

#[test]
fn a_payment_does_not_wait_behind_one_that_the_market_has_left_behind() {
    let (mut faucet, mut ledger) =
        (Faucet::default(), Ledger::new(Rules::default(), endowment()[..2].to_vec()));
    pay(&mut faucet, &mut ledger, COIN);
    ledger.set_market_rate(Rate::from_sat_per_vb(50));
    let later = [(); 4].map(|()| pay(&mut faucet, &mut ledger, COIN));
    assert_eq!(mined(&ledger.mine()), later);
}

#[test]
fn a_large_payment_joins_coins_and_one_too_large_is_refused() {
    let (mut faucet, mut ledger) = (Faucet::default(), Ledger::new(Rules::default(), endowment()));
    assert_eq!(faucet.pay(&ledger, &[output(20_000_000 * COIN)], None), Err(InsufficientFunds));
    pay(&mut faucet, &mut ledger, 35_000 * COIN);
}

#[test]
fn it_pays_again_a_block_after_the_market_has_left_a_payment_behind_on_every_coin() {
    let (mut faucet, mut ledger) = (Faucet::default(), Ledger::new(Rules::default(), endowment()));
    for market in [50, 60, 70] {
        (0..1_100).for_each(|_| _ = pay(&mut faucet, &mut ledger, COIN));
        ledger.set_market_rate(Rate::from_sat_per_vb(market));
        assert_eq!(faucet.pay(&ledger, &[output(COIN)], None), Err(InsufficientFunds));

        ledger.submit(faucet.split_spare(&ledger).unwrap()).unwrap();
        assert_eq!(faucet.split_spare(&ledger), None);
        ledger.mine();
        let later = pay(&mut faucet, &mut ledger, 200 * COIN);
        assert_eq!(mined(&ledger.mine()), [later]);
    }
}

/// Bitcoin Core does the same, so whoever uses the faucet must be ready to pay again.
#[test]
fn a_reorg_that_undoes_a_split_drops_all_payments_from_it_that_do_not_fit_in_one_cluster() {
    let (mut faucet, mut ledger) = (Faucet::default(), Ledger::new(Rules::default(), endowment()));
    (0..1_100).for_each(|_| _ = pay(&mut faucet, &mut ledger, COIN));
    ledger.set_market_rate(Rate::from_sat_per_vb(50));
    assert_eq!(faucet.pay(&ledger, &[output(COIN)], None), Err(InsufficientFunds));
    ledger.submit(faucet.split_spare(&ledger).unwrap()).unwrap();
    ledger.mine();
    let mut paid = Vec::from_iter((0..86).map(|_| pay(&mut faucet, &mut ledger, COIN)));
    ledger.mine();
    paid.extend((0..309).map(|_| pay(&mut faucet, &mut ledger, COIN)));

    ledger.reorg(2).unwrap();

    let kept = paid.iter().filter(|txid| ledger.mempool().get(txid).is_some()).count();
    assert_eq!((kept, paid.len() - kept), (ledger.rules().max_cluster_transactions - 1, 23 + 309));
}

#[test]
fn the_largest_payment_is_not_put_behind_others_with_which_it_would_be_refused() {
    let (mut faucet, mut ledger) =
        (Faucet::default(), Ledger::new(Rules::default(), endowment()[..1].to_vec()));
    let largest = [basalt::filler::padding(99_850)];
    (0..20).for_each(|_| _ = pay(&mut faucet, &mut ledger, COIN));
    assert_eq!(faucet.pay(&ledger, &largest, None), Err(InsufficientFunds));
    ledger.mine();
    ledger.submit(faucet.pay(&ledger, &largest, None).unwrap()).unwrap();
}
