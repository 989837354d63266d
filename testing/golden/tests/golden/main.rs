//! Compares the encodings of this build with the recorded ones. The crate's documentation says what to do when they differ.
//!
//! Neighbouring fields of a sample have different values, so that swapping them shows.

#![cfg(test)]

mod golden_basalt;
mod golden_snapshot;
mod golden_store;
mod golden_text;
mod golden_wire;

use chain::testing::{Setup, account, federation, producer, recipient};
use chain::{Action, Params, Request};
use primitives::{GenesisHash, Sats};

/// A network that is small enough for its seals and its vault to be written out.
fn setup() -> Setup {
    let params = Params { epoch_blocks: 20, emergency_delay_blocks: 10, ..Params::default() };
    Setup { weights: vec![3, 2], federation: federation(3, 3, 2), params, ..Setup::default() }
}

/// A request of every kind but a vote, each from another account.
fn requests(network: GenesisHash) -> [Request; 4] {
    let withdraw = Action::Withdraw { script: recipient(0), amount: Sats(50_000), max_fee: Sats(9_000) };
    [
        Request::sign_with_reference(network, &account(0), 0, withdraw, "invoice-7".parse().unwrap()),
        Request::transfer(network, &account(1), 0, account(9).key(), Sats(7_000)),
        Request::advertise(network, &account(2), 0, Some(&producer(1))),
        Request::sign(network, &account(3), 0, Action::Cancel),
    ]
}
