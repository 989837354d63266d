//! Who told us something, so that no peer can use up the room of another.

/// The peer that a claim came from, by its identity on the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sender(pub [u8; 32]);
