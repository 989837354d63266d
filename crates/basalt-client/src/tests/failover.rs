//! The client with a list of servers, and with a cookie file.

use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use basalt::control::Condition;
use chain::BasaltStart;

use super::*;

/// Servers that share their first blocks, and a client of them all.
pub(super) struct Fleet {
    pub(super) controls: Vec<control::Client>,
    pub(super) client: Client,
    _directory: tempfile::TempDir,
}

impl Fleet {
    /// Servers with the same number are on the same network. The client's is number 1.
    pub(super) async fn of(networks: &[u64]) -> Self {
        let (directory, mut controls) = (tempfile::tempdir().unwrap(), Vec::new());
        let outputs = |network| [vec![output(network * COIN); 3], basalt::faucet::endowment()].concat();
        for (place, &network) in networks.iter().enumerate() {
            let config = Config {
                data_dir: directory.path().join(place.to_string()),
                credential: "test".into(),
                genesis_outputs: outputs(network),
                ..Config::default()
            };
            let server = Server::bind(config).await.unwrap();
            controls.push(control::Client::new(server.address(), "test").unwrap());
            tokio::spawn(server.serve());
        }
        let url = PerServer::Each(controls.iter().map(|it| format!("http://{}", it.address())).collect());
        let block = basalt::genesis_block(&outputs(1)).block_hash();
        let start = Some(BasaltStart { height: BasaltHeight::ZERO, block, baton: OutPoint::null() });
        let (settings, network) =
            (Settings { url, ..Settings::one("", None) }, Network { start, ..Network::default() });
        Self { controls, client: Client::of(&settings, network, 0).unwrap(), _directory: directory }
    }

    async fn client_with_a_slow_second(&self) -> Client {
        let [quick, slow] = [0, 1].map(|place| format!("http://{}", self.controls[place].address()));
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let forward = async move |call: String| {
            tokio::time::sleep(crate::timeouts::BASALT_SURVEY_REPLY).await;
            http.post(slow).body(call).send().await.unwrap().text().await.unwrap()
        };
        let door = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = PerServer::Each(vec![quick, format!("http://{}", door.local_addr().unwrap())]);
        tokio::spawn(
            axum::serve(door, axum::Router::new().route("/", axum::routing::post(forward))).into_future(),
        );
        Client::of(&Settings { url, ..Settings::one("", None) }, Network::default(), 0).unwrap()
    }

    fn in_use(&self) -> usize {
        let name = self.client.rpc().name();
        self.controls.iter().position(|it| name.ends_with(&it.address().to_string())).unwrap()
    }

    pub(super) async fn until_it_uses(&self, place: usize) {
        let waiting = async {
            while self.in_use() != place {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), waiting).await.expect("it moves to that server");
    }
}

#[tokio::test]
async fn the_next_server_takes_over_within_the_same_request_and_the_first_is_used_again_once_it_is_well() {
    let fleet = Fleet::of(&[1, 1, 1]).await;
    block(&fleet.client, 0, None).await;
    assert_eq!(fleet.in_use(), 0);

    fleet.controls[0].play(Condition::WarmingUp).await.unwrap();
    block(&fleet.client, 0, None).await;
    assert_eq!((fleet.in_use(), fleet.client.trouble(Need::Blocks)), (1, None));

    fleet.controls[0].play(Condition::Healthy).await.unwrap();
    fleet.until_it_uses(0).await;
}

#[tokio::test]
async fn a_server_that_is_behind_or_on_a_rival_tip_is_not_used_until_its_chain_is_longer() {
    let fleet = Fleet::of(&[1, 1]).await;
    fleet.controls[0].faucet(vec![output(COIN)], None).await.unwrap();
    fleet.controls[0].mine(2).await.unwrap();
    block(&fleet.client, 0, None).await;
    fleet.controls[0].play(Condition::WarmingUp).await.unwrap();

    for _ in 0..3 {
        assert!(matches!(fetch(&fleet.client, 0, None).await, Fetched::Failed(_)));
        assert!(fleet.client.height().await.is_err());
        fleet.controls[1].mine(1).await.unwrap();
    }
    block(&fleet.client, 3, None).await;
}

#[tokio::test]
async fn a_server_of_another_network_is_not_used_although_it_is_first_and_its_chain_is_longer() {
    let fleet = Fleet::of(&[2, 1]).await;
    fleet.controls[0].mine(5).await.unwrap();
    block(&fleet.client, 0, None).await;
    assert_eq!(fleet.in_use(), 1);

    fleet.controls[1].play(Condition::WarmingUp).await.unwrap();
    assert!(matches!(fetch(&fleet.client, 0, None).await, Fetched::Failed(_)));
}

#[tokio::test]
async fn the_only_server_gives_no_block_of_another_network_however_long_its_chain_is() {
    let fleet = Fleet::of(&[2]).await;
    fleet.controls[0].mine(5).await.unwrap();

    for height in [3, 9] {
        assert!(matches!(fetch(&fleet.client, height, None).await, Fetched::OtherChain));
    }
}

#[tokio::test]
async fn a_server_whose_block_was_refused_is_left_although_its_chain_is_the_longest() {
    let fleet = Fleet::of(&[1, 1]).await;
    fleet.controls[0].mine(50).await.unwrap();
    fleet.controls[1].mine(1).await.unwrap();
    block(&fleet.client, 1, None).await;
    assert_eq!(fleet.in_use(), 0);

    let again = Request::Block { height: BasaltHeight(1), parent: None, was_refused: true };
    let Reply::Block(Fetched::Block { tip, .. }) = fleet.client.serve(again).await else { panic!() };
    assert_eq!((fleet.in_use(), tip), (1, BasaltHeight(1)));
}

#[tokio::test]
async fn a_server_that_answers_is_left_when_it_has_no_estimate_or_gets_no_blocks() {
    let fleet = Fleet::of(&[1, 1, 1]).await;
    block(&fleet.client, 0, None).await;

    fleet.controls[0].play(Condition::NoEstimate).await.unwrap();
    fleet.until_it_uses(1).await;
    fleet.controls[2].mine(1).await.unwrap();
    fleet.until_it_uses(2).await;
}

#[tokio::test]
async fn a_server_of_another_network_is_not_used_while_the_right_one_has_yet_to_start() {
    let fleet = Fleet::of(&[2, 1]).await;
    fleet.controls[0].mine(5).await.unwrap();
    fleet.controls[1].play(Condition::WarmingUp).await.unwrap();
    assert!(matches!(fetch(&fleet.client, 0, None).await, Fetched::Failed(_)));
    assert!(fleet.client.snapshot(OutPoint::null(), &[]).await.is_err());

    fleet.controls[1].play(Condition::Healthy).await.unwrap();
    block(&fleet.client, 0, None).await;
    assert_eq!(fleet.in_use(), 1);
}

#[tokio::test]
async fn a_slow_server_is_used_if_the_quick_one_has_failed_or_stalled() {
    for has_failed in [true, false] {
        let fleet = Fleet::of(&[1, 1]).await;
        let client = fleet.client_with_a_slow_second().await;
        block(&client, 0, None).await;

        if has_failed {
            fleet.controls[0].play(Condition::WarmingUp).await.unwrap();
        }
        fleet.controls[1].mine(1).await.unwrap();
        let following = async {
            while !matches!(fetch(&client, 1, None).await, Fetched::Block { .. }) {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), following).await.expect("it gets the new block");
    }
}

#[tokio::test]
async fn a_slow_server_lends_only_its_estimate_to_a_quick_one_that_has_none() {
    let fleet = Fleet::of(&[1, 1]).await;
    let client = fleet.client_with_a_slow_second().await;
    block(&client, 0, None).await;

    fleet.controls[0].play(Condition::NoEstimate).await.unwrap();
    let polling = async {
        while !client.snapshot(OutPoint::null(), &[]).await.is_ok_and(|it| it.estimate.is_some()) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), polling).await.expect("it gets an estimate");
    assert!(client.rpc().name().ends_with(&fleet.controls[0].address().to_string()), "it has moved");
}

/// The client's first server has shown five blocks, and is then the fleet's second, which has none. Its other server is the fleet's third.
async fn client_whose_server_has_gone_back() -> (Fleet, Client) {
    let fleet = Fleet::of(&[1, 1, 1]).await;
    let [faulty, repaired, second] = [0, 1, 2].map(|it| format!("http://{}", fleet.controls[it].address()));
    fleet.controls[0].mine(5).await.unwrap();
    let (repair, first) = tokio::sync::watch::channel(faulty);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let forward = async move |call: String| {
        let call = http.post(first.borrow().clone()).body(call);
        call.send().await.unwrap().text().await.unwrap()
    };
    let door = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = PerServer::Each(vec![format!("http://{}", door.local_addr().unwrap()), second]);
    tokio::spawn(
        axum::serve(door, axum::Router::new().route("/", axum::routing::post(forward))).into_future(),
    );
    let client = Client::of(&Settings { url, ..Settings::one("", None) }, Network::default(), 0).unwrap();
    block(&client, 5, None).await;
    repair.send(repaired).unwrap();
    assert!(matches!(fetch(&client, 6, None).await, Fetched::NoneYet { .. }));
    (fleet, client)
}

#[tokio::test]
async fn a_server_that_lacks_the_nodes_newest_block_does_not_take_over_from_one_that_has_gone_back() {
    let (fleet, client) = client_whose_server_has_gone_back().await;

    fleet.controls[1].play(Condition::WarmingUp).await.unwrap();
    fleet.controls[2].mine(1).await.unwrap();

    assert!(matches!(fetch(&client, 6, None).await, Fetched::Failed(_)), "it has moved");
}

#[tokio::test]
async fn the_next_server_takes_over_from_one_that_was_repaired_after_it_had_shown_a_longer_false_branch() {
    let (fleet, client) = client_whose_server_has_gone_back().await;
    // The node drops the false branch, and begins to read Basalt again.
    block(&client, 0, None).await;

    fleet.controls[1].play(Condition::WarmingUp).await.unwrap();
    fleet.controls[2].mine(1).await.unwrap();
    let following = async {
        while !matches!(fetch(&client, 1, None).await, Fetched::Block { .. }) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), following).await.expect("it gets the new block");
}

/// The bound is a lower one, which a slow machine cannot break.
#[tokio::test]
async fn a_server_that_had_no_estimate_is_not_used_again_at_once() {
    let fleet = Fleet::of(&[1, 1]).await;
    block(&fleet.client, 0, None).await;
    let before_its_fault = std::time::Instant::now();
    fleet.controls[0].play(Condition::NoEstimate).await.unwrap();
    fleet.until_it_uses(1).await;

    fleet.controls[0].play(Condition::Healthy).await.unwrap();
    fleet.until_it_uses(0).await;
    assert!(before_its_fault.elapsed() >= crate::timeouts::BASALT_RETURN_AFTER);
}

#[tokio::test]
async fn the_cookie_is_read_again_after_core_has_replaced_it() {
    let answer = async |headers: HeaderMap| match headers["authorization"] == "Basic X19jb29raWVfXzpuZXc=" {
        true => Ok(axum::Json(json!([{"id": 0, "result": 7}]))),
        false => Err(StatusCode::UNAUTHORIZED),
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, directory) =
        (format!("http://{}", listener.local_addr().unwrap()), tempfile::tempdir().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    let cookie = directory.path().join(".cookie");
    let settings = Settings { cookie_file: cookie.clone().into(), ..Settings::one(url, None) };
    let client = Client::of(&settings, Network::default(), 0).unwrap();

    assert!(client.height().await.unwrap_err().to_string().contains(".cookie"));
    std::fs::write(&cookie, "__cookie__:old").unwrap();
    assert!(matches!(client.height().await, Err(Error::WrongPassword)));
    std::fs::write(&cookie, "__cookie__:new\r\n").unwrap();
    assert_eq!(client.height().await.unwrap(), BasaltHeight(7));
}

#[test]
fn settings_that_cannot_be_meant_are_refused_by_name() {
    for (text, cause) in [
        ("url = []", "`basalt.url`"),
        ("url = 'http://127.0.0.1:1'\np2p = ['', 'localhost:2']", "`basalt.url`"),
        ("url = 'http://127.0.0.1:1'\np2p = 'localhost'", "`basalt.p2p`"),
        ("url = 'http://user:hunter2@127.0.0.1:1'\ncookie_file = 'cookie'", "`cookie_file`"),
        ("url = 'https://127.0.0.1:1'\nca_cert = 'missing.pem'", "`basalt.ca_cert`"),
        ("url = ['http://127.0.0.1:1', 'user:hunter2@127.0.0.1:2']", "URL must look like"),
    ] {
        let error =
            Client::of(&toml::from_str(text).unwrap(), Network::default(), 0).err().unwrap().to_string();
        assert!(error.contains(cause) && !error.contains("hunter2"), "{error}");
    }
}
