//! Which connectors a set gets, and which of them a forward may spend.

use bitcoin::{OutPoint, Transaction};
use books::coins::{CONNECTOR, FORWARDING_SETS};
use chain::testing::{account, device};
use chain::{Extension, Params, Rules, Watch};
use cosign::protocol::message::Message;
use policy::tx::deposit::Deposit;
use policy::tx::forward::{Connector, ForwardTerms};
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use primitives::{Epoch, Millis, Sats, VBytes};
use vault::{AddressTerms, SpendPath};

use crate::bench::{Bench, COIN, devices};
use crate::deposits::amend_the_rules;
use crate::fee_limits::at_rate;
use crate::forwarding::{LIMIT, mine, most_expensive_forward, pay};
use crate::forwards_attacked::{has_arrived, pay_many};
use crate::recycling::finish;
use crate::stale_forwards::mine_slowly;

/// A new network, after a payout has posted the market's price.
pub(crate) fn lasting() -> Bench {
    let mut bench = Bench::newest(&[COIN; 5], COIN / 20, Params::default());
    bench.save(&[50_000]);
    bench.mine(1);
    bench
}

fn counts<const SETS: usize>(bench: &Bench) -> [usize; SETS] {
    std::array::from_fn(|epoch| bench.connectors(epoch).len())
}

#[test]
fn a_set_has_ten_connectors_from_genesis_or_its_handover_and_loses_them_together() {
    let mut bench = Bench::newest(&[COIN; 5], COIN / 20, Params::default());
    assert_eq!(counts(&bench), [10]);
    (1..FORWARDING_SETS).for_each(|_| bench.hand_over());
    assert_eq!(counts(&bench), [10; 7]);

    bench.hand_over();
    assert_eq!(counts(&bench), [0, 10, 10, 10, 10, 10, 10, 10]);
    assert_eq!(bench.witness().peg().books().unwrap().awaiting_reclaims().count(), 1);
    bench.hand_over();
    bench.mine_slowly(3);
    assert_eq!(bench.coins_at(0), [] as [u64; 0]);
}

#[test]
fn the_connectors_of_a_retired_set_go_in_one_sweep_although_only_the_script_is_left() {
    let mut bench = lasting();
    for _ in 0..FORWARDING_SETS {
        bench.hand_over();
        finish(&mut bench);
    }
    assert_eq!((bench.connectors(0).len(), bench.coins_at(0)), (0, vec![CONNECTOR.0; 10]));

    bench.stall_every_session();
    bench.elect();
    mine_slowly(&mut bench, 7);

    assert_eq!(bench.coins_at(0), [] as [u64; 0]);
}

/// At that rate a connector is worth more than its input by the key path, and far less than its input by the script.
#[test]
fn so_do_they_in_the_cheapest_market() {
    let mut bench = lasting();
    bench.set_market(1);
    for _ in 1..FORWARDING_SETS {
        bench.hand_over();
        finish(&mut bench);
    }
    assert_eq!(bench.connectors(0).len(), 10);

    bench.stall_every_session();
    // Only a handover has the dust budget, and the first one comes while they are still connectors.
    for _ in 0..2 {
        bench.elect();
        mine_slowly(&mut bench, 7);
    }

    assert_eq!(bench.connectors(0).len(), 0);
    assert_eq!(bench.coins_at(0), [] as [u64; 0], "connectors are left");
}

#[test]
fn the_payout_that_posts_the_third_rules_fills_up_every_set_that_forwards() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    amend_the_rules(&mut bench, Rules::THIRD);
    assert_eq!(counts(&bench), [1, 1]);
    bench.run(Millis(1_000));
    bench.mine(1);
    assert_eq!(counts(&bench), [4, 4]);
}

/// Nine more for each of them would not fit in one payout.
#[test]
fn a_network_with_tiny_transactions_takes_the_fourth_rules_with_four_connectors_a_set() {
    let params = Params { max_tx_size: VBytes(1_500), max_cluster_size: VBytes(2_500), ..Params::default() };
    let mut bench = Bench::with(&[COIN], COIN / 20, params);
    (2..FORWARDING_SETS).for_each(|_| bench.hand_over());
    amend_the_rules(&mut bench, Rules::FOURTH);
    bench.save(&[50_000]);
    bench.mine_slowly(2);

    assert_eq!((counts(&bench), bench.paid().len()), ([4; FORWARDING_SETS], 1));
}

#[test]
fn a_skipped_set_gets_no_connector_so_its_deposits_end_no_older_sets_forwarding() {
    let mut bench = lasting();
    bench.elect();
    (1..FORWARDING_SETS).for_each(|_| bench.hand_over());
    finish(&mut bench);
    let terms = PayoutTerms { connector_for: Some(Epoch(1)), ..bench.payout_terms() };
    assert_eq!(bench.signed_for(Terms::Payout(terms)).err(), Some(Refusal::NoConnector));

    let skipped = pay(&mut bench, 1, 1, COIN, LIMIT);
    mine(&mut bench, 2);
    assert!(has_arrived(&bench, &skipped));
    assert_eq!(counts(&bench), [10, 0]);
}

#[test]
fn a_burst_that_every_node_finds_is_forwarded_whole_although_little_of_it_is_announced() {
    let mut bench = lasting();
    let watch = Watch::of(Epoch(0), AddressTerms::plain(account(9).key(), LIMIT));
    bench.grow_with(Extension { watches: vec![watch], sightings: Vec::new() });
    bench.save(&[]);
    bench.run(Millis(1_000));

    let burst = pay_many(&mut bench, 600, Sats(100_000), LIMIT);
    mine(&mut bench, 2);

    let waiting = burst.iter().filter(|it| bench.ledger.coin(&it.outpoint).is_some()).count();
    assert_eq!((waiting, bench.announced.len()), (0, 128));
}

/// A forward of `deposits` by the set's connector at `place`.
pub(crate) fn by_connector(bench: &Bench, deposits: &[Deposit], place: usize, rate: u64) -> Terms {
    let Terms::Forward(terms) = at_rate(bench, deposits, SpendPath::KeyPath, rate) else { unreachable!() };
    Terms::Forward(ForwardTerms { connector: Some(Connector(bench.connectors(0)[place])), ..terms })
}

/// What a device says when a hostile one asks for that.
pub(crate) fn verdict(
    bench: &mut Bench,
    deposits: &[Deposit],
    place: usize,
    rate: u64,
) -> Result<(), Refusal> {
    let terms = by_connector(bench, deposits, place, rate);
    let draft = custody::testing::draft(bench.witness(), &bench.chain, terms).unwrap();
    let (hostile, judge) = (device(0).key(), device(7).key());
    let message = Message::SessionProposal(bench.second_round(hostile, judge, &draft.proposal));
    bench.answers.clear();
    bench.post(hostile, &[judge], &message);
    bench.run(Millis(1_200));
    bench.answers.pop().expect("every proposal is answered").1
}

#[test]
fn a_hostile_device_cannot_split_a_blocks_deposits_among_all_the_connectors() {
    let mut bench = lasting();
    bench.mute = devices(0..15);
    let deposit = pay(&mut bench, 0, 1, COIN, LIMIT);
    mine(&mut bench, 1);

    let refused = Err(Refusal::Wasteful);
    assert_eq!(
        [0, 1, 2, 3].map(|place| verdict(&mut bench, &[deposit], place, 5)),
        [Ok(()), Ok(()), refused, refused]
    );
    assert_eq!([0, 1].map(|place| verdict(&mut bench, &[deposit], place, 3)), [Ok(()), refused]);
}

// Before version 3 of the rules, coordinators ask for spares.

fn payout_for_a_spare(bench: &Bench) -> Result<Transaction, Refusal> {
    bench.signed_for(Terms::Payout(PayoutTerms { connector_for: Some(Epoch(0)), ..bench.payout_terms() }))
}

/// Mines a payout that makes the first set a spare connector.
fn make_spare(bench: &mut Bench) -> Connector {
    let payout = payout_for_a_spare(bench).unwrap();
    let vout = payout.output.iter().position(|it| *it == bench.vault(0).output(CONNECTOR)).unwrap();
    let txid = bench.ledger.submit(payout).unwrap();
    bench.mine(1);
    Connector(OutPoint::new(txid, vout as u32))
}

/// A reorg could put a forward of a stranger's coin ahead of the handover, where the books would take it for a theft.
#[test]
fn only_what_a_recent_payout_made_is_a_spare() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    let deposit = pay(&mut bench, 0, 1, COIN, LIMIT);
    let gift = Connector(bench.send(&[bench.vault(0).output(CONNECTOR)]));
    let made = make_spare(&mut bench);
    let verdict = |bench: &Bench, spare| {
        let terms = most_expensive_forward(bench, 0, &[deposit], SpendPath::KeyPath);
        bench.signed_for(Terms::Forward(ForwardTerms { connector: Some(spare), ..terms })).err()
    };

    make_spare(&mut bench);
    bench.mine(10);
    assert_eq!([made, gift].map(|it| verdict(&bench, it)), [None, Some(Refusal::NoConnector)]);
    bench.mine(1);
    assert_eq!(verdict(&bench, made), Some(Refusal::NoConnector));
}

#[test]
fn payouts_make_a_set_only_so_many_spares() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    for _ in 0..4 {
        make_spare(&mut bench);
    }

    assert_eq!(payout_for_a_spare(&bench).err(), Some(Refusal::NothingNew));
}

#[test]
fn a_forward_on_a_spare_holds_up_neither_a_payout_nor_the_sweep_of_other_coins() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.set_market(3);
    bench.mute = devices(0..15);
    let spare = make_spare(&mut bench);
    let own = pay_many(&mut bench, 400, Sats(1_200), LIMIT);
    mine(&mut bench, 1);
    let terms = most_expensive_forward(&bench, 0, &own, SpendPath::KeyPath);
    let pin = bench.signed_for(Terms::Forward(ForwardTerms { connector: Some(spare), ..terms })).unwrap();
    bench.ledger.submit(pin).unwrap();
    bench.mute.clear();

    bench.hand_over();
    mine_slowly(&mut bench, 3);

    assert!(bench.ledger.mempool().spender(&spare.0).is_some());
    assert!(bench.coins_at(0).iter().all(|&it| it < COIN / 2), "{:?}", bench.coins_at(0));
}
