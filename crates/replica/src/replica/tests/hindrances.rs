//! What a device makes of the signers that cannot sign.

use super::*;
use crate::Hindrance;

fn hindrance_of(harness: &Harness, key: primitives::Key) -> Option<Hindrance> {
    let set = &harness.replica.chain().office().signers;
    harness.replica.signers().hindrances(set, harness.now).get(&key).copied()
}

fn peer_of(harness: &Harness, key: primitives::Key) -> PeerId {
    harness.replica.cx.peers.ids_where(|_, peer| peer.holds(&key))[0]
}

#[test]
fn a_hindrance_holds_until_a_status_comes_without_it_and_an_unknown_one_is_no_offence() {
    let mut harness = Harness::new(vec![device(0)]);
    harness.meet_devices(1..=14);
    let (key, peer) = (device(1).key(), peer_of(&harness, device(1).key()));

    for (code, expected) in
        [(Some(0), Some(Hindrance::Paused)), (Some(200), Some(Hindrance::NotReady)), (None, None)]
    {
        harness.now = harness.now + Millis(1);
        let status = harness.status();
        if let Some(code) = code {
            assert_eq!(misbehaviour(&harness.direct(peer, &Direct::Hindered(status.timestamp, code))), None);
        }
        harness.direct(peer, &Direct::Status(status));
        assert_eq!(hindrance_of(&harness, key), expected);
    }
}

/// Release 0.3.0 says that it is ready while it is paused.
#[test]
fn a_member_that_says_that_it_is_ready_and_attests_nothing_is_not_voting() {
    let mut harness = Harness::new(vec![device(0)]);
    let [silent, sound] = [0, 1].map(chain::testing::producer);
    let blocks = harness.grow(12);
    harness.feed(blocks);
    harness.meet_signers((1..=14).map(device).chain([silent.clone(), sound.clone()]));
    let pass_a_second = |harness: &mut Harness, attesters: &[&SecretKey]| {
        harness.now = harness.now + Millis(1_000);
        let blocks = harness.grow(1);
        harness.feed(blocks);
        for peer in harness.replica.cx.peers.ids_where(|_, peer| peer.keys.is_some()) {
            harness.direct(peer, &Direct::Status(harness.status()));
        }
        for member in attesters {
            let attestation =
                chain::Attestation::sign(harness.network.id(), member, harness.theirs.deep(), SealNumber(0));
            harness.direct(
                peer_of(harness, member.key()),
                &Direct::Sealing(seal::Message::Attestation(attestation)),
            );
        }
        [&silent, &sound].map(|it| hindrance_of(harness, it.key()))
    };

    assert_eq!(pass_a_second(&mut harness, &[&sound]), [None, None]);
    let later = (0..9).map(|_| pass_a_second(&mut harness, &[&sound])).last();
    assert_eq!(later, Some([Some(Hindrance::NotVoting), None]));
    assert_eq!(pass_a_second(&mut harness, &[&silent, &sound]), [None, None]);
}
