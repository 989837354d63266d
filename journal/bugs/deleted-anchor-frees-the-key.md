# Deleting a running device's anchor let a second process take its key

## How it showed

An independent test of the operators' tools deleted the anchor, and a second node with that key then started on the same machine. It was held back only like [a copy on another machine](copy-with-one-identity.md), which becomes warm if the first process is silent for 30 s.

## Cause

The lock was on the deleted file.

## Fix

The holder also listens on a socket in Linux's abstract namespace, which is named after the anchor and its directory. Nobody can delete that, and it ends with the process. A second process that finds it runs without an anchor, and stays cold for as long as the first exists, even stopped.

We had rejected such a socket because any user can bind its name first. The kernel says who listens, so only one of the same user counts. A stranger can take this second lock away, and no more.

## What we rejected

Refusing to start, as a node does beside a locked file. A node that runs tells its operator through its status that the key is in use, and takes over when the first has ended. That is what a copy does on any other machine.

## Cost

The second process has no anchor until its next start, so that start is cold. A process of another user or network namespace is still treated as a copy on another machine.

## Tests

`one_process_holds_it_even_if_its_file_is_deleted` was expected to fail, and passes unchanged. `the_second_process_is_then_held_back_until_the_first_has_ended` is new. No test has a second user.
