//! The frames on the socket between a node and its signer. The `replica` target has what the signer does with them.
//!
//! Oracle: a frame that was read can be written again, and then reads the same.

use futures::executor::block_on;
use node::fuzzing::{rewrite_frame, sample_frames};

use crate::Outcome;

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    sample_frames().expect("the frames are short")
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let written = block_on(rewrite_frame(input));
    assert!(written.iter().all(|frame| block_on(rewrite_frame(frame)).contains(frame)));
    Outcome::taken_if(!written.is_empty())
}
