//! The chain's rules, each tried from outside the crate.

#![cfg(test)]

mod blocks;
mod credits;
mod elections;
mod encoding;
mod forks;
mod lottery;
mod orphans;
mod pace;
mod pool;
mod requests;
mod restart;
mod seals;

use std::iter::repeat_n;

use chain::testing::Network;
use chain::{Added, Block, BlockError, Body, Chain, Request};

/// `count` blocks, all by producer `by`.
fn run(by: usize, count: usize) -> impl Iterator<Item = usize> {
    repeat_n(by, count)
}

fn body(requests: impl IntoIterator<Item = Request>) -> Body {
    Body { requests: requests.into_iter().collect(), ..Body::default() }
}

fn offer(net: &Network, chain: &mut Chain, block: &Block) -> Result<Added, BlockError> {
    chain.add_block(block.clone(), Network::LATE, &net.peg)
}

fn last(blocks: &[Block]) -> &Block {
    blocks.last().unwrap()
}
