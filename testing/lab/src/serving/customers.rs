//! An exchange buys a watch for all its customers, and gets their addresses from its own node.

use std::time::Instant;

use anyhow::{Context, ensure};
use api::{
    AddressBatch, AddressBatchQuery, Client, ClientError, DepositAddressQuery, MAX_PAGE, WatchPriceQuery,
};
use bitcoin::ScriptBuf;
use bitcoin::hashes::Hash;
use chain::{Action, Request, Watch};
use futures::{StreamExt, TryStreamExt};
use primitives::{Key, SecretKey};
use tokio::time::{sleep, timeout};
use vault::{AddressTerms, CUSTOMER_FEE_LIMIT, DepositAddresses};

use super::stage::{POLL, Stage};
use crate::cluster::NodeId;

const BATCHES_AT_ONCE: usize = 4;
/// The client derives one of this many addresses again. To check all would take it longer than the node takes.
const CHECK_EVERY: u32 = 97;

/// An account whose customers have the numbers from 1 up.
pub(super) struct Exchange {
    pub(super) account: Key,
    pub(super) customers: u32,
    pub(super) node: NodeId,
    pub(super) client: Client,
    /// The query for all of them.
    all: AddressBatchQuery,
    addresses: DepositAddresses,
}

pub(super) async fn measure(stage: &mut Stage<'_>) -> anyhow::Result<()> {
    let exchange = Exchange::open(stage).await?;
    let began = Instant::now();
    exchange.buy_watch(stage).await?;
    let sealed = began.elapsed();
    let firsts = (1..=exchange.customers).step_by(MAX_PAGE);
    let batches = futures::stream::iter(firsts).map(|first| exchange.fetch_batch(first));
    timeout(stage.patience(), batches.buffer_unordered(BATCHES_AT_ONCE).try_collect::<()>()).await??;
    exchange.await_watch(stage).await?;
    let all = began.elapsed();
    stage.report(
        "customers",
        [("watch_sealed_seconds", sealed.as_secs_f64()), ("served_seconds", all.as_secs_f64())],
    );

    let cpu_before = stage.cluster.usage_since_start(exchange.node)?.cpu;
    let (began, duration) = (Instant::now(), stage.trial.duration);
    let numbers = (1..=exchange.customers).cycle().take_while(|_| began.elapsed() < duration);
    let calls = futures::stream::iter(numbers).map(|customer| exchange.fetch_one(customer));
    let calls = calls.buffer_unordered(stage.trial.connections).try_collect::<Vec<()>>();
    let calls = timeout(duration + stage.patience(), calls).await??.len() as f64;
    let (time, usage) = (began.elapsed(), stage.cluster.usage_since_start(exchange.node)?);
    let figures = [
        ("served_cpu_seconds", cpu_before.as_secs_f64()),
        ("single_calls_per_second", calls / time.as_secs_f64()),
        ("single_call_cpu_us", (usage.cpu - cpu_before).as_secs_f64() * 1e6 / calls),
        ("peak_mib", usage.peak_kib as f64 / 1024.0),
    ];
    stage.report("customers", figures);
    Ok(())
}

impl Exchange {
    /// Starts its node.
    pub(super) async fn open(stage: &mut Stage<'_>) -> anyhow::Result<Self> {
        let (account, customers) = (SecretKey::from_seed(b"exchange").key(), stage.trial.customers);
        let node = stage.add_follower().await?;
        let client = stage.client(node)?;
        let all = AddressBatchQuery { first: 1, last: customers, limit: Some(1), epoch: None, max_fee: None };
        let AddressBatch { epoch, internal_key, merkle_root, .. } =
            timeout(stage.patience(), answered(|| client.deposit_addresses(account, all))).await??;
        let addresses = DepositAddresses::new(internal_key, merkle_root.to_byte_array())
            .context("the key is no point")?;
        Ok(Self {
            account,
            customers,
            node,
            client,
            all: AddressBatchQuery { epoch: Some(epoch), ..all },
            addresses,
        })
    }

    /// Returns once the watch is saved. Another account pays for it, so that the exchange's balance is the sum of its deposits.
    pub(super) async fn buy_watch(&self, stage: &Stage<'_>) -> anyhow::Result<()> {
        let Self { account, customers, ref client, .. } = *self;
        let query = WatchPriceQuery { addresses: customers.into(), epoch: self.all.epoch };
        let purchase = async {
            let api::WatchPrice { epoch, fee, .. } = answered(|| client.watch_price(query)).await?;
            let watch = Watch {
                epoch,
                account,
                max_fee: CUSTOMER_FEE_LIMIT,
                customers: Some((1..=customers).into()),
            };
            let (network, payer) = (stage.cluster.genesis().hash(), stage.cluster.keyring().bystander());
            let request = Request::sign(network, &payer, 0, Action::Watch { watch, fee });
            let id = answered(|| client.submit(&request)).await?.id;
            while !answered(|| client.request(id)).await?.is_some_and(|it| it.is_saved()) {
                sleep(POLL).await;
            }
            Ok(())
        };
        timeout(stage.patience(), purchase).await.context("the watch has not been saved")?
    }

    /// Returns once every node has derived every address.
    pub(super) async fn await_watch(&self, stage: &Stage<'_>) -> anyhow::Result<()> {
        let wait = async {
            for node in stage.cluster.nodes() {
                let node = stage.client(node)?;
                while !answered(|| node.deposit_addresses(self.account, self.all)).await?.watched {
                    sleep(POLL).await;
                }
            }
            Ok(())
        };
        timeout(stage.patience(), wait).await.context("the addresses are not watched")?
    }

    /// Derived without the node.
    pub(super) fn script_of(&self, customer: u32) -> ScriptBuf {
        self.addresses
            .of(AddressTerms::numbered(self.account, CUSTOMER_FEE_LIMIT, customer))
            .script_pubkey()
            .into()
    }

    async fn fetch_batch(&self, first: u32) -> anyhow::Result<()> {
        let query = AddressBatchQuery { first, limit: None, ..self.all };
        let batch = answered(|| self.client.deposit_addresses(self.account, query)).await?.addresses;
        let numbers = (first..=self.customers).take(MAX_PAGE);
        ensure!(batch.iter().map(|it| it.customer).eq(numbers), "the batch from {first} has other customers");
        batch.iter().try_for_each(|it| self.check(it.customer, &it.script))
    }

    async fn fetch_one(&self, customer: u32) -> anyhow::Result<()> {
        let query = DepositAddressQuery { epoch: self.all.epoch, max_fee: None, customer: Some(customer) };
        let given = answered(|| self.client.deposit_address(self.account, query)).await?;
        ensure!(given.watched && given.copied, "the paid watch does not cover {given:?}");
        self.check(customer, &given.script)
    }

    fn check(&self, customer: u32, script: &ScriptBuf) -> anyhow::Result<()> {
        let is_wrong = customer.is_multiple_of(CHECK_EVERY) && *script != self.script_of(customer);
        ensure!(!is_wrong, "customer {customer} was given another's address");
        Ok(())
    }
}

/// Repeats a call while the node says to.
pub(super) async fn answered<T, F: Future<Output = Result<T, ClientError>>>(
    call: impl Fn() -> F,
) -> Result<T, ClientError> {
    loop {
        match call().await {
            Err(error) if error.is_transient() => sleep(POLL).await,
            answer => return answer,
        }
    }
}
