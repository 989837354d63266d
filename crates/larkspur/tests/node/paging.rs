//! Paging through a list hides nothing.

use std::collections::{BTreeMap, BTreeSet};

use api::{PageQuery, RequestsQuery};
use chain::{Action, Once, Request};
use lab::cluster::NodeId;
use lab::scenario::AccountId;
use primitives::{Height, Sats};

use crate::network::{Network, eventually};

#[tokio::test]
async fn an_accounts_requests_are_all_listed_although_a_reorg_records_them_higher_between_two_pages() {
    let mut network = Network::with_producers(&[0.1, 0.3, 0.3, 0.3]).await;
    let nodes = Vec::from_iter(network.cluster.nodes());
    let (light, heavy) = nodes.split_at(5);
    network.cluster.partition(vec![light.to_vec(), heavy.to_vec()]).unwrap();
    network.cluster.faults_in_force().await;
    let [node, rival] = [NodeId::Device(0), heavy[0]].map(|it| network.cluster.client(it).unwrap().clone());
    let (account, genesis) =
        (network.cluster.keyring().account(AccountId(0)), network.cluster.genesis().hash());
    let withdraw =
        |nonce| Request::withdraw(genesis, &account, nonce, chain::testing::recipient(0), Sats(1_000));
    let requests = Vec::from_iter((0..5).map(withdraw));
    let ids = Vec::from_iter(requests.iter().map(Request::id));
    let heights = async || -> Option<BTreeSet<Height>> {
        node.submit_batch(&requests).await.ok()?;
        node.requests(ids.clone()).await.ok()?.into_iter().map(|it| it?.height).collect()
    };
    let top = *eventually("they are recorded", heights).await.last().unwrap();
    eventually("the other side is ahead", async || {
        rival.status().await.ok().filter(|it| it.tip.height > top.plus(20))
    })
    .await;
    let page = async |from| {
        let (unsaved, page) = (RequestsQuery { unsaved: Some(true) }, PageQuery { from, limit: Some(2) });
        eventually("it lists them", async || node.account_requests(account.key(), unsaved, page).await.ok())
            .await
    };

    let mut last = page(None).await;
    // Too little weight is left for a seal, so they stay in the list of the unsaved.
    heavy[1..].iter().for_each(|&it| network.cluster.kill(it).unwrap());
    network.cluster.heal().unwrap();
    eventually("they are recorded higher", async || heights().await.filter(|it| it.first() > Some(&top)))
        .await;

    let mut listed = BTreeSet::from_iter(last.items.iter().map(|it| it.id));
    while last.next.is_some() {
        last = page(last.next).await;
        listed.extend(last.items.iter().map(|it| it.id));
    }
    assert_eq!(listed, BTreeSet::from_iter(ids));
}

#[tokio::test]
async fn a_page_of_one_holds_both_waiting_requests_that_share_its_position() {
    let mut network = Network::start().await;
    let host = NodeId::Device(0);
    network.cluster.kill(host).unwrap();
    network.reconfigure(host, |config| config.api.as_mut().unwrap().index = true);
    network.cluster.restart(host).unwrap();
    let node = network.cluster.client(host).unwrap().clone();
    let (account, genesis) =
        (network.cluster.keyring().account(AccountId(0)), network.cluster.genesis().hash());

    // Their limit holds them in the mempool, where 26 bits of an id give the position.
    let held = |number: u32| {
        let (script, amount) = (chain::testing::recipient(0), Sats(1_000));
        let action = Action::Withdraw { script, amount, max_fee: Sats(1) };
        let once = Once::Named { last_height: Height(2_000) };
        Request::sign_as(genesis, &account, once, action, number.to_string().parse().unwrap())
    };
    let mut seen = BTreeMap::new();
    let twins = (0..).map(held).find_map(|request| {
        let position = u32::from_be_bytes(*request.id().0.first_chunk().unwrap()) % (1 << 26);
        Some([seen.insert(position, request.clone())?, request])
    });
    let twins = twins.unwrap();
    for twin in &twins {
        eventually("it takes the request", async || node.submit(twin).await.ok()).await;
    }

    let page = PageQuery { from: None, limit: Some(1) };
    let list = async || node.account_requests(account.key(), RequestsQuery::default(), page).await.ok();
    // Until its index is complete, it does not look there.
    eventually("it has its index", async || node.account_history(account.key(), page).await.ok()).await;
    let listed = BTreeSet::from_iter(eventually("it lists them", list).await.items.iter().map(|it| it.id));
    assert_eq!(listed, BTreeSet::from_iter(twins.iter().map(Request::id)));
}
