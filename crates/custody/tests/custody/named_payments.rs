//! A set that was elected under version 3 of the rules names each payment in its forward, and pays for just that size.

use bitcoin::{OutPoint, Transaction};
use chain::testing::account;
use chain::{BURIED_DEPTH, Credit, ForwardMemo, Peg, Rules};
use policy::tx::deposit::Deposit;
use policy::tx::forward::ForwardTerms;
use policy::tx::proposal::Terms;
use primitives::{Digest, Epoch, Key, Millis, Sats};
use vault::{AddressTerms, CUSTOMER_FEE_LIMIT, SpendPath};

use crate::bench::{Bench, COIN};
use crate::deposits::amend_the_rules;
use crate::forwarding::{forward_of, mine, most_expensive_forward, pay_to};

/// The first set that the amended network elects.
const NEW_SET: usize = 2;

fn amended() -> Bench {
    let mut bench = Bench::new(&[COIN; 5]);
    amend_the_rules(&mut bench, Rules::THIRD);
    bench.hand_over();
    bench.run(Millis(4_000));
    bench
}

fn customer(owner: usize, number: u32) -> AddressTerms {
    AddressTerms::numbered(account(owner).key(), CUSTOMER_FEE_LIMIT, number)
}

fn credits(bench: &Bench) -> Vec<Credit> {
    (0..).map_while(|number| bench.witness().peg().credit(number)).collect()
}

/// Mines a payment to each of these addresses of the new set, which nobody watches.
fn mined(bench: &mut Bench, payments: &[(AddressTerms, Sats)]) -> Vec<Deposit> {
    let addresses = bench.vault(NEW_SET).deposit_addresses();
    let txid =
        bench.send(&Vec::from_iter(payments.iter().map(|&(to, sats)| addresses.of(to).output(sats)))).txid;
    bench.mine(1);
    (0..).zip(payments).map(|(vout, &(to, sats))| Deposit::new(OutPoint::new(txid, vout), sats, to)).collect()
}

fn signed(bench: &Bench, deposits: &[Deposit]) -> Transaction {
    let terms = most_expensive_forward(bench, NEW_SET as u32, deposits, SpendPath::KeyPath);
    let fee = Sats(1_000 * deposits.len() as u64);
    bench.signed_for(Terms::Forward(ForwardTerms { fee, ..terms })).unwrap()
}

#[test]
fn the_memo_follows_the_set_and_not_the_date() {
    let mut bench = amended();
    let [old, new] = [NEW_SET - 1, NEW_SET].map(|set| pay_to(&mut bench, set, customer(1, 7), 400_000));
    mine(&mut bench, 2 + BURIED_DEPTH);

    assert_eq!(chain::memo_entries(&forward_of(&bench, &old).output).count(), 1);
    let named = Vec::from_iter(credits(&bench).iter().filter_map(|it| it.payment));
    let address = chain::PaidAddress { epoch: Epoch(2), max_fee: CUSTOMER_FEE_LIMIT, customer: Some(7) };
    assert_eq!(named, [chain::Payment { outpoint: new.outpoint, paid: new.amount, address: Some(address) }]);
}

#[test]
fn a_coordinator_charges_for_the_size_that_its_forward_has() {
    // A bound that takes each entry for the longest would be the same for both.
    let [short, long] = [1, u32::MAX].map(|number| {
        let mut bench = amended();
        let numbers = (0..8).map(|it| if it == 0 { u32::MAX } else { number });
        let deposits =
            Vec::from_iter(numbers.map(|it| pay_to(&mut bench, NEW_SET, customer(1, it), 400_000)));
        mine(&mut bench, 2);
        let forward = forward_of(&bench, &deposits[0]);
        assert_eq!(forward.input.len(), 9);
        (8 * 400_000 - forward.output[0].value.to_sat(), forward.vsize() as u64)
    });

    assert_eq!(long.1 - short.1, 7 * 4);
    assert!((short.0 * long.1 / short.1).abs_diff(long.0) <= 1, "{short:?} and {long:?} pay other rates");
}

#[test]
fn basalt_rejects_a_forward_for_which_the_signers_were_told_of_another_customer_or_amount() {
    let mut bench = amended();
    let real = mined(&mut bench, &[(customer(1, 7), Sats(400_000))])[0];
    let lies = [
        Deposit { customer: Some(8), ..real },
        Deposit { customer: None, ..real },
        Deposit { max_fee: Sats(1 << 16), ..real },
        Deposit { amount: Sats(399_999), ..real },
    ];
    for lie in lies {
        assert!(bench.ledger.submit(signed(&bench, &[lie])).is_err(), "{lie:?}");
    }
    bench.ledger.submit(signed(&bench, &[real])).unwrap();
}

/// `--nocapture` shows the table in `docs/performance.md`.
#[test]
fn a_customers_deposit_takes_no_more_than_72_vbytes_of_a_large_forward() {
    let random =
        |salt: &str, n: usize| u64::from_le_bytes(*Digest::of(salt, &(n as u64)).0.first_chunk().unwrap());
    // From 0.0005 to 2 BTC, with as many in each doubling.
    let amount = |n| Sats((50_000 + random("amount", n) % 50_000) << (random("doublings", n) % 12));
    let one = |number: u64| customer(1, number as u32);
    let of_many = |owner: u64, terms| AddressTerms { account: Key(Digest::of("owner", &owner).0), ..terms };
    let workloads: [(_, _, &dyn Fn(usize) -> AddressTerms); 5] = [
        ("one account, customers up to 10,000", 72.0, &|n| one(random("customer", n) % 10_000)),
        ("one account, customers up to a million", 72.0, &|n| one(random("customer", n) % 1_000_000)),
        ("one account, any 32-bit customers", 72.0, &|n| one(random("customer", n))),
        ("20 accounts", 80.0, &|n| of_many(random("owner", n) % 20, one(random("customer", n) % 1_000_000))),
        ("an account each", 98.0, &|n| {
            of_many(n as u64, AddressTerms::plain(Key([0; 32]), CUSTOMER_FEE_LIMIT))
        }),
    ];
    let bench = amended();
    for (name, most, terms) in workloads {
        let [ten, hundred, full] = [10, 100, 1_000].map(|count| {
            let outpoint = |n| OutPoint { vout: n as u32, ..OutPoint::null() };
            let deposits = Vec::from_iter((0..count).map(|n| Deposit::new(outpoint(n), amount(n), terms(n))));
            let forward = signed(&bench, &deposits);
            assert_eq!(ForwardMemo::of(&forward.output).unwrap().entries.len(), count);
            forward.vsize() as f64 / count as f64
        });
        println!("{name}: {ten:.1}, {hundred:.1} and {full:.1} vB each among 10, 100 and 1,000");
        assert!(full <= most, "{name}: {full}");
    }
}
