//! The client against a server that plays a node.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use primitives::SecretKey;
use serde_json::json;

use super::Client;
use crate::{Error, ErrorCode};

/// Each of its lists has three pages, and it refuses every call that follows a page with a successor.
fn client_of_a_strict_node() -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = Client::new(listener.local_addr().unwrap().to_string());
    std::thread::spawn(move || {
        let mut is_spent = false;
        for mut socket in listener.incoming().flatten() {
            let lines = BufReader::new(&socket).lines().map_while(Result::ok);
            let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
            let page = (1..3).find(|it| head.contains(&format!("from={it}"))).unwrap_or(0);
            let (status, body) = match is_spent {
                true => (429, json!(Error::new(ErrorCode::RateLimited, "too many calls"))),
                false => (200, json!({"items": [], "next": (page < 2).then_some(page + 1)})),
            };
            is_spent = !is_spent && page < 2;
            write!(socket, "HTTP/1.1 {status} \r\nconnection: close\r\n\r\n{body}").unwrap();
        }
    });
    client
}

#[tokio::test]
async fn a_list_is_read_to_its_end_although_it_has_more_pages_than_the_rate_limit_allows_at_once() {
    let client = client_of_a_strict_node();
    assert_eq!(client.committees().await.unwrap(), []);
    assert_eq!(client.account_deposits(SecretKey::from_seed(b"alice").key(), 10).await.unwrap(), []);
}

#[tokio::test]
async fn a_patient_client_waits_out_the_rate_limit_of_a_proxy() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = Client::new(listener.local_addr().unwrap().to_string());
    let answers = [(429, "<html>"), (429, "<html>"), (503, "<html>"), (200, "[]")];
    std::thread::spawn(move || {
        for (mut socket, (status, body)) in listener.incoming().flatten().zip(answers) {
            BufReader::new(&socket).lines().map_while(Result::ok).find(String::is_empty);
            write!(socket, "HTTP/1.1 {status} \r\nconnection: close\r\n\r\n{body}").unwrap();
        }
    });
    let txid = "77".repeat(32).parse().unwrap();

    assert_eq!(client.deposits(txid).await.unwrap_err().code(), Some(ErrorCode::RateLimited));
    assert_eq!(client.waiting_out_rate_limits(std::time::Duration::MAX).deposits(txid).await.unwrap(), []);
}
