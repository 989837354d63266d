# Running the tests

## The problem

The README's `scripts/test` took 90 minutes on two cores. A scheduler of our own ran the suites side by side on large machines, and CI took 42 minutes on 32 cores, because each step waited for the last.
Of the documents' commands, only those for pools and the runbook's were run from their own text.

## The runner

Nextest replaces the scheduler. It runs each test in a process of its own, so the semaphores that limited the networks no longer act, and `.config/nextest.toml` states the same limits.
Ports needed no change, since a block of them is claimed by listening on its first. The cache of derived addresses is no longer shared: 35 tests of `custody` took 146 s of CPU against 123 s in one process, and ten of the simulation 28 s against 29 s.

A group's limit is a fixed number, so limits alone would start ten networks on two cores. Each core therefore has three slots, of which a cluster takes 16, another network three or four, and any other test one.
We checked the limits by replacing every test with a short sleep that logged its start and end:

| Cores | Clusters at once | Other networks at once | Before |
|---|---|---|---|
| 32 | 3 | 10, or 8 of the suite `node` | the same |
| 2 | 1 | 2, or 1 of `node` | the same |

Between those sizes the limits are looser than they were. Twelve cores get two clusters, or eight networks of `node` in place of three. `NEXTEST_TEST_THREADS` lowers that.

## The quick tests

They are chosen by suite and module, so a new test of a fast suite is quick without anyone's listing it. That gave 1,582 of 3,310 tests, and `--skip-quick` runs exactly the rest.
A list of every test under some time would cover more of the slow suites, but would have to be measured again after each change.

The quick tests took about 1,250 s of CPU on a busy machine, and their networks wait for about three minutes more. **We estimate 15 minutes on two cores, and did not measure it:** a run on two shared cores had done half the work after 8 minutes, when the cores were needed elsewhere.
That does not count the first build, in which our own crates alone took 49 minutes of CPU on that machine. A first run on two cores therefore misses the aim of 20 minutes whatever it tests.

We first included the cluster in which all 15 devices try every theft. It took 12 s on eight cores, but had not ended after three minutes on two that were shared, so it is left to `--all`.

## CI

All builds and lints now run together, and end before any network starts. Building beside the tests would save a little more, but a compiler also competes for the disk, which no priority prevents.
The seeds of the simulation, about 100 minutes of CPU, run beside the tests at the lowest priority and on under half the cores. The three checks that each need one network come last, together.

## The documents' commands

`scripts/check-guides` runs 30 commands of the README and the guides on the demo, in about two minutes. All passed as written.

It starts a binary that is already built, and so missed that the README's very first command did not work. `cargo run --release -- demo` failed with "could not determine which binary to run", because `larkspurd` had a `default-run` too, as it had in release 0.3.0.
We found that by running the line itself. The script now checks the manifests, since running it would build the workspace once more with other features.

`scripts/check-install` passed unchanged, with the dependencies already compiled: both installations paid a withdrawal.
