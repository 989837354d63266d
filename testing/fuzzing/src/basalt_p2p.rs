//! Both ends of Bitcoin's peer protocol: Basalt's port, and a node's link to it. Each hears the same input.
//!
//! Oracle: Basalt hangs up after the caller does, and the link takes no block but the one that it asked for.

use basalt_client::PeerConnection;
use bitcoin::consensus::serialize;
use bitcoin::hashes::{Hash, sha256d};
use bitcoin::p2p::message::{NetworkMessage, RawNetworkMessage};
use bitcoin::p2p::message_blockdata::Inventory;
use bitcoin::p2p::message_network::VersionMessage;
use bitcoin::p2p::{Address, Magic, ServiceFlags};
use books::basalt::BasaltBlock;
use tokio::io::{AsyncReadExt, AsyncWriteExt, join, sink};
use tokio::net::TcpStream;

use crate::Outcome;
use crate::basalt_rpc::STAGE;
use crate::http::RUNTIME;

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let nobody = || Address::new(&([0; 4], 0).into(), ServiceFlags::NONE);
    let version = VersionMessage::new(ServiceFlags::NONE, 0, nobody(), nobody(), 1, "/seed/".into(), 0);
    let (block, txid) = (STAGE.genesis.block_hash(), STAGE.spends[1].compute_txid());
    let wanted = vec![Inventory::Block(block), Inventory::WitnessBlock(block), Inventory::Transaction(txid)];
    let conversation = |last| {
        [NetworkMessage::Version(version.clone()), NetworkMessage::Verack, NetworkMessage::Ping(5), last]
            .map(|message| serialize(&RawNetworkMessage::new(Magic::REGTEST, message)))
            .concat()
    };
    [NetworkMessage::GetData(wanted), NetworkMessage::Block(STAGE.genesis.clone()), NetworkMessage::Pong(1)]
        .map(conversation)
        .into()
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let (said, address, genesis) = (with_checksums(input), STAGE.p2p_address, &STAGE.genesis);
    RUNTIME.block_on(async {
        let mut socket = TcpStream::connect(address).await.expect("Basalt is up");
        // Either may find that Basalt has already hung up.
        _ = socket.write_all(&said).await.and(socket.shutdown().await);
        let mut answers = Vec::new();
        _ = socket.read_to_end(&mut answers).await;

        let asking =
            async { PeerConnection::open(join(&said[..], sink())).await?.block(genesis.block_hash()).await };
        if let Ok(Some(block)) = asking.await {
            assert_eq!(block, BasaltBlock::from(genesis));
        }
        Outcome::taken_if(!answers.is_empty())
    })
}

/// Without this nearly every mutant would stop at its checksum.
fn with_checksums(input: &[u8]) -> Vec<u8> {
    let mut mended = input.to_vec();
    let mut rest = mended.as_mut_slice();
    while let Some((header, after)) = rest.split_first_chunk_mut::<24>() {
        let length = u32::from_le_bytes([header[16], header[17], header[18], header[19]]);
        let Some((payload, next)) = after.split_at_mut_checked(length as usize) else { break };
        header[20..].copy_from_slice(&sha256d::Hash::hash(payload)[..4]);
        rest = next;
    }
    mended
}
