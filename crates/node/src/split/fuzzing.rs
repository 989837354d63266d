//! What the fuzz targets need of a signer's private parts: the frames on its socket, its bulletin, and the files of its record.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{GenesisHash, Key};
use replica::{Bytes, Misbehaviour, PeerId, Verdict};
use server::{Question, Reply, with_signer};
use signer::Storage;

use super::frame::{self, FromNode, FromSigner, Hello};
use crate::{Config, Error};

/// Opens the record of `key` as a signer does.
pub fn open_record(config: &Config, network: GenesisHash, key: Key) -> Result<Storage, Error> {
    crate::record::open(config, network, &[key]).map(|(storage, _)| storage)
}

/// What a node whose `own` status this is shows once its signer has sent `bulletin`, unless it cannot read that.
pub fn status_with(own: api::Status, bulletin: &[u8]) -> Option<api::Status> {
    Some(with_signer(own, Some(&serde_json::from_slice(bulletin).ok()?)))
}

/// A frame of each shape.
pub fn sample_frames() -> io::Result<Vec<Vec<u8>>> {
    let (from, network, bytes) = (PeerId([7; 32]), GenesisHash([1; 32]), || Bytes::from(vec![3; 40]));
    let (peers, expected) = ([from.into()].into(), [Key([2; 32]), Key([4; 32])].into());
    [
        written(&Hello::new(network, from)),
        written(&FromNode::Connected(from)),
        written(&FromNode::Gossip { from, id: 1, bytes: bytes() }),
        written(&FromNode::Direct { from, bytes: bytes() }),
        written(&FromNode::EndOfBatch),
        written(&FromNode::Ask(
            1,
            Question::Committees { from: Some(2), limit: None, even_if_behind: Some(true) },
        )),
        written(&FromSigner::Answer(1, Reply { code: 200, body: vec![3; 40], heights: Default::default() })),
        written(&FromSigner::Publish(bytes())),
        written(&FromSigner::Verdict(1, Verdict::Accept)),
        written(&FromSigner::Send { to: vec![from], bulk: true, bytes: bytes() }),
        written(&FromSigner::Ban(from.into(), Misbehaviour::Flooding)),
        written(&FromSigner::Signers { peers, network, expected }),
    ]
    .into_iter()
    .collect()
}

/// Reads the first frame of `bytes` as each kind that it can be, and writes it again.
pub async fn rewrite_frame(bytes: &[u8]) -> Vec<Vec<u8>> {
    async fn of_kind<T: BorshDeserialize + BorshSerialize>(mut bytes: &[u8]) -> io::Result<Vec<u8>> {
        written(&frame::read::<T>(&mut bytes).await?.0)
    }
    let kinds =
        [of_kind::<Hello>(bytes).await, of_kind::<FromNode>(bytes).await, of_kind::<FromSigner>(bytes).await];
    kinds.into_iter().flatten().collect()
}

fn written(frame: &impl BorshSerialize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    frame::write(&mut bytes, frame).map(|()| bytes)
}
