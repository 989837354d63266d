//! When a replica has heard of the payments that its peers know, and what their lists can cost it. It reads a scripted Basalt.

use std::slice::SliceIndex;

use bitcoin::OutPoint;
use chain::testing::Setup;
use cosign::basalt::{Reply, Request};
use cosign::testing::{ScriptedBasalt, transaction};
use cosign::{Announcement, Deposit, Sighting};

use super::*;
use crate::Ticket;
use crate::timeouts::{INVENTORY_INTERVAL, INVENTORY_LEASE, INVENTORY_MAX_AGE, TICK};
use crate::wire::{Inventory, MAX_SIGHTINGS, Output};

const THIRD_PEER: PeerId = PeerId([3; 32]);

/// A node with an empty disk, which has read a Basalt on which two batches of payments lie at an address.
struct Wiped {
    harness: Harness,
    basalt: ScriptedBasalt,
    payments: Vec<Sighting>,
    /// The requests that wait for a block.
    polls: Vec<Request>,
    lookups: usize,
    /// What the eight devices of each roll call name. [`PEER`] brings their words.
    inventories: [Digest; 8],
    pages: BTreeMap<Digest, Arc<Page>>,
    /// The peer that hands out those pages.
    has_pages: PeerId,
}

impl Wiped {
    /// No device knows the payments, so only the peers' lists can show them.
    fn new() -> Self {
        Self::with(|_| {})
    }

    /// All devices know them.
    fn behind_the_devices() -> Self {
        Self::with(|node| node.inventories = [node.inventory(..); 8])
    }

    fn with(prepare: impl FnOnce(&mut Self)) -> Self {
        Self::with_batches(2, prepare)
    }

    fn with_batches(batches: usize, prepare: impl FnOnce(&mut Self)) -> Self {
        let mut genesis = Setup::default().genesis();
        let mut basalt = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
        let vault = vault::testing::derived(&genesis.first_signers().unwrap());
        let (account, amount, max_fee) = (account(1).key(), Sats(1_000), Sats(0));
        let tx = transaction(
            vec![],
            vec![vault.deposit_address(account, max_fee).output(amount); batches * MAX_SIGHTINGS],
        );
        let sighting = |vout| {
            let deposit = Deposit {
                outpoint: OutPoint::new(tx.txid, vout as u32),
                amount,
                account,
                max_fee,
                customer: None,
            };
            let announcement = Announcement { epoch: Epoch::ZERO, deposit };
            Sighting { announcement, tree: (&vault).into(), spent: None }
        };
        let payments = Vec::from_iter((0..tx.outputs.len()).map(sighting));
        basalt.mine(vec![tx]);

        let mut harness = Harness::on(Network::with(genesis), vec![]);
        // The harness has dropped the first request.
        let height = BasaltHeight::ZERO;
        let first = basalt.serve(&Request::Block { height, parent: None }).unwrap();
        harness.replica.handle(Event::Basalt(first), harness.now);
        let (polls, inventories, pages) = (Vec::new(), [Page::NONE; 8], BTreeMap::new());
        let mut node =
            Self { harness, basalt, payments, polls, lookups: 0, inventories, pages, has_pages: PEER };
        prepare(&mut node);
        node.run(Millis(8_000));
        assert!(node.harness.replica.custody().follows_basalt(node.harness.now));
        node
    }

    /// Returns the batches that it has sent.
    fn tick(&mut self) -> Vec<(PeerId, u64, Vec<Sighting>, Progress)> {
        let Self { harness, basalt, polls, lookups, .. } = self;
        harness.now = harness.now + TICK;
        for peer in [PEER, OTHER_PEER] {
            let bytes = Direct::Status(Status { has_lease: peer == PEER, ..harness.status() }).encode();
            harness.replica.handle(Event::Direct { from: peer, bytes }, harness.now);
        }
        for request in std::mem::take(polls) {
            let tip = basalt.blocks.last().unwrap().hash;
            let reply = basalt.serve(&request);
            let reply =
                reply.unwrap_or(cosign::basalt::Reply::Block(cosign::basalt::Fetched::NoneYet { tip }));
            harness.replica.handle(Event::Basalt(reply), harness.now);
        }
        let actions = harness.replica.flush(harness.now).unwrap();
        for action in &actions {
            if let Action::Basalt(request) = action {
                *lookups += usize::from(matches!(request, Request::Unspent(_)));
                polls.push(request.clone());
            }
        }
        sent(&actions).into_iter().for_each(|(to, message)| self.answer(&to, &message));
        let batches = sent(&actions).into_iter().filter_map(|(to, message)| match message {
            Direct::Payments(Payments::Seen { number, sightings, progress }) => {
                Some((to[0], number, sightings, progress))
            }
            _ => None,
        });
        batches.collect()
    }

    fn answer(&mut self, to: &[PeerId], message: &Direct) {
        let (from, answer) = match *message {
            Direct::RollCall(RollCall::Ask(challenge)) => {
                let words = (0..).zip(self.inventories).map(|(seat, inventory)| {
                    let word = word(&self.harness, (seat, seat.into()), challenge, 0);
                    signed(&self.harness, seat.into(), challenge, Word { inventory: Some(inventory), ..word })
                });
                (PEER, Direct::RollCall(RollCall::Answer { challenge, path: vec![], words: words.collect() }))
            }
            Direct::Inventory(Inventory::Get(digest)) if to == [self.has_pages] => {
                let Some(page) = self.pages.get(&digest) else { return };
                (self.has_pages, Direct::Inventory(Inventory::Page(page.clone())))
            }
            _ => return,
        };
        self.harness.replica.handle(Event::Direct { from, bytes: answer.encode() }, self.harness.now);
    }

    /// An inventory of these payments, with a page for each hundred.
    fn inventory(&mut self, payments: impl SliceIndex<[Sighting], Output = [Sighting]>) -> Digest {
        let outputs = self.payments[payments].iter().map(|it| Output(it.announcement.deposit.outpoint));
        Vec::from_iter(outputs).chunks(100).fold(Page::NONE, |earlier, outputs| self.page(earlier, outputs))
    }

    fn page(&mut self, earlier: Digest, outputs: &[Output]) -> Digest {
        let page = Arc::new(Page { earlier, outputs: outputs.into() });
        self.pages.insert(page.digest(), page.clone());
        page.digest()
    }

    fn run(&mut self, span: Millis) {
        (0..span.0 / TICK.0).for_each(|_| _ = self.tick());
    }

    fn take_lookup(&mut self) -> Option<Request> {
        self.polls.extract_if(.., |it| matches!(it, Request::Unspent(_))).next()
    }

    fn receive(&mut self, from: PeerId, message: Payments) {
        let bytes = Direct::Payments(message).encode();
        self.harness.replica.handle(Event::Direct { from, bytes }, self.harness.now);
    }

    fn tell(&mut self, from: PeerId, sightings: Vec<Sighting>, progress: Progress) {
        self.receive(from, Payments::Seen { number: 1, sightings, progress });
    }

    fn batch(&self, number: usize) -> Vec<Sighting> {
        self.payments.chunks(MAX_SIGHTINGS).nth(number).unwrap().into()
    }

    fn lie(&mut self, from: PeerId) {
        let mut lie = self.payments[0];
        lie.announcement.deposit.outpoint.vout = u32::MAX;
        self.tell(from, vec![lie], Progress::Some);
    }

    fn has_all(&self) -> bool {
        self.payments.iter().all(|it| self.harness.replica.custody().has_seen(it))
    }

    /// How many payments it would tell a client of.
    fn reported(&self) -> usize {
        let replica = &self.harness.replica;
        let known = self.payments.iter().filter(|it| replica.custody().has_seen(it));
        known.filter(|it| replica.may_report_payment(it.announcement.deposit.outpoint)).count()
    }

    fn would_deny(&self) -> bool {
        self.harness.replica.has_heard_of_payments()
    }

    fn ask(&mut self) -> Ticket {
        self.harness.replica.call_roll(self.harness.now)
    }

    fn would_deny_to(&self, question: Ticket) -> bool {
        self.would_deny() && self.harness.replica.confirmed_for_payments() >= question
    }

    /// Asks, and waits for longer than any client would.
    #[track_caller]
    fn assert_denies_nothing(&mut self) -> Ticket {
        let question = self.ask();
        for _ in 0..10_000 / TICK.0 {
            self.tick();
            assert!(!self.would_deny_to(question), "it would deny payments");
        }
        assert!(self.harness.replica.confirmed() >= question);
        question
    }

    fn learn_all(&mut self) {
        for (number, progress) in [(0, Progress::Some), (1, Progress::All)] {
            self.tell(PEER, self.batch(number), progress);
            self.run(Millis(500));
        }
        assert!(self.has_all() && self.would_deny());
    }
}

fn a_liar_hides_nothing_that_an_honest_peer_is_sending(mut node: Wiped) {
    node.tell(PEER, node.batch(0), Progress::Some);
    node.tell(OTHER_PEER, vec![], Progress::All);
    node.run(Millis(1_000));
    assert!(!node.would_deny());

    node.tell(PEER, node.batch(1), Progress::All);
    node.run(Millis(1_000));
    assert!(node.has_all() && node.would_deny());
}

#[test]
fn a_stranger_with_an_empty_list_hides_no_payment_that_another_peer_is_sending() {
    a_liar_hides_nothing_that_an_honest_peer_is_sending(Wiped::new());
}

#[test]
fn nor_does_a_listed_peer() {
    let mut node = Wiped::new();
    for peer in [PEER, OTHER_PEER] {
        node.harness.replica.handle(Event::Listed(peer), node.harness.now);
    }
    a_liar_hides_nothing_that_an_honest_peer_is_sending(node);
}

/// The stranger can relay blocks, seals and the devices' words, so only their inventories show the node that it is cut off.
#[test]
fn a_node_that_hears_only_from_a_stranger_denies_no_payment() {
    let mut node = Wiped::behind_the_devices();
    node.tell(PEER, vec![], Progress::All);
    node.run(Millis(60_000));
    assert!(node.has_all() || !node.would_deny(), "it would deny payments");
}

#[test]
fn nor_does_it_if_that_peer_is_listed_and_hides_one_payment_and_three_devices_name_none() {
    for hidden in [0, 2 * MAX_SIGHTINGS - 1] {
        let mut node = Wiped::with(|node| {
            let honest = node.inventory(..);
            node.inventories[3..].fill(honest);
        });
        node.harness.replica.handle(Event::Listed(PEER), node.harness.now);
        for number in 0..2 {
            let batch = node.batch(number).into_iter().filter(|it| *it != node.payments[hidden]).collect();
            node.tell(PEER, batch, Progress::All);
            node.run(Millis(30_000));
            assert!(!node.would_deny(), "it would deny payments");
        }
        node.tell(PEER, vec![node.payments[hidden]], Progress::All);
        node.run(Millis(1_000));
        assert!(node.has_all() && node.would_deny());
    }
}

#[test]
fn a_stranger_hides_nothing_by_keeping_pages_back_and_another_peer_can_bring_them() {
    let mut node =
        Wiped::with(|node| (node.inventories, node.has_pages) = ([node.inventory(..); 8], THIRD_PEER));
    node.tell(PEER, vec![], Progress::All);
    node.run(Millis(10_000));
    assert!(!node.would_deny(), "it would deny payments");

    node.harness.replica.handle(Event::Connected(THIRD_PEER), node.harness.now);
    node.run(Millis(10_000));
    node.learn_all();
}

#[test]
fn a_running_node_stops_denying_soon_after_a_stranger_has_begun_to_hide_payments() {
    let mut node = Wiped::new();
    node.tell(PEER, vec![], Progress::All);
    assert!(node.would_deny());

    node.inventories = [node.inventory(..); 8];
    node.run(INVENTORY_MAX_AGE);
    assert!(!node.would_deny(), "it would deny payments");
}

/// It has answered a question, and then its only peer begins to hide payments. The first `liars` devices go on naming none.
fn with_hidden_payments(liars: usize) -> Wiped {
    let mut node = Wiped::new();
    node.tell(PEER, vec![], Progress::All);
    let question = node.ask();
    node.run(Millis(500));
    assert!(node.would_deny_to(question));

    let honest = node.inventory(..);
    node.inventories[liars..].fill(honest);
    node
}

#[test]
fn a_running_node_denies_no_payment_that_the_devices_have_just_named() {
    for liars in [0, 3] {
        let mut node = with_hidden_payments(liars);
        let question = node.assert_denies_nothing();
        node.learn_all();
        assert!(node.would_deny_to(question));
    }
}

/// The node gets eight words, of which four name what it has and four name what no peer gives it. It gets just that from four liars who
/// make up payments, and must then answer, as the tests of a stream demand. So no rule passes those tests and this one.
#[test]
#[should_panic(expected = "it would deny payments")]
fn nor_does_it_if_four_devices_help_its_peers_to_hide_them() {
    with_hidden_payments(4).assert_denies_nothing();
}

/// One node has the payments, and the only peer of another hides them. After ten seconds the devices that the first one hears name them. Those
/// that the second one hears do so `lag` later.
fn no_node_denies_what_another_has_reported(lag: Millis) {
    let (mut first, mut second) = (Wiped::new(), Wiped::new());
    first.learn_all();
    second.tell(PEER, vec![], Progress::All);
    let mut later_questions = Vec::new();
    for time in (0..30_000).step_by(TICK.0 as usize).map(Millis) {
        if time == Millis(10_000) {
            first.inventories = [first.inventory(..); 8];
        }
        if time == Millis(10_000) + lag {
            second.inventories = [second.inventory(..); 8];
        }
        first.ask();
        first.tick();
        if first.reported() > 0 {
            later_questions.push(second.ask());
        }
        second.tick();
        assert!(!later_questions.iter().any(|&it| second.would_deny_to(it)), "it would deny payments");
    }
    assert_eq!(first.reported(), first.payments.len());
}

/// The last devices get the payments behind a short backlog, just after they have changed their inventories.
#[test]
fn a_node_denies_no_payment_that_the_devices_have_yet_to_name() {
    no_node_denies_what_another_has_reported(Millis(2_000) + INVENTORY_INTERVAL);
}

/// A device that is further behind names no inventory by then. The simulation shows that, since it takes real devices.
#[test]
fn nor_does_it_if_they_name_their_old_inventories_until_those_expire() {
    no_node_denies_what_another_has_reported(INVENTORY_LEASE);
}

#[test]
fn three_devices_cannot_have_a_payment_reported_and_four_cannot_hold_it_back() {
    let mut node = Wiped::new();
    node.learn_all();
    let all = node.inventory(..);
    node.inventories[..3].fill(all);
    node.run(Millis(60_000));
    assert_eq!(node.reported(), 0);

    node.inventories[3] = all;
    node.inventories[6..].fill(Digest([7; 32]));
    node.run(Millis(15_000));
    assert_eq!(node.reported(), node.payments.len());
}

/// The others fill more pages than one step searches.
#[test]
fn a_payment_that_the_devices_never_name_holds_up_no_other() {
    let mut node = Wiped::with_batches(6, |_| {});
    for number in 0..6 {
        node.tell(PEER, node.batch(number), Progress::All);
        node.run(Millis(500));
    }
    node.inventories = [node.inventory(1..); 8];
    node.run(Millis(20_000));

    assert!(!node.harness.replica.may_report_payment(node.payments[0].announcement.deposit.outpoint));
    assert_eq!(node.reported(), node.payments.len() - 1);
}

#[test]
fn a_payment_that_is_announced_again_does_not_wait_again() {
    let mut node = Wiped::behind_the_devices();
    node.learn_all();
    node.run(Millis(15_000));

    let tip = node.basalt.blocks.last().unwrap().hash;
    assert!(node.harness.replica.track_deposit(node.payments[0].announcement, 1, tip));
    node.tell(OTHER_PEER, node.batch(0), Progress::All);
    for _ in 0..10 {
        assert_eq!(node.reported(), node.payments.len());
        node.tick();
    }
}

/// The node is always two payments behind the honest devices, and four liars name a page that nobody has.
#[test]
fn a_question_waits_only_for_the_payments_that_were_named_when_it_came() {
    let mut node = Wiped::new();
    let mut questions = Vec::new();
    for known in 1..100 {
        let honest = node.inventory(..known + 2);
        node.inventories[..4].fill(Digest([known as u8; 32]));
        node.inventories[4..].fill(honest);
        questions.push(node.ask());
        node.tell(PEER, vec![node.payments[known - 1]], Progress::All);
        node.run(Millis(500));

        let answered = questions.iter().filter(|&&it| node.would_deny_to(it)).count();
        assert!(answered <= known.saturating_sub(2), "it would deny payments");
        assert!(answered + 4 >= known, "it has answered {answered} of {known} questions");
    }
}

/// The node gets each payment a second after the devices, which by then have two more. In every roll call four liars name something new:
/// a page that nobody has, a payment that does not exist, or one more page of a long chain.
#[test]
fn neither_four_lying_devices_nor_a_stream_of_payments_keeps_a_node_from_answering() {
    let mut node = Wiped::with(|node| node.inventories = [node.inventory(..2); 8]);
    let real = Output(node.payments[0].announcement.deposit.outpoint);
    let mut long = Page::NONE;
    for known in 1..node.payments.len() - 2 {
        let honest = node.inventory(..known + 2);
        let made_up = [Output(OutPoint { vout: known as u32, ..OutPoint::null() })];
        long = node.page(long, &[real]);
        let lies =
            [Digest([known as u8; 32]), node.page(Page::NONE, &made_up), node.page(honest, &made_up), long];
        node.inventories[..4].copy_from_slice(&lies);
        node.inventories[4..].fill(honest);

        node.tell(PEER, vec![node.payments[known - 1]], Progress::All);
        node.run(Millis(500));
        assert!(known < 20 || node.would_deny(), "it is not ready after {known} payments");
    }
}

/// It was cut off for a moment, and read the block before it got the address.
#[test]
fn a_node_that_had_caught_up_does_not_deny_a_payment_that_it_has_yet_to_check() {
    let mut node = Wiped::new();
    let txid = node.payments[0].announcement.deposit.outpoint.txid;
    node.tell(PEER, vec![], Progress::All);
    assert!(node.harness.replica.may_deny_deposit(txid));

    node.tell(PEER, node.batch(0), Progress::All);
    while !node.harness.replica.custody().has_seen(&node.payments[0]) {
        assert!(!node.harness.replica.may_deny_deposit(txid));
        node.tick();
    }
}

/// A stranger tells a node that had caught up of a batch, and for five seconds Basalt answers each lookup with `reply`.
fn denies_nothing_while_basalt_answers(reply: fn(&Wiped, &Request) -> Reply) {
    let mut node = Wiped::new();
    let Deposit { outpoint, account, .. } = node.payments[0].announcement.deposit;
    node.tell(PEER, vec![], Progress::All);
    node.run(Millis(500));
    assert!(node.harness.replica.may_list_deposits(account));

    node.tell(PEER, node.batch(0), Progress::All);
    let mut has_failed = false;
    for _ in 0..5_000 / TICK.0 {
        node.tick();
        if let Some(lookup) = node.take_lookup() {
            node.harness.replica.handle(Event::Basalt(reply(&node, &lookup)), node.harness.now);
            has_failed = true;
        }
        assert!(!node.harness.replica.may_deny_deposit(outpoint.txid));
        assert!(!has_failed || !node.harness.replica.may_list_deposits(account));
    }
    node.run(Millis(1_000));
    assert!(node.harness.replica.custody().has_seen(&node.payments[0]));
    assert!(node.harness.replica.may_list_deposits(account));
}

#[test]
fn a_failed_lookup_refutes_no_payment() {
    denies_nothing_while_basalt_answers(|_, _| Reply::Unanswered);
}

#[test]
fn nor_does_one_that_is_as_of_another_block() {
    denies_nothing_while_basalt_answers(|node, lookup| {
        let Some(Reply::Unspent(unspent)) = node.basalt.serve(lookup) else { unreachable!() };
        Reply::Unspent(unspent.into_iter().map(|(utxo, _)| (utxo, node.basalt.blocks[0].hash)).collect())
    });
}

#[test]
fn an_accounts_list_waits_for_the_check_of_a_listed_peers_batch_unless_one_has_just_lied() {
    let mut node = Wiped::new();
    let account = node.payments[0].announcement.deposit.account;
    node.harness.replica.handle(Event::Listed(PEER), node.harness.now);
    node.tell(PEER, vec![], Progress::All);
    node.run(Millis(500));

    node.tell(PEER, node.batch(0), Progress::All);
    while !node.harness.replica.custody().has_seen(&node.payments[0]) {
        assert!(!node.harness.replica.may_list_deposits(account));
        node.tick();
    }
    node.run(Millis(500));

    node.lie(PEER);
    node.run(Millis(500));
    node.lie(PEER);
    assert!(node.harness.replica.may_list_deposits(account));
}

/// The peer's Basalt server is a block ahead, and the peer does not send its batch again.
#[test]
fn a_batch_that_came_a_block_too_early_is_checked_again_before_its_payment_is_denied() {
    let mut node = Wiped::new();
    node.tell(PEER, vec![], Progress::All);
    let mut early = node.payments[0];
    let tx = transaction(vec![], vec![node.basalt.blocks.last().unwrap().transactions[0].outputs[0].clone()]);
    let txid = tx.txid;
    early.announcement.deposit.outpoint = OutPoint::new(txid, 0);
    node.tell(PEER, vec![early], Progress::All);
    node.run(Millis(2_000));
    assert_eq!(node.lookups, 1);
    assert!(node.harness.replica.may_deny_deposit(txid));

    node.basalt.mine(vec![tx]);
    let tip = node.basalt.blocks.last().map(|block| block.hash);
    for _ in 0..2_000 / TICK.0 {
        node.tick();
        let (replica, custody) = (&node.harness.replica, node.harness.replica.custody());
        let denies = replica.may_deny_deposit(txid) && !custody.has_seen(&early);
        assert!(
            !(denies && custody.basalt_block() == tip),
            "it would deny a payment in a block that it has read"
        );
    }
    assert!(node.harness.replica.custody().has_seen(&early));
}

/// Until the check ends, the batch looks like a lie, and waiting for those would let any stranger withhold any account's list. But once
/// another node has reported its payments, the devices name them. The lookup hangs for as long as the test looks.
#[test]
fn an_accounts_list_waits_for_the_check_of_a_strangers_batch() {
    let (mut stranger, mut node) = (Wiped::new(), Wiped::new());
    let account = node.payments[0].announcement.deposit.account;
    stranger.learn_all();
    node.tell(PEER, vec![], Progress::All);
    node.run(Millis(500));

    node.tell(PEER, node.batch(0), Progress::All);
    let (mut lookups, mut later_questions) = (Vec::new(), Vec::new());
    let would_list = |node: &Wiped, question| {
        node.harness.replica.may_list_deposits(account) && node.would_deny_to(question)
    };
    for step in 0..200 {
        if step == 50 {
            for it in [&mut stranger, &mut node] {
                it.inventories = [it.inventory(..MAX_SIGHTINGS); 8];
            }
        }
        stranger.tick();
        if stranger.reported() > 0 {
            later_questions.push(node.ask());
        }
        node.tick();
        lookups.extend(node.take_lookup());
        assert!(!later_questions.iter().any(|&it| would_list(&node, it)), "it would leave out a payment");
    }

    node.polls.extend(lookups);
    node.run(Millis(500));
    assert!(node.harness.replica.custody().has_seen(&node.payments[0]));
    assert!(would_list(&node, later_questions[0]));
}

#[test]
fn a_stranger_that_never_ends_its_list_keeps_a_node_waiting_only_for_a_while() {
    let mut node = Wiped::new();
    node.learn_all();
    for _ in 0..50 {
        node.lie(OTHER_PEER);
        node.run(Millis(1_000));
    }
    assert!(node.would_deny());
}

/// Basalt takes 400 ms for a lookup, so the first liar's pause is over before the fourth has been found out.
#[test]
fn so_do_four_listed_peers_that_take_turns_to_lie() {
    let mut node = Wiped::new();
    node.harness.replica.handle(Event::Listed(PEER), node.harness.now);
    node.learn_all();
    let liars = [10, 11, 12, 13].map(|it| PeerId([it; 32]));
    for event in liars.into_iter().flat_map(|liar| [Event::Connected(liar), Event::Listed(liar)]) {
        node.harness.replica.handle(event, node.harness.now);
    }
    let end = node.harness.now.steady + Millis(300_000);
    while node.harness.now.steady < end {
        liars.into_iter().for_each(|liar| node.lie(liar));
        node.tick();
        let lookups = Vec::from_iter(node.polls.extract_if(.., |it| matches!(it, Request::Unspent(_))));
        if !lookups.is_empty() {
            node.run(Millis(300));
        }
        node.polls.extend(lookups);
    }
    assert!(node.harness.replica.custody().follows_basalt(node.harness.now));
    assert!(node.would_deny(), "it is still waiting after five minutes");
}

/// For two minutes, four listed peers and a stranger lie on ever new connections, and a lookup takes 1.2 s. `PEER` sends its list meanwhile.
fn is_heard_among_liars(is_listed: bool) {
    let mut node = Wiped::new();
    if is_listed {
        node.harness.replica.handle(Event::Listed(PEER), node.harness.now);
    }
    node.harness.replica.handle(Event::Listed(OTHER_PEER), node.harness.now);
    node.tell(OTHER_PEER, vec![], Progress::All);
    let mut batches = vec![(node.batch(1), Progress::All), (node.batch(0), Progress::Some)];
    let end = node.harness.now.steady + Millis(120_000);
    while node.harness.now.steady < end {
        for name in 10..15 {
            let liar = PeerId([name; 32]);
            node.harness.replica.handle(Event::Connected(liar), node.harness.now);
            if name > 10 {
                node.harness.replica.handle(Event::Listed(liar), node.harness.now);
            }
            node.lie(liar);
        }
        batches.pop_if(|(batch, _)| node.harness.replica.custody().has_seen(&batch[0]));
        if let Some((batch, progress)) = batches.last().cloned() {
            node.tell(PEER, batch, progress);
        }
        node.tick();
        let lookups = Vec::from_iter(node.polls.extract_if(.., |it| matches!(it, Request::Unspent(_))));
        if !lookups.is_empty() {
            node.run(Millis(1_100));
        }
        node.polls.extend(lookups);
        assert!(node.has_all() || !node.would_deny(), "it would deny payments");
    }
    assert!(node.would_deny(), "it is still waiting");
}

#[test]
fn liars_that_reconnect_neither_prolong_the_wait_nor_use_it_up_before_an_honest_list_is_read() {
    [true, false].into_iter().for_each(is_heard_among_liars);
}

#[test]
fn a_node_that_has_just_caught_up_tells_a_peer_so_only_with_the_last_of_its_payments() {
    let mut node = Wiped::new();
    node.harness.replica.handle(Event::Connected(THIRD_PEER), node.harness.now);
    let next_batch = |node: &mut Wiped| {
        let mut batches = (0..100).flat_map(|_| node.tick());
        batches.find(|it| it.0 == THIRD_PEER).map(|(_, number, batch, progress)| (number, batch, progress))
    };
    let (number, _, progress) = next_batch(&mut node).unwrap();
    assert_eq!(progress, Progress::AllOfMine);
    node.receive(THIRD_PEER, Payments::Checked { number });
    node.learn_all();

    let mut told = 0;
    loop {
        let (number, batch, progress) = next_batch(&mut node).unwrap();
        node.receive(THIRD_PEER, Payments::Checked { number });
        told += batch.len();
        if progress == Progress::All {
            break assert_eq!(told, node.payments.len());
        }
    }
}

/// A peer had been told all, and then a burst of dust came. Any payment may be at the end of it.
#[test]
fn a_node_takes_that_back_while_a_long_backlog_waits_for_the_peer() {
    let mut node = Wiped::with_batches(12, |_| {});
    node.tell(PEER, vec![], Progress::All);
    node.harness.replica.handle(Event::Connected(THIRD_PEER), node.harness.now);
    let pass_on = |node: &mut Wiped| {
        let mut batches = (0..100).flat_map(|_| node.tick());
        let (_, number, _, progress) = batches.find(|it| it.0 == THIRD_PEER).unwrap();
        node.receive(THIRD_PEER, Payments::Checked { number });
        progress
    };
    assert_eq!(pass_on(&mut node), Progress::All);
    for number in 0..12 {
        node.tell(PEER, node.batch(number), Progress::All);
        node.run(Millis(500));
    }
    assert!(node.has_all());

    let told = [(); 12].map(|()| pass_on(&mut node));
    assert_eq!((&told[..11], told[11]), ([Progress::Some; 11].as_slice(), Progress::All));
}

/// Its other peers have nothing to tell, and it has long stopped waiting for lists.
#[test]
fn a_running_node_denies_nothing_while_a_listed_peer_brings_new_payments_and_has_more() {
    let mut node = Wiped::with_batches(4, |_| {});
    let account = account(2).key();
    for peer in [PEER, OTHER_PEER] {
        node.harness.replica.handle(Event::Listed(peer), node.harness.now);
        node.tell(peer, vec![], Progress::All);
    }
    node.run(Millis(60_000));
    for number in 0..4 {
        node.tell(OTHER_PEER, node.batch(number), Progress::Some);
        node.run(Millis(1_000));
        assert!(!node.harness.replica.may_list_deposits(account), "it would deny payments");
    }

    // Old payments buy a liar no time.
    for _ in 0..4 {
        node.tell(OTHER_PEER, node.batch(0), Progress::Some);
        node.run(Millis(1_000));
    }
    assert!(node.harness.replica.may_list_deposits(account));
}

#[test]
fn false_batches_take_one_lookup_a_second_from_all_strangers_and_one_from_each_listed_peer() {
    for is_listed in [false, true] {
        let mut node = Wiped::new();
        let liars = if is_listed { vec![PEER] } else { vec![PEER, OTHER_PEER] };
        if is_listed {
            node.harness.replica.handle(Event::Listed(PEER), node.harness.now);
        }
        for _ in 0..50 {
            liars.iter().for_each(|&liar| node.lie(liar));
            node.tick();
        }
        assert!((1..=5).contains(&node.lookups), "{} lookups", node.lookups);
    }
}

#[test]
fn false_batches_do_not_hold_up_a_stranger_whose_last_batch_was_true() {
    let mut node = Wiped::new();
    node.tell(PEER, node.batch(0), Progress::Some);
    node.run(Millis(500));
    for liar in (10..20).map(|it| PeerId([it; 32])) {
        node.harness.replica.handle(Event::Connected(liar), node.harness.now);
        node.lie(liar);
    }
    node.tick();
    node.tell(PEER, node.batch(1), Progress::All);
    node.run(Millis(1_000));
    assert!(node.has_all());
}

/// A device has hundreds, and they all connect when it starts.
#[test]
fn many_new_peers_get_their_first_batches_a_few_at_a_time() {
    let mut node = Wiped::new();
    node.learn_all();
    let mut waiting = Vec::from_iter((10..250).map(|it| PeerId([it; 32])));
    waiting.iter().for_each(|&peer| node.harness.replica.handle(Event::Connected(peer), node.harness.now));
    for _ in 0..40 {
        let batches = node.tick();
        assert!(batches.len() <= 8, "{} batches in one step", batches.len());
        waiting.retain(|peer| batches.iter().all(|it| it.0 != *peer));
    }
    assert_eq!(waiting, []);
}
