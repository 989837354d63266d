//! Fuzz targets for all that reads what a stranger wrote. `scripts/fuzz` runs them under libFuzzer, and this
//! crate's test runs each for a moment.
//!
//! A target panics when the code under it does, or when its oracle fails. Seeds are made by running the real
//! code, so they follow every change of format.

mod api;
mod api_client;
mod api_samples;
mod balance_proof;
mod basalt_client;
mod basalt_p2p;
mod basalt_rpc;
mod books;
mod bulletin;
mod damage;
mod decoders;
mod files;
mod gossip;
mod http;
mod mempool;
mod mend;
mod peer_port;
mod policy;
mod receipt;
mod record;
mod record_files;
mod released_store;
mod replica;
mod sessions;
mod signer_frames;
mod store_files;
mod transport;
mod wallet_files;
mod wallet_list;

/// One thing to fuzz.
pub struct Target {
    /// The name of its module.
    pub name: &'static str,
    /// Inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Tries one input.
    pub run: fn(&[u8]) -> Outcome,
}

/// How far an input got. A target whose seeds and their mutants are all turned away tests nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It was refused.
    Refused,
    /// It was acted on.
    Taken,
}

impl Outcome {
    fn taken_if(taken: bool) -> Self {
        if taken { Self::Taken } else { Self::Refused }
    }
}

macro_rules! target {
    ($name:ident) => {
        Target { name: stringify!($name), seeds: $name::seeds, run: $name::run }
    };
}

/// Every target.
pub const TARGETS: &[Target] = &[
    target!(replica),
    target!(policy),
    target!(sessions),
    target!(books),
    target!(mempool),
    target!(api),
    target!(basalt_rpc),
    target!(basalt_client),
    target!(basalt_p2p),
    target!(transport),
    target!(gossip),
    target!(decoders),
    target!(files),
    target!(signer_frames),
    target!(receipt),
    target!(balance_proof),
    target!(record),
    target!(record_files),
    target!(store_files),
    target!(released_store),
    target!(api_client),
    target!(bulletin),
    target!(wallet_list),
    target!(wallet_files),
];

fn encode(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("the value has an encoding")
}
