//! BIP 341's hashes, over trees in which likelier leaves lie nearer the root.
//!
//! `bitcoin::taproot` keeps a proof for every leaf of a tree, which for ours would take gigabytes.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::LazyLock;

use bitcoin::VarInt;
use bitcoin::consensus::Encodable;
use bitcoin::hashes::sha256::Midstate;
use bitcoin::taproot::TAPROOT_LEAF_TAPSCRIPT;
use sha2::{Digest, Sha256};

/// The hash of a leaf or of a branch.
pub(crate) type Node = [u8; 32];

static LEAF: LazyLock<Sha256> = LazyLock::new(|| tagged("TapLeaf"));
static TWEAK: LazyLock<Sha256> = LazyLock::new(|| tagged("TapTweak"));

const AFTER_LEAF_TAG: Midstate = Midstate::hash_tag(b"TapLeaf");
const AFTER_BRANCH_TAG: Midstate = Midstate::hash_tag(b"TapBranch");

const BLOCK_BYTES: usize = 64;

pub(crate) fn tagged(tag: &str) -> Sha256 {
    let tag = Sha256::digest(tag);
    Sha256::new().chain_update(tag).chain_update(tag)
}

pub(crate) fn leaf(script: &[u8]) -> Node {
    let mut length = [0; 9];
    let used =
        VarInt::from(script.len()).consensus_encode(&mut &mut length[..]).expect("a length fits nine bytes");
    let hash = LEAF.clone().chain_update([TAPROOT_LEAF_TAPSCRIPT]).chain_update(&length[..used]);
    hash.chain_update(script).finalize().into()
}

/// The same, and quicker, for a script of 54 to 117 bytes.
pub(crate) fn short_leaf<const N: usize>(script: &[u8; N]) -> Node {
    hash_two_blocks(AFTER_LEAF_TAG, &[TAPROOT_LEAF_TAPSCRIPT, N as u8], script)
}

pub(crate) fn branch(a: &Node, b: &Node) -> Node {
    // An index, unlike a jump, is not mispredicted half of the time.
    let first = usize::from(a > b);
    hash_two_blocks(AFTER_BRANCH_TAG, [a, b][first], [b, a][first])
}

/// A tagged hash whose message pads to two blocks. An address takes millions, and a general hasher spends a third of its time on buffering.
#[inline]
fn hash_two_blocks<const A: usize, const B: usize>(
    after_tag: Midstate,
    head: &[u8; A],
    tail: &[u8; B],
) -> Node {
    const { assert!((A + B + 1 + 8).div_ceil(BLOCK_BYTES) == 2) };
    let mut blocks = [[0; BLOCK_BYTES]; 2];
    let bytes = blocks.as_flattened_mut();
    bytes[..A].copy_from_slice(head);
    bytes[A..A + B].copy_from_slice(tail);
    bytes[A + B] = 0x80;
    bytes[2 * BLOCK_BYTES - 8..].copy_from_slice(&(8 * (BLOCK_BYTES + A + B) as u64).to_be_bytes());

    let mut hash = after_tag.to_byte_array();
    let (words, _) = hash.as_chunks_mut::<4>();
    let mut state: [u32; 8] = std::array::from_fn(|index| u32::from_be_bytes(words[index]));
    sha2::compress256(&mut state, &blocks.map(Into::into));
    words.copy_from_slice(&state.map(u32::to_be_bytes));
    hash
}

/// What is added to an internal key to commit it to the tree with this `root`.
pub(crate) fn tweak(internal_key: &[u8; 32], root: &Node) -> [u8; 32] {
    TWEAK.clone().chain_update(internal_key).chain_update(root).finalize().into()
}

/// The shape of a Huffman tree. Its leaves are numbered from zero, and its branches follow in the order they were made.
pub(crate) struct Huffman {
    /// The two children of each branch.
    branches: Vec<[u16; 2]>,
    /// For each leaf, how many hashes its proof has.
    depths: Vec<u16>,
}

impl Huffman {
    /// Joins the two lowest scores until one node is left. Of equal scores, the lower number goes first.
    pub(crate) fn new(scores: impl IntoIterator<Item = u32>) -> Self {
        let mut roots: BinaryHeap<_> = scores.into_iter().map(u64::from).zip(0..).map(Reverse).collect();
        let leaves = roots.len();
        let mut branches = Vec::with_capacity(leaves);
        while let (Some(Reverse(a)), Some(Reverse(b))) = (roots.pop(), roots.pop()) {
            roots.push(Reverse((a.0 + b.0, (leaves + branches.len()) as u16)));
            branches.push([a.1, b.1]);
        }
        let mut depths = vec![0; leaves + branches.len()];
        for (index, children) in branches.iter().enumerate().rev() {
            for &child in children {
                depths[usize::from(child)] = depths[leaves + index] + 1;
            }
        }
        depths.truncate(leaves);
        Self { branches, depths }
    }

    /// The length of the proof of `leaf`, if there is such a leaf.
    pub(crate) fn depth(&self, leaf: u16) -> Option<usize> {
        self.depths.get(usize::from(leaf)).map(|&depth| depth.into())
    }

    /// The root over the hashes of all the leaves, unless there are none.
    pub(crate) fn root(&self, leaves: impl Iterator<Item = Node>) -> Option<Node> {
        self.nodes(leaves).pop()
    }

    /// The siblings on the way from `leaf` up to the root.
    pub(crate) fn proof(&self, leaves: impl Iterator<Item = Node>, leaf: u16) -> Vec<Node> {
        let nodes = self.nodes(leaves);
        let (mut proof, mut at) = (Vec::new(), leaf);
        for (&[a, b], parent) in self.branches.iter().zip(self.depths.len() as u16..) {
            if at == a || at == b {
                proof.push(nodes[usize::from(if at == a { b } else { a })]);
                at = parent;
            }
        }
        proof
    }

    fn nodes(&self, leaves: impl Iterator<Item = Node>) -> Vec<Node> {
        let mut nodes = Vec::with_capacity(self.depths.len() + self.branches.len());
        nodes.extend(leaves);
        for &[a, b] in &self.branches {
            nodes.push(branch(&nodes[usize::from(a)], &nodes[usize::from(b)]));
        }
        nodes
    }
}
