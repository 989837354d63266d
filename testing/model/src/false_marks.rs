//! Every order in which a device's Basalt server leaves a false branch, the device asks its witnesses, and a roll call states the deadline.
//! The witnesses are below the deadline until that call, and their answers may arrive after it.
//!
//! A real [`Signer`] gives the word, and decides whether to lower its mark.

use chain::Chain;
use chain::testing::device;
use primitives::{BasaltHeight, Digest, Epoch, Millis, SealNumber};
use signer::{Assurance, Basalt, LEASE, Signer, Storage, Testimony};
use store::MemoryStore;

use crate::fixture::Fixture;
use crate::histories::all_hold;

/// What must hold at every moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MarkPromise {
    /// The device is no witness below a deadline that a roll call has counted. A rebooted device could otherwise forget its pledge.
    KeepsACountedHeight,
    /// It is a witness again once it has waited, asked and heard, unless the others have read further.
    LeavesAFalseHeight,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Event {
    ReadToDeadline,
    ReadBelowDeadline,
    /// Until the words that it has given have expired.
    Wait,
    Ask,
    Hear,
    /// Two witnesses reach the deadline, and the call succeeds if this device states it too.
    RollCall,
}

const EVENTS: [(Event, usize); 6] = [
    (Event::ReadToDeadline, 1),
    (Event::ReadBelowDeadline, 1),
    (Event::Wait, 2),
    (Event::Ask, 1),
    (Event::Hear, 1),
    (Event::RollCall, 1),
];

thread_local! {
    /// It cannot be shared between threads.
    static CHAIN: Chain = Fixture::new((5, 4, 3)).network.chain();
}

impl MarkPromise {
    /// Whether it holds in every order.
    pub fn holds(self) -> bool {
        all_hold(&EVENTS, move |history| CHAIN.with(|chain| self.holds_after(chain, history)))
    }

    fn holds_after(self, chain: &Chain, history: &[Event]) -> bool {
        let deadline = chain.office().signers.deadline();
        let (below, false_tip) = (BasaltHeight(deadline.0 - 1), deadline.plus(1));
        let storage = Storage::in_stores(MemoryStore::shared(), MemoryStore::shared());
        let signer = Signer::open(chain.network(), vec![device(0)], storage, [0; 32], Millis::ZERO)
            .expect("the disk is sound");
        let step = |height, now| {
            let basalt = Basalt { height, buried_office: Some(Epoch::ZERO), ..Basalt::default() };
            signer.follow(chain, basalt, true, now);
            signer.commit(chain).expect("the disk is sound");
        };
        let (mut height, mut others, mut now) = (false_tip, [below; 4], Millis::ZERO);
        signer.vouch_for(SealNumber::ZERO);
        step(height, now);

        let (witness, mut question, mut is_counted) = (signer.testify(chain), None, false);
        for event in history {
            match event {
                Event::ReadToDeadline => height = deadline,
                Event::ReadBelowDeadline => height = below,
                Event::Wait => now += LEASE.times(2),
                Event::Ask => question = Some((now, others)),
                Event::Hear => {
                    let Some((asked_at, stated)) = question else { continue };
                    for (seat, basalt) in (1..).zip(stated) {
                        signer.hear(
                            chain,
                            device(seat).key(),
                            asked_at,
                            Testimony { basalt, ..witness.clone() },
                        );
                    }
                }
                Event::RollCall => {
                    others[..2].fill(deadline);
                    let word = signer.word(chain, Digest([0; 32]), None, Assurance::Full);
                    is_counted = word.is_some_and(|it| it.basalt >= deadline);
                }
            }
            step(height, now);
        }
        let is_witness = signer.testify(chain).is_warm;
        match self {
            Self::KeepsACountedHeight => !(is_counted && is_witness && height < deadline),
            Self::LeavesAFalseHeight => {
                is_witness
                    || height < others[0]
                    || !history.ends_with(&[Event::Wait, Event::Ask, Event::Hear])
            }
        }
    }
}
