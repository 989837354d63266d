//! A member behind a SOCKS5 proxy, in a network namespace that shows every packet which it tries to send.

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;
use std::process::Stdio;
use std::sync::{Arc, Mutex};

use lab::cluster::{Connect, NodeId};
use p2p::Host;
use tempfile::TempDir;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpStream, UnixListener, UnixStream};
use tokio::process::Command;

use crate::network::{BINARY, Network};

const PROXY_PORT: u16 = 9050;

async fn join(mut client: UnixStream, port: u16) -> io::Result<()> {
    let mut server = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
    server.set_nodelay(true)?;
    copy_bidirectional(&mut client, &mut server).await.map(drop)
}

fn serve<F: Future<Output = io::Result<()>> + Send + 'static>(
    exits: &TempDir,
    port: u16,
    each: impl Fn(UnixStream) -> F + Send + 'static,
) {
    let listener = UnixListener::bind(exits.path().join(port.to_string())).unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(each(client));
        }
    });
}

#[tokio::test]
async fn a_member_behind_a_proxy_signs_and_sends_no_packet_but_to_the_proxy_and_its_basalt_server() {
    // Nothing is sealed or paid without this member.
    let (mut network, member) = (Network::with_producers(&[0.8, 0.1, 0.1]).await, NodeId::Producer(0));
    network.cluster.kill(member).unwrap();
    network.reconfigure(member, |config| {
        config.p2p.proxy = Some((Ipv4Addr::LOCALHOST, PROXY_PORT).into());
        config.p2p.federation.iter_mut().for_each(|it| it.host = Host::Name("device.invalid".into()));
        config.basalt =
            basalt_client::Settings::one(format!("http://{}", network.basalt_settings().listen), None);
    });
    let (exits, connects) = (TempDir::new().unwrap(), Arc::new(Mutex::new(Vec::new())));
    let (basalt, noted) = (network.basalt_settings().listen.port(), connects.clone());
    serve(&exits, basalt, move |client| join(client, basalt));
    serve(&exits, PROXY_PORT, move |mut client| {
        let noted = noted.clone();
        async move {
            let connect = Connect::read(&mut client).await?;
            Connect::reply(&mut client, true).await?;
            noted.lock().unwrap().push(connect.clone());
            join(client, connect.port).await
        }
    });
    let confined = Command::new("unshare")
        .args(["--map-root-user", "--net", "python3", "tests/node/confine.py"])
        .arg(exits.path())
        .args([BINARY, "node", "--exit-with-stdin", "--config"])
        .arg(network.file(member, "config.toml"))
        .env("RUST_LOG", "error")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();

    network.still_pays_through(NodeId::Device(0)).await;

    let destinations = String::from_utf8(confined.wait_with_output().await.unwrap().stdout).unwrap();
    let allowed = [PROXY_PORT, basalt].map(|port| format!("127.0.0.1:{port}"));
    assert_eq!(destinations.lines().map(String::from).collect::<BTreeSet<_>>(), allowed.into());
    let connects = connects.lock().unwrap();
    assert!(connects.iter().any(|it| it.host == "device.invalid"));
    let circuits: BTreeSet<_> = connects.iter().map(|it| &it.user).collect();
    assert_eq!(circuits.len(), connects.len());
}
