//! When a replica has heard of the payments that its peers know, and what their lists can cost it. It reads a scripted Basalt.

use bitcoin::OutPoint;
use chain::testing::Setup;
use cosign::basalt::Request;
use cosign::testing::{ScriptedBasalt, transaction};
use cosign::{Announcement, Deposit, Sighting};

use super::*;
use crate::timeouts::TICK;
use crate::wire::MAX_SIGHTINGS;

const THIRD_PEER: PeerId = PeerId([3; 32]);

/// A node with an empty disk, which has read a Basalt on which two batches of payments lie at an address.
struct Wiped {
    harness: Harness,
    basalt: ScriptedBasalt,
    payments: Vec<Sighting>,
    /// The requests that wait for a block.
    polls: Vec<Request>,
    lookups: usize,
}

impl Wiped {
    fn new() -> Self {
        let mut genesis = Setup::default().genesis();
        let mut basalt = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
        let vault = vault::testing::derived(&genesis.first_signers().unwrap());
        let (account, amount, max_fee) = (account(1).key(), Sats(1_000), Sats(0));
        let tx = transaction(
            vec![],
            vec![vault.deposit_address(account, max_fee).output(amount); 2 * MAX_SIGHTINGS],
        );
        let sighting = |vout| {
            let deposit = Deposit { outpoint: OutPoint::new(tx.txid, vout as u32), amount, account, max_fee };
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
        let mut node = Self { harness, basalt, payments, polls: Vec::new(), lookups: 0 };
        node.run(Millis(8_000));
        assert!(node.harness.replica.custody().follows_basalt(node.harness.now));
        node
    }

    /// Returns the batches that it has sent.
    fn tick(&mut self) -> Vec<(PeerId, u64, Vec<Sighting>, Progress)> {
        let Self { harness, basalt, polls, lookups, .. } = self;
        harness.now = harness.now + TICK;
        for peer in [PEER, OTHER_PEER] {
            let bytes = Direct::Status(harness.status()).encode();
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
        let batches = sent(&actions).into_iter().filter_map(|(to, message)| match message {
            Direct::Payments(Payments::Seen { number, sightings, progress }) => {
                Some((to[0], number, sightings, progress))
            }
            _ => None,
        });
        batches.collect()
    }

    fn run(&mut self, span: Millis) {
        (0..span.0 / TICK.0).for_each(|_| _ = self.tick());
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

    fn would_deny(&self) -> bool {
        self.harness.replica.has_heard_of_payments()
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

/// The stranger can relay blocks, seals and the devices' words, so nothing else shows the node that it is cut off.
#[test]
#[should_panic(expected = "it would deny payments")]
fn a_node_that_hears_only_from_a_stranger_denies_no_payment() {
    let mut node = Wiped::new();
    node.tell(PEER, vec![], Progress::All);
    node.run(Millis(60_000));
    assert!(node.has_all() || !node.would_deny(), "it would deny payments");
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
