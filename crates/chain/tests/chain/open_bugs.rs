//! Bugs that are still open. Each test asserts what is right, and is expected to fail.

use chain::testing::{Network, account};
use chain::{Action, Request};
use primitives::Epoch;

use crate::run;
use crate::watches::watch;

#[test]
#[should_panic(expected = "the outbid watch holds up its account")]
fn a_watch_that_was_outbid_can_be_bought_again_at_the_new_price() {
    let net = Network::default();
    let mut chain = net.chain();
    let buy = |chain: &mut chain::Chain, buyer| {
        let (watch, fee) = (watch(3, 1..=600_000), chain.watch_price(Epoch(3), 600_000).unwrap());
        let nonce = chain.next_nonce(account(buyer).key());
        chain.submit(Request::sign(net.id(), &account(buyer), nonce, Action::Watch { watch, fee })).unwrap();
    };
    let has_none = |chain: &chain::Chain, buyer| chain.account(account(buyer).key()).nonce == 0;
    (0..2).for_each(|buyer| buy(&mut chain, buyer));
    net.grow(&mut chain, run(0, 2));
    let outbid = (0..2).find(|&buyer| has_none(&chain, buyer)).unwrap();

    buy(&mut chain, outbid);
    net.grow(&mut chain, run(0, 2));
    assert!(!has_none(&chain, outbid), "the outbid watch holds up its account");
}
