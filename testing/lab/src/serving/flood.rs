//! Clients that each ask their next question as soon as they have checked the last answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use api::Balance;
use hyper::Uri;
use primitives::{Bech32Key, Key, Sats};
use tokio::task::JoinSet;

use super::answers::{self, Account, Deposits, Quote, Said, Signers, Vault};
use super::connection::Connection;
use super::users::Order;
use crate::report::Percentiles;

/// What is asked, with what the client knows of the answer.
pub(super) enum Topic {
    Status,
    Request(Box<Order>),
    Account(Key, Balance),
    Quote(Sats),
    Vault,
    /// How many devices there are.
    Signers(usize),
    Deposits(Key),
}

pub(super) struct Question {
    path: Uri,
    topic: Topic,
}

/// The running clients.
pub(super) struct Flood {
    clients: JoinSet<anyhow::Result<Tally>>,
    is_over: Arc<AtomicBool>,
    began: Instant,
}

/// What some clients got.
#[derive(Default)]
pub(super) struct Tally {
    /// How long each call took, in microseconds, whether or not it was refused.
    pub(super) waits: Vec<i64>,
    pub(super) served: usize,
    /// These were told to try again.
    pub(super) refused: usize,
    pub(super) elapsed: Duration,
}

impl Question {
    pub(super) fn about(topic: Topic) -> anyhow::Result<Self> {
        let path = match &topic {
            Topic::Status => "/v1/status".into(),
            Topic::Request(order) => format!("/v1/requests/{}", order.id),
            Topic::Account(key, _) => format!("/v1/accounts/{}", Bech32Key(*key)),
            Topic::Quote(amount) => format!("/v1/quote?amount={}", amount.0),
            Topic::Vault => "/v1/vault".into(),
            Topic::Signers(_) => "/v1/signers".into(),
            Topic::Deposits(key) => format!("/v1/accounts/{}/deposits", Bech32Key(*key)),
        };
        Ok(Self { path: path.parse()?, topic })
    }

    /// Returns false if the node refuses for now, and fails if its answer is wrong.
    async fn ask(&self, node: &mut Connection, said: &Said) -> anyhow::Result<bool> {
        let (path, before) = (self.path.clone(), said.so_far());
        let checked = match &self.topic {
            Topic::Status => return said.check_status(&node.call(path, None).await??, before),
            Topic::Request(order) => {
                node.call(path, None).await?.map(|it| answers::check_request(&it, order, before))
            }
            Topic::Account(key, balance) => {
                node.call(path, None).await?.map(|it: Account| it.check(*key, *balance))
            }
            Topic::Quote(amount) => node.call(path, None).await?.map(|it: Quote| it.check(*amount)),
            Topic::Vault => node.call(path, None).await?.map(|it: Vault| it.check()),
            Topic::Signers(devices) => node.call(path, None).await?.map(|it: Signers| it.check(*devices)),
            Topic::Deposits(key) => node.call(path, None).await?.map(|it: Deposits| it.check(*key)),
        };
        match checked {
            Ok(verdict) => verdict.map(|()| true),
            Err(refusal) if refusal.retryable && refusal.code != api::ErrorCode::NotFound => Ok(false),
            Err(denial) => Err(denial.into()),
        }
    }
}

impl Flood {
    /// Opens one connection for each of `nodes`. Each client goes round the `questions` from a place of its own.
    pub(super) async fn begin(
        nodes: &[api::Client],
        questions: &Arc<[Question]>,
        said: &Said,
    ) -> anyhow::Result<Self> {
        let connections = futures::future::try_join_all(nodes.iter().map(Connection::open)).await?;
        let mut flood = Self { clients: JoinSet::new(), is_over: Arc::default(), began: Instant::now() };
        for (place, mut node) in connections.into_iter().enumerate() {
            let first = place * questions.len() / nodes.len();
            let (questions, said, is_over) = (questions.clone(), said.clone(), flood.is_over.clone());
            flood.clients.spawn(async move {
                let mut tally = Tally::default();
                while !is_over.load(Ordering::Relaxed) {
                    let question = &questions[(first + tally.waits.len()) % questions.len()];
                    let began = Instant::now();
                    let is_served =
                        question.ask(&mut node, &said).await.with_context(|| question.path.clone())?;
                    tally.record(began, is_served.into(), (!is_served).into());
                }
                Ok(tally)
            });
        }
        Ok(flood)
    }

    /// Waits for the calls that are under way.
    pub(super) async fn end(self) -> anyhow::Result<Tally> {
        self.is_over.store(true, Ordering::Relaxed);
        Tally::of(self.clients, self.began).await
    }
}

impl Tally {
    pub(super) fn record(&mut self, began: Instant, served: usize, refused: usize) {
        self.waits.push(began.elapsed().as_micros() as i64);
        self.served += served;
        self.refused += refused;
    }

    /// Waits for all `clients`, and adds up.
    pub(super) async fn of(clients: JoinSet<anyhow::Result<Self>>, began: Instant) -> anyhow::Result<Self> {
        let tallies = clients.join_all().await;
        let mut all = Self { elapsed: began.elapsed(), ..Self::default() };
        for tally in tallies {
            let Self { waits, served, refused, .. } = tally?;
            all.waits.extend(waits);
            (all.served, all.refused) = (all.served + served, all.refused + refused);
        }
        ensure!(all.served > 0, "every call was refused");
        Ok(all)
    }

    pub(super) fn figures(self) -> Vec<(&'static str, f64)> {
        let rate = self.served as f64 / self.elapsed.as_secs_f64();
        let waits = Percentiles::of(self.waits)
            .map(|it| [("p50_ms", it.p50), ("p99_ms", it.p99), ("max_ms", it.max)]);
        let waits = waits.into_iter().flatten().map(|(name, micros)| (name, micros as f64 / 1e3));
        [("per_second", rate), ("refused", self.refused as f64)].into_iter().chain(waits).collect()
    }
}
