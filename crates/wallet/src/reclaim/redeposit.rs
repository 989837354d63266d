//! Bringing a late payment back in: a reclaim that pays the same customer's present deposit address.

use std::collections::{BTreeMap, BTreeSet};

use api::{AnnounceDeposit, Deposit, DepositAddressQuery, DepositState, ErrorCode};
use bitcoin::{OutPoint, Txid};
use books::basalt::Utxo;
use primitives::{Bech32Key, Sats, SecretKey};
use vault::{AddressTerms, DepositAddress, OWN_NUMBER, RECLAIM_AFTER_BLOCKS};

use super::leads::{derive, is_undone};
use super::report::{self, Attempt, Outcome};
use super::{Search, Sender};
use crate::output::advise;
use crate::{Wallet, with_retries};

#[derive(clap::Args)]
pub(crate) struct RedepositArgs {
    #[command(flatten)]
    search: Search,
    /// Also move the payments whose credits a deep reorg has undone. Give it only if your books take back the feed's `undone` entries,
    /// since each payment is credited again under a new txid.
    // It brings in a payment that could otherwise only be reclaimed; there is no gain to measure. It is off because a client that
    // follows the guide of release 0.4.0 would credit its customer twice. See journal/bugs/undone-deposit-is-left-in-silence.md.
    #[arg(long)]
    undone: bool,
}

impl Wallet {
    pub(crate) async fn redeposit(
        &self,
        RedepositArgs { search: args, undone }: RedepositArgs,
    ) -> anyhow::Result<()> {
        let counts = |it: &Deposit| is_credited(it) && !(undone && is_undone(it));
        if args.without_node {
            let problem = "a redeposit needs a node, which names the present deposit addresses";
            return Err(advise(problem, "Leave out --without-node, or use `larkspur wallet reclaim`.").into());
        }
        let sender = Sender::new(self.secret()?, self.connect_to_basalt().await?, &args).await?;
        let account = sender.secret.key();
        let mut leads = self.leads(account, &sender.basalt, &args).await?;
        if let Some(problem) = leads.blind_spot(&args) {
            eprintln!("warning: {problem}. To redeposit one of those, ask a node that keeps all blocks.");
        }
        let mut found = sender.find(&args, &mut leads).await?;
        // An exchange always has some payments that are on their way in. They are not left behind.
        let on_time = leads.known.iter().filter(|it| it.state == DepositState::Received);
        let on_time = BTreeSet::from_iter(on_time.map(|it| OutPoint::new(it.txid, it.vout)));
        found.unspent.retain(|(_, it)| !on_time.contains(&it.outpoint));
        found.outcomes.retain(|it| !on_time.contains(&it.deposit));
        let known = BTreeSet::from_iter(leads.known.iter().map(|it| OutPoint::new(it.txid, it.vout)));
        let scanned = found.unspent.iter().map(|(_, it)| it.outpoint).filter(|it| !known.contains(it));
        let mut credited = self.credited_in(scanned.map(|it| it.txid).collect(), counts).await?;
        credited.extend(leads.known.iter().filter(|it| counts(it)).map(|it| OutPoint::new(it.txid, it.vout)));
        credited.extend(self.credited_as_redeposits(&sender.secret, &found.unspent, counts).await?);
        for (address, utxo) in found.unspent.extract_if(.., |(_, it)| credited.contains(&it.outpoint)) {
            found.outcomes.push(Outcome::of(&address, &utxo, Attempt::Credited));
        }

        let ripe = found.unspent.iter().filter(|(_, it)| it.confirmations >= RECLAIM_AFTER_BLOCKS.into());
        let mut fresh = BTreeMap::new();
        for customer in BTreeSet::from_iter(ripe.map(|(address, _)| address.terms().customer)) {
            let query = DepositAddressQuery { customer, ..DepositAddressQuery::default() };
            fresh.insert(customer, self.checked_address(account, query).await?);
        }
        for to in fresh.values_mut().filter(|it| it.good_for_seconds > 0) {
            *to = self.await_copy(to.clone()).await?;
        }
        // Nothing may fail once a reclaim is sent, or the user would not be told of it.
        for (address, utxo) in &found.unspent {
            let customer = address.terms().customer;
            let to = fresh.get(&customer);
            // A payment for which there is no fresh address is too young, and nothing is sent.
            let script = to.map_or(&utxo.output.script_pubkey, |to| &to.script);
            let result = sender.send(address, utxo, script, to).await;
            if let (&Attempt::Sent { txid, .. }, Some(to)) = (&result, to.filter(|to| !to.watched)) {
                let (account, epoch, max_fee) = (Bech32Key(account), Some(to.epoch), Some(to.max_fee));
                let payment = AnnounceDeposit { txid, account, vout: Some(0), epoch, max_fee, customer };
                if let Err(error) = with_retries(async || self.node.announce_deposit(payment).await).await {
                    eprintln!(
                        "warning: the node does not watch for {txid}, so announce it once it is mined: {error}"
                    );
                }
            }
            found.outcomes.push(Outcome::of(address, utxo, result));
        }
        report::report(self.output, &found.outcomes, leads.block_seconds, found.scan.as_ref())
    }

    /// A deep reorg can put a credited payment back at its address. Under a new txid, its customer would be credited again.
    async fn credited_in(
        &self,
        txids: BTreeSet<Txid>,
        counts: impl Fn(&Deposit) -> bool,
    ) -> anyhow::Result<BTreeSet<OutPoint>> {
        let mut credited = BTreeSet::new();
        for txid in txids {
            let mut deposits = match with_retries(async || self.node.deposits(txid).await).await {
                Err(error) if error.code() == Some(ErrorCode::NotFound) => continue,
                deposits => deposits?,
            };
            deposits.retain(&counts);
            credited.extend(deposits.iter().map(|it| OutPoint::new(it.txid, it.vout)));
        }
        Ok(credited)
    }

    /// The same for payments whose earlier redeposit is credited and undone. Basalt may have forgotten that, so the wallet builds it
    /// again from the deposit's entry, and compares the txid.
    async fn credited_as_redeposits(
        &self,
        secret: &SecretKey,
        unspent: &[(DepositAddress, Utxo)],
        counts: impl Fn(&Deposit) -> bool,
    ) -> anyhow::Result<Vec<OutPoint>> {
        let account = secret.key();
        let mut by_customer = BTreeMap::<_, Vec<_>>::new();
        for it in self.deposits_down_to(account, |_| false).await? {
            if counts(&it) && it.vout == 0 {
                by_customer.entry(it.customer.unwrap_or(OWN_NUMBER)).or_default().push(it);
            }
        }
        let mut pairs = Vec::new();
        for (address, utxo) in
            unspent.iter().filter(|(_, it)| it.confirmations >= RECLAIM_AFTER_BLOCKS.into())
        {
            let deposits =
                by_customer.get(&address.terms().customer.unwrap_or(OWN_NUMBER)).into_iter().flatten();
            pairs.extend(
                deposits.filter(|it| it.paid < Some(utxo.output.value.into())).map(|it| (address, utxo, it)),
            );
        }
        let epochs = BTreeSet::from_iter(pairs.iter().filter_map(|(.., it)| it.epoch));
        let mut sets = with_retries(async || self.node.working_committees().await).await?;
        sets.retain(|it| epochs.contains(&it.epoch));
        let sets = derive(&with_retries(async || self.node.genesis().await).await?, &sets)?;
        let its_input = |(address, utxo, it): (&DepositAddress, &Utxo, &Deposit)| {
            let to = sets.get(&it.epoch?)?.of(AddressTerms {
                account,
                max_fee: it.max_fee?,
                customer: it.customer,
            });
            let tx =
                address.reclaim(secret, utxo.outpoint, Sats::from(utxo.output.value), to.output(it.paid?));
            (tx.compute_txid() == it.txid).then_some(utxo.outpoint)
        };
        Ok(pairs.into_iter().filter_map(its_input).collect())
    }
}

fn is_credited(deposit: &Deposit) -> bool {
    matches!(deposit.state, DepositState::Credited | DepositState::Saved)
}
