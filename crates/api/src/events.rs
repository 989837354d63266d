//! The event stream. Its cursor counts places in the queue, so it means the same at every node and after any restart.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{RequestStatus, Status};

/// The `data` of a server-sent event.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The node's status, whenever it changes. Only the latest is ever sent.
    Status(Status),
    /// A withdrawal was saved. Each is sent once, in the order of the queue.
    Saved(RequestStatus),
    /// A withdrawal was mined, in the order of the queue. After a Basalt reorg it is sent again.
    Paid(RequestStatus),
}

/// How many withdrawals a reader has seen saved and paid. It is each event's `id`, written `SAVED-PAID`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    /// The `seq` of the next `saved` event.
    pub saved: u64,
    /// The `seq` of the next `paid` event.
    pub paid: u64,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.saved, self.paid)
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split_once('-')
            .and_then(|(saved, paid)| Some(Self { saved: saved.parse().ok()?, paid: paid.parse().ok()? }))
            .ok_or("a cursor is two numbers, such as 120-95")
    }
}
