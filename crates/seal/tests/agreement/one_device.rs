//! One device, handed exactly the messages that probe each of its rules.

use std::sync::Arc;

use chain::testing::{Network, device, producer};
use chain::{Attestation, Block, Chain, Seal};
use primitives::{BasaltHeight, BlockId, Height, Millis, Now, SealNumber, Signature, StatementId};
use seal::{Action, Attester, Message, PreferredPolka, Voter, World};
use signer::{Candidate, Forged, Lock, Phase, Polka, Proposal, Vote};
use store::{MemoryStore, Store};

use crate::fixture::Fixture;

const FIRST: SealNumber = SealNumber(1);

/// A device whose chain has two branches of 14 blocks from genesis, the first of which is the best.
struct Harness {
    testnet: Network,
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

impl Harness {
    fn new(me: usize) -> Self {
        let testnet = Fixture::new(15, 11).testnet;
        let store = MemoryStore::shared();
        let mut chain = testnet.open(store.clone());
        let [main, rival] =
            [(4, 15), (5, 14)].map(|(by, len)| testnet.branch(&testnet.genesis.header(), vec![by; len]));
        testnet.feed(&mut chain, main.iter().chain(&rival));
        let voter = Voter::new(&chain, signer::Signer::trusting(vec![device(me)], store.clone())).unwrap();
        Self {
            testnet,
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
        let mut statement = self.testnet.statement(&self.chain, block.header.id());
        statement.proposer_order.swap(0, leader.into());
        Candidate { attestations: self.testnet.attest(&statement, [0, 1]), statement }
    }

    fn proposal(&self, round: u8, candidate: &Candidate, polka: Option<Polka>) -> Message {
        let signer = (round, &device(round.into()));
        Message::Proposal(
            Proposal::sign(self.testnet.id(), signer, round.into(), candidate.clone(), polka).into(),
        )
    }

    fn vote(&self, by: u8, round: u32, phase: Phase, id: Option<StatementId>) -> Vote {
        Vote::sign(self.testnet.id(), (by, &device(by.into())), (FIRST, round, phase), id)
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
            may_seat: &|_| true,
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
        self.chain = self.testnet.open(self.store.clone());
        self.voter =
            Voter::new(&self.chain, signer::Signer::trusting(vec![device(self.me)], self.store.clone()))
                .unwrap();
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
    let mut harness = Harness::new(14);
    let late = harness.testnet.branch(&harness.main[14].header, [4; 12]);
    let candidate = harness.candidate(&late[0], 0);
    assert_eq!(harness.answer([harness.proposal(0, &candidate, None)]), []);

    harness.testnet.feed(&mut harness.chain, &late);
    assert_eq!(harness.answer([]), [(0, Phase::Prevote, Some(candidate.statement.id()))]);
}

#[test]
fn a_device_that_lacks_the_previous_seal_keeps_the_proposal_until_it_comes() {
    let mut harness = Harness::new(14);
    let mut candidate = harness.candidate(&harness.main[1], 0);
    candidate.statement.number = SealNumber(2);
    assert_eq!(harness.answer([harness.proposal(0, &candidate, None)]), []);

    harness.chain.add_seal(harness.testnet.seal(&harness.chain, harness.main[0].header.id())).unwrap();
    assert_eq!(harness.answer([]), [(0, Phase::Prevote, Some(candidate.statement.id()))]);
}

#[test]
fn a_device_that_is_catching_up_only_listens() {
    let mut harness = Harness::new(14);
    let candidate = harness.candidate(&harness.main[0], 0);
    harness.ready = false;
    assert_eq!(harness.give([harness.proposal(0, &candidate, None)]), []);

    harness.ready = true;
    assert_eq!(harness.answer([]), [(0, Phase::Prevote, Some(candidate.statement.id()))]);
}

#[test]
fn a_proposal_with_too_little_weight_or_another_device_in_the_lead_draws_a_nil_vote() {
    let spoilers: [fn(&mut Candidate); 2] = [
        |candidate| candidate.attestations.truncate(1),
        |candidate| candidate.statement.proposer_order.reverse(),
    ];
    for spoil in spoilers {
        let mut harness = Harness::new(14);
        let mut candidate = harness.candidate(&harness.main[0], 0);
        spoil(&mut candidate);
        assert_eq!(harness.answer([harness.proposal(0, &candidate, None)]), [(0, Phase::Prevote, None)]);
    }
}

#[test]
fn a_proposal_from_a_device_that_does_not_lead_is_ignored() {
    let mut harness = Harness::new(14);
    let proposal = Proposal::sign(
        harness.testnet.id(),
        (3, &device(3)),
        0,
        harness.candidate(&harness.main[0], 3),
        None,
    );

    assert_eq!(harness.give([Message::Proposal(proposal.into())]), []);
}

#[test]
fn a_device_neither_proposes_nor_votes_for_a_block_that_conflicts_with_its_payouts() {
    for me in [0, 14] {
        let mut harness = Harness::new(me);
        harness.must_agree = vec![harness.rival[0].header.id()];
        let candidate = harness.candidate(&harness.main[0], 0);
        let attestations = candidate.attestations.iter().copied().map(Message::Attestation);
        assert_eq!(harness.give(attestations.chain([harness.proposal(0, &candidate, None)])), []);

        harness.must_agree = vec![harness.main[3].header.id()];
        assert_eq!(harness.answer([]), [(0, Phase::Prevote, Some(candidate.statement.id()))]);
    }
}

#[test]
fn a_payout_signed_between_the_two_votes_stops_the_precommit_and_leaves_no_lock() {
    let mut harness = Harness::new(14);
    let candidate = harness.candidate(&harness.main[0], 0);
    harness.give([harness.proposal(0, &candidate, None)]);
    harness.must_agree = vec![harness.rival[0].header.id()];

    let polka = harness.votes(0, Phase::Prevote, Some(candidate.statement.id()));
    assert_eq!(harness.answer(polka), [(0, Phase::Precommit, None)]);
    assert_eq!(harness.voter.lock(), None);

    let other = harness.candidate(&harness.rival[0], 1);
    harness.give(harness.votes(0, Phase::Precommit, None));
    assert_eq!(
        harness.answer([harness.proposal(1, &other, None)]),
        [(1, Phase::Prevote, Some(other.statement.id()))]
    );
}

#[test]
fn a_restarted_device_does_not_prevote_a_second_proposal() {
    let mut harness = Harness::new(14);
    let [first, second] = [0, 1].map(|index| harness.candidate(&harness.main[index], 0));
    harness.give([harness.proposal(0, &first, None)]);
    harness.restart();

    assert_eq!(harness.answer([harness.proposal(0, &second, None)]), []);
}

#[test]
fn a_restarted_leader_repeats_its_proposal_instead_of_making_a_better_one() {
    let mut harness = Harness::new(0);
    let attest = |harness: &Harness, index: usize| {
        harness.candidate(&harness.main[index], 0).attestations.into_iter().map(Message::Attestation)
    };
    let before = harness.give(attest(&harness, 0));
    assert!(matches!(before[0], Action::Broadcast(Message::Proposal(_))));
    harness.restart();
    harness.now = harness.now + Millis(1_000);

    assert_eq!(harness.give(attest(&harness, 1)), before);
}

#[test]
fn a_restarted_device_keeps_its_lock_until_it_is_shown_a_later_polka() {
    let mut harness = Harness::new(14);
    harness.lock_on(&harness.candidate(&harness.main[0], 0));
    harness.restart();
    harness.give(harness.votes(0, Phase::Precommit, None));

    let other = harness.candidate(&harness.main[1], 1);
    assert_eq!(harness.answer([harness.proposal(1, &other, None)]), [(1, Phase::Prevote, None)]);

    harness.restart();
    harness.give(harness.votes(1, Phase::Precommit, None));
    let again = harness.proposal(2, &other, Some(harness.polka(1, &other)));
    assert_eq!(harness.answer([again]), [(2, Phase::Prevote, Some(other.statement.id()))]);
}

#[test]
fn a_later_polka_takes_the_place_of_the_lock_that_payouts_must_respect() {
    let mut harness = Harness::new(14);
    harness.lock_on(&harness.candidate(&harness.main[0], 0));

    let candidate = harness.candidate(&harness.rival[0], 1);
    harness.give([Message::Lock(Lock { polka: harness.polka(1, &candidate), candidate }.into())]);

    assert_eq!(harness.voter.lock(), Some(harness.rival[0].header.id()));
}

#[test]
fn fork_choice_is_offered_the_newest_attested_polka_after_the_deadline_unless_basalt_has_paid_a_rival() {
    let harness = Harness::new(14);
    let lock = |round, candidate: Candidate| Lock { polka: harness.polka(round, &candidate), candidate };
    let [main, rival] = [&harness.main[0], &harness.rival[1]].map(|block| harness.candidate(block, 0));
    let (chain, mut preferred) = (&harness.chain, PreferredPolka::default());

    assert_eq!(preferred.handle_lock(&lock(1, rival.clone()), chain), Ok(true));
    assert_eq!(preferred.handle_lock(&lock(0, main.clone()), chain), Ok(false));
    assert_eq!(
        preferred.handle_lock(&lock(2, Candidate { attestations: vec![], ..main.clone() }), chain),
        Ok(false)
    );
    let forged = Lock { polka: harness.polka(2, &rival), candidate: main.clone() };
    assert_eq!(preferred.handle_lock(&forged, chain), Err(Forged::Signature));

    let deadline = chain.office().signers.deadline();
    assert_eq!(preferred.block_to_prefer(None, BasaltHeight(deadline.0 - 1), chain), None);
    assert_eq!(
        preferred.block_to_prefer(Some(harness.rival[0].id()), deadline, chain),
        Some(rival.statement.block)
    );
    for paid in [main.statement.block, harness.rival[2].id()] {
        assert_eq!(preferred.block_to_prefer(Some(paid), deadline, chain), Some(paid));
    }
}

#[test]
fn a_polka_that_comes_before_its_block_names_that_block_to_be_held() {
    let harness = Harness::new(14);
    let candidate = harness.candidate(&harness.rival[1], 0);
    let lock = Lock { polka: harness.polka(0, &candidate), candidate };
    let (empty, mut preferred) = (harness.testnet.chain(), PreferredPolka::default());

    assert_eq!(preferred.handle_lock(&lock, &empty), Ok(false));

    assert_eq!(Vec::from_iter(preferred.blocks(&empty)), [harness.rival[1].id()]);
}

#[test]
fn a_lock_on_a_branch_that_basalt_has_ruled_out_is_released() {
    let mut harness = Harness::new(14);
    harness.lock_on(&harness.candidate(&harness.main[0], 0));
    harness.chain.settle(harness.rival[0].header.id()).unwrap();
    harness.give(harness.votes(0, Phase::Precommit, None));
    assert_eq!(harness.voter.lock(), None);

    let other = harness.candidate(&harness.rival[1], 1);
    let mut messages = harness.votes(0, Phase::Precommit, None);
    messages.push(harness.proposal(1, &other, None));
    assert_eq!(harness.answer(messages), [(1, Phase::Prevote, Some(other.statement.id()))]);
}

#[test]
fn four_devices_cannot_drag_another_into_a_later_round_but_five_can() {
    let mut harness = Harness::new(14);
    let votes = harness.votes(1_000, Phase::Prevote, None);
    harness.give(votes[..4].to_vec());
    assert_eq!((harness.voter.status().unwrap().round, harness.voter.next_wake()), (0, None));

    harness.give(votes[4..5].to_vec());
    assert_eq!(harness.voter.status().unwrap().round, 1_000);
}

#[test]
fn forgeries_are_named() {
    let mut harness = Harness::new(14);
    harness.give([]);
    let candidate = harness.candidate(&harness.main[0], 0);
    let vote = harness.vote(1, 0, Phase::Prevote, None);
    let polka = harness.polka(0, &candidate);
    let padded = Polka { round: 0, prevotes: vec![polka.prevotes[0]; 11] };
    let short = Polka { round: 0, prevotes: polka.prevotes[..10].to_vec() };
    let lock = |polka| Message::Lock(Lock { candidate: candidate.clone(), polka }.into());
    let mut spoiled = Proposal::sign(harness.testnet.id(), (0, &device(0)), 0, candidate.clone(), None);
    spoiled.candidate.attestations.clear();
    let attestation = Attestation { signature: Signature([1; 64]), ..candidate.attestations[0] };

    for (message, reason) in [
        (Message::Vote(Vote { device: 2, ..vote }), Forged::Signature),
        (Message::Vote(Vote { phase: Phase::Precommit, ..vote }), Forged::Signature),
        (Message::Vote(Vote { device: 15, ..vote }), Forged::NoSuchDevice),
        (Message::Attestation(attestation), Forged::Signature),
        (Message::Proposal(spoiled.into()), Forged::Signature),
        (harness.proposal(0, &candidate, Some(polka.clone())), Forged::Polka),
        (harness.proposal(1, &candidate, Some(padded)), Forged::Polka),
        (lock(short), Forged::Polka),
        (lock(Polka { round: 1, ..polka }), Forged::Signature),
    ] {
        assert_eq!(harness.voter.receive(message, &harness.chain), Err(reason));
    }
}

#[test]
fn signatures_that_can_no_longer_matter_are_not_checked() {
    let mut harness = Harness::new(14);
    let candidate = harness.candidate(&harness.main[0], 0);
    let id = Some(candidate.statement.id());
    harness.give(candidate.attestations.iter().copied().map(Message::Attestation));
    harness.give(harness.votes(0, Phase::Prevote, id));

    let signature = Signature([1; 64]);
    let third_member = Attestation { key: producer(2).key(), signature, ..candidate.attestations[0] };
    let twelfth_prevote = Vote { signature, ..harness.vote(11, 0, Phase::Prevote, id) };
    assert_eq!(harness.voter.receive(Message::Attestation(third_member), &harness.chain), Ok(()));
    assert_eq!(harness.voter.receive(Message::Vote(twelfth_prevote), &harness.chain), Ok(()));
}

#[test]
fn a_process_attests_each_newly_deep_block_with_each_of_its_keys_that_is_in_office() {
    let Harness { testnet, mut chain, now, .. } = Harness::new(0);
    let mut attester = Attester::new(vec![producer(0), producer(3), producer(4)].into());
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

    testnet.grow(&mut chain, [4, 4]);
    assert_eq!(attest(&chain), [by_both(6), by_both(5)].concat());
}

#[test]
fn the_committee_cannot_have_a_private_fork_or_a_block_at_depth_11_sealed() {
    for me in [0, 14] {
        let mut harness = Harness::new(me);
        for block in [harness.rival[0].clone(), harness.main[4].clone()] {
            let candidate = harness.candidate(&block, 0);
            let attestations = candidate.attestations.iter().copied().map(Message::Attestation);
            assert_eq!(harness.give(attestations.chain([harness.proposal(0, &candidate, None)])), []);
        }
    }
}

#[test]
fn a_leader_that_let_its_round_fail_is_not_handed_the_lead_back_by_an_accomplice() {
    let mut harness = Harness::new(14);
    let network = harness.testnet.id();
    let vote = |by: u8, place, id| Vote::sign(network, (by, &device(by.into())), place, id);
    // Device 0 stayed silent. Device 1 led the next round, and put device 0 second in line.
    harness.give([]);
    let Candidate { statement, attestations } = harness.candidate(&harness.main[0], 1);
    let precommit = |by| (by, vote(by, (FIRST, 1, Phase::Precommit), Some(statement.id())).signature);
    let commit = (0..11).map(precommit).collect();
    harness.chain.add_seal(Seal { statement, round: 1, commit, attestations }).unwrap();

    // Now device 1 stays silent. They could go on like this, and make every seal wait for their timeouts.
    let nil = (0..11).map(|by| Message::Vote(vote(by, (FIRST.next(), 0, Phase::Precommit), None)));
    let candidate = harness.candidate(&harness.main[1], 1);
    let proposal = Proposal::sign(network, (0, &device(0)), 1, candidate, None);
    assert_eq!(harness.answer(nil.chain([Message::Proposal(proposal.into())])), [(1, Phase::Prevote, None)]);
}

#[test]
fn a_leader_proposes_on_a_third_of_the_weight_once_the_block_records_the_deadline() {
    for (short_by, proposes) in [(1, false), (0, true)] {
        let mut harness = Harness::new(0);
        let recorded = harness.chain.office().signers.deadline().0 - short_by;
        let testnet = harness.testnet.buried_at(recorded);
        let late = testnet.grow(&mut harness.chain, [4; 12]).remove(0);
        assert_eq!((late.id(), late.header.basalt_height), (harness.chain.deep(), BasaltHeight(recorded)));

        let two_fifths = testnet.attest(&testnet.statement(&harness.chain, late.id()), [0]);
        let actions = harness.give(two_fifths.into_iter().map(Message::Attestation));

        let is_proposal = |action: &Action| matches!(action, Action::Broadcast(Message::Proposal(_)));
        assert_eq!(actions.iter().any(is_proposal), proposes);
    }
}
