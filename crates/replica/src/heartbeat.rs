//! Statuses: what a node tells each peer about itself, and what it makes of theirs.

use chain::{Millis, Now};

use crate::peer::Peer;
use crate::wire::{Direct, Footing, Status};
use crate::{Offence, PeerId, Replica};

const PERIOD: Millis = Millis(1_000);

/// Signers notice each other's silence sooner, and a device that missed a seal stalls a bare quorum until it
/// hears of it.
const PERIOD_AMONG_SIGNERS: Millis = Millis(400);

/// A node that is not ready asks for statuses at this pace, and is answered at once.
const PERIOD_WHILE_UNSURE: Millis = Millis(250);

impl Replica {
    pub(crate) fn on_status(&mut self, from: PeerId, status: Status, now: Now) -> Result<(), Offence> {
        if status.network != self.chain.network() {
            return Err(Offence::OtherNetwork);
        }
        let Some(peer) = self.peers.get_mut(&from) else { return Ok(()) };
        let previous = peer.status.map(|old| old.stamp).filter(|old| old.run == status.stamp.run);
        if previous.is_some_and(|old| old.at > status.stamp.at) {
            return Ok(());
        }
        // A peer that has restarted may have lost seals.
        peer.seal = if previous.is_some() { peer.seal.max(status.seal) } else { status.seal };
        peer.echoed =
            status.echo.filter(|echo| echo.run == self.run && echo.at <= now.steady).map(|echo| echo.at);
        peer.status = Some(status);
        peer.ahead = true;
        if !status.knows_keys {
            self.prove_keys(from);
        }
        if status.prompt {
            self.send_status(from, false, now);
        }
        Ok(())
    }

    /// Notes which peers' claims we have matched by now.
    pub(crate) fn match_claims(&mut self) {
        let (tip, seal) = (self.chain.tip(), self.chain.last_seal_number());
        for peer in self.peers.values_mut().filter(|peer| peer.ahead) {
            let matched = |claim: Status| {
                claim.seal <= seal && (claim.tip.height <= tip.height || self.chain.knows(claim.tip))
            };
            if peer.status.is_some_and(matched) {
                peer.match_claim();
            }
        }
        let sealed = self.chain.sealed().height;
        self.peers.values_mut().for_each(|peer| peer.rule_out_newer_seal(sealed));
    }

    /// Sends the statuses that are due. A change of footing makes all of them due.
    pub(crate) fn beat(&mut self, now: Now) {
        let footing = self.footing();
        let changed = std::mem::replace(&mut self.footing_told, footing) != footing;
        let is_due = |peer: &Peer| {
            let period = match footing {
                Footing::Firm if self.presence.is_signer_to(peer) && peer.is_signer() => PERIOD_AMONG_SIGNERS,
                Footing::Firm => PERIOD,
                Footing::Unsure | Footing::Behind => PERIOD_WHILE_UNSURE,
            };
            changed || peer.status_sent.is_none_or(|at| now.steady >= at + period)
        };
        let due = self.peers.iter().filter(|(_, peer)| is_due(peer));
        let due: Vec<_> = due.map(|(id, peer)| (*id, peer.echoed.is_none())).collect();
        for (id, is_stranger) in due {
            self.send_status(id, is_stranger || footing != Footing::Firm, now);
        }
    }

    fn send_status(&mut self, to: PeerId, prompt: bool, now: Now) {
        let (stamp, seal, footing) = (self.stamp(now), self.chain.last_seal_number(), self.footing());
        let (lease, precommitted) = (self.lease(now), self.lock().map(|block| block.height));
        let Some(peer) = self.peers.get_mut(&to) else { return };
        // An answer does not stand in for a question of our own.
        if prompt || footing == Footing::Firm {
            peer.status_sent = Some(now.steady);
        }
        let status = Status {
            network: self.chain.network(),
            stamp,
            echo: peer.status.map(|theirs| theirs.stamp),
            prompt,
            tip: self.chain.tip(),
            seal,
            precommitted,
            footing,
            lease,
            signer: self.presence.is_signer_to(peer),
            derived: self.custody.derived_up_to(&self.chain).filter(|_| self.presence.is_signer_to(peer)),
            knows_keys: peer.keys.is_some(),
        };
        self.outbox.send([to], &Direct::Status(status));
    }
}
