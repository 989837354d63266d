//! Signers for tests of other crates, and what a compromised node can do with its own.

use policy::tx::spend::Spend;
use primitives::{BasaltHeight, Digest, Epoch, GenesisHash, Millis, SecretKey};
use store::{MemoryStore, SharedStore, Store, StoreError};
use vault::musig::AggregateNonce;

use crate::hot_key::{HotKey, Span, Term};
use crate::keys::Keys;
use crate::nonces::{PartialSignatures, SecretNonces};
use crate::origin::Origin;
use crate::record::{Record, Version1};
use crate::recovery::State;
use crate::signer::Signer;
use crate::storage::{Copies, Medium, Storage, TABLE};
use crate::sworn::Sworn;
use crate::word::Word;

/// A row that is as durable as the test makes its store.
struct Unsynced(SharedStore);

impl Medium for Unsynced {
    fn read(&mut self) -> Result<Vec<u8>, StoreError> {
        self.0.read()
    }

    fn write(&mut self, value: &[u8]) -> Result<(), StoreError> {
        self.0.put(TABLE, Vec::new(), Some(value.to_vec()));
        Ok(())
    }
}

impl Storage {
    /// Leaves the record in `store` without a frontier, as a buried payout does when it makes a device warm.
    pub fn drop_frontier(store: &dyn Store) {
        let record = Record::decode(&store.get(TABLE, &[]).unwrap_or_default()).expect("it has a record");
        store.put(TABLE, Vec::new(), Some(Record { frontier: None, ..record }.encode()));
    }

    /// Rewrites any record in `store` as release 0.2.0 would have left it, with no pause.
    pub fn downgrade(store: &dyn Store) {
        let Some(record) = store.get(TABLE, &[]).and_then(|bytes| Record::decode(&bytes).ok()) else {
            return;
        };
        let Record { network, identity, writes, votes, frontier, pledges, marks, seal, .. } = record;
        let old = Version1 {
            network,
            identity,
            writes,
            votes,
            frontier,
            pledges,
            marks,
            seal,
            pauses: Millis::ZERO,
            emergency: (),
            rounds_ahead: (),
            upgraded_at: (),
            whole_in: (),
            floor: None,
        };
        store.put(TABLE, Vec::new(), Some(borsh::to_vec(&(1u8, old)).expect("a record holds no floats")));
        store.sync().expect("the store is sound");
    }
}

impl Signer {
    /// A signer that never waits. It believes whatever `store` holds, and writes each change there without syncing.
    pub fn trusting(secrets: Vec<SecretKey>, store: SharedStore) -> Self {
        let record = store.get(TABLE, &[]).and_then(|bytes| Record::decode(&bytes).ok());
        let mut state =
            State::new(record.unwrap_or(Record::blank(GenesisHash([0; 32]))), true, [0; 32], Millis::ZERO);
        (state.has_caught_up, state.agreed_height) = (true, BasaltHeight(u32::MAX - 1));
        let signer = Self::new(
            Keys(secrets.into()),
            state,
            None,
            Copies::open(Storage { disk: Box::new(Unsynced(store)), ..Storage::default() })
                .expect("memory never fails"),
        );
        signer.lock().commits_at_once = true;
        signer
    }

    /// Its pledges, as the record holds them.
    pub fn encoded_pledges(&self) -> Vec<u8> {
        borsh::to_vec(&self.lock().state.record.pledges).expect("pledges hold no floats")
    }

    /// Replaces its pledges with some [encoded ones](Self::encoded_pledges).
    pub fn set_pledges(&self, encoded: &[u8]) {
        self.bind(|state| state.record_mut().pledges = borsh::from_slice(encoded).expect("they are pledges"));
    }

    /// What a thief of its memory gets, if its own key is in hardware.
    pub fn leak_hot_key(&self) -> Option<SecretKey> {
        self.lock().hot_key.as_ref().map(|it| it.secret.clone())
    }

    /// What a thief gets.
    pub fn leak(&self) -> &[SecretKey] {
        &self.keys.0
    }
}

/// A [trusting](Signer::trusting) signer that has signed nothing.
impl From<Vec<SecretKey>> for Signer {
    fn from(secrets: Vec<SecretKey>) -> Self {
        Self::trusting(secrets, MemoryStore::shared())
    }
}

impl SecretNonces {
    /// Signs what no policy has approved.
    pub fn sign_unapproved(self, spend: &Spend, sums: &[AggregateNonce]) -> Option<PartialSignatures> {
        let (expanded, mut nonces) = (spend.expand()?, self.commit_to(spend.tx.input.len().min(sums.len())));
        (0..nonces.left()).for_each(|_| nonces.sign_next(spend, Some(&expanded), sums));
        nonces.into_signatures()
    }
}

impl Word {
    /// The same word as `device` would sign it, true or not.
    #[must_use]
    pub fn signed_by(self, device: &SecretKey, network: GenesisHash, challenge: Digest) -> Self {
        let term = Term::new(network, device.key(), self.office, self.basalt);
        let HotKey { secret, certificate, .. } =
            HotKey::new(device, term, Span::Day, Default::default(), [0; 32]);
        Self { certificate, signature: secret.sign(&self.digest(network, challenge)), ..self }
    }
}

impl Sworn {
    /// The same answer as `device` would sign it, true or not.
    #[must_use]
    pub fn signed_by(mut self, device: &SecretKey, network: GenesisHash) -> Self {
        self.sign(&HotKey::new(
            device,
            self.term(network, device.key()),
            Span::Day,
            Default::default(),
            [0; 32],
        ));
        self
    }
}

impl Origin {
    /// What a thief of the hot key of `device` can make.
    pub fn forged(
        device: &SecretKey,
        network: GenesisHash,
        (office, basalt): (Epoch, BasaltHeight),
        message: &impl borsh::BorshSerialize,
    ) -> Self {
        let term = Term::new(network, device.key(), office, basalt);
        Self::sign(
            &HotKey::new(device, term, Span::Day, Default::default(), [0; 32]),
            office,
            basalt,
            message,
        )
    }
}
