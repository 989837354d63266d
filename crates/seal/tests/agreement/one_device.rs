//! One device, handed exactly the messages that probe each of its rules.

use std::sync::Arc;

use chain::testing::{Network, device, producer};
use chain::{Attestation, Block, BlockId, Chain, Height, Millis, Now, Seal, SealNumber, StatementId};
use seal::{
    Action, Attester, Candidate, Favourite, Forged, Lock, Message, Phase, Polka, Proposal, Vote, Voter, World,
};
use store::{MemoryStore, Store};
use vault::{BasaltHeight, Signature};

use crate::stage::Stage;

const FIRST: SealNumber = SealNumber(1);

/// A device whose chain has two branches of 14 blocks from genesis, the first of which is the best.
struct Bench {
    kit: Network,
    me: usize,
    store: Arc<MemoryStore>,
    chain: Chain,
    voter: Voter,
    main: Vec<Block>,
    rival: Vec<Block>,
    now: Now,
    ready: bool,
    must_agree: Vec<BlockId>,
}

impl Bench {
    fn new(me: usize) -> Self {
        let kit = Stage::new(15, 11).kit;
        let store = MemoryStore::shared();
        let mut chain = kit.open(store.clone());
        let [main, rival] =
            [(4, 15), (5, 14)].map(|(by, len)| kit.branch(&kit.genesis.header(), vec![by; len]));
        kit.feed(&mut chain, main.iter().chain(&rival));
        let voter = Voter::open(kit.genesis.clone(), store.clone(), device(me)).unwrap();
        Self {
            kit,
            me,
            store,
            chain,
            voter,
            main,
            rival,
            now: Now::default(),
            ready: true,
            must_agree: vec![],
        }
    }

    fn candidate(&self, block: &Block, leader: u8) -> Candidate {
        let mut statement = self.kit.statement(&self.chain, block.header.id());
        statement.proposer_order.swap(0, leader.into());
        Candidate { attestations: self.kit.attest(&statement, [0, 1]), statement }
    }

    fn proposal(&self, round: u8, candidate: &Candidate, polka: Option<Polka>) -> Message {
        let signer = (round, &device(round.into()));
        Message::Proposal(
            Proposal::sign(self.kit.id(), signer, round.into(), candidate.clone(), polka).into(),
        )
    }

    fn vote(&self, by: u8, round: u32, phase: Phase, id: Option<StatementId>) -> Vote {
        Vote::sign(self.kit.id(), (by, &device(by.into())), (FIRST, round, phase), id)
    }

    /// From devices 0 to 10.
    fn votes(&self, round: u32, phase: Phase, id: Option<StatementId>) -> Vec<Message> {
        (0..11).map(|by| Message::Vote(self.vote(by, round, phase, id))).collect()
    }

    fn polka(&self, round: u32, candidate: &Candidate) -> Polka {
        let prevote =
            |by| (by, self.vote(by, round, Phase::Prevote, Some(candidate.statement.id())).signature);
        Polka { round, prevotes: (0..11).map(prevote).collect() }
    }

    fn give(&mut self, messages: impl IntoIterator<Item = Message>) -> Vec<Action> {
        messages.into_iter().for_each(|message| self.voter.receive(message, &self.chain).unwrap());
        let Self { voter, chain, now, ready, must_agree, .. } = self;
        let basalt_height = BasaltHeight(now.steady.0 as u32);
        let actions = voter.step(&World {
            chain,
            now: *now,
            ready: *ready,
            must_agree,
            is_derived: &|_| true,
            basalt_height,
        });
        self.store.sync().unwrap();
        actions
    }

    /// The votes that the messages draw from the device.
    fn answer(
        &mut self,
        messages: impl IntoIterator<Item = Message>,
    ) -> Vec<(u32, Phase, Option<StatementId>)> {
        let vote = |action| match action {
            Action::Broadcast(Message::Vote(vote)) => Some((vote.round, vote.phase, vote.statement)),
            _ => None,
        };
        self.give(messages).into_iter().filter_map(vote).collect()
    }

    fn restart(&mut self) {
        self.now = self.now + Millis(1);
        self.store = self.store.after_crash();
        self.chain = self.kit.open(self.store.clone());
        self.voter = Voter::open(self.kit.genesis.clone(), self.store.clone(), device(self.me)).unwrap();
        self.give([]);
    }

    /// Locks the device on the candidate in round 0, and takes it to round 1.
    fn lock_on(&mut self, candidate: &Candidate) {
        self.give([self.proposal(0, candidate, None)]);
        self.give(self.votes(0, Phase::Prevote, Some(candidate.statement.id())));
        assert_eq!(self.voter.lock(), Some(candidate.statement.block));
        self.give(self.votes(0, Phase::Precommit, None));
    }
}

#[test]
fn a_device_that_lacks_the_block_waits_for_it_and_then_votes() {
    let mut bench = Bench::new(14);
    let late = bench.kit.branch(&bench.main[14].header, [4; 12]);
    let candidate = bench.candidate(&late[0], 0);
    assert_eq!(bench.answer([bench.proposal(0, &candidate, None)]), []);

    bench.kit.feed(&mut bench.chain, &late);
    assert_eq!(bench.answer([]), [(0, Phase::Prevote, Some(candidate.statement.id()))]);
}

#[test]
fn a_device_that_lacks_the_previous_seal_keeps_the_proposal_until_it_comes() {
    let mut bench = Bench::new(14);
    let mut candidate = bench.candidate(&bench.main[1], 0);
    candidate.statement.number = SealNumber(2);
    assert_eq!(bench.answer([bench.proposal(0, &candidate, None)]), []);

    bench.chain.add_seal(bench.kit.seal(&bench.chain, bench.main[0].header.id())).unwrap();
    assert_eq!(bench.answer([]), [(0, Phase::Prevote, Some(candidate.statement.id()))]);
}

#[test]
fn a_device_that_is_catching_up_only_listens() {
    let mut bench = Bench::new(14);
    let candidate = bench.candidate(&bench.main[0], 0);
    bench.ready = false;
    assert_eq!(bench.give([bench.proposal(0, &candidate, None)]), []);

    bench.ready = true;
    assert_eq!(bench.answer([]), [(0, Phase::Prevote, Some(candidate.statement.id()))]);
}

#[test]
fn a_proposal_with_too_little_weight_or_another_device_in_the_lead_draws_a_nil_vote() {
    let spoilers: [fn(&mut Candidate); 2] = [
        |candidate| candidate.attestations.truncate(1),
        |candidate| candidate.statement.proposer_order.reverse(),
    ];
    for spoil in spoilers {
        let mut bench = Bench::new(14);
        let mut candidate = bench.candidate(&bench.main[0], 0);
        spoil(&mut candidate);
        assert_eq!(bench.answer([bench.proposal(0, &candidate, None)]), [(0, Phase::Prevote, None)]);
    }
}

#[test]
fn a_proposal_from_a_device_that_does_not_lead_is_ignored() {
    let mut bench = Bench::new(14);
    let proposal =
        Proposal::sign(bench.kit.id(), (3, &device(3)), 0, bench.candidate(&bench.main[0], 3), None);

    assert_eq!(bench.give([Message::Proposal(proposal.into())]), []);
}

#[test]
fn a_device_neither_proposes_nor_votes_for_a_block_that_conflicts_with_its_payouts() {
    for me in [0, 14] {
        let mut bench = Bench::new(me);
        bench.must_agree = vec![bench.rival[0].header.id()];
        let candidate = bench.candidate(&bench.main[0], 0);
        let attestations = candidate.attestations.iter().copied().map(Message::Attestation);
        assert_eq!(bench.give(attestations.chain([bench.proposal(0, &candidate, None)])), []);

        bench.must_agree = vec![bench.main[3].header.id()];
        assert_eq!(bench.answer([]), [(0, Phase::Prevote, Some(candidate.statement.id()))]);
    }
}

#[test]
fn a_payout_signed_between_the_two_votes_stops_the_precommit_and_leaves_no_lock() {
    let mut bench = Bench::new(14);
    let candidate = bench.candidate(&bench.main[0], 0);
    bench.give([bench.proposal(0, &candidate, None)]);
    bench.must_agree = vec![bench.rival[0].header.id()];

    let polka = bench.votes(0, Phase::Prevote, Some(candidate.statement.id()));
    assert_eq!(bench.answer(polka), [(0, Phase::Precommit, None)]);
    assert_eq!(bench.voter.lock(), None);

    let other = bench.candidate(&bench.rival[0], 1);
    bench.give(bench.votes(0, Phase::Precommit, None));
    assert_eq!(
        bench.answer([bench.proposal(1, &other, None)]),
        [(1, Phase::Prevote, Some(other.statement.id()))]
    );
}

#[test]
fn a_restarted_device_does_not_prevote_a_second_proposal() {
    let mut bench = Bench::new(14);
    let [first, second] = [0, 1].map(|index| bench.candidate(&bench.main[index], 0));
    bench.give([bench.proposal(0, &first, None)]);
    bench.restart();

    assert_eq!(bench.answer([bench.proposal(0, &second, None)]), []);
}

#[test]
fn a_restarted_leader_repeats_its_proposal_instead_of_making_a_better_one() {
    let mut bench = Bench::new(0);
    let attest = |bench: &Bench, index: usize| {
        bench.candidate(&bench.main[index], 0).attestations.into_iter().map(Message::Attestation)
    };
    let before = bench.give(attest(&bench, 0));
    assert!(matches!(before[0], Action::Broadcast(Message::Proposal(_))));
    bench.restart();
    bench.now = bench.now + Millis(1_000);

    assert_eq!(bench.give(attest(&bench, 1)), before);
}

#[test]
fn a_restarted_device_keeps_its_lock_until_it_is_shown_a_later_polka() {
    let mut bench = Bench::new(14);
    bench.lock_on(&bench.candidate(&bench.main[0], 0));
    bench.restart();
    bench.give(bench.votes(0, Phase::Precommit, None));

    let other = bench.candidate(&bench.main[1], 1);
    assert_eq!(bench.answer([bench.proposal(1, &other, None)]), [(1, Phase::Prevote, None)]);

    bench.restart();
    bench.give(bench.votes(1, Phase::Precommit, None));
    let again = bench.proposal(2, &other, Some(bench.polka(1, &other)));
    assert_eq!(bench.answer([again]), [(2, Phase::Prevote, Some(other.statement.id()))]);
}

#[test]
fn a_later_polka_takes_the_place_of_the_lock_that_payouts_must_respect() {
    let mut bench = Bench::new(14);
    bench.lock_on(&bench.candidate(&bench.main[0], 0));

    let candidate = bench.candidate(&bench.rival[0], 1);
    bench.give([Message::Lock(Lock { polka: bench.polka(1, &candidate), candidate }.into())]);

    assert_eq!(bench.voter.lock(), Some(bench.rival[0].header.id()));
}

#[test]
fn fork_choice_is_offered_the_newest_attested_polka_after_the_deadline_unless_basalt_has_paid_a_rival() {
    let bench = Bench::new(14);
    let lock = |round, candidate: Candidate| Lock { polka: bench.polka(round, &candidate), candidate };
    let [main, rival] = [&bench.main[0], &bench.rival[1]].map(|block| bench.candidate(block, 0));
    let (chain, mut favourite) = (&bench.chain, Favourite::default());

    assert_eq!(favourite.hear(&lock(1, rival.clone()), chain), Ok(true));
    assert_eq!(favourite.hear(&lock(0, main.clone()), chain), Ok(false));
    assert_eq!(
        favourite.hear(&lock(2, Candidate { attestations: vec![], ..main.clone() }), chain),
        Ok(false)
    );
    let forged = Lock { polka: bench.polka(2, &rival), candidate: main.clone() };
    assert_eq!(favourite.hear(&forged, chain), Err(Forged::Signature));

    let deadline = chain.office().signers.deadline();
    assert_eq!(favourite.or_paid(None, BasaltHeight(deadline.0 - 1), chain), None);
    assert_eq!(favourite.or_paid(Some(bench.rival[0].id()), deadline, chain), Some(rival.statement.block));
    for paid in [main.statement.block, bench.rival[2].id()] {
        assert_eq!(favourite.or_paid(Some(paid), deadline, chain), Some(paid));
    }
}

#[test]
fn a_lock_on_a_branch_that_basalt_has_ruled_out_is_released() {
    let mut bench = Bench::new(14);
    bench.lock_on(&bench.candidate(&bench.main[0], 0));
    bench.chain.settle(bench.rival[0].header.id()).unwrap();
    bench.give(bench.votes(0, Phase::Precommit, None));
    assert_eq!(bench.voter.lock(), None);

    let other = bench.candidate(&bench.rival[1], 1);
    let mut messages = bench.votes(0, Phase::Precommit, None);
    messages.push(bench.proposal(1, &other, None));
    assert_eq!(bench.answer(messages), [(1, Phase::Prevote, Some(other.statement.id()))]);
}

#[test]
fn four_devices_cannot_drag_another_into_a_later_round_but_five_can() {
    let mut bench = Bench::new(14);
    let votes = bench.votes(1_000, Phase::Prevote, None);
    bench.give(votes[..4].to_vec());
    assert_eq!((bench.voter.status().unwrap().round, bench.voter.next_wake()), (0, None));

    bench.give(votes[4..5].to_vec());
    assert_eq!(bench.voter.status().unwrap().round, 1_000);
}

#[test]
fn forgeries_are_named() {
    let mut bench = Bench::new(14);
    bench.give([]);
    let candidate = bench.candidate(&bench.main[0], 0);
    let vote = bench.vote(1, 0, Phase::Prevote, None);
    let polka = bench.polka(0, &candidate);
    let padded = Polka { round: 0, prevotes: vec![polka.prevotes[0]; 11] };
    let short = Polka { round: 0, prevotes: polka.prevotes[..10].to_vec() };
    let lock = |polka| Message::Lock(Lock { candidate: candidate.clone(), polka }.into());
    let mut spoiled = Proposal::sign(bench.kit.id(), (0, &device(0)), 0, candidate.clone(), None);
    spoiled.candidate.attestations.clear();
    let attestation = Attestation { signature: Signature([1; 64]), ..candidate.attestations[0] };

    for (message, reason) in [
        (Message::Vote(Vote { device: 2, ..vote }), Forged::Signature),
        (Message::Vote(Vote { phase: Phase::Precommit, ..vote }), Forged::Signature),
        (Message::Vote(Vote { device: 15, ..vote }), Forged::NoSuchDevice),
        (Message::Attestation(attestation), Forged::Signature),
        (Message::Proposal(spoiled.into()), Forged::Signature),
        (bench.proposal(0, &candidate, Some(polka.clone())), Forged::Polka),
        (bench.proposal(1, &candidate, Some(padded)), Forged::Polka),
        (lock(short), Forged::Polka),
        (lock(Polka { round: 1, ..polka }), Forged::Signature),
    ] {
        assert_eq!(bench.voter.receive(message, &bench.chain), Err(reason));
    }
}

#[test]
fn signatures_that_can_no_longer_matter_are_not_checked() {
    let mut bench = Bench::new(14);
    let candidate = bench.candidate(&bench.main[0], 0);
    let id = Some(candidate.statement.id());
    bench.give(candidate.attestations.iter().copied().map(Message::Attestation));
    bench.give(bench.votes(0, Phase::Prevote, id));

    let signature = Signature([1; 64]);
    let third_member = Attestation { key: producer(2).key(), signature, ..candidate.attestations[0] };
    let twelfth_prevote = Vote { signature, ..bench.vote(11, 0, Phase::Prevote, id) };
    assert_eq!(bench.voter.receive(Message::Attestation(third_member), &bench.chain), Ok(()));
    assert_eq!(bench.voter.receive(Message::Vote(twelfth_prevote), &bench.chain), Ok(()));
}

#[test]
fn a_process_attests_each_newly_deep_block_with_each_of_its_keys_that_is_in_office() {
    let Bench { kit, mut chain, now, .. } = Bench::new(0);
    let mut attester = Attester::new(vec![producer(0), producer(3), producer(4)]);
    let mut attest = |chain: &Chain| -> Vec<_> {
        attester
            .attest(chain, now)
            .iter()
            .map(|attestation| (attestation.block.height, attestation.key))
            .collect()
    };
    let by_both = |height| [0, 3].map(|index| (Height(height), producer(index).key()));
    assert_eq!(attest(&chain), by_both(4));
    assert_eq!(attest(&chain), []);

    kit.grow(&mut chain, [4, 4]);
    assert_eq!(attest(&chain), [by_both(6), by_both(5)].concat());
}

#[test]
fn the_committee_cannot_have_a_private_fork_or_a_block_at_depth_11_sealed() {
    for me in [0, 14] {
        let mut bench = Bench::new(me);
        for block in [bench.rival[0].clone(), bench.main[4].clone()] {
            let candidate = bench.candidate(&block, 0);
            let attestations = candidate.attestations.iter().copied().map(Message::Attestation);
            assert_eq!(bench.give(attestations.chain([bench.proposal(0, &candidate, None)])), []);
        }
    }
}

#[test]
fn a_leader_that_let_its_round_fail_is_not_handed_the_lead_back_by_an_accomplice() {
    let mut bench = Bench::new(14);
    let network = bench.kit.id();
    let vote = |by: u8, place, id| Vote::sign(network, (by, &device(by.into())), place, id);
    // Device 0 stayed silent. Device 1 led the next round, and put device 0 second in line.
    bench.give([]);
    let Candidate { statement, attestations } = bench.candidate(&bench.main[0], 1);
    let precommit = |by| (by, vote(by, (FIRST, 1, Phase::Precommit), Some(statement.id())).signature);
    let commit = (0..11).map(precommit).collect();
    bench.chain.add_seal(Seal { statement, round: 1, commit, attestations }).unwrap();

    // Now device 1 stays silent. They could go on like this, and make every seal wait for their timeouts.
    bench.give((0..11).map(|by| Message::Vote(vote(by, (FIRST.next(), 0, Phase::Precommit), None))));
    let candidate = bench.candidate(&bench.main[1], 1);
    let proposal = Proposal::sign(network, (0, &device(0)), 1, candidate, None);
    assert_eq!(bench.answer([Message::Proposal(proposal.into())]), [(1, Phase::Prevote, None)]);
}

#[test]
fn a_leader_proposes_on_a_third_of_the_weight_once_the_block_records_the_deadline() {
    for (short_by, proposes) in [(1, false), (0, true)] {
        let mut bench = Bench::new(0);
        let recorded = bench.chain.office().signers.deadline().0 - short_by;
        let kit = bench.kit.buried_at(recorded);
        let late = kit.grow(&mut bench.chain, [4; 12]).remove(0);
        assert_eq!((late.id(), late.header.basalt_height), (bench.chain.deep(), BasaltHeight(recorded)));

        let two_fifths = kit.attest(&kit.statement(&bench.chain, late.id()), [0]);
        let actions = bench.give(two_fifths.into_iter().map(Message::Attestation));

        let is_proposal = |action: &Action| matches!(action, Action::Broadcast(Message::Proposal(_)));
        assert_eq!(actions.iter().any(is_proposal), proposes);
    }
}
