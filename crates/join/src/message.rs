//! The two kinds of message that joining adds. Release 0.3.0 skips both.
//!
//! Each has its kind, the number that the asker chose, and a body. A node answers a question that it cannot read with [`Answer::Lacks`],
//! so later builds can add questions.

use std::io;
use std::sync::Arc;

use books::step::Step;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, BlockId, Digest, codec};
use snapshot::Manifest;

use crate::proof::{Ancestors, SnapshotProof};

/// The most questions of one peer that wait for an answer. More are dropped.
pub(crate) const MAX_WAITING: usize = 4;

/// The most steps of the walk in one answer.
pub(crate) const PAGE_STEPS: usize = 256;

/// They follow the envelope's kind, and so leave all the lower numbers to the replica's own messages.
const QUESTION: u8 = 129;
const ANSWER: u8 = 130;

/// What a node asks a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Question {
    /// Do you serve a snapshot?
    Offer,
    /// The steps of the walk from this height on.
    Steps(BasaltHeight),
    /// The newest snapshot that you keep, of those that this block or an ancestor commits to.
    Snapshot(BlockId),
    /// The manifest with this root.
    Manifest(Digest),
    /// The chunk with this digest.
    Chunk(Digest),
    /// This sealed block and its nearest ancestors.
    Blocks(BlockId),
    /// Will you delete your old blocks? Release 0.4.0 answers as one that will not.
    Prunes,
}

/// The answer to the [`Question`] of the same name. Nothing in it has been checked.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[expect(missing_docs, reason = "the questions say it all")]
pub enum Answer {
    /// The peer does not have it.
    Lacks,
    Offer,
    Steps(#[borsh(deserialize_with = "codec::bounded::<PAGE_STEPS, _, _>")] Vec<Step>),
    Snapshot(Box<SnapshotProof>),
    Manifest(Manifest),
    Chunk(Vec<u8>),
    /// One after another, newest first. Another thread decodes them.
    Blocks(Vec<u8>),
    /// In place of a snapshot that is too far back. Release 0.4.0 takes it for no answer.
    Ancestors(Ancestors),
    Prunes,
}

/// A message whose body has yet to be decoded.
#[derive(Clone, Copy, Debug)]
pub enum Message<'a> {
    /// A [`Question`] and its number.
    Question(u32, &'a [u8]),
    /// An [`Answer`] and its question's number.
    Answer(u32, &'a [u8]),
}

impl<'a> Message<'a> {
    /// `None` if `bytes` are of another kind.
    pub fn of(bytes: &'a [u8]) -> Option<Self> {
        match *bytes {
            [QUESTION, a, b, c, d, ref body @ ..] => {
                Some(Self::Question(u32::from_le_bytes([a, b, c, d]), body))
            }
            [ANSWER, a, b, c, d, ref body @ ..] => Some(Self::Answer(u32::from_le_bytes([a, b, c, d]), body)),
            _ => None,
        }
    }
}

/// The bytes of a question.
pub fn question(id: u32, question: Question) -> Arc<[u8]> {
    encode(&(QUESTION, id, question)).into()
}

/// The bytes of an answer.
pub fn answer(id: u32, answer: &Answer) -> Arc<[u8]> {
    encode(&(ANSWER, id, answer)).into()
}

pub(crate) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(encoded_len(value));
    // Memory takes every write, and no list here has four billion items.
    let _: io::Result<()> = value.serialize(&mut bytes);
    bytes
}

pub(crate) fn encoded_len(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).unwrap_or(0)
}
