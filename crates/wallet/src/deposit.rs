//! Where to send a deposit, and on a test network a faucet that sends one.

use std::io::IsTerminal;

use api::{DepositAddress, DepositAddressQuery};
use bitcoin::{Denomination, ScriptBuf, TxOut, Txid};
use primitives::{Epoch, Key, Sats};
use qrcode::render::unicode::Dense1x2;
use qrcode::{EcLevel, QrCode};
use vault::{AddressTerms, OWN_NUMBER};

use super::address_book::{AddressBook, Entry};
use super::{Wallet, with_retries};
use crate::amount::Amount;
use crate::output::{advise, roughly};

/// What an address is good for if its `good_for_seconds` is 0.
pub(super) const NOT_GOOD_NOW: &str =
    "no time that the node can promise, so a payment may have to be reclaimed";

#[derive(clap::Args)]
pub(super) struct Args {
    /// What you will pay, such as 0.05btc or 5000000sat. It goes into the link and the QR code.
    amount: Option<Amount>,
    /// The most that a deposit may be charged. It is rounded down to a power of two, so that the address can be found again from
    /// the 24 words. With --customer, a thousandth of the deposit may be charged if that is more and the market asks for it.
    #[arg(long, value_name = "AMOUNT")]
    max_fee: Option<Amount>,
    /// Show the address of your customer with this number, from 1 up. Each deposit then names its customer.
    #[arg(long, value_name = "N", conflicts_with = "wait")]
    customer: Option<u32>,
    /// Then wait for a payment of exactly the amount, and follow it until it is saved.
    // The comment on `Command` in lib.rs says why every `--wait` is off.
    #[arg(long, requires = "amount")]
    wait: bool,
    /// Show a new address without waiting until a sealed block records it. Announce each payment that is made before then.
    // It saves about six minutes for each new address. It is off because a node that loses its disk meanwhile forgets the address. Use it
    // if you pay the address yourself. See journal/bugs/wallet-shows-an-address-that-one-disk-holds.md.
    #[arg(long)]
    at_once: bool,
    /// On a test network: have Basalt's faucet pay this much, and follow the payment.
    #[arg(long, value_name = "AMOUNT", requires = "credential", conflicts_with = "amount")]
    pub(super) faucet: Option<Amount>,
    /// The credential of the test controls of --basalt.
    #[arg(long, env = "LARKSPUR_BASALT_CREDENTIAL", hide_env_values = true)]
    credential: Option<String>,
}

/// The outputs that make a deposit, and how to tell the user of them.
struct Instructions {
    outputs: Vec<TxOut>,
    json: serde_json::Value,
    rows: Vec<(&'static str, String)>,
}

impl Wallet {
    pub(super) async fn deposit(&self, args: Args) -> anyhow::Result<()> {
        let (account, amount) = (self.owner()?, args.amount.or(args.faucet));
        // The faucet's payment is followed from here, and the node is reminded of its address.
        let at_once = args.at_once || args.faucet.is_some();
        let Instructions { outputs, json, rows } =
            self.to_own_address(account, amount, args.max_fee, args.customer, at_once).await?;
        if let Some((_, credential)) = args.faucet.zip(args.credential) {
            let txid = ask_faucet(&self.basalt, credential, outputs).await?;
            return self.reminding(self.follow_deposits(txid)).await;
        }
        self.output.show(&json, &rows)?;
        match amount.filter(|_| args.wait) {
            Some(Amount(amount)) => self.reminding(self.await_deposit(account, amount)).await,
            None => Ok(()),
        }
    }

    async fn to_own_address(
        &self,
        account: Key,
        amount: Option<Amount>,
        at_most: Option<Amount>,
        customer: Option<u32>,
        at_once: bool,
    ) -> anyhow::Result<Instructions> {
        let max_fee = at_most.map(usual_limit).transpose()?;
        // Only a plain address keeps to a limit whatever is paid.
        let customer = customer.or(max_fee.is_none().then_some(OWN_NUMBER));
        let mut to =
            self.checked_address(account, DepositAddressQuery { epoch: None, max_fee, customer }).await?;
        if amount.is_some_and(|amount| amount.0 < to.minimum) {
            let message = format!("the least deposit to this address is {}", Amount(to.minimum));
            return Err(advise(message, "Deposit more, or set a lower limit with --max-fee.").into());
        }
        if !at_once {
            to = self.await_copy(to).await?;
            anyhow::ensure!(to.copied, crate::copied::not_copied(&to));
        }
        let limit = match (amount, customer) {
            (Some(paid), _) => {
                Amount(AddressTerms { account, max_fee: to.max_fee, customer }.fee_limit(paid.0)).to_string()
            }
            (None, Some(_)) => {
                format!("{} or a thousandth of the deposit, whichever is more", Amount(to.max_fee))
            }
            (None, None) => Amount(to.max_fee).to_string(),
        };
        let btc = amount.map(|it| format!("?amount={}", it.0.to_amount().display_in(Denomination::Bitcoin)));
        to.uri = format!("bitcoin:{}{}", to.address, btc.unwrap_or_default());

        let mut rows = vec![
            ("", qr_code(&to.uri)?),
            ("address", to.address.clone()),
            ("link", to.uri.clone()),
            ("fee", format!("about {} now, and never more than {limit}", Amount(to.fee))),
            ("least amount", Amount(to.minimum).to_string()),
            (
                "good for",
                match to.good_for_seconds {
                    0 => NOT_GOOD_NOW.into(),
                    seconds => format!("any number of payments in the next {}", roughly(seconds as f64)),
                },
            ),
        ];
        let checked = match self.walk.get() {
            Some(Some(_)) => "against your Basalt server",
            _ => "only against this node. Unless it is yours, give --genesis and --basalt",
        };
        rows.push(("checked", checked.into()));
        rows.extend(customer.filter(|&it| it != OWN_NUMBER).map(|it| ("customer", it.to_string())));
        let waits = "The fee is above your limit, so a payment waits until the market fee rate falls.";
        rows.extend((to.fee > to.max_fee).then(|| ("", waits.into())));
        let whose =
            customer.filter(|&it| it != OWN_NUMBER).map(|it| format!(" --customer {it}")).unwrap_or_default();
        let announce = format!("run `larkspur wallet announce TXID{whose}`");
        let unwatched = format!("This node cannot watch the address. After each payment, {announce}.");
        rows.extend((!to.watched).then_some(("", unwatched)));
        let alone = format!(
            "Only this node looks for payments so far. Run this again in a few minutes before you give the address to anyone, or after each payment {announce}."
        );
        rows.extend((to.watched && !to.copied).then_some(("", alone)));
        let outputs =
            Vec::from_iter(amount.map(|it| TxOut { value: it.0.into(), script_pubkey: to.script.clone() }));
        Ok(Instructions { outputs, json: serde_json::to_value(&to)?, rows })
    }

    /// Has the node watch an address, checks it, and notes it beside the key file.
    pub(super) async fn checked_address(
        &self,
        account: Key,
        query: DepositAddressQuery,
    ) -> anyhow::Result<DepositAddress> {
        let to = with_retries(async || self.node.deposit_address(account, query).await).await?;
        if !is_genuine(&to, account, query, &self.vault_of(to.epoch).await?) {
            return Err(not_genuine().into());
        }
        AddressBook::new(&self.key_file).add(&Entry::of(&to))?;
        Ok(to)
    }

    pub(super) async fn vault_of(&self, epoch: Epoch) -> anyhow::Result<ScriptBuf> {
        let sets = with_retries(async || self.node.working_committees().await).await?;
        let vault = sets.into_iter().find(|it| it.epoch == epoch).ok_or_else(not_genuine)?.script;
        self.check_vault(&vault).await.map(|()| vault)
    }
}

#[cfg(feature = "lab")]
async fn ask_faucet(url: &str, credential: String, outputs: Vec<TxOut>) -> anyhow::Result<Txid> {
    use anyhow::Context;

    let socket = url.trim_start_matches("http://").trim_end_matches('/').parse();
    let basalt =
        basalt::control::Client::new(socket.context("the faucet needs --basalt as IP:PORT")?, credential)?;
    basalt.faucet(outputs, None).await.context("asking the faucet")
}

#[cfg(not(feature = "lab"))]
async fn ask_faucet(_: &str, _: String, _: Vec<TxOut>) -> anyhow::Result<Txid> {
    anyhow::bail!("this wallet was built without the feature `lab`, so it has no faucet")
}

pub(super) fn not_genuine() -> api::Error {
    let message = "the node's deposit address does not follow from your key and the vault's address";
    advise(message, "Do not use this node. Name another with --node.")
}

pub(super) fn usual_limit(at_most: Amount) -> Result<Sats, api::Error> {
    let limit = api::usual_fee_limits().rfind(|&limit| limit <= at_most.0);
    limit.ok_or_else(|| advise(format!("no forward costs as little as {at_most}"), "Raise --max-fee."))
}

/// Whether only the signers of `vault` and `account` itself can spend from the address, and a restored wallet would find it again.
fn is_genuine(to: &DepositAddress, account: Key, query: DepositAddressQuery, vault: &ScriptBuf) -> bool {
    let DepositAddressQuery { max_fee: asked, customer, .. } = query;
    let terms = AddressTerms { account, max_fee: to.max_fee, customer };
    Entry::of(to)
        .addresses()
        .is_some_and(|set| set.vault_script() == *vault && *set.of(terms).script_pubkey() == to.script)
        && to.customer == customer
        && api::address_of(&to.script).as_ref() == Some(&to.address)
        && api::usual_fee_limits().any(|limit| limit == to.max_fee && asked.is_none_or(|it| it == limit))
}

/// Scanners want black on white, whatever the terminal's own colours are.
fn qr_code(text: &str) -> anyhow::Result<String> {
    let (on, off) = if std::io::stdout().is_terminal() { ("\x1b[30;107m", "\x1b[0m") } else { ("", "") };
    let code = QrCode::with_error_correction_level(text, EcLevel::L)?.render::<Dense1x2>().build();
    Ok(Vec::from_iter(code.lines().map(|line| format!("{on}{line}{off}"))).join("\n"))
}

#[cfg(test)]
mod tests {
    use bitcoin::TapNodeHash;
    use bitcoin::hashes::Hash;
    use bitcoin::key::XOnlyPublicKey;
    use primitives::{SECP, SecretKey};

    use super::*;

    fn key(name: &str) -> Key {
        SecretKey::from_seed(name.as_bytes()).key()
    }

    fn answer(internal_key: Key, account: Key, max_fee: Sats) -> DepositAddress {
        answer_with(internal_key, AddressTerms::plain(account, max_fee))
    }

    fn answer_with(
        internal_key: Key,
        terms @ AddressTerms { max_fee, customer, .. }: AddressTerms,
    ) -> DepositAddress {
        let own = vault::DepositAddresses::new(internal_key, [7; 32]).unwrap().of(terms);
        DepositAddress {
            account: key("alice"),
            epoch: Epoch(1),
            address: api::address_of(own.script_pubkey()).unwrap(),
            script: own.script_pubkey().into(),
            uri: String::new(),
            fee: Sats::ZERO,
            max_fee,
            customer,
            minimum: max_fee,
            good_for_seconds: 0,
            watched: true,
            copied: true,
            internal_key,
            merkle_root: TapNodeHash::from_byte_array([7; 32]),
        }
    }

    #[test]
    fn an_address_with_another_account_vault_limit_or_customer_is_refused() {
        let (signers, alice, thief, limit) = (key("signers"), key("alice"), key("thief"), Sats(4_096));
        let honest = answer(signers, alice, limit);
        let vault = ScriptBuf::new_p2tr(
            &SECP,
            XOnlyPublicKey::from_slice(&signers.0).unwrap(),
            Some(honest.merkle_root),
        );

        let asking = |max_fee| DepositAddressQuery { max_fee, ..DepositAddressQuery::default() };
        assert!(is_genuine(&honest, alice, asking(Some(limit)), &vault));
        assert!(!is_genuine(&honest, alice, asking(Some(Sats(2_048))), &vault));
        for forged in [
            answer(signers, thief, limit),
            answer(thief, alice, limit),
            answer_with(signers, AddressTerms::numbered(alice, limit, 0)),
            answer(signers, alice, Sats(4_097)),
            DepositAddress { address: answer(thief, thief, limit).address, ..honest },
        ] {
            assert!(!is_genuine(&forged, alice, asking(None), &vault), "{forged:?}");
        }
    }
}
