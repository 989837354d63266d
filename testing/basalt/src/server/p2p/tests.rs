//! The peers' port of a real server, read with the `bitcoin` crate's own decoder.

use bitcoin::hashes::Hash;
use bitcoin::{Amount, Block, BlockHash, ScriptBuf, TxOut, Txid};
use tempfile::TempDir;

use super::*;
use crate::control;
use crate::server::{Config, Server};

struct TestPeer {
    socket: TcpStream,
    controls: control::Client,
    _directory: TempDir,
}

impl TestPeer {
    async fn arrive() -> Self {
        let directory = TempDir::new().unwrap();
        let p2p_listen = Some((Ipv4Addr::LOCALHOST, 0).into());
        let config = Config {
            data_dir: directory.path().into(),
            credential: "test".into(),
            p2p_listen,
            ..Config::default()
        };
        let server = Server::bind(config).await.unwrap();
        let controls = control::Client::new(server.address(), "test").unwrap();
        let socket = TcpStream::connect(server.p2p_address().unwrap()).await.unwrap();
        tokio::spawn(server.serve());
        Self { socket, controls, _directory: directory }
    }

    async fn greet(mut self, relay: bool) -> Self {
        let nobody = || Address::new(&(Ipv4Addr::UNSPECIFIED, 0).into(), ServiceFlags::NONE);
        let version = VersionMessage::new(ServiceFlags::NONE, 0, nobody(), nobody(), 1, String::new(), 0);
        self.say(NetworkMessage::Version(VersionMessage { relay, ..version })).await;
        let answers = self.answers_to(NetworkMessage::Verack).await;
        assert!(matches!(answers[..], [NetworkMessage::Version(_), NetworkMessage::Verack]));
        self
    }

    async fn say(&mut self, message: NetworkMessage) {
        self.socket.write_all(&frame::encode(message)).await.unwrap();
    }

    async fn answers_to(&mut self, message: NetworkMessage) -> Vec<NetworkMessage> {
        self.say(message).await;
        self.say(NetworkMessage::Ping(7)).await;
        let mut answers = Vec::new();
        loop {
            match frame::read(&mut self.socket).await.unwrap().unwrap() {
                NetworkMessage::Pong(7) => return answers,
                answer => answers.push(answer),
            }
        }
    }

    async fn block(&mut self, item: Inventory) -> Block {
        let answers = self.answers_to(NetworkMessage::GetData(vec![item])).await;
        let [NetworkMessage::Block(block)] = &answers[..] else { panic!("{answers:?}") };
        block.clone()
    }
}

#[tokio::test]
async fn a_block_comes_without_its_witnesses_unless_they_are_asked_for_however_old_it_is() {
    let mut peer = TestPeer::arrive().await.greet(false).await;
    let script_pubkey = ScriptBuf::new().to_p2wsh();
    peer.controls.faucet(vec![TxOut { value: Amount::ONE_BTC, script_pubkey }], None).await.unwrap();
    let hash = peer.controls.mine(1).await.unwrap()[0];

    let mut block = peer.block(Inventory::WitnessBlock(hash)).await;
    assert!(block.block_hash() == hash && !block.txdata[1].input[0].witness.is_empty());
    block.txdata.iter_mut().flat_map(|tx| &mut tx.input).for_each(|input| input.witness.clear());
    assert_eq!(peer.block(Inventory::Block(hash)).await, block);

    peer.controls.mine(20).await.unwrap();
    assert_eq!(peer.block(Inventory::Block(hash)).await, block);
}

#[tokio::test]
async fn an_unknown_block_gets_no_answer_and_a_transaction_gets_notfound_only_for_a_peer_that_relays() {
    let tx = Inventory::Transaction(Txid::all_zeros());
    let wanted = NetworkMessage::GetData(vec![Inventory::Block(BlockHash::all_zeros()), tx]);
    for (relay, answers) in [(false, vec![]), (true, vec![NetworkMessage::NotFound(vec![tx])])] {
        assert_eq!(TestPeer::arrive().await.greet(relay).await.answers_to(wanted.clone()).await, answers);
    }
}

#[tokio::test]
async fn a_message_that_is_early_damaged_or_unknown_is_ignored() {
    let mut peer = TestPeer::arrive().await;
    peer.say(NetworkMessage::Ping(1)).await;
    let mut peer = peer.greet(false).await;
    let mut damaged = frame::encode(NetworkMessage::Ping(2)).to_vec();
    *damaged.last_mut().unwrap() ^= 1;
    peer.socket.write_all(&damaged).await.unwrap();

    let unknown = NetworkMessage::Unknown { command: "novelty".parse().unwrap(), payload: vec![0; 100] };
    assert_eq!(peer.answers_to(unknown).await, []);
}

#[tokio::test]
async fn another_network_or_an_oversized_message_ends_the_connection() {
    const NETWORK: usize = 0;
    const TOP_OF_LENGTH: usize = 19;
    for byte in [NETWORK, TOP_OF_LENGTH] {
        let mut peer = TestPeer::arrive().await.greet(false).await;
        let mut ping = frame::encode(NetworkMessage::Ping(1)).to_vec();
        ping[byte] ^= 1;
        peer.socket.write_all(&ping).await.unwrap();
        assert!(frame::read(&mut peer.socket).await.is_err());
    }
}
