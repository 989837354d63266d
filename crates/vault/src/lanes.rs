//! The roots of 16 trees of one shape, hashed side by side in the lanes of the processor's vectors.
//!
//! An address has a thousand subtrees of two-key leaves, which differ only in the members' key. No library hashes several tagged messages at
//! once, so this has SHA-256's compression function itself. Proofs still come from the library's, in [`merkle`].

use std::array::from_fn;
use std::sync::LazyLock;

use bitcoin::hashes::sha256::Midstate;
use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u32x16};
use primitives::Key;

use crate::merkle::{self, AFTER_BRANCH_TAG, AFTER_LEAF_TAG, Huffman, Node, Step};
use crate::tree::two_key_script;

pub(crate) const LANES: usize = 16;

/// FIPS 180-4, 4.2.2: the first 32 bits of the fractions of the cube roots of the first 64 primes.
static ROUND_CONSTANTS: LazyLock<[u32; 64]> = LazyLock::new(|| {
    let primes = Vec::from_iter((2..312_u128).filter(|&n| (2..n).all(|divisor| n % divisor != 0)));
    let cube_root =
        |n| (0..36).rev().fold(0_u128, |root, bit| root | u128::from((root | 1 << bit).pow(3) <= n) << bit);
    from_fn(|round| cube_root(primes[round] << 96) as u32)
});

type Hash<S> = [u32x16<S>; 8];
/// A block, expanded to what each round adds.
type Schedule<S> = [u32x16<S>; 64];

/// What all subtrees of one address have in common.
pub(crate) struct Subtrees {
    /// The first block of each leaf, with zeros for the members' key. The second has nothing of the devices'.
    leaves: Vec<[u32; 16]>,
    steps: Vec<Step>,
}

impl Subtrees {
    pub(crate) fn new(devices: impl Iterator<Item = Key>, shape: &Huffman) -> Self {
        let leaves = devices.map(|key| leaf_blocks(&key, &Key([0; 32]))[0]).collect();
        Self { leaves, steps: shape.depth_first() }
    }

    /// The root for each of up to [`LANES`] keys of members.
    pub(crate) fn roots(&self, members: &[Key]) -> Vec<Node> {
        self.roots_at(Level::new(), members)
    }

    fn roots_at(&self, level: Level, members: &[Key]) -> Vec<Node> {
        let blocks = from_fn(|lane| leaf_blocks(&Key([0; 32]), members.get(lane).unwrap_or(&Key([0; 32]))));
        let Some(words) = dispatch!(level, simd => self.hash(simd, &blocks)) else { return Vec::new() };
        let root = |lane: usize| from_fn(|byte| words[byte / 4][lane].to_be_bytes()[byte % 4]);
        (0..members.len().min(LANES)).map(root).collect()
    }

    /// All that it calls must be inlined, to be compiled for the vectors that `simd` has.
    #[inline(always)]
    fn hash<S: Simd>(&self, simd: S, members: &[[[u32; 16]; 2]; LANES]) -> Option<[[u32; LANES]; 8]> {
        let (constants, zero) = (&*ROUND_CONSTANTS, u32x16::splat(simd, 0));
        let (mut heads, mut tails, mut padding) = ([zero; 16], [zero; 16], [zero; 16]);
        let padding_words: [u32; 16] = words(&merkle::two_blocks(&[0; 32], &[0; 32])[1]);
        for word in 0..16 {
            heads[word] = u32x16::from_slice(simd, &members.map(|blocks| blocks[0][word]));
            tails[word] = u32x16::from_slice(simd, &members.map(|blocks| blocks[1][word]));
            padding[word] = zero | padding_words[word];
        }
        let (mut first, mut leaf_end, mut branch_end) = ([zero; 64], [zero; 64], [zero; 64]);
        expand(tails, constants, &mut leaf_end);
        expand(padding, constants, &mut branch_end);
        let (leaf_start, branch_start) = (start(zero, AFTER_LEAF_TAG), start(zero, AFTER_BRANCH_TAG));

        let mut stack: Vec<Hash<S>> = Vec::new();
        for &step in &self.steps {
            let (mut hash, block, second) = match step {
                Step::Leaf(leaf) => {
                    let mut block = heads;
                    for (word, &devices) in block.iter_mut().zip(&self.leaves[usize::from(leaf)]) {
                        *word |= devices;
                    }
                    (leaf_start, block, &leaf_end)
                }
                Step::Join => (branch_start, lesser_first(stack.pop()?, stack.pop()?), &branch_end),
            };
            expand(block, constants, &mut first);
            for schedule in [&first, second] {
                compress(&mut hash, schedule);
            }
            stack.push(hash);
        }
        Some(stack.pop()?.map(Into::into))
    }
}

fn leaf_blocks(devices: &Key, members: &Key) -> [[u32; 16]; 2] {
    merkle::short_leaf_blocks(&two_key_script(devices, members)).map(|block| words(&block))
}

fn words<const N: usize>(bytes: &[u8]) -> [u32; N] {
    from_fn(|word| u32::from_be_bytes(bytes.as_chunks().0[word]))
}

#[inline(always)]
fn start<S: Simd>(zero: u32x16<S>, after_tag: Midstate) -> Hash<S> {
    let mut hash = [zero; 8];
    for (lanes, word) in hash.iter_mut().zip(words::<8>(&after_tag.to_byte_array())) {
        *lanes |= word;
    }
    hash
}

/// BIP 341 sorts the two children of a branch.
#[inline(always)]
fn lesser_first<S: Simd>(a: Hash<S>, b: Hash<S>) -> [u32x16<S>; 16] {
    let mut is_greater = a[7].simd_gt(b[7]);
    for word in (0..7).rev() {
        is_greater = a[word].simd_gt(b[word]) | (a[word].simd_eq(b[word]) & is_greater);
    }
    let mut block = [a[0]; 16];
    for word in 0..8 {
        (block[word], block[8 + word]) =
            (is_greater.select(b[word], a[word]), is_greater.select(a[word], b[word]));
    }
    block
}

#[inline(always)]
fn rotated<S: Simd>(word: u32x16<S>, bits: u32) -> u32x16<S> {
    (word >> bits) | (word << (32 - bits))
}

#[inline(always)]
fn expand<S: Simd>(block: [u32x16<S>; 16], constants: &[u32; 64], schedule: &mut Schedule<S>) {
    schedule[..16].copy_from_slice(&block);
    for round in 16..64 {
        let (early, late) = (schedule[round - 15], schedule[round - 2]);
        schedule[round] = schedule[round - 16]
            + (rotated(early, 7) ^ rotated(early, 18) ^ (early >> 3))
            + schedule[round - 7]
            + (rotated(late, 17) ^ rotated(late, 19) ^ (late >> 10));
    }
    for (word, &constant) in schedule.iter_mut().zip(constants) {
        *word += constant;
    }
}

#[inline(always)]
fn compress<S: Simd>(hash: &mut Hash<S>, schedule: &Schedule<S>) {
    let mut state = *hash;
    for &word in schedule {
        let [a, b, c, d, e, f, g, h] = state;
        let first = h + word + (g ^ (e & (f ^ g))) + (rotated(e, 6) ^ rotated(e, 11) ^ rotated(e, 25));
        let second = ((a & b) | (c & (a | b))) + (rotated(a, 2) ^ rotated(a, 13) ^ rotated(a, 22));
        state = [first + second, a, b, c, d + first, e, f, g];
    }
    for (word, added) in hash.iter_mut().zip(state) {
        *word += added;
    }
}

#[cfg(test)]
mod tests {
    use primitives::Digest;

    use super::*;

    #[test]
    fn each_lane_has_the_librarys_root_with_any_vectors() {
        let keys = |tag, count: u32| Vec::from_iter((0..count).map(|it| Key(Digest::of(tag, &it).0)));
        for (leaves, lanes) in [(1, 1), (2, 16), (3, 15), (200, 16)] {
            let (devices, members) = (keys("devices", leaves), keys("members", lanes));
            let shape = Huffman::new((0..leaves).map(|leaf| leaf * leaf % 37));
            let root =
                |member| shape.root(devices.iter().map(|it| merkle::leaf(&two_key_script(it, member))));
            let expected = Vec::from_iter(members.iter().filter_map(root));
            for level in [Level::new(), Level::baseline()] {
                assert_eq!(
                    Subtrees::new(devices.iter().copied(), &shape).roots_at(level, &members),
                    expected
                );
            }
        }
    }

    /// Real hashes share even their first word only a few times in ten thousand addresses.
    #[test]
    fn children_are_sorted_by_the_first_word_in_which_they_differ() {
        fn sorted<S: Simd>(simd: S, children: [[u32; 8]; 2]) -> [u32; 16] {
            let [a, b] = children.map(|hash| hash.map(|word| u32x16::splat(simd, word)));
            lesser_first(a, b).map(|lanes| lanes[0])
        }
        for place in 0..8 {
            let hash = |there, later| {
                from_fn(|word| {
                    if word < place {
                        5
                    } else if word == place {
                        there
                    } else {
                        later
                    }
                })
            };
            let (lesser, greater): ([u32; 8], _) = (hash(1, u32::MAX), hash(1 << 31, 0));
            for children in [[lesser, greater], [greater, lesser]] {
                assert_eq!(
                    dispatch!(Level::new(), simd => sorted(simd, children)),
                    *[lesser, greater].concat()
                );
            }
        }
    }
}
