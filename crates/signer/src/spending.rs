//! Signatures for Basalt. Only what the policy has [`Approved`] can be signed.
//!
//! Each request returns work for another thread, which can do that one thing with the keys and nothing else.

use bitcoin::hashes::Hash;
use chain::{Chain, Office};
use ledger::books::baton::Baton;
use ledger::policy::rules::Approved;
use ledger::tx::refusal::{Refusal, require};
use ledger::tx::spend::Spend;
use primitives::{BlockId, Key, SecretKey, Signature};
use vault::musig::{AggregateNonce, NonceSource};

use crate::keys::Keys;
use crate::meter::{Meter, Purpose};
use crate::nonces::{Nonces, NoncesId, PartialSignatures, SecretNonces};
use crate::permit::Act;
use crate::signer::Signer;
use crate::testimony::RECENT_PAYOUTS;

/// A transaction that the record allows too, and whose pledge it holds.
pub struct Permitted(Approved);

impl Permitted {
    /// Whether its signatures must wait for the next commit.
    pub fn is_pledged(&self) -> bool {
        self.0.pledge().is_some()
    }
}

/// Making nonces.
#[derive(Debug)]
pub struct NonceWork {
    meter: Meter,
    keys: Keys,
    signers: Vec<Key>,
    count: usize,
}

/// Signing a transaction by the script, with each key that has a seat at its address.
#[derive(Debug)]
pub struct ScriptWork {
    meter: Meter,
    purpose: Purpose,
    keys: Keys,
    spend: Box<Spend>,
}

/// Signing a transaction with aggregated keys.
#[derive(Debug)]
pub struct SessionWork {
    meter: Meter,
    purpose: Purpose,
    spend: Box<Spend>,
    nonces: Vec<SecretNonces>,
    sums: Vec<AggregateNonce>,
}

impl Signer {
    /// Accepts a transaction for signing. If it relies on an unsealed block, that block is pledged first.
    pub fn accept(&self, chain: &Chain, approved: Approved) -> Result<Permitted, Refusal> {
        let (txid, pledge) = (approved.spend().txid, approved.pledge());
        // A forward relies on no block, and a halted vault needs it from devices that cannot rejoin.
        if !approved.spend().is_forward() {
            let act = if pledge.is_some() { Act::Pledge(txid) } else { Act::TakePart };
            self.permits(chain, act).map_err(|_| Refusal::NotReady)?;
        }
        if let Some(pledge) = pledge {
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
    pub fn make_nonces(&self, signers: Vec<Key>, count: usize) -> NonceWork {
        NonceWork { meter: self.meter.clone(), keys: self.keys.clone(), signers, count }
    }

    /// Signs by the script.
    pub fn sign_by_script(&self, Permitted(approved): Permitted, purpose: Purpose) -> ScriptWork {
        ScriptWork {
            meter: self.meter.clone(),
            purpose,
            keys: self.keys.clone(),
            spend: approved.into_spend().into(),
        }
    }

    /// Uses up `nonces`. `sums` are the coordinator's, one for each input.
    pub fn sign_in_session(
        &self,
        Permitted(approved): Permitted,
        purpose: Purpose,
        nonces: Vec<SecretNonces>,
        sums: Vec<AggregateNonce>,
    ) -> SessionWork {
        SessionWork { meter: self.meter.clone(), purpose, spend: approved.into_spend().into(), nonces, sums }
    }
}

impl NonceWork {
    /// The nonces follow from `fresh` and the keys alone. **The same bytes for two runs can leak a key.**
    pub fn run(self, fresh: [u8; 32]) -> Vec<(SecretNonces, Nonces)> {
        let mut source = NonceSource::new(fresh);
        let wanted = self.keys.0.iter().filter(|secret| self.signers.contains(&secret.key()));
        let mut nonce = |secret| self.meter.operate(Purpose::Nonce, || source.nonce(secret, None));
        wanted.map(|secret| SecretNonces::of(secret.key(), (0..self.count).map(|_| nonce(secret)))).collect()
    }
}

impl ScriptWork {
    /// What is signed.
    pub fn spend(&self) -> &Spend {
        &self.spend
    }

    /// Who signs.
    pub fn signers(&self) -> impl Iterator<Item = Key> {
        self.seated().map(SecretKey::key)
    }

    /// Each signer's signature for each input.
    pub fn run(self) -> Vec<(Key, Vec<Signature>)> {
        let sighashes = self.spend.sighashes();
        self.seated()
            .map(|secret| {
                (
                    secret.key(),
                    sighashes.iter().map(|it| self.meter.operate(self.purpose, || secret.sign(it))).collect(),
                )
            })
            .collect()
    }

    fn seated(&self) -> impl Iterator<Item = &SecretKey> {
        self.keys.0.iter().filter(|secret| self.spend.vault.signers().seat_of(&secret.key()).is_some())
    }
}

impl SessionWork {
    /// What is signed.
    pub fn spend(&self) -> &Spend {
        &self.spend
    }

    /// Who signs.
    pub fn signers(&self) -> impl Iterator<Item = Key> {
        self.nonces.iter().map(SecretNonces::key)
    }

    /// Each signer's partial signatures, and the nonces that they have used up.
    pub fn run(self) -> Vec<(Key, NoncesId, PartialSignatures)> {
        let sign = |secret: SecretNonces| {
            Some((
                secret.key(),
                secret.id(),
                secret.sign(&self.spend, &self.sums, &self.meter, self.purpose)?,
            ))
        };
        self.nonces.into_iter().filter_map(sign).collect()
    }
}
