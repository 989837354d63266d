//! Credits that name their payments, and the forward's memo that they come from.

use bitcoin::script::PushBytesBuf;
use bitcoin::{OutPoint, ScriptBuf};
use chain::testing::Kept;
use chain::testing::{Network, Setup, account};
use chain::{Body, CHAIN_VERSION, Chain, Credit, ForwardMemo, Genesis, InvalidBlock, Payment};
use primitives::{Epoch, Height, Key, Sats};
use proptest::prelude::*;
use vault::AddressTerms;

use crate::{offer, run};

/// Basalt buries a new forward that credits `amount` for the payment with this number.
fn forward(net: &mut Network, payment: u32, amount: u64) -> Credit {
    let credit = net.peg.deposit(account(10).key(), Sats(amount));
    let outpoint = OutPoint { vout: payment, ..OutPoint::null() };
    let credit = Credit { payment: Some(Payment { outpoint, paid: Sats(1_000), address: None }), ..credit };
    *net.peg.credits.last_mut().unwrap() = credit.clone();
    credit
}

fn grow_and_seal(net: &Network, chain: &mut Chain) {
    net.grow(chain, run(0, 3));
    chain.add_seal(net.seal(chain, chain.tip())).unwrap();
}

/// The number of each sealed credit's payment, and whether that credit is a repeat.
fn log(chain: &Chain) -> Vec<(u32, bool)> {
    let blocks = (1..=chain.sealed().height.0).map(Height).map(|at| (at, chain.block_at(at).unwrap()));
    let credits = blocks.flat_map(|(at, block)| block.body.credits.into_iter().map(move |it| (at, it)));
    credits.map(|(at, it)| (it.origin().vout, chain.is_repeat(&it, at))).collect()
}

#[test]
fn a_payment_is_new_only_once_through_reorgs_that_give_it_other_forwards() {
    let mut net = Network::with(Genesis { version: CHAIN_VERSION, ..Setup::default().genesis() });
    let mut chain = net.chain();
    for forwards in [&[(1, 900), (2, 900)][..], &[(3, 800), (1, 950)], &[], &[(2, 700), (3, 800), (4, 600)]] {
        net.peg.credits.clear();
        net.peg.buried = net.peg.buried.map(|height| height.plus(1));
        forwards.iter().for_each(|&(payment, amount)| _ = forward(&mut net, payment, amount));
        grow_and_seal(&net, &mut chain);
    }

    let expected = [(1, false), (2, false), (3, false), (1, true), (2, true), (3, true), (4, false)];
    assert_eq!(log(&chain), expected);
}

#[test]
fn no_block_that_an_older_build_must_read_names_a_payment() {
    let mut net = Network::default();
    let body = Body { credits: vec![forward(&mut net, 1, 900)], ..Body::default() };
    let header = net.genesis.header();
    let block = net.block(&chain::Header { basalt_height: net.peg.buried.unwrap(), ..header }, 0, body);
    let block = net.sign(chain::Header { parent: header.hash(), ..block.header }, block.body);

    assert_eq!(offer(&net, &mut net.chain(), &block), Err(InvalidBlock::CreditTooNew.into()));
    assert!(net.grow(&mut net.chain(), run(0, 2)).iter().all(|it| it.body.credits.is_empty()));
}

#[test]
fn a_memo_has_only_one_spelling() {
    let read = |entries: &[&[u8]]| {
        let data = [b"LKSF".as_slice(), &[0; 12], &entries.concat()].concat();
        ForwardMemo::read(&ScriptBuf::new_op_return(PushBytesBuf::try_from(data).unwrap()))
    };
    let first = [&[0][..], &[7; 32], &[16, 0, 9]].concat();
    let terms = AddressTerms::numbered(Key([7; 32]), Sats(3), 4);
    assert_eq!(read(&[&first, &[1, 0, 3, 5, 0x80, 1]]).unwrap().entries[1], (terms, Sats(128)));

    let wrong: [(&str, &[u8]); 8] = [
        ("an account that is spelled again", &first),
        ("an account that has no number", &[2, 16, 0, 9]),
        ("a power of two that is spelled out", &[1, 0, 4, 0, 9]),
        ("a limit beyond 64 bits", &[1, 65, 0, 9]),
        ("a customer beyond 32 bits", &[1, 16, 0x81, 0x80, 0x80, 0x80, 0x10, 9]),
        ("an amount beyond 64 bits", &[1, 16, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 3]),
        ("a padded number", &[1, 16, 0, 0x89, 0]),
        ("half an entry", &[1, 16]),
    ];
    for (flaw, entry) in wrong {
        assert_eq!(read(&[&first, entry]), None, "{flaw}");
    }
}

proptest! {
    #[test]
    fn every_memo_is_read_back_and_keeps_to_the_bound_on_its_size(
        entries in prop::collection::vec((any::<u8>(), any::<u64>(), 0..64u32, any::<Option<u32>>(), any::<u64>()), 0..300),
    ) {
        let entries = Vec::from_iter(entries.into_iter().map(|(key, limit, shift, customer, paid)| {
            (AddressTerms { account: Key([key; 32]), max_fee: Sats(limit >> shift), customer }, Sats(paid >> shift))
        }));
        let accounts = std::collections::BTreeSet::from_iter(entries.iter().map(|it| it.0.account)).len();
        let most: usize = entries.iter().map(|&(terms, paid)| ForwardMemo::most_entry_bytes(accounts, terms, paid)).sum();
        let memo = ForwardMemo { epoch: Epoch(9), charge: Sats(700), entries };

        prop_assert!(memo.data().len() <= ForwardMemo::HEADER_BYTES + 32 * accounts + most);
        prop_assert_eq!(ForwardMemo::read(&memo.script()), Some(memo));
    }
}
