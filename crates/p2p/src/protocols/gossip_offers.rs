//! Makes gossipsub forget the messages that were offered to it and never came.
//!
//! It records each id that it asks for, asks nobody else for that id, and clears the record only if the message comes or
//! peer scoring is on. Scoring would remember every message for two minutes instead. But it also clears the record when a
//! blacklisted peer sends the message, and does nothing else then. So we hand it a stand-in from a peer that does not exist.

use std::collections::VecDeque;
use std::time::Instant;

use bitcoin::hashes::{Hash, sha256};
use libp2p::PeerId;
use libp2p::gossipsub::{
    self, IdentityTransform, Message, MessageId, RawMessage, WhitelistSubscriptionFilter,
};
use libp2p::swarm::{ConnectionId, NetworkBehaviour};

use super::gossip_frame::{Id, topic};
use super::gossip_handler::HandlerEvent;
use crate::timeouts;

pub(super) type Gossipsub = gossipsub::Behaviour<IdentityTransform, WhitelistSubscriptionFilter>;

/// The offers of the last few seconds.
pub(super) struct Offers {
    nobody: PeerId,
    /// When each came, its ids, and an empty frame for their stand-ins.
    recent: VecDeque<(Instant, Vec<Id>, HandlerEvent)>,
}

/// A message's id is its hash. A stand-in holds the id itself, and has a sequence number, which no peer's message may have.
pub(super) fn message_id(message: &Message) -> MessageId {
    match message.sequence_number {
        None => MessageId::new(sha256::Hash::hash(&message.data).as_ref()),
        Some(_) => MessageId::new(&message.data),
    }
}

impl Offers {
    pub(super) fn new(gossipsub: &mut Gossipsub) -> Self {
        let nobody = PeerId::random();
        gossipsub.blacklist_peer(&nobody);
        Self { nobody, recent: VecDeque::new() }
    }

    /// Records the IHAVE in `frame`, which names these ids.
    pub(super) fn record(&mut self, ids: Vec<Id>, frame: &HandlerEvent) {
        if let HandlerEvent::Message { rpc, .. } = frame {
            // Gossipsub offers no other way to make a frame.
            let mut rpc = rpc.clone();
            rpc.control_msgs = Vec::new();
            let empty = HandlerEvent::Message { rpc, invalid_messages: Vec::new() };
            self.recent.push_back((Instant::now(), ids, empty));
        }
    }

    pub(super) fn forget_old(&mut self, gossipsub: &mut Gossipsub) {
        while let Some((_, ids, mut frame)) =
            self.recent.pop_front_if(|(at, ..)| at.elapsed() >= timeouts::GOSSIP_OFFER)
        {
            if let HandlerEvent::Message { rpc, .. } = &mut frame {
                rpc.messages = ids.iter().map(stand_in).collect();
            }
            gossipsub.on_connection_handler_event(self.nobody, ConnectionId::new_unchecked(0), frame);
        }
    }
}

fn stand_in(id: &Id) -> RawMessage {
    RawMessage {
        source: None,
        data: id.to_vec(),
        sequence_number: Some(0),
        topic: topic().hash(),
        signature: None,
        key: None,
        validated: false,
    }
}
