//! One connection in Bitcoin's peer protocol, on which we only ever ask for blocks without their witnesses.

use std::io;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::SystemTime;

use bitcoin::BlockHash;
use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::{Hash, sha256d};
use bitcoin::p2p::message::{CommandString, NetworkMessage, RawNetworkMessage};
use bitcoin::p2p::message_blockdata::Inventory;
use bitcoin::p2p::message_network::VersionMessage;
use bitcoin::p2p::{Address, Magic, ServiceFlags};
use books::basalt::BasaltBlock;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};

use super::decoder::Decoder;

/// Core's `MAX_PROTOCOL_MESSAGE_LENGTH`.
const MAX_PAYLOAD_BYTES: u32 = 4_000_000;
/// The network, the command, the payload's length and its checksum.
const HEADER_BYTES: usize = 4 + 12 + 4 + 4;

/// A connection that has completed its handshake. It has no timeouts of its own, and must be dropped once a call has
/// failed or been cancelled.
pub struct PeerConnection<S> {
    socket: BufReader<S>,
    /// Each `ping` carries its number, so an old `pong` is never taken for a new one.
    pings: u64,
}

/// The messages that we act on. Core also announces blocks, addresses, fee filters and features.
enum Incoming {
    Verack,
    Pong(u64),
    Block(Vec<u8>),
}

impl<S: AsyncRead + AsyncWrite + Unpin> PeerConnection<S> {
    /// Performs the handshake, as a peer that offers no services and wants no transactions.
    pub async fn open(socket: S) -> io::Result<Self> {
        let mut link = Self { socket: BufReader::new(socket), pings: 0 };
        link.send([NetworkMessage::Version(version())]).await?;
        while !matches!(link.next_incoming().await?, Incoming::Verack) {}
        link.send([NetworkMessage::Verack]).await?;
        Ok(link)
    }

    /// The block with this hash, or `None` if the server will not send it.
    pub async fn block(&mut self, hash: BlockHash) -> io::Result<Option<BasaltBlock>> {
        let pings = self.ask_for([hash].into_iter()).await?;
        self.answer(hash, pings.start).await
    }

    /// Asks for several blocks in one round trip, and returns the number that the [`answer`](Self::answer) to each needs.
    ///
    /// Core does not reply to a request for a block that it lacks. It does answer in order, so a `ping` is sent after
    /// each request, and a `pong` that arrives first means that no block will.
    pub(crate) async fn ask_for(
        &mut self,
        hashes: impl Iterator<Item = BlockHash>,
    ) -> io::Result<Range<u64>> {
        let first = self.pings + 1;
        let ask = |hash| [NetworkMessage::GetData(vec![Inventory::Block(hash)]), self.next_ping()];
        let messages = Vec::from_iter(hashes.flat_map(ask));
        self.send(messages).await.map(|()| first..self.pings + 1)
    }

    /// Each answer must be taken in its turn.
    pub(crate) async fn answer(&mut self, hash: BlockHash, ping: u64) -> io::Result<Option<BasaltBlock>> {
        let Some(bytes) = self.block_before_pong(ping).await? else { return Ok(None) };
        let mut decoder = Decoder::default();
        decoder.feed(&bytes).and_then(|()| decoder.finish(hash)).map(Some).map_err(io::Error::other)
    }

    /// Shows that the server is still there, and answers the pings that it has sent meanwhile.
    pub async fn keep_alive(&mut self) -> io::Result<()> {
        let ping = self.next_ping();
        self.send([ping]).await?;
        match self.block_before_pong(self.pings).await? {
            Some(_) => Err(io::Error::other("a block that nobody asked for")),
            None => Ok(()),
        }
    }

    fn next_ping(&mut self) -> NetworkMessage {
        self.pings += 1;
        NetworkMessage::Ping(self.pings)
    }

    async fn block_before_pong(&mut self, ping: u64) -> io::Result<Option<Vec<u8>>> {
        loop {
            match self.next_incoming().await? {
                Incoming::Block(bytes) => return Ok(Some(bytes)),
                Incoming::Pong(number) if number == ping => return Ok(None),
                Incoming::Pong(_) | Incoming::Verack => {}
            }
        }
    }

    async fn next_incoming(&mut self) -> io::Result<Incoming> {
        loop {
            let (command, payload) = self.receive().await?;
            let nonce = || deserialize(&payload).map_err(io::Error::other);
            match command.as_ref() {
                "verack" => return Ok(Incoming::Verack),
                "block" => return Ok(Incoming::Block(payload)),
                "pong" => return Ok(Incoming::Pong(nonce()?)),
                "ping" => self.send([NetworkMessage::Pong(nonce()?)]).await?,
                _ => {}
            }
        }
    }

    async fn receive(&mut self) -> io::Result<(CommandString, Vec<u8>)> {
        let mut header = [0; HEADER_BYTES];
        self.socket.read_exact(&mut header).await?;
        let (magic, command, length, checksum): (Magic, CommandString, u32, [u8; 4]) =
            deserialize(&header).map_err(io::Error::other)?;
        if magic != api::NETWORK.magic() {
            return Err(io::Error::other("this is not a peers' port of our network"));
        }
        if length > MAX_PAYLOAD_BYTES {
            return Err(io::Error::other("a message is too long"));
        }
        let mut payload = vec![0; length as usize];
        self.socket.read_exact(&mut payload).await?;
        if !sha256d::Hash::hash(&payload).as_byte_array().starts_with(&checksum) {
            return Err(io::Error::other("a message is damaged"));
        }
        Ok((command, payload))
    }

    async fn send(&mut self, messages: impl IntoIterator<Item = NetworkMessage>) -> io::Result<()> {
        let frame = |message| serialize(&RawNetworkMessage::new(api::NETWORK.magic(), message));
        let framed = Vec::from_iter(messages.into_iter().flat_map(frame));
        self.socket.write_all(&framed).await
    }
}

fn version() -> VersionMessage {
    let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs().cast_signed());
    let nowhere = || Address::new(&(Ipv4Addr::UNSPECIFIED, 0).into(), ServiceFlags::NONE);
    let name = concat!("/Larkspur:", env!("CARGO_PKG_VERSION"), "/").into();
    let version = VersionMessage::new(ServiceFlags::NONE, now, nowhere(), nowhere(), rand::random(), name, 0);
    VersionMessage { relay: false, ..version }
}

#[cfg(test)]
mod tests {
    use bitcoin::p2p::message_compact_blocks::SendCmpct;
    use bitcoin::{Amount, Block, ScriptBuf, TxOut};

    use super::*;

    fn block(sats: u64) -> Block {
        ::basalt::genesis_block(&[TxOut { value: Amount::from_sat(sats), script_pubkey: ScriptBuf::new() }])
    }

    fn framed(messages: impl IntoIterator<Item = NetworkMessage>) -> Vec<u8> {
        let frame = |message| serialize(&RawNetworkMessage::new(Magic::REGTEST, message));
        messages.into_iter().flat_map(frame).collect()
    }

    /// Asks for `block(1)` of a server that says `said`. Also gives all that we sent.
    async fn ask(said: &[u8]) -> (io::Result<Option<BasaltBlock>>, Vec<u8>) {
        let mut sent = Vec::new();
        let asking = async {
            PeerConnection::open(tokio::io::join(said, &mut sent)).await?.block(block(1).block_hash()).await
        };
        (asking.await, sent)
    }

    #[tokio::test]
    async fn each_of_several_blocks_gets_its_own_answer_although_one_is_missing() {
        use NetworkMessage::{Block, Pong, Verack};
        let said = framed([Verack, Block(block(1)), Pong(1), Pong(2), Block(block(3)), Pong(3)]);
        let mut connection = PeerConnection::open(tokio::io::join(&said[..], Vec::new())).await.unwrap();
        let (hashes, mut heard) = ([1, 2, 3].map(|it| block(it).block_hash()), Vec::new());

        for (hash, ping) in hashes.into_iter().zip(connection.ask_for(hashes.into_iter()).await.unwrap()) {
            heard.push(connection.answer(hash, ping).await.unwrap().map(|it| it.hash));
        }

        assert_eq!(heard, [Some(hashes[0]), None, Some(hashes[2])]);
    }

    #[tokio::test]
    async fn a_block_is_found_among_the_other_messages_of_core_and_its_ping_is_answered() {
        let (heard, sent) = ask(&framed([
            NetworkMessage::Version(version()),
            NetworkMessage::WtxidRelay,
            NetworkMessage::SendAddrV2,
            NetworkMessage::Verack,
            NetworkMessage::SendCmpct(SendCmpct { send_compact: false, version: 2 }),
            NetworkMessage::Ping(77),
            NetworkMessage::FeeFilter(100),
            NetworkMessage::Inv(vec![Inventory::Block(block(2).block_hash())]),
            NetworkMessage::Unknown { command: "novelty".parse().unwrap(), payload: vec![9; 50] },
            NetworkMessage::Pong(0),
            NetworkMessage::Block(block(1)),
        ]))
        .await;

        assert_eq!(heard.unwrap(), Some(BasaltBlock::from(&block(1))));
        let without_witnesses = NetworkMessage::GetData(vec![Inventory::Block(block(1).block_hash())]);
        let expected =
            [NetworkMessage::Verack, without_witnesses, NetworkMessage::Ping(1), NetworkMessage::Pong(77)];
        assert!(sent.ends_with(&framed(expected)));
    }

    #[tokio::test]
    async fn a_pong_that_comes_first_means_that_no_block_will() {
        assert_eq!(ask(&framed([NetworkMessage::Verack, NetworkMessage::Pong(1)])).await.0.unwrap(), None);
    }

    #[tokio::test]
    async fn another_block_or_other_transactions_under_the_right_header_are_refused() {
        for wrong in [block(2), Block { header: block(1).header, txdata: block(2).txdata }] {
            assert!(ask(&framed([NetworkMessage::Verack, NetworkMessage::Block(wrong)])).await.0.is_err());
        }
    }

    #[tokio::test]
    async fn a_message_of_another_network_too_long_or_damaged_is_refused() {
        for (byte, complaint) in [(0, "our network"), (19, "too long"), (20, "damaged")] {
            let mut said = framed([NetworkMessage::Verack, NetworkMessage::Block(block(1))]);
            said[byte] ^= 1;
            assert!(ask(&said).await.0.unwrap_err().to_string().contains(complaint));
        }
    }
}
