//! A pledge lasts as long as its payout could be mined, and no longer.

use chain::testing::{Network, Setup, device};
use chain::{BURIED_DEPTH, Chain, Params};
use custody::Custody;
use custody::testing::{Draft, MARKET_RATE, ScriptedBasalt, draft, propose};
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use primitives::{BlockId, Sats};
use store::{MemoryStore, SharedStore};
use vault::{SpendPath, Tier};

const DEADLINE: u32 = 10;

fn emergency_payout(custody: &Custody, chain: &Chain, relies_on: BlockId) -> Draft {
    let (to, spend_path) = (chain.office().epoch(), SpendPath::Script { tier: Tier::Emergency, members: 1 });
    let terms =
        PayoutTerms { relies_on, to, spend_path, rate: MARKET_RATE, fee: Sats::ZERO, connector_for: None };
    draft(custody, chain, Terms::Payout(terms)).unwrap()
}

#[test]
fn a_buried_handover_frees_a_device_whose_pledged_payout_lost_its_parent() {
    let params = Params { epoch_blocks: 2, emergency_delay_blocks: DEADLINE, ..Params::default() };
    let mut genesis = Setup { params, ..Setup::default() }.genesis();
    let mut basalt = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
    basalt.idle(DEADLINE);
    let (network, store) = (Network::with(genesis), MemoryStore::shared());
    let restart = |basalt: &ScriptedBasalt, chain: &Chain| {
        let mut custody = Custody::open(
            network.genesis.clone(),
            store.clone(),
            signer::Signer::trusting(vec![device(1)], store.clone()),
        );
        basalt.show(&mut custody, chain);
        custody
    };
    let mut chain = network.chain();
    let [first, second] = [0, 1].map(|account| {
        chain.submit(network.withdrawal(account, 0, Sats(50_000))).unwrap();
        network.grow(&mut chain, [0, 0])[1].id()
    });
    network.grow(&mut chain, [0; 11]);

    let parent = emergency_payout(&restart(&basalt, &chain), &chain, first);
    basalt.mine(vec![(&parent.tx).into()]);
    let mut custody = restart(&basalt, &chain);
    let child = emergency_payout(&custody, &chain, second);
    assert!(propose(&mut custody, &chain, None, child.proposal));

    // A reorg takes the parent away.
    basalt.blocks.pop();
    basalt.idle(2);
    chain.add_seal(network.seal(&chain, first)).unwrap();
    let handover = emergency_payout(&restart(&basalt, &chain), &chain, first);
    basalt.mine(vec![(&handover.tx).into()]);
    basalt.idle(BURIED_DEPTH - 2);
    assert_eq!(restart(&basalt, &chain).finality().must_agree(&chain), [second]);

    basalt.idle(1);
    assert_eq!(restart(&basalt, &chain).finality().must_agree(&chain), []);
}

/// The signer had seen the parent mined, and restarts while a reorg has taken that parent away.
#[test]
fn a_pledge_outlasts_the_burial_of_its_payouts_parent() {
    let params = Params { emergency_delay_blocks: DEADLINE, ..Params::default() };
    let mut genesis = Setup { params, ..Setup::default() }.genesis();
    let mut basalt = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
    basalt.idle(DEADLINE);
    let network = Network::with(genesis);
    let signer: SharedStore = MemoryStore::shared();
    let restart = |store: &SharedStore, basalt: &ScriptedBasalt, chain: &Chain| {
        let mut custody = Custody::open(
            network.genesis.clone(),
            store.clone(),
            signer::Signer::trusting(vec![device(1)], store.clone()),
        );
        basalt.show(&mut custody, chain);
        custody
    };
    let mut chain = network.chain();
    let [first, second] = [0, 1].map(|account| {
        chain.submit(network.withdrawal(account, 0, Sats(50_000))).unwrap();
        network.grow(&mut chain, [0, 0])[1].id()
    });
    network.grow(&mut chain, [0; 11]);

    let parent = emergency_payout(&restart(&signer, &basalt, &chain), &chain, first);
    basalt.mine(vec![(&parent.tx).into()]);
    let mut custody = restart(&signer, &basalt, &chain);
    let child = emergency_payout(&custody, &chain, second);
    assert!(propose(&mut custody, &chain, None, child.proposal));

    basalt.blocks.pop();
    basalt.idle(2);
    restart(&signer, &basalt, &chain);

    basalt.mine(vec![(&parent.tx).into()]);
    basalt.idle(BURIED_DEPTH);

    assert!(
        restart(&signer, &basalt, &chain).finality().must_agree(&chain).contains(&second),
        "the child can be mined"
    );

    chain.add_seal(network.seal(&chain, second)).unwrap();
    assert_eq!(restart(&signer, &basalt, &chain).finality().must_agree(&chain), []);
}
