//! Every order in which a device pledges in the first set's emergency, sees the next set take office and seal, and gets an old or empty
//! disk. The baton stays at the first address, and in the end the device reboots and hears witnesses that all know of that emergency.
//!
//! A real [`Signer`] keeps the record, and decides whether it is then warm.

use std::sync::Arc;

use chain::Chain;
use chain::testing::device;
use primitives::{Epoch, Millis, SealNumber};
use signer::{Basalt, LEASE, Signer, Storage, Testimony};
use store::MemoryStore;

use crate::fixture::Fixture;
use crate::histories::all_hold;
use crate::state::{Block, Motion, Set};

/// What must hold after that last reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PledgePromise {
    /// The device is not warm without a pledge that it has made.
    NoneIsForgotten,
    /// It is warm, if it kept its disk and was warm at the new set's seal.
    AnIntactDiskIsEnough,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Event {
    Pledge,
    /// The seating, and then the new set's first seal.
    Seal,
    Backup,
    Restore,
    Wipe,
    /// It becomes warm by its stamp, which also ends its pledges.
    BuriedPayout,
}

const EVENTS: [(Event, usize); 6] = [
    (Event::Pledge, 1),
    (Event::Seal, 2),
    (Event::Backup, 1),
    (Event::Restore, 1),
    (Event::Wipe, 1),
    (Event::BuriedPayout, 1),
];

thread_local! {
    /// The chain after no seal, one and two. It cannot be shared between threads.
    static CHAINS: [Chain; 3] = {
        let fixture = Fixture::new((5, 4, 3));
        let mut chains = [(); 3].map(|()| fixture.network.open(fixture.disk(Block::B1)));
        let seating = Motion { number: 1, block: Block::B1, sitting: Set::First, office: Set::ElectedOnB };
        chains[1..].iter_mut().for_each(|it| drop(it.add_seal(fixture.seal(seating)).expect("the seating is valid")));
        fixture.network.grow(&mut chains[2], [0]);
        fixture.network.seal_deep(&mut chains[2]);
        chains
    };
}

impl PledgePromise {
    /// Whether it holds in every order.
    pub fn holds(self) -> bool {
        all_hold(&EVENTS, move |history| CHAINS.with(|chains| self.holds_after(chains, history)))
    }

    fn holds_after(self, chains @ [first, _, last]: &[Chain; 3], history: &[Event]) -> bool {
        let basalt = Basalt {
            height: first.office().signers.deadline(),
            buried_office: Some(Epoch::ZERO),
            ..Basalt::default()
        };
        let pledges = borsh::to_vec(&vec![(first.deep(), 1_u64, Epoch::ZERO)]).expect("it holds no floats");
        let boot = |disk: Arc<MemoryStore>| {
            let storage = Storage::in_stores(disk.clone(), MemoryStore::shared());
            let signer = Signer::open(first.network(), vec![device(0)], storage, [0; 32], Millis::ZERO);
            (signer.expect("the disk is sound"), disk)
        };
        let ((mut signer, mut disk), mut backup) = (boot(MemoryStore::shared()), (MemoryStore::shared(), 0));
        // Witnesses show a device the seating only once a quorum has sealed under it.
        let (mut seals, mut witnessed, mut has_pledged) = (0, 0, false);
        for event in [Event::BuriedPayout].iter().chain(history) {
            match event {
                Event::Pledge if seals == 0 && !signer.is_asking() => {
                    signer.set_pledges(&pledges);
                    has_pledged = true;
                }
                Event::Pledge => {}
                Event::Seal => (witnessed, seals) = (seals, seals + 1),
                Event::Backup => backup = (disk.after_crash(), seals),
                Event::Restore => {
                    ((signer, disk), seals) = (boot(backup.0.after_crash()), backup.1.max(witnessed))
                }
                Event::Wipe => ((signer, disk), seals) = (boot(MemoryStore::shared()), witnessed),
                Event::BuriedPayout => {
                    signer.vouch_for(SealNumber::ZERO);
                    has_pledged = false;
                }
            }
            signer.follow(&chains[seals], basalt, true, Millis::ZERO);
            signer.commit(&chains[seals]).expect("the disk is sound");
        }
        let ((signer, _), now) = (boot(disk), LEASE.times(2));
        let witness =
            Testimony { emergency: Some(Epoch::ZERO), ..Signer::from(vec![device(1)]).testify(last) };
        (1..5).for_each(|seat| signer.hear(last, device(seat).key(), now, witness.clone()));
        let is_cold = signer.follow(last, basalt, true, now).is_cold;
        match self {
            Self::NoneIsForgotten => is_cold || !has_pledged || signer.encoded_pledges() == pledges,
            Self::AnIntactDiskIsEnough => {
                !is_cold || seals < 2 || history.iter().any(|it| matches!(it, Event::Restore | Event::Wipe))
            }
        }
    }
}
