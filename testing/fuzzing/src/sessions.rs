//! A signer, sent any sequence of the messages of signing sessions by any devices.
//!
//! No mutation can guess a hash, so a second round is given the right transaction id, and names earlier nonces by their number.
//!
//! Oracle: the signer keeps running, and makes no nonce twice and uses none twice.

use borsh::BorshDeserialize;
use chain::testing::device;
use cosign::protocol::context::Action;
use cosign::protocol::message::{Message, NonceRequest, NoncesId, SessionId, SessionProposal};
use custody::testing::{self, NonceWatch};
use custody::{Custody, Event};
use primitives::Digest;
use vault::SpendPath;
use vault::musig::{AggregateNonce, NonceSource};

use crate::policy::{SCENES, SIGNER, Scene};
use crate::{Outcome, encode};

const MOST_MESSAGES: usize = 8;
/// More would only be slow.
const MOST_NONCES: u16 = 64;

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let of_scene = |(number, (scene, signer)): (u8, &(Scene, Custody))| -> Vec<_> {
        let aggregated = scene
            .honest_terms()
            .into_iter()
            .filter(|it| !matches!(it.spend_path(), SpendPath::Script { .. }));
        let seed = |draft: testing::Draft| {
            let (session, count) = (SessionId(Digest([0; 32])), draft.tx.input.len());
            let first = NonceRequest { session, signers: vec![device(SIGNER).key()], count: count as u16 };
            let (_, sum) = NonceSource::new([0; 32]).nonce(&device(0), None);
            let (nonces, sums) = (vec![NoncesId(Digest([0; 32]))], vec![AggregateNonce(sum.0); count]);
            let second = Message::SessionProposal(SessionProposal { proposal: draft.proposal, nonces, sums });
            encode(&(number, (0u8, Message::NonceRequest(first)), (0u8, &second), (0u8, &second)))
        };
        aggregated.filter_map(|terms| scene.approved(signer, terms)).map(seed).collect()
    };
    SCENES.with(|scenes| (0..).zip(scenes).flat_map(of_scene).collect())
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let Some((&number, mut rest)) = input.split_first() else { return Outcome::Refused };
    let messages = std::iter::from_fn(|| <(u8, Message)>::deserialize(&mut rest).ok()).take(MOST_MESSAGES);
    SCENES.with(|scenes| {
        let (scene, _) = &scenes[usize::from(number) % scenes.len()];
        let mut signer = Signer {
            scene,
            custody: scene.signer(),
            given: Vec::new(),
            watch: NonceWatch::default(),
            jobs: 0,
        };
        messages.for_each(|(from, message)| signer.receive(from, message));
        Outcome::taken_if(signer.watch.uses() > 0)
    })
}

struct Signer<'a> {
    scene: &'a Scene,
    custody: Custody,
    given: Vec<NoncesId>,
    watch: NonceWatch,
    jobs: u64,
}

impl Signer<'_> {
    fn receive(&mut self, from: u8, message: Message) {
        let message = self.aim(message);
        let mut events = vec![Event::Message { from: device(usize::from(from % 16)).key(), message }];
        while let Some(event) = events.pop() {
            for action in testing::tell(&mut self.custody, &self.scene.chain, None, event) {
                match action {
                    Action::Work(job) => {
                        self.jobs += 1;
                        let done = testing::run(job, Digest::of("fuzzing", &self.jobs).0);
                        assert!(self.watch.approves(&done), "no nonce comes up twice");
                        events.push(Event::Done(done));
                    }
                    Action::Send { message: Message::Nonces { nonces, .. }, .. } => {
                        self.given.push(nonces.id())
                    }
                    _ => {}
                }
            }
        }
    }

    fn aim(&self, mut message: Message) -> Message {
        match &mut message {
            Message::NonceRequest(request) => request.count %= MOST_NONCES,
            Message::SessionProposal(SessionProposal { proposal, nonces, .. }) => {
                for id in nonces {
                    *id = self.given.get(usize::from(id.0.0[0])).copied().unwrap_or(*id);
                }
                let terms = self.scene.aim(proposal.terms.clone());
                if let Ok(draft) = testing::draft(&self.custody, &self.scene.chain, terms) {
                    *proposal = draft.proposal;
                }
            }
            _ => {}
        }
        message
    }
}
