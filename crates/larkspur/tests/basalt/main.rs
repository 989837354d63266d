//! `larkspur basalt` as a real process: its RPC, its controls, its crashes, and an outsider's view of it.
#![allow(clippy::unwrap_used, clippy::panic, reason = "a helper that fails should fail its test")]

mod crashes;
mod outsider;
mod process;
mod rpc;
