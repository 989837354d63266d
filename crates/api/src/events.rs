//! The event stream. Its cursor counts places in the queue, so it means the same at every node and after any restart.

use std::fmt;
use std::str::FromStr;

use primitives::Seq;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Deposit, RequestStatus, Status};

/// The `data` of a server-sent event.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The node's status, whenever it changes. Only the latest is ever sent.
    Status(Box<Status>),
    /// A withdrawal was saved. Each is sent once, in the order of the queue.
    Saved(RequestStatus),
    /// A withdrawal was mined, in the order of the queue. After a Basalt reorg it is sent again.
    Paid(RequestStatus),
    /// A withdrawal's payout has six confirmations, so its `txid` can be relied on. These too come in the order of the queue.
    Confirmed(RequestStatus),
    /// A deposit of the account that the reader has named is in a new state. The cursor does not count these.
    Deposit(Deposit),
}

/// How many withdrawals a reader has seen saved, paid and confirmed. It is written
/// `SAVED-PAID-CONFIRMED`, or `SAVED-PAID` for a reader that wants no `confirmed` events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    /// The `seq` of the next `saved` event.
    pub saved: u64,
    /// The `seq` of the next `paid` event.
    pub paid: u64,
    /// The `seq` of the next `confirmed` event, if the reader wants them.
    pub confirmed: Option<u64>,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.saved, self.paid)?;
        self.confirmed.map_or(Ok(()), |confirmed| write!(f, "-{confirmed}"))
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split('-').map(str::parse).collect::<Result<Vec<u64>, _>>().as_deref() {
            Ok(&[saved, paid]) => Ok(Self { saved, paid, confirmed: None }),
            Ok(&[saved, paid, confirmed]) => Ok(Self { saved, paid, confirmed: Some(confirmed) }),
            _ => Err("a cursor is two or three numbers, such as 120-95-80"),
        }
    }
}

/// Each event's `id`, by which a stream is resumed. It is written as its cursor, and then `-SEQ.TAG` for each payout.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EventId {
    /// How far the reader has come.
    pub cursor: Cursor,
    /// Some of the payouts up to there, oldest first, which name the branch of Basalt. Counts alone would not show that a reorg has replaced one.
    pub payouts: Vec<ToldPayout>,
}

/// A payout as a reader was told of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ToldPayout {
    /// The first of its payments that was reported.
    pub seq: Seq,
    /// A short hash of its txid and of the height at which it was mined.
    pub tag: u32,
}

impl From<Cursor> for EventId {
    fn from(cursor: Cursor) -> Self {
        Self { cursor, payouts: Vec::new() }
    }
}

impl fmt::Display for EventId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.cursor)?;
        self.payouts.iter().try_for_each(|it| it.fmt(f))
    }
}

/// Its part of an [`EventId`].
impl fmt::Display for ToldPayout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "-{}.{:08x}", self.seq.0, self.tag)
    }
}

impl FromStr for EventId {
    type Err = &'static str;

    fn from_str(mut text: &str) -> Result<Self, Self::Err> {
        let mut payouts = Vec::new();
        while let Some((rest, last)) = text.rsplit_once('-')
            && let Some((seq, tag)) = last.split_once('.')
        {
            let (Ok(seq), Ok(tag)) = (seq.parse(), u32::from_str_radix(tag, 16)) else {
                return Err("that cursor is not the id of an event");
            };
            payouts.push(ToldPayout { seq: Seq(seq), tag });
            text = rest;
        }
        payouts.reverse();
        Ok(Self { cursor: text.parse()?, payouts })
    }
}
