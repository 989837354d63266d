//! What a hostile peer tells a node that joins.

use std::sync::Arc;

use join::message::{self, Answer, Message};

/// One way of answering.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// It offers a snapshot, as every liar does whether or not it has one, and then answers nothing.
    Silence,
    /// It changes a bit in each answer.
    Garble,
    /// It ends the walk after the first step.
    ShortWalk,
    /// It proves a snapshot that has another root.
    FalseRoot,
    /// It changes a bit in each chunk and each page of old blocks.
    FalseChunks,
    /// It proves a snapshot, and has none of its chunks.
    NoChunks,
    /// It proves a snapshot, and never answers for a chunk.
    SlowChunks,
}

impl Lie {
    /// Every lie.
    pub const ALL: [Self; 7] = [
        Self::Silence,
        Self::Garble,
        Self::ShortWalk,
        Self::FalseRoot,
        Self::FalseChunks,
        Self::NoChunks,
        Self::SlowChunks,
    ];

    /// What the liar sends in place of an honest node's message, which may be of any kind. `bulk` is how that was to be sent.
    pub fn tell(self, bytes: Arc<[u8]>, bulk: bool) -> Option<Arc<[u8]>> {
        let Some(Message::Answer(id, body)) = Message::of(&bytes) else { return Some(bytes) };
        // Only the answers about offers are urgent.
        if !bulk {
            return Some(message::answer(id, &Answer::Offer));
        }
        let flip = |mut bytes: Vec<u8>, first: usize| {
            let place = (id as usize).wrapping_mul(7_919).checked_rem(bytes.len() - first)?;
            bytes[first + place] ^= 1;
            Some(bytes)
        };
        let answer = match (self, borsh::from_slice(body).ok()?) {
            (Self::Silence, _) | (Self::SlowChunks, Answer::Chunk(_)) => return None,
            (Self::Garble, _) => return flip(bytes.to_vec(), bytes.len() - body.len()).map(Into::into),
            (Self::ShortWalk, Answer::Steps(steps)) => Answer::Steps(steps.into_iter().take(1).collect()),
            (Self::FalseRoot, Answer::Snapshot(mut proof)) => {
                let mut signed = proof.body.annex.as_ref()?.signed_snapshot()?;
                signed.commitment.root.0[0] ^= 1;
                proof.body.annex = chain::Annex::with(chain::Rules::NEWEST, Some(&signed), &[]);
                Answer::Snapshot(proof)
            }
            (Self::FalseChunks, Answer::Chunk(bytes)) => Answer::Chunk(flip(bytes, 0)?),
            (Self::FalseChunks, Answer::Blocks(bytes)) => Answer::Blocks(flip(bytes, 0)?),
            (Self::NoChunks, Answer::Chunk(_)) => Answer::Lacks,
            (_, answer) => answer,
        };
        Some(message::answer(id, &answer))
    }
}
