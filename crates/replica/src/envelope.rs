//! The kind of message in which the blocks and the requests of new rules travel. It names those rules, and holds an ordinary message.
//!
//! A node bans a peer whose message it cannot decode, but skips a kind that it does not know. Release 0.3.0 thus skips every envelope, and
//! a later build skips those of rules that it lacks. So new rules are free to add to blocks and requests.

use borsh::BorshSerialize;
use chain::{Request, Rules};

use crate::Bytes;

/// The first byte of an envelope, in gossip and between two peers alike.
const KIND: u8 = 128;

/// The bytes of `message`, in the envelope of `rules` if there are any.
pub(crate) fn wrap(rules: Option<Rules>, message: &impl BorshSerialize) -> Bytes {
    let bytes = match rules {
        Some(rules) => borsh::to_vec(&(KIND, rules, message)),
        None => borsh::to_vec(message),
    };
    bytes.expect("messages are bounded and hold no floats").into()
}

/// The rules that the envelope names, if there is one, and the message.
pub(crate) fn open(bytes: &[u8]) -> (Option<Rules>, &[u8]) {
    match *bytes {
        [KIND, a, b, c, d, ref message @ ..] => {
            (Some(Rules::of_version(u32::from_le_bytes([a, b, c, d]))), message)
        }
        _ => (None, bytes),
    }
}

/// The first byte of the message, which says what kind it is.
pub(crate) fn kind_inside(bytes: &[u8]) -> Option<u8> {
    open(bytes).1.first().copied()
}

/// The rules under which alone a node can decode all of `requests`, unless release 0.3.0 can.
fn needed_by(requests: &[Request]) -> Option<Rules> {
    requests.iter().map(Request::oldest_rules).reduce(Rules::or_newer).filter(|it| it.requires_annex())
}

/// What decides a message's envelope.
#[derive(Clone, Copy)]
pub(crate) enum Contents {
    /// Blocks, with the newest rules that any of them names or its requests need. A laggard still gets those that tell it to upgrade.
    Blocks(Option<Rules>),
    /// Requests, with the rules that they need, if those have an envelope. They go under no older ones than their sender has reached.
    Requests(Option<Rules>),
    Other,
}

impl Contents {
    pub(crate) fn of_blocks<'a>(blocks: impl IntoIterator<Item = &'a chain::Block>) -> Self {
        let rules = blocks.into_iter().flat_map(|it| [it.body.named_rules(), needed_by(&it.body.requests)]);
        Self::Blocks(rules.flatten().reduce(Rules::or_newer))
    }

    pub(crate) fn of_requests(requests: &[Request]) -> Self {
        Self::Requests(needed_by(requests))
    }

    /// The envelope that a node uses once its chain has `reached` those rules.
    pub(crate) fn envelope(self, reached: Rules) -> Option<Rules> {
        match self {
            Self::Blocks(named) => named,
            Self::Requests(needed) => {
                Some(reached.or_newer(needed.unwrap_or(reached))).filter(|it| it.requires_annex())
            }
            Self::Other => None,
        }
    }

    /// Whether an honest node could have used that `envelope`. Gossip is relayed byte for byte, so a new block without its envelope would
    /// get its relays banned, and an old one inside an envelope would be hidden from older builds.
    pub(crate) fn fits(self, envelope: Option<Rules>) -> bool {
        self.envelope(envelope.unwrap_or(Rules::FIRST)) == envelope
    }
}
