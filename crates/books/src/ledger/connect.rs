//! What each transaction of a block does to the books.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use chain::{Credit, Rules};
use primitives::Sats;

use super::undo::{Change, Undo};
use super::{Books, Entries, Summary, total};
use crate::alarm::Alarm;
use crate::basalt::BasaltTx;
use crate::baton::{Baton, FIRST_PAYMENT};
use crate::coins::{Address, CONNECTOR, Claim, Coin, FeeOutput, connectors_of_a_set};
use crate::commitment::Commitment;
use crate::fetches::is_marked;
use crate::flow;
use crate::limit::Outlay;
use crate::records::PayoutRecord;
use crate::rescan::Rescan;
use crate::settlement::{Input, Settlement};

/// Connects the transactions of one block.
pub(super) struct BlockConnector<'a> {
    pub(super) books: &'a mut Books,
    pub(super) undo: Undo,
    pub(super) entries: Entries,
    pub(super) outlay: Outlay,
    /// What sweeps have not needed of their fee outputs.
    pub(super) change: Sats,
}

impl BlockConnector<'_> {
    /// The outputs of the coinbase that this block makes mature meet the baton, if they have been waiting beside it.
    pub(super) fn release_coinbase(&mut self) {
        let Books { coinbases, coins, summary, .. } = &*self.books;
        let Some(txid) = coinbases.maturing_at(summary.height) else { return };
        let outputs = coins.special().range(OutPoint::new(txid, 0)..=OutPoint::new(txid, u32::MAX));
        let waiting =
            outputs.filter(|(_, coin)| coin.address == summary.baton.address && !coin.is_ordinary());
        self.make_again(waiting.map(|(&outpoint, _)| outpoint).collect());
    }

    /// Starts to follow the addresses of `rescan`, with the coins that it found there.
    pub(super) fn adopt(&mut self, rescan: &Rescan) {
        rescan.coins.sorted().into_iter().for_each(|coin| self.make_deposit(coin));
        rescan.addresses.iter().for_each(|it| self.books.addresses.push(it, rescan.addresses.has_lapsed(it)));
        self.entries.named.extend(rescan.addresses.iter());
        self.entries.thefts.extend(rescan.theft);
    }

    pub(super) fn connect_tx(&mut self, tx: &BasaltTx) -> Result<(), Alarm> {
        let is_payout = tx.inputs.contains(&self.books.summary.baton.outpoint);
        let reserve = is_payout.then(|| self.books.balance(Sats::ZERO).reserve);
        let spent: Vec<Coin> = tx.inputs.iter().filter_map(|input| self.books.coins.remove(input)).collect();
        spent.iter().for_each(|coin| self.undo.spend(coin));
        let from = self.books.summary.baton.address;
        let first_fee_output =
            reserve.map_or(Ok(usize::MAX), |reserve| self.connect_payout(tx, &spent, reserve))?;
        // The fee is the one that stood before this block, so that a miner cannot choose it by the order of transactions.
        let deposit_fee = self.undo.summary.baton.prices.deposit_fee;
        let made = flow::coins_made(tx, &spent, &self.books.addresses, deposit_fee, self.entries.rules);

        let Summary { baton, height, .. } = self.books.summary;
        let moves_dust = is_payout && self.books.summary.dust.connect_payout(height, baton.address != from);
        self.change += change(&spent, &made, baton.address);
        // A payout spends only coins whose deposits are credited, and any claim that it spent would be lost.
        let lost_claims = spent.iter().map(Coin::claimed).sum();
        let stolen = if is_payout {
            lost_claims
        } else {
            flow::stolen(tx, &spent, &made, &self.books.addresses, baton.address)
        };
        self.entries.thefts.extend((stolen > Sats::ZERO).then_some((tx.txid, stolen)));
        if stolen > Sats::ZERO {
            let name = |claim: &Claim| (claim.origin(), claim.account);
            let kept = BTreeSet::from_iter(made.iter().flat_map(|coin| &coin.claims).map(name));
            let lost = spent.iter().flat_map(|coin| &coin.claims).filter(|it| !kept.contains(&name(it)));
            self.entries.lost.extend(lost.map(|&claim| (tx.txid, claim)));
        }
        self.entries.batons.extend(is_payout.then_some(baton));
        let is_forward = !is_payout && !spent.is_empty() && tx.outputs.len() > 1;
        self.entries.forwards.extend(is_forward.then_some(tx.txid));
        let continued = flow::naming_connector(tx, &spent).filter(|_| is_forward).map(|it| it.address);
        for mut coin in made.into_iter().filter(|coin| coin.outpoint != baton.outpoint) {
            let follows_payments = coin.outpoint.vout as usize >= first_fee_output;
            // A payout's own posting counts for its connectors, since it may also be the handover to the first set that needs them.
            coin.names_payments = coin.amount == CONNECTOR
                && ((follows_payments && self.books.rules().names_payments())
                    || (coin.outpoint.vout == 1 && continued == Some(coin.address)));
            let was_connector = |it: &Coin| it.is_connector && it.address == coin.address;
            let is_next_connector = coin.amount == CONNECTOR && spent.iter().any(was_connector);
            if follows_payments && coin.amount != CONNECTOR {
                let fee_output = Some(FeeOutput { height, made_for: baton.address, moves_dust });
                self.make(Coin { fee_output, surplus: Sats::ZERO, ..coin });
            } else if follows_payments || is_next_connector {
                self.make_connector(coin);
            } else if spent.is_empty() || is_forward {
                self.make_deposit(coin);
            } else {
                self.make(coin);
            }
        }
        Ok(())
    }

    /// Takes a coin that is new to the vault.
    fn make_deposit(&mut self, mut coin: Coin) {
        for claim in &mut coin.claims {
            if self.entries.rules.dates_credits() || claim.payment.is_some() {
                claim.arrived_at = Some(self.books.summary.height);
            }
        }
        self.entries.deposits.push(coin.clone());
        self.make(coin);
    }

    /// No address gets more than its number, and only the [newest](flow::Addresses::oldest_to_forward) keep theirs.
    ///
    /// The number rises with the payout that posts the rules, and not with its block. Every later connector descends from that payout,
    /// so no reorg can turn one into dust.
    fn make_connector(&mut self, coin: Coin) {
        let most = connectors_of_a_set(self.books.rules());
        let is_connector = self.books.at(coin.address).connectors.len() < most;
        let surplus = if is_connector { Sats::ZERO } else { coin.surplus };
        self.make(Coin { is_connector, surplus, ..coin });
        let connected = self.books.holdings().filter(|(_, holding)| holding.has_connector());
        let connected =
            BTreeMap::from_iter(connected.map(|(address, _)| (self.books.addresses.place(address), address)));
        let oldest_kept = self.books.addresses.oldest_to_forward(connected.keys().copied()).unwrap_or(0);
        for (&place, &address) in connected.range(..oldest_kept) {
            self.books.stopped_forwarding.push((place, self.books.summary.height));
            for connector in self.books.at(address).connectors.clone() {
                let Some(connector) = self.books.coins.remove(&connector) else { continue };
                self.undo.spend(&connector);
                self.make(Coin { is_connector: false, ..connector });
            }
        }
    }

    /// Counts what a payout takes from the `reserve`, and lists it if that is more than a signer's budget can have been.
    fn charge(&mut self, payout: Txid, outlay: Outlay, reserve: Sats) {
        self.outlay.miner_fees += outlay.miner_fees;
        self.outlay.fee_outputs += outlay.fee_outputs;
        self.outlay.user_fees += outlay.user_fees;
        let (limit, half) = (&self.books.summary.limit, Sats(reserve.0 / 2));
        let listed = |excess| (excess > Sats::ZERO).then_some((payout, excess));
        self.entries.thefts.extend(listed(limit.beyond_capacity(outlay)));
        let excess = limit.beyond_what_is_left(self.outlay).max(outlay.beyond(half, half));
        self.entries.over_budget.extend(listed(excess));
    }

    /// Returns the index after that of its last payment. `reserve` is the one that stood before it.
    fn connect_payout(&mut self, tx: &BasaltTx, spent: &[Coin], reserve: Sats) -> Result<usize, Alarm> {
        let summary = &mut self.books.summary;
        let parent = summary.baton;
        summary.baton = parent.pass(tx).ok_or(Alarm::BatonLost(tx.txid))?;
        summary.baton_height = summary.height;
        let commitment = Commitment::of(tx);
        if let Some(posted) = commitment.as_ref().and_then(|it| it.daily_fee_limit) {
            summary.limit = summary.limit.under(posted, self.books.postings.rules_at(summary.height.plus(1)));
        }
        if let Some(rules) = commitment.and_then(|it| it.rules) {
            // Books that read on by older rules would be wrong, and an upgrade would not mend them.
            if !Rules::NEWEST.includes(rules) {
                return Err(Alarm::UnknownRules(rules));
            }
            self.books.postings.post(rules, summary.height);
        }
        let Baton { paid, address, .. } = summary.baton;
        let first_fee_output = FIRST_PAYMENT as usize + paid.since(parent.paid) as usize;
        let (mut fee_outputs, user_fees) = (Sats::ZERO, summary.baton.fees.saturating_sub(parent.fees));
        let (mut fetched, consolidates) =
            (BTreeSet::new(), self.books.postings.rules_at(summary.height.plus(1)).consolidates());
        for output in tx.outputs.iter().skip(first_fee_output) {
            match Address::of(&output.script_pubkey) {
                Some(to) if self.books.addresses.contains(to) && output.value == CONNECTOR.into() => {}
                Some(to) if to == address && consolidates => fee_outputs += output.value.into(),
                Some(to) if to != address && self.books.addresses.contains(to) => {
                    fee_outputs += output.value.into();
                    fetched.extend(is_marked(output.value.into()).then_some(to));
                }
                _ => return Err(Alarm::BatonLost(tx.txid)),
            }
        }
        let value_from = |first| tx.outputs.iter().skip(first).map(|it| Sats::from(it.value)).sum::<Sats>();
        let payments = value_from(FIRST_PAYMENT as usize).saturating_sub(value_from(first_fee_output));
        summary.paid_out += payments + user_fees;
        let miner_fees = (parent.amount + total(spent)).saturating_sub(value_from(0));
        if paid > parent.paid {
            let mined_at = Some(summary.height);
            self.entries.payouts.push(PayoutRecord {
                txid: tx.txid,
                first: parent.paid,
                end: paid,
                mined_at,
            });
        }
        self.charge(tx.txid, Outlay { miner_fees, fee_outputs, user_fees }, reserve);
        // Without its witness it would prove nothing, and could take the place of a peer's that does.
        if tx.time_locked && !tx.first_witness.is_empty() {
            let coins = spent.iter().map(|&Coin { outpoint, amount, .. }| Input { outpoint, amount });
            let inputs = [Input { outpoint: parent.outpoint, amount: parent.amount }]
                .into_iter()
                .chain(coins)
                .collect();
            let (outputs, witness) = (tx.outputs.clone(), tx.first_witness.clone());
            let (from, buried_by) = (parent.address, self.books.summary.block);
            self.entries.settlements.push(Settlement { from, inputs, outputs, witness, buried_by });
        }
        fetched.retain(|&it| self.books.may_fetch_from(it));
        let Books { addresses, fetches, summary, .. } = &mut *self.books;
        fetches.extend(fetched.into_iter().map(|it| (addresses.place(it), summary.height)));
        if address != parent.address {
            self.arrive(address);
        }
        Ok(first_fee_output)
    }

    /// The baton has come to a new address, where payments may have got ahead of it.
    fn arrive(&mut self, address: Address) {
        self.make_again(self.books.at(address).largest_first().map(|(coin, _)| coin).collect());
    }

    fn make_again(&mut self, outpoints: Vec<OutPoint>) {
        let coins: Vec<_> = outpoints.iter().filter_map(|coin| self.books.coins.remove(coin)).collect();
        coins.iter().for_each(|coin| self.undo.spend(coin));
        coins.into_iter().for_each(|coin| self.make(coin));
    }

    fn make(&mut self, mut coin: Coin) {
        let must_mature = self.books.must_mature(&coin, self.entries.rules);
        let summary = &mut self.books.summary;
        if coin.address == summary.baton.address && !must_mature {
            coin.surplus = Sats::ZERO;
            for Claim { deposit, account, amount, arrived_at, payment } in std::mem::take(&mut coin.claims) {
                let (number, basalt_height, basalt_block) = (summary.credits, summary.height, summary.block);
                let previous = summary.last_credit;
                let credit = Credit {
                    number,
                    previous,
                    account,
                    amount,
                    deposit,
                    basalt_height,
                    basalt_block,
                    arrived_at,
                    payment,
                };
                summary.last_credit = credit.digest();
                self.entries.credits.push(credit);
                summary.credits += 1;
                summary.paid_in += amount;
            }
        }
        self.undo.changes.push(Change::Made(coin.outpoint));
        self.books.coins.insert(coin);
    }
}

/// How much of the fee outputs among `spent` is back in the reserve. Only what reaches the baton's address unclaimed counts, or an old
/// address's keys could take fee outputs without using up the daily limit.
fn change(spent: &[Coin], made: &[Coin], home: Address) -> Sats {
    let arrived = made.iter().filter(|coin| coin.address == home).map(Coin::unclaimed).sum();
    let lost = spent.iter().map(Coin::unclaimed).sum::<Sats>().saturating_sub(arrived);
    total(spent.iter().filter(|coin| coin.fee_output.is_some())).saturating_sub(lost)
}
