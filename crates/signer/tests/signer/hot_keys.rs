//! What the key that signs a device's words is good for.

use chain::testing::device;
use primitives::{BasaltHeight, Epoch, Millis, Signature};
use signer::{Assurance, Certificate, Purpose, Sworn, Word};

use crate::bench::{Bench, CHALLENGE};

fn word(bench: &Bench) -> Word {
    bench.step();
    bench.signer.word(&bench.chain, CHALLENGE, None, Assurance::Full).unwrap()
}

#[test]
fn a_device_certifies_a_new_hot_key_each_day_and_at_each_start_and_not_for_each_word() {
    let mut bench = Bench::warm();
    let mut keys = Vec::from_iter((0..300).map(|height| {
        bench.basalt.height = BasaltHeight(height);
        let word = word(&bench);
        assert!(bench.signer.is_genuine(&bench.chain, CHALLENGE, &word));
        word.certificate.key
    }));
    assert_eq!(bench.signer.operations(), [(Purpose::Certificate, 3)].into());

    bench.restart();
    keys.push(word(&bench).certificate.key);
    keys.dedup();
    assert_eq!(keys.len(), 4);
}

#[test]
fn a_stolen_hot_key_speaks_for_no_other_day_office_or_seat() {
    let bench = Bench::warm();
    let (honest, stolen) = (word(&bench), bench.signer.leak_hot_key().unwrap());
    let passes = |word: Word| {
        let signature = stolen.sign(&word.digest(bench.network.id(), CHALLENGE));
        bench.signer.is_genuine(&bench.chain, CHALLENGE, &Word { signature, ..word })
    };

    assert!(passes(Word { basalt: BasaltHeight(143), ..honest }));
    assert!(!passes(Word { basalt: BasaltHeight(144), ..honest }));
    assert!(!passes(Word { office: Epoch(1), ..honest }));
    assert!(!passes(Word { device: 1, ..honest }));
    // A node that took this on the strength of its memory would pass on words that its peers reject.
    let certificate = Certificate { signature: Signature([0; 64]), ..honest.certificate };
    assert!(!passes(Word { certificate, ..honest }));
}

#[test]
fn a_word_needs_both_its_devices_certificate_and_the_certified_keys_signature() {
    let bench = Bench::warm();
    let honest = word(&bench);
    let forged = honest.signed_by(&device(1), bench.network.id(), CHALLENGE);
    let passes = |word| bench.signer.is_genuine(&bench.chain, CHALLENGE, &word);

    assert!(passes(honest));
    assert!(!passes(forged));
    assert!(!passes(Word { certificate: honest.certificate, ..forged }));
    assert!(!passes(Word { basalt: BasaltHeight(1), ..honest }));
}

/// Whether a rebooted device is warm once its node has brought it `answer(seat, genuine answer)` from every other.
fn is_warmed_by(answer: impl Fn(&Bench, usize, Sworn) -> Sworn) -> bool {
    let mut bench = Bench::warm();
    bench.reboot();
    bench.outwait_old_words();
    for seat in 1..15 {
        let unsigned =
            Sworn { challenge: bench.signer.challenge(bench.now), testimony: bench.witness(), proof: None };
        let sworn = answer(&bench, seat, unsigned.signed_by(&device(seat), bench.network.id()));
        bench.signer.hear_sworn(&bench.chain, device(seat).key(), bench.now, sworn);
    }
    !bench.step().is_cold
}

#[test]
fn a_hacked_node_cannot_make_up_a_cold_devices_witnesses_or_alter_or_replay_their_answers() {
    assert!(is_warmed_by(|_, _, genuine| genuine));

    assert!(!is_warmed_by(|_, _, genuine| Sworn { proof: None, ..genuine }));
    assert!(!is_warmed_by(|bench, _, genuine| genuine.signed_by(&device(1), bench.network.id())));
    assert!(!is_warmed_by(|_, _, mut genuine| {
        genuine.testimony.has_record = false;
        genuine
    }));
    // It was asked while the device's old roll calls could still be open.
    let early = |bench: &Bench, seat, genuine| {
        Sworn { challenge: bench.signer.challenge(Millis::ZERO), ..genuine }
            .signed_by(&device(seat), bench.network.id())
    };
    assert!(!is_warmed_by(early));
    assert!(!is_warmed_by(|bench, seat, genuine| Sworn {
        challenge: genuine.challenge,
        ..early(bench, seat, genuine)
    }));
}
