//! The extra connections of a node that fetches a snapshot.

use join::message::{self, Answer, Question};

use super::*;

fn joiner_of(host: &Node, config: Config) -> Node {
    let mut joiner = Node::with("joiner", Config { bootstrap: vec![host.address.clone()], ..config });
    joiner.meets(host.id());
    joiner
}

/// The next peer that connects, but for `known`.
fn next_stranger(node: &mut Node, known: PeerId, max_wait: Duration) -> Option<PeerId> {
    node.poll(max_wait, |event| {
        if let Event::Connected(it) = *event { Some(it).filter(|it| *it != known) } else { None }
    })
}

fn send(from: &Node, to: PeerId, bytes: &Bytes) {
    from.command(Command::Send { to: vec![to], kind: StreamKind::Urgent, bytes: bytes.clone() });
}

#[test]
fn an_extra_connection_carries_only_the_questions_of_a_join_and_their_answers() {
    let mut host = Node::start("host", &[]);
    let mut joiner = joiner_of(&host, Config::default());
    let (question, answer) = (message::question(1, Question::Offer), message::answer(1, &Answer::Offer));
    let other = Bytes::from(vec![0; 40]);

    joiner.command(Command::ExtraConnections(1));
    let extra = next_stranger(&mut joiner, host.id(), TIMEOUT).unwrap();
    host.meets(extra);

    [&other, &answer, &question].into_iter().for_each(|it| send(&joiner, extra, it));
    assert_eq!(host.next_direct(), question);
    [&other, &question, &answer].into_iter().for_each(|it| send(&host, extra, it));
    assert_eq!(joiner.next_direct(), answer);

    joiner.command(Command::ExtraConnections(0));
    joiner.loses(extra);
    host.loses(extra);
}

#[test]
fn a_forgery_over_one_extra_connection_ends_all_connections_to_that_peer() {
    let host = Node::start("host", &[]);
    let mut joiner = joiner_of(&host, Config::default());
    joiner.command(Command::ExtraConnections(3));
    let extras = [(); 3].map(|()| next_stranger(&mut joiner, host.id(), TIMEOUT).unwrap());

    joiner.command(Command::Ban(extras[0].into(), replica::Misbehaviour::Forged));

    extras.into_iter().chain([host.id()]).for_each(|it| joiner.loses(it));
}

#[test]
fn an_anonymous_node_makes_none() {
    let host = Node::start("host", &[]);
    let mut joiner = joiner_of(&host, Config { hidden: true, ..Config::default() });

    joiner.command(Command::ExtraConnections(3));

    assert_eq!(next_stranger(&mut joiner, host.id(), Duration::from_secs(1)), None);
}
