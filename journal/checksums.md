# Checksums on accounts and key files

**The problem.** An account was 64 hex digits. An outside review mistyped one digit of a recipient, and three transfers in four
went through, to accounts that nobody owns. The wallet's only check was that the bytes are a point on the curve, which about half
of all strings are, and the API did not check even that. A key file with one wrong digit was silently another key. Public and
secret keys also looked alike, so that either could be pasted in the other's place.

**The decision.** Both are written in bech32m, as `lark1…` and `larksecret1…`, and bare hex is refused. Bitcoin engineers know the
format, every Bitcoin library has it, and it detects any four wrong characters, where Base58Check and EIP-55 only make detection
likely. A test tries every substitution, insertion, deletion and swap of two characters in eight keys of each kind.

**Where it applies.** We considered giving every `Key` the one form, which would have been the simpler rule. But the scenario
outputs give producers and members in hex, and auditors compare those with the bytes of the vault's script. So the rule is that a
key that somebody *writes* has a checksum: every account, every key in network.toml, and a rig's target. A typo in a device's key
would found a vault with one device fewer, and one in a rig's target would mine for nobody. Keys of signers that a node only
*reports* stay in hex. So do peers' identities, because a wrong one fails its handshake, is logged, and loses nothing.

**A checksum does not make a key.** Faulty software can put a correct checksum on 32 bytes that are not a point. A transfer to such
an account is now invalid, a node gives no deposit address for one, and `larkspur genesis` refuses one. The decoder itself does not
check, since that would cost a square root for each account of every genesis file and every page of the queue.

**Not covered.** A deposit's memo holds the bare 32 bytes. Nobody types it: the node makes the script from a checksummed account.
A depositor who builds the memo by hand and gets it wrong loses the deposit.
