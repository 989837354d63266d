//! A node's API, or Basalt's, with some of its answers replaced.

use api::{SEEN_HEADER, Seen};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

/// Passes each call on to `node`, and returns its own URL. `alter` is given the path, the call's `Larkspur-Seen` and a successful answer.
pub(crate) async fn start(node: String, alter: impl Fn(&str, Seen, &mut Value) + Send + 'static) -> String {
    start_lossy(node, |_| Loss::Nothing, alter).await
}

/// What goes missing of one call.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Loss {
    Nothing,
    Call,
    Answer,
    /// Only the answer's `Larkspur-Seen`.
    Heights,
}

/// The same, but it drops the connection when `loss`, which is given the path, says so.
pub(crate) async fn start_lossy(
    node: String,
    mut loss: impl FnMut(&str) -> Loss + Send + 'static,
    alter: impl Fn(&str, Seen, &mut Value) + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let (path, seen, sent) = read_call(&mut client).await;
            let loss = loss(&path);
            if loss == Loss::Call {
                continue;
            }
            let http = reqwest::Client::builder().no_proxy().build().unwrap();
            let method = if sent.is_empty() { reqwest::Method::GET } else { reqwest::Method::POST };
            let call =
                http.request(method, format!("{node}{path}")).header("content-type", "application/json");
            let answer = call.body(sent).send().await.unwrap();
            if loss == Loss::Answer {
                continue;
            }
            let mut status = answer.status().as_u16();
            let shown = answer
                .headers()
                .get(SEEN_HEADER)
                .filter(|_| loss != Loss::Heights)
                .map(|it| it.to_str().unwrap());
            let shown = shown.map(|it| format!("{SEEN_HEADER}: {it}\r\n")).unwrap_or_default();
            let mut bytes = answer.bytes().await.unwrap().to_vec();
            if let (200, Ok(mut body)) = (status, serde_json::from_slice(&bytes)) {
                alter(&path, seen, &mut body);
                bytes = body.to_string().into();
                status = serde_json::from_value(body).map_or(status, |it: api::Error| it.code.http_status());
            }
            let head = format!("HTTP/1.1 {status} \r\n{shown}connection: close\r\n\r\n");
            // The client may have given up.
            _ = client.write_all(&[head.into_bytes(), bytes].concat()).await;
        }
    });
    url
}

async fn read_call(client: &mut TcpStream) -> (String, Seen, Vec<u8>) {
    let (mut reader, mut head) = (BufReader::new(client), String::new());
    while reader.read_line(&mut head).await.unwrap() > "\r\n".len() {}
    let seen = head.lines().find_map(|line| line.strip_prefix(SEEN_HEADER)?.strip_prefix(": ")?.parse().ok());
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or_default()];
    reader.read_exact(&mut body).await.unwrap();
    (head.split(' ').nth(1).unwrap().into(), seen.unwrap_or_default(), body)
}
