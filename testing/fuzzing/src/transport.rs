//! The start of a connection with a peer. An input whose first byte is even is sent on the bare socket, where it meets the
//! negotiation and Noise. Any other is sent after the handshake, where it meets Yamux and the negotiation of streams.
//!
//! Oracle: that of [`crate::peer_port`].

use crate::Outcome;
use crate::peer_port::{CALLERS_STREAM, GOSSIPSUB, NOISE, SUBSCRIPTION, call, greet, say, yamux_data};

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let noise = |first: &[u8]| [&[0], NOISE, &[0, first.len() as u8], first, &[0, 168], &[7; 168]].concat();
    let header = |kind: u8, flags: u8, stream: u8| [0, kind, 0, flags, 0, 0, 0, stream, 0, 0, 0, 9];
    let (open, ping, reset) = (header(1, 1, 3), header(2, 1, 0), header(1, 8, 3));
    let gossip = yamux_data(CALLERS_STREAM, true, &[GOSSIPSUB, SUBSCRIPTION].concat());
    let bulk = yamux_data(3, false, b"\x13/multistream/1.0.0\n\x0f/larkspur/bulk\n");
    vec![
        noise(&[9; 32]),
        noise(&[&[9; 32][..], &[4 << 3 | 2, 1, 7 << 3 | 2, 0]].concat()),
        [&[1][..], &gossip].concat(),
        [&[1][..], &ping, &gossip].concat(),
        [&[1][..], &gossip, &open, &bulk].concat(),
        [&[1][..], &open, &ping, &gossip, &bulk, &reset].concat(),
    ]
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let Some((layer, bytes)) = input.split_first() else { return Outcome::Refused };
    call(
        async |socket| {
            if layer % 2 == 0 { say(socket, bytes).await } else { say(greet(socket).await?, bytes).await }
        },
    )
}
