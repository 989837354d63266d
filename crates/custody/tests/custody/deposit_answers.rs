//! What a node says of a deposit that was stolen, reclaimed, or undone after it was saved.

use bitcoin::{OutPoint, ScriptBuf, Sequence, TxOut, Txid};
use books::basalt::{BasaltTx, Reply, Witnesses};
use chain::testing::{Network, Setup, account, device, producer};
use chain::{BURIED_DEPTH, Sighting};
use custody::testing::{ScriptedBasalt, tell, transaction};
use custody::{Custody, Event};
use deposits::released::undone::UndoneDeposits;
use deposits::status::deposits::{DepositState, DepositStatus};
use policy::tx::deposit::Deposit;
use primitives::{BasaltHeight, Epoch, Key, Millis, Sats};
use store::{MemoryStore, Store};
use vault::{DepositAddress, RECLAIM_AFTER_BLOCKS};

use crate::bench::{Bench, COIN, EPOCH_BLOCKS, open_script};
use crate::deposit_log::{of_sightings, paid, seal_offers, tell_of};
use crate::deposits::{sign_as_old_signers, spend_as_old_signers};
use crate::forgetting::outlast_forwarding;
use crate::forwarding::{LIMIT, mine, pay, reclaim, shop, state};
use crate::recycling::finish;

pub(crate) fn statuses(bench: &Bench, deposit: &Deposit) -> Vec<DepositStatus> {
    bench.nodes[&shop()].deposits().of_transaction(&bench.chain, deposit.outpoint.txid)
}

pub(crate) fn wipe_the_shop(bench: &mut Bench) {
    bench.restart(producer(3), MemoryStore::shared());
    bench.run(Millis(2_000));
    assert_eq!(bench.nodes[&shop()].basalt().block(), Some(bench.ledger.tip()));
}

pub(crate) fn peer() -> Key {
    device(7).key()
}

/// A payment that no forward could afford, and whose owner may reclaim it in the next block.
pub(crate) fn with_a_ripe_payment() -> (Bench, Deposit) {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay(&mut bench, 0, 1, 400_000, Sats(256));
    (0..RECLAIM_AFTER_BLOCKS).for_each(|_| _ = bench.ledger.mine());
    (bench, deposit)
}

/// Two payments of one account are forwarded together and saved. A deep reorg then replaces the first, and the rewind is sealed.
/// It returns each with what it had brought its account.
pub(crate) fn with_an_undone_forward() -> (Bench, [(Deposit, Sats); 2]) {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let fork = bench.ledger.height();
    let first = pay(&mut bench, 0, 1, 400_000, LIMIT);
    let pending = bench.ledger.mempool().entries().find(|it| it.txid == first.outpoint.txid);
    let rival = basalt::faucet::double_spend(&pending.unwrap().tx);
    let second = pay(&mut bench, 0, 1, 900_000, LIMIT);
    mine(&mut bench, 2 + BURIED_DEPTH);
    bench.save(&[]);
    let saved = [first, second].map(|deposit| match state(&bench, &deposit) {
        DepositState::Arrived { amount, .. } => (deposit, amount),
        other => panic!("{other:?}"),
    });

    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.mine_privately([rival]);
    bench.mine(1);
    bench.save(&[]);
    assert_eq!(bench.chain.advanced(), saved[0].1 + saved[1].1);
    (bench, saved)
}

/// The thieves give their input the lock time of a reclaim.
pub(crate) fn steal(bench: &mut Bench, deposit: &Deposit) -> Txid {
    let loot = TxOut { value: Sats(300_000).into(), script_pubkey: open_script(0).to_p2wsh() };
    let mut theft = spend_as_old_signers(bench, &[deposit.outpoint], vec![loot]);
    theft.input[0].sequence = Sequence::from_height(RECLAIM_AFTER_BLOCKS);
    let mut theft = sign_as_old_signers(bench, theft);
    theft.input[0].witness = deposit.address(&bench.vault(0)).leaf_witness(&theft.input[0].witness);
    let txid = bench.ledger.submit(theft).unwrap();
    bench.mine(1);
    bench.run(Millis(10_000));
    txid
}

#[test]
fn a_theft_is_not_taken_for_a_reclaim_even_when_a_reclaim_is_possible() {
    let (mut bench, deposit) = with_a_ripe_payment();
    let txid = steal(&mut bench, &deposit);
    assert!(matches!(state(&bench, &deposit), DepositState::Stolen { by, .. } if by == txid));
}

#[test]
fn saved_payments_keep_their_amounts_after_their_forward_is_undone_and_another_is_made() {
    let (mut bench, saved) = with_an_undone_forward();
    mine(&mut bench, 4 + BURIED_DEPTH);
    bench.save(&[]);
    assert!(bench.chain.advanced() < saved[1].1, "the second payment was not forwarded again");

    for (deposit, had) in saved {
        let [status] = &statuses(&bench, &deposit)[..] else { panic!() };
        assert!(matches!(status.state, DepositState::Kept { amount, .. } if amount == had), "{status:?}");
        assert_eq!((status.repaid, status.paid), (Sats::ZERO, Some(deposit.amount)));
    }
    assert_eq!(
        bench.nodes[&shop()].deposits().of_account(&bench.chain, account(1).key(), None, 10).0.len(),
        2
    );
}

#[test]
fn payments_that_share_a_credit_share_what_it_has_repaid() {
    let (mut bench, _) = with_an_undone_forward();
    mine(&mut bench, 4 + BURIED_DEPTH);
    bench.save(&[]);
    let advance = bench.chain.advanced();

    let later = [300_000; 3].map(|sats| pay(&mut bench, 0, 1, sats, LIMIT));
    mine(&mut bench, 2 + BURIED_DEPTH);
    bench.save(&[]);

    let mut repaid = later.map(|deposit| statuses(&bench, &deposit)[0].repaid);
    repaid.sort();
    assert_eq!((repaid[0], repaid.iter().sum::<Sats>()), (Sats::ZERO, advance));
}

/// An exchange that credits each txid once would credit these payments a second time.
#[test]
fn an_undone_forward_is_no_deposit_of_its_own() {
    let (mut bench, [(deposit, _), _]) = with_an_undone_forward();
    let DepositState::Kept { output: forward, .. } = state(&bench, &deposit) else {
        panic!("it is not kept")
    };
    let said = |bench: &Bench| bench.nodes[&shop()].deposits().of_transaction(&bench.chain, forward.txid);
    assert_eq!(said(&bench), []);

    for keeps_stale_blocks in [true, false] {
        bench.keeps_stale_blocks = keeps_stale_blocks;
        wipe_the_shop(&mut bench);
        assert_eq!(said(&bench), []);
    }
}

/// Larkspur's credit names only the forward, which Basalt's best chain no longer holds.
#[test]
fn a_node_with_an_empty_disk_knows_a_saved_payment_whose_forward_a_deep_reorg_has_undone() {
    let (mut bench, saved) = with_an_undone_forward();
    mine(&mut bench, 4 + BURIED_DEPTH);
    bench.save(&[]);
    let said =
        |bench: &Bench| saved.map(|(it, _)| statuses(bench, &it).pop().map(|it| (it.state, it.repaid)));
    let before = said(&bench);

    wipe_the_shop(&mut bench);

    assert!(!statuses(&bench, &saved[0].0).is_empty(), "it has forgotten the payment");
    assert_eq!(said(&bench), before);
    assert_eq!(
        bench.nodes[&shop()].deposits().of_account(&bench.chain, account(1).key(), None, 10).0.len(),
        2
    );
    assert_eq!(bench.nodes[&shop()].deposits().undone(), UndoneDeposits::Known);
}

/// The credit names the block of the sweep, and the deposit lies in an earlier one.
#[test]
fn a_node_with_an_empty_disk_lists_an_undone_deposit_that_had_waited_for_a_sweep() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.hand_over();
    finish(&mut bench);
    let fork = bench.ledger.height();
    let deposit = pay(&mut bench, 0, 1, 400_000, LIMIT);
    let pending = bench.ledger.mempool().entries().find(|it| it.txid == deposit.outpoint.txid);
    let rival = basalt::faucet::double_spend(&pending.unwrap().tx);
    mine(&mut bench, 6 + BURIED_DEPTH);
    bench.save(&[]);
    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.mine_privately([rival]);
    bench.mine(1);
    bench.save(&[]);
    let before = state(&bench, &deposit);
    assert!(matches!(before, DepositState::Kept { .. }), "{before:?}");

    wipe_the_shop(&mut bench);

    let (listed, _) = bench.nodes[&shop()].deposits().of_account(&bench.chain, deposit.account, None, 10);
    assert_eq!(
        Vec::from_iter(listed.into_iter().map(|it| (it.outpoint, it.state))),
        [(deposit.outpoint, before)]
    );
}

#[test]
fn a_node_whose_basalt_server_lacks_an_undone_forward_knows_that_it_cannot_deny_a_deposit() {
    let (mut bench, [(replaced, _), _]) = with_an_undone_forward();
    assert_eq!(bench.nodes[&shop()].deposits().undone(), UndoneDeposits::Known);
    bench.keeps_stale_blocks = false;

    wipe_the_shop(&mut bench);

    assert_eq!(statuses(&bench, &replaced), []);
    assert_eq!(bench.nodes[&shop()].deposits().undone(), UndoneDeposits::Missing);
}

#[test]
fn a_node_with_an_empty_disk_knows_a_payment_that_was_reclaimed() {
    let (mut bench, deposit) = with_a_ripe_payment();
    let by = bench.ledger.submit(reclaim(&bench, 0, 1, &deposit)).unwrap();
    bench.mine(BURIED_DEPTH);
    bench.run(Millis(10_000));
    let before = state(&bench, &deposit);
    assert!(matches!(before, DepositState::Reclaimed { by: it, .. } if it == by));

    wipe_the_shop(&mut bench);

    let after = statuses(&bench, &deposit);
    assert!(!after.is_empty(), "it has forgotten the payment");
    assert_eq!((&after[0].state, after[0].account), (&before, Some(deposit.account)));
    assert_eq!(bench.nodes[&shop()].deposits().of_account(&bench.chain, deposit.account, None, 10).0, after);
    assert!(bench.nodes[&shop()].deposits().has_read_reclaims());

    bench.ledger.reorg(BURIED_DEPTH).unwrap();
    (0..=BURIED_DEPTH).for_each(|_| _ = bench.ledger.mine_privately([]));
    bench.run(Millis(2_000));
    assert_eq!(statuses(&bench, &deposit), []);
}

#[test]
fn a_reclaim_from_another_networks_address_is_no_deposit() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let (owner, amount) = (account(1), Sats(400_000));
    let foreign = DepositAddress::new(bench.vault(0).internal_key(), [7; 32], owner.key(), LIMIT).unwrap();
    let outpoint = bench.send(&[foreign.output(amount)]);
    (0..RECLAIM_AFTER_BLOCKS).for_each(|_| _ = bench.ledger.mine());
    let output = TxOut { value: Sats(300_000).into(), script_pubkey: open_script(0).to_p2wsh() };
    bench.ledger.submit(foreign.reclaim(&owner, outpoint, amount, output)).unwrap();
    bench.mine(BURIED_DEPTH);
    bench.run(Millis(10_000));

    assert!(bench.nodes[&shop()].deposits().has_read_reclaims());
    assert_eq!(bench.nodes[&shop()].deposits().of_transaction(&bench.chain, outpoint.txid), []);
}

/// Basalt does not name the payment's account.
#[test]
fn a_node_with_an_empty_disk_knows_a_payment_that_was_stolen() {
    let (mut bench, deposit) = with_a_ripe_payment();
    steal(&mut bench, &deposit);
    assert!(matches!(state(&bench, &deposit), DepositState::Stolen { .. }));
    seal_offers(&mut bench, shop());
    let before = statuses(&bench, &deposit);
    wipe_the_shop(&mut bench);
    assert!(!statuses(&bench, &deposit).is_empty(), "it has forgotten the payment");
    assert_eq!(statuses(&bench, &deposit), before);
    assert_eq!(bench.nodes[&shop()].deposits().of_account(&bench.chain, deposit.account, None, 10).0, before);
}

/// An open stream reads only what has changed since the last buried block.
#[test]
fn a_theft_that_a_node_hears_of_late_is_among_its_newest_changes() {
    let (mut bench, deposit) = with_a_ripe_payment();
    steal(&mut bench, &deposit);
    bench.mine(2 * BURIED_DEPTH);
    seal_offers(&mut bench, shop());
    wipe_the_shop(&mut bench);
    let since = BasaltHeight(bench.ledger.height());

    let (changed, _) = bench.nodes[&shop()].deposits().reader(&bench.chain).unwrap().changed(
        deposit.account,
        since,
        None,
        10,
    );
    assert!(matches!(changed[..], [DepositStatus { state: DepositState::Stolen { .. }, .. }]), "{changed:?}");
}

/// It watches no address, and the payment is too old to be announced.
#[test]
fn a_node_that_was_told_of_an_old_payment_sees_its_theft() {
    let (mut bench, deposit) = with_a_ripe_payment();
    bench.run(Millis(2_000));
    seal_offers(&mut bench, shop());
    let before = statuses(&bench, &deposit);
    wipe_the_shop(&mut bench);
    assert_eq!(statuses(&bench, &deposit), before);
    bench.mine(1);

    steal(&mut bench, &deposit);

    assert!(matches!(state(&bench, &deposit), DepositState::Stolen { .. }));
}

#[test]
fn a_node_checks_a_payment_to_a_set_whose_vault_it_has_not_derived() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.hand_over();
    finish(&mut bench);
    let deposit = pay(&mut bench, 1, 1, 400_000, Sats(256));
    bench.mine(1);
    bench.hand_over();
    finish(&mut bench);
    bench.grow_with(of_sightings(&[Sighting { epoch: Epoch(2), ..paid(&bench, &deposit) }]));
    seal_offers(&mut bench, shop());
    outlast_forwarding(&mut bench);
    wipe_the_shop(&mut bench);
    assert!(bench.nodes[&shop()].deposits().forwarding(&bench.chain).all(|vault| vault.epoch() > Epoch(1)));

    assert!(matches!(state(&bench, &deposit), DepositState::NotForwarded { .. }));
    assert_eq!(statuses(&bench, &deposit)[0].announcement.unwrap().epoch, Epoch(1));
}

/// A node that was shown that set's seating in time could watch its addresses.
#[test]
fn a_node_checks_a_payment_to_a_set_that_the_baton_has_passed_over() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.elect();
    finish(&mut bench);
    bench.grow(EPOCH_BLOCKS);
    let kept_back = bench.network.seal(&bench.chain, bench.chain.deep());
    bench.elect();
    finish(&mut bench);
    bench.chain.add_seal(kept_back).unwrap();
    let (vault, account, amount) = (bench.vault(2), account(1).key(), Sats(400_000));
    let outpoint = bench.send(&[vault.deposit_address(account, LIMIT).output(amount)]);
    bench.mine(1);
    bench.run(Millis(1_000));

    let deposit = Deposit { outpoint, amount, account, max_fee: LIMIT, customer: None };
    let sighting = Sighting { epoch: Epoch(2), ..paid(&bench, &deposit) };
    tell_of(&mut bench, shop(), &[sighting]);
    assert!(matches!(state(&bench, &deposit), DepositState::AwaitingForward { .. }));
}

#[test]
fn a_node_whose_basalt_server_lacks_an_undone_forward_gets_it_from_a_peer() {
    let (mut bench, saved) = with_an_undone_forward();
    mine(&mut bench, 4 + BURIED_DEPTH);
    bench.save(&[]);
    let said = |bench: &Bench| saved.map(|(it, _)| statuses(bench, &it).pop().map(|it| it.state));
    let (before, owner) = (said(&bench), account(1).key());
    bench.keeps_stale_blocks = false;
    wipe_the_shop(&mut bench);
    let [txid] = Vec::from_iter(bench.nodes[&shop()].deposits().wanted_transactions())[..] else { panic!() };
    let forward = bench.nodes[&peer()].deposits().undone_transaction(txid).unwrap();
    let mut forgery = forward.clone();
    forgery.input.swap(1, 2);

    let node = bench.nodes.get_mut(&shop()).unwrap();
    node.add_undone_transaction(&forgery);
    assert!(node.deposits().lacks_one_of(owner) && !node.deposits().lacks_one_of(account(2).key()));
    node.add_undone_transaction(&forward);

    assert!(!node.deposits().lacks_one_of(owner));
    assert_eq!(
        (node.deposits().undone(), node.deposits().undone_transaction(txid)),
        (UndoneDeposits::Known, Some(forward))
    );
    assert_eq!(said(&bench), before);
}

/// Bitcoin's consensus lets a miner spend a later witness version with any witness. Basalt's test server mines only what it relays.
#[test]
fn a_reclaims_witness_on_an_output_that_is_not_taproot_is_no_reclaim() {
    let mut genesis = Setup::default().genesis();
    let mut basalt = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
    let network = Network::with(genesis);
    let (chain, owner) = (network.chain(), account(1));
    let address = vault::testing::derived(&chain.office().signers).deposit_address(owner.key(), LIMIT);
    let mut later_version = address.script_pubkey().to_bytes();
    later_version[0] += 1;
    let scripts = [address.script_pubkey().into(), ScriptBuf::from(later_version)];
    let outputs = scripts.clone().map(|script_pubkey| TxOut { value: Sats(60_000).into(), script_pubkey });
    let payment = transaction(vec![], outputs.into());
    let outpoints = [0, 1].map(|vout| OutPoint::new(payment.txid, vout));
    let spend = BasaltTx { may_reclaim: true, ..transaction(outpoints.into(), vec![]) };
    basalt.mine(vec![payment]);
    let block = basalt.mine(vec![spend.clone()]).hash;
    let mut custody = Custody::open(network.genesis.clone(), MemoryStore::shared(), vec![]);
    basalt.show(&mut custody, &chain);

    let witness = address.reclaim(&owner, outpoints[0], Sats(60_000), TxOut::NULL).input.remove(0).witness;
    let inputs = outpoints.into_iter().zip(scripts.map(|script_pubkey| {
        (spend.txid, witness.clone(), TxOut { value: Sats(60_000).into(), script_pubkey })
    }));
    let witnesses = Witnesses { block, of_inputs: inputs.collect() };
    tell(&mut custody, &chain, None, Event::Basalt(Reply::Witnesses(Ok(witnesses))));

    let (listed, _) = custody.deposits().of_account(&chain, owner.key(), None, 10);
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.outpoint)), [outpoints[0]]);
}

#[test]
fn a_reorg_and_a_lookup_read_few_more_rows_than_their_transactions_have() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay(&mut bench, 0, 1, 400_000, Sats(256));
    let dust = deposit.address(&bench.vault(0)).output(Sats(330));
    bench.send(&vec![dust.clone(); 2_000]);
    bench.mine(1);
    let txids = Vec::from_iter((0..20).map(|_| bench.send(&vec![dust.clone(); 4]).txid));
    bench.mine(1);
    let scanned = |bench: &Bench| bench.stores[&shop()].rows_scanned();

    let before = scanned(&bench);
    for &txid in &txids {
        assert_eq!(bench.nodes[&shop()].deposits().of_transaction(&bench.chain, txid).len(), 4);
    }
    assert!(scanned(&bench) - before < 1_000, "the lookups read {} rows", scanned(&bench) - before);

    let before = scanned(&bench);
    bench.ledger.reorg(1).unwrap();
    bench.run(Millis(200));
    assert_eq!(bench.nodes[&shop()].basalt().block(), Some(bench.ledger.tip()));
    assert!(scanned(&bench) - before < 1_000, "the reorg read {} rows", scanned(&bench) - before);
}

#[test]
fn a_deposit_that_old_keys_take_before_its_sweep_is_called_stolen_until_a_reorg_undoes_that() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.hand_over();
    finish(&mut bench);
    bench.unsweepable = Some(Epoch(0));
    let deposit = bench.deposit(0, &account(1), 400_000);
    bench.mine(1);
    let said = |bench: &Bench| {
        let deposits = bench.nodes[&shop()].deposits();
        let (listed, _) = deposits.of_account(&bench.chain, account(1).key(), None, 9);
        let (pending, _) = deposits.pending(&bench.chain, account(1).key(), None, 9);
        (Vec::from_iter(listed.into_iter().map(|it| it.state)), pending.len())
    };
    let waiting = said(&bench);
    assert!(
        matches!(waiting, (ref states, 1) if matches!(states[..], [DepositState::Arrived { credit: None, .. }]))
    );

    let loot = TxOut { value: Sats(300_000).into(), script_pubkey: open_script(0).to_p2wsh() };
    let by = bench.ledger.submit(spend_as_old_signers(&bench, &[deposit], vec![loot])).unwrap();
    let height = BasaltHeight(bench.ledger.height() + 1);
    bench.mine(BURIED_DEPTH);
    assert_eq!(said(&bench), (vec![DepositState::Stolen { by, height }], 0));
    wipe_the_shop(&mut bench);
    assert_eq!(said(&bench), (vec![DepositState::Stolen { by, height }], 0));

    bench.ledger.reorg(BURIED_DEPTH).unwrap();
    bench.run(Millis(2_000));
    assert_eq!(said(&bench), waiting);
}

/// Restarts the shop on a migrated copy of its disk, without the `lacking` tables.
pub(crate) fn upgrade_the_shop(bench: &mut Bench, lacking: &[&str]) {
    let disk = MemoryStore::shared();
    for (table, key, value) in bench.stores[&shop()].rows().into_iter().filter(|it| !lacking.contains(&it.0))
    {
        disk.put(table, key, Some(value));
    }
    upgrade::from_0_2_0::migrate(&*disk);
    bench.restart(producer(3), disk);
}

/// Release 0.1.0 found no reclaim in such a witness, and noted the block as read.
#[test]
fn an_upgraded_node_reads_again_the_blocks_that_could_hold_a_reclaim_from_a_numbered_address() {
    let mut genesis = chain::Genesis { version: chain::OLDEST_CHAIN_VERSION, ..Setup::default().genesis() };
    let mut basalt = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
    let (network, disk) = (Network::with(genesis), MemoryStore::shared());
    let (chain, owner, amount) = (network.chain(), account(1), Sats(60_000));
    let terms = vault::AddressTerms::numbered(owner.key(), LIMIT, 0);
    let address = vault::testing::derived(&chain.office().signers).deposit_addresses().of(terms);
    let payment = transaction(vec![], vec![address.output(amount)]);
    let outpoint = OutPoint::new(payment.txid, 0);
    let spend = BasaltTx { may_reclaim: true, ..transaction(vec![outpoint], vec![]) };
    basalt.mine(vec![payment]);
    basalt.idle(RECLAIM_AFTER_BLOCKS.into());
    let block = basalt.mine(vec![spend.clone()]).hash;
    basalt.idle(4 * BURIED_DEPTH);
    let witness = address.reclaim(&owner, outpoint, amount, TxOut::NULL).input.remove(0).witness;
    let open = || Custody::open(network.genesis.clone(), disk.clone(), vec![]);
    // It gives the node every block's witnesses that it asks for.
    let run = |node: &mut Custody, witness: &bitcoin::Witness| {
        let mut events = vec![Event::Tick];
        while let Some(event) = events.pop() {
            for action in tell(node, &chain, None, event) {
                let reply = match action {
                    cosign::protocol::context::Action::Basalt(books::basalt::Request::Witnesses(height)) => {
                        let asked = basalt.blocks[height.0 as usize].hash;
                        let input = (outpoint, (spend.txid, witness.clone(), address.output(Sats(60_000))));
                        let of_inputs = (asked == block).then_some(input).into_iter().collect();
                        Some(Reply::Witnesses(Ok(Witnesses { block: asked, of_inputs })))
                    }
                    cosign::protocol::context::Action::Basalt(request) => basalt.serve(&request),
                    _ => None,
                };
                events.extend(reply.map(Event::Basalt));
            }
        }
        assert!(node.deposits().has_read_reclaims());
        node.deposits().of_output(&chain, outpoint, owner.key()).map(|it| it.state)
    };
    assert_eq!(run(&mut open(), &bitcoin::Witness::new()), None);

    upgrade::from_0_2_0::migrate(&*disk);
    let mut node = open();

    assert!(!node.deposits().has_read_reclaims());
    assert!(matches!(run(&mut node, &witness), Some(DepositState::Reclaimed { by, .. }) if by == spend.txid));
}

/// The payment's sighting is sealed. Its theft is in no block, and all who saw that have lost their disks.
fn with_a_forgotten_theft() -> (Bench, Deposit, DepositState) {
    let (mut bench, deposit) = with_a_ripe_payment();
    bench.run(Millis(2_000));
    seal_offers(&mut bench, shop());
    let by = steal(&mut bench, &deposit);
    let stolen = DepositState::Stolen { by, height: BasaltHeight(bench.ledger.height()) };
    bench.mine(2);
    bench.failing_lookups.insert(deposit.outpoint);
    // They then read all of Basalt before they can judge the sighting.
    bench.slow_to_derive = bench.nodes.keys().copied().collect();
    bench.restart_all(|_| MemoryStore::shared());
    bench.run(Millis(2_000));
    bench.slow_to_derive.clear();
    bench.run(Millis(2_000));
    (bench, deposit, stolen)
}

#[test]
fn a_node_that_learns_of_a_payment_after_its_theft_finds_that_theft_by_itself() {
    let (mut bench, deposit, stolen) = with_a_forgotten_theft();
    bench.restart(producer(3), bench.stores[&shop()].clone());
    bench.run(Millis(1_000));

    (bench.failing_lookups, bench.fails_old_blocks) = (Default::default(), true);
    bench.run(Millis(10_000));
    assert!(statuses(&bench, &deposit)[0].is_unsure, "it says that the payment lies at its address");
    bench.fails_old_blocks = false;
    bench.run(Millis(10_000));
    assert_eq!(state(&bench, &deposit), stolen);

    seal_offers(&mut bench, shop());
    let told = statuses(&bench, &deposit).remove(0);
    assert!(!told.is_provisional && !told.is_unsure);
    assert!(bench.stores[&shop()].rows().iter().all(|(table, ..)| *table != "deposits/learnt-late"));
}

#[test]
fn the_upgrade_finds_a_theft_that_release_0_2_0_had_missed() {
    let (mut bench, deposit, stolen) = with_a_forgotten_theft();

    upgrade_the_shop(&mut bench, &["deposits/learnt-late"]);
    bench.failing_lookups.clear();
    bench.run(Millis(10_000));

    assert_eq!(state(&bench, &deposit), stolen);
}

/// Until the next block it would take the place of a payment that can be forwarded.
#[test]
fn a_payment_whose_theft_is_found_late_waits_for_no_forward() {
    let (mut bench, deposit) = with_a_ripe_payment();
    steal(&mut bench, &deposit);
    bench.mine(2 * BURIED_DEPTH);
    seal_offers(&mut bench, shop());

    wipe_the_shop(&mut bench);

    assert!(matches!(state(&bench, &deposit), DepositState::Stolen { .. }));
    assert_eq!(bench.stores[&shop()].scan("deposits/open", &[], 1), []);
}
