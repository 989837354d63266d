//! Gossip frames as they come off the wire, through the node's checks and into gossipsub.
//!
//! Oracle: that of [`crate::peer_port`].

use crate::Outcome;
use crate::peer_port::{CALLERS_STREAM, GOSSIPSUB, SUBSCRIPTION, call, greet, say, yamux_data};

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let with_length = |bytes: &[u8]| [&[bytes.len() as u8], bytes].concat();
    let field = |number: u8, bytes: &[u8]| [vec![number << 3 | 2], with_length(bytes)].concat();
    let control = |kind, fields: &[Vec<u8>]| field(3, &field(kind, &fields.concat()));
    let (topic, id) = (|number| field(number, b"larkspur"), |number| field(number, &[7; 32]));
    let message = field(2, &[field(2, b"a block"), topic(4)].concat());
    let (offer, request, refusal) =
        (control(1, &[topic(1), id(2)]), control(2, &[id(1)]), control(5, &[id(1)]));
    let (graft, prune) = (control(3, &[topic(1)]), control(4, &[topic(1), vec![3 << 3, 5]]));
    [message, offer, request, refusal, graft, prune]
        .map(|it| [SUBSCRIPTION, &with_length(&it)].concat())
        .into()
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let frame = yamux_data(CALLERS_STREAM, true, &[GOSSIPSUB, input].concat());
    call(async |socket| say(greet(socket).await?, &frame).await)
}
