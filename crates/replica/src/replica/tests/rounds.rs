//! How a busy node passes requests on: in rounds of gossip, and by express.

use super::*;
use crate::timeouts::{EXPRESS_INTERVAL, REQUEST_ROUND};

fn batch(harness: &Harness, requests: &[Request]) -> Gossip {
    Gossip::Requests { salt: harness.status().timestamp, requests: requests.to_vec() }
}

/// Gossips single requests until the replica holds one back, and returns that.
fn make_busy(harness: &mut Harness) -> Request {
    let requests = Vec::from_iter((0..100).map(|nonce| harness.network.withdrawal(0, nonce, Sats(1_000))));
    let held =
        requests.iter().position(|it| harness.gossip(batch(harness, std::slice::from_ref(it))) == IGNORE);
    assert!(held > Some(1));
    requests[held.unwrap()].clone()
}

fn wait(harness: &mut Harness, time: Millis) -> Vec<Action> {
    harness.now = harness.now + time;
    harness.replica.flush(harness.now).unwrap()
}

fn published(actions: &[Action]) -> Vec<Vec<Request>> {
    let of = |action: &Action| {
        let Action::Publish(bytes) = action else { return None };
        let Gossip::Requests { requests, .. } = Gossip::decode(bytes).unwrap() else { return None };
        Some(requests)
    };
    actions.iter().filter_map(of).collect()
}

fn expressed(actions: &[Action]) -> Vec<(Vec<PeerId>, Vec<Request>)> {
    let of =
        |(to, message)| if let Direct::Requests(requests) = message { Some((to, requests)) } else { None };
    sent(actions).into_iter().filter_map(of).collect()
}

/// A client submits its account's first request. Returns where that goes by express.
fn express_route(harness: &mut Harness, client: usize) -> Vec<PeerId> {
    harness.replica.submit(harness.network.withdrawal(client, 0, Sats(1_000))).unwrap();
    expressed(&wait(harness, EXPRESS_INTERVAL)).into_iter().flat_map(|(to, _)| to).collect()
}

fn in_seat(harness: &Harness, seat: u8) -> Vec<PeerId> {
    harness.replica.cx.peers.ids_where(|_, peer| peer.device == Some(seat))
}

#[test]
fn a_busy_node_gossips_one_batch_a_round_and_leaves_out_what_a_block_has_recorded() {
    let mut harness = Harness::new(vec![]);
    let held = make_busy(&mut harness);
    let [recorded, later] = [1, 2].map(|client| harness.network.withdrawal(client, 0, Sats(1_000)));
    assert_eq!(harness.gossip(batch(&harness, &[recorded.clone(), later.clone()])), IGNORE);
    let body = Body { requests: vec![recorded], ..Body::default() };
    harness.feed(vec![harness.network.block(&harness.theirs.tip_header(), 0, body)]);

    assert!(published(&wait(&mut harness, REQUEST_ROUND.since(Millis(1)))).is_empty());
    assert_eq!(harness.replica.next_wake(), harness.now.steady + Millis(1));
    assert_eq!(published(&wait(&mut harness, Millis(1))), [[held, later]]);
}

#[test]
fn a_full_batch_does_not_wait_for_its_round() {
    let mut harness = Harness::new(vec![]);
    make_busy(&mut harness);
    let list =
        |client| Vec::from_iter((0..60).map(|nonce| harness.network.withdrawal(client, nonce, Sats(1_000))));
    let (theirs, ours) = (list(1), list(2));

    assert_eq!(harness.gossip(batch(&harness, &theirs)), ACCEPT);
    ours.into_iter().for_each(|request| _ = harness.replica.submit(request).unwrap());
    assert_eq!(published(&wait(&mut harness, Millis::ZERO)).concat().len(), 61);
}

#[test]
fn a_forged_copy_of_a_recorded_request_is_not_passed_on_in_our_name() {
    let mut harness = Harness::new(vec![]);
    let block = harness.equivocation(0);
    let forgery = Request { signature: Signature([7; 64]), ..block.body.requests[0].clone() };
    harness.feed(vec![block]);
    let new = harness.network.withdrawal(0, 0, Sats(1_000));

    assert_eq!(harness.gossip(batch(&harness, &[new, forgery])), IGNORE);
    assert_eq!(harness.replica.chain().pending_count(), 1);
}

#[test]
fn only_a_busy_node_sends_by_express_and_to_the_next_seat_once_the_hub_is_gone() {
    let mut harness = Harness::new(vec![]);
    harness.meet_devices(0..15);
    assert_eq!(express_route(&mut harness, 1), []);

    make_busy(&mut harness);
    let hub = in_seat(&harness, 10);
    assert_eq!(express_route(&mut harness, 2), hub);
    harness.step(Event::Disconnected(hub[0]));
    assert_eq!(express_route(&mut harness, 3), in_seat(&harness, 11));
}

/// So a peer that times its neighbours can guess which are members, unless those hide behind relays.
#[test]
fn the_hub_sends_each_new_request_to_the_members_once() {
    let network = Network::default();
    let is_hub = |secret: &SecretKey| network.chain().federation().index_of(&secret.key()) == Some(10);
    let (mut harness, member) = (Harness::new((0..15).map(device).filter(is_hub).collect()), producer(0));
    let proof = member.sign(&crate::presence::digest(network.id(), OTHER_PEER));
    harness.direct(OTHER_PEER, &Direct::Presence(vec![(member.key(), proof)]));
    harness.direct(OTHER_PEER, &Direct::Status(Status { is_signer: true, ..harness.status() }));
    make_busy(&mut harness);

    let [first, second] = [1, 2].map(|client| network.withdrawal(client, 0, Sats(1_000)));
    for request in [&first, &second, &first] {
        assert_eq!(expressed(&harness.direct(PEER, &Direct::Requests(vec![request.clone()]))), []);
    }
    assert_eq!(expressed(&wait(&mut harness, EXPRESS_INTERVAL)), [(vec![OTHER_PEER], vec![first, second])]);
}

#[test]
#[should_panic(expected = "only the member has it early")]
fn the_express_does_not_single_out_the_members() {
    let mut hub = Harness::new(vec![device(10)]);
    let member = producer(0);
    let proof = member.sign(&crate::presence::digest(hub.network.id(), OTHER_PEER));
    hub.direct(OTHER_PEER, &Direct::Presence(vec![(member.key(), proof)]));
    hub.direct(OTHER_PEER, &Direct::Status(Status { is_signer: true, ..hub.status() }));
    make_busy(&mut hub);

    let route = express_route(&mut hub, 1);

    assert!(route.contains(&OTHER_PEER));
    assert!(route.contains(&PEER), "only the member has it early");
}

#[test]
fn a_burst_goes_by_express_in_one_message_and_the_next_waits_longer() {
    let mut harness = Harness::new(vec![]);
    harness.meet_devices(0..15);
    make_busy(&mut harness);
    let burst = Vec::from_iter((0..40).map(|nonce| harness.network.withdrawal(1, nonce, Sats(1_000))));
    burst.iter().for_each(|request| _ = harness.replica.submit(request.clone()).unwrap());

    let hub = in_seat(&harness, 10);
    assert_eq!(expressed(&wait(&mut harness, Millis::ZERO)), [(hub.clone(), burst)]);
    let routes = [2, 3, 3].map(|client| express_route(&mut harness, client));
    assert_eq!(routes, [vec![], vec![], hub]);
}
