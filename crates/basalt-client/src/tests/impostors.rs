//! A signer says nothing to a server that another user of its machine runs.

use std::net::Ipv4Addr;

use rustix::process::geteuid;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::*;
use crate::owner::Owners;

/// A call by a client that trusts root and every user but the one who runs this test.
async fn call_as_another_user(server: SocketAddr) -> Error {
    let owners =
        Owners { known: [0, 1].into_iter().filter(|&it| it != geteuid().as_raw()).collect(), first: None };
    let rpc = Rpc::new(&format!("http://user:password@{server}"), None, None, Some(owners), 0).unwrap();
    rpc.calls([("getblockcount", json!([]))]).await.err().unwrap()
}

fn signers_client(url: String, user: &str) -> Result<Client, Error> {
    let settings = Settings { user: user.to_owned().into(), ..Settings::one(url, None) };
    Client::for_signer(&settings, &chain::testing::Setup::default().genesis())
}

#[tokio::test]
async fn another_users_server_is_named_and_is_not_even_sent_the_password() {
    for ip in [Ipv4Addr::LOCALHOST, Ipv4Addr::new(127, 0, 0, 2)] {
        let listener = TcpListener::bind((ip, 0)).await.unwrap();
        let heard = async { listener.accept().await.unwrap().0.read(&mut [0]).await.unwrap() };

        let (error, heard) = tokio::join!(call_as_another_user(listener.local_addr().unwrap()), heard);

        assert!(matches!(error, Error::Impostor(user) if user == geteuid().as_raw()), "{error}");
        assert_eq!(heard, 0);
    }
}

/// The kernel may show root as the user of either socket.
#[tokio::test]
async fn a_connection_that_is_never_accepted_or_is_answered_and_closed_at_once_is_nobodys() {
    let try_with = async |is_accepted| {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connection = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        if is_accepted {
            listener.accept().await.unwrap().0.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
        }
        futures::poll!(std::pin::pin!(Owners::with(None).unwrap().admit(connection))).is_pending()
    };

    assert_eq!([try_with(false).await, try_with(true).await], [true; 2]);
}

#[tokio::test]
async fn a_server_of_the_signers_own_user_needs_no_setting() {
    let directory = tempfile::tempdir().unwrap();
    let server =
        Server::bind(Config { data_dir: directory.path().into(), ..Config::default() }).await.unwrap();
    let client = signers_client(format!("http://{}", server.address()), "").unwrap();
    tokio::spawn(server.serve());

    assert_eq!(client.height().await.unwrap(), BasaltHeight(1));
}

#[tokio::test]
async fn a_node_with_keys_believes_the_first_user_that_it_finds_at_the_port_and_no_later_one() {
    let own = geteuid().as_raw();
    for (earlier, is_believed) in [(None, true), (Some(own), true), (Some(own + 1), false)] {
        let owners = Owners { known: [].into(), ..Owners::with_the_first(None) };
        let first = owners.first.clone().unwrap();
        earlier.into_iter().for_each(|user| first.set(user).unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connection = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let _accepted = listener.accept().await.unwrap();

        assert_eq!(owners.admit(connection).await.is_ok(), is_believed);
        assert_eq!(first.get(), Some(&earlier.unwrap_or(own)));
    }
}

#[tokio::test]
async fn a_server_that_is_slow_to_accept_still_becomes_the_first_user() {
    let (owners, listener) = (Owners::with_the_first(None), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let connection = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let accept = async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        listener.accept().await.unwrap()
    };
    let (admitted, _accepted) = tokio::join!(owners.clone().admit(connection), accept);

    assert!(admitted.is_ok());
    assert_eq!(owners.first.unwrap().get(), Some(&geteuid().as_raw()));
}

#[test]
fn a_user_is_given_by_name_or_by_number() {
    let named = |user| Owners::with(Some(user)).unwrap().known[2];
    assert_eq!([named("root"), named("4321")], [0, 4321]);

    let error = signers_client("http://127.0.0.1:1".into(), "roo").err().unwrap();
    assert!(error.to_string().contains("`basalt.user`"), "{error}");
}

/// The client shares this thread, so it cannot write between the accepting and the reading.
#[tokio::test]
async fn no_client_with_keys_writes_before_it_knows_who_has_accepted() {
    for client in [Client::for_signer, Client::for_signing_node] {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let settings = Settings::one(format!("http://{}", listener.local_addr().unwrap()), None);
        let client = client(&settings, &chain::testing::Setup::default().genesis()).unwrap();
        let call = async {
            loop {
                _ = client.height().await;
            }
        };
        let hear = async {
            loop {
                tokio::time::sleep(std::time::Duration::from_millis(300)).await;
                if let Ok((connection, _)) = listener.accept() {
                    connection.set_nonblocking(true).unwrap();
                    break connection.peek(&mut [0]).unwrap_or(0);
                }
            }
        };

        assert_eq!(tokio::select! { heard = hear => heard, never = call => never }, 0);
    }
}
