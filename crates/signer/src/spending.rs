//! Signatures for Basalt. Only what the policy has [`Approved`] can be signed.

use bitcoin::hashes::Hash;
use books::baton::Baton;
use chain::{Chain, Office, Relation};
use policy::rules::Approved;
use policy::tx::refusal::{Refusal, require};
use primitives::{BlockId, Key};
use vault::musig::AggregateNonce;

use crate::meter::Purpose;
use crate::nonces::SecretNonces;
use crate::permit::Act;
use crate::signer::Signer;
use crate::testimony::RECENT_PAYOUTS;
use crate::work::{NonceWork, ScriptWork, SessionWork};

/// A transaction that the record allows too, and whose pledge it holds.
pub struct Permitted(Approved);

impl Permitted {
    /// Whether its signatures must wait for the next commit.
    pub fn is_pledged(&self) -> bool {
        self.0.pledge().is_some()
    }
}

impl Signer {
    /// Accepts a transaction for signing. If it relies on an unsealed block, that block is pledged first.
    pub fn accept(&self, chain: &Chain, approved: Approved) -> Result<Permitted, Refusal> {
        let (txid, pledge) = (approved.spend().txid, approved.pledge());
        require(!approved.is_payout() || !self.is_paused(), Refusal::Paused)?;
        // A forward relies on no block, and a halted vault needs it from devices that cannot rejoin.
        if !approved.spend().is_forward() {
            let act = if pledge.is_some() { Act::Pledge(txid) } else { Act::TakePart };
            self.permits(chain, act).map_err(|_| Refusal::NotReady)?;
        }
        if let Some(pledge) = pledge {
            // The floor's recovery seal may be out.
            let is_with_floor = |floor| {
                matches!(chain.relation(floor, pledge.block), Relation::Compatible | Relation::NotKept)
            };
            require(self.floor().is_none_or(is_with_floor), Refusal::NotReady)?;
            let deadline = approved.spend().vault.signers().deadline();
            require(self.lock().change_tips(|attested| attested.reach(deadline)), Refusal::NotReady)?;
            self.bind(|state| {
                require(state.record_mut().pledges.add(pledge, chain), Refusal::NotReady)?;
                state.signed.retain(|earlier| earlier != txid.as_byte_array());
                state.signed.push_front(txid.to_byte_array());
                state.signed.truncate(RECENT_PAYOUTS);
                Ok(())
            })?;
        }
        Ok(Permitted(approved))
    }

    /// The unsealed blocks that it has pledged. A device votes for no block that conflicts with one of them.
    pub fn pledged(&self, chain: &Chain) -> Vec<BlockId> {
        self.lock()
            .state
            .record
            .pledges
            .blocks()
            .filter(|block| block.height > chain.sealed().height)
            .collect()
    }

    /// Forgets the pledges that a seal or the `buried` baton has decided. `home` is the office that has that baton.
    pub fn release_pledges(&self, buried: &Baton, home: Option<&Office>, chain: &Chain) {
        let state = &mut self.lock().state;
        state.is_dirty |= state.record.pledges.release(buried, home, chain);
    }

    /// `count` nonces for each of `signers` that is ours. They commit to nothing.
    pub fn make_nonces(&self, signers: &[Key], count: usize) -> NonceWork {
        let keys = self.keys.select(|key| signers.contains(key));
        NonceWork::new(self.meter.clone(), keys, count, self.lock().nonces.clone())
    }

    /// No nonce that has been made or ordered so far will sign. Call it at any sign that the process was restored from a snapshot, since
    /// its other self may have used them.
    pub fn void_nonces(&self) {
        std::mem::take(&mut self.lock().nonces).void();
    }

    /// Signs by the script, with each key that has a seat at the transaction's address.
    pub fn sign_by_script(&self, Permitted(approved): Permitted, purpose: Purpose) -> ScriptWork {
        let keys = self.keys.select(|key| approved.spend().vault.signers().seat_of(key).is_some());
        ScriptWork::new(self.meter.clone(), purpose, keys, approved.into_spend())
    }

    /// Uses up `nonces`. `sums` are the coordinator's, one for each input.
    pub fn sign_in_session(
        &self,
        Permitted(approved): Permitted,
        purpose: Purpose,
        nonces: Vec<SecretNonces>,
        sums: Vec<AggregateNonce>,
    ) -> SessionWork {
        SessionWork::new(self.meter.clone(), purpose, approved.into_spend(), nonces, sums)
    }
}
