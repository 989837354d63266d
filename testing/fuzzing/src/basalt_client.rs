//! A node's Basalt client, against a server that answers with the input.
//!
//! Oracle: every request gets its own kind of reply, and custody can digest it.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};

use axum::body::Bytes;
use axum::http::{Method, Uri};
use basalt_client::Client;
use bitcoin::OutPoint;
use books::basalt::{Fetched, Reply, Request};
use chain::Chain;
use chain::testing::{Network, Setup, device, federation};
use custody::testing::{ScriptedBasalt, tell};
use custody::{Custody, Event};
use primitives::{BasaltHeight, Sats};
use store::MemoryStore;
use tokio::net::TcpListener;

use crate::Outcome;
use crate::basalt_rpc::STAGE;
use crate::http::{CLIENT, RUNTIME};

/// Stands between two answers in an input.
const SEPARATOR: &str = "\n~\n";

/// What the server says next. When it runs out while seeds are made, the real Basalt is asked and recorded.
#[derive(Default)]
struct Script {
    answers: VecDeque<Vec<u8>>,
    recording: Option<Vec<Vec<u8>>>,
}

static SCRIPT: LazyLock<Mutex<Script>> = LazyLock::new(Mutex::default);

static IMPOSTOR: LazyLock<String> = LazyLock::new(|| {
    let listener = RUNTIME.block_on(TcpListener::bind("127.0.0.1:0")).expect("a port is free");
    let url = format!("http://{}", listener.local_addr().expect("the port is bound"));
    RUNTIME.spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    url
});

/// Each request gets a new client, since one that has met failures waits before it asks again.
fn ask(request: Request) -> Reply {
    let client = Client::new(&IMPOSTOR, None).expect("the URL is sound");
    RUNTIME.block_on(client.serve(request))
}

thread_local! {
    static NODE: (Chain, ScriptedBasalt) = {
        let mut genesis = Setup { federation: federation(2, 2, 1), ..Setup::default() }.genesis();
        let basalt = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
        (Network::with(genesis).chain(), basalt)
    };
}

fn script() -> MutexGuard<'static, Script> {
    SCRIPT.lock().expect("nothing has panicked")
}

async fn answer(method: Method, path: Uri, body: Bytes) -> Vec<u8> {
    if script().recording.is_none() {
        return script().answers.pop_front().unwrap_or_default();
    }
    let real = CLIENT.request(method, format!("http://{}{path}", STAGE.address)).body(body).send().await;
    let answer = real.expect("Basalt is up").bytes().await.expect("Basalt answers").to_vec();
    script().recording.get_or_insert_default().push(answer.clone());
    answer
}

fn requests() -> [Request; 6] {
    let coin = |vout| OutPoint::new(STAGE.genesis.txdata[0].compute_txid(), vout);
    [
        Request::Block { height: BasaltHeight(2), parent: None, was_refused: false },
        Request::Block {
            height: BasaltHeight(9),
            parent: Some(STAGE.genesis.block_hash()),
            was_refused: true,
        },
        // Payouts and sweeps are asked about at once, so together their answers would have no order.
        Request::Mempool { baton: coin(1), coins: vec![coin(3)] },
        Request::Mempool { baton: coin(3), coins: vec![coin(1), coin(2)] },
        Request::Outputs(vec![coin(1), coin(3), coin(u32::MAX)]),
        Request::Broadcast(Arc::new(STAGE.spends[0].clone())),
    ]
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let record = |(number, request): (u8, Request)| {
        script().recording = Some(Vec::new());
        ask(request);
        [vec![number], script().recording.take().unwrap_or_default().join(SEPARATOR.as_bytes())].concat()
    };
    (0..).zip(requests()).map(record).collect()
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let Some((&number, mut rest)) = input.split_first() else { return Outcome::Refused };
    let mut answers = VecDeque::new();
    while let Some(end) = rest.windows(SEPARATOR.len()).position(|window| window == SEPARATOR.as_bytes()) {
        answers.push_back(rest[..end].to_vec());
        rest = &rest[end + SEPARATOR.len()..];
    }
    answers.push_back(rest.to_vec());
    script().answers = answers;

    let requests = requests();
    let request = requests[usize::from(number) % requests.len()].clone();
    let reply = ask(request.clone());
    let taken = match (&request, &reply) {
        (Request::Block { .. }, Reply::Block(fetched)) => !matches!(fetched, Fetched::Failed(_)),
        (Request::Mempool { .. }, Reply::Mempool(snapshot)) => snapshot.is_ok(),
        (Request::Outputs(asked), Reply::Outputs { unspent, .. }) => {
            assert!(unspent.iter().all(|utxo| asked.contains(&utxo.outpoint)));
            !unspent.is_empty()
        }
        (Request::Broadcast(_), Reply::Broadcast { outcome, .. }) => outcome.is_ok(),
        _ => unreachable!("{reply:?} does not answer {request:?}"),
    };
    if taken {
        NODE.with(|(chain, basalt)| {
            let mut custody = Custody::open(chain.genesis().clone(), MemoryStore::shared(), vec![device(0)]);
            basalt.show(&mut custody, chain);
            tell(&mut custody, chain, None, Event::Basalt(reply));
            _ = (
                custody.payouts().pending(),
                custody.addresses().statuses(),
                custody.payouts().delay(chain, primitives::Now::default()),
            );
        });
    }
    Outcome::taken_if(taken)
}
