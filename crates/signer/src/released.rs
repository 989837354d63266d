//! Taking over the record that release 0.1.0 kept in the chain's store.

use chain::Chain;
use primitives::{Digest, Epoch, Height};
use store::{Store, StoreError, Table};

use crate::pledges::Pledges;
use crate::record::{Identity, Record};
use crate::sign_state::SignState;
use crate::signer::Signer;

impl Signer {
    /// Moves any such record out of `store`. Call it before any other request.
    ///
    /// That build kept no anchor, so the device is then cold, whatever anchor it had. The rows go only once the record is on its own
    /// disk, and nothing is signed until they have gone. So after a crash at any point, this does the same again or has nothing to do.
    pub fn take_over_released(&self, store: &dyn Store, chain: &Chain) -> Result<(), StoreError> {
        const VOTES: Table<(), SignState> = Table::state("seal/record");
        /// The store has at some time held all that its device had signed.
        const HAS_BEGUN: Table<(), bool> = Table::state("seal/begun");
        const PLEDGES: Table<(), Pledges> = Table::state("pledges");
        /// This and the next say that the device may still lack a pledge or a settlement of a disk that it lost.
        const BLANK_PLEDGE: Table<(), Option<(Height, Epoch)>> = Table::state("blank_pledge");
        const NEW_DISK: Table<(), bool> = Table::state("new_disk");

        let tables = [VOTES.name(), HAS_BEGUN.name(), PLEDGES.name(), BLANK_PLEDGE.name(), NEW_DISK.name()];
        if tables.iter().all(|table| store.get(table, &[]).is_none()) {
            return store.health();
        }
        let is_whole = HAS_BEGUN.get(store, &()) == Some(true)
            && BLANK_PLEDGE.get(store, &()).flatten().is_none()
            && NEW_DISK.get(store, &()) != Some(true);
        let (votes, pledges) = (VOTES.get(store, &()), PLEDGES.get(store, &()).unwrap_or_default());
        store.health()?;
        // The rows are the only copy, so they wait for a process that has their key.
        let seat = votes.iter().flat_map(SignState::votes).map(|vote| vote.device).next();
        if self.keys.0.is_empty() || seat.is_some_and(|seat| self.seat_in(chain.federation()) != Some(seat)) {
            return Ok(());
        }
        self.bind(|state| {
            state.go_cold();
            let position =
                |votes: &SignState| (votes.decision(), votes.votes().map(|it| (it.round, it.phase)).max());
            // A backup of the store alone has come back, and the record has gone on from it since.
            if state.record_mut().votes.as_ref().map(position) > votes.as_ref().map(position) {
                return;
            }
            let random = Digest::of("signer/released", &state.entropy);
            let identity =
                self.device_key(chain).filter(|_| is_whole).map(|device| Identity { device, random });

            *state.record_mut() = Record {
                identity,
                votes,
                pledges,
                emergency: Some(chain.office().epoch()),
                ..state.record.emptied()
            };
        });
        self.commit(chain)?;
        tables.into_iter().for_each(|table| store.put(table, Vec::new(), None));
        store.sync()
    }
}
