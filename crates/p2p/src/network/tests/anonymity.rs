//! Anonymous nodes on real sockets.

use std::net::TcpStream;

use super::*;

#[test]
fn a_hidden_member_does_not_listen_and_shows_the_hosts_another_identity() {
    let (mut host, mut relay) = (Node::start("host", &[]), Node::start("relay", &[]));
    let (bootstrap, federation) = (vec![relay.address.clone()], vec![host.address.clone()]);
    let config = Config { bootstrap, federation, hidden: true, ..Config::default() };
    let signing = Identity::of(&config.signing_identity(&SecretKey::from_seed(b"member")));
    let member = Node::with("member", config);
    member.command(Command::JoinFederation(true));

    relay.meets(member.id());
    host.meets(signing.into());
    assert_ne!(signing, member.address.identity);
    assert!(TcpStream::connect(("127.0.0.1", member.address.port)).is_err());
}
