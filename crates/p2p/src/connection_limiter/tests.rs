use std::task::Waker;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::advance;

use super::*;

fn limiter() -> ConnectionLimiter {
    ConnectionLimiter::new(Limits { connections: 8, bytes: 1_000 })
}

fn call(limiter: &ConnectionLimiter, address: &str) -> Slot {
    limiter.admit(SocketAddr::new(address.parse().unwrap(), 1))
}

fn is_evicted(slot: &Slot) -> bool {
    slot.connection().poll_evicted(&Context::from_waker(Waker::noop())).is_ready()
}

#[test]
fn a_crowd_in_one_network_evicts_only_itself_however_many_addresses_it_has() {
    for (honest, crowd) in [
        ("192.0.2.200", "192.0.2.1"),
        ("192.0.3.1", "192.0.2.#"),
        ("198.51.100.1", "192.0.#.1"),
        ("::ffff:198.51.100.1", "::ffff:192.0.#.1"),
        ("2001:db8:0:1::1", "2001:db8::#"),
        ("2001:db8:1::1", "2001:db8:0:#::1"),
        ("2001:db9::1", "2001:db8:#::1"),
    ] {
        let limiter = limiter();
        let honest = [(); 3].map(|()| call(&limiter, honest));
        let slots = Vec::from_iter((0..100).map(|n| call(&limiter, &crowd.replace('#', &n.to_string()))));

        assert!(!honest.iter().any(is_evicted), "{crowd}");
        assert_eq!(slots.iter().filter(|slot| !is_evicted(slot)).count(), 5, "{crowd}");
    }
}

#[tokio::test(start_paused = true)]
async fn among_equals_the_longest_silent_goes_unless_it_is_protected() {
    let (limiter, mut slots) = (limiter(), Vec::new());
    for n in 0..9 {
        slots.push(call(&limiter, &format!("10.{n}.0.1")));
        slots[0].connection().protect();
        advance(Duration::from_secs(1)).await;
    }
    slots[1].connection().touch();
    slots.push(call(&limiter, "10.9.0.1"));

    assert_eq!(Vec::from_iter((0..10).filter(|&n| is_evicted(&slots[n]))), [2]);
}

#[tokio::test(start_paused = true)]
async fn a_large_fresh_charge_evicts_smaller_ones_that_linger_and_waits_until_they_are_gone() {
    let (limiter, context) = (limiter(), Context::from_waker(Waker::noop()));
    let mut lingering = Vec::from_iter((0..5).map(|n| call(&limiter, &format!("10.{n}.0.1"))));
    let _charges = Vec::from_iter(lingering.iter().map(|slot| slot.connection().charge(200)));
    advance(Duration::from_secs(1)).await;

    let honest = call(&limiter, "192.0.2.1");
    let _batch = honest.connection().charge(500);
    assert!(!is_evicted(&honest) && honest.connection().poll_room(&context).is_pending());

    lingering.retain(|slot| !is_evicted(slot));
    assert_eq!(lingering.len(), 2);
    assert!(honest.connection().poll_room(&context).is_ready());
}

/// A second apart, strangers at these addresses each take 100 bytes, and let go only when they are evicted.
async fn keep_coming(limiter: &ConnectionLimiter, crowd: &str) {
    let mut held = Vec::new();
    for n in 0..200 {
        advance(Duration::from_secs(1)).await;
        let slot = call(limiter, &crowd.replace('#', &n.to_string()));
        held.push((slot.connection().charge(100), slot));
        held.retain(|(_, slot)| !is_evicted(slot));
    }
}

#[tokio::test(start_paused = true)]
async fn unread_answers_from_any_number_of_networks_evict_no_upload_however_long_it_takes() {
    for crowd in ["192.0.#.2", "10.#.0.1"] {
        let limiter = ConnectionLimiter::new(Limits { connections: 100, bytes: 1_000 });
        let honest = call(&limiter, "192.0.2.1");
        let mut body = honest.connection().upload_charge();
        body.set(500);

        keep_coming(&limiter, crowd).await;
        assert!(!is_evicted(&honest), "{crowd}");
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_that_take_more_than_half_the_budget_evict_each_other_and_no_reader() {
    let limiter = limiter();
    let reader = call(&limiter, "192.0.2.1");
    let _answer = reader.connection().charge(400);
    advance(Duration::from_secs(5)).await;

    let crowd = Vec::from_iter((0..5).map(|n| call(&limiter, &format!("10.{n}.0.1"))));
    let mut bodies = Vec::from_iter(crowd.iter().map(|slot| slot.connection().upload_charge()));
    bodies.iter_mut().for_each(|body| body.set(200));

    assert!(!is_evicted(&reader));
    assert_eq!(crowd.iter().filter(|slot| is_evicted(slot)).count(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_crowd_that_stays_young_does_not_evict_a_slow_reader_whose_network_holds_far_less() {
    let limiter = ConnectionLimiter::new(Limits { connections: 100, bytes: 1_000 });
    let slow = call(&limiter, "198.51.100.1");
    let _answer = slow.connection().charge(200);

    keep_coming(&limiter, "192.0.#.2").await;
    assert!(!is_evicted(&slow));
}

#[tokio::test(start_paused = true)]
async fn a_crowd_that_fills_the_budget_with_lasting_memory_does_not_evict_a_slow_peer() {
    let limiter = limiter();
    let slow = call(&limiter, "192.0.2.1");
    let _unread = slow.connection().charge(100);
    advance(Duration::from_secs(5)).await;

    let crowd = [(); 5].map(|()| call(&limiter, "198.51.100.1"));
    let mut buffers = crowd.each_ref().map(|slot| slot.connection().lasting_charge());
    buffers.iter_mut().for_each(|buffer| buffer.set(200));

    assert!(!is_evicted(&slow));
    assert_eq!(crowd.iter().filter(|slot| is_evicted(slot)).count(), 1);
}

#[test]
fn everything_is_given_back_whether_the_charge_or_the_connection_ends_first() {
    let limiter = limiter();
    let [first, second] = [(); 2].map(|()| call(&limiter, "192.0.2.1"));
    let (mut outliving, brief) = (first.connection().charge(300), second.connection().charge(300));
    drop((brief, first));
    outliving.set(900);
    assert_eq!(limiter.lock().bytes, 0);

    drop((outliving, second));
    assert!(limiter.lock().entries.is_empty());
}

#[test]
fn a_newer_dial_to_the_same_address_is_not_mistaken_for_a_peers_connection() {
    let (limiter, peer) = (limiter(), PeerId::random());
    let [first, other, _unfinished] = [(); 3].map(|()| call(&limiter, "192.0.2.1"));
    first.connection().identify(peer);
    other.connection().identify(PeerId::random());

    assert_eq!(limiter.find(first.0.id.0, &peer).unwrap().id, first.0.id);
}

#[tokio::test]
async fn room_comes_once_the_evicted_have_closed_and_never_to_one_of_them() {
    let limiter = limiter();
    let (hoarder, modest) = (call(&limiter, "192.0.2.1"), call(&limiter, "198.51.100.1"));
    let (evicted, _hoard) = (hoarder.connection().clone(), hoarder.connection().charge(1_000));
    assert!(evicted.wait_for_room().now_or_never().unwrap().is_ok());

    let _charge = modest.connection().charge(1);
    let mut room = std::pin::pin!(modest.connection().wait_for_room());
    assert!((0..10).all(|_| room.as_mut().now_or_never().is_none()));
    drop(hoarder);
    assert!(room.await.is_ok() && evicted.wait_for_room().await.is_err());
}

#[test]
fn a_large_table_too_evicts_only_from_the_network_that_has_the_most() {
    let limiter = ConnectionLimiter::new(Limits { connections: 3_000, bytes: 0 });
    let admit = |provider: u8, number: u16| {
        limiter.admit(([10, provider, (number % 251) as u8, (number % 7) as u8], number).into())
    };
    let is_open = |slot: &&Slot| slot.connection().update(|entry| entry.counts()) == Some(true);

    let honest = Vec::from_iter((0..1_400).map(|number| admit(1, number)));
    let flood = Vec::from_iter((0..5_000).map(|number| admit(2, number)));

    assert_eq!([&honest, &flood].map(|slots| slots.iter().filter(is_open).count()), [1_400, 1_600]);
}
