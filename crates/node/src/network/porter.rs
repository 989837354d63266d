//! Gives each inbound connection a place at the [`Doors`], from before its handshake until it closes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::task::{Context, Poll};

use libp2p::core::Endpoint;
use libp2p::core::transport::PortUse;
use libp2p::swarm::{
    ConnectionClosed, ConnectionDenied, ConnectionId, FromSwarm, ListenFailure, NetworkBehaviour, ToSwarm,
    dummy,
};
use libp2p::{Multiaddr, PeerId};

use super::socket::ip_of;
use crate::doors::{Doors, Place};

/// Above all that the roster admits, so that a newcomer can still be heard and pointed elsewhere. One address may
/// have them all, since a lab runs a thousand nodes behind one.
const COMMON_PLACES: usize = 640;

/// libp2p's own limits count connections without asking whose they are.
pub struct Porter {
    doors: Doors,
    places: BTreeMap<ConnectionId, Place>,
}

impl Default for Porter {
    fn default() -> Self {
        Self { doors: Doors::new(COMMON_PLACES, COMMON_PLACES), places: BTreeMap::new() }
    }
}

impl NetworkBehaviour for Porter {
    type ConnectionHandler = dummy::ConnectionHandler;
    type ToSwarm = Infallible;

    fn handle_pending_inbound_connection(
        &mut self,
        connection: ConnectionId,
        _: &Multiaddr,
        remote: &Multiaddr,
    ) -> Result<(), ConnectionDenied> {
        let place = ip_of(remote).and_then(|ip| self.doors.enter(ip));
        self.places.insert(connection, place.ok_or_else(|| ConnectionDenied::new("there is no room"))?);
        Ok(())
    }

    fn on_swarm_event(&mut self, event: FromSwarm) {
        if let FromSwarm::ListenFailure(ListenFailure { connection_id, .. })
        | FromSwarm::ConnectionClosed(ConnectionClosed { connection_id, .. }) = event
        {
            self.places.remove(&connection_id);
        }
    }

    fn handle_established_inbound_connection(
        &mut self,
        _: ConnectionId,
        _: PeerId,
        _: &Multiaddr,
        _: &Multiaddr,
    ) -> Result<dummy::ConnectionHandler, ConnectionDenied> {
        Ok(dummy::ConnectionHandler)
    }

    fn handle_established_outbound_connection(
        &mut self,
        _: ConnectionId,
        _: PeerId,
        _: &Multiaddr,
        _: Endpoint,
        _: PortUse,
    ) -> Result<dummy::ConnectionHandler, ConnectionDenied> {
        Ok(dummy::ConnectionHandler)
    }

    fn on_connection_handler_event(&mut self, _: PeerId, _: ConnectionId, _: Infallible) {}

    fn poll(&mut self, _: &mut Context<'_>) -> Poll<ToSwarm<Infallible, Infallible>> {
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use libp2p::swarm::SwarmEvent;
    use tokio::net::TcpStream;
    use vault::SecretKey;

    use crate::network::{multiaddr, swarm};

    #[tokio::test]
    async fn a_place_is_given_back_when_a_handshake_fails_and_when_a_connection_closes() {
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let [mut host, mut guest] =
            ["host", "guest"].map(|it| swarm(&SecretKey::from_seed(it.as_bytes())).unwrap());
        host.listen_on(multiaddr(socket)).unwrap();

        drop(TcpStream::connect(socket).await.unwrap());
        while !matches!(host.select_next_some().await, SwarmEvent::IncomingConnectionError { .. }) {}
        assert_eq!(host.behaviour().porter.places.len(), 0);

        guest.dial(multiaddr(socket)).unwrap();
        let guest = tokio::spawn(guest.count());
        while !matches!(host.select_next_some().await, SwarmEvent::ConnectionEstablished { .. }) {}
        assert_eq!(host.behaviour().porter.places.len(), 1);

        guest.abort();
        while !matches!(host.select_next_some().await, SwarmEvent::ConnectionClosed { .. }) {}
        assert_eq!(host.behaviour().porter.places.len(), 0);
    }
}
