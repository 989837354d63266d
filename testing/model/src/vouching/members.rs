//! Every interleaving of attestations, seals and members' cold starts with one device's start and its question.
//!
//! The devices are the adversary here: any block that enough members have signed for may become final, and be shown to anyone or to
//! nobody. The device starts at any moment, so that is also every moment at which its power may flicker. Members answer one at a time.
//! A disk that is swapped under an anchor changes no record, and so is no step.

use super::outcome::{Outcome, Promise, System, search};
use super::tree::{Block, Blocks, ROOT, Tree};

/// The block at which the second set is elected, if there is one.
const ELECTION: Block = 1;

/// A member, with its weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Member {
    /// It follows the rule.
    Honest(u8),
    /// It signs and vouches for anything.
    Liar(u8),
    /// It runs release 0.3.0, so it may attest anything, and vouches for nothing.
    Released(u8),
}

/// A condition that can be taken out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberCondition {
    /// A tip is in the record before its attestation leaves.
    RecordFirst,
    /// The record keeps every tip above the last seal, and not only the newest.
    AllTips,
    /// The vouched block extends the member's last final block.
    LastSeal,
    /// A member vouches for nothing after a cold start or an upgrade.
    Doubt,
    /// That lasts until a block is final which is proved younger than the start. A restored member sees old blocks for the first time too.
    ProvedYouth,
    /// A vouch answers a challenge that the device has made since its start.
    FreshChallenge,
    /// Each set that is elected at or below the block vouches.
    EverySet,
    /// A member that has seen its deadline vouches for nothing.
    MembersDeadline,
    /// A device that has seen the deadline counts no vouch.
    OwnDeadline,
}

/// How much is explored.
#[derive(Clone, Debug)]
pub struct Members {
    /// The set that the device knows to be in office, and perhaps one that is elected at block 1.
    pub sets: Vec<Vec<Member>>,
    /// The device needs at least this fraction of each set's weight.
    pub needed: (u8, u8),
    /// The blocks.
    pub tree: Tree,
    /// How often a member starts cold, with an empty record. An old disk is no worse.
    pub cold_starts: u8,
    /// Whether the first set's deadline may pass.
    pub has_deadline: bool,
    /// Whether the device's Basalt server may hide that.
    pub server_may_lag: bool,
    /// A condition to do without.
    pub without: Option<MemberCondition>,
}

/// An honest member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Honest {
    set: u8,
    weight: u8,
    record: Record,
    /// While it is cold, the blocks that were mined before its start.
    older: Option<Blocks>,
    /// These three are history, which no restore undoes.
    attested: Blocks,
    signed_late: Blocks,
    has_vouched: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Record {
    sealed: Block,
    tips: Blocks,
    has_seen_deadline: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct World {
    /// Sorted, since those of one set and weight are alike.
    members: Vec<Honest>,
    mined: Blocks,
    final_ones: Blocks,
    is_late: bool,
    /// The block that the device names. It may be one that is yet to be mined.
    asked: Option<Block>,
    /// Once it has started, the blocks that it may have voted or pledged for by then.
    forgotten: Option<Blocks>,
    /// Whether its server showed it the deadline at that start.
    knows_deadline: bool,
    cold_starts_left: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    Mine(Block),
    BecomeFinal(Block),
    PassDeadline,
    StartAndAsk(Block),
    AskBeforeStart(Block),
    Attest(Block),
    AttestAndCrash(Block),
    SignLate(Block),
    Learn(Block),
    StartCold,
    Vouch,
}

impl Members {
    /// The whole rule, for one set and two rival blocks, with no cold start and no deadline.
    pub fn of(set: Vec<Member>) -> Self {
        Self {
            sets: vec![set],
            needed: (2, 3),
            tree: Tree::rivals(),
            cold_starts: 0,
            has_deadline: false,
            server_may_lag: false,
            without: None,
        }
    }

    /// The same for `total` members of one weight, of which some are `liars`.
    pub fn equals(total: u8, liars: u8) -> Self {
        Self::of(
            (0..total).map(|place| if place < liars { Member::Liar(1) } else { Member::Honest(1) }).collect(),
        )
    }

    /// Tries to break [`Promise::VouchCoversAll`] or [`Promise::GoesOn`].
    pub fn check(self, promises: &[Promise]) -> Outcome {
        search(self, promises)
    }

    fn has(&self, condition: MemberCondition) -> bool {
        self.without != Some(condition)
    }

    /// The weight of the liars in `set`, of its honest members that `do_so`, and of those of 0.3.0 if they count. With it, the whole weight.
    fn weigh(
        &self,
        world: &World,
        set: u8,
        with_released: bool,
        do_so: impl Fn(&Honest) -> bool,
    ) -> (u8, u8) {
        let honest = world.members.iter().filter(|it| it.set == set && do_so(it)).map(|it| it.weight).sum();
        self.sets[usize::from(set)].iter().fold((honest, 0), |(part, whole), member| match *member {
            Member::Liar(weight) => (part + weight, whole + weight),
            Member::Released(weight) if with_released => (part + weight, whole + weight),
            Member::Honest(weight) | Member::Released(weight) => (part, whole + weight),
        })
    }

    fn is_attested(&self, world: &World, set: u8, block: Block) -> bool {
        let (part, whole) = self.weigh(world, set, true, |it| it.attested.has(block));
        2 * part > whole
    }

    /// The blocks for which a device may have voted or pledged. The second set may have been seated at any block that both have attested.
    fn open_blocks(&self, world: &World) -> Blocks {
        let is_seated_by = |block| {
            let mut lineage = self.tree.lineage(block).iter();
            self.sets.len() > 1
                && lineage.any(|it| {
                    self.tree.extends(it, ELECTION)
                        && self.is_attested(world, 0, it)
                        && self.is_attested(world, 1, it)
                })
        };
        let is_signed_late = |block| {
            let (part, whole) = self.weigh(world, 0, true, |it| it.signed_late.has(block));
            world.is_late && 3 * part > whole
        };
        let is_open = |&block: &Block| {
            self.is_attested(world, 0, block)
                || (is_seated_by(block) && self.is_attested(world, 1, block))
                || is_signed_late(block)
        };
        world.mined.iter().filter(is_open).collect()
    }

    fn would_vouch(&self, member: &Honest, block: Block) -> bool {
        let Record { sealed, tips, has_seen_deadline } = member.record;
        member.older.is_none()
            && tips.iter().all(|tip| self.tree.extends(block, tip))
            && (self.tree.extends(block, sealed) || !self.has(MemberCondition::LastSeal))
            && !(has_seen_deadline && self.has(MemberCondition::MembersDeadline))
    }

    fn is_vouched(&self, world: &World, block: Block, vouches: impl Fn(&Honest) -> bool) -> bool {
        let asks_all = self.tree.extends(block, ELECTION) && self.has(MemberCondition::EverySet);
        (0..if asks_all { self.sets.len() as u8 } else { 1 }).all(|set| {
            let (part, whole) = self.weigh(world, set, false, &vouches);
            u16::from(part) * u16::from(self.needed.1) >= u16::from(whole) * u16::from(self.needed.0)
        })
    }

    fn attest(&self, member: Honest, block: Block) -> Honest {
        let kept = member.record.tips.iter().filter(|_| self.has(MemberCondition::AllTips));
        let tips = kept.collect::<Blocks>().with(block);
        Honest { attested: member.attested.with(block), record: Record { tips, ..member.record }, ..member }
    }

    fn learn(&self, member: Honest, sealed: Block) -> Honest {
        let tips = member.record.tips.iter().filter(|&tip| self.tree.is_above(tip, sealed)).collect();
        let older = member.older.filter(|older| older.has(sealed) && self.has(MemberCondition::ProvedYouth));
        Honest { record: Record { sealed, tips, ..member.record }, older, ..member }
    }

    /// What one member can do next, apart from a cold start.
    fn moves(&self, world: &World, member: Honest) -> Vec<(Step, Honest)> {
        let mut moves = Vec::new();
        for block in world.mined.iter().filter(|&block| self.tree.is_above(block, member.record.sealed)) {
            if world.final_ones.has(block) {
                moves.push((Step::Learn(block), self.learn(member, block)));
            }
            if member.set == 0 || self.tree.extends(block, ELECTION) {
                moves.push((Step::Attest(block), self.attest(member, block)));
            }
            if !self.has(MemberCondition::RecordFirst) {
                moves.push((
                    Step::AttestAndCrash(block),
                    Honest { attested: member.attested.with(block), ..member },
                ));
            }
            if world.is_late && member.set == 0 {
                let record = Record { has_seen_deadline: true, ..member.record };
                moves.push((
                    Step::SignLate(block),
                    Honest { signed_late: member.signed_late.with(block), record, ..member },
                ));
            }
        }
        if world.asked.is_some_and(|block| self.would_vouch(&member, block)) {
            moves.push((Step::Vouch, Honest { has_vouched: true, ..member }));
        }
        moves
    }

    /// Whether a device that asks about a new block on top of `leaf` is vouched for, once the members have shared their seals.
    fn is_vouched_in_a_calm(&self, world: &World, leaf: Block) -> bool {
        let newest = world.members.iter().map(|it| it.record.sealed).max().unwrap_or(ROOT);
        let caught_up = |it: &Honest| if it.record.sealed == newest { *it } else { self.learn(*it, newest) };
        self.is_vouched(world, leaf, |it| self.would_vouch(&caught_up(it), leaf))
    }
}

impl System for Members {
    type World = World;
    type Step = Step;

    fn start(&self) -> World {
        let mut members = Vec::new();
        for (set, seats) in (0..).zip(&self.sets) {
            members.extend(seats.iter().filter_map(|member| match *member {
                Member::Honest(weight) => Some(Honest { set, weight, ..Honest::default() }),
                _ => None,
            }));
        }
        members.sort();
        World {
            members,
            // Only a cold start asks when a block was mined.
            mined: self.tree.blocks().filter(|_| self.cold_starts == 0).collect(),
            final_ones: Blocks::default(),
            is_late: false,
            asked: None,
            forgotten: None,
            knows_deadline: false,
            cold_starts_left: self.cold_starts,
        }
    }

    fn steps(&self, world: &World, next: &mut Vec<(Step, World)>) {
        // A block that is covered stays so, whatever the members go on to say.
        if world
            .asked
            .zip(world.forgotten)
            .is_some_and(|(block, it)| self.tree.covers(block, it, world.final_ones))
        {
            return;
        }
        let (open, same) = (self.open_blocks(world), || world.clone());
        for block in self.tree.blocks() {
            if self.tree.lineage(block).iter().all(|it| world.mined.has(it) != (it == block)) {
                next.push((Step::Mine(block), World { mined: world.mined.with(block), ..same() }));
            }
            if open.has(block) && world.final_ones.iter().all(|it| !self.tree.are_rivals(it, block)) {
                next.push((
                    Step::BecomeFinal(block),
                    World { final_ones: world.final_ones.with(block), ..same() },
                ));
            }
            if world.asked.is_none() && !self.has(MemberCondition::FreshChallenge) {
                next.push((Step::AskBeforeStart(block), World { asked: Some(block), ..same() }));
            }
            if world.forgotten.is_none() && world.asked.is_none_or(|asked| asked == block) {
                let knows_deadline = world.is_late && !self.server_may_lag;
                let after = World { asked: Some(block), forgotten: Some(open), knows_deadline, ..same() };
                next.push((Step::StartAndAsk(block), after));
            }
        }
        next.push((Step::PassDeadline, World { is_late: self.has_deadline, ..same() }));
        for (place, &member) in world.members.iter().enumerate() {
            let mut push = |step, changed, cold_starts_left| {
                let mut after = World { cold_starts_left, ..same() };
                after.members[place] = changed;
                after.members.sort();
                next.push((step, after));
            };
            for (step, changed) in self.moves(world, member) {
                push(step, changed, world.cold_starts_left);
            }
            if let Some(left) = world.cold_starts_left.checked_sub(1) {
                let older = self.has(MemberCondition::Doubt).then_some(world.mined);
                push(Step::StartCold, Honest { record: Record::default(), older, ..member }, left);
            }
        }
    }

    fn keeps(&self, promise: Promise, world: &World) -> bool {
        match (promise, world.asked.zip(world.forgotten)) {
            (Promise::VouchCoversAll, Some((block, forgotten))) => {
                (world.knows_deadline && self.has(MemberCondition::OwnDeadline))
                    || !self.is_vouched(world, block, |it| it.has_vouched)
                    || self.tree.covers(block, forgotten, world.final_ones)
            }
            (Promise::GoesOn, _) => self.tree.leaves().any(|leaf| self.is_vouched_in_a_calm(world, leaf)),
            _ => true,
        }
    }
}
