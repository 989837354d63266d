//! What release 0.2.0 failed to store, and a later build must find out.

use bitcoin::TxOut;
use chain::BURIED_DEPTH;
use chain::testing::{account, device, producer};
use custody::Custody;
use deposits::status::deposits::DepositState;
use policy::tx::deposit::Deposit;
use primitives::{Epoch, Key, Millis, Sats};
use store::{MemoryStore, Store};

use crate::attribution::{feed_so_far, rival_of, send_undone_transactions, whole_feed};
use crate::bench::{Bench, COIN, devices, members, open_script};
use crate::deposit_answers::{peer, statuses, upgrade_the_shop};
use crate::deposit_log::{buy, customer, customers, pay_unasked, seal_offers};
use crate::deposits::spend_as_old_signers;
use crate::feed::pay_as;
use crate::forwarding::{mine, shop};
use crate::recycling::finish;

#[test]
fn the_upgrade_finds_a_theft_before_a_sweep_that_release_0_2_0_had_read() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.hand_over();
    finish(&mut bench);
    bench.unsweepable = Some(Epoch(0));
    let [stolen, waiting] = [1, 2].map(|owner| bench.deposit(0, &account(owner), 400_000));
    bench.mine(1);
    let loot = TxOut { value: Sats(300_000).into(), script_pubkey: open_script(0).to_p2wsh() };
    let by = bench.ledger.submit(spend_as_old_signers(&bench, &[stolen], vec![loot])).unwrap();
    bench.mine(BURIED_DEPTH);
    let said = |bench: &Bench| {
        [stolen, waiting]
            .map(|it| bench.nodes[&shop()].deposits().of_transaction(&bench.chain, it.txid).remove(0))
    };
    let right = said(&bench);
    assert!(matches!(right[0].state, DepositState::Stolen { by: thief, .. } if thief == by));

    upgrade_the_shop(&mut bench, &["deposits/lost"]);
    bench.run(Millis(5_000));
    assert_eq!(said(&bench), right);

    // Neither that store nor one that never lacked the theft is read again.
    for (node, key) in [(producer(3), shop()), (device(7), peer())] {
        let store = bench.stores[&key].clone();
        let restarted = Custody::open(bench.chain.genesis().clone(), store, vec![node]);
        assert!(restarted.deposits().reader(&bench.chain).is_some());
    }
}

/// That release kept the forward, but not the payment, which alone shows whose the deposit was.
#[test]
fn a_new_node_has_a_feed_although_no_server_has_a_payment_that_was_undone_under_release_0_2_0() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let (fork, deposit) = (bench.ledger.height(), pay_as(&mut bench, 7, 400_000));
    let rival = rival_of(&bench, deposit.outpoint);
    mine(&mut bench, 2 + BURIED_DEPTH);
    seal_offers(&mut bench, shop());
    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.mine_privately([rival]);
    bench.mine(1);
    bench.save(&[]);
    bench.keeps_stale_blocks = false;
    let txid = bitcoin::consensus::serialize(&deposit.outpoint.txid);
    bench.stores[&shop()].put("deposits/undone-transactions", txid, None);
    upgrade_the_shop(&mut bench, &[]);
    bench.restart(device(7), MemoryStore::shared());
    bench.run(Millis(5_000));
    let (feed, is_whole) = feed_so_far(&bench, shop());
    assert!(is_whole && !feed.is_empty());

    send_undone_transactions(&mut bench, shop(), peer());
    let truth = bench.nodes[&shop()].vouch_for(deposit.outpoint.txid);
    let lie = vec![policy::view::announcement::Announcement {
        deposit: Deposit { customer: Some(666), ..deposit },
        ..truth[0]
    }];
    let say = |bench: &mut Bench, keys: std::collections::BTreeSet<Key>, word: &Vec<_>| {
        for key in keys {
            bench.nodes.get_mut(&peer()).unwrap().hear_vouching(&bench.chain, key, word.clone());
        }
        bench.run(Millis(1_000));
    };
    // Nobody is believed while the transaction may still come.
    say(&mut bench, devices(8..15), &lie);
    assert!(
        bench.nodes.get_mut(&peer()).unwrap().do_without_transaction(&bench.chain, deposit.outpoint.txid)
    );
    for _ in 0..2 {
        say(&mut bench, &devices(11..15) | &members(0..4), &lie);
        say(&mut bench, devices(0..4), &truth);
        assert_eq!(feed_so_far(&bench, peer()), (vec![], false));
    }
    say(&mut bench, devices([4]), &truth);

    assert_eq!(whole_feed(&mut bench, peer()), feed);
}

#[test]
fn the_upgrade_watches_again_the_last_epoch_that_release_0_2_0_had_dropped() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    for numbers in [0..=99, 100..=199] {
        buy(&mut bench, customers(numbers));
        bench.save(&[]);
    }
    bench.run(Millis(2_000));
    let disk = MemoryStore::shared();
    for (table, key, mut value) in bench.stores[&shop()].rows() {
        // That row ends with the oldest epoch that is still watched.
        if table == "deposits/watch-progress" {
            *value.last_chunk_mut().unwrap() = 1u32.to_le_bytes();
        }
        disk.put(table, key, Some(value).filter(|_| !table.starts_with("deposits/address-")));
    }
    bench.restart(producer(3), disk);
    let missed = pay_unasked(&mut bench, 0, customer(7));
    bench.mine(1);
    let is_watched =
        |bench: &Bench, deposit| statuses(bench, deposit).iter().any(|it| it.announcement.is_some());
    assert!(!is_watched(&bench, &missed));

    upgrade_the_shop(&mut bench, &[]);
    bench.run(Millis(2_000));
    let later = pay_unasked(&mut bench, 0, customer(150));
    bench.mine(1);

    assert!(is_watched(&bench, &missed) && is_watched(&bench, &later));
}
