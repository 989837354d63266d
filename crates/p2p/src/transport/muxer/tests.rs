use futures::{AsyncReadExt, AsyncWriteExt, FutureExt};
use libp2p::core::muxing::StreamMuxerExt;

use super::*;
use crate::connection_limiter::{ConnectionLimiter, Slot};
use crate::transport::limits::LIMITS;

/// A peer that has sent these bytes, and then neither sends nor reads.
struct Deaf(VecDeque<u8>);

impl AsyncRead for Deaf {
    fn poll_read(mut self: Pin<&mut Self>, _: &mut Context, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        if self.0.is_empty() { Poll::Pending } else { Poll::Ready(io::Read::read(&mut self.0, buffer)) }
    }
}

impl AsyncWrite for Deaf {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, _: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Pending
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Pending
    }

    fn poll_close(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Pending
    }
}

fn called_by(bytes: &[u8]) -> (LimitedMuxer<Deaf>, ConnectionLimiter, Slot) {
    let limiter = ConnectionLimiter::new(LIMITS);
    let slot = limiter.admit(([192, 0, 2, 1], 1).into());
    let peer = Deaf(bytes.iter().copied().collect());
    (LimitedMuxer::new(peer, Endpoint::Listener, slot.connection().clone()), limiter, slot)
}

fn context() -> Context<'static> {
    Context::from_waker(Waker::noop())
}

fn opening(stream: u32, window: u32) -> Vec<u8> {
    [[0, 1, 0, 1], stream.to_be_bytes(), window.to_be_bytes()].concat()
}

fn data(stream: u32, bytes: &[u8]) -> Vec<u8> {
    [&[0; 4], &stream.to_be_bytes(), &(bytes.len() as u32).to_be_bytes(), bytes].concat()
}

fn fails(bytes: &[u8]) -> bool {
    matches!(called_by(bytes).0.poll_unpin(&mut context()), Poll::Ready(Err(_)))
}

#[test]
fn a_stream_that_opens_with_a_window_beyond_32_bits_fails_the_connection_and_panics_nothing() {
    assert!(!fails(&opening(1, u32::MAX - yamux::DEFAULT_CREDIT)));
    assert!(fails(&opening(1, u32::MAX)));
}

#[test]
fn so_do_too_many_streams_and_too_long_a_frame() {
    let streams = |count| Vec::from_iter((0..count as u32).flat_map(|n| opening(2 * n + 1, 0)));
    assert!(!fails(&streams(MAX_STREAMS)) && fails(&streams(MAX_STREAMS + 1)));
    assert!(!fails(&data(1, &vec![0; 16 << 10])) && fails(&data(1, &vec![0; 1 << 20])[..12]));
}

#[test]
fn what_waits_in_a_window_is_charged_until_it_is_read() {
    let (mut muxer, limiter, _slot) = called_by(&[opening(1, 0), data(1, &[7; 10_000]).repeat(20)].concat());
    assert!(muxer.poll_unpin(&mut context()).is_pending());
    assert!(limiter.charged() >= 200_000);

    let Poll::Ready(Ok(mut stream)) = muxer.poll_inbound_unpin(&mut context()) else { panic!("no stream") };
    stream.read_exact(&mut vec![0; 200_000]).now_or_never().unwrap().unwrap();
    assert_eq!(limiter.charged(), 0);
}

#[test]
fn frames_of_one_byte_are_charged_for_the_memory_that_they_really_take() {
    let (mut muxer, limiter, _slot) = called_by(&[opening(1, 0), data(1, &[7]).repeat(100_000)].concat());
    assert!(muxer.poll_unpin(&mut context()).is_pending());
    assert!(limiter.charged() >= 100_000 * 64);

    drop(muxer.poll_inbound_unpin(&mut context()));
    assert_eq!(limiter.charged(), 0);
}

#[test]
fn gossip_for_a_peer_that_never_reads_is_charged_and_then_dropped_but_other_streams_wait() {
    let (mut muxer, limiter, _slot) = called_by(&[]);
    let mut frames_taken = |protocol: &[u8]| {
        let Poll::Ready(Ok(mut stream)) = muxer.poll_outbound_unpin(&mut context()) else {
            panic!("no stream")
        };
        let mut send =
            |frame: &[u8]| async { stream.write_all(frame).await.and(stream.flush().await) }.now_or_never();
        send(protocol);
        ((0..1_000_000).take_while(|_| send(b"a PRUNE").is_some()).count(), limiter.charged())
    };

    let (taken, charged) = frames_taken(b"\x13/multistream/1.0.0\n\x0f/larkspur/bulk\n");
    assert!(taken < 100 && charged == 0);
    let (taken, charged) = frames_taken(b"\x13/multistream/1.0.0\n\x0f/meshsub/1.2.0\n");
    assert!(taken == 1_000_000 && (backlog::MAX_BYTES..backlog::MAX_BYTES + 1_000).contains(&charged));
}

#[test]
fn the_buffer_in_which_gossipsub_encoded_a_long_frame_is_charged_until_its_stream_ends() {
    let (mut muxer, limiter, _slot) = called_by(&[]);
    let Poll::Ready(Ok(mut stream)) = muxer.poll_outbound_unpin(&mut context()) else { panic!("no stream") };
    let mut charge_after = |frame: &[u8]| {
        async { stream.write_all(frame).await.and(stream.flush().await) }.now_or_never().unwrap().unwrap();
        limiter.charged()
    };

    // Yamux takes all of these at once, so none waits in the backlog.
    assert_eq!(charge_after(b"\x13/multistream/1.0.0\n\x0f/meshsub/1.2.0\n"), 0);
    assert_eq!(charge_after(&vec![0; backlog::FREE_FRAME_BYTES]), 0);
    assert_eq!(charge_after(&vec![0; backlog::FREE_FRAME_BYTES + 30_000]), 120_000);
    assert_eq!(charge_after(b"a PRUNE"), 120_000);
    drop(stream);
    assert_eq!(limiter.charged(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_stranger_who_fills_the_budget_does_not_evict_a_peer_that_was_sent_a_long_frame_yesterday() {
    let (mut muxer, limiter, honest) = called_by(&[]);
    let Poll::Ready(Ok(mut stream)) = muxer.poll_outbound_unpin(&mut context()) else { panic!("no stream") };
    for frame in [&b"\x13/multistream/1.0.0\n\x0f/meshsub/1.2.0\n"[..], &[0; 100_000]] {
        stream.write_all(frame).await.and(stream.flush().await).unwrap();
    }
    tokio::time::advance(std::time::Duration::from_secs(86_400)).await;

    let stranger = limiter.admit(([198, 51, 100, 1], 1).into());
    let _hoard = stranger.connection().charge(LIMITS.bytes);

    let is_evicted = |slot: &Slot| slot.connection().poll_evicted(&context()).is_ready();
    assert_eq!([&honest, &stranger].map(is_evicted), [false, true]);
}

#[test]
fn a_connection_closes_at_once_though_the_peer_reads_nothing() {
    let (mut muxer, _limiter, _slot) = called_by(&opening(1, 0));
    assert!(muxer.poll_unpin(&mut context()).is_pending());

    assert!(muxer.poll_close_unpin(&mut context()).is_ready());
}
