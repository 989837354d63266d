//! A Basalt server that has only its best chain, like one that was synced after a reorg.

use basalt::control::Client;
use serde_json::{Value, json};
use tokio::io::{self, AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::tcp::OwnedReadHalf;
use tokio::net::{TcpListener, TcpStream};

/// Passes calls on to `basalt`, and returns its own URL. It hangs up on a call for a stale block.
pub(crate) async fn start(basalt: Client) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((node, _)) = listener.accept().await {
            tokio::spawn(relay(node, basalt.clone()));
        }
    });
    url
}

async fn relay(node: TcpStream, basalt: Client) -> io::Result<()> {
    let server = TcpStream::connect(basalt.address()).await?;
    node.set_nodelay(true)?;
    let ((calls, mut to_node), (mut answers, to_server)) = (node.into_split(), server.into_split());
    tokio::select! {
        ended = pass_calls(BufReader::new(calls), to_server, &basalt) => ended,
        ended = io::copy(&mut answers, &mut to_node) => ended.map(drop),
    }
}

async fn pass_calls(
    mut calls: BufReader<OwnedReadHalf>,
    mut server: impl AsyncWrite + Unpin,
    basalt: &Client,
) -> io::Result<()> {
    loop {
        let mut head = String::new();
        while calls.read_line(&mut head).await? > "\r\n".len() {}
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or_default()];
        calls.read_exact(&mut body).await?;
        if head.is_empty() || is_for_a_stale_block(&body, basalt).await {
            return Ok(());
        }
        server.write_all(&[head.as_bytes(), &body].concat()).await?;
    }
}

async fn is_for_a_stale_block(body: &[u8], basalt: &Client) -> bool {
    let call = &serde_json::from_slice::<Value>(body).unwrap_or_default()[0];
    if call["method"] != "getblock" {
        return false;
    }
    let header = basalt.rpc::<Value>("getblockheader", json!([call["params"][0]])).await;
    !header.is_ok_and(|header| header["confirmations"] != -1)
}
