//! Which blocks have an annex, and what it may hold.

use chain::testing::{Network, Setup};
use chain::{Annex, BlockError, Body, CHAIN_VERSION, Chain, Field, Genesis, Header, InvalidBlock, Rules};
use primitives::Digest;

use crate::amendments::{OF_RULES, approve, everyone};
use crate::{offer, run};

const REFUSED: Result<(), BlockError> = Err(BlockError::Invalid(InvalidBlock::WrongAnnex));

fn offer_with(net: &Network, chain: &mut Chain, annex: Option<Box<Annex>>) -> Result<(), BlockError> {
    let (header, body) =
        (net.block(&chain.tip_header(), 1, Body::default()).header, Body { annex, ..Body::default() });
    offer(net, chain, &net.sign(Header { body: body.digest(), ..header }, body)).map(drop)
}

#[test]
fn the_first_block_after_the_amendment_must_have_the_annex_and_the_last_before_it_must_not() {
    let net = Network::default();
    let mut chain = net.chain();
    approve(&net, &mut chain, OF_RULES, &everyone());
    net.grow(&mut chain, run(0, 19));

    assert_eq!(offer_with(&net, &mut chain, Annex::under(Rules::THIRD)), REFUSED);
    assert_eq!(net.grow(&mut chain, [0])[0].body.annex, None);
    assert_eq!(offer_with(&net, &mut chain, None), REFUSED);
    assert_eq!(net.grow(&mut chain, [0])[0].body.named_rules(), Some(Rules::THIRD));
}

#[test]
fn a_new_network_has_the_annex_from_its_first_block_with_its_own_version_and_no_undefined_field() {
    let net = Network::with(Genesis { version: CHAIN_VERSION, ..Setup::default().genesis() });
    let mut chain = net.chain();
    let annex = |version, fields| Some(Box::new(Annex { version, fields }));

    for wrong in [None, annex(3, vec![]), annex(5, vec![]), annex(4, vec![Field { tag: 0, value: vec![] }])] {
        assert_eq!(offer_with(&net, &mut chain, wrong), REFUSED);
    }
    assert_eq!(offer_with(&net, &mut chain, annex(4, vec![])), Ok(()));
}

#[test]
fn a_header_and_the_digest_of_the_rest_prove_an_annex_whose_fields_the_reader_does_not_know() {
    let annex = Annex { version: 9, fields: vec![Field { tag: 77, value: vec![1, 2, 3] }] };
    let body = Body { annex: Some(annex.clone().into()), ..Body::default() };
    let bytes = borsh::to_vec(&body).unwrap();
    let rest: [u8; 21] = bytes[..bytes.len() - borsh::object_length(&annex).unwrap()].try_into().unwrap();

    assert_eq!(borsh::from_slice::<Body>(&bytes).unwrap(), body);
    assert_eq!(body.digest(), Digest::of("annexed-body", &(Digest::of("body", &rest), annex)));
}
