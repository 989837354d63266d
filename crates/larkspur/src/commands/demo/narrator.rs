//! What the demo shows: a line for each thing that happens, above a panel that says how things stand.

use std::path::Path;
use std::time::{Duration, Instant};

use api::{AddressRole, Client, Status, VaultSummary};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use lab::Scenario;
use lab::run::{Options, Phase, Progress};
use primitives::{Epoch, Sats};
use tokio::sync::watch;

const REFRESH: Duration = Duration::from_millis(200);
const BAR_WIDTH: usize = 24;

pub(super) fn introduce(scenario: &Scenario, options: &Options, epoch_seconds: u64) {
    let (federation, coins) = (scenario.federation, count(scenario.vault_outputs.len()));
    let (keys, vault) = (count(scenario.producers.len()), btc(scenario.vault_outputs.iter().sum()));
    println!("Larkspur's withdrawal network, as real processes on this machine:");
    println!("  Basalt, a simulated Bitcoin, with a vault of {vault} in {coins} coins;");
    println!("  {} devices, of which every spend needs {};", federation.n, federation.m);
    println!(
        "  {} producers with {keys} keys, whose top 20 must cosign by more than half their weight.",
        options.nodes
    );
    println!(
        "Chain time runs {} times faster than yours, and Basalt's blocks come at random.",
        options.speed
    );
    println!("A new committee is elected about every {epoch_seconds} s. Ctrl-C stops everything.\n");
}

pub(super) async fn narrate(mut progress: watch::Receiver<Progress>) -> anyhow::Result<()> {
    let style = ProgressStyle::with_template("\n{spinner:.magenta} {msg}")?;
    let panel = ProgressBar::new_spinner().with_style(style).with_message("Starting the processes");
    panel.enable_steady_tick(Duration::from_millis(120));
    let clients =
        progress.wait_for(|now| now.clients.is_some()).await.ok().and_then(|now| now.clients.clone());
    if let Some((api, operator, basalt)) = clients {
        let Progress { other_api: other, genesis, .. } = progress.borrow().clone();
        if let Some(genesis) = genesis {
            panel.suspend(|| println!("Genesis    {genesis}"));
        }
        panel.suspend(|| show_endpoints(&api, &operator, other.as_ref(), &basalt));
        let mut narration = Narration {
            began: Instant::now(),
            paid: 0,
            office: Epoch::ZERO,
            home: Epoch::ZERO,
            to_sweep: 0,
            left: 0,
        };
        while progress.has_changed().is_ok() && progress.borrow().phase != Phase::Checking {
            if let (Ok(status), Ok(vault), Ok(election)) =
                tokio::join!(api.status(), api.vault(), api.election())
            {
                for line in narration.new_lines(&api, &status, &vault).await {
                    let seconds = narration.began.elapsed().as_secs();
                    panel.suspend(|| println!("{:>3}:{:02}  {line}", seconds / 60, seconds % 60));
                }
                panel.set_message(narration.panel_text(&status, &vault, &election));
            }
            tokio::time::sleep(REFRESH).await;
        }
    }
    panel.finish_and_clear();
    Ok(())
}

fn show_endpoints(api: &Client, operator: &Client, other: Option<&Client>, basalt: &basalt::control::Client) {
    let (url, credential, basalt) = (api.url(), basalt.credential(), basalt.address());
    println!("Dashboard  {url}/\nAPI        {url}/v1/openapi.json\nMetrics    {}/metrics", operator.url());
    if let Some(other) = other {
        println!("Other node {}/  (a producer's, with no index)", other.url());
    }
    println!("\nTo try `larkspur wallet` and `larkspur audit`, paste this into another terminal:");
    if let Some(directory) = std::env::current_exe().ok().as_deref().and_then(Path::parent) {
        println!("  export PATH=\"{}:$PATH\"", directory.display());
    }
    println!(
        "  export LARKSPUR_NODE={url} LARKSPUR_BASALT={basalt} LARKSPUR_BASALT_CREDENTIAL={credential}\n"
    );
}

/// What the demo has printed so far.
struct Narration {
    began: Instant,
    paid: u64,
    office: Epoch,
    home: Epoch,
    /// How many coins the recycle under way began with.
    to_sweep: usize,
    /// How many were left when we last looked. Late deposits to old addresses add to them.
    left: usize,
}

impl Narration {
    async fn new_lines(&mut self, api: &Client, status: &Status, vault: &VaultSummary) -> Vec<String> {
        let mut new_lines = Vec::new();
        let paid = status.withdrawals.paid;
        if paid > self.paid {
            let block = status.basalt_height.unwrap_or_default().0;
            let (first, last) = (self.paid, paid - 1);
            new_lines.push(match paid - first {
                1 => format!("Basalt block {block} pays withdrawal number {first}."),
                many => format!("Basalt block {block} pays {many} withdrawals, numbers {first} to {last}."),
            });
        }
        self.paid = paid;

        if status.office > self.office {
            self.office = status.office;
            let committee = api.signers().await.map_or(String::new(), |signers| {
                format!(
                    ": {} members, of whom the top {} are a majority",
                    signers.members.signers.len(),
                    signers.fewest_members
                )
            });
            new_lines.push(format!("The committee of {} takes office{committee}.", self.office));
        }
        let home = vault.addresses.iter().find(|address| address.role == AddressRole::Current);
        let left = old_coins(vault);
        if let Some(home) = home.filter(|home| home.epoch > self.home) {
            (self.home, self.to_sweep) = (home.epoch, left);
            let address = home.address.get(..20).unwrap_or_default();
            new_lines.push(format!(
                "The baton is handed over to {address}…, and {} coins are to follow.",
                count(left)
            ));
        } else if self.to_sweep > 0 && left == 0 {
            new_lines.push(format!(
                "The recycle is done: {} is at the address of {}.",
                btc(vault.holdings),
                self.home
            ));
            self.to_sweep = 0;
        } else if self.to_sweep > 0 && left < self.left {
            new_lines.push(format!(
                "Sweeps bring the coins at old addresses from {} down to {}.",
                count(self.left),
                count(left)
            ));
        }
        self.left = left;
        new_lines
    }

    fn panel_text(&self, status: &Status, vault: &VaultSummary, election: &api::Election) -> String {
        let counts = status.withdrawals;
        let between = |later: u64, earlier| HumanCount(later.saturating_sub(earlier));
        let left = old_coins(vault);
        let recycle = match self.to_sweep {
            _ if self.office > self.home => "waiting for Basalt to mine the handover".into(),
            0 => "none under way".into(),
            all => format!("{} {} coins left", bar(all.saturating_sub(left) as u64, all as u64), count(left)),
        };
        let (tip, sealed, basalt) =
            (status.tip.height.0, status.sealed.height.0, status.basalt_height.unwrap_or_default().0);
        [
            format!("Chains       Larkspur at {tip}, sealed to {sealed} · Basalt at {basalt}"),
            format!(
                "  Withdrawals  {} recorded → {} saved → {} pending → {} paid",
                between(counts.recorded, counts.saved),
                between(counts.saved, counts.accepted),
                between(counts.accepted, counts.paid),
                HumanCount(counts.paid)
            ),
            format!(
                "  Vault        {} = {} owed + {} reserve",
                btc(vault.holdings),
                btc(vault.owed),
                btc(vault.reserve)
            ),
            format!(
                "  Election     {} for {}",
                bar(election.blocks_counted, election.epoch_blocks),
                election.epoch
            ),
            format!("  Recycle      {recycle}"),
        ]
        .join("\n")
    }
}

fn old_coins(vault: &VaultSummary) -> usize {
    let old = vault.addresses.iter().filter(|address| address.role == AddressRole::Retired);
    old.map(|address| address.coins_worth_sweeping).sum()
}

fn bar(done: u64, all: u64) -> String {
    let filled = (done.min(all) * BAR_WIDTH as u64 / all.max(1)) as usize;
    "█".repeat(filled) + &"░".repeat(BAR_WIDTH - filled)
}

fn count(number: usize) -> HumanCount {
    HumanCount(number as u64)
}

fn btc(sats: Sats) -> String {
    format!("{}.{:02} BTC", HumanCount(sats.0 / 100_000_000), sats.0 / 1_000_000 % 100)
}
