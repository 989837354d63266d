//! What operators do with their keys in mid-epoch: run them on a second machine, or replace them.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use api::Replacement;
use chain::Request;
use primitives::{Key, RequestId};

use super::{Cluster, Condition, NodeId, Past};

impl Cluster {
    /// Starts a second machine with `node`'s signing keys and rigs, an identity of its own and an empty disk.
    /// Killing `node` afterwards makes it a move. Its rigs stay as they were copied.
    pub fn add_twin(&mut self, node: NodeId) -> anyhow::Result<NodeId> {
        let id = NodeId::Twin(self.nodes().filter(|node| matches!(node, NodeId::Twin(_))).count());
        let sockets = [self.ports.take()?, self.ports.take()?, self.ports.take()?];
        let mut twin = self.managed(node)?.twin(id, &self.keyring.identity(id), sockets)?;
        twin.service.start()?;
        self.nodes.push(twin);
        self.cut(self.sides.clone(), self.cut_is_silent)?;
        Ok(id)
    }

    /// Starts a node with the first producer's peers, and none of its keys or rigs.
    pub(crate) fn add_follower(&mut self, past: Option<Past<'_>>) -> anyhow::Result<NodeId> {
        let (id, sockets) = (NodeId::Follower, [self.ports.take()?, self.ports.take()?, self.ports.take()?]);
        let mut follower =
            self.managed(NodeId::Producer(0))?.twin(id, &self.keyring.identity(id), sockets)?;
        follower.change(|it| (it.keys.signing, it.keys.rig_owners, it.rigs) = Default::default())?;
        past.map(|past| past.give_to_node(&follower.service)).transpose()?;
        follower.service.start()?;
        self.nodes.push(follower);
        Ok(id)
    }

    /// Restarts the holder of producer key number `key` without that key. It signs and mines with the new one,
    /// which is the account of the returned request. The caller must have that request recorded.
    pub fn replace_key(&mut self, key: usize) -> anyhow::Result<Request> {
        let old = self.keyring.producer(key);
        ensure!(!self.replaced.values().any(|done| done.old == old.key()), "key {key} is already replaced");
        let (holder, new) = (self.holder_of(&old.key()).context("no such key")?, self.keyring.successor(key));
        let was_alive = self.condition(holder) != Condition::Dead;
        self.kill(holder)?;
        self.managed_mut(holder)?.replace_key(old.key(), &new)?;
        if was_alive {
            self.restart(holder)?;
        }
        let request = Request::advertise(self.genesis.hash(), &new, 0, Some(&old));
        self.replaced.insert(request.id(), Replacement { old: old.key(), new: new.key() });
        Ok(request)
    }

    /// The keys that were replaced, by the request that says so.
    pub fn replaced(&self) -> &BTreeMap<RequestId, Replacement> {
        &self.replaced
    }

    /// The number of the producer that has or had `key`.
    pub(super) fn number_of(&self, key: &Key) -> Option<usize> {
        let advertised = &self.genesis.advertised;
        let is_successor = |&number: &usize| {
            self.replaced.values().any(|done| advertised.get(number) == Some(&done.old))
                && self.keyring.successor(number).key() == *key
        };
        advertised.iter().position(|known| known == key).or_else(|| (0..advertised.len()).find(is_successor))
    }
}
