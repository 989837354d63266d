//! A libp2p protocol that opens two long-lived streams on every connection and hands them over.
//!
//! Request-response would negotiate a stream for each message, which costs a round trip on the path of every
//! vote and keeps no order.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::{Ready, ready};
use std::task::{Context, Poll};

use libp2p::core::transport::PortUse;
use libp2p::core::{Endpoint, InboundUpgrade, OutboundUpgrade, UpgradeInfo};
use libp2p::swarm::handler::{ConnectionEvent, FullyNegotiatedInbound, FullyNegotiatedOutbound};
use libp2p::swarm::{
    ConnectionDenied, ConnectionHandler, ConnectionHandlerEvent, ConnectionId, FromSwarm, NetworkBehaviour,
    SubstreamProtocol, ToSwarm,
};
use libp2p::{Multiaddr, PeerId, Stream};

/// One of a connection's two streams. Each has its own flow control, so neither can block the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamKind {
    /// Votes, signatures and everything else that a withdrawal waits for.
    Urgent,
    /// Sync data.
    Bulk,
}

impl AsRef<str> for StreamKind {
    fn as_ref(&self) -> &str {
        match self {
            Self::Urgent => "/larkspur/prompt",
            Self::Bulk => "/larkspur/bulk",
        }
    }
}

/// A stream that is ready for use in both directions.
#[derive(Debug)]
pub struct StreamOpened {
    /// The other end.
    pub peer: PeerId,
    /// Which of the two streams it is.
    pub kind: StreamKind,
    /// The stream itself.
    pub stream: Stream,
}

/// Yields at most one [`StreamOpened`] of each kind for each connection. The side that dialled opens the streams.
#[derive(Default)]
pub struct Streams(VecDeque<StreamOpened>);

/// The handler of [`Streams`] for one connection.
pub struct Handler {
    to_open: Vec<StreamKind>,
    to_accept: Vec<StreamKind>,
    opened: VecDeque<(StreamKind, Stream)>,
}

/// Negotiates a new stream as one of these kinds.
pub struct StreamUpgrade(Vec<StreamKind>);

impl NetworkBehaviour for Streams {
    type ConnectionHandler = Handler;
    type ToSwarm = StreamOpened;

    fn handle_established_inbound_connection(
        &mut self,
        _: ConnectionId,
        _: PeerId,
        _: &Multiaddr,
        _: &Multiaddr,
    ) -> Result<Handler, ConnectionDenied> {
        Ok(Handler {
            to_open: Vec::new(),
            to_accept: vec![StreamKind::Bulk, StreamKind::Urgent],
            opened: VecDeque::new(),
        })
    }

    fn handle_established_outbound_connection(
        &mut self,
        _: ConnectionId,
        _: PeerId,
        _: &Multiaddr,
        _: Endpoint,
        _: PortUse,
    ) -> Result<Handler, ConnectionDenied> {
        Ok(Handler {
            to_open: vec![StreamKind::Bulk, StreamKind::Urgent],
            to_accept: Vec::new(),
            opened: VecDeque::new(),
        })
    }

    fn on_swarm_event(&mut self, _: FromSwarm) {}

    fn on_connection_handler_event(
        &mut self,
        peer: PeerId,
        _: ConnectionId,
        (kind, stream): (StreamKind, Stream),
    ) {
        self.0.push_back(StreamOpened { peer, kind, stream });
    }

    fn poll(&mut self, _: &mut Context<'_>) -> Poll<ToSwarm<StreamOpened, Infallible>> {
        self.0.pop_front().map_or(Poll::Pending, |opened| Poll::Ready(ToSwarm::GenerateEvent(opened)))
    }
}

impl ConnectionHandler for Handler {
    type FromBehaviour = Infallible;
    type ToBehaviour = (StreamKind, Stream);
    type InboundProtocol = StreamUpgrade;
    type OutboundProtocol = StreamUpgrade;
    type InboundOpenInfo = ();
    type OutboundOpenInfo = ();

    fn listen_protocol(&self) -> SubstreamProtocol<StreamUpgrade> {
        SubstreamProtocol::new(StreamUpgrade(self.to_accept.clone()), ())
    }

    /// The peer manager decides when a connection ends.
    fn connection_keep_alive(&self) -> bool {
        true
    }

    fn poll(
        &mut self,
        _: &mut Context<'_>,
    ) -> Poll<ConnectionHandlerEvent<StreamUpgrade, (), (StreamKind, Stream)>> {
        if let Some(kind) = self.to_open.pop() {
            let protocol = SubstreamProtocol::new(StreamUpgrade(vec![kind]), ());
            return Poll::Ready(ConnectionHandlerEvent::OutboundSubstreamRequest { protocol });
        }
        self.opened
            .pop_front()
            .map_or(Poll::Pending, |kind| Poll::Ready(ConnectionHandlerEvent::NotifyBehaviour(kind)))
    }

    fn on_behaviour_event(&mut self, _: Infallible) {}

    fn on_connection_event(&mut self, event: ConnectionEvent<StreamUpgrade, StreamUpgrade>) {
        match event {
            ConnectionEvent::FullyNegotiatedOutbound(FullyNegotiatedOutbound { protocol, .. }) => {
                self.opened.push_back(protocol);
            }
            ConnectionEvent::FullyNegotiatedInbound(FullyNegotiatedInbound { protocol, .. })
                if self.to_accept.contains(&protocol.0) =>
            {
                self.to_accept.retain(|kind| *kind != protocol.0);
                self.opened.push_back(protocol);
            }
            _ => {}
        }
    }
}

impl UpgradeInfo for StreamUpgrade {
    type Info = StreamKind;
    type InfoIter = Vec<StreamKind>;

    fn protocol_info(&self) -> Vec<StreamKind> {
        self.0.clone()
    }
}

impl InboundUpgrade<Stream> for StreamUpgrade {
    type Output = (StreamKind, Stream);
    type Error = Infallible;
    type Future = Ready<Result<Self::Output, Infallible>>;

    fn upgrade_inbound(self, stream: Stream, kind: StreamKind) -> Self::Future {
        ready(Ok((kind, stream)))
    }
}

impl OutboundUpgrade<Stream> for StreamUpgrade {
    type Output = (StreamKind, Stream);
    type Error = Infallible;
    type Future = Ready<Result<Self::Output, Infallible>>;

    fn upgrade_outbound(self, stream: Stream, kind: StreamKind) -> Self::Future {
        ready(Ok((kind, stream)))
    }
}
