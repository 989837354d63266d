//! A seat needs a signer: who must enrol, and what becomes of an election that keys without signers dominate.

use chain::testing::{Network, Setup, account, producer};
use chain::{
    Annex, Ballot, Block, BlockError, Body, Chain, Enrolment, Field, Genesis, Header, InvalidBlock,
    MAX_BLOCK_ENROLMENTS, Params, Pooled, Request, Rules,
};
use primitives::{BasaltHeight, Epoch, Key, Weight};
use store::{MemoryStore, Store};
use vault::SignerSet;

use crate::amendments::{OF_RULES, approve, everyone};
use crate::{body, offer, run};

/// The oldest genesis whose network starts with them. Its hash also fixes the lottery of these stories.
const WITH_ENROLMENTS: u32 = 6;

const EPOCH: usize = 100;

struct Stage {
    net: Network,
    chain: Chain,
    /// The producers that run no signer.
    silent: Vec<usize>,
}

impl Stage {
    /// The first committee has the weights 8, 6, 4 and 2. An election is void under half the usual rate.
    fn new() -> Self {
        Self::of(&Setup::default(), WITH_ENROLMENTS)
    }

    fn of(setup: &Setup, version: u32) -> Self {
        let params = Params { epoch_blocks: EPOCH as u64, ..setup.params.clone() };
        let net = Network::with(Genesis { version, params, ..setup.genesis() });
        Self { chain: net.chain(), net, silent: Vec::new() }
    }

    /// Blocks as a node builds them.
    fn mine(&mut self, by: impl IntoIterator<Item = usize>) {
        for by in by {
            if !self.silent.contains(&by) {
                self.chain.add_enrolment(self.enrolment(by));
            }
            let (ticket, owner) = (self.net.ticket(by, self.chain.tip_header().slot), producer(by));
            let block = self.chain.build_block(ticket, owner.key(), &owner, &self.net.peg).unwrap();
            self.net.feed(&mut self.chain, [&block]);
        }
    }

    fn enrolment(&self, by: usize) -> Enrolment {
        self.chain.ballot().sign(self.net.id(), &producer(by))
    }

    fn carrying(&self, by: usize, enrolments: &[Enrolment]) -> Block {
        let annex = Annex::with(Rules::THIRD, None, enrolments);
        self.net.block(&self.chain.tip_header(), by, Body { annex, ..Body::default() })
    }

    /// Closes the open election ten Basalt blocks later, with producers in these turns. Returns its set.
    fn elect(&mut self, turns: &[usize]) -> Option<SignerSet> {
        let epoch = self.chain.open_election();
        self.net.peg.buried = Some(self.buried().plus(10));
        let left = EPOCH - self.chain.tip().height.0 as usize % EPOCH;
        self.mine(turns.iter().copied().cycle().take(left));
        self.chain.newest_election(self.chain.tip()).filter(|set| set.epoch() == epoch).cloned()
    }

    fn buried(&self) -> BasaltHeight {
        self.net.peg.buried.unwrap_or_default()
    }

    fn is_void(&self) -> bool {
        self.chain.turnouts().next_back().unwrap().is_void()
    }

    /// Whether `set` has the members of genesis, and a deadline that counts from now.
    fn renews_the_first(&self, set: &SignerSet) -> bool {
        let deadline = self.buried().plus(self.net.genesis.params.emergency_delay_blocks);
        (set.members(), set.deadline()) == (self.net.genesis.first_signers().unwrap().members(), deadline)
    }
}

fn seats(set: &SignerSet) -> Vec<(Key, u32)> {
    set.members().iter().map(|member| (member.key, member.weight.0)).collect()
}

fn key(of: usize) -> Key {
    producer(of).key()
}

#[test]
fn a_key_without_a_signer_gets_no_seat_and_the_next_in_rank_has_it() {
    let params = Params { committee_size: 2, ..Params::default() };
    let mut stage = Stage::of(&Setup { params, ..Setup::default() }, WITH_ENROLMENTS);
    stage.silent = vec![1];
    // The third election is the first whose ballot names a block.
    for _ in 0..3 {
        let set = stage.elect(&[0, 0, 0, 0, 0, 1, 1, 1, 2, 2]).unwrap();
        assert_eq!(seats(&set), [(key(0), 50), (key(2), 20)]);
        assert_eq!(stage.chain.turnout(set.epoch()).unwrap().winners_weight, Weight(70));
    }
}

#[test]
fn an_election_that_silent_keys_dominate_renews_the_holders_and_leaves_the_usual_rate_alone() {
    let mut stage = Stage::new();
    stage.silent = vec![2, 3];
    let usual = stage.chain.open_turnout().usual_rate;
    for turns in [&[3, 2, 3, 2, 0][..], &[3]] {
        let set = stage.elect(turns).unwrap();
        assert!(stage.is_void() && stage.renews_the_first(&set));
    }
    assert_eq!(stage.chain.open_turnout().usual_rate, usual);
}

#[test]
fn an_election_with_no_winner_is_void_even_where_epochs_are_too_short_to_have_a_least_rate() {
    let net = Network::with(Genesis { version: WITH_ENROLMENTS, ..Setup::default().genesis() });
    let mut chain = net.chain();
    net.feed(&mut chain, &net.branch(&net.genesis.header(), run(3, 20)));

    let set = chain.newest_election(chain.tip()).unwrap();
    assert_eq!((set.epoch(), set.members()), (Epoch(1), chain.office().signers.members()));
}

#[test]
fn winners_that_enrol_and_then_stop_their_signers_put_the_renewal_off_by_one_election() {
    let mut stage = Stage::new();
    assert_eq!(stage.elect(&[3, 3, 3, 0]).unwrap().members()[0].key, key(3));
    stage.silent = vec![3];

    let set = stage.elect(&[3, 3, 3, 0]).unwrap();

    assert!(stage.is_void() && stage.renews_the_first(&set));
    assert_eq!(stage.chain.voters(), &set);
}

/// The holders keep the winners out of office, and then try to show that those have no signers.
#[test]
fn holders_are_not_renewed_over_winners_that_they_have_silenced_or_that_still_sign() {
    let mut stage = Stage::new();
    stage.elect(&[3, 3, 3, 0]).unwrap();

    // They name the flooded winner as a block's producer, but the winner's hashrate is missing.
    stage.silent = vec![3];
    stage.mine([3]);
    let late = stage.net.ticket(0, stage.chain.tip_header().slot.plus(90 * EPOCH as u64));
    let block = stage.chain.build_block(late, key(0), &producer(0), &stage.net.peg).unwrap();
    stage.net.feed(&mut stage.chain, [&block]);
    assert_eq!(stage.elect(&[0]), None);

    // They void a quick election by withholding their own enrolments.
    stage.silent = vec![0, 1];
    assert_eq!(stage.elect(&[0, 1, 0, 1, 3]), None);
    assert!(stage.is_void());
}

/// The hashrate of key 2 keeps the election at its usual speed. It may be a stranger's or the holders' own.
#[test]
fn other_keys_blocks_do_not_show_that_flooded_winners_mine_on() {
    let mut stage = Stage::new();
    stage.elect(&[3, 3, 3, 0]).unwrap();
    stage.silent = vec![2, 3];

    // Any rig can name the winner. It would take 25 blocks to win half the weight at the least rate.
    stage.mine(run(3, 20));
    assert_eq!(stage.elect(&[2, 2, 2, 0]), None);
    assert!(stage.is_void());

    stage.mine(run(3, 30));
    let set = stage.elect(&[2, 2, 2, 0]).unwrap();
    assert!(stage.is_void() && stage.renews_the_first(&set));
}

#[test]
fn a_key_replaced_in_the_last_block_keeps_its_seat_only_if_that_block_enrols_the_successor() {
    for enrols in [false, true] {
        let (mut stage, new) = (Stage::new(), account(0));
        stage.mine(run(1, 9).chain(run(0, EPOCH - 10)));
        let replacing = Request::advertise(stage.net.id(), &new, 0, Some(&producer(1)));
        let own = enrols.then(|| stage.chain.ballot().sign(stage.net.id(), &new));
        let annex = Annex::with(Rules::THIRD, None, own.as_slice());
        let last = stage.net.block(&stage.chain.tip_header(), 0, Body { annex, ..body([replacing]) });
        stage.net.feed(&mut stage.chain, [&last]);

        let expected = [(key(0), 91)].into_iter().chain(enrols.then_some((new.key(), 9)));
        assert_eq!(seats(stage.chain.voters()), Vec::from_iter(expected));
    }
}

#[test]
fn a_reorg_across_a_close_elects_by_the_enrolments_of_the_new_branch() {
    let mut stage = Stage::new();
    stage.mine(run(0, EPOCH - 2));
    let fork = stage.chain.tip_header();
    stage.mine([1, 0, 1]);
    assert!(stage.chain.is_voter(key(1)) && !stage.chain.lacks_enrolment(key(1)));

    stage.net.feed(&mut stage.chain, &stage.net.branch(&fork, [1, 1, 1, 1]));

    assert_eq!(seats(stage.chain.voters()), [(key(0), 98)]);
    assert!(stage.chain.awaits_enrolment(key(1)));
    // The lost branch's signature for the second election is good on this one.
    stage.mine([0]);
    assert!(!stage.chain.lacks_enrolment(key(1)));
}

#[test]
fn a_list_of_enrolments_has_only_one_form() {
    let mut stage = Stage::of(&Setup { weights: vec![1; 34], ..Setup::default() }, WITH_ENROLMENTS);
    let mut all = Vec::from_iter((0..=MAX_BLOCK_ENROLMENTS).map(|by| stage.enrolment(by)));
    all.sort_by_key(|it| it.key);
    let bytes = |list: &[Enrolment]| borsh::to_vec(list).unwrap();
    let (good, trailing) = (bytes(&all[..2]), [bytes(&all[..2]), vec![0]].concat());
    let lists = [bytes(&[]), bytes(&all), bytes(&[all[1], all[0]]), bytes(&[all[0], all[0]]), trailing];
    let values = lists.map(|it| vec![it]).into_iter().chain([vec![vec![255; 4]], vec![good.clone(), good]]);

    for values in values {
        let mut annex = Annex::under(Rules::THIRD).unwrap();
        annex.fields.extend(values.into_iter().map(|value| Field { tag: 2, value }));
        let block =
            stage.net.block(&stage.chain.tip_header(), 0, Body { annex: Some(annex), ..Body::default() });
        assert_eq!(
            offer(&stage.net, &mut stage.chain, &block),
            Err(BlockError::Invalid(InvalidBlock::WrongAnnex))
        );
    }
}

#[test]
fn a_miner_that_censors_every_rival_enrolment_wins_nothing() {
    let mut stage = Stage::new();
    let own = stage.carrying(3, &[stage.enrolment(3)]);
    stage.net.feed(&mut stage.chain, [&own]);
    stage.silent = vec![0, 1];

    let set = stage.elect(&[0, 1, 0, 3]).unwrap();

    assert!(stage.is_void() && stage.renews_the_first(&set));
}

#[test]
fn whoever_names_an_orphan_enrols_its_producer() {
    let mut stage = Stage::new();
    let lost = stage.carrying(1, &[stage.enrolment(1)]);
    let selfish = stage.net.branch(&stage.chain.tip_header(), [3, 3, 3, 3]);
    stage.net.feed(&mut stage.chain, [&lost].into_iter().chain(&selfish));
    assert!(stage.chain.lacks_enrolment(key(1)));

    let set = stage.elect(&[0]).unwrap();

    assert!(seats(&set).contains(&(key(1), 1)));
}

#[test]
fn an_enrolment_is_good_for_one_election_of_one_chain() {
    let mut stage = Stage::new();
    let mut earlier = Vec::new();
    for _ in 0..3 {
        earlier.push(stage.enrolment(1));
        stage.elect(&[0]);
    }
    let ballot = stage.chain.ballot();
    assert_eq!(ballot.closing, Some(stage.chain.turnout(Epoch(2)).unwrap().closing.hash));
    let on_a_fork = Ballot { closing: Some(stage.chain.tip().hash), ..ballot };
    earlier.push(on_a_fork.sign(stage.net.id(), &producer(1)));
    earlier.push(Enrolment { key: key(1), ..stage.enrolment(2) });

    for stale in earlier {
        assert_eq!(stage.chain.add_enrolment(stale), Pooled::Needless);
        let block = stage.carrying(0, &[stale]);
        let refusal = BlockError::Invalid(InvalidBlock::FalseEnrolment(key(1)));
        assert_eq!(offer(&stage.net, &mut stage.chain, &block), Err(refusal));
    }
    let stranger = stage.carrying(0, &[ballot.sign(stage.net.id(), &account(0))]);
    let refusal = BlockError::Invalid(InvalidBlock::FalseEnrolment(account(0).key()));
    assert_eq!(offer(&stage.net, &mut stage.chain, &stranger), Err(refusal));
}

#[test]
fn a_crowd_of_small_keys_keeps_neither_the_producer_nor_a_heavy_key_out_of_a_block() {
    let mut stage = Stage::of(&Setup { weights: vec![1; 50], ..Setup::default() }, WITH_ENROLMENTS);
    stage.silent = (0..50).collect();
    stage.mine((2..49).chain([1, 1]));
    (0..50).for_each(|by| _ = stage.chain.add_enrolment(stage.enrolment(by)));

    stage.mine([0]);
    assert_eq!(
        stage.chain.tally().iter().filter(|it| !stage.chain.lacks_enrolment(it.key)).count(),
        MAX_BLOCK_ENROLMENTS
    );
    assert!(!stage.chain.lacks_enrolment(key(0)) && !stage.chain.lacks_enrolment(key(1)));

    stage.mine([0]);
    let lacking = Vec::from_iter((0..50).filter(|&by| stage.chain.lacks_enrolment(key(by))));
    assert_eq!(lacking, [49], "only the key without a block is left out");
    let last = stage.net.grow(&mut stage.chain, [0]);
    assert_eq!(last[0].body.enrolments(), []);
}

#[test]
fn a_successor_must_enrol_itself_and_an_enrolment_does_not_bring_a_replaced_key_back() {
    let mut stage = Stage::new();
    stage.mine([1]);
    let (new, old) = (account(0), stage.enrolment(1));
    let replacing = Request::advertise(stage.net.id(), &new, 0, Some(&producer(1)));
    let annex = Annex::with(Rules::THIRD, None, &[old]);
    let block = stage.net.block(&stage.chain.tip_header(), 0, Body { annex, ..body([replacing]) });
    stage.net.feed(&mut stage.chain, [&block]);
    assert_eq!(stage.chain.candidacy(key(1)), Some(chain::Candidacy::ReplacedBy(new.key())));
    assert!(stage.chain.awaits_enrolment(new.key()));

    stage.chain.add_enrolment(stage.chain.ballot().sign(stage.net.id(), &new));

    assert_eq!(seats(&stage.elect(&[0]).unwrap()), [(key(0), 99), (new.key(), 1)]);
}

#[test]
fn a_reorg_undoes_an_enrolment_and_a_restart_does_not() {
    let (mut stage, store) = (Stage::new(), MemoryStore::shared());
    stage.chain = stage.net.open(store.clone());
    stage.mine(run(0, 12));
    stage.net.seal_deep(&mut stage.chain);
    let fork: Header = stage.chain.tip_header();
    stage.mine([1]);
    assert!(!stage.chain.lacks_enrolment(key(1)));
    stage.net.feed(&mut stage.chain, &stage.net.branch(&fork, [2, 2]));
    store.sync().unwrap();

    for chain in [stage.chain, stage.net.open(store)] {
        assert_eq!([0, 1].map(|by| chain.lacks_enrolment(key(by))), [false, true]);
    }
}

#[test]
fn the_rule_begins_with_the_first_election_that_opens_after_the_amendment() {
    let mut stage = Stage::of(&Setup::default(), WITH_ENROLMENTS - 1);
    stage.silent = vec![1];
    approve(&stage.net, &mut stage.chain, OF_RULES, &everyone());
    stage.mine(run(0, EPOCH));
    assert_eq!(stage.chain.rules(), Rules::THIRD);
    assert_ne!(stage.chain.tip().height.0 as usize % EPOCH, 0);

    let has_a_seat = |set: SignerSet| set.seat_of(&key(1)).is_some();
    assert!(has_a_seat(stage.elect(&[0, 0, 0, 1]).unwrap()));
    assert!(!has_a_seat(stage.elect(&[0, 0, 0, 1]).unwrap()));
}
