//! A deposit is credited when its coin and the baton stand at the same address, and that is buried.

use bitcoin::script::PushBytesBuf;
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxOut};
use books::alarm::Alarm;
use chain::Peg;
use chain::testing::Kept;
use chain::testing::{account, device, producer};
use custody::Awaits;
use primitives::{BasaltHeight, Millis, Sats};
use store::Store;
use vault::{Seat, Tier};

use crate::attribution::{entry, send_undone_transactions};
use crate::bench::{Bench, COIN, members};
use crate::deposit_answers::{peer, wipe_the_shop};
use crate::forwarding::shop;
use crate::recycling::finish;
use crate::strangers::{memo, output, wallet};

const ORDERS: [[usize; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

pub(crate) fn credited(bench: &Bench) -> Vec<u64> {
    (0..).map_while(|number| bench.witness().peg().credit(number)).map(|credit| credit.amount.0).collect()
}

fn credited_to(bench: &Bench, owner: usize) -> Vec<u64> {
    let credits = (0..).map_while(|number| bench.witness().peg().credit(number));
    credits.filter(|credit| credit.account == account(owner).key()).map(|credit| credit.amount.0).collect()
}

/// A vault whose first address is retired and empty.
fn recycled() -> Bench {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.elect();
    finish(&mut bench);
    bench
}

/// The whole first signer set turns thief, and spends `coins` as it likes.
pub(crate) fn spend_as_old_signers(bench: &Bench, coins: &[OutPoint], outputs: Vec<TxOut>) -> Transaction {
    let vault = bench.vault(0);
    let leaf = vault.leaf(Tier::Normal);
    sign_as_old_signers(bench, vault::testing::spend(leaf, coins.iter().copied(), outputs))
}

pub(crate) fn sign_as_old_signers(bench: &Bench, mut tx: Transaction) -> Transaction {
    let vault = bench.vault(0);
    let leaf = vault.leaf(Tier::Normal);
    let coins = tx.input.iter().map(|input| bench.ledger.coin(&input.previous_output).unwrap());
    let spent: Vec<_> = coins.map(|coin| coin.output.clone()).collect();
    let sighashes = leaf.sighashes(&tx, &spent).unwrap();
    for (input, sighash) in tx.input.iter_mut().zip(sighashes) {
        let sign = |seat| match seat {
            Seat::Device(number) => Some(device(number.into()).sign(&sighash)),
            Seat::Member(rank) => Some(producer(rank.into()).sign(&sighash)),
        };
        input.witness = leaf.witness(&leaf.smallest_quorum(vault.signers().seats()).unwrap(), sign).unwrap();
    }
    tx
}

#[test]
fn a_deposit_is_credited_less_its_fee_at_six_confirmations() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.deposit(0, &account(1), 300_000);
    bench.deposit(0, &account(1), 5_000);
    bench.mine(5);
    assert_eq!(credited(&bench), [0; 0]);
    bench.mine(1);
    assert_eq!(credited(&bench), [295_000]);
}

#[test]
fn a_deposit_is_credited_in_every_order_of_its_outputs() {
    let mut bench = Bench::new(&[COIN; 5]);
    let outputs = [bench.vault(0).output(Sats(300_000)), memo(&[(1, 300_000)]), output(&wallet(8).0, 70_000)];
    for order in ORDERS {
        bench.send(&order.map(|place| outputs[place].clone()));
    }
    bench.mine(6);
    assert_eq!(credited(&bench), [295_000; 6]);
}

#[test]
fn a_deposit_for_two_accounts_credits_each_its_own_amount_in_every_order_of_its_outputs() {
    let mut bench = Bench::new(&[COIN; 5]);
    let outputs = [bench.vault(0).output(Sats(500_000)), memo(&[(1, 300_000)]), memo(&[(2, 200_000)])];
    for order in ORDERS {
        bench.send(&order.map(|place| outputs[place].clone()));
    }
    bench.mine(6);
    assert_eq!([1, 2].map(|owner| credited_to(&bench, owner)), [[295_000; 6], [195_000; 6]]);
}

#[test]
fn an_account_that_is_named_twice_pays_one_fee_and_what_no_account_gets_goes_to_the_reserve() {
    let mut bench = Bench::new(&[COIN; 5]);
    let reserve = |bench: &Bench| bench.balance().reserve;
    let before = reserve(&bench);
    bench.send(&[bench.vault(0).output(Sats(500_000)), memo(&[(1, 300_000), (2, 4_000), (1, 100_000)])]);
    bench.mine(6);
    assert_eq!((credited(&bench), reserve(&bench)), (vec![395_000], before + Sats(105_000)));
}

#[test]
fn a_memo_is_backed_by_the_largest_output_to_the_vault_alone() {
    let mut bench = Bench::new(&[COIN; 5]);
    let [small, large] = [200_000, 300_000].map(|sats| bench.vault(0).output(Sats(sats)));
    let change = output(&wallet(8).0, COIN);
    for amounts in [[(1, 200_000), (2, 100_001)], [(1, u64::MAX), (2, 100_000)], [(3, 200_000), (4, 100_000)]]
    {
        bench.send(&[small.clone(), large.clone(), memo(&amounts), change.clone()]);
        bench.send(&[change.clone(), memo(&amounts), large.clone(), small.clone()]);
    }
    bench.mine(6);
    let credits = [1, 2, 3, 4].map(|owner| credited_to(&bench, owner));
    assert_eq!(credits, [vec![], vec![], vec![195_000; 2], vec![95_000; 2]]);
}

#[test]
fn of_two_equal_outputs_the_one_at_the_later_address_backs_the_memo() {
    let mut bench = recycled();
    bench.down = members(0..4);
    let [old, new] = [0, 1].map(|epoch| bench.vault(epoch).output(Sats(300_000)));
    bench.send(&[old.clone(), new.clone(), memo(&[(1, 300_000)])]);
    bench.send(&[new, old, memo(&[(1, 300_000)])]);
    bench.mine(6);
    assert_eq!(credited(&bench).len(), 2);
}

#[test]
fn basalt_relays_a_memo_for_two_thousand_accounts_and_each_is_credited() {
    let mut bench = Bench::new(&[COIN; 5]);
    let amounts = Vec::from_iter((0..2_000).map(|owner| (owner, 20_000)));
    bench.send(&[bench.vault(0).output(Sats(2_000 * 20_000)), memo(&amounts)]);
    bench.mine(6);
    assert_eq!(credited(&bench), [15_000; 2_000]);
}

#[test]
fn a_late_deposit_is_credited_only_when_its_sweep_is_buried() {
    let mut bench = recycled();
    bench.down = members(0..4);
    let credit = 300_000 - bench.deposit_fee().0;
    bench.deposit(0, &account(1), 300_000);
    bench.mine(10);
    assert_eq!(credited(&bench), [0; 0]);
    assert_eq!(bench.balance().uncredited, Sats(credit));

    bench.down.clear();
    finish(&mut bench);
    bench.mine(4);
    assert_eq!(credited(&bench), [0; 0]);
    bench.mine(1);
    assert_eq!(credited(&bench), [credit]);
}

#[test]
fn a_late_deposit_that_the_old_signers_take_back_is_never_credited() {
    let mut bench = recycled();
    bench.down = members(0..4);
    let coin = bench.deposit(0, &account(1), COIN);
    bench.mine(1);
    let own = vault::testing::Keyring::new(primitives::Epoch(9), &[1], primitives::BasaltHeight(9));
    let theft = spend_as_old_signers(&bench, &[coin], vec![own.vault().output(Sats(COIN - 10_000))]);
    bench.ledger.submit(theft).unwrap();
    bench.mine(10);

    assert_eq!(credited(&bench), [0; 0]);
    assert_eq!(bench.balance().shortfall, Sats::ZERO);
}

#[test]
fn a_late_deposit_that_the_old_signers_burn_as_a_fee_is_not_credited() {
    let mut bench = recycled();
    bench.down = members(0..4);
    let coin = bench.deposit(0, &account(1), COIN);
    bench.mine(1);
    let arrives = bench.vault(1).output(Sats(1_000));
    bench.ledger.submit(spend_as_old_signers(&bench, &[coin], vec![arrives])).unwrap();
    bench.mine(6);
    assert_eq!(credited(&bench), [0; 0]);
}

#[test]
fn late_deposits_pay_the_posted_fee_and_no_more_when_their_sweep_costs_more() {
    let mut bench = Bench::with(&[100 * COIN; 2], 10 * COIN, chain::Params::default());
    bench.elect();
    finish(&mut bench);
    // All of them pay the old deposit fee, which does not cover their sweep.
    let posted = bench.deposit_fee().0;
    bench.set_market(100);
    bench.deposit(0, &account(1), 10 * COIN);
    for _ in 0..70 {
        bench.deposit(0, &account(9), 80_000);
    }
    bench.mine(1);
    finish(&mut bench);
    bench.mine(7);

    let credits = credited(&bench);
    let paid = [10 * COIN - credits.iter().max().unwrap(), 80_000 - credits.iter().min().unwrap()];
    assert_eq!((credits.len(), paid), (71, [posted; 2]));
}

#[test]
fn a_look_alike_baton_is_only_a_coin() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.save(&[50_000; 3]);
    let mut forged = bench.signed[0].output.clone();
    bench.mine(1);
    let baton = *bench.witness().basalt().baton().unwrap();
    forged[0].value = Amount::from_sat(7 * COIN);
    let look_alike = bench.send(&forged);
    bench.mine(1);
    assert_eq!((bench.witness().basalt().baton(), bench.witness().alarm()), (Some(&baton), None));
    assert!(bench.witness().addresses().coins(&bench.vault(0)).any(|(coin, _)| coin == look_alike));

    bench.save(&[60_000]);
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_deep_reorg_that_undoes_no_credit_costs_only_time() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.deposit(0, &account(1), 300_000);
    bench.mine(7);
    bench.save(&[50_000]);
    bench.mine(40);
    bench.ledger.reorg(40).unwrap();
    bench.run(Millis(200));
    bench.save(&[60_000]);
    finish(&mut bench);
    assert_eq!(bench.witness().alarm(), None);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_deposit_is_listed_although_a_reorg_mines_it_higher_between_two_pages() {
    let mut bench = Bench::new(&[COIN; 5]);
    let [older, newer] = [300_000, 400_000].map(|sats| {
        let deposit = bench.deposit(0, &account(1), sats);
        bench.mine(1);
        deposit
    });
    let page = |bench: &Bench, from: Option<u64>, limit| {
        let (rows, next) = bench.witness().deposits().of_account(&bench.chain, account(1).key(), from, limit);
        (Vec::from_iter(rows.iter().map(|it| it.outpoint)), next)
    };
    let (first, next) = page(&bench, None, 1);
    assert!(first == [newer] && page(&bench, next, 10).0 == [older]);

    bench.ledger.reorg(2).unwrap();
    bench.mine(2);
    assert!(page(&bench, None, 10).0.contains(&older));
    assert!(page(&bench, next, 10).0.contains(&older), "the list has missed a deposit");
}

#[test]
fn a_reorg_that_undoes_a_credited_deposit_stops_the_signing_even_after_a_restart() {
    let mut bench = Bench::new(&[COIN; 5]);
    let deposit = bench.deposit(0, &account(1), 300_000);
    bench.mine(8);
    bench.save(&[]);
    bench.record(&[50_000]);
    bench.ledger.reorg(8).unwrap();
    bench.mine(1);
    assert_eq!(bench.witness().alarm(), Some(&Alarm::CreditUndone { deposit }));

    bench.restart_all(|disk| {
        disk.sync().unwrap();
        disk.after_crash()
    });
    // A seal that was under way arrives, and the producers rewind the log. The vault is whole, but no operator has acted.
    bench.network.seal_deep(&mut bench.chain);
    bench.mine(8);
    bench.record(&[]);
    bench.run(Millis(6_000));
    assert_eq!(bench.witness().recovery().map(|it| it.awaits), Some(Awaits::Operator));
    assert!(bench.proposals.is_empty());

    // Nothing else held the withdrawal up.
    for node in bench.nodes.values_mut() {
        node.accept_loss(Sats::MAX, &bench.chain);
    }
    finish(&mut bench);
    assert_eq!(bench.paid(), bench.requested);
}

/// The seal here is forced, as if every operator had been misled. Account 0 then withdraws more than Basalt ever showed as owed.
#[test]
fn a_sealed_rewind_pays_nobody_until_the_lost_deposit_is_covered() {
    let mut bench = Bench::new(&[COIN; 5]);
    let reserve = bench.balance().reserve;
    let deposit = bench.deposit(0, &account(0), 3 * COIN);
    let rival = basalt::faucet::double_spend(
        &bench.ledger.mempool().entries().find(|it| it.txid == deposit.txid).unwrap().tx,
    );
    bench.mine(8);
    bench.save(&[]);
    bench.ledger.reorg(8).unwrap();
    bench.ledger.mine_privately([rival]);
    bench.mine(1);
    bench.save(&[7 * COIN]);
    bench.save(&[50_000]);
    bench.run(Millis(6_000));
    let advance = bench.chain.advanced();
    assert_eq!((bench.witness().alarm(), bench.balance().shortfall + reserve), (None, advance));
    assert!(bench.proposals.is_empty());

    bench.send(&[bench.vault(0).output(advance)]);
    bench.mine(6);
    finish(&mut bench);
    assert_eq!(bench.paid(), bench.requested);
    assert_eq!(bench.balance().owed, bench.chain.account(account(0).key()).balance);
}

#[test]
fn a_deposit_that_a_reorg_puts_behind_the_handover_is_no_loss_once_it_is_buried() {
    let mut bench = Bench::new(&[COIN; 5]);
    let deposit = bench.deposit(0, &account(1), COIN / 5);
    let tx = (*bench.ledger.mempool().entries().find(|it| it.txid == deposit.txid).unwrap().tx).clone();
    bench.mine(8);
    bench.save(&[]);
    let balance = bench.chain.account(account(1).key()).balance;
    bench.elect();
    bench.run(Millis(200));
    let handover = (*bench.signed[0]).clone();
    bench.ledger.reorg(8).unwrap();
    bench.ledger.mine_privately([handover]);
    bench.ledger.mine_privately([tx]);
    bench.mine(4);
    bench.record(&[]);
    bench.run(Millis(200));
    let awaits = |bench: &Bench| bench.witness().recovery().map(|it| it.awaits);
    assert_eq!(
        (awaits(&bench), bench.witness().reserve().loss(&bench.chain)),
        (Some(Awaits::TopUp), bench.chain.advanced())
    );
    bench.mine(1);
    assert_eq!(awaits(&bench), Some(Awaits::Operator));

    bench.save(&[50_000]);
    for _ in 0..12 {
        bench.mine_slowly(1);
        bench.record(&[]);
        assert_eq!(bench.balance().shortfall, Sats::ZERO);
    }
    assert_eq!((bench.paid(), credited(&bench).len()), (bench.requested.clone(), 1));
    // The deposit fee has fallen meanwhile.
    assert_eq!(bench.chain.account(account(1).key()).balance, balance.max(Sats(credited(&bench)[0])));
}

/// Retired keys can show a node that is catching up a seal of any block at all.
#[test]
fn nothing_is_signed_on_a_sealed_chain_with_a_credit_that_basalt_does_not_show() {
    let mut bench = Bench::new(&[COIN; 5]);
    // It is dated ahead, so that Basalt never contradicts it.
    let invented = chain::testing::FixedPeg::at(1_000).deposit(account(9).key(), Sats(COIN));
    let requests = vec![bench.network.withdrawal(9, 0, Sats(COIN / 2))];
    let body = chain::Body { credits: vec![invented], requests, ..chain::Body::default() };
    let block = bench.network.block(&bench.chain.tip_header(), 0, body);
    bench.network.feed(&mut bench.chain, [&block]);
    bench.chain.add_seal(bench.network.seal(&bench.chain, block.id())).unwrap();

    bench.run(Millis(5_000));

    assert_eq!(bench.chain.recorded_at(bench.chain.sealed()).kept(), Some(primitives::Seq(1)));
    assert_eq!(bench.ledger.mempool().entries().len(), 0);
}

/// Both layers amend the rules, and a seal brings that into force. No payout has posted it yet.
pub(crate) fn amend_to_the_second_rules(bench: &mut Bench) {
    amend_the_rules(bench, chain::Rules::SECOND);
}

pub(crate) fn amend_the_rules(bench: &mut Bench, rules: chain::Rules) {
    amend(bench, chain::Amended::Rules(rules.version()));
}

pub(crate) fn amend(bench: &mut Bench, change: chain::Amended) {
    let amendment = chain::Amendment {
        number: 1,
        last_height: primitives::Height::MAX,
        devices: 11,
        weight_percent: 50,
        change,
    };
    // It then comes into force well after a handover, which would post it on its way.
    bench.grow(5);
    for signer in (0..15).map(device).chain((0..4).map(producer)) {
        bench.chain.submit(bench.chain.sign_amendment(&signer, amendment).unwrap()).unwrap();
    }
    bench.elect();
    finish(bench);
    bench.grow(6);
    bench.network.seal_deep(&mut bench.chain);
}

/// Pays the second set these outputs beside `memo`, and returns what that adds to the credits, with the deposit fees.
fn shares_of(bench: &mut Bench, paid: &[u64], memo: TxOut) -> Vec<u64> {
    let (before, fee) = (credited(bench).len(), bench.deposit_fee().0);
    bench.send(&Vec::from_iter(paid.iter().map(|&sats| bench.vault(1).output(Sats(sats))).chain([memo])));
    bench.mine(chain::BURIED_DEPTH);
    credited(bench).into_iter().skip(before).map(|credit| credit + fee).collect()
}

#[test]
fn under_the_fourth_rules_a_payment_that_is_short_of_its_memo_is_shared_in_proportion() {
    let mut bench = Bench::new(&[COIN; 5]);
    amend_the_rules(&mut bench, chain::Rules::FOURTH);
    bench.mine_slowly(2);

    for (paid, named, shares) in [
        (4 * COIN - 201, [COIN, 3 * COIN], [COIN - 51, 3 * COIN - 151]),
        (COIN, [u64::MAX, u64::MAX], [COIN / 2, COIN / 2]),
        (5 * COIN, [COIN, 3 * COIN], [COIN, 3 * COIN]),
    ] {
        let fee = bench.deposit_fee().0;
        shares_of(&mut bench, &[paid], memo(&[(1, named[0]), (2, named[1])]));

        let newest = [1, 2].map(|owner| credited_to(&bench, owner).last().map(|credit| credit + fee));
        assert_eq!(newest, shares.map(Some), "the reserve keeps a payment of {paid}");
    }
    let listed = bench.witness().deposits().of_account(&bench.chain, account(1).key(), None, 10).0;
    assert_eq!(listed.iter().filter_map(|it| it.paid).sum::<Sats>(), Sats(5 * COIN / 2 - 51));
}

#[test]
fn under_the_second_rules_a_memo_for_one_account_credits_all_that_was_paid() {
    let mut bench = Bench::new(&[COIN; 5]);
    amend_to_the_second_rules(&mut bench);
    bench.mine_slowly(2);
    let sole = || memo(&[(1, COIN)]);
    let (script, text) = (sole().script_pubkey, sole().script_pubkey.to_hex_string());

    for paid in [&[COIN - 200][..], &[2 * COIN], &[COIN / 4, COIN / 2]] {
        assert_eq!(shares_of(&mut bench, paid, sole()), paid);
    }
    for data in [script.as_bytes(), text.as_bytes(), &text.as_bytes()[4..]] {
        let wrapped = ScriptBuf::new_op_return(PushBytesBuf::try_from(data.to_vec()).unwrap());
        assert_eq!(shares_of(&mut bench, &[COIN], output(&wrapped, 0)), [COIN]);
    }
    assert_eq!(shares_of(&mut bench, &[COIN], memo(&[(1, COIN), (1, COIN)])), [COIN]);
    assert_eq!(credited_to(&bench, 1), credited(&bench));
    let listed = bench.witness().deposits().of_account(&bench.chain, account(1).key(), None, 10).0;
    assert_eq!(listed.iter().filter_map(|it| it.paid).sum::<Sats>(), Sats(31 * COIN / 4 - 200));

    let shared = || memo(&[(1, COIN), (2, COIN)]);
    assert_eq!(shares_of(&mut bench, &[2 * COIN - 200], shared()), [0; 0]);
    assert_eq!(shares_of(&mut bench, &[3 * COIN], shared()), [COIN, COIN]);
}

#[test]
fn the_books_take_the_second_rules_after_the_block_that_posts_them_through_a_reorg_and_restarts() {
    let mut bench = Bench::new(&[COIN; 5]);
    amend_to_the_second_rules(&mut bench);
    bench.run(Millis(5_000));
    assert_eq!(bench.mempool_len(), 1, "a payout posts them although no withdrawal waits");
    let restart = |bench: &mut Bench| {
        bench.stores.values().for_each(|store| store.sync().unwrap());
        bench.restart_all(store::MemoryStore::after_crash);
    };
    bench.mine(1);
    bench.ledger.reorg(1).unwrap();
    bench.run(Millis(1_000));
    assert_eq!(bench.mempool_len(), 1);
    restart(&mut bench);

    // The first shares its block with that payout.
    assert_eq!(shares_of(&mut bench, &[COIN - 200], memo(&[(1, COIN)])), [0; 0]);
    restart(&mut bench);
    assert_eq!(shares_of(&mut bench, &[COIN - 200], memo(&[(1, COIN)])), [COIN - 200]);

    let credits = credited(&bench);
    bench.restart_all(|_| store::MemoryStore::shared());
    bench.run(Millis(5_000));
    assert_eq!(credited(&bench), credits);
}

#[test]
fn any_amount_is_promised_only_once_the_payout_that_posts_the_second_rules_is_buried() {
    let mut bench = Bench::new(&[COIN; 5]);
    amend_to_the_second_rules(&mut bench);
    bench.run(Millis(5_000));
    bench.mine(chain::BURIED_DEPTH - 1);
    assert!(!bench.witness().deposits().takes_any_amount());

    bench.mine(1);
    assert!(bench.witness().deposits().takes_any_amount());
}

#[test]
fn saved_deposits_keep_their_entries_if_a_deep_reorg_mines_them_again_under_the_first_rules() {
    let mut bench = Bench::new(&[COIN; 5]);
    amend_to_the_second_rules(&mut bench);
    bench.run(Millis(5_000));
    let fork = bench.ledger.height();
    bench.mine(1);
    let [short, long] = [200_000, 700_000].map(|sats| bench.vault(1).output(Sats(sats)));
    let txid = bench.send(&[short, long, memo(&[(1, 500_000)])]).txid;
    bench.mine(chain::BURIED_DEPTH);
    bench.save(&[]);
    let entries = |bench: &Bench| {
        let all = bench.witness().deposits().of_transaction(&bench.chain, txid);
        Vec::from_iter(all.into_iter().map(|it| (it.account, it.paid)))
    };
    let told = [200_000, 700_000].map(|sats| (Some(account(1).key()), Some(Sats(sats))));
    assert_eq!(entries(&bench), told);

    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.mine(1);
    bench.save(&[]);
    bench.mine_slowly(2);
    assert_eq!(entries(&bench), told);

    bench.restart_all(|_| store::MemoryStore::shared());
    bench.run(Millis(10_000));
    assert_eq!(entries(&bench), told);
}

/// What a node that has kept its disk says of a deposit's height and payment, and then a new one that has only its peers' transactions.
fn as_old_and_new_nodes_say(
    bench: &mut Bench,
    deposit: OutPoint,
) -> [(Option<BasaltHeight>, Option<Sats>); 2] {
    bench.keeps_stale_blocks = false;
    wipe_the_shop(bench);
    send_undone_transactions(bench, peer(), shop());
    [peer(), shop()].map(|node| {
        let told = entry(bench, node, deposit).unwrap();
        assert!(
            matches!(told.state, deposits::status::deposits::DepositState::Kept { .. }) && !told.is_unsure
        );
        (told.mined_at, told.paid)
    })
}

#[test]
fn under_the_second_rules_a_swept_deposit_keeps_its_height_after_a_deep_reorg() {
    for spared in [0, 1] {
        let mut bench = Bench::new(&[COIN; 5]);
        amend_to_the_second_rules(&mut bench);
        bench.mine_slowly(2);
        let (fork, deposit) = (bench.ledger.height(), bench.deposit(0, &account(1), COIN));
        bench.mine(1);
        bench.restart_all(|disk| disk.sync().map(|()| disk.after_crash()).unwrap());
        bench.mine_slowly(2 * chain::BURIED_DEPTH);
        bench.save(&[]);
        let paid_at = Some(BasaltHeight(fork + 1));
        assert_eq!(entry(&bench, shop(), deposit).unwrap().mined_at, paid_at);

        bench.ledger.reorg(bench.ledger.height() - fork - spared).unwrap();
        bench.mine(1);
        bench.save(&[]);

        assert_eq!(as_old_and_new_nodes_say(&mut bench, deposit), [(paid_at, Some(Sats(COIN))); 2]);
    }
}

/// Its credit is below the memo's amount, so the first rules could have made it too, at a lower fee.
#[test]
fn a_deposit_of_a_little_more_than_its_memo_keeps_what_it_paid_if_a_deep_reorg_undoes_the_second_rules() {
    let mut bench = Bench::new(&[COIN; 5]);
    amend_to_the_second_rules(&mut bench);
    bench.run(Millis(5_000));
    let fork = bench.ledger.height();
    bench.mine(1);
    let deposit = bench.send(&[bench.vault(1).output(Sats(500_200)), memo(&[(1, 500_000)])]);
    bench.mine(chain::BURIED_DEPTH);
    bench.save(&[]);
    let before = entry(&bench, shop(), deposit).unwrap();
    assert_eq!(before.paid, Some(Sats(500_200)));

    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.mine(1);
    bench.save(&[]);

    assert_eq!(as_old_and_new_nodes_say(&mut bench, deposit), [(before.mined_at, before.paid); 2]);
}
