//! All that is saved comes from the sealed log, for the streams, the search and an exchange's books alike.

use api::{DepositState, Event, PageQuery, SearchQuery};
use primitives::{Bech32Key, Sats};

use crate::deposit_answers::recover_from_a_lost_deposit;
use crate::deposits::{address, alice, mine_forward, pay, reaches, with_basalt_paused};
use crate::exchange::restart_with_index;
use crate::http::answer;
use crate::network::{Network, TIMEOUT, repository};

const COIN: Sats = Sats(1_000_000);

#[tokio::test]
async fn a_stream_reports_each_newly_saved_deposit_once_although_it_reached_the_vault_below_the_streams_height()
 {
    let network = with_basalt_paused().await;
    let (node, basalt) = (network.client("device-1"), network.basalt());
    let to = address(&node, alice(), None).await.script;
    let early = pay(&network, &[(&to, COIN)]).await;
    basalt.mine(1).await.unwrap();
    mine_forward(&network, &reaches(&node, early, DepositState::Received).await).await;
    reaches(&node, early, DepositState::Confirming).await;
    let since = node.status().await.unwrap().basalt_height.unwrap().0 + 1;
    let url = format!(
        "{}/v1/events?deposits={}&deposits_since={since}",
        network.url("device-1"),
        Bech32Key(alice())
    );
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let open = async || http.get(&url).send().await.ok()?.error_for_status().ok();
    let mut stream = crate::network::until("the stream opens", open).await;
    let (mut text, late) = (String::new(), pay(&network, &[(&to, COIN)]).await);
    basalt.mine(1).await.unwrap();
    let mut read_until = async |state| loop {
        let chunk = tokio::time::timeout(TIMEOUT, stream.chunk()).await.unwrap().unwrap().unwrap();
        text += std::str::from_utf8(&chunk).unwrap();
        let events = text.lines().filter_map(|it| serde_json::from_str(it.strip_prefix("data: ")?).ok());
        let told = Vec::from_iter(events.filter_map(|it| match it {
            Event::Deposit(it) => Some((it.txid, it.state)),
            _ => None,
        }));
        if told.contains(&(late, state)) {
            return told;
        }
    };
    read_until(DepositState::Received).await;

    basalt.resume().await.unwrap();

    let saved = read_until(DepositState::Saved).await.into_iter().filter(|it| it.1 == DepositState::Saved);
    assert_eq!(Vec::from_iter(saved.map(|it| it.0)), [early, late]);
}

#[tokio::test]
async fn a_search_finds_a_deposit_by_its_depositors_txid_and_by_its_forward() {
    let mut network = Network::running().await;
    restart_with_index(&mut network, "producer-3", true);
    let node = network.client("producer-3");
    let txid = pay(&network, &[(&address(&node, alice(), None).await.script, COIN)]).await;
    let saved = reaches(&node, txid, DepositState::Saved).await;

    for asked in [Some(txid), saved.spent_by] {
        let query = SearchQuery { txid: asked, ..SearchQuery::default() };
        let found = answer(async || node.search(&query, PageQuery::default()).await).await.unwrap().items;
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.payment.map(|it| it.txid))), [Some(txid)]);
    }
}

#[tokio::test]
async fn the_python_example_takes_an_undone_deposit_off_its_books() {
    let network = Network::running().await;
    recover_from_a_lost_deposit(&network, alice()).await;
    let mut python = network.program(repository(".venv/bin/python"));
    python.arg("-B").arg(repository("crates/larkspur/tests/product/undone_books.py"));
    python.arg(Bech32Key(alice()).to_string());

    let (succeeded, printed) = network.output(python).await;

    assert!(succeeded, "{printed}");
}
