# Two devices of four denied what the other two were telling them

## How it showed

Two stories of the simulation had been expected to fail [for networks with 3 and 2 of 4](emergency-minority.md). We had put both down to a split. In fact all four devices were connected in the first, and in the second the producers held the settlement and were in reach.

## Cause

A roll call ended with the first two words that were level with the node, whatever the others said. And a device believed a settlement that its server could not bear out only from another device.

## Fix

Words that are no majority do not suffice while the devices that are ahead, or have yet to answer, could pass a roll call themselves. A connected device gets 500 ms to answer. We count them because one liar could otherwise silence the two survivors for good.
A node that gets the words from a device refuses a minority if any word is ahead, since that device's own chains have borne it out.

In such a federation, a device also waits once for a settlement that any other peer holds, if both layers have signed its payout.

Our first version still failed. The last word was dropped unread, because the roll call seemed complete as soon as nobody owed an answer.

## Cost

None where the emergency threshold is a majority. Elsewhere a read waits for a third word, or for half a second if two devices are connected and silent. Two liars of four can silence the nodes.
A stranger with a signed emergency payout can keep a device out of roll calls until a block as high is final, once for each start.

## What stays open

A half that is really cut off, behind Basalt servers that have stalled, sees what it would if the other half had died. We tried demanding a majority in every roll call. No node of two survivors ever answered again, in all three stories of an emergency that we ran, so no wallet could withdraw.

## Tests

`nor_do_two_lagging_devices_of_four` and `nor_when_two_devices_of_four_return_without_it` now pass. `two_devices_of_four_that_are_cut_off_behind_stalled_servers_do_not_answer_from_the_past` is new, and is expected to fail.
