//! A signer's record, as its disk and its anchor give it back.
//!
//! Oracle: whatever it starts from, a device signs no second vote at one point, even after a restart.

use std::sync::{Arc, LazyLock};

use borsh::BorshDeserialize;
use chain::testing::{Network, Setup, device, federation};
use chain::{Chain, Seal};
use primitives::{Digest, Epoch, Millis, SealNumber};
use signer::{Assurance, Basalt, Candidate, Choice, Lock, Medium, Phase, Polka, Signer, Storage};
use store::{MemoryStore, SharedStore};

use crate::{Outcome, encode};

const CHALLENGE: Digest = Digest([1; 32]);

static NETWORK: LazyLock<Network> = LazyLock::new(|| {
    Network::new(&Setup { weights: vec![1], federation: federation(3, 3, 2), ..Setup::default() })
});

thread_local! {
    static CHAIN: Chain = {
        let mut chain = NETWORK.chain();
        NETWORK.grow(&mut chain, [0; 12]);
        NETWORK.seal_deep(&mut chain);
        NETWORK.grow(&mut chain, [0]);
        chain
    };
}

/// Both copies after each step of a round.
pub(crate) fn seeds() -> Vec<Vec<u8>> {
    CHAIN.with(|chain| {
        let mut media = media(Default::default());
        let signer = start(chain, &media).expect("an empty record is sound");
        let Seal { statement, attestations, .. } = NETWORK.seal(chain, chain.deep());
        let (id, candidate) = (statement.id(), Candidate { statement, attestations });
        let lock =
            Lock { polka: Polka { round: 0, prevotes: Default::default() }, candidate: candidate.clone() };
        let steps: [&dyn Fn(); 6] = [
            &|| signer.vouch_for(SealNumber::ZERO.next()),
            &|| assert!(signer.propose(chain, 0, candidate.clone(), None).is_some()),
            &|| assert!(signer.vote(chain, 0, Choice::Prevote(id)).is_some()),
            &|| assert!(signer.vote(chain, 0, Choice::Precommit(Arc::new(lock.clone()))).is_some()),
            &|| signer.take_floor(chain, chain.deep()),
            &|| signer.pause(chain),
        ];
        let after = |step: &dyn Fn()| {
            step();
            answer(&signer, chain);
            encode(&media.each_mut().map(|it| it.read().expect("memory is sound")))
        };
        steps.map(after).into()
    })
}

pub(crate) fn run(mut input: &[u8]) -> Outcome {
    let Ok(media) = <[Vec<u8>; 2]>::deserialize(&mut input).map(media) else { return Outcome::Refused };
    CHAIN.with(|chain| {
        let Some(signer) = start(chain, &media) else { return Outcome::Refused };
        let vote = |signer: &Signer| {
            answer(signer, chain);
            signer.vote(chain, 1, Choice::Nil(Phase::Prevote)).is_some()
        };
        let has_voted = vote(&signer);
        assert!(!(vote(&signer) && has_voted));
        assert!(!(vote(&start(chain, &media).expect("it reads what it wrote")) && has_voted));
        Outcome::Taken
    })
}

fn media(values: [Vec<u8>; 2]) -> [SharedStore; 2] {
    values.map(|value| {
        let mut medium: SharedStore = MemoryStore::shared();
        medium.write(&value).expect("memory is sound");
        medium
    })
}

fn start(chain: &Chain, [disk, anchor]: &[SharedStore; 2]) -> Option<Signer> {
    let storage = Storage::in_stores(disk.clone(), anchor.clone());
    Signer::open(chain.network(), vec![device(0)], storage, [1; 32], Millis::ZERO).ok()
}

/// Asks all that a node asks in a step, and commits.
fn answer(signer: &Signer, chain: &Chain) {
    let basalt = Basalt { buried_office: Some(Epoch::ZERO), ..Basalt::default() };
    signer.follow(chain, basalt, true, Millis::ZERO);
    _ = (signer.lost(chain), signer.stamp(chain), signer.absence(chain, Millis::ZERO));
    _ = (signer.swear(chain, CHALLENGE), signer.word(chain, CHALLENGE, None, Assurance::Full));
    _ = (signer.show_floor(chain, CHALLENGE), signer.vouch(chain, basalt, CHALLENGE, chain.deep()));
    signer.release_dead_lock(chain);
    signer.commit(chain).expect("memory is sound");
}
