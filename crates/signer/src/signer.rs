//! The handle through which a node reaches its keys, and the one commit of its record.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use chain::Chain;
use primitives::{GenesisHash, Key, Millis, SecretKey};
use store::StoreError;
use vault::Federation;

use crate::hot_key::{Certified, HotKey};
use crate::keys::Keys;
use crate::meter::{Hardware, Meter, Purpose};
use crate::nonces::Generation;
use crate::permit::{Act, Wait};
use crate::recovery::State;
use crate::storage::{Copies, Storage};
use crate::tips::{Attested, Tips};

/// A node's signer. Every clone speaks to the same keys and the same record.
#[derive(Clone)]
pub struct Signer {
    pub(crate) keys: Keys,
    pub(crate) meter: Meter,
    shared: Arc<Mutex<Shared>>,
}

pub(crate) struct Shared {
    pub(crate) state: State,
    pub(crate) attested: Attested,
    pub(crate) storage: Copies,
    pub(crate) hot_key: Option<HotKey>,
    pub(crate) nonces: Generation,
    /// By seat.
    pub(crate) certified: BTreeMap<u8, Certified>,
    /// Whether a signature, or a step of the recovery, rests on a change that is not written yet.
    must_commit: bool,
    /// Tests of other crates have no driver that would commit.
    pub(crate) commits_at_once: bool,
}

impl Signer {
    /// Takes over `secrets`, bound by whatever `storage` says that they have signed.
    ///
    /// `entropy` must be secret, and differ at every start. All times that a signer is told are on one steady clock.
    pub fn open(
        network: GenesisHash,
        secrets: Vec<SecretKey>,
        storage: Storage,
        entropy: [u8; 32],
        now: Millis,
    ) -> Result<Self, StoreError> {
        let (keys, mut storage) = (Keys(secrets.into()), Copies::open(storage)?);
        let tips = storage.load_tips(network)?;
        let (record, is_warm) = storage.load(network, &keys, tips.as_ref())?;
        Ok(Self::new(keys, State::new(record, is_warm, entropy, now), tips, storage))
    }

    pub(crate) fn new(keys: Keys, state: State, tips: Option<Tips>, storage: Copies) -> Self {
        Self {
            keys,
            meter: Meter::default(),
            shared: Arc::new(Mutex::new(Shared {
                state,
                attested: Attested::new(tips),
                storage,
                hot_key: None,
                nonces: Generation::default(),
                certified: BTreeMap::new(),
                must_commit: false,
                commits_at_once: false,
            })),
        }
    }

    /// The same signer, with each use of a key timed by `hardware`.
    #[must_use]
    pub fn on(mut self, hardware: Option<Arc<dyn Hardware>>) -> Self {
        self.meter.hardware = hardware;
        self
    }

    /// How often its keys have been used since the start.
    pub fn operations(&self) -> BTreeMap<Purpose, u64> {
        self.meter.readings().counts.clone()
    }

    /// How long a nonce or a signature has lately taken. It is rounded down, so it is zero for keys in software.
    pub fn operation_time(&self) -> Millis {
        self.meter.readings().median
    }

    /// The public keys.
    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.keys.0.iter().map(SecretKey::key)
    }

    /// This signer's number in `federation`, if it is one of those devices.
    pub fn seat_in(&self, federation: &Federation) -> Option<u8> {
        self.keys.device(federation).map(|(seat, _)| seat)
    }

    /// Whether the signer would do this now, and if not, what it waits for.
    pub fn permits(&self, chain: &Chain, act: Act) -> Result<(), Wait> {
        self.device_key(chain).map_or(Ok(()), |own| self.lock().state.permits(chain, own, act))
    }

    /// Whether nothing that the signer has returned may leave the process before a [`commit`](Self::commit).
    pub fn must_commit(&self) -> bool {
        self.lock().must_commit
    }

    /// Writes the record, if it has changed. **Sync the chain's store first**, or a power cut could leave every device with marks and
    /// locks on blocks that nobody has. After an error the process must stop.
    pub fn commit(&self, chain: &Chain) -> Result<(), StoreError> {
        let shared = &mut *self.lock();
        // A lock or a pledge may have been released for a block that became final in this very step.
        if self.device_key(chain).is_some() {
            shared.state.raise_marks(chain);
        }
        shared.commit()
    }

    /// The orders that it [keeps](Self::keep_orders), perhaps from before the start.
    pub fn orders(&self) -> Vec<u8> {
        self.lock().storage.orders.clone()
    }

    /// Keeps its operator's standing orders through a restart. They go to the anchor alone, since an old disk would bring back one that was
    /// taken back. After an error the process must stop.
    pub fn keep_orders(&self, orders: Vec<u8>) -> Result<(), StoreError> {
        self.lock().storage.save_orders(orders)
    }

    /// This signer's key among the devices in office.
    pub(crate) fn device_key(&self, chain: &Chain) -> Option<Key> {
        self.keys.device(chain.federation()).map(|(_, secret)| secret.key())
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Runs `request`, whose result rests on the record as it leaves it.
    pub(crate) fn bind<T>(&self, request: impl FnOnce(&mut State) -> T) -> T {
        let shared = &mut *self.lock();
        let result = request(&mut shared.state);
        shared.must_commit |= shared.state.is_dirty;
        if shared.commits_at_once {
            _ = shared.commit();
        }
        result
    }
}

impl Shared {
    fn commit(&mut self) -> Result<(), StoreError> {
        if self.state.is_dirty {
            let is_warm = self.state.is_warm();
            self.storage.save(&mut self.state.record, is_warm, self.attested.anchored.as_ref())?;
        }
        (self.state.is_dirty, self.must_commit) = (false, false);
        Ok(())
    }
}
