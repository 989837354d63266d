//! Reading Basalt's blocks for payments that no node knows, and how much that shows.

use anyhow::Context;
use api::Status;
use bitcoin::OutPoint;
use primitives::BasaltHeight;
use serde::Serialize;

use super::leads::Leads;
use crate::output::advise;
use crate::progress::Progress;
use crate::span::Span;

const ASK_ANOTHER: &str = "Run the command again with a node that is up to date.";
const NAME_THE_HEIGHT: &str = "Look up Basalt's present height at a source that you trust, and run the command again with --through HEIGHT.";
const LET_IT_CATCH_UP: &str =
    "Run the command again once that server has caught up, or name another with --basalt.";

/// The blocks that were read. A scan says nothing about any other.
#[derive(Clone, Copy, Serialize)]
pub(super) struct Heights {
    from: BasaltHeight,
    through: BasaltHeight,
}

pub(super) struct Scan {
    /// Every payment to the addresses in those blocks, spent or not.
    pub(super) payments: Vec<OutPoint>,
    pub(super) heights: Heights,
    /// Whether earlier blocks can hold payments too.
    is_partial: bool,
    /// Whether it looked only for the addresses that this wallet has noted.
    is_of_noted: bool,
    /// The signer sets to which its owner has confined it.
    epochs: Option<Span>,
    customers: Option<Span>,
    skips_noted: bool,
    /// Why it may have missed a payment that it was asked to find, and what to do.
    pub(super) blind_spot: Option<(&'static str, &'static str)>,
}

impl Scan {
    /// Reads up to the server's tip, which the owner knows to be at least `present`. It adds the vault's later addresses to `leads`.
    pub(super) async fn run(
        basalt: &basalt_client::Client,
        from: BasaltHeight,
        present: Option<BasaltHeight>,
        leads: &mut Leads,
    ) -> anyhow::Result<Self> {
        let (from, mut through) = (from.max(leads.first_block), None);
        let (mut progress, mut payments) = (Progress::new(), Vec::new());
        for height in (from.0..=u32::MAX).map(BasaltHeight) {
            let block =
                basalt.block_at(height).await.with_context(|| format!("reading block {}", height.0))?;
            let Some((block, tip)) = block else { break };
            progress.show((), format!("reading block {} of {}", height.0, tip.0));
            for tx in &block.transactions {
                leads.vaults.follow(tx);
                let own =
                    (0..).zip(&tx.outputs).filter(|(_, it)| leads.addresses.get(&it.script_pubkey).is_some());
                payments.extend(own.map(|(vout, _)| OutPoint::new(tx.txid, vout)));
            }
            through = Some(height);
        }
        let Some(through) = through else {
            return Err(advise(
                "a reorg has undone the block at which the scan starts",
                "Run the command again.",
            )
            .into());
        };
        let is_partial = from > leads.first_block;
        let blind_spot = missing_sets(leads, is_partial).or(missing_blocks(leads, through, present));
        let blind_spot = blind_spot.or(leads.skips_noted.then_some((
            "this wallet has noted more addresses than one scan can look for, so it left out those beyond --customers",
            "Scan for the other customers too, or for fewer --epochs at a time.",
        )));
        Ok(Self {
            payments,
            heights: Heights { from, through },
            is_partial,
            is_of_noted: leads.status.is_none(),
            epochs: leads.epochs,
            customers: leads.customers,
            skips_noted: leads.skips_noted,
            blind_spot,
        })
    }

    /// What was searched, as a sentence.
    pub(super) fn extent(&self) -> String {
        let Heights { from, through } = self.heights;
        let addresses =
            if self.is_of_noted { ", only for the addresses that this wallet has noted" } else { "" };
        let rest = if self.is_partial {
            ". Earlier blocks may hold payments too, which --scan without a height finds"
        } else {
            ""
        };
        let epochs = self.epochs.map(|it| format!(", only for epochs {it}")).unwrap_or_default();
        let noted = if self.skips_noted { "" } else { ", and those that this wallet has shown" };
        let customers = self.customers.map_or(
            "Without --customers, it finds only those customers' addresses that this wallet has shown".into(),
            |it| format!("It looked for the customers {it}{noted}"),
        );
        format!(
            "The scan read Basalt's blocks {} to {}{addresses}{epochs}{rest}. {customers}",
            from.0, through.0
        )
    }
}

/// Why a node that is behind may have named too few signer sets.
fn missing_sets(leads: &Leads, is_partial: bool) -> Option<(&'static str, &'static str)> {
    if leads.is_current || leads.status.is_none() {
        return None;
    }
    if leads.vaults.has_found_more {
        return Some(("the vault has had signer sets that this node does not know", ASK_ANOTHER));
    }
    is_partial.then_some((
        "only a scan from genesis can show whether this node knows all the signer sets",
        ASK_ANOTHER,
    ))
}

/// Why Basalt may have blocks beyond `last`. A server that lags looks exactly like one that does not, so someone else must say.
fn missing_blocks(
    leads: &Leads,
    last: BasaltHeight,
    present: Option<BasaltHeight>,
) -> Option<(&'static str, &'static str)> {
    match (&leads.status, present) {
        (Some(node), _) if node.basalt_height > Some(last) => {
            Some(("your Basalt server is behind the node", LET_IT_CATCH_UP))
        }
        (_, Some(present)) => (present > last)
            .then_some(("your Basalt server has not reached the height of --through", LET_IT_CATCH_UP)),
        (Some(node), None)
            if node.reason.as_ref().is_some_and(|it| it.starts_with(Status::BEHIND_BASALT)) =>
        {
            Some((
                "the node is behind Basalt, so it cannot show that your Basalt server is not",
                NAME_THE_HEIGHT,
            ))
        }
        (_, None) => (!leads.is_current).then_some((
            "no node is up to date, so nothing shows that your Basalt server is",
            NAME_THE_HEIGHT,
        )),
    }
}
