//! A hostile device can hold a deposit neither inside a forward nor out of one.

use chain::testing::device;
use cosign::protocol::message::Message;
use policy::tx::deposit::Deposit;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use primitives::{Millis, Sats};
use vault::SpendPath;

use crate::bench::{Bench, COIN, devices};
use crate::fee_limits::at_rate;
use crate::forwarding::{GATHERING, LIMIT, mine, pay};
use crate::forwards_attacked::{has_arrived, pay_many};
use crate::stale_forwards::pay_as_customer;
use crate::thrift::verdict;

/// A large deposit and its `company` are mined, and no honest coordinator is heard.
fn large_deposit_with(company: impl FnOnce(&mut Bench) -> Vec<Deposit>) -> (Bench, Vec<Deposit>) {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    let mut deposits = company(&mut bench);
    deposits.push(pay_as_customer(&mut bench, 5 * COIN));
    mine(&mut bench, 1);
    (bench, deposits)
}

#[test]
fn a_device_refuses_a_large_forward_that_underpays() {
    let (mut bench, all) = large_deposit_with(|bench| pay_many(bench, 150, Sats(COIN), Sats(500_000)));
    let [low, fair] = [4, 5].map(|rate| at_rate(&bench, &all, SpendPath::KeyPath, rate));

    assert_eq!([low, fair].map(|terms| verdict(&mut bench, 0, terms)), [Err(Refusal::Wasteful), Ok(())]);
}

/// It pays the market, but the least rise would leave it behind for good.
#[test]
fn a_device_refuses_a_forward_that_its_large_deposit_could_not_leave_until_five_ask() {
    let (mut bench, all) = large_deposit_with(|bench| pay_many(bench, 300, Sats(1_600), LIMIT));
    let [trap, crowd] = [&all[..], &all[..300]].map(|it| at_rate(&bench, it, SpendPath::KeyPath, 5));

    assert_eq!(verdict(&mut bench, 0, crowd), Ok(()));
    let verdicts = [0, 1, 2, 3, 4].map(|device| verdict(&mut bench, device, trap.clone()));
    assert_eq!((&verdicts[..4], verdicts[4]), (&[Err(Refusal::Wasteful); 4][..], Ok(())));
}

/// The answer of a device that may first wait for what it lacks.
fn patient_verdict(bench: &mut Bench, terms: Terms) -> Result<(), Refusal> {
    let draft = custody::testing::draft(bench.witness(), &bench.chain, terms).unwrap();
    let (from, judge) = (device(0).key(), device(7).key());
    let proposal = bench.second_round(from, judge, &draft.proposal);
    bench.post(from, &[judge], &Message::SessionProposal(proposal));
    bench.run(Millis(2_000));
    bench.answers.pop().unwrap().1
}

/// That payment's own low fee would keep the forward out of every block.
#[test]
fn a_device_refuses_a_large_forward_until_all_its_payments_are_mined() {
    let (mut bench, mut all) = large_deposit_with(|bench| pay_many(bench, 150, Sats(COIN), Sats(500_000)));
    all.push(pay(&mut bench, 0, 2, COIN, Sats(500_000)));
    let terms = at_rate(&bench, &all, SpendPath::KeyPath, 5);

    assert_eq!(patient_verdict(&mut bench, terms.clone()), Err(Refusal::NotReady));
    mine(&mut bench, 1);
    assert_eq!(patient_verdict(&mut bench, terms), Ok(()));
}

/// After each block it is the first to have a forward signed. When that is replaced, it asks for one with twice as many.
#[test]
fn a_device_that_forwards_two_of_its_own_in_every_block_holds_a_lone_deposit_for_two_at_most() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let lone = pay(&mut bench, 0, 1, COIN, LIMIT);

    for _ in 0..3 {
        let pair = &pay_many(&mut bench, 2, Sats(200_000), LIMIT);
        bench.mine(1);
        let hog = at_rate(&bench, pair, SpendPath::KeyPath, 5);
        bench.ledger.submit(bench.signed_for(hog).unwrap()).unwrap();
        bench.run(GATHERING.times(2));
        if bench.ledger.mempool().spender(&lone.outpoint).is_some() {
            let evicts = |bench: &Bench, fee: &Sats| {
                let Terms::Forward(terms) = at_rate(bench, pair, SpendPath::KeyPath, 5) else {
                    unreachable!()
                };
                let terms = Terms::Forward(policy::tx::forward::ForwardTerms { fee: *fee, ..terms });
                bench.ledger.prepare(bench.signed_for(terms.clone()).unwrap()).ok().map(|_| terms)
            };
            let fees = Vec::from_iter((1_000..10_000).map(Sats));
            let least = fees[fees.partition_point(|fee| evicts(&bench, fee).is_none())];
            let again = evicts(&bench, &least).unwrap();
            assert_eq!(verdict(&mut bench, 0, again), Err(Refusal::Wasteful));
        }
    }
    bench.mine(1);

    assert!(has_arrived(&bench, &lone));
}

/// Device 4 is honest. It asks for a sound forward, at the market's rate from before a rise.
#[test]
fn four_hostile_devices_get_no_holding_forward_although_an_honest_one_was_refused() {
    let (mut bench, all) = large_deposit_with(|bench| {
        [pay_many(bench, 150, Sats(COIN), Sats(500_000)), pay_many(bench, 300, Sats(1_600), LIMIT)].concat()
    });
    let honest = at_rate(&bench, &[&all[..150], &all[450..]].concat(), SpendPath::KeyPath, 4);
    let trap = at_rate(&bench, &all[150..], SpendPath::KeyPath, 5);
    assert_eq!(verdict(&mut bench, 4, honest), Err(Refusal::Wasteful));

    let verdicts = [0, 1, 2, 3].map(|device| verdict(&mut bench, device, trap.clone()));
    assert_eq!(verdicts, [Err(Refusal::Wasteful); 4], "the honest request counts towards the five");
}
