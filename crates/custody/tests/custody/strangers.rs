//! What strangers do with their own coins is nothing to the books, and no coin of the vault escapes them.

use std::sync::Arc;

use bitcoin::key::{Secp256k1, XOnlyPublicKey};
use bitcoin::taproot::{LeafVersion, TaprootBuilder};
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness, absolute, transaction};
use books::basalt as wire;
use books::ledger::Books;
use books::records::Balance;
use chain::Request;
use chain::testing::account;
use cosign::protocol::context::Action;
use custody::{Custody, Event};
use deposits::records::Uncredited;
use deposits::status::deposits::DepositState;
use primitives::{BasaltHeight, Millis, Sats};
use store::MemoryStore;

use crate::bench::{Bench, COIN, members, open_script};
use crate::deposits::{amend_to_the_second_rules, credited};
use crate::recycling::finish;

/// Somebody's own Taproot address, and the witness that spends from it.
pub(crate) fn wallet(owner: usize) -> (ScriptBuf, Witness) {
    let (leaf, key) = (open_script(owner), XOnlyPublicKey::from_slice(&account(owner).key().0).unwrap());
    let tree = TaprootBuilder::new().add_leaf(0, leaf.clone()).unwrap();
    let tree = tree.finalize(&Secp256k1::new(), key).unwrap();
    let proof = tree.control_block(&(leaf.clone(), LeafVersion::TapScript)).unwrap().serialize();
    (ScriptBuf::new_p2tr_tweaked(tree.output_key()), Witness::from_slice(&[leaf.into_bytes(), proof]))
}

pub(crate) fn output(script: &ScriptBuf, sats: u64) -> TxOut {
    TxOut { value: Amount::from_sat(sats), script_pubkey: script.clone() }
}

pub(crate) fn memo(amounts: &[(usize, u64)]) -> TxOut {
    let amounts = Vec::from_iter(amounts.iter().map(|&(owner, sats)| (account(owner).key(), Sats(sats))));
    output(&chain::deposit_memo(&amounts), 0)
}

/// Spends coins of `owner` into one output, as a sweep does, and mines that.
fn merge(bench: &mut Bench, owner: usize, coins: &[OutPoint], into: TxOut) -> OutPoint {
    let witness = wallet(owner).1;
    let spend = |&previous_output| TxIn { previous_output, witness: witness.clone(), ..TxIn::default() };
    let (version, lock_time) = (transaction::Version::TWO, absolute::LockTime::ZERO);
    let tx = Transaction { version, lock_time, input: coins.iter().map(spend).collect(), output: vec![into] };
    let txid = bench.ledger.submit(tx).unwrap();
    bench.mine(1);
    assert!(bench.ledger.locate(&txid).is_some());
    OutPoint::new(txid, 0)
}

/// The size of a snapshot of the books, on a chain without handovers.
fn snapshot_bytes(bench: &Bench) -> usize {
    let genesis = &bench.network.genesis;
    let block = |height| (&**bench.ledger.block_at(height).unwrap()).into();
    let mut books = Books::open(genesis, &block(0)).unwrap();
    for block in (1..=bench.ledger.height()).map(block) {
        books
            .connect_block(
                &custody::testing::assume_checked(block.clone()),
                &books.rescan_for(genesis, &block),
            )
            .unwrap();
    }
    borsh::object_length(&books).unwrap()
}

#[test]
fn a_memo_does_not_follow_a_coin_that_its_recipient_pays_to_the_reserve() {
    let mut bench = Bench::new(&[COIN; 5]);
    let before = bench.balance().reserve;
    let wages = bench.send(&[output(&wallet(8).0, COIN + 10_000), memo(&[(9, COIN)])]);
    let top_up = bench.vault(0).output(Sats(COIN));
    merge(&mut bench, 8, &[wages], top_up);
    bench.mine(6);
    assert_eq!(credited(&bench), [0; 0]);
    assert_eq!(bench.balance().reserve, before + Sats(COIN));
}

#[test]
fn memos_piled_on_a_strangers_coin_take_no_room_in_the_books() {
    let (mut bench, own) = (Bench::new(&[COIN; 5]), wallet(9).0);
    let deposits = (0..100).map(|_| bench.send(&[output(&own, 100_000), memo(&[(9, 100_000)])]));
    let mut coins: Vec<_> = deposits.collect();
    bench.mine(1);
    for turn in 1..10 {
        coins = vec![merge(&mut bench, 9, &coins, output(&own, (100 - turn) * 100_000))];
    }
    let mut quiet = Bench::new(&[COIN; 5]);
    quiet.mine(bench.ledger.height());
    assert_eq!(snapshot_bytes(&bench), snapshot_bytes(&quiet));
}

#[test]
fn a_withdrawal_to_a_past_present_or_future_address_of_the_vault_is_swept() {
    // The same blocks elect the same sets, so a rehearsal tells the future.
    let mut rehearsal = Bench::new(&[COIN; 5]);
    (0..3).for_each(|_| rehearsal.elect());
    let mut bench = Bench::new(&[COIN; 5]);
    bench.hand_over();
    let before = bench.balance().reserve;
    for epoch in 0..4 {
        let script = rehearsal.vault(epoch).script_pubkey().to_owned();
        let request = Request::withdraw(bench.network.id(), &account(0), epoch as u64, script, Sats(COIN));
        bench.chain.submit(request).unwrap();
    }
    bench.save(&[]);
    bench.mine(1);
    // The baton skips epoch 2.
    bench.elect();
    bench.hand_over();
    finish(&mut bench);

    assert_eq!((bench.vault(3), bench.witness().basalt().baton().unwrap().paid.0), (rehearsal.vault(3), 4));
    assert_eq!((0..3).flat_map(|epoch| bench.coins_at(epoch)).count(), 0);
    let balance = bench.balance();
    assert_eq!(balance.held.0, bench.held());
    assert!(balance.reserve > before + Sats(4 * COIN - COIN / 100));
}

#[test]
fn a_handover_to_an_address_that_nobody_has_paid_fetches_no_block_again() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.mine(30);
    bench.fetched.clear();

    bench.hand_over();

    assert_eq!(bench.witness().addresses().home().map(vault::Vault::epoch), Some(primitives::Epoch(1)));
    assert!(bench.fetched.iter().all(|&height| height == bench.ledger.height()), "{:?}", bench.fetched);
}

#[test]
fn a_rescan_that_is_sent_a_block_of_another_branch_starts_again() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.down = members(0..4);
    bench.elect();
    bench.mine(1);
    let mut other_branch = bench.ledger.clone();
    other_branch.mine();
    bench.deposit(1, &account(1), COIN);
    let paid_at = bench.ledger.height() + 1;
    bench.mine(2);
    bench.down.clear();
    bench.run(Millis(6_000));
    bench.mine(10);

    let mut node = Custody::open(bench.network.genesis.clone(), MemoryStore::shared(), Vec::new());
    let (mut events, mut times_asked) = (vec![Event::Tick], 0);
    while let Some(event) = events.pop() {
        for action in custody::testing::tell(&mut node, &bench.chain, None, event) {
            let Action::Basalt(wire::Request::Block { height, .. }) = action else { continue };
            times_asked += u32::from(height.0 == paid_at);
            let ledger = if (height.0, times_asked) == (paid_at, 2) { &other_branch } else { &bench.ledger };
            events.extend(ledger.block_at(height.0).map(|block| {
                let (block, tip) = (Arc::new((&**block).into()), BasaltHeight(ledger.height()));
                Event::Basalt(wire::Reply::Block(wire::Fetched::Block { block, tip, tip_hash: ledger.tip() }))
            }));
        }
    }
    assert_eq!((times_asked, node.basalt().credits()), (3, 1));
}

/// Nothing says whose it is, and a top-up looks just the same. A memo that names too much counts as none before version 4.
#[test]
fn a_payment_to_the_vault_without_a_valid_memo_goes_whole_to_the_reserve_and_is_shown_as_lost() {
    let for_two = Some(memo(&[(1, COIN), (2, COIN)]));
    for (memo, why) in [(None, Uncredited::NoMemo), (for_two, Uncredited::MemoTooLarge)] {
        let mut bench = Bench::new(&[COIN; 5]);
        amend_to_the_second_rules(&mut bench);
        bench.mine_slowly(2);
        let (before, paid) = (bench.balance(), Sats(2 * COIN - 200));
        let txid = bench.send(&Vec::from_iter([bench.vault(1).output(paid)].into_iter().chain(memo))).txid;
        bench.mine(chain::BURIED_DEPTH);

        assert_eq!(
            bench.balance(),
            Balance { held: before.held + paid, reserve: before.reserve + paid, ..before }
        );
        let shown = bench.witness().deposits().of_transaction(&bench.chain, txid);
        assert!(
            !shown.is_empty() && shown.iter().all(|it| it.state == DepositState::Uncredited(why)),
            "{shown:?}"
        );
    }
}
