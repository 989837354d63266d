//! One account on several machines, whose calls are lost while the nodes restart. A seed chooses the commands and the faults.
//! Whatever a command says, by its exit code or its error, must agree with what the two chains do.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use api::{MAX_PAGE, PageQuery, RequestStatus, State};
use chain::{Action, Request};
use primitives::{RequestId, Sats};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, from_value, json};

use crate::fates::{outbox, restart_all};
use crate::http::answer;
use crate::network::{Network, RECIPIENT, TOTAL, until};
use crate::proxy::{self, Loss};

const MACHINES: [&str; 3] = ["wallet.key", "second.key", "third.key"];
const STEPS: usize = 70;
const RESTART_EVERY: usize = 7;

/// A payment that the owner wants. No two have the same amount.
#[derive(Default)]
struct Order {
    amount: u64,
    reference: Option<String>,
    /// Without a reference, only the machine that was told that it is new may run it again.
    home: &'static str,
    /// Whether that one has shown it as saved, so that the same command means a second payment.
    is_shown: bool,
    /// The requests for it with which a command has succeeded.
    accepted: Vec<RequestId>,
    has_asked_to_cancel: bool,
}

struct Story {
    network: Network,
    rng: ChaCha8Rng,
    lossy: String,
    orders: Vec<Order>,
    /// Every request, and the machine that was the first to file it.
    signed: BTreeMap<RequestId, (Request, &'static str)>,
    /// What the wallet has said will never be paid.
    dead_requests: BTreeSet<RequestId>,
    dead_references: BTreeSet<String>,
}

impl Story {
    async fn new(seed: u64) -> Self {
        let (network, mut rng) = (Network::running().await, ChaCha8Rng::seed_from_u64(seed));
        for machine in &MACHINES[1..] {
            fs::copy(network.path(MACHINES[0]), network.path(machine)).unwrap();
        }
        let mut faults = ChaCha8Rng::seed_from_u64(rng.random());
        let loss = move |path: &str| {
            let is_sending = matches!(path, "/v1/requests" | "/v1/requests/batch");
            match faults.random_range(0..if is_sending { 12 } else { 400 }) {
                0 => Loss::Call,
                1 => Loss::Answer,
                _ => Loss::Nothing,
            }
        };
        let lossy = proxy::start_lossy(network.operator_url("device-1"), loss, |_, _, _| ()).await;
        let (orders, signed, dead_requests, dead_references) = Default::default();
        Self { network, rng, lossy, orders, signed, dead_requests, dead_references }
    }

    async fn run(&self, machine: &str, words: &[&str]) -> Result<Value, api::Error> {
        let command = [&["wallet", "--json", "--key", machine, "--node", &self.lossy], words].concat();
        let (succeeded, said) = self.network.output(self.network.command(&command)).await;
        println!("{machine} {words:?}\n{said}");
        let json: Value = serde_json::from_str(said.lines().last().unwrap()).unwrap();
        if succeeded { Ok(json) } else { Err(from_value(json).unwrap()) }
    }

    /// The requests in a machine's outbox.
    fn signed_on(&self, machine: &str) -> Vec<Request> {
        let mut requests = outbox(&self.network, machine);
        requests.sort_by_key(|it| (it.action.amount(), it.nonce()));
        requests
    }

    async fn withdrawals(&self) -> Vec<RequestStatus> {
        let (node, all) = (self.network.client("device-1"), PageQuery { from: None, limit: Some(MAX_PAGE) });
        answer(async || node.withdrawals(all).await).await.unwrap().items
    }

    async fn step(&mut self) {
        let mut machine = MACHINES[[0, 0, 0, 0, 1, 2][self.rng.random_range(0..6)]];
        let choice = self.rng.random_range(0..10);
        let mut own = self.signed_on(machine);
        own.retain(|it| it.action.is_payment());
        own.dedup_by_key(|it| it.id());
        match own[own.len().saturating_sub(3)..].choose(&mut self.rng) {
            Some(request) if choice < 2 => self.amend(machine, request).await,
            _ if choice < 5 && !self.orders.is_empty() => {
                let index = self.rng.random_range(self.orders.len().saturating_sub(5)..self.orders.len());
                if self.orders[index].reference.is_none() {
                    machine = self.orders[index].home;
                }
                self.pay(machine, index).await;
            }
            _ => {
                let number = self.orders.len();
                // By a slip, it may get the reference of the one before.
                let slip = self.orders.last().and_then(|it| it.reference.clone());
                let reference = [None, None, Some(format!("order-{number}")), slip]
                    .choose(&mut self.rng)
                    .unwrap()
                    .clone();
                self.orders.push(Order {
                    amount: 100_000 + number as u64,
                    reference,
                    home: machine,
                    ..Order::default()
                });
                self.pay(machine, number).await;
            }
        }
        for request in self.signed_on(machine) {
            self.signed.entry(request.id()).or_insert((request, machine));
        }
    }

    async fn pay(&mut self, machine: &'static str, index: usize) {
        let Order { amount, reference, is_shown, .. } = &self.orders[index];
        let (amount, text) = (*amount, format!("{amount}sat"));
        let max_fee = ["--max-fee", if self.rng.random_ratio(2, 3) { "1sat" } else { "9000sat" }];
        let outcome = match reference {
            None if *is_shown => return,
            None => {
                self.run(machine, &[&["withdraw", &text, RECIPIENT, "--new"][..], &max_fee].concat()).await
            }
            Some(reference) if self.rng.random_ratio(1, 3) => {
                self.network.write(
                    "list.csv",
                    &format!("reference,address,amount\n{reference},{RECIPIENT},{text}\nTotal,,{text}\n"),
                );
                self.run(machine, &[&["pay", "list.csv", TOTAL, "--yes"][..], &max_fee].concat()).await
            }
            Some(reference) => {
                let withdraw = ["withdraw", &text, RECIPIENT, "--reference", reference];
                self.run(machine, &[&withdraw[..], &max_fee].concat()).await
            }
        };
        match outcome {
            Ok(shown) => self.note(machine, index, &shown),
            Err(error) if error.is_final || error.cancelled => {
                let is_this = |it: &RequestStatus| {
                    it.is_saved() && it.withdrawal.as_ref().unwrap().amount == Sats(amount)
                };
                assert!(!self.withdrawals().await.iter().any(is_this), "{amount} sat is paid: {error:?}");
                self.dead_references.extend(self.orders[index].reference.clone().filter(|_| error.cancelled));
            }
            Err(_) => {}
        }
    }

    /// A command for an order has succeeded.
    fn note(&mut self, machine: &'static str, index: usize, shown: &Value) {
        let Ok(status) = from_value::<RequestStatus>(shown.clone()) else {
            let Order { amount, reference, .. } = &self.orders[index];
            let action = Action::Withdraw {
                script: crate::http::recipient(),
                amount: Sats(*amount),
                max_fee: Sats(1),
            };
            let id =
                action.named_id(self.network.key("wallet"), &reference.as_ref().unwrap().parse().unwrap());
            assert!(shown.to_string().contains(&id.to_string()), "{shown}");
            return self.orders[index].accepted.push(id);
        };
        let mut signed = MACHINES.map(|it| self.signed_on(it)).into_iter().flatten();
        // A request that is saved leaves the outbox.
        let amount = status.withdrawal.as_ref().map(|it| it.amount);
        let amount = amount.or_else(|| signed.find(|it| it.id() == status.id).map(|it| it.action.amount()));
        let order = &mut self.orders[index];
        assert_eq!(amount, Some(Sats(order.amount)), "it succeeded with another payment");
        order.accepted.push(status.id);
        order.is_shown |= status.is_saved() && machine == order.home;
    }

    async fn amend(&mut self, machine: &'static str, request: &Request) {
        let index = self.orders.iter().position(|it| Sats(it.amount) == request.action.amount()).unwrap();
        let (id, command) = (
            request.id(),
            *["cancel", "cancel", "status", "resend", "reprice"].choose(&mut self.rng).unwrap(),
        );
        let (name, is_cancelling) = (id.to_string(), command == "cancel");
        let wait = (is_cancelling && self.rng.random()).then_some("--wait");
        self.orders[index].has_asked_to_cancel |= is_cancelling;
        let is_cancelled =
            match self.run(machine, &Vec::from_iter([command, &name].into_iter().chain(wait))).await {
                Ok(shown) if is_cancelling => from_value::<RequestStatus>(shown).unwrap().is_saved(),
                Ok(shown) => return self.note(machine, index, &shown),
                Err(error) => {
                    self.dead_requests.extend(error.is_final.then_some(id));
                    error.cancelled
                }
            };
        if is_cancelled {
            self.dead_requests.insert(id);
            self.dead_references.extend(self.orders[index].reference.clone());
        }
    }

    /// Whatever was signed arrives after all, cancellations first, and at a fee that suffices. Returns the paid withdrawals.
    async fn settle(&self) -> Vec<RequestStatus> {
        let (node, secret) =
            (self.network.client("device-1"), keyfile::read_one(&self.network.path(MACHINES[0])).unwrap());
        let genesis = node.status().await.unwrap().genesis;
        let mut open = Vec::from_iter(MACHINES.into_iter().flat_map(|it| self.signed_on(it)));
        // A request whose command has succeeded goes ahead of one whose command has failed.
        let accepted = BTreeSet::from_iter(self.orders.iter().flat_map(|it| &it.accepted).copied());
        open.sort_by_key(|it| (it.nonce(), it.action.is_payment(), !accepted.contains(&it.id())));
        for request in &mut open {
            if let Action::Withdraw { script, amount, .. } = request.action.clone() {
                *request = request.signed_again(
                    genesis,
                    &secret,
                    Action::Withdraw { script, amount, max_fee: Sats::MAX },
                );
            }
        }
        until("each is saved or dead", async || {
            let statuses = node.requests(open.iter().map(Request::id).collect()).await.ok()?;
            let outcomes = node.submit_batch(&open).await.ok()?;
            let mut have_ended = statuses.iter().zip(outcomes).map(|(status, outcome)| {
                status.as_ref().is_some_and(RequestStatus::is_saved)
                    || matches!(outcome, api::Outcome::Refused(it) if it.is_final || it.code == api::ErrorCode::Expired)
            });
            open.retain(|_| !have_ended.next().unwrap());
            open.is_empty().then_some(())
        })
        .await;
        until("all are paid", async || {
            Some(self.withdrawals().await).filter(|all| all.iter().all(|it| it.state == State::Paid))
        })
        .await
    }

    async fn judge(&self) {
        let mut paid = BTreeMap::new();
        for status in self.settle().await {
            let api::WithdrawalStatus { amount, reference, payment, .. } = status.withdrawal.unwrap();
            let at = payment.map(|it| json!([it.txid, it.vout])).unwrap();
            let output: Value = self.network.basalt().rpc("gettxout", at).await.unwrap();
            assert_eq!((output["value"].as_f64().unwrap() * 1e8).round(), amount.0 as f64);
            assert!(paid.insert(amount.0, status.id).is_none(), "{amount} is paid twice");
            assert!(!self.dead_requests.contains(&status.id), "{amount} was called dead");
            assert!(
                reference.is_none_or(|it| !self.dead_references.contains(&it)),
                "{amount} was called cancelled"
            );
        }
        assert!(paid.len() > 3, "too little has happened");

        // A payment whose command has succeeded can lose its nonce or reference only to another machine, which cannot know of it.
        let node = self.network.client("device-1");
        let sealed = node.status().await.unwrap().sealed.height;
        let accepted = BTreeSet::from_iter(self.orders.iter().flat_map(|it| &it.accepted));
        for order in &self.orders {
            for (request, machine) in order
                .accepted
                .iter()
                .filter_map(|id| self.signed.get(id))
                .filter(|(it, _)| !it.ends_by(sealed))
            {
                let rivals = self.signed.values().filter(|(it, on)| {
                    on == machine
                        && it.place() == request.place()
                        && it.id() != request.id()
                        && !it.ends_by(sealed)
                });
                for (rival, _) in rivals {
                    let id = rival.id();
                    assert!(!accepted.contains(&id), "{machine} has succeeded with {id} and its rival");
                    let has_won = answer(async || node.requests(vec![id]).await).await.unwrap() != [None];
                    assert!(!has_won || order.has_asked_to_cancel, "{machine} has dropped {}", request.id());
                }
            }
        }
    }
}

async fn play(seed: u64) {
    let mut story = Story::new(seed).await;
    for step in 1..=STEPS {
        story.step().await;
        if step % RESTART_EVERY == 0 {
            println!("every node restarts");
            restart_all(&mut story.network).await;
        }
    }
    story.judge().await;
}

/// `WALLET_SEED` plays another story.
#[tokio::test]
async fn every_exit_code_and_every_final_word_agrees_with_the_chains() {
    match std::env::var("WALLET_SEED") {
        Ok(seed) => play(seed.parse().unwrap()).await,
        Err(_) => _ = tokio::join!(play(1), play(2)),
    }
}
