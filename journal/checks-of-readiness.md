# A route does not choose its checks of readiness

Each route used to pick a way of reading and a scope, and got the whole view either way. Nothing tied the data to the check, and [`/election`](bugs/old-election.md) had the wrong one.

Now only `http/view/` can make a view. `view/reads.rs` hands out three kinds. The whole view takes a roll call on both chains. `OnLarkspur` takes one on Larkspur, and `Unchecked` takes none.
The last two show only what `view/narrow.rs` lists, so a new query needs both chains until somebody adds it there. Only the metric of a day's withdrawals reads a whole snapshot without a check.

We considered two other ways, and built neither.

- A scope as a type parameter of the view would have touched every query, because those on Larkspur share helpers with the others.
- One check in a middleware would have run at another instant than the read, and the node can fall behind in between.

`crates/larkspur/tests/node/readiness.rs` calls every public route of the OpenAPI document at a node that is cut off, cold, halted and wiped. A route must say `not_ready` unless the test lists it.
The operator's routes are not among them.
