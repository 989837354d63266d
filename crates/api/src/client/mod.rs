//! A typed client: one method for each route. It never retries, since only the caller knows where else to ask.
//! A method that reads several pages does wait out the rate limit between them.

mod amendments;
mod connection;
mod customers;
mod deposits;
mod error;
mod events;
mod network;
mod operator;
mod pages;
mod requests;
mod sse;
#[cfg(test)]
mod tests;

pub use connection::{COOKIE_FILE, Client};
pub use customers::FeedStream;
pub use error::ClientError;
pub use events::EventStream;
pub use pages::Trail;
