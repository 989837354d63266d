//! A cold device is vouched for, takes a floor, and signs its recovery seal.

use chain::testing::{device, producer};
use primitives::{BasaltHeight, BlockId, Digest, Millis, SealNumber};
use signer::{Act, Assurance, Choice, LEASE, Phase, Question, Signer, Vouch, Wait, recovery_statement};
use store::Store;

use crate::bench::Bench;
use crate::tips::one_epoch;

/// A cold device whose chain has a deep block that is not sealed. The members' weights are 8, 6, 4 and 2.
fn rebooted() -> Bench {
    let mut bench = Bench::on(one_epoch());
    bench.seal();
    bench.network.grow(&mut bench.chain, [0]);
    bench
}

impl Bench {
    fn ask_members(&self) -> Question {
        self.signer.ask_members(&self.chain).unwrap()
    }

    fn hear_members(&self, members: &[usize], question: &Question, basalt: BasaltHeight) {
        for &member in members {
            let vouch =
                Vouch::sign(self.network.id(), &producer(member), question.challenge, question.block, basalt);
            self.signer.hear_vouch(&self.chain, &vouch);
        }
        self.step();
    }

    fn be_vouched_for(&self) -> BlockId {
        let question = self.ask_members();
        self.hear_members(&[0, 1], &question, self.basalt.height);
        assert_eq!(self.signer.vouched_block(), Some(question.block));
        question.block
    }

    fn take_floor(&self, block: BlockId) {
        self.signer.take_floor(&self.chain, block);
        self.step();
    }

    fn ask_floors(&self) -> Digest {
        self.signer.ask_floors(&self.chain, self.now).unwrap()
    }

    /// Warm devices in these `seats` take `floor`, and say so.
    fn hear_floors(&self, seats: impl IntoIterator<Item = u8>, challenge: Digest, floor: BlockId) {
        for seat in seats {
            let other = Signer::from(vec![device(seat.into())]);
            other.take_floor(&self.chain, floor);
            let answer = other.show_floor(&self.chain, challenge).unwrap();
            self.signer.hear_floor(&self.chain, seat, &answer, self.now);
        }
    }

    fn signs_a_recovery_seal(&self) -> bool {
        self.signer.recovery_vote(&self.chain).is_some()
    }

    /// Adds a seal of `block` under its highest number.
    fn recover(&mut self, block: BlockId) {
        let statement = recovery_statement(&self.chain, block).unwrap();
        let attestations = self.network.attest(&statement, 0..4);
        self.chain.add_seal(self.network.commit(statement, attestations)).unwrap();
        self.step();
    }

    fn may_vote(&self) -> Result<(), Wait> {
        self.permits(Act::Vote(self.chain.last_seal_number().next(), 0))
    }
}

#[test]
fn it_takes_two_thirds_of_the_weight_rounded_up_and_a_member_counts_once() {
    let bench = rebooted();
    let question = bench.ask_members();
    bench.hear_members(&[0, 2, 2, 7], &question, BasaltHeight::ZERO);
    assert!(bench.permits(Act::TakePart).is_err());

    bench.hear_members(&[3], &question, BasaltHeight::ZERO);
    assert_eq!((bench.permits(Act::TakePart), bench.may_vote()), (Ok(()), Err(Wait::Seal(question.block))));
    assert_eq!(bench.word(), Some(Assurance::Seals), "no answer to a client rests on that");
}

#[test]
fn a_vouch_from_before_its_start_or_from_while_its_key_ran_twice_counts_for_nothing() {
    let mut bench = rebooted();
    let old = bench.ask_members();
    bench.reboot();
    let before_the_copy = bench.ask_members();
    bench.hear_members(&[0, 1], &old, BasaltHeight::ZERO);
    assert_eq!(bench.signer.vouched_block(), None);

    bench.hear([0], &bench.witness());
    bench.outwait_old_words();
    bench.step();
    bench.ask_members();
    bench.hear_members(&[0, 1], &before_the_copy, BasaltHeight::ZERO);
    assert_eq!(bench.signer.vouched_block(), None);
    bench.be_vouched_for();
}

#[test]
fn a_vouch_counts_once_it_has_read_basalt_as_far_and_none_does_from_the_deadline_on() {
    let mut bench = rebooted();
    bench.hear_members(&[0, 1], &bench.ask_members(), BasaltHeight(3));
    assert_eq!(bench.signer.vouched_block(), None);
    let before = bench.basalt;
    bench.pass_deadline();
    bench.step();
    assert_eq!(bench.signer.vouched_block(), None);

    bench.basalt = signer::Basalt { height: BasaltHeight(3), ..before };
    bench.step();
    assert!(bench.signer.vouched_block().is_some());
}

#[test]
fn the_winners_of_an_election_below_the_block_must_vouch_too() {
    let mut bench = Bench::cold();
    bench.network.grow(&mut bench.chain, [2, 3].repeat(16));
    let question = bench.ask_members();
    bench.hear_members(&[0, 1, 2], &question, BasaltHeight::ZERO);
    assert_eq!(bench.signer.shortfall(&bench.chain).unwrap().epoch.0, 1);

    bench.hear_members(&[3], &question, BasaltHeight::ZERO);
    assert_eq!(bench.signer.vouched_block(), Some(question.block));
    assert_eq!(recovery_statement(&bench.chain, question.block).unwrap().office.0, 1);
}

#[test]
fn lying_members_cannot_make_it_leave_the_lock_or_the_floor_on_its_disk() {
    for has_floor in [false, true] {
        let mut bench = Bench::on(one_epoch());
        bench.signer.vouch_for(SealNumber::ZERO);
        bench.step();
        let lock = bench.lock(0);
        if has_floor {
            bench.take_floor(lock.candidate.statement.block);
        } else {
            bench.signer.vote(&bench.chain, 0, Choice::Precommit(lock)).unwrap();
            bench.step();
        }
        let rival = bench.network.branch(&bench.network.genesis.header(), [1; 14]);
        bench.network.feed(&mut bench.chain, &rival);
        assert!(!bench.signer.may_take_floor(&bench.chain, bench.chain.deep()));

        bench.reboot();
        bench.hear_members(&[0, 1, 2, 3], &bench.ask_members(), BasaltHeight::ZERO);
        assert_eq!(bench.signer.vouched_block(), None);
    }
}

#[test]
fn its_floor_is_or_extends_the_vouched_block() {
    let mut bench = rebooted();
    let lower = bench.chain.deep();
    assert!(!bench.signer.may_take_floor(&bench.chain, lower));
    bench.network.grow(&mut bench.chain, [0]);
    let vouched = bench.be_vouched_for();
    assert_eq!([lower, vouched].map(|block| bench.signer.may_take_floor(&bench.chain, block)), [false, true]);
}

#[test]
fn with_a_floor_a_warm_device_votes_nil_gives_no_full_word_and_is_no_witness_through_a_restart() {
    let mut bench = Bench::warm();
    let lock = bench.lock(0);
    let floor = bench.chain.deep();
    let version = |bench: &Bench| bench.disk.get("signer/record", &[]).unwrap()[0];
    assert_eq!(version(&bench), 2);
    bench.take_floor(floor);
    bench.restart();

    let vote = bench.signer.vote(&bench.chain, 0, Choice::Prevote(lock.candidate.statement.id())).unwrap();
    assert_eq!((vote.phase, vote.statement), (Phase::Prevote, None));
    assert_eq!(
        (bench.word(), bench.signer.testify(&bench.chain).is_warm, version(&bench)),
        (Some(Assurance::Seals), false, 3)
    );

    bench.recover(floor);
    assert_eq!((bench.word(), version(&bench)), (Some(Assurance::Full), 2));
}

#[test]
fn a_usual_seal_of_the_floor_does_not_end_it_and_one_above_it_does() {
    let mut bench = rebooted();
    bench.network.grow(&mut bench.chain, [0]);
    let floor = bench.be_vouched_for();
    bench.take_floor(floor);
    bench.network.seal_deep(&mut bench.chain);
    bench.step();
    assert_eq!(bench.may_vote(), Err(Wait::Floor(floor)));

    bench.network.grow(&mut bench.chain, [0]);
    bench.network.seal_deep(&mut bench.chain);
    bench.step();
    assert_eq!(bench.may_vote(), Ok(()));
}

#[test]
fn it_signs_once_ten_others_answer_one_question_with_its_floor_within_a_lease() {
    let mut bench = rebooted();
    let floor = bench.be_vouched_for();
    bench.network.grow(&mut bench.chain, [0]);
    bench.take_floor(floor);
    let first = bench.ask_floors();
    bench.now = Millis(1);
    let second = bench.ask_floors();
    bench.hear_floors((0..=9).chain([9]), first, floor);
    bench.hear_floors([11], first, bench.chain.deep());
    bench.hear_floors([10], second, floor);
    assert!(!bench.signs_a_recovery_seal());

    bench.now = LEASE;
    bench.hear_floors([10], first, floor);
    assert!(!bench.signs_a_recovery_seal());
    bench.hear_floors(1..=9, second, floor);
    assert!(bench.signs_a_recovery_seal());
}

#[test]
fn an_answer_counts_only_for_the_device_that_has_signed_it() {
    let bench = rebooted();
    let floor = bench.be_vouched_for();
    bench.take_floor(floor);
    let (challenge, other) = (bench.ask_floors(), Signer::from(vec![device(1)]));
    other.take_floor(&bench.chain, floor);
    let answer = other.show_floor(&bench.chain, challenge).unwrap();
    (1..15).for_each(|seat| bench.signer.hear_floor(&bench.chain, seat, &answer, bench.now));
    assert!(!bench.signs_a_recovery_seal());
}

#[test]
fn a_paused_device_neither_takes_a_floor_nor_signs_for_one() {
    let mut bench = rebooted();
    let floor = bench.be_vouched_for();
    bench.take_floor(floor);
    bench.hear_floors(1..=10, bench.ask_floors(), floor);
    bench.network.grow(&mut bench.chain, [0]);
    assert!(bench.signs_a_recovery_seal() && bench.signer.may_take_floor(&bench.chain, bench.chain.deep()));

    bench.signer.pause(&bench.chain);
    assert!(!bench.signs_a_recovery_seal() && !bench.signer.may_take_floor(&bench.chain, bench.chain.deep()));
}

#[test]
fn after_the_recovery_seal_it_votes_and_a_restart_leaves_it_cold_until_its_old_words_have_expired() {
    let mut bench = rebooted();
    let block = bench.be_vouched_for();
    bench.recover(block);
    assert_eq!((bench.may_vote(), bench.word()), (Ok(()), Some(Assurance::Seals)));
    assert!(bench.restart().is_cold && bench.may_vote().is_err());

    bench.hear_members(&[0, 1], &bench.ask_members(), BasaltHeight::ZERO);
    bench.outwait_old_words();
    assert_eq!(bench.word(), Some(Assurance::Full));
    assert!(!bench.restart().is_cold);
}

#[test]
fn it_answers_about_floors_only_while_it_offers_a_block_that_it_may_take() {
    let mut bench = rebooted();
    let lower = bench.chain.deep();
    bench.network.grow(&mut bench.chain, [0]);
    let vouched = bench.be_vouched_for();
    let answers_offering = |block| {
        bench.signer.offer_floor(&bench.chain, block);
        bench.signer.show_floor(&bench.chain, Digest([1; 32])).is_some()
    };
    assert_eq!([None, Some(lower), Some(vouched)].map(answers_offering), [false, false, true]);
}

#[test]
fn a_word_for_the_figures_of_a_recovery_names_the_block_that_may_have_a_seal() {
    let bench = rebooted();
    let vouched = bench.be_vouched_for();
    let word = bench.signer.word(&bench.chain, Digest([1; 32]), None, Assurance::Full).unwrap();
    assert_eq!((word.assurance, word.height, word.block), (Assurance::Seals, vouched.height, vouched.hash));
}
