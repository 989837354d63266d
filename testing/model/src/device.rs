//! Asks the real code what a device would do, by rebuilding the device from its disk.

use std::sync::Arc;

use chain::Chain;
use chain::testing::device;
use custody::testing::{self, MARKET_RATE};
use custody::{Custody, Event};
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use primitives::{BasaltHeight, Now, Sats};
use seal::PreferredPolka;
use signer::Signer;
use vault::{SpendPath, Tier};

use crate::fixture::{Fixture, epoch};
use crate::memo::Memo;
use crate::state::{Basalt, Block, Clock, Disk, Motion, Payout, Set};
use crate::{Bounds, Rule};

/// All that a device sees.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct View {
    pub(crate) disk: Disk,
    pub(crate) basalt: Basalt,
    pub(crate) heaviest: Block,
    /// A polka that it has heard gossip of.
    pub(crate) polka: Option<Motion>,
}

impl View {
    pub(crate) fn of(disk: &Disk, basalt: &Basalt) -> Self {
        Self { disk: disk.clone(), basalt: basalt.clone(), heaviest: Block::A2, polka: None }
    }

    /// That of a device which has had no news from Basalt, and so has the fewest reasons to refuse a vote.
    pub(crate) fn blind(disk: &Disk) -> Self {
        Self::of(disk, &Basalt::default())
    }
}

/// What a coordinator asks of a device.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SignRequest {
    pub(crate) relies_on: Block,
    /// What the device's voter says that it is locked on.
    pub(crate) lock: Option<Block>,
}

/// What a device makes of what it sees.
pub(crate) struct Reading {
    pub(crate) disk: Disk,
    /// The fork that it would mine on.
    pub(crate) best: Block,
    /// The motions that it could vote for, if its lock allowed.
    pub(crate) votes: Vec<Motion>,
}

pub(crate) struct Rules {
    pub(crate) fixture: Fixture,
    without: Option<Rule>,
    readings: Memo<View, Arc<Reading>>,
    signatures: Memo<(View, SignRequest), Option<(Disk, Payout)>>,
}

struct Node {
    signer: Signer,
    chain: Chain,
    custody: Custody,
}

impl Rules {
    pub(crate) fn new(bounds: &Bounds) -> Self {
        let fixture = Fixture::new(bounds.federation);
        Self { fixture, without: bounds.without, readings: Memo::default(), signatures: Memo::default() }
    }

    pub(crate) fn read(&self, view: View) -> Arc<Reading> {
        self.readings.ask(view, |view| {
            let node = self.rebuild(view);
            let motions = Block::ALL.into_iter().flat_map(|block| view.disk.motions(block));
            Arc::new(Reading {
                disk: self.disk_of(&node, view),
                best: self.fixture.newest(&node.chain, node.chain.tip()).expect("it has blocks"),
                votes: motions.filter(|&motion| self.votes_for(&node, motion)).collect(),
            })
        })
    }

    /// The device's disk after it has heard of a seal, unless it refuses that.
    pub(crate) fn learn(&self, disk: &Disk, seal: Motion) -> Option<Disk> {
        let mut disk = disk.clone();
        let unpledged = Disk { pledges: None, ..disk.clone() };
        self.read(View::blind(&unpledged)).votes.contains(&seal).then(|| {
            disk.seals.push(seal);
            self.read(View::blind(&disk)).disk.clone()
        })
    }

    /// The payout that the device signs, and its disk afterwards.
    pub(crate) fn sign(&self, view: View, ask: SignRequest) -> Option<(Disk, Payout)> {
        self.signatures.ask((view, ask), |(view, ask)| {
            let mut node = self.rebuild(view);
            let (payout, terms) = self.terms(&node, view, ask);
            let draft = testing::draft(&node.custody, &node.chain, Terms::Payout(terms)).ok()?;
            let lock =
                ask.lock.filter(|_| self.without != Some(Rule::Lock)).map(|lock| self.fixture.id(lock));
            let is_overridden = self.without == Some(Rule::ParentsChain)
                && testing::validate(&node.custody, &node.chain, lock, &draft.proposal)
                    == Err(Refusal::OffParentsChain);
            let signs = testing::propose(&mut node.custody, &node.chain, lock, draft.proposal.clone());
            (signs || is_overridden).then(|| {
                let first = self
                    .fixture
                    .payouts
                    .ask([&view.basalt.mined[..], &[payout]].concat(), |_| draft.clone().into());
                assert_eq!(first.tx, draft.tx, "the same terms make the same transaction on every device");
                (self.disk_of(&node, view), payout)
            })
        })
    }

    /// Of the two leaves it picks the one that needs fewer devices, whenever that is open.
    fn terms(&self, node: &Node, view: &View, ask: &SignRequest) -> (Payout, PayoutTerms) {
        let from = view.basalt.mined.last().map_or(Set::First, |parent| parent.to);
        let by_emergency = view.basalt.clock >= if from == Set::First { Clock::Late } else { Clock::Later };
        // The baton stays where it is while a withdrawal is overdue.
        let stays = testing::destination(&node.custody, &node.chain) == Some(epoch(Set::First));
        let to = if stays { Set::First } else { view.disk.office() };
        let payout = Payout { relies_on: ask.relies_on, to, by_emergency };
        let tier = if by_emergency { Tier::Emergency } else { Tier::Normal };
        let terms = PayoutTerms {
            relies_on: self.fixture.id(ask.relies_on),
            to: epoch(payout.to),
            spend_path: SpendPath::Script {
                tier,
                members: if by_emergency || from == Set::First { 1 } else { 2 },
            },
            rate: MARKET_RATE,
            fee: Sats::ZERO,
            connector_for: None,
        };
        (payout, terms)
    }

    fn votes_for(&self, Node { chain, custody, .. }: &Node, motion: Motion) -> bool {
        let (seal, must_agree) = (self.fixture.seal(motion), &custody.finality().must_agree(chain));
        let world = seal::World {
            may_seat: &|_| true,
            is_derived: &|_| true,
            chain,
            now: Now::default(),
            ready: true,
            must_agree,
            basalt_height: BasaltHeight::ZERO,
        };
        custody.alarm().is_none()
            && world.allows(seal.block())
            && chain.check_statement(&seal.statement, &seal.attestations).is_ok()
    }

    /// Follows the order of `Replica::heed_basalt`.
    fn rebuild(&self, view: &View) -> Node {
        let (fixture, store) = (&self.fixture, self.fixture.disk(view.heaviest));
        let mut chain = fixture.network.open(store.clone());
        for &seal in &view.disk.seals {
            chain.add_seal(fixture.seal(seal)).expect("it has passed the checks before");
        }
        if let Some(block) = view.disk.sealed {
            chain.settle(fixture.id(block)).expect("it agrees with the seals");
        }
        let signer = Signer::from(vec![device(0)]);
        view.disk.pledges.iter().for_each(|pledges| signer.set_pledges(pledges));
        let mut custody = Custody::open(fixture.network.genesis.clone(), store, signer.clone());
        fixture.basalt(&view.basalt).show(&mut custody, &chain);

        let mut preferred = PreferredPolka::default();
        if let Some(polka) = view.polka.filter(|_| self.without != Some(Rule::FollowLock)) {
            preferred.handle_lock(&fixture.lock(polka), &chain).expect("the polka is genuine");
        }
        chain.prefer(preferred.block_to_prefer(
            custody.finality().preferred(),
            custody.basalt().height().unwrap_or_default(),
            &chain,
        ));
        _ = custody.finality().settled().map(|block| chain.settle(block));
        testing::tell(&mut custody, &chain, None, Event::Tick);
        Node { signer, chain, custody }
    }

    fn disk_of(&self, node: &Node, view: &View) -> Disk {
        let is_empty_list = |bytes: &Vec<u8>| bytes.iter().all(|&byte| byte == 0);
        let pledges = Some(node.signer.encoded_pledges()).filter(|bytes| !is_empty_list(bytes));
        Disk {
            seals: view.disk.seals.clone(),
            sealed: self.fixture.newest(&node.chain, node.chain.sealed()),
            pledges: pledges.filter(|_| self.without != Some(Rule::Pledge)),
        }
    }
}
