# The test of a silent cut sent its message on a connection that was about to be replaced

## How it showed

`a_peer_comes_back_after_a_silent_cut` failed once in a full run of the tests, because its last message never came. With 200 copies running at once, that happened in four runs of 394.

## Cause

After the cut both nodes dial. If they do so at once they may close both connections and start over, and a message on the first is lost. In each of the four failures, both nodes had reported that connection's end and then a new one.
That is what the network promises its replica, so the peer had come back, and the test was wrong to rely on one message.

## Fix

The test sends another message when, and only when, the sender is told of a new connection, and the last one must arrive. Its time limit has not changed.

## Checked independently

A reading agreed that the old test was wrong. It found that a first replacement, which sent the same message again, could hide the loss of one copy. The messages are now numbered, as it proposed.
