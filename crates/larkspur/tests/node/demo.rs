//! `larkspur demo`, as a new user starts it.

use std::net::TcpListener;
use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::network::{BINARY, TIMEOUT};

#[tokio::test]
async fn the_demo_takes_a_port_a_size_and_a_speed() {
    let mut ports = lab::cluster::Ports::default();
    let address = ports.take().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let mut demo = Command::new(BINARY);
    demo.args(["demo", "--size", "small", "--speed", "20", "--port", &address.port().to_string()]);
    demo.env("TMPDIR", directory.path()).kill_on_drop(true);

    let taken = TcpListener::bind(address).unwrap();
    let complaint = String::from_utf8(demo.output().await.unwrap().stderr).unwrap();
    assert!(complaint.contains(&format!("cannot have port {}", address.port())), "{complaint}");
    drop(taken);

    let mut demo = demo.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
    for said in ["7 devices", "20 times faster", "every 180 s", &format!("http://{address}")] {
        let says = async { while !lines.next_line().await.unwrap().expect(said).contains(said) {} };
        tokio::time::timeout(TIMEOUT, says).await.expect(said);
    }
}
