use futures::future::join;
use libp2p::core::upgrade::{InboundConnectionUpgrade, OutboundConnectionUpgrade};
use libp2p::tcp::tokio::TcpStream;
use tokio::net::TcpListener;

use super::*;

async fn sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (TcpStream(near), TcpStream(listener.accept().await.unwrap().0))
}

async fn carry(from: &mut (impl AsyncWrite + Unpin), to: &mut (impl AsyncRead + Unpin)) {
    let sent = Vec::from_iter((0..1_000_000_u32).map(|n| (n % 251) as u8));
    let mut received = vec![0; sent.len()];
    let write = async { from.write_all(&sent).await.and(from.flush().await) };
    let (written, read) = join(write, to.read_exact(&mut received)).await;
    assert!(written.is_ok() && read.is_ok() && received == sent);
}

#[tokio::test]
async fn it_talks_with_libp2ps_own_noise_in_either_role() {
    let (us, them) = (Keypair::generate_ed25519(), Keypair::generate_ed25519());
    let (ours, theirs) = (Noise::new(&us).unwrap(), libp2p::noise::Config::new(&them).unwrap());
    let (near, far) = sockets().await;
    let calling = join(ours.initiate(near), theirs.clone().upgrade_inbound(far, PROTOCOL)).await;
    let (near, far) = sockets().await;
    let called = join(ours.respond(near), theirs.upgrade_outbound(far, PROTOCOL)).await;

    for (near, far) in [calling, called] {
        let ((we_met, mut near), (they_met, mut far)) = (near.unwrap(), far.unwrap());
        assert_eq!((we_met, they_met), (them.public().to_peer_id(), us.public().to_peer_id()));
        carry(&mut near, &mut far).await;
        carry(&mut far, &mut near).await;
    }
}

#[tokio::test]
async fn a_payload_that_is_malformed_or_was_made_for_another_static_key_fails_the_handshake() {
    let [ours, other] = [(); 2].map(|()| Noise::new(&Keypair::generate_ed25519()).unwrap());
    let lengths_disagree = vec![4 << 3 | 2, 1, 7 << 3 | 2, 0];
    let (cut_short, padded) = (other.payload[..100].to_vec(), [&other.payload[..], &[0]].concat());
    for payload in [Vec::new(), lengths_disagree, cut_short, padded, ours.payload.clone()] {
        let liar = Noise { secret: other.secret.clone(), payload };
        let (near, far) = sockets().await;
        assert!(join(ours.initiate(near), liar.respond(far)).await.0.is_err());
        let (near, far) = sockets().await;
        assert!(join(ours.respond(near), liar.initiate(far)).await.0.is_err());
    }
}

#[tokio::test]
async fn a_message_that_does_not_decrypt_is_an_error_whatever_its_length() {
    let noise = Noise::new(&Keypair::generate_ed25519()).unwrap();
    for length in [0, 1, 15, 16, 17, u16::MAX] {
        let (near, far) = sockets().await;
        let (near, far) = join(noise.initiate(near), noise.respond(far)).await;
        let (mut near, mut far) = (near.unwrap().1, far.unwrap().1);
        let forged = [&length.to_be_bytes()[..], &vec![7; length.into()]].concat();

        let (_, read) = join(far.socket.write_all(&forged), near.read(&mut [0])).await;
        assert_eq!(read.unwrap_err().kind(), ErrorKind::InvalidData);
    }
}

#[tokio::test]
async fn a_message_that_is_repeated_out_of_turn_or_sent_back_is_an_error() {
    let noise = Noise::new(&Keypair::generate_ed25519()).unwrap();
    for (order, accepted) in [([0, 1], "ab"), ([0, 0], "a"), ([1, 0], ""), ([2, 0], "")] {
        let (near, far) = sockets().await;
        let (near, far) = join(noise.initiate(near), noise.respond(far)).await;
        let (mut near, mut far) = (near.unwrap().1, far.unwrap().1);
        let encrypt = |session: &mut TransportState, byte| {
            with_length(1 + TAG_BYTES, |out| session.write_message(&[byte], out)).unwrap()
        };
        let messages = [
            encrypt(&mut far.session, b'a'),
            encrypt(&mut far.session, b'b'),
            encrypt(&mut near.session, b'c'),
        ];
        far.socket.write_all(&order.map(|n| &messages[n][..]).concat()).await.unwrap();
        far.close().await.unwrap();

        let mut read = Vec::new();
        assert_eq!(near.read_to_end(&mut read).await.is_ok(), order == [0, 1]);
        assert_eq!(read, accepted.as_bytes());
    }
}

#[tokio::test]
async fn a_handshake_message_of_any_length_panics_nothing_at_any_step() {
    let noise = Noise::new(&Keypair::generate_ed25519()).unwrap();
    let junk = |length: u16| [&length.to_be_bytes()[..], &vec![0; length.into()]].concat();
    for length in (0..=MAX_HANDSHAKE_BYTES as u16 + 1).chain([u16::MAX]) {
        for step in 1..=3 {
            let (near, mut far) = sockets().await;
            let bytes = if step == 3 { [junk(32), junk(length)].concat() } else { junk(length) };
            let ours =
                async { if step == 2 { noise.initiate(near).await } else { noise.respond(near).await } };
            let theirs = async { far.write_all(&bytes).await.and(far.close().await) };
            assert!(join(ours, theirs).await.0.is_err());
        }
    }
}
