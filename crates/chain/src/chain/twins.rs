//! *Twins* are seatings of one set. Honest devices sign two if a recovery seal is lost in a power cut, or if their floors rise meanwhile.
//!
//! A snapshot names the seating of each office, so all nodes must end up with the same one. The later twin wins until a block commits to a
//! snapshot with that office. From then on the twin in that snapshot does, and a node that has the other must [swap](Chain::swap_seating) it.

use primitives::{Digest, Epoch, Height};

use super::Chain;
use super::fork_choice::Update;
use crate::rules::seal::check_commit;
use crate::state::SealLog;
use crate::state::tables::COMMITMENTS;
use crate::types::{Never, Office, Seal, SealError, Statement};

impl Office {
    /// It tells twins apart.
    pub fn seating_digest(&self) -> Digest {
        Digest::of("office/seating", &(self.seal, self.block, self.basalt_height, self.succeeds))
    }
}

impl Chain {
    /// The office that `statement` would give this node, in place of one that another seating has.
    pub fn twin_office(&self, statement: &Statement) -> Option<Office> {
        let own = self.office_of(statement.incoming()?).filter(|it| it.epoch() > Epoch::ZERO)?;
        Some(Office::seated_by(statement, own.signers.clone())).filter(|twin| twin != own)
    }

    /// Whether `statement` is a twin that wins.
    pub(super) fn is_later_twin(&self, statement: &Statement) -> bool {
        let own = statement.incoming().and_then(|epoch| self.office_of(epoch));
        let Some((own, twin)) = own.zip(self.twin_office(statement)) else { return false };
        let rank = |it: &Office| (it.seal, it.block, it.basalt_height, it.succeeds);
        if self.is_below_the_last_seal(statement) {
            rank(&twin) > rank(own) && !self.is_in_a_snapshot(own) && self.is_final(statement)
        } else {
            // It takes the place of the last seal. The set that has left office has that much power over any node that is one seal behind.
            self.last_seal().is_some_and(|last| last.statement.incoming() == Some(own.epoch()))
                && twin.seal > own.seal
                && twin.block.height >= own.block.height
        }
    }

    /// Checks such a twin as any seating, and makes its block final.
    pub(super) fn add_later_twin(&mut self, seal: Seal) -> Result<Update, SealError> {
        let statement = &seal.statement;
        let outgoing = self.outgoing(statement, true)?;
        check_commit(&seal, outgoing.federation(), self.network())?;
        self.check_form(statement)?;
        let incoming = self.check_members(statement, &seal.attestations, outgoing)?;
        let office = self.twin_office(statement).filter(|it| Some(&it.signers) == incoming);
        let (office, block) = (office.ok_or(Never::NotElected(statement.office))?, seal.block());
        self.seals.reseat(&*self.store, office, seal);
        Ok(self.finalize(block))
    }

    /// Whether both layers have signed `seal`, a twin that could be [swapped](Self::swap_seating) in.
    pub fn is_old_twin(&self, seal: &Seal) -> bool {
        self.twin_office(&seal.statement).is_some()
            && self.is_below_the_last_seal(&seal.statement)
            && self.is_final(&seal.statement)
            && self.check_seating_of_a_final_block(seal).is_ok()
    }

    /// Takes an [old twin](Self::is_old_twin) that the caller has found in a signed snapshot. It changes neither who is in office nor what is final.
    pub fn swap_seating(&mut self, seal: Seal) {
        if let Some(office) = self.twin_office(&seal.statement).filter(|_| self.is_old_twin(&seal)) {
            self.seals.reseat(&*self.store, office, seal);
        }
    }

    /// The seating of that set which this node had before its present one. A snapshot that names it may have been on its way into a block.
    pub fn lost_twin(&self, epoch: Epoch) -> Option<Seal> {
        SealLog::lost_twin(&*self.store, epoch)
    }

    fn is_below_the_last_seal(&self, statement: &Statement) -> bool {
        (statement.office, statement.number) < (self.office().epoch(), self.last_seal_number())
    }

    fn is_final(&self, statement: &Statement) -> bool {
        statement.block.height <= self.sealed().height && !self.is_on_pruned_fork(statement.block)
    }

    fn is_in_a_snapshot(&self, office: &Office) -> bool {
        let committed = COMMITMENTS.floor(&*self.store, &Height::MAX).map(|(_, it)| it.block.height);
        office.block.height < committed.unwrap_or_default().max(self.first_height())
    }
}
