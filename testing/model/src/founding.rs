//! Every order in which a founder hears the others, votes on the first seal, goes back to before its first start, and is shown its votes.
//!
//! A real [`Signer`] founds the network and casts each vote.

use chain::testing::device;
use primitives::{Epoch, Millis, SealNumber, StatementId};
use signer::{Act, Basalt, Choice, Signer, Storage};

use crate::fixture::Fixture;
use crate::histories::all_hold;

/// What must hold after every history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FounderPromise {
    /// One that has forgotten no vote goes on voting, whatever it is shown.
    StillFounds,
    /// One that is shown a forgotten vote, of its present round or a later one, votes no more.
    StopsAtAForgottenVote,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Event {
    HearsTheOthers,
    Prevotes,
    IsRestored,
    IsShown(usize),
}

const EVENTS: [(Event, usize); 5] = [
    (Event::HearsTheOthers, 2),
    (Event::Prevotes, 3),
    (Event::IsRestored, 1),
    (Event::IsShown(0), 1),
    (Event::IsShown(1), 1),
];

impl FounderPromise {
    /// Whether it holds in every order.
    pub fn holds(self) -> bool {
        let fixture = Fixture::new((5, 4, 3));
        all_hold(&EVENTS, move |history| self.holds_after(&fixture, history))
    }

    fn holds_after(self, fixture: &Fixture, history: &[Event]) -> bool {
        let chain = &fixture.network.chain();
        let basalt = Basalt { buried_office: Some(Epoch::ZERO), is_untouched: true, ..Basalt::default() };
        let start = || {
            let signer =
                Signer::open(chain.network(), vec![device(0)], Storage::default(), [0; 32], Millis::ZERO);
            signer.inspect(Signer::allow_founding).expect("memory never fails")
        };
        let (mut signer, newcomer) = (start(), start().testify(chain));
        let (mut votes, mut forgotten, mut has_heard, mut has_proof) = (Vec::new(), 0, false, false);
        for &event in history {
            let round = (votes.len() - forgotten) as u32;
            match event {
                Event::HearsTheOthers => {
                    (1..4).for_each(|seat| {
                        signer.hear(chain, device(seat).key(), Millis::ZERO, newcomer.clone())
                    });
                    has_heard = true;
                }
                Event::Prevotes => votes.extend(signer.vote(
                    chain,
                    round,
                    Choice::Prevote(StatementId([votes.len() as u8; 32])),
                )),
                Event::IsRestored => (signer, forgotten, has_heard) = (start(), votes.len(), false),
                Event::IsShown(place) => {
                    let Some(vote) = votes.get(place) else { continue };
                    signer.hear_vote(chain, vote);
                    has_proof |= place < forgotten && vote.round + 1 >= round;
                }
            }
            signer.follow(chain, basalt, true, Millis::ZERO);
        }
        let may_vote = signer.permits(chain, Act::Vote(SealNumber(1), u32::MAX)).is_ok();
        match self {
            Self::StillFounds => may_vote || !has_heard || forgotten > 0,
            Self::StopsAtAForgottenVote => !may_vote || !has_proof,
        }
    }
}
