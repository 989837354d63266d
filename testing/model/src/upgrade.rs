//! Every order in which a witness reads Basalt past two sets' deadlines, sees the second set seated, gives words, restarts and is upgraded
//! from release 0.2.0.
//!
//! A cold device trusts eight witnesses that deny an emergency, because they meet every roll call. So one witness is enough to follow.
//! A real [`Signer`] gives each word, takes over the old record and testifies.

use chain::Chain;
use chain::testing::device;
use primitives::{BasaltHeight, Digest, Epoch, Millis, SealNumber};
use signer::{Assurance, Basalt, Signer, Storage};
use store::MemoryStore;

use crate::fixture::Fixture;
use crate::histories::all_hold;
use crate::state::{Block, Motion, Set};

/// What must hold of every testimony after the upgrade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WitnessPromise {
    /// It owns up to every set for whose emergency one of its words could count.
    HidesNoEmergency,
    /// It names no set if none of its words could count, and it has never seen the deadline of the set in office.
    InventsNoEmergency,
}

impl WitnessPromise {
    /// Whether it holds in every order.
    pub fn holds(self) -> bool {
        let search = Search { fixture: Fixture::new((5, 4, 3)), promise: self };
        all_hold(&EVENTS, move |history| search.holds(history))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Event {
    BasaltBlock,
    Seating,
    Word,
    Upgrade,
    Restart,
}

/// How often each can happen. Three blocks lead from below the first deadline to the second.
const EVENTS: [(Event, usize); 5] = [
    (Event::BasaltBlock, 3),
    (Event::Seating, 1),
    (Event::Word, 2),
    (Event::Upgrade, 1),
    (Event::Restart, 1),
];

struct Search {
    fixture: Fixture,
    promise: WitnessPromise,
}

impl Search {
    /// The chain before the seating, and after it.
    fn chains(&self) -> [Chain; 2] {
        let mut chains = [(); 2].map(|()| self.fixture.network.open(self.fixture.disk(Block::B1)));
        let seating = Motion { number: 1, block: Block::B1, sitting: Set::First, office: Set::ElectedOnB };
        chains[1].add_seal(self.fixture.seal(seating)).expect("the seating is valid");
        chains
    }

    fn holds(&self, history: &[Event]) -> bool {
        if !history.contains(&Event::Upgrade) {
            return true;
        }
        let ([first, second], [disk, anchor]) = (self.chains(), [(); 2].map(|()| MemoryStore::shared()));
        let start = || {
            let storage = Storage::in_stores(disk.clone(), anchor.clone());
            Signer::open(first.network(), vec![device(0)], storage, [0; 32], Millis::ZERO)
                .expect("the disk is sound")
        };
        let (mut signer, mut chain, mut is_upgraded) = (start(), &first, false);
        let mut height = BasaltHeight(first.office().signers.deadline().0 - 1);
        assert_eq!(height.plus(3), second.office().signers.deadline());
        let (mut counted, mut has_seen_one) = (None, false);
        signer.vouch_for(SealNumber::ZERO);
        for event in [Event::Word].iter().chain(history) {
            match event {
                Event::BasaltBlock => height = height.plus(1),
                Event::Seating => chain = &second,
                Event::Word => {}
                Event::Upgrade => {
                    [&disk, &anchor].into_iter().for_each(|copy| Storage::downgrade(&**copy));
                    (signer, is_upgraded) = (start(), true);
                }
                Event::Restart => signer = start(),
            }
            let basalt = Basalt { height, buried_office: Some(Epoch::ZERO), ..Basalt::default() };
            signer.follow(chain, basalt, true, Millis::ZERO);
            has_seen_one |= height >= chain.office().signers.deadline();
            if *event == Event::Word {
                let word = signer.word(chain, Digest([1; 32]), None, Assurance::Full).expect("it is warm");
                signer.commit(chain).expect("the disk is sound");
                // A device of 0.2.0 counted a word towards its own set's deadline, whichever set the word named.
                let passed = second.offices().iter().filter(|it| word.basalt >= it.signers.deadline());
                counted = counted
                    .max(passed.map(|it| it.epoch()).filter(|&it| !is_upgraded || it == word.office).max());
            }
        }
        let named = signer.testify(chain).emergency;
        match self.promise {
            WitnessPromise::HidesNoEmergency => named >= counted,
            WitnessPromise::InventsNoEmergency => named.is_none() || counted.is_some() || has_seen_one,
        }
    }
}
