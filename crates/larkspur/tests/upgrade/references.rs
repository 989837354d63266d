//! The references that the release recorded count under the new rules, and the API says what became of each repeat.

use api::{Client, ClientError, EntryKind, ErrorCode, HoldCause, PageQuery};
use chain::{Action, Once, Request};
use primitives::{Bech32Key, Height, Sats};

use crate::released::{Released, until};
use crate::{RECIPIENT, is_paid, payments, text};

const NAMED: Once = Once::Named { last_height: Height(1_000_000) };

/// The wallet's first nonce that the release did not use.
const NEXT_NONCE: u64 = 3;

fn withdraw(sats: u64) -> Action {
    Action::Withdraw {
        script: api::script_of(RECIPIENT).unwrap(),
        amount: Sats(sats),
        max_fee: Sats(100_000),
    }
}

/// The upgraded network once it has paid all that the release left, and a way to sign for its wallet.
async fn upgraded() -> (Released, impl Fn(Once, &str, Action) -> Request) {
    let mut network = Released::unpack().await;
    network.upgrade().await;
    network.until("follower", &format!("requests/{}", text(&network.told("unsaved")["id"])), is_paid).await;
    let genesis = network.client("follower").status().await.unwrap().genesis;
    let secret = keyfile::read_one(&network.path("wallet.key")).unwrap();
    (network, move |once, reference: &str, action| {
        Request::sign_as(genesis, &secret, once, action, reference.parse().unwrap())
    })
}

/// Sends a request until it gets a refusal that `holds`. The node must never say that it has taken it.
async fn refusal(node: &Client, request: &Request, holds: impl Fn(&api::Error) -> bool) -> api::Error {
    let send = async || match node.submit(request).await.unwrap_err() {
        ClientError::Api(error) => Some(error).filter(|it| !it.is_transient() && holds(it)),
        _ => None,
    };
    until("the request is refused", send).await
}

async fn submit(node: &Client, request: &Request) {
    until("the request is taken", async || node.submit(request).await.ok()).await;
}

async fn save(node: &Client, request: &Request) {
    submit(node, request).await;
    until("it is saved", async || node.request(request.id()).await.ok()?.filter(|it| it.is_saved())).await;
}

#[tokio::test]
async fn no_request_of_either_kind_pays_a_reference_that_the_release_paid_and_later_nonces_go_on() {
    let (network, sign) = upgraded().await;
    let node = network.client("follower");

    for reference in ["order-1", "order-2"] {
        let error = refusal(&node, &sign(NAMED, reference, withdraw(7_000)), |_| true).await;
        assert_eq!((error.code, error.is_final, error.cancelled), (ErrorCode::ReferenceUsed, true, false));
    }

    let repeat = sign(Once::Nonce(NEXT_NONCE), "order-1", withdraw(1_000_001));
    let behind = sign(Once::Nonce(NEXT_NONCE + 1), "order-4", withdraw(1_000_004));
    submit(&node, &behind).await;
    let account = until("the account is shown", async || node.account(behind.account).await.ok()).await;
    let hold = account.hold.map(|it| (it.nonce, it.cause));
    assert_eq!((account.held_up, hold), (true, Some((NEXT_NONCE, HoldCause::MissingRequest))));

    // To a client with nonces, `final` says that the nonce is used.
    let first = refusal(&node, &repeat, |_| true).await;
    assert!(matches!(
        (first.code, first.is_final),
        (ErrorCode::ReferenceUsed, false) | (ErrorCode::NonceUsed, true)
    ));
    let last = refusal(&node, &repeat, |error| error.is_final).await;
    assert_eq!((last.code, last.cancelled), (ErrorCode::NonceUsed, false));

    network.until("follower", &format!("requests/{}", behind.id()), is_paid).await;
    assert_eq!(payments(&network).await, [1_000_001, 1_000_002, 1_000_003, 1_000_004]);
    let (passed, findings) = network.run(&["audit", "--genesis", "genesis.json"]).await;
    assert!(passed, "{findings}");
}

#[tokio::test]
async fn named_requests_expire_and_are_cancelled_and_the_history_adds_up_across_the_upgrade() {
    let (network, sign) = upgraded().await;
    let node = network.client("follower");

    let late = sign(Once::Named { last_height: Height(5) }, "order-4", withdraw(1_000_004));
    let error = refusal(&node, &late, |_| true).await;
    assert_eq!((error.code, error.is_final), (ErrorCode::Expired, false));

    let transfer = Action::Transfer { to: chain::testing::account(0).key(), amount: Sats(9_000) };
    refusal(&node, &sign(Once::Nonce(NEXT_NONCE), "order-1", transfer.clone()), |it| it.is_final).await;
    let requests = [
        sign(NAMED, "order-4", withdraw(1_000_004)),
        sign(NAMED, "order-5", Action::Cancel),
        sign(NAMED, "opens-an-account", transfer.clone()),
        sign(NAMED, "opens-none", transfer),
    ];
    futures::future::join_all(requests.iter().map(|request| save(&node, request))).await;

    let error = refusal(&node, &sign(NAMED, "order-5", withdraw(1_000_005)), |_| true).await;
    assert_eq!((error.code, error.is_final, error.cancelled), (ErrorCode::ReferenceUsed, true, true));

    let (key, mut entries, mut from) = (late.account, Vec::new(), None);
    while from.is_some() || entries.is_empty() {
        let query = PageQuery { from, limit: Some(1) };
        let page = until("the index answers", async || node.account_history(key, query).await.ok()).await;
        entries.extend(page.items);
        from = page.next;
    }
    let (gains, costs): (Vec<_>, Vec<_>) =
        entries.iter().partition(|it| it.kind == EntryKind::Deposit || it.to == Some(Bech32Key(key)));
    let gained: Sats = gains.iter().map(|it| it.amount.saturating_sub(it.repaid)).sum();
    let spent: Sats = costs.iter().map(|it| it.amount + it.fee).sum();
    let account = until("the account is shown", async || node.account(key).await.ok()).await;
    assert_eq!((account.saved.balance + spent, gains.len(), costs.len()), (gained, 2, 8));
}
