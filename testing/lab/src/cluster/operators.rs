//! What operators do to a running network: upgrade a node, add one, and copy, replace or put away their keys.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use api::Replacement;
use chain::Request;
use primitives::{Key, RequestId};

use super::managed::ManagedNode;
use super::{Cluster, Condition, NodeId, Past};

impl Cluster {
    /// From its next start, a node and its signer run the build under test.
    pub fn upgrade(&mut self, node: NodeId) -> anyhow::Result<()> {
        let program = self.program.clone();
        self.managed_mut(node)?.upgrade(program)
    }

    /// Starts the next of the scenario's followers.
    pub fn join(&mut self) -> anyhow::Result<NodeId> {
        let follower = NodeId::Follower(self.joined);
        self.joined += 1;
        self.restart(follower).map(|()| follower)
    }

    /// Restarts the holder of producer key number `key` without that key, for which its rig goes on mining.
    pub fn remove_signer(&mut self, key: usize) -> anyhow::Result<NodeId> {
        let (holder, key) = (self.holder(key), self.keyring.producer(key).key());
        if self.without_signer.insert(key) {
            self.while_dead(holder, |node| node.remove_key(key))?;
        }
        Ok(holder)
    }

    /// Changes a node's files, and leaves it in the condition that it was in.
    fn while_dead(
        &mut self,
        node: NodeId,
        change: impl FnOnce(&mut ManagedNode) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let before = self.condition(node);
        self.kill(node)?;
        change(self.managed_mut(node)?)?;
        match before {
            Condition::Dead => Ok(()),
            Condition::Running => self.restart(node),
            Condition::Paused => self.restart(node).and_then(|()| self.pause(node)),
        }
    }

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
        let id = NodeId::Follower(self.nodes().filter(|node| matches!(node, NodeId::Follower(_))).count());
        let sockets = [self.ports.take()?, self.ports.take()?, self.ports.take()?];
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
        self.while_dead(holder, |node| node.replace_key(old.key(), &new))?;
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
