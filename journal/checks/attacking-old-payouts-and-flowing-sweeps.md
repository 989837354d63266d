# Attacking old payouts, spare nonces, the trees and flowing sweeps

This is an independent check of the rules that came between 58308ab1 and 93a36387. It had about half an hour. It found one break, which is older than those commits and is repaired.
Each section says what was run and what was only read.

## A large deposit that pays for the script

A device signs a forward that charges a deposit's higher limit for the script only once five devices have asked for one. We staged twelve attacks: pins of two, three and eight deposits, with the victim inside or outside,
a market that then rose from 40 sat/vB to between 44 and 200, and one or four hostile devices that stalled every session and asked for the script.

- **One device** was refused in all six of its runs. By stalling it pushes the forward off the key path, so the deposit paid 79,492 sat at 200 sat/vB.
- **Four devices** had the script granted in four of their six. An honest coordinator had become the fifth voice, 250 ms after its session began, although it should wait 30 s.

That wait is one timer, which outlasts blocks and passes so that quick blocks cannot keep the script away for ever. Only a successful session ended it, or a pass of the first device with nothing due. A pinned forward is due and cannot be built, so neither happened.
The attackers stall a session until a Basalt block cuts it short, which takes luck or many tries. They pin the connector until the deposit is old, and the timer has long run out when the market lets a new session begin.
In a control without that first session, no forward was asked for by the script.

| Repair | Verdict |
|---|---|
| End the timer after a pass that starts nothing. | Not built. A device that stepped in once makes no more passes of its own, and would keep its timer. |
| Give each forward its own 30 s. | Not built. With blocks under 30 s apart, the script would never be reached. |
| Forget the timer after 60 s with nothing to sign. | Chosen. The last device's passes are 42.5 s apart, so real stalls still add up. |

`four_devices_cannot_save_up_an_honest_ones_patience_until_a_large_payment_is_old` failed before the repair. Two ways remain, and we staged neither. Four devices win if the pin becomes evictable between 30 and 60 s after the session that was cut short.
They also win if, with hostile members, they really stall sessions for 30 s. The band and the deposit's limit bound the charge in both.

### A second attack, on the repair

Both 197cc9a6 and f58e709f were then checked independently once more.

- **In a halt, one device is enough. We ran this.** A lone device asked for a forward by the script with a fee of 44,080 sat, where the address states 4,096. An honest device refused it, and accepted it after a deep reorg had halted the vault, because thrift judges nothing then.
  Only the deposits of an account with an advance are forwarded in a halt. Devices now ask for five voices in a halt too. One test failed before that repair, and another shows that a halted vault still gets such a payment back when every session stalls. [A later attack](final-fuzzing.md#attacks-on-the-last-repairs) found that it misses joint forwards.
  A joint forward's fee allows for the connector's script in any case. After the address's deadline one device is enough too, as was known.
- **Staying away gains nothing. We ran this.** A device allows the script at once if those online have no aggregate key. With all members online, none of the 1,940 sets of one to four absent devices brings that about.
- **Four devices have a third way, which we only read.** A coordinator has one timer for all addresses, and a spend by the script does not end it. While another address's sweeps truly go by the script, a single stalled session therefore makes it the fifth voice.
  Its request then counts until the connector moves, for up to 144 blocks. One hostile device would need that at four honest coordinators, and the first leaves it out and succeeds in its next pass.

**Can the repair withhold a script that is needed?** By reading, no. A spend with no aggregate key starts on the script and never looks at the timer. Otherwise sessions follow one another until the timer ends, and a coordinator with one under way is never idle.
The timer is lost only if blocks cut every try short within 30 s and that device then rests for over 60 s. The first device rests 0.5 s, and the ninth, which is the fifth honest one at worst, 24.5 s between passes. Slow keys lengthen those rests, but their rounds outlast blocks.

The earlier rule can delay one. Say that a forward by the script stayed within the stated limits, the market left it behind, and sessions still stall. No device has granted a costly script, so none replaces it at the higher limit.
It waits for the market, as [after a restart](attacking-the-segments-and-thrift.md#the-rule-that-was-wrong). We did not stage that.

## Flowing sweeps and packed coins

**Run.** Fifteen devices burnt every fee output whole and made the dearest payout in each of 20 rounds, with sweeps in flow and two reorgs of two blocks. The fee outputs grew from round to round.
The reserve lost 2,850,105 sat under a daily limit of 3,000,000, and nothing that is owed was touched. After each round the stored books opened equal to the live ones, with the counts of sweeps that are rebuilt on reading.
The release's stores still open, pay and credit in the two stories of an upgrade that we ran.

**Read.** `Need` changes only which outputs are planned. Each is still cut to the budget, and a sweep still burns only its own. Top-ups and replacements are at least twice what the address holds, so they make every older output spare.
The release's list of coins and its two kinds of change keep their bytes. Coins of over 42 BTC now lie among the special ones, and each reader of those filters by claim or surplus. Coins with equal tags and amounts have interchangeable entries.

## Old payouts

**Read,** and the existing tests were run again. A batch must be one branch before it is marked, each link is a header's hash, and a body's hash covers its signatures. So only the very bytes that the payout names go unchecked.
Only the download passes `Assume`, so gossip and the audit check everything. What remains is by design: the age is the Basalt server's word, and a node that was away for a day does not notice a forgery that both layers signed for.

## Spare nonces

**Read,** and the existing tests were run again. A spare cannot be cloned or encoded, leaves the stock by a move, and names its key. Each job draws its bytes from the operating system, and the node stops if it cannot.
Randomness that repeats gives the same nonces, as it did before. The stock does make a restored snapshot of memory worse. Before, only nonces that were on order at that moment came back. Now up to 32,768 do, and go to whoever asks next.
The threat model already excludes such a restore.

## The store

**Run.** Three new tests found nothing. One compares the store with a model on keys that are empty, begin one another or share 700 bytes. One changes and cuts off every byte of a segment of three tables. One tears a record of three tables at every byte that it changed.
The eight tests of a real node on a bad or full disk pass. **Read:** the order of syncs and manifests. We cut no real power.

## The bid ahead of the market

**Only read.** The bid is capped by the top of the band and by the budget, and the policy has not changed. A device can post 3/4 of the fair price, which six blocks later looks like a rising market.
Payouts of 25,000 vB and more then pay a fifth over a flat market. Thrift allows a thirty-second on top, which makes nearly a quarter, even when the budget is too short for an honest device to bid it. So "about a tenth over the market" no longer held for large payouts, and the threat model now says so.

## Who runs the Basalt server

**Only read.** Every new HTTP connection is checked, and redirects and proxies are off. The port for peers is not checked, and the service file no longer keeps the node from binding it.
But a block from there must match the hash that the checked server gave, its merkle root, and the rules against repeated and inner hashes. One whose witness matters is fetched again. An impostor there can therefore only delay.

## Compact blocks, the express path and a seal's round trip

**Only read,** in the second attack.

| Aim | Outcome |
|---|---|
| Poison a valid block. | We found no way. A rebuilt body must match the header's hash, which covers the signatures. A failure is not remembered, and only an accepted block counts against its ticket or as sent. Two requests with one tag cost a round trip. |
| Get an honest peer banned. | We found no way. A wrong rebuild asks for the block and blames nobody, and a node passes on only what it has accepted. One scan of the fullest mempool costs its sender under 900 units, where 20,000 get it ignored and 200,000 banned. |
| Cause a panic. | We found no way. Tags are bounded when they are decoded, the express queue never exceeds its 16, the hub's remainder is checked, and times saturate. |
| Cause unbounded work. | Scans and whole blocks are charged to the peer. It can still draw 16 MB a second with `WantBlock`. Loading an old block for a compact one is charged by its requests and not by its bytes, so a block full of credits is too cheap. |
| Find a member. | **Timing gives a hint.** No message names one, and a member that hears a device sends express to it alone. But the hub gives members a request up to a few rounds of 500 ms before others have it. A stranger can ask any neighbour whether it has that request, by an offer or by a made-up compact block. A hidden member's own relays get it early too. The threat model now says so. We did not measure how sure the guess is. |
| Stretch a seal's timeouts. | A device measures only from its own prevote to that round's seal. It takes three slow seals of five to move the median, and the wait for a proposal grows by at most 600 ms. No vote's safety depends on it. |

## Changed tests

- **41053ca1, the operators' seal number.** A lower number makes an override take effect sooner, so the checks of safety are at least as hard. For progress it is looser in just the intended case, a seal that every node has lost and the checker never asked about.
  "Shown to a client" there means shown to `Checker::ask`, which syncs the store first. A seal that only a story's own read had shown is not counted.
- **d2086860, holding the servers twice,** changes no assertion. The devices now really lack the block, so the three stories are at least as strict.
- **d0a1ef6f, waiting for Basalt's blocks,** changes no assertion either. Both waits are in the staging, and depend on Basalt's height alone.
