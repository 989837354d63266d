# A backup encodes the key itself

An account has one key, and the only backup was a copy of its file. People expect words that they can write down.

We considered two ways to use BIP 39, and built the second.

| The words are | For | Against |
|---|---|---|
| A seed, from which BIP 32 derives the key | Hardware wallets work this way, and it allows a passphrase. | No existing key has a seed, so none could be backed up. A key file would have to keep the seed, or the words could be shown only once. |
| The key's own 32 bytes, as the mnemonic's entropy | Any key file can be backed up at any time, and its format stays as it is. | A Bitcoin wallet reads the same words as other keys, and there is no passphrase. |

An account never needs a second key, so derivation would have bought little. If a Bitcoin wallet's 24 words are restored by mistake, they give
an empty account, whose name `restore` prints.
