//! A pledge lasts as long as its payout could be mined, and no longer.

use bitcoin::OutPoint;
use chain::testing::{Network, Setup, device};
use chain::{BURIED_DEPTH, BlockId, Chain, Params};
use cosign::testing::{Draft, MARKET_RATE, ScriptedBasalt, draft, propose};
use cosign::{Custody, PayoutTerms, Price, Terms};
use store::MemoryStore;
use vault::{Path, Sats, Way};

const DEADLINE: u32 = 10;

fn emergency_payout(custody: &Custody, chain: &Chain, parent: OutPoint, relies_on: BlockId) -> Draft {
    let (way, price) =
        (Way::Script { path: Path::Emergency, members: 1 }, Price { rate: MARKET_RATE, evicts: Sats::ZERO });
    let terms = PayoutTerms {
        parent,
        relies_on,
        to: chain.office().epoch(),
        stop_at: None,
        way,
        price,
        posted: price.rate,
        subsidies: Default::default(),
    };
    draft(custody, chain, Terms::Payout(terms)).unwrap()
}

#[test]
fn a_buried_handover_frees_a_device_whose_pledged_payout_lost_its_parent() {
    let params = Params { epoch_blocks: 2, emergency_delay_blocks: DEADLINE, ..Params::default() };
    let mut genesis = Setup { params, ..Setup::default() }.genesis();
    let mut basalt = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
    basalt.idle(DEADLINE);
    let (baton, network, store) = (genesis.basalt.baton, Network::with(genesis), MemoryStore::shared());
    let restart = |basalt: &ScriptedBasalt, chain: &Chain| {
        let mut custody = Custody::open(network.genesis.clone(), store.clone(), vec![device(1)]);
        basalt.show(&mut custody, chain);
        custody
    };
    let mut chain = network.chain();
    let [first, second] = [0, 1].map(|account| {
        chain.submit(network.withdrawal(account, 0, Sats(50_000))).unwrap();
        network.grow(&mut chain, [0, 0])[1].id()
    });
    network.grow(&mut chain, [0; 11]);

    let parent = emergency_payout(&restart(&basalt, &chain), &chain, baton, first);
    basalt.pending.push(parent.pending());
    let mut custody = restart(&basalt, &chain);
    let child = emergency_payout(&custody, &chain, OutPoint::new(parent.proposal.txid, 0), second);
    assert!(propose(&mut custody, &chain, None, child.proposal));

    basalt.pending.clear();
    chain.add_seal(network.seal(&chain, first)).unwrap();
    let handover = emergency_payout(&restart(&basalt, &chain), &chain, baton, first);
    basalt.mine(vec![(&handover.tx).into()]);
    basalt.idle(BURIED_DEPTH - 2);
    assert_eq!(restart(&basalt, &chain).must_agree(&chain), [second]);

    basalt.idle(1);
    assert_eq!(restart(&basalt, &chain).must_agree(&chain), []);
}
