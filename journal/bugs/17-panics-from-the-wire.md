# Bug 17: a few bytes from the network panicked a connection's task

## How it showed

Four bytes, sent as the payload of a Noise message or as a gossip frame, panicked the task of their connection. The process lived on, but nothing told the node
that the connection had ended. After a bad gossip frame the peer's slot stayed taken. After a bad answer to a dial, the node never dialled that peer again.
Whoever could answer once at each host's address, with no key, therefore stopped seals for good.

## Cause

libp2p decodes both with `quick-protobuf`, which subtracts below zero when a field runs past the end of the message that holds it. Turning overflow checks off
would not help, since by our reading the decoder can then loop for ever.

While reading the layers in between we found a third such panic. Yamux adds the window in a stream's first frame to its default without a check.

## Fix

No decoder now sees bytes that we have not checked. We did not settle for catching the panic, which a stranger could still have filled the log with.

- The node does libp2p's Noise handshake itself, on `snow`, the library that libp2p uses (`p2p/src/transport/noise.rs`). Every identity is an Ed25519 key, so a
  payload has one layout, and it is compared and not parsed. The bytes on the wire are the same.
- A gossip frame reaches gossipsub's decoder only in a shape that our own gossipsub writes. See [bug 18](18-gossip-memory.md).
- The header of each Yamux frame is inspected first, and a window that would overflow fails the connection.

## Cost

We now own some 200 lines around Noise. A peer whose payload has extensions or another kind of key is refused, and no Larkspur node ever sent one.

## Tests

`a_member_that_got_one_bad_answer_at_each_hosts_address_reaches_the_hosts_once_they_are_back` and `a_frame_whose_lengths_disagree_panics_nothing_and_leaves_no_slot_taken`
run real nodes, and both fail with the build before the fix. `a_stream_that_opens_with_a_window_beyond_32_bits_fails_the_connection_and_panics_nothing` covers Yamux, and
`it_talks_with_libp2ps_own_noise_in_either_role` shows that the handshake is still libp2p's. The new fuzz targets `transport` and `gossip` send their input over a socket to
the real stack. So far they have run only on the 1,000 blind mutants of the smoke test, and not under libFuzzer.

## Checked independently

The fix held. The Noise code was read line by line, together with the parts of `snow` that read messages and count nonces. Each side accepts an identity only if it has
signed the static key of this very handshake, and every length is checked before it is used. Two new tests passed at once: `a_message_that_is_repeated_out_of_turn_or_sent_back_is_an_error`
and `a_handshake_message_of_any_length_panics_nothing_at_any_step`. Yamux's handling of each kind of frame was read for further panics, and none was found. No fuzzer was run.
