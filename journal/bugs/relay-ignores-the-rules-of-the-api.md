# A relay ignored `Larkspur-Seen` and unknown parameters

## How it showed

An independent test of the verifiers called a relay's operator's port. It answered although it was behind the client's header, sent no such header, and took a misspelt cursor. Until its signer had started, it had no status.

## Cause

The relay has a router of its own, without the layers of a node's, and it did not know its signer's heights.

## Fix

Each answer of the signer now carries its heights before and after the read. The relay withholds one that began behind the client's, and shows the later ones. It checks parameters against the same document as any node. Before it has heard from its signer, its status is that of a node which knows only genesis, and says `cut_off`.

Asking for the signer's status before and after each call would have needed no new frame, but three times the questions.

## Cost

A relay answers `not_ready` at once, where a node would wait a moment. Both programs of a machine must be of this release.

## Test

`a_relay_keeps_no_store_and_still_shows_its_operator_how_the_signer_stands` in `larkspur/tests/node/relays.rs`.
