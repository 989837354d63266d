# Input as people paste and save it

## The problem

The wallet refused its own `bitcoin:` link. It also refused addresses with a stray blank, backup words as people write them down, and files with a byte order mark, and its messages named no cause.

Names had a worse fault. The wallet said "request number 2 is held up", meaning a nonce. `wallet status 2` took that for a place in the shared queue, and showed a stranger's withdrawal as paid. `wallet cancel 2` said "Odd number of digits".

## The decision

`primitives::text` has the three operations that every reader uses.

- `decode` is one call of `encoding_rs`. It follows a byte order mark, since PowerShell writes UTF-16, and guesses nothing. Other bytes get the line's number and "save the file as UTF-8".
- `trim` drops the quotation marks, punctuation and invisible characters that get selected with a value.
- `compact` also drops blanks inside a value. We use it only where a checksum or a fixed length shows that the value is whole.

A reference on the command line is not trimmed. It has no checksum, so another spelling would be another payment.

A refusal says what the text is instead: a mainnet address, an account, a secret key, an abbreviation or a number. It never quotes an address that it cannot read, since that may be a secret.

The wallet now names a held request by its id. A bare number shows only the user's own withdrawal, and a stranger's id is shown with a line that says whose it is. We kept numbers because the released documents and the dashboard use them.

## How we checked

We saved a backup and a key file again in 32 ways, such as with other line ends, encodings and blanks. All 22 that kept the content gave the same key. Nine that added text to the backup or emptied it were refused with the number of words.
The last found a fault: `larkspur pubkey` printed nothing for an empty key file, and succeeded. It now says that the file holds no key.
