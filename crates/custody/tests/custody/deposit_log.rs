//! Watches and sightings: how they get into blocks, and what a node makes of them, true or false.

use books::coins::Address;
use chain::testing::{account, producer};
use chain::{
    Action, BURIED_DEPTH, Extension, MAX_BLOCK_SIGHTINGS, MAX_BLOCK_WATCHES, Request, Sighted, Sighting,
    Watch,
};
use deposits::status::deposits::{DepositState, DepositStatus};
use policy::tx::deposit::Deposit;
use policy::view::announcement::Announcement;
use primitives::{BasaltHeight, Epoch, Key, Millis, Sats, Sender};
use store::{MemoryStore, Store};
use vault::{AddressTerms, DepositAddress, RECLAIM_AFTER_BLOCKS};

use crate::bench::{Bench, COIN, devices, open_script};
use crate::deposit_answers::{peer, statuses, steal, with_a_ripe_payment};
use crate::deposits::spend_as_old_signers;
use crate::forwarding::{LIMIT, mine, pay, pay_to, reclaim, shop, state};

/// No forward can afford a payment with this limit.
const STINGY: Sats = Sats(256);

pub(crate) fn offer(bench: &mut Bench, node: Key) -> Extension {
    bench.nodes.get_mut(&node).unwrap().offer(&bench.chain)
}

fn hear(bench: &mut Bench, node: Key, from: u8, is_known: bool, offer: Extension) {
    bench.nodes.get_mut(&node).unwrap().hear_offer(&bench.chain, Sender([from; 32]), is_known, offer);
}

pub(crate) fn of_sightings(sightings: &[Sighting]) -> Extension {
    Extension { watches: vec![], sightings: sightings.to_vec() }
}

/// A stranger offers these to `node`.
pub(crate) fn tell_of(bench: &mut Bench, node: Key, sightings: &[Sighting]) {
    hear(bench, node, 0, false, of_sightings(sightings));
    bench.run(Millis(500));
}

/// Records and seals all that `node` offers.
pub(crate) fn seal_offers(bench: &mut Bench, node: Key) {
    while let Some(offer) = Some(offer(bench, node)).filter(|it| *it != Extension::default()) {
        bench.grow_with(offer);
    }
    bench.save(&[]);
    bench.run(Millis(1_000));
}

/// The true sighting of a payment to the first set.
pub(crate) fn paid(
    bench: &Bench,
    &Deposit { outpoint, amount, account, max_fee, customer }: &Deposit,
) -> Sighting {
    let height = BasaltHeight(bench.ledger.locate(&outpoint.txid).unwrap().height);
    Sighting { height, event: Sighted::Paid, outpoint, amount, epoch: Epoch(0), account, max_fee, customer }
}

fn said_by(bench: &Bench, node: Key, deposit: &Deposit) -> Vec<DepositStatus> {
    bench.nodes[&node].deposits().of_transaction(&bench.chain, deposit.outpoint.txid)
}

fn wipe_all(bench: &mut Bench) {
    bench.restart_all(|_| MemoryStore::shared());
    bench.run(Millis(2_000));
}

pub(crate) fn customer(number: u32) -> AddressTerms {
    AddressTerms::numbered(account(1).key(), LIMIT, number)
}

pub(crate) fn customers(numbers: std::ops::RangeInclusive<u32>) -> Watch {
    Watch { customers: Some(numbers.into()), ..Watch::of(Epoch(0), customer(0)) }
}

/// A block's worth of a stranger's addresses.
fn flood(number: u32) -> Extension {
    let watch = |it| Watch::of(Epoch(0), AddressTerms::numbered(Key([3; 32]), Sats(it), number));
    Extension { watches: (0..MAX_BLOCK_WATCHES as u64).map(watch).collect(), sightings: vec![] }
}

pub(crate) fn buy(bench: &mut Bench, watch: Watch) {
    let fee = bench.chain.watch_price(watch.epoch, watch.addresses()).unwrap();
    let nonce = bench.chain.account(account(0).key()).nonce;
    bench
        .chain
        .submit(Request::sign(bench.network.id(), &account(0), nonce, Action::Watch { watch, fee }))
        .unwrap();
}

/// Pays an address that no node was asked for.
pub(crate) fn pay_unasked(bench: &mut Bench, epoch: usize, terms: AddressTerms) -> Deposit {
    let output = bench.vault(epoch).deposit_addresses().of(terms).output(Sats(400_000));
    Deposit::new(bench.send(&[output]), Sats(400_000), terms)
}

/// Only its address has reached a block by then, and only after the payment was mined.
#[test]
fn a_payment_outlasts_the_loss_of_every_disk_that_knew_of_it() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay(&mut bench, 0, 1, 400_000, STINGY);
    let address = offer(&mut bench, shop());
    bench.mine(3);
    wipe_all(&mut bench);
    assert_eq!((address.sightings.len(), statuses(&bench, &deposit)), (0, vec![]));

    bench.grow_with(address);
    bench.save(&[]);
    mine(&mut bench, 2);

    assert!(!statuses(&bench, &deposit).is_empty(), "it has forgotten the payment");
}

#[test]
fn a_payment_is_provisional_until_its_sighting_is_sealed_and_then_every_node_tells_it_alike() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposits = [pay(&mut bench, 0, 1, 400_000, STINGY), pay_to(&mut bench, 0, customer(7), 900_000)];
    bench.mine(1);
    assert!(
        deposits
            .iter()
            .all(|it| statuses(&bench, it)[0].is_provisional && said_by(&bench, peer(), it).is_empty())
    );
    mine(&mut bench, 1 + BURIED_DEPTH);
    let sightings = offer(&mut bench, shop()).sightings;
    bench.grow_with(of_sightings(&sightings));
    let block = bench.chain.tip().height;
    bench.run(Millis(500));
    assert_eq!(deposits.map(|it| statuses(&bench, &it)[0].is_provisional), [true, true]);

    bench.grow_with(of_sightings(&sightings));
    bench.save(&[]);
    let told = deposits.map(|it| statuses(&bench, &it));
    wipe_all(&mut bench);

    for (deposit, told) in deposits.iter().zip(told) {
        assert_eq!(
            (told[0].is_provisional, told[0].sighted_in, told[0].paid),
            (false, Some(block), Some(deposit.amount))
        );
        assert!(bench.nodes.keys().all(|&node| said_by(&bench, node, deposit) == told));
    }
}

#[test]
fn only_the_account_and_the_transaction_of_an_unjudged_sighting_wait_for_basalt_also_through_a_restart() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let [deposit, other] = [1, 2].map(|owner| pay(&mut bench, 0, owner, 400_000, STINGY));
    bench.mine(20);
    let may_answer = |bench: &Bench| {
        let node = &bench.nodes[&producer(2).key()];
        [deposit, other].map(|it| {
            (
                node.deposits().has_judged_account(&bench.chain, it.account),
                node.deposits().has_judged_transaction(&bench.chain, it.outpoint.txid),
            )
        })
    };
    bench.fails_old_blocks = true;
    bench.grow_with(of_sightings(&[paid(&bench, &deposit)]));
    bench.grow(chain::SAVED_DEPTH);
    bench.network.seal_deep(&mut bench.chain);
    assert_eq!(may_answer(&bench), [(false, false), (true, true)], "it has yet to read the sealed block");
    bench.run(Millis(2_000));
    bench.restart_all(|disk| {
        disk.sync().unwrap();
        disk.after_crash()
    });
    bench.run(Millis(2_000));
    assert_eq!(may_answer(&bench), [(false, false), (true, true)]);

    bench.fails_old_blocks = false;
    bench.run(Millis(2_000));

    assert_eq!(may_answer(&bench), [(true, true); 2]);
    assert_eq!(said_by(&bench, producer(2).key(), &deposit), statuses(&bench, &deposit));
}

#[test]
fn neither_a_peer_nor_a_miner_can_make_up_a_payment_or_a_theft_or_keep_out_a_true_one() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let [stolen, waiting] = [1, 2].map(|owner| pay(&mut bench, 0, owner, 400_000, STINGY));
    let foreign = DepositAddress::new(bench.vault(0).internal_key(), [7; 32], waiting.account, STINGY);
    let abroad = Deposit { outpoint: bench.send(&[foreign.unwrap().output(waiting.amount)]), ..waiting };
    (0..RECLAIM_AFTER_BLOCKS).for_each(|_| _ = bench.ledger.mine());
    steal(&mut bench, &stolen);
    let (unspent, height) = (paid(&bench, &waiting), BasaltHeight(bench.ledger.height()));
    let theft = Sighting { height, event: Sighted::Spent, ..paid(&bench, &stolen) };
    let lies = [
        Sighting { height, event: Sighted::Spent, ..unspent },
        Sighting { height: unspent.height, ..theft },
        Sighting { height: unspent.height.plus(1), ..unspent },
        Sighting { height: BasaltHeight::ZERO, ..unspent },
        Sighting { account: stolen.account, ..unspent },
        Sighting { amount: Sats(400_001), ..unspent },
        Sighting { max_fee: LIMIT, ..unspent },
        Sighting { customer: Some(0), ..unspent },
        Sighting { outpoint: bitcoin::OutPoint { vout: u32::MAX, ..unspent.outpoint }, ..unspent },
        paid(&bench, &abroad),
    ];
    let said = |bench: &Bench, node| [stolen, waiting, abroad].map(|it| said_by(bench, node, &it));

    lies.iter().for_each(|&lie| tell_of(&mut bench, peer(), &[lie]));
    bench.grow_with(of_sightings(&lies));
    seal_offers(&mut bench, peer());
    assert_eq!(said(&bench, peer()), [[], [], []]);
    assert!(bench.nodes[&peer()].deposits().has_judged_account(&bench.chain, waiting.account));
    assert!(statuses(&bench, &waiting)[0].is_provisional && statuses(&bench, &stolen)[0].is_provisional);

    bench.grow_with(of_sightings(&[&lies[..], &[theft, unspent, paid(&bench, &stolen)]].concat()));
    seal_offers(&mut bench, peer());
    assert_eq!(said(&bench, peer()), said(&bench, shop()));
    assert!(matches!(
        statuses(&bench, &stolen)[..],
        [DepositStatus { state: DepositState::Stolen { .. }, is_provisional: false, .. }]
    ));
    assert!(matches!(state(&bench, &waiting), DepositState::NotForwarded { .. }));
}

#[test]
fn a_false_offer_costs_one_block_and_an_honest_peer_gets_its_turn_among_liars() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay(&mut bench, 0, 1, 400_000, STINGY);
    bench.mine(20);
    let truth = paid(&bench, &deposit);
    let lies = Vec::from_iter((1..100).map(|off| Sighting { height: truth.height.plus(off), ..truth }));
    bench.fetched.clear();
    tell_of(&mut bench, peer(), &lies);
    assert_eq!(bench.fetched.len(), 1);

    for _ in 0..5 {
        (1..=10).for_each(|liar| hear(&mut bench, peer(), liar, true, of_sightings(&lies)));
        hear(&mut bench, peer(), 11, false, of_sightings(&[truth]));
        bench.run(Millis(1_000));
    }
    assert_eq!(offer(&mut bench, peer()).sightings, [truth]);
}

#[test]
fn a_miners_false_sighting_is_judged_ahead_of_its_seal_and_silences_nobody() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay(&mut bench, 0, 1, 400_000, STINGY);
    bench.mine(3);
    bench.grow_with(of_sightings(&[Sighting { amount: Sats(1), ..paid(&bench, &deposit) }]));
    offer(&mut bench, peer());
    bench.run(Millis(500));

    bench.fails_old_blocks = true;
    bench.mine(1);
    bench.save(&[]);

    assert!(bench.nodes[&peer()].deposits().has_judged_account(&bench.chain, deposit.account));
}

#[test]
fn a_sighting_is_offered_until_it_is_recorded_and_again_after_a_reorg_of_either_chain() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay(&mut bench, 0, 1, 400_000, STINGY);
    bench.mine(1);
    let (first, parent) = (offer(&mut bench, shop()), bench.chain.tip_header());
    bench.grow_with(first.clone());
    assert_eq!(offer(&mut bench, shop()), Extension::default());
    bench.network.feed(&mut bench.chain, &bench.network.branch(&parent, [1, 1]));
    assert_eq!(offer(&mut bench, shop()), first);

    seal_offers(&mut bench, shop());
    let (tip, node) = (bench.ledger.tip(), bench.nodes.get_mut(&shop()).unwrap());
    assert!(node.track(&bench.chain, Announcement { epoch: Epoch(0), deposit }, 1, tip));
    assert_eq!((node.offer(&bench.chain), node.deposits().unsealed()), (Extension::default(), 0));

    bench.ledger.reorg(1).unwrap();
    bench.run(Millis(500));
    assert_eq!(said_by(&bench, peer(), &deposit), []);
    bench.mine(1);
    assert!(said_by(&bench, peer(), &deposit)[0].is_provisional);
    assert_eq!(offer(&mut bench, peer()).sightings, [paid(&bench, &deposit)]);
}

#[test]
fn a_sighting_that_a_reorg_makes_true_counts_from_then_on() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mine(BURIED_DEPTH);
    let deposit = pay_unasked(&mut bench, 0, AddressTerms::plain(account(1).key(), STINGY));
    let mut winner = bench.ledger.clone();
    (0..3).for_each(|_| _ = winner.mine());
    std::mem::swap(&mut bench.ledger, &mut winner);
    let sighting = paid(&bench, &deposit);
    std::mem::swap(&mut bench.ledger, &mut winner);
    bench.ledger.mine_privately([]);
    bench.run(Millis(500));
    bench.grow_with(of_sightings(&[sighting]));
    seal_offers(&mut bench, shop());
    assert_eq!(statuses(&bench, &deposit), []);

    bench.ledger = winner;
    bench.run(Millis(2_000));

    assert!(matches!(statuses(&bench, &deposit)[..], [DepositStatus { is_provisional: false, .. }]));
}

#[test]
fn neither_a_forward_nor_a_reclaim_takes_a_second_sighting() {
    let (mut bench, deposit) = with_a_ripe_payment();
    bench.run(Millis(2_000));
    bench.ledger.submit(reclaim(&bench, 0, 1, &deposit)).unwrap();
    let forwarded = pay(&mut bench, 0, 1, 900_000, LIMIT);
    mine(&mut bench, 2);
    assert!(matches!(state(&bench, &forwarded), DepositState::Arrived { .. }));
    assert_eq!(offer(&mut bench, shop()).sightings, [forwarded, deposit].map(|it| paid(&bench, &it)));

    seal_offers(&mut bench, shop());
    assert_eq!(said_by(&bench, peer(), &deposit), statuses(&bench, &deposit));
}

#[test]
fn a_payment_that_is_known_only_from_its_sighting_is_forwarded_and_again_once_a_reorg_has_undone_that() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay_unasked(&mut bench, 0, customer(3));
    mine(&mut bench, 2);
    bench.grow_with(of_sightings(&[paid(&bench, &deposit)]));
    bench.save(&[]);
    mine(&mut bench, 2);
    let DepositState::Arrived { height, .. } = state(&bench, &deposit) else {
        panic!("it was not forwarded")
    };

    wipe_all(&mut bench);
    bench.ledger.reorg(bench.ledger.height() + 1 - height.0).unwrap();
    bench.run(Millis(500));
    assert!(matches!(
        statuses(&bench, &deposit)[..],
        [DepositStatus { state: DepositState::AwaitingForward { .. }, is_provisional: false, .. }]
    ));
    mine(&mut bench, 2);
    assert!(matches!(state(&bench, &deposit), DepositState::Arrived { .. }));
}

#[test]
fn dust_delays_no_larger_payments_sighting_and_an_offer_takes_no_more_work_the_more_of_it_waits() {
    let work_beside = |dust: usize| {
        let mut bench = Bench::with_connector(&[COIN; 5]);
        bench.mute = devices(0..15);
        let deposit = pay(&mut bench, 0, 1, 400_000, STINGY);
        bench.mine(1);
        bench.send(&vec![deposit.address(&bench.vault(0)).output(Sats(330)); dust]);
        bench.mine(1);
        let before = bench.stores[&shop()].bytes_got();
        let sightings = offer(&mut bench, shop()).sightings;
        assert_eq!((sightings[0], sightings.len()), (paid(&bench, &deposit), MAX_BLOCK_SIGHTINGS));
        bench.stores[&shop()].bytes_got() - before
    };
    assert_eq!(work_beside(2_000), work_beside(600));
}

/// Whoever has a past set's keys can pay its addresses, and take the money back before blocks have recorded all the payments.
#[test]
fn hundreds_of_thefts_keep_out_neither_their_own_payments_nor_a_smaller_one() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let address = pay(&mut bench, 0, 1, 400_000, STINGY).address(&bench.vault(0));
    let txid = bench.send(&vec![address.output(Sats(400_000)); 600]).txid;
    bench.mine(1);
    for coins in Vec::from_iter((0..600).map(|vout| bitcoin::OutPoint { txid, vout })).chunks(100) {
        let loot =
            bitcoin::TxOut { value: Sats(39_000_000).into(), script_pubkey: open_script(0).to_p2wsh() };
        let mut theft = spend_as_old_signers(&bench, coins, vec![loot]);
        theft.input.iter_mut().for_each(|it| it.witness = address.leaf_witness(&it.witness));
        bench.ledger.submit(theft).unwrap();
        bench.mine(1);
    }
    let smaller = pay(&mut bench, 0, 2, 100_000, STINGY);
    mine(&mut bench, 1);

    seal_offers(&mut bench, shop());

    assert!(!statuses(&bench, &smaller)[0].is_provisional);
    assert_eq!(
        (offer(&mut bench, shop()), bench.nodes[&shop()].deposits().unsealed()),
        (Extension::default(), 0)
    );
}

#[test]
fn strangers_cannot_crowd_out_a_known_peers_free_watches_and_one_cannot_crowd_out_another() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let clients = Extension { watches: vec![customers(1..=1)], sightings: vec![] };
    (0..500_000 / MAX_BLOCK_WATCHES as u32)
        .for_each(|number| hear(&mut bench, peer(), 0, false, flood(number)));
    hear(&mut bench, peer(), 1, false, clients.clone());
    assert!(offer(&mut bench, peer()).watches.contains(&clients.watches[0]));

    (0..200).for_each(|stranger| hear(&mut bench, peer(), stranger, false, flood(stranger.into())));
    hear(&mut bench, peer(), 200, true, flood(200));
    let known = offer(&mut bench, peer()).watches.into_iter().filter(|it| flood(200).watches.contains(it));
    assert_eq!(known.count(), MAX_BLOCK_WATCHES / 2);
}

#[test]
fn a_paid_watch_outlasts_every_disk_although_strangers_fill_all_room_for_free_ones() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    buy(&mut bench, customers(1..=5_000));
    (0..12).for_each(|number| bench.grow_with(flood(number)));
    assert!(!bench.nodes[&shop()].deposits().is_covered(&customers(1..=1)));
    bench.save(&[]);
    let deposits = [1, 4_097, 5_000, 5_001].map(|it| pay_unasked(&mut bench, 0, customer(it)));
    bench.ledger.mine();

    wipe_all(&mut bench);
    mine(&mut bench, 2);

    assert_eq!(
        [1..=5_000, 1..=5_001].map(|it| bench.nodes[&shop()].deposits().is_covered(&customers(it))),
        [true, false]
    );
    for deposit in &deposits[..3] {
        assert!(matches!(state(&bench, deposit), DepositState::Arrived { .. }));
        assert_eq!(statuses(&bench, deposit)[0].announcement.unwrap().deposit, *deposit);
    }
    assert_eq!(statuses(&bench, &deposits[3]), []);
}

#[test]
fn a_watch_that_was_bought_ahead_counts_once_its_set_is_elected_and_after_a_restart() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    buy(&mut bench, Watch { epoch: Epoch(1), ..customers(1..=100) });
    bench.save(&[]);
    bench.hand_over();
    bench.restart_all(|disk| {
        disk.sync().unwrap();
        disk.after_crash()
    });

    let mut key = bench.vault(1).deposit_addresses().output_key(customer(100));
    let watched = bench.nodes[&shop()].deposits().watched(Address(key)).unwrap();
    assert_eq!((watched.epoch, watched.terms()), (Epoch(1), customer(100)));
    key[31] ^= 1;
    assert_eq!(
        bench.nodes[&shop()].deposits().watched(Address(key)),
        None,
        "it only begins like a watched address"
    );
}

/// A block has recorded the watch, and the only node that looked for its payments has lost its disk.
#[test]
fn a_payment_is_found_although_its_watch_waits_over_a_week_for_a_seal() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay(&mut bench, 0, 1, 400_000, LIMIT);
    let watch = offer(&mut bench, shop());
    bench.grow_with(watch);
    wipe_all(&mut bench);
    (0..RECLAIM_AFTER_BLOCKS + 100).for_each(|_| _ = bench.ledger.mine());
    bench.run(Millis(60_000));

    bench.save(&[]);
    mine(&mut bench, 3);

    let told = said_by(&bench, shop(), &deposit);
    assert!(matches!(told[..], [DepositStatus { state: DepositState::Arrived { .. }, .. }]), "{told:?}");
}

/// Their block is read again a part at a time.
#[test]
fn a_look_back_finds_every_payment_of_a_large_block_although_a_restart_or_a_reorg_interrupts_it() {
    let interruptions: [fn(&mut Bench); 2] = [
        |it| it.restart_all(|disk| disk.after_crash()),
        |it| {
            it.ledger.reorg(1).unwrap();
            it.ledger.mine();
        },
    ];
    for interrupt in interruptions {
        let (mut bench, terms) = (Bench::newest(&[COIN; 5], COIN, Default::default()), customer(7));
        bench.mute = devices(0..15);
        let output = bench.vault(0).deposit_addresses().of(terms).output(Sats(400_000));
        let txid = bench.send(&vec![output; 2_000]).txid;
        bench.mine(1);
        bench.grow_with(Extension { watches: vec![Watch::of(Epoch(0), terms)], sightings: Vec::new() });
        bench.save(&[]);
        let is_reading = |it: &Bench| it.nodes[&peer()].deposits().reader(&it.chain).is_none();
        assert!((0..40).any(|_| {
            bench.run(crate::bench::TICK);
            is_reading(&bench)
        }));

        interrupt(&mut bench);
        bench.run(Millis(2_000));

        for node in bench.nodes.values().map(|it| it.deposits()) {
            let status =
                |vout| node.of_output(&bench.chain, bitcoin::OutPoint::new(txid, vout), terms.account);
            let states = (0..2_000).filter_map(status).map(|it| it.state);
            assert_eq!(states.filter(|it| matches!(it, DepositState::AwaitingForward { .. })).count(), 2_000);
        }
    }
}

fn watch_with_limit(max_fee: u64) -> Watch {
    Watch::of(Epoch(0), AddressTerms::plain(account(1).key(), Sats(max_fee)))
}

#[test]
fn a_long_queue_of_watches_to_derive_leaves_a_node_sure_of_every_other_address() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.slow_to_derive.insert(shop());
    for watches in Vec::from_iter((0..640).map(watch_with_limit)).chunks(32) {
        bench.grow_with(Extension { watches: watches.to_vec(), sightings: Vec::new() });
    }
    bench.save(&[]);

    let known =
        |max_fee| bench.nodes[&shop()].deposits().known_coverage(&bench.chain, &watch_with_limit(max_fee));
    assert_eq!([639, 640].map(known), [None, Some(false)]);
}

#[test]
fn a_node_does_not_deny_a_watch_that_was_bought_ahead_while_it_derives_that_for_the_new_office() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let watch = Watch { epoch: Epoch(1), ..customers(1..=100) };
    buy(&mut bench, watch);
    bench.save(&[]);
    bench.slow_to_derive.insert(shop());
    bench.hand_over();

    let known = |node| bench.nodes[&node].deposits().known_coverage(&bench.chain, &watch);
    assert_eq!([peer(), shop()].map(known), [Some(true), None]);
}
