//! What an adversary does to its own honest answers.
//!
//! Each is withheld, damaged, replaced by an old one or sent, in a way that differs from one to the next, since a signer that never
//! delivers is soon not counted on.

use cosign::protocol::message::{Message, Nonces, PartialSignatures};
use primitives::{Digest, Key};

#[derive(Default)]
pub(crate) struct Saboteur {
    last_nonces: Option<Nonces>,
    last_signatures: Option<PartialSignatures>,
    last_answer: Option<Message>,
}

impl Saboteur {
    /// What goes out in place of `message`. Nothing that the honest machine says as a coordinator does.
    pub(crate) fn censor(&mut self, from: Key, mut message: Message) -> Vec<Message> {
        let [choice, ..] = Digest::of("whim", &(from, &message)).0;
        let is_withheld = match &mut message {
            Message::Answer { answer: Ok(signatures), .. } => {
                signatures
                    .0
                    .iter_mut()
                    .last()
                    .into_iter()
                    .for_each(|it| it.0[40] ^= u8::from(choice % 3 == 1));
                return Vec::from_iter((choice % 3 != 0).then_some(message));
            }
            Message::Nonces { nonces, .. } => {
                match (choice % 8, self.last_nonces.replace(nonces.clone())) {
                    (1, _) => nonces.0.iter_mut().for_each(|nonce| nonce.0[33] = 0xff),
                    (2, _) => _ = nonces.0.pop(),
                    (3, Some(old)) => *nonces = old,
                    _ => {}
                }
                choice % 8 == 0
            }
            Message::PartialSignatures { signatures, .. } => {
                match (choice % 6, self.last_signatures.replace(signatures.clone())) {
                    (1, _) => signatures.0.iter_mut().last().into_iter().for_each(|it| it.0[20] ^= 1),
                    // Beyond the order of the curve.
                    (2, _) => signatures.0.iter_mut().for_each(|it| it.0 = [0xff; 32]),
                    (3, _) => _ = signatures.0.pop(),
                    (4, Some(old)) => *signatures = old,
                    _ => {}
                }
                choice % 6 == 0
            }
            _ => return Vec::new(),
        };
        // The answer before it follows it: for the second time, or late.
        let previous = self.last_answer.replace(message.clone());
        (!is_withheld).then_some(message).into_iter().chain(previous).collect()
    }
}
