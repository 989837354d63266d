//! The one road from an order to a signature. A single payment takes it as a list of one.
//!
//! Only a [`Checked`] row can be signed, and only this module makes one. So no command can lack a check that another has.

mod allowance;
mod fees;
mod rewritten;
mod twins;

use std::collections::{BTreeMap, BTreeSet};

use api::{AccountRequest, MAX_PAGE, RequestStatus, State};
use chain::{Action, Once, Reference, Request};
use primitives::{Bech32Key, GenesisHash, Key, RequestId, Sats, SecretKey};

pub(crate) use self::fees::Fees;
use self::fees::{Earlier, Quotes};
pub(crate) use self::twins::Source;
#[cfg(test)]
pub(crate) use self::twins::other_spellings;
use crate::output::advise;
use crate::problems::Problems;
use crate::records::Records;
use crate::spend::{Consent, Spend, check_funds, pays_the_vault};
use crate::{Wallet, with_retries};

const OWN_ACCOUNT_ADVICE: &str = "See what it did with `larkspur wallet status --reference`, naming that account. If this is another payment, \
    give it another reference.";

/// Something to be signed, whose reference names no other request.
pub(crate) struct Row<'a> {
    /// Its line in the list, or 0.
    pub(crate) line: u64,
    pub(crate) reference: &'a Reference,
    /// The fee limit in it is not read.
    pub(crate) action: &'a Action,
    /// What the owner's records say of this reference. For the cancellation of a row, that is the payment.
    pub(crate) subject: &'a Action,
    /// The id that an earlier run has given it, if there was one.
    pub(crate) id: RequestId,
    pub(crate) status: Option<&'a RequestStatus>,
    /// An earlier signature of it that has been found at the node, and verified.
    pub(crate) signed: Option<&'a Request>,
}

/// A row that may be signed as it stands.
pub(crate) struct Checked {
    reference: Reference,
    action: Action,
}

/// What came of checking some rows.
#[derive(Default)]
pub(crate) struct Bill {
    /// In the order of the rows. One is refused by itself only if it exceeds a spender's limit, since that must hold up no other.
    pub(crate) rows: Vec<Result<Checked, api::Error>>,
    /// What the rows that the balance has yet to pay for cost in fees at the present price.
    pub(crate) fees: Sats,
    /// The most that any signature of theirs allows.
    pub(crate) most_fees: Sats,
    /// What there is to pay them from, if they take anything.
    pub(crate) funds: Option<Sats>,
}

/// How far earlier runs have taken a row.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    /// No signature of it is valid, so other payments are free to take its money.
    Unsigned,
    /// It is held up or lost, and its money is set aside.
    SetAside,
    /// The next block can record it, and the node counts its money as spent.
    OnItsWay,
    Recorded,
}

/// A row with its fee limit.
struct Priced {
    action: Action,
    stage: Stage,
    /// The highest limit of an earlier signature that is still valid.
    offered: Option<Sats>,
    /// What it would be charged now.
    fee: Sats,
    /// What it would take from the account now.
    cost: Sats,
}

impl Priced {
    /// A cancellation may use the money of the payment that it replaces, and an advertisement's own producer carries it for free.
    fn needs_funds(&self) -> bool {
        self.stage < Stage::OnItsWay && !matches!(self.action, Action::Cancel | Action::Advertise { .. })
    }

    fn needs_more_than_is_set_aside(&self) -> bool {
        let is_raised = self.action.max_fee().is_some() && Some(self.fee) > self.offered;
        self.needs_funds() && (self.stage == Stage::Unsigned || is_raised)
    }
}

impl Checked {
    /// All that can be checked without a node. Nothing there shows the market, so a fee limit is judged by the amount alone.
    pub(crate) fn offline(
        reference: Reference,
        action: Action,
        consent: Consent,
    ) -> Result<Self, api::Error> {
        if reference.is_empty() || !action.is_payment() && action != Action::Cancel {
            return Err(advise(chain::RequestError::CannotBeNamed, "Nothing was signed."));
        }
        Spend::of(&action, action.max_fee().unwrap_or_default()).check(consent)?;
        Ok(Self { reference, action })
    }

    pub(crate) fn action(&self) -> &Action {
        &self.action
    }

    pub(crate) fn sign(self, network: GenesisHash, secret: &SecretKey, account: Key, once: Once) -> Request {
        Request::sign_for(network, secret, account, once, self.action, self.reference)
    }
}

impl Wallet {
    /// Sets each row's fee limit, and checks all that bears on signing it. It fails if there are `problems` already.
    pub(crate) async fn check(
        &self,
        records: &Records,
        rows: &[Row<'_>],
        list: (Source, &BTreeSet<String>),
        fees: Fees,
        mut problems: Problems,
    ) -> anyhow::Result<Bill> {
        self.rule_out_twins(records, rows, list, &mut problems).await?;
        self.rule_out_the_own_account(records, rows, &mut problems).await?;
        self.rule_out_vaults(rows, &mut problems).await?;
        problems.into_result()?;

        let may_wait = |it: &Row| {
            !matches!(it.action, Action::Cancel | Action::Advertise { .. })
                && stage_of(it, records) < Stage::Recorded
        };
        let waiting = if rows.iter().any(may_wait) { self.waiting(records).await? } else { Vec::new() };
        let priced = self.price_all(records, rows, &waiting, fees).await?;
        let refusals = self.over_the_limit(&priced).await?;
        let unpaid = priced.iter().zip(&refusals).filter(|it| it.1.is_none()).map(|it| it.0);
        let unpaid = Vec::from_iter(unpaid.filter(|it| it.stage < Stage::OnItsWay));
        let sum = |part: fn(&Priced) -> Sats| {
            unpaid.iter().map(|it| part(it)).fold(Sats::ZERO, Sats::saturating_add)
        };

        let mut funds = None;
        if unpaid.iter().any(|it| it.needs_funds()) {
            let own = rows.iter().map(|it| (it.reference, it.id));
            let funds = *funds.insert(self.funds_among(records, &waiting, own).await?);
            if unpaid.iter().any(|it| it.needs_more_than_is_set_aside()) {
                let is_signed = unpaid.iter().all(|it| it.stage == Stage::SetAside);
                check_funds(sum(|it| it.cost), funds)
                    .map_err(|it| if is_signed { stays_valid(it) } else { it })?;
            }
        }
        let (fees, most_fees) =
            (sum(|it| it.fee), sum(|it| it.action.max_fee().max(it.offered).unwrap_or(it.fee)));
        let rows = rows.iter().zip(priced).zip(refusals).map(|((row, Priced { action, .. }), refusal)| {
            refusal.map_or_else(|| Ok(Checked { reference: row.reference.clone(), action }), Err)
        });
        Ok(Bill { rows: rows.collect(), fees, most_fees, funds })
    }

    /// Checks a list of one, and tells the owner what is about to be signed.
    pub(crate) async fn check_one(
        &self,
        records: &Records,
        row: Row<'_>,
        fees: Fees,
    ) -> anyhow::Result<Checked> {
        let is_recorded = stage_of(&row, records) == Stage::Recorded;
        let list = (Source::CommandLine, &BTreeSet::new());
        let mut bill = self.check(records, &[row], list, fees, Problems::default()).await?;
        let checked = bill.rows.remove(0)?;
        if !is_recorded {
            eprintln!("  {}", Quotes::default().spend(self, &checked.action).await?);
        }
        Ok(checked)
    }

    /// Until a spender has signed for its account, nothing stops a run that names no account. That run has used the key's own references.
    async fn rule_out_the_own_account(
        &self,
        records: &Records,
        rows: &[Row<'_>],
        problems: &mut Problems,
    ) -> anyhow::Result<()> {
        let Some(own) = self.key().ok().map(|it| it.key()).filter(|&it| it != records.account.key) else {
            return Ok(());
        };
        let new = rows.iter().filter(|it| it.action.is_payment() && stage_of(it, records) == Stage::Unsigned);
        let mut used = Vec::new();
        for batch in Vec::from_iter(new).chunks(MAX_PAGE) {
            let references = Vec::from_iter(batch.iter().map(|it| it.reference.clone()));
            let answers = self.are_used_by(own, &references).await?;
            used.extend(batch.iter().zip(answers).filter(|it| it.1).map(|(it, _)| (it.line, it.reference)));
        }
        if !used.is_empty() && self.as_spender().await?.is_some() {
            for (line, reference) in used {
                let why = format!(
                    "this key has paid or cancelled {reference} in its own account, {}",
                    Bech32Key(own)
                );
                problems.add_with(line, why, OWN_ACCOUNT_ADVICE);
            }
        }
        Ok(())
    }

    async fn rule_out_vaults(&self, rows: &[Row<'_>], problems: &mut Problems) -> anyhow::Result<()> {
        let taproot = Vec::from_iter(rows.iter().filter_map(|it| match it.action {
            Action::Withdraw { script, .. } if it.status.is_none() && script.is_p2tr() => {
                Some((it.line, script))
            }
            _ => None,
        }));
        if !taproot.is_empty() {
            let sets = with_retries(async || self.node.working_committees().await).await?;
            let vaults = BTreeSet::from_iter(sets.into_iter().map(|it| it.script));
            for (line, _) in taproot.into_iter().filter(|(_, script)| vaults.contains(*script)) {
                problems.refuse(line, pays_the_vault());
            }
        }
        Ok(())
    }

    async fn price_all(
        &self,
        records: &Records,
        rows: &[Row<'_>],
        waiting: &[AccountRequest],
        fees: Fees,
    ) -> anyhow::Result<Vec<Priced>> {
        // Another spender's terms may be a thief's.
        let own_key = self.key().ok().map(|it| it.key());
        let is_own = |spender: Option<Key>| spender.is_none() || spender == own_key;
        let at_node = waiting.iter().filter(|it| is_own(it.spender.map(|it| it.0)));
        let at_node = BTreeMap::from_iter(at_node.filter_map(|it| Some((it.id, it.max_fee?))));

        let (mut quotes, mut priced, mut problems) = (Quotes::default(), Vec::new(), Problems::default());
        for row in rows {
            let signed =
                records.valid(row.id).into_iter().chain(row.signed.filter(|it| !it.ends_by(records.sealed)));
            let agreed = signed.filter(|it| is_own(it.spender)).filter_map(|it| it.action.max_fee()).max();
            let earlier = Earlier { agreed, offered: agreed.max(at_node.get(&row.id).copied()) };
            match quotes.price(self, row.action, stage_of(row, records), earlier, fees).await? {
                Ok(it) => priced.push(it),
                Err(refusal) => problems.refuse(row.line, refusal),
            }
        }
        Ok(problems.into_result().map(|()| priced)?)
    }
}

fn stage_of(row: &Row, records: &Records) -> Stage {
    match row.status {
        Some(status) if status.state > State::Submitted => Stage::Recorded,
        Some(status) if status.waiting.is_none() => Stage::OnItsWay,
        None if records.valid(row.id).is_none() => Stage::Unsigned,
        _ => Stage::SetAside,
    }
}

fn stays_valid(refusal: api::Error) -> api::Error {
    let what_to_do = "What was signed earlier stays valid, so do not pay it anew. Deposit more, or wait until the fee falls.";
    api::Error { what_to_do: what_to_do.into(), ..refusal }
}
