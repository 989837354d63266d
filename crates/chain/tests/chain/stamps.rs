//! A stamp pays no fee, so the rules bound who can make one, and how often.

use chain::testing::{Network, account, device, producer};
use chain::{Action, InvalidBlock, Request, RequestError};
use primitives::{Sats, SecretKey};

use crate::{body, offer};

fn stamp(net: &Network, by: &SecretKey, nonce: u64) -> Request {
    Request::sign(net.id(), by, nonce, Action::Stamp { run: 7 })
}

#[test]
fn devices_stamp_a_block_for_free() {
    let net = Network::default();
    let mut chain = net.chain();
    (0..2).for_each(|seat| _ = chain.submit(stamp(&net, &device(seat), 0)).unwrap());
    net.grow(&mut chain, [0]);

    assert_eq!([0, 1].map(|seat| chain.account(device(seat).key()).nonce), [1, 1]);
    assert_eq!(chain.tip_header().fees, Sats::ZERO);
}

#[test]
fn nobody_else_can() {
    let net = Network::default();
    let mut chain = net.chain();
    for stranger in [account(0), producer(0), device(15)] {
        let request = stamp(&net, &stranger, chain.account(stranger.key()).nonce);
        let block = net.block(&chain.tip_header(), 0, body([request.clone()]));
        let refusal = InvalidBlock::Request(request.id(), RequestError::NeedlessStamp);
        assert_eq!(offer(&net, &mut chain, &block), Err(refusal.into()));
        assert_eq!(chain.submit(request), Err(RequestError::NeedlessStamp));
    }
}

#[test]
fn a_device_has_one_stamp_in_a_block_and_one_in_the_mempool() {
    let net = Network::default();
    let mut chain = net.chain();
    let [first, second] = [0, 1].map(|nonce| stamp(&net, &device(0), nonce));
    let block = net.block(&chain.tip_header(), 0, body([first.clone(), second.clone()]));

    let refusal = InvalidBlock::Request(second.id(), RequestError::NeedlessStamp);
    assert_eq!(offer(&net, &mut chain, &block), Err(refusal.into()));
    chain.submit(first).unwrap();
    assert_eq!(chain.submit(second), Err(RequestError::NonceAhead { next: 0 }));
}
