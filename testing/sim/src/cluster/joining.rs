//! What joining by snapshot needs of the simulation, and the lies that a joiner is told.

use std::sync::Arc;

use adversary::Lie;
use basalt::Ledger;
use basalt_headers::{Header, Tip};
use join::basalt::{HEADERS_AT_ONCE, Query, Reply};
use join::message::Message;
use primitives::BasaltHeight;
use replica::Bytes;

use super::{Cluster, HostId};

impl Cluster {
    /// From now on `host` tells joiners this `lie`, or none. It is honest in all else.
    pub fn lie_to_joiners(&mut self, host: HostId, lie: Option<Lie>) {
        // A host that has stopped lying stays listed, since its last lie may be on its way.
        if lie.is_some() || self.join_lies.contains_key(&host) {
            self.join_lies.insert(host, lie);
        }
    }

    /// What `from` sends in place of `bytes`.
    pub(super) fn as_told_to_joiner(&mut self, from: HostId, bytes: Bytes, bulk: bool) -> Option<Bytes> {
        // A hostile host lies by itself, and is found out only once another thread has checked the chunk.
        if self.is_hostile(from) && matches!(Message::of(&bytes), Some(Message::Answer(..))) {
            self.join_lies.entry(from).or_default();
        }
        match self.join_lies.get(&from) {
            Some(Some(lie)) => lie.tell(bytes, bulk),
            _ => Some(bytes),
        }
    }

    /// The answer of the host's own server.
    pub(super) fn serve_join_query(&self, host: HostId, query: Query) -> Reply {
        let (ledger, start) = (self.ledger(), self.genesis.basalt.height);
        let reply = self.server_height(host).and_then(|tip| {
            let block = |height: BasaltHeight| self.servers_block(host, height).filter(|_| height <= tip);
            Some(match query {
                Query::Start => Reply::Start(trusted_tip(ledger, start)?),
                Query::Headers(from) => {
                    let heights = (0..HEADERS_AT_ONCE).map(|it| from.plus(it));
                    Reply::Headers(heights.map_while(|it| Some(block(it)?.header)).collect())
                }
                Query::Hash(height) => Reply::Hash(block(height)?.block_hash()),
                Query::Block(height) => {
                    Reply::Block(Arc::clone(block(height).filter(|_| !self.is_pruned(host, height))?))
                }
                Query::IsUnspent(output) => Reply::IsUnspent(ledger.confirmed(&output).is_some()),
            })
        });
        reply.unwrap_or_else(|| Reply::Failed("the server gave no answer".into()))
    }
}

fn trusted_tip(ledger: &Ledger, height: BasaltHeight) -> Option<Tip> {
    let headers = (0..=height.0).rev().filter_map(|it| Some(Header::from(&ledger.block_at(it)?.header)));
    Tip::trusted(height, &Vec::from_iter(headers))
}
