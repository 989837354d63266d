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
static BRANCH: LazyLock<Sha256> = LazyLock::new(|| tagged("TapBranch"));
static TWEAK: LazyLock<Sha256> = LazyLock::new(|| tagged("TapTweak"));

pub(crate) const AFTER_LEAF_TAG: Midstate = Midstate::hash_tag(b"TapLeaf");
pub(crate) const AFTER_BRANCH_TAG: Midstate = Midstate::hash_tag(b"TapBranch");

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

/// What is hashed after the tag, for a script of 54 to 117 bytes.
pub(crate) fn short_leaf_blocks<const N: usize>(script: &[u8; N]) -> [[u8; BLOCK_BYTES]; 2] {
    two_blocks(&[TAPROOT_LEAF_TAPSCRIPT, N as u8], script)
}

pub(crate) fn branch(a: &Node, b: &Node) -> Node {
    BRANCH.clone().chain_update(a.min(b)).chain_update(a.max(b)).finalize().into()
}

/// The message of a tagged hash, which must pad to two blocks, with its padding.
pub(crate) fn two_blocks<const A: usize, const B: usize>(
    head: &[u8; A],
    tail: &[u8; B],
) -> [[u8; BLOCK_BYTES]; 2] {
    const { assert!((A + B + 1 + 8).div_ceil(BLOCK_BYTES) == 2) };
    let mut blocks = [[0; BLOCK_BYTES]; 2];
    let bytes = blocks.as_flattened_mut();
    bytes[..A].copy_from_slice(head);
    bytes[A..A + B].copy_from_slice(tail);
    bytes[A + B] = 0x80;
    bytes[2 * BLOCK_BYTES - 8..].copy_from_slice(&(8 * (BLOCK_BYTES + A + B) as u64).to_be_bytes());
    blocks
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

/// A step in hashing a tree with a stack.
#[derive(Clone, Copy)]
pub(crate) enum Step {
    Leaf(u16),
    /// The last two hashes become their branch.
    Join,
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

    /// The steps that end with the root, and keep few hashes at a time.
    pub(crate) fn depth_first(&self) -> Vec<Step> {
        let (leaves, mut steps) = (self.depths.len(), Vec::new());
        let mut ahead = Vec::from_iter((leaves + self.branches.len()).checked_sub(1));
        while let Some(node) = ahead.pop() {
            let children = node.checked_sub(leaves).map(|branch| self.branches[branch]);
            steps.push(children.map_or(Step::Leaf(node as u16), |_| Step::Join));
            ahead.extend(children.into_iter().flatten().map(usize::from));
        }
        steps.reverse();
        steps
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
