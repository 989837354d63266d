//! After the last event: waiting until the work is done, or until it is clear that it will not be.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use api::{AddressRole, Committee, Status, SyncState, VaultAddress};
use oracle::Books;
use primitives::{BasaltHeight, Epoch, Height};
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::Phase;
use super::early_end::HURRIED_BLOCK_SECONDS;
use super::final_state::FinalState;
use super::gather::read_books;
use super::player::Player;
use crate::cluster::NodeId;
use crate::faults::injector::sitting_device;
use crate::observe::network::Endpoint;
use crate::observe::watcher;

const POLL: Duration = Duration::from_millis(200);
/// With very short epochs, two of them may pass without a Basalt block. Luck alone must not fail a run.
const LEAST_BASALT_BLOCKS: u32 = 20;
/// How long a finished run goes on for loose ends, in Basalt blocks: a late deposit must be mined, swept and buried.
const LOOSE_END_BLOCKS: u32 = 14;
/// Dust is swept with the dust budget, which comes with a handover or once that is late. A run waits two epochs for it, within these limits.
const LEAST_BLOCKS_FOR_DUST: u64 = 40;
const MOST_BLOCKS_FOR_DUST: u64 = 60;
/// How long a network that has halted is watched, in Basalt blocks, to see that it pays nothing wrongly.
const HALTED_BLOCKS: u32 = 6;
/// Larkspur has stopped if it makes no block in the time of this many.
const STALL_BLOCKS: u64 = 100;
/// A replacement waits for the last one to be buried, for its delay of one epoch, and for an election. The run gives it
/// this many epochs and this many Basalt blocks.
const FOR_A_REPLACEMENT: (u64, u64) = (4, 40);
/// How long the nodes may take to read Basalt's last block.
const CATCH_UP: Duration = Duration::from_secs(10);

/// Where the three clocks stood at some moment.
#[derive(Clone, Copy)]
struct Mark {
    instant: Instant,
    height: Height,
    basalt: BasaltHeight,
}

impl Player {
    /// Returns with Basalt paused and nothing left to do, or with the reason for giving up.
    pub(super) async fn finish(&mut self) -> Result<(FinalState, Books), String> {
        let mut countdown = self.mark();
        // Hostile devices may stall the sweeps and still let set after set take office, each with a later deadline.
        // This is the latest that a set elected by now can have, whether or not it is known to be in office yet.
        let last_deadline = countdown.basalt.plus(self.network.genesis.params.emergency_delay_blocks);
        let (mut last_block, mut done_since, mut halted_since) = (countdown, None, None);
        let (mut hurried, hurry_every) =
            (countdown.instant, self.network.genesis.real_time(HURRIED_BLOCK_SECONDS));
        let mut progress = 0;
        let mut replacing = (self.replacements.left(), countdown.instant);
        loop {
            self.keep_house();
            let now = self.mark();
            if replacing.0 > 0 && now.instant - replacing.1 < self.time_for_a_replacement() {
                countdown = now;
            }
            if replacing.0 != self.replacements.left() {
                (replacing, countdown) = ((self.replacements.left(), now.instant), now);
            }
            // A set forwards only so many deposits in a block, and a coinbase has one memo, so a burst can outlast short epochs.
            if std::mem::replace(&mut progress, self.background.depositors().progress()) < progress {
                countdown = now;
            }
            if self.cut_at.is_some() && now.instant - hurried >= Duration::from_millis(hurry_every.0) {
                hurried = now.instant;
                self.network.basalt.mine(1).await.map_err(|error| error.to_string())?;
            }
            let waiting_for = match self.closing().await {
                Ok(closing) => {
                    let grace_blocks = LOOSE_END_BLOCKS
                        + self.blocks_for_dust(&closing).max(self.blocks_for_rules(&closing.status));
                    let may_wait = now.basalt < done_since.get_or_insert(now.basalt).plus(grace_blocks);
                    // The work was done in time, so a recycle that begins during the extra wait gets its own two epochs.
                    if may_wait {
                        countdown = now;
                    }
                    match self.loose_end(&closing).filter(|_| may_wait) {
                        Some(loose_end) => loose_end,
                        None => match self.freeze().await {
                            Ok(closing) => return Ok(closing),
                            Err(reason) => reason,
                        },
                    }
                }
                Err(reason) => reason,
            };
            if now.height > last_block.height {
                last_block = now;
            }
            if now.basalt < last_deadline && self.awaits_the_deadline(now) {
                countdown = now;
            }
            let is_given_up = self.alarm().is_some() && !self.operators.are_recovering();
            halted_since = halted_since.or(Some(now.basalt)).filter(|_| is_given_up);
            if halted_since.is_some_and(|since| now.basalt >= since.plus(HALTED_BLOCKS))
                || self.is_overdue(countdown, last_block, now)
            {
                return Err(waiting_for);
            }
            self.progress.send_modify(|progress| progress.phase = Phase::Draining(waiting_for));
            sleep(POLL).await;
        }
    }

    fn time_for_a_replacement(&self) -> Duration {
        let (genesis, (epochs, basalt_blocks)) = (&self.network.genesis, FOR_A_REPLACEMENT);
        let on_basalt: Duration =
            genesis.real_time(basalt_blocks * genesis.params.basalt_block_seconds).into();
        self.network.blocks_time(epochs * genesis.params.epoch_blocks) + on_basalt
    }

    fn two_epochs_on_basalt(&self) -> u64 {
        let params = &self.network.genesis.params;
        (2 * params.epoch_blocks * params.block_seconds).div_ceil(params.basalt_block_seconds)
    }

    /// Rules that both layers have approved come into force an epoch later.
    fn blocks_for_rules(&self, status: &Status) -> u32 {
        let is_coming =
            status.incoming_amendment.is_some() && self.operators.await_newer_rules_than(status.rules);
        if is_coming { self.two_epochs_on_basalt() as u32 } else { 0 }
    }

    fn blocks_for_dust(&self, FinalState { vault, payments, .. }: &FinalState) -> u32 {
        let blocks = self.two_epochs_on_basalt();
        let has_dust = dust(&vault.addresses, &payments.maturing_at) > 0;
        if has_dust && blocks <= MOST_BLOCKS_FOR_DUST { blocks.max(LEAST_BLOCKS_FOR_DUST) as u32 } else { 0 }
    }

    fn mark(&self) -> Mark {
        let basalt = self.network.view().basalt_height;
        Mark { instant: Instant::now(), height: *self.network.height.borrow(), basalt }
    }

    /// Two epochs have passed: in blocks, or on the clock if the chains have all but stopped.
    fn is_overdue(&self, since: Mark, last_block: Mark, now: Mark) -> bool {
        let blocks = 2 * self.network.genesis.params.epoch_blocks;
        let elapsed = |blocks| now.instant - since.instant >= self.network.blocks_time(blocks);
        let stalled = now.instant - last_block.instant >= self.network.blocks_time(STALL_BLOCKS);
        let grown =
            now.height.since(since.height) >= blocks && now.basalt >= since.basalt.plus(LEAST_BASALT_BLOCKS);
        grown || stalled && elapsed(blocks) || elapsed(10 * blocks.max(STALL_BLOCKS))
    }

    /// Whether some address that matters lacks a quorum, and can still hope for its emergency leaf.
    fn awaits_the_deadline(&self, now: Mark) -> bool {
        let view = self.network.view();
        let mut relevant =
            view.offices.iter().rev().enumerate().filter_map(|(age, office)| {
                (age == 0 || view.unswept.contains(&office.epoch)).then_some(office)
            });
        let basalt_is_seen = view.basalt_seen.elapsed() < self.network.blocks_time(10 * STALL_BLOCKS);
        basalt_is_seen
            && relevant.any(|office| now.basalt < office.deadline && self.needs_the_deadline(office))
    }

    fn needs_the_deadline(&self, office: &Committee) -> bool {
        self.network.signers_of(office).is_some_and(|signers| self.cluster.needs_the_deadline(&signers))
    }

    /// Why the signing has stopped, if too few devices are free of alarms for it to go on.
    fn alarm(&self) -> Option<String> {
        let federation = &self.network.genesis.federation;
        let in_seat = |seat| sitting_device(&self.cluster, &self.network, seat);
        let devices: Vec<_> = (0..federation.devices().len()).map(in_seat).collect();
        let view = self.network.view();
        let alarms = devices
            .into_iter()
            .filter_map(|node| view.status_of(node)?.alarms.iter().find(|alarm| alarm.stops_signing));
        let alarm = alarms.into_iter().nth(federation.devices().len() - federation.threshold())?;
        Some(format!("signing has stopped: {}", alarm.message))
    }

    /// The front runner's last word, if the queue is empty, no old address holds a coin worth sweeping, and no deposit address holds
    /// one worth forwarding.
    async fn closing(&self) -> Result<FinalState, String> {
        if let Some(alarm) = self.alarm() {
            return Err(alarm);
        }
        let (background, unsaved) = (self.background.unfinished(), self.clients.unsaved());
        let depositors = self.background.depositors();
        // In this order, so that a payment which is made in between is not missed by both.
        let deposits =
            async { anyhow::Ok((depositors.review().await?, depositors.by_address.waiting().await?)) };
        let (payments, deposits) =
            timeout(CATCH_UP, deposits).await.ok().and_then(Result::ok).ok_or("Basalt cannot be read")?;
        let (endpoint, _) = self.network.front_runner().ok_or("no node answers")?;
        let status =
            self.network.status(&endpoint).await.ok_or("the node that is furthest along does not answer")?;
        let why = status.delay.as_ref().map_or(String::new(), |delay| format!(" ({})", delay.message));
        let vault = endpoint.api.vault().await.map_err(|error| format!("{}: {error}", endpoint.node))?;
        let old = || vault.addresses.iter().filter(|address| address.role == AddressRole::Retired);
        let handing_over = vault.addresses.iter().any(|address| address.role == AddressRole::Incoming);
        let unswept = vault.addresses.iter().filter(|address| {
            address.coins_worth_sweeping > 0 || handing_over && address.role == AddressRole::Current
        });
        self.network.view().unswept = unswept.map(|address| address.epoch).collect();

        let unpaid = status.withdrawals.recorded.saturating_sub(status.withdrawals.paid);
        let coins: usize = old().map(|address| address.coins_worth_sweeping).sum();
        let uncredited = deposits.last_forward.map_or(0, |height| {
            vault
                .deposits
                .saturating_sub(vault.deposits_credited)
                .max((status.basalt_height < Some(height)).into())
        });
        for (count, what) in [
            (background as u64, "events are still under way"),
            (payments.unpaid as u64, "deposits have yet to be paid"),
            (self.replacements.left() as u64, "devices are not replaced"),
            (self.unready_followers(&endpoint, &status) as u64, "followers have not become ready"),
            (unsaved as u64, "requests are not saved"),
            (unpaid, "withdrawals are not paid"),
            (handing_over.into(), "handover is not mined"),
            (coins as u64, "coins at old addresses are worth sweeping"),
            (deposits.due as u64, "deposits are not forwarded"),
            (uncredited, "deposits are not credited"),
        ] {
            if count > 0 {
                return Err(format!("{count} {what}{why}"));
            }
        }
        Ok(FinalState { endpoint, status, vault, small_deposits: deposits.small, payments })
    }

    /// What is still worth a short wait, since it makes for books and committees that are easier to audit.
    fn loose_end(
        &self,
        FinalState { status, vault, small_deposits, payments, .. }: &FinalState,
    ) -> Option<String> {
        let uncredited =
            vault.deposits.saturating_sub(vault.deposits_credited) + payments.unmined.len() as u64;
        let elected = status.election_rates.elected > status.office;
        [
            (uncredited, "deposits are not credited"),
            (*small_deposits as u64, "small deposits are not forwarded"),
            (dust(&vault.addresses, &payments.maturing_at), "small coins are at old addresses"),
            (elected.into(), "elected committee is not in office"),
            (self.operators.await_newer_rules_than(status.rules).into(), "amendment is not in force"),
            (self.laggards(status) as u64, "nodes are catching up"),
        ]
        .into_iter()
        .find_map(|(count, what)| (count > 0).then(|| format!("{count} {what}")))
    }

    /// How many followers have joined and never been ready, although they can reach a node that is.
    fn unready_followers(&self, front: &Endpoint, status: &Status) -> usize {
        let (view, side) = (self.network.view(), self.cluster.side_of(front.node));
        let joined = (0..self.cluster.joined()).map(NodeId::Follower);
        let able = joined
            .filter(|&node| status.sync_state == SyncState::Ready && self.cluster.side_of(node) == side);
        able.filter(|&node| view.recoveries.iter().all(|it| it.node != node)).count()
    }

    /// How many working nodes that can reach the front runner have yet to agree with it.
    fn laggards(&self, front: &Status) -> usize {
        let side = self.network.front_runner().map(|(endpoint, _)| self.cluster.side_of(endpoint.node));
        let view = self.network.view();
        let agrees = |status: &Status| {
            status.sync_state == SyncState::Ready
                && (status.office, status.withdrawals.paid) == (front.office, front.withdrawals.paid)
        };
        let watched = self.network.endpoints.iter().map(|endpoint| endpoint.node);
        let peers = watched.filter(|&node| Some(self.cluster.side_of(node)) == side);
        peers
            .filter(|&node| self.cluster.is_working(node) && !view.status_of(node).is_some_and(agrees))
            .count()
    }

    /// Stops Basalt, and makes sure that no block or change of office slipped in first. If one did, Basalt goes on.
    async fn freeze(&self) -> Result<(FinalState, Books), String> {
        let basalt = &self.network.basalt;
        let frozen = async {
            basalt.pause().await.map_err(|error| error.to_string())?;
            let closing = loop {
                // Basalt is asked last, so the status and the vault's figures are of the same block.
                let closing = self.closing().await?;
                let tip = basalt.rpc("getblockcount", json!([])).await.map_err(|error| error.to_string())?;
                if closing.status.basalt_height == Some(BasaltHeight(tip)) {
                    break closing;
                }
                sleep(POLL / 4).await;
            };
            watcher::learn_blocks(&self.network, &closing.endpoint, closing.status.tip).await;
            Ok::<_, String>(closing)
        };
        let frozen = match timeout(CATCH_UP, frozen).await {
            Ok(Ok(closing)) => self.books_at(&closing).await.map(|books| (closing, books)),
            Ok(Err(reason)) => Err(reason),
            Err(_) => Err("Basalt cannot be read".into()),
        };
        if frozen.is_ok() {
            watcher::census(&self.network).await;
        } else {
            let _ = timeout(CATCH_UP, basalt.resume()).await;
        }
        frozen
    }

    /// Larkspur cannot be stopped, so the balances are those of the closing state only if no block has changed one meanwhile.
    async fn books_at(&self, closing: &FinalState) -> Result<Books, String> {
        let FinalState { endpoint, status, .. } = closing;
        let books = read_books(&self.network, &self.scenario, closing).await;
        let books = books.map_err(|error| format!("reading the books: {error:#}"))?;
        let later = self.network.status(endpoint).await.ok_or("the closing node no longer answers")?;
        watcher::learn_blocks(&self.network, endpoint, later.tip).await;
        match self.network.view().blocks.differ_in_money(status.tip.hash, later.tip.hash) {
            Some(false) => Ok(books),
            Some(true) => Err("a block moved money while the books were read".into()),
            None => Err("the final chain could not be read".into()),
        }
    }
}

/// How many coins at old addresses are worth a short wait. Each handover leaves one set's connectors for the next to sweep, so a run that
/// waited for those would never be done. Nor does it wait at an address where a coinbase is `maturing`.
fn dust(addresses: &[VaultAddress], maturing: &BTreeSet<Epoch>) -> u64 {
    let in_connectors = oracle::CONNECTOR.saturating_mul(oracle::CONNECTORS as u64);
    let has_only_connectors =
        |it: &VaultAddress| it.value <= in_connectors && it.value.0.is_multiple_of(oracle::CONNECTOR.0);
    let old = addresses.iter().filter(|it| it.role == AddressRole::Retired && !has_only_connectors(it));
    old.filter(|it| !maturing.contains(&it.epoch)).map(|address| address.coins as u64).sum()
}

#[cfg(test)]
mod tests {
    use primitives::Sats;

    use super::*;

    #[test]
    fn a_run_waits_for_dust_but_not_for_connectors_that_have_been_retired() {
        let holding = |sats| VaultAddress {
            epoch: Epoch::ZERO,
            role: AddressRole::Retired,
            address: String::new(),
            script: bitcoin::ScriptBuf::new(),
            coins: 1,
            value: Sats(sats),
            coins_worth_sweeping: 0,
            deadline: BasaltHeight::ZERO,
            sweep_delay: None,
        };
        assert_eq!(
            [330, 331, 3_300, 3_630].map(|sats| dust(&[holding(sats)], &BTreeSet::new())),
            [0, 1, 0, 1]
        );
    }
}
