//! The small types that every other crate shares: keys, units, ids, time, encodings, a timer, a rate limiter and a backoff.
//!
//! This crate knows no rule of the bridge, and it reads no clock, disk or socket.

mod backoff;
mod bech32_keys;
pub mod codec;
mod hex_bytes;
mod ids;
mod keys;
mod rate_limiter;
mod recent;
mod sender;
pub mod text;
mod time;
mod timer;
mod units;

pub use backoff::Backoff;
pub use bech32_keys::{Bech32Key, KeyTextError, as_bech32};
pub use ids::{BlockHash, BlockId, GenesisHash, Height, RequestId, SealNumber, Seq, Slot, StatementId};
pub use keys::{Digest, InvalidSecretKey, Key, SECP, SecretKey, Signature};
pub use rate_limiter::RateLimiter;
pub use sender::Sender;
pub use time::{Millis, Now};
pub use timer::Timer;
pub use units::{BasaltHeight, Epoch, FeeRate, Sats, VBytes, Weight};
