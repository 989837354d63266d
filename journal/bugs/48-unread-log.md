# Bug 48: a node hung while nobody read its log

## How it showed

When standard error was a pipe whose reader had stalled, the node stopped answering and signing once 64 KiB were waiting. A stranger could cause those lines.

## Cause

Every thread wrote its own log lines, and blocked in the write.

## Fix

One thread writes the log, from a queue of 4,096 lines. While the queue is full, lines are dropped, and the log later says how many. The reason why a node cannot run goes the same way, and so does the message of a panic. A stalled reader delays either by five seconds at most.

## Cost

A node that is killed can lose the lines of its last moment, unless its log is a plain file. A file has no reader to wait for, so it is still written directly.

## Tests

`a_node_goes_on_when_nobody_reads_its_log` in `crates/larkspur/tests/node/starved.rs` starts a node on a pipe that is already full.

## Checked independently

The first fix **broke** in two ways, and both are fixed.

- A panic still wrote to standard error itself. A node whose database file was cut short should set its store aside, but it hung for good on a full pipe. The test is `nor_does_a_panic_wait_for_the_log_to_be_read`.
- The warning about dropped lines went into the full queue, and was dropped with its count, so the log reported one line of thousands. It now waits until the queue is empty. The test is `it_says_how_many_lines_it_has_dropped`.

A second check read the panic hook, and found no way to hang it. While the log's reader is stalled, a thread that panics waits up to 5 s, and its message is dropped if the queue is full.
