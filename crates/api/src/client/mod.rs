//! A typed client: one method for each route. It never retries, since only the caller knows where else to ask.

mod amendments;
mod connection;
mod customers;
mod deposits;
mod error;
mod events;
mod network;
mod operator;
mod requests;
mod sse;

pub use connection::{COOKIE_FILE, Client};
pub use customers::FeedStream;
pub use error::ClientError;
pub use events::EventStream;
