# An attack on the rolling upgrade and the override

An independent test read both redesigns, and then mixed the real 0.3.0 with this build. Each network had five devices and no load, and each story was played once.

## The upgrade held

| Tried | Outcome |
|---|---|
| Separate signers, upgraded one by one, with one step back, and a market of 0.5 sat/vB at two new devices of five | Every withdrawal was paid once. No log showed a ban or a cold device. |
| A new signer behind an old node, and the reverse | Both pay. Readiness counts the signer's build, which is right. |
| Version 3 in force while two devices and the only pool had a new signer behind an old node | I expected a lost quorum, since those count as ready. The halted nodes went on carrying their signers' messages, and the network paid. |
| Two devices killed and a Basalt reorg 3 deep, soon after the posting | They went on. |
| A laggard pool, and a laggard follower that restarted, 110 Basalt blocks behind the posting | Both halted, and caught up once upgraded. The follower then gave the same balance, deposits and reserve as one that never lagged. |
| Event cursors of 0.3.0 at a new node and the reverse, and a feed cursor of 0.3.0 | The same events and entries. |

One wrong guess came from reading: the refusal for a market above the cap is gone from the wire, so its sender would be banned. But 0.3.0 only shows that delay, and never sends it.

Not tried: a reorg that undoes the posting itself, and a payout that needs a young coinbase in a mixed quorum. By reading, the two releases then choose different coins, so that payout waits as under 0.3.0 until one quorum has upgraded.

The runbook had three gaps. It left out `basalt.trust_link`. Its check of the version passes with a signer that was never restarted. And it allowed going back "until the rules are amended", although devices approve on the strength of who is ready at that moment.

## The override had two faults

1. A refusal for a payout gave only the height of its block, and the runbook said to name that block. No running node's status has that hash, so the only command left in sight was `--force`. The refusal now spells out the name.
2. A device counted as unheard both when it was silent and when it answered with more than this one had. With a Basalt server one block behind, that is every device. The operator was told to start them, or list them as absent if they hold no later final block, which their statuses confirm.
   The order then dropped their answers, and so their locks. After a power cut a lock can be all that is left of a seal. I staged the order's taking effect, and not that loss, which also needs a fork.
   `absent` now excuses only silence. Better words alone would have left the trap. The price is that a device which answers with a false lock can be passed only by force, as one with a false status already could.

The shortcut of five witnesses held. They are warm, this device has reached them, and it takes their locks as the order takes effect.

A device of 0.3.0 refuses `--block` with an error about JSON. Upgraded while cold, it takes the override, so the runbook now says to do that.

## Three changes that were reviewed

- **The founding mark of 30 days** is weaker, by the length of its window. A mark is deleted only on the machine where the key signs, so a key that was carried elsewhere and comes back to an empty disk starts as unused. The threat model lists that.
  It founds nothing while a seal or a payout is in sight. It does skip the 8 s in which its old roll calls expire.
- **The twin test's `force`** only gets the twin to run, as the old override did. What it asserts of two live copies is unchanged.
- **The simulated operators' `absent`** does without the devices that the old override ignored, and they still name the true newest block. So the random runs are as strict as before, and say nothing about a name that is too low. Only the directed tests do.
