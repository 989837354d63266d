//! When the extension begins on a network that was founded before them.

use chain::testing::{Network, Setup};
use chain::{Block, BlockError, Body, CHAIN_VERSION, Chain, Genesis, Header, InvalidBlock};
use store::MemoryStore;

use crate::{offer, run};

const REFUSED: BlockError = BlockError::Invalid(InvalidBlock::NoExtension);

fn unextended(net: &Network, parent: &Header, by: usize) -> Block {
    net.block(parent, by, Body { extension: None, ..Body::default() })
}

fn offer_unextended(net: &Network, chain: &mut Chain) -> Result<(), BlockError> {
    offer(net, chain, &unextended(net, &chain.tip_header(), 1)).map(drop)
}

#[test]
fn once_a_block_has_the_extension_every_descendant_must_also_after_a_seal_and_a_restart() {
    let (net, store) = (Network::default(), MemoryStore::shared());
    let mut chain = net.open(store.clone());
    offer_unextended(&net, &mut chain).unwrap();

    net.grow(&mut chain, run(0, 1));
    assert_eq!(offer_unextended(&net, &mut chain), Err(REFUSED));
    let mut chain = net.open(store.clone());
    assert_eq!(offer_unextended(&net, &mut chain), Err(REFUSED));

    let statement = net.statement(&chain, chain.tip());
    chain.add_seal(net.commit(statement.clone(), net.attest(&statement, [0, 1]))).unwrap();
    assert_eq!(offer_unextended(&net, &mut net.open(store)), Err(REFUSED));
}

#[test]
fn a_longer_branch_of_producers_that_have_not_upgraded_wins_until_an_extended_block_is_sealed() {
    let net = Network::default();
    let mut chain = net.chain();
    net.grow(&mut chain, run(0, 1));

    let first = unextended(&net, &net.genesis.header(), 1);
    let second = unextended(&net, &first.header, 1);
    net.feed(&mut chain, [&first, &second]);

    assert_eq!(chain.tip(), second.id());
    offer_unextended(&net, &mut chain).unwrap();
}

#[test]
fn a_new_network_has_the_extension_from_its_first_block_and_is_not_taken_for_an_old_one() {
    let net = Network::with(Genesis { version: CHAIN_VERSION, ..Setup::default().genesis() });
    let mut chain = net.chain();

    assert_eq!(offer_unextended(&net, &mut chain), Err(REFUSED));
    assert_eq!(net.grow(&mut chain, run(0, 1))[0].id(), chain.tip());
    assert_ne!(net.id(), Network::default().id());
}

#[test]
fn a_body_that_announces_an_unknown_part_does_not_decode() {
    let mut bytes = borsh::to_vec(&Body::default()).unwrap();
    let extension =
        bytes.split_off(bytes.len() - borsh::object_length(&chain::Extension::default()).unwrap());
    assert_eq!(bytes.pop(), Some(2));

    for flags in [0, 2, 8, 10, 128] {
        let parts = if flags & 2 == 0 { &[] } else { &extension[..] };
        assert_eq!(borsh::from_slice::<Body>(&[&bytes[..], &[flags], parts].concat()).is_ok(), flags < 4);
    }
}
