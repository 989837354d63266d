//! A node's API with some of its answers replaced.

use api::{SEEN_HEADER, Seen};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

/// Passes each `GET` on to `node`, and returns its own URL. `alter` is given the path, the call's `Larkspur-Seen` and a successful answer.
pub(crate) async fn start(node: String, alter: impl Fn(&str, Seen, &mut Value) + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let (path, seen) = read_call(&mut client).await;
            let (status, text) = crate::http::call(reqwest::Method::GET, format!("{node}{path}"), "").await;
            let mut body = serde_json::from_str(&text).unwrap();
            if status == 200 {
                alter(&path, seen, &mut body);
            }
            let answer = format!("HTTP/1.1 {status} \r\nconnection: close\r\n\r\n{body}");
            client.write_all(answer.as_bytes()).await.unwrap();
        }
    });
    url
}

async fn read_call(client: &mut TcpStream) -> (String, Seen) {
    let (mut reader, mut head) = (BufReader::new(client), String::new());
    while reader.read_line(&mut head).await.unwrap() > "\r\n".len() {}
    let seen = head.lines().find_map(|line| line.strip_prefix(SEEN_HEADER)?.strip_prefix(": ")?.parse().ok());
    (head.split(' ').nth(1).unwrap().into(), seen.unwrap_or_default())
}
