//! Two of an exchange's workers share one account, and a load balancer sends their calls to different nodes.

use api::{Client, PageQuery};
use bitcoin::ScriptBuf;
use chain::Request;
use chain::testing::recipient;
use lab::cluster::NodeId;
use primitives::Sats;

use crate::stage::{Play, Stage, devices, pools};

/// Makes one payment, and believes what it is told.
struct Worker<'a> {
    stage: &'a Stage,
    request: Request,
}

fn sign(stage: &Stage, nonce: u64, to: ScriptBuf) -> Request {
    let (network, secret) = (stage.cluster().genesis().hash(), stage.cluster().keyring().bystander());
    Request::withdraw(network, &secret, nonce, to, Sats(10_000))
}

impl Worker<'_> {
    /// Sends its request, and signs a new one if the node says that this one is dead. True once it is saved.
    async fn call(&mut self, node: &Client, to: ScriptBuf) -> bool {
        if node.submit(&self.request).await.is_err_and(|error| error.is_final()) {
            let nonce = self.stage.ask(async || node.account(self.request.account).await).await.next_nonce;
            self.request = sign(self.stage, nonce, to);
            self.stage.ask(async || node.submit(&self.request).await).await;
        }
        node.request(self.request.id()).await.is_ok_and(|status| status.is_some_and(|it| it.is_saved()))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_workers_that_pick_the_same_nonce_at_different_nodes_each_pay_once() {
    let mut stage = Stage::open(Play::default()).await;
    let (near, far) = (NodeId::Device(0), NodeId::Producer(1));
    stage.stop_mining().await;
    stage.faults().partition(vec![Vec::new(), [devices(11..15), pools([1])].concat()]).unwrap();
    stage.cluster().faults_in_force().await;

    // Each request reaches one side. The second worker's retry then meets the first one's request.
    let requests = [0, 1].map(|worker| sign(&stage, 0, recipient(worker)));
    for (node, request) in [near, far].into_iter().zip(&requests) {
        stage.ask(async || stage.api(node).relay(request).await).await;
    }
    stage.until_at(near, "it can judge a request", crate::stage::is_well).await;
    let [first, second] = requests;
    let mut worker = Worker { stage: &stage, request: second };
    worker.call(stage.api(near), recipient(1)).await;
    let requests = [first, worker.request];

    // The request that was refused wins, since the node that holds it makes the next block.
    stage.faults().heal().unwrap();
    stage.set_hashrates(&[(1, 1.0)]).await;
    for (number, request) in requests.into_iter().enumerate() {
        let mut worker = Worker { stage: &stage, request };
        let mut nodes = stage.running().into_iter().cycle();
        let is_saved = async || worker.call(stage.api(nodes.next()?), recipient(number)).await.then_some(());
        stage.until("the worker's payment is saved", is_saved).await;
    }

    let queue = stage.ask(async || stage.api(far).withdrawals(PageQuery::starting_at(0)).await).await.items;
    let paid: Vec<_> = queue.into_iter().map(|status| status.withdrawal.unwrap().script).collect();
    assert_eq!(paid, [recipient(1), recipient(0)]);
    stage.close().await;
}
