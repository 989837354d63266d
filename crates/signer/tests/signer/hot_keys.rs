//! What the key that signs a device's words is good for.

use chain::testing::{Network, Setup, device};
use chain::{CHAIN_VERSION, Genesis};
use primitives::{BasaltHeight, Epoch, Millis, SealNumber, SecretKey, Signature};
use signer::{Assurance, Certificate, Purpose, Sworn, Word};
use store::MemoryStore;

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

/// Whether `node` takes `word`, which stands for any that the holder of its hot key could sign.
fn takes(node: &Bench, word: &Word) -> bool {
    node.signer.is_genuine(&node.chain, CHALLENGE, word)
}

#[test]
fn a_restart_revokes_the_earlier_hot_keys_at_a_node_that_has_heard_the_new_one() {
    let (mut bench, node) = (Bench::warm(), Bench::cold());
    let first = word(&bench);
    bench.restart();
    let second = word(&bench);
    assert!(takes(&node, &first));
    bench.restart();
    let third = word(&bench);

    assert_eq!(
        [third, first, second, third].map(|it| takes(&node, &it)),
        [true, false, false, true],
        "the copy still counts"
    );
}

/// Whether `node` takes a word at this Basalt height from the thief of the key that has signed `word`.
fn takes_from_a_thief(node: &Bench, (word, stolen): &(Word, SecretKey), basalt: u32) -> bool {
    let word = Word { basalt: BasaltHeight(basalt), ..*word };
    takes(node, &Word { signature: stolen.sign(&word.digest(node.network.id(), CHALLENGE)), ..word })
}

/// It looks just like a spare that was started from a copy of the disk.
#[test]
fn a_hot_key_outlasts_a_reboot_but_not_its_day() {
    let (mut bench, node) = (Bench::warm(), Bench::cold());
    let copied = (word(&bench), bench.signer.leak_hot_key().unwrap());
    bench.reboot();
    bench.signer.confirm_disk().unwrap();
    assert!(takes(&node, &word(&bench)));

    assert_eq!([143, 144].map(|height| takes_from_a_thief(&node, &copied, height)), [true, false]);
}

/// A device on a new network that has rebooted since its hot key was copied, a node that has heard it since, and the copy.
fn after_a_theft_and_a_reboot() -> (Bench, Bench, (Word, SecretKey)) {
    let network = Network::with(Genesis { version: CHAIN_VERSION, ..Setup::default().genesis() });
    let (mut bench, node) = (Bench::warm_on(network.clone()), Bench::on(network));
    let copied = (word(&bench), bench.signer.leak_hot_key().unwrap());
    bench.reboot();
    bench.signer.confirm_disk().unwrap();
    assert!(takes(&node, &word(&bench)));
    (bench, node, copied)
}

#[test]
fn under_the_fourth_rules_a_hot_key_is_good_for_an_hour_at_most() {
    let (mut bench, node, copied) = after_a_theft_and_a_reboot();
    assert!([6, 143, 144].into_iter().all(|height| !takes_from_a_thief(&node, &copied, height)));

    for height in 0..150 {
        bench.basalt.height = BasaltHeight(height);
        assert!(takes(&node, &word(&bench)));
    }
    assert_eq!(bench.signer.operations(), [(Purpose::Certificate, 25)].into());
}

#[test]
#[should_panic(expected = "the copy still counts")]
fn a_reboot_revokes_the_earlier_hot_keys() {
    let (_, node, copied) = after_a_theft_and_a_reboot();
    assert!(!takes_from_a_thief(&node, &copied, 0), "the copy still counts");
}

#[test]
fn an_old_or_empty_disk_never_leaves_a_device_with_a_revoked_key() {
    let (mut bench, node) = (Bench::warm(), Bench::cold());
    let backup = bench.disk.after_crash();
    for (is_empty, reboots) in [(false, false), (true, false), (false, true), (true, true), (false, true)] {
        for _ in 0..3 {
            bench.restart();
            assert!(takes(&node, &word(&bench)));
        }
        bench.disk = if is_empty { MemoryStore::shared() } else { backup.after_crash() };
        _ = if reboots { bench.reboot() } else { bench.restart() };
        bench.signer.vouch_for(SealNumber::ZERO);
        assert!(takes(&node, &word(&bench)));
    }
}

#[test]
fn a_spare_with_a_copy_of_the_disk_revokes_nothing_whether_it_is_cold_or_warm() {
    let (mut bench, node) = (Bench::warm(), Bench::cold());
    bench.pass_deadline();
    let running = word(&bench);
    bench.reboot();
    assert!(takes(&node, &word(&bench)) && takes(&node, &running));
    bench.signer.confirm_disk().unwrap();
    assert!(takes(&node, &word(&bench)) && takes(&node, &running));
}

/// To that node, the device may as well be running still.
#[test]
fn a_node_that_hears_only_a_thief_takes_its_hot_key_until_the_day_ends_or_it_hears_the_device() {
    let (mut bench, node) = (Bench::warm(), Bench::cold());
    let copied = (word(&bench), bench.signer.leak_hot_key().unwrap());
    bench.restart();
    assert_eq!([143, 144].map(|height| takes_from_a_thief(&node, &copied, height)), [true, false]);

    assert!(takes(&node, &word(&bench)) && !takes_from_a_thief(&node, &copied, 143));
}

#[test]
fn a_coordinators_message_counts_only_unaltered_under_its_name_for_six_blocks_and_within_its_term() {
    let (bench, mut node) = (Bench::warm(), Bench::cold());
    let passes = |node: &Bench, sent, received, seat, message: u8| {
        let origin = bench.signer.prove_origin(&bench.chain, BasaltHeight(sent), &7_u8).unwrap();
        node.signer.is_from(&node.chain, BasaltHeight(received), device(seat).key(), &origin, &message)
    };

    assert!(passes(&node, 10, 16, 0, 7) && passes(&node, 144, 143, 0, 7));
    assert!(!passes(&node, 10, 17, 0, 7) && !passes(&node, 143, 144, 0, 7));
    assert!(!passes(&node, 10, 10, 1, 7) && !passes(&node, 10, 10, 0, 8));
    node.network.replace_device(&mut node.chain, 3, 20);
    assert!(!passes(&node, 10, 10, 0, 7));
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
