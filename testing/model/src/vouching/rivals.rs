//! Whether members can refuse to attest rivals, so that hostile devices need a lying member to make two histories final.
//!
//! The devices seal whatever has over half the weight. Two forks are 12 deep, and a third can be mined from their base. To be fair to the
//! rules, the producers build wherever a way out needs them to.

use super::outcome::{Outcome, Promise, System, search};

const FORKS: u8 = 3;

/// The last fork is mined only in the calm.
const SPLIT: u8 = FORKS - 1;

/// When a member may attest a rival of one of its tips.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RivalRule {
    /// At any time, as today.
    Always,
    /// Not before a seal has decided.
    Never,
    /// Once half the weight has sworn that it has not attested the tip's fork, and never will.
    OnceRenounced,
}

/// How much is explored.
#[derive(Clone, Debug)]
pub struct Rivals {
    /// The weights of the members that follow the rule.
    pub weights: Vec<u8>,
    /// The weight that attests anything. Members of release 0.3.0 do.
    pub unbound: u8,
    /// Whether members may be away in the calm, as long as over half the weight is not.
    pub may_be_away: bool,
    /// The rule.
    pub rule: RivalRule,
}

/// Sets of forks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Member {
    attested: u8,
    renounced: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    Attest(u8),
    Renounce(u8),
}

impl Rivals {
    /// Tries to break [`Promise::OneHistory`] or [`Promise::GoesOn`].
    pub fn check(self, promises: &[Promise]) -> Outcome {
        search(self, promises)
    }

    fn total(&self) -> u8 {
        self.weights.iter().sum::<u8>() + self.unbound
    }

    /// The weight of those in the set `present` that `do_so`.
    fn weigh(&self, members: &[Member], present: u32, do_so: impl Fn(&Member) -> bool) -> u8 {
        let counted = (0..members.len()).filter(|&place| present >> place & 1 == 1 && do_so(&members[place]));
        counted.map(|place| self.weights[place]).sum()
    }

    fn may_attest(&self, members: &[Member], present: u32, member: &Member, fork: u8) -> bool {
        let is_free_of = |tip: u8| match self.rule {
            RivalRule::Always => true,
            RivalRule::Never => false,
            RivalRule::OnceRenounced => {
                2 * self.weigh(members, present, |it| it.renounced >> tip & 1 == 1) >= self.total()
            }
        };
        member.renounced >> fork & 1 == 0
            && (0..FORKS).filter(|&tip| tip != fork && member.attested >> tip & 1 == 1).all(is_free_of)
    }

    /// Renouncing frees others and bars only its own fork. So the best way to `fork` is that all renounce every other one that they can.
    fn can_heal(&self, members: &[Member], present: u32, fork: u8) -> bool {
        let renounce = |it: &Member| Member { renounced: it.renounced | !(it.attested | 1 << fork), ..*it };
        let members = Vec::from_iter(members.iter().map(renounce));
        let backs =
            |it: &Member| it.attested >> fork & 1 == 1 || self.may_attest(&members, present, it, fork);
        2 * (self.unbound + self.weigh(&members, present, backs)) > self.total()
    }
}

impl System for Rivals {
    type World = Vec<Member>;
    type Step = Step;

    fn start(&self) -> Vec<Member> {
        vec![Member::default(); self.weights.len()]
    }

    fn steps(&self, members: &Vec<Member>, next: &mut Vec<(Step, Vec<Member>)>) {
        for (place, member) in members.iter().enumerate() {
            let mut push = |step, changed| {
                let mut after = members.clone();
                after[place] = changed;
                next.push((step, after));
            };
            for fork in 0..SPLIT {
                if self.may_attest(members, u32::MAX, member, fork) {
                    push(Step::Attest(fork), Member { attested: member.attested | 1 << fork, ..*member });
                }
                if self.rule == RivalRule::OnceRenounced && member.attested >> fork & 1 == 0 {
                    push(Step::Renounce(fork), Member { renounced: member.renounced | 1 << fork, ..*member });
                }
            }
        }
    }

    fn keeps(&self, promise: Promise, members: &Vec<Member>) -> bool {
        let is_majority = |weight| 2 * (self.unbound + weight) > self.total();
        let everyone = (1 << members.len()) - 1;
        match promise {
            Promise::OneHistory => !(0..SPLIT)
                .all(|fork| is_majority(self.weigh(members, everyone, |it| it.attested >> fork & 1 == 1))),
            Promise::GoesOn => (if self.may_be_away { 0 } else { everyone }..=everyone)
                .filter(|&present| is_majority(self.weigh(members, present, |_| true)))
                .all(|present| (0..FORKS).any(|fork| self.can_heal(members, present, fork))),
            _ => true,
        }
    }
}
