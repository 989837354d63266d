//! Giving out deposit addresses, and following what is paid to them.

use std::collections::BTreeMap;

use api::{
    AnnounceDeposit, Deposit, DepositAddress, DepositAddressQuery, DepositState, DepositsQuery, ErrorCode,
    MAX_PAGE, Page,
};
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use bitcoin::{OutPoint, TxOut, Txid};
use policy::view::announcement::Announcement;
use primitives::{Bech32Key, Epoch, Key};
use vault::{AddressTerms, OWN_NUMBER, RECLAIM_AFTER_BLOCKS, Vault};

use crate::App;
use crate::error::{HttpError, Result};
use crate::limits::ClientQuota;
use crate::timeouts;
use crate::view::need::BOTH_CHAINS;
use crate::view::or_else_soon;

/// A watched address takes room on disk for a week, so it is charged like a page of this many items.
const ADDRESS_COST: usize = 200;
/// A question to Basalt is charged like a page of this many items.
const LOOKUP_COST: usize = 40;
/// How often an announcement looks at Basalt before it gives up on this node reaching the same tip.
const TRACK_ATTEMPTS: usize = 10;

/// Get an account's own deposit address, and have this node watch it.
///
/// The node offers a free watch until a block records one. The address is safe to give out once `copied` is true, which means that the watch is
/// sealed. Calling again is harmless.
#[utoipa::path(post, path = "/accounts/{key}/deposit-address", tag = "deposits", params(("key" = String, Path)), request_body = DepositAddressQuery, responses((status = OK, body = DepositAddress)))]
pub(super) async fn deposit_address(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Path(Bech32Key(account)): Path<Bech32Key>,
    Json(query): Json<DepositAddressQuery>,
) -> Result<Json<DepositAddress>> {
    check_account(account)?;
    let chosen = app.read_deposits(move |view| {
        let (vault, terms) = view.choose_address(account, query)?;
        let address = view.deposit_address(&vault, terms)?;
        Result::Ok((vault, terms, address))
    });
    let (vault, terms, mut address) = chosen.await?;
    if !address.copied {
        quota.spend_on(ADDRESS_COST)?;
        address.watched = app.mutate(move |replica, _| replica.watch_deposit_address(&vault, terms)).await?;
    }
    Ok(Json(address))
}

/// Answers where release 0.3.0 gave out the vault's own address. A payment there could not be reclaimed.
pub(super) async fn refuse_memo() -> HttpError {
    HttpError::advise(
        ErrorCode::NoSuchRoute,
        "deposits with a memo are withdrawn, since a mistake in one lost the payment",
        "Ask for /v1/accounts/{key}/deposit-address, and pay that address with no memo.",
    )
}

/// The deposits of an account, or of one of its customers or addresses, newest first: all that are saved, and the others that this node has seen mined.
#[utoipa::path(get, path = "/accounts/{key}/deposits", tag = "deposits", params(("key" = String, Path), DepositsQuery), responses((status = OK, body = Page<Deposit>)))]
pub(super) async fn account_deposits(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Path(Bech32Key(account)): Path<Bech32Key>,
    Query(query): Query<DepositsQuery>,
) -> Result<Json<Page<Deposit>>> {
    quota.spend_on(query.length())?;
    let page = app.read_deposits(move |view| view.deposits_of(account)?.of_account(account, &query)).await?;
    let items = with_pending_reclaims(&app, &quota, page.items).await?;
    Ok(Json(Page { items, next: page.next }))
}

/// Where the deposits of a Basalt transaction are.
#[utoipa::path(get, path = "/deposits/{txid}", tag = "deposits", params(("txid" = String, Path)), responses((status = OK, body = Vec<Deposit>)))]
pub(super) async fn deposits(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Path(txid): Path<Txid>,
) -> Result<Json<Vec<Deposit>>> {
    let mut deposits =
        or_else_soon(find(&app, &quota, txid), app.final_deposits(txid, quota.clone())).await?;
    if deposits.is_empty() {
        // A sighting may have been judged since, and that may be why the node no longer doubts.
        let found = app.read_deposits(move |view| {
            let mined = view.deposits().mined(txid)?;
            if mined.is_empty() { Err(view.no_deposit(txid)) } else { Ok(mined) }
        });
        deposits = found.await?;
    }
    Ok(Json(with_pending_reclaims(&app, &quota, deposits).await?))
}

/// Announce a payment to a deposit address, so that this node has it forwarded.
///
/// It is needed only if no node watches the address. The payment may be mined or in the mempool. Its entry is provisional until its credit
/// is sealed.
#[utoipa::path(post, path = "/deposits", tag = "deposits", request_body = AnnounceDeposit, responses((status = OK, body = Vec<Deposit>)))]
pub(super) async fn announce(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Json(asked): Json<AnnounceDeposit>,
) -> Result<Json<Vec<Deposit>>> {
    check_account(asked.account.0)?;
    quota.spend_on(MAX_PAGE)?;
    let vaults = app.read(BOTH_CHAINS, move |view| view.forwarding_payments(asked.epoch)).await??;
    let outputs = app.node.basalt.outputs(asked.txid, asked.vout).await?;
    let needs_vout = outputs.is_empty() && asked.vout.is_none();
    // Basalt has then been asked for every output that the transaction could have.
    quota.owe_for(if needs_vout { MAX_PAGE } else { 0 });
    let payments = tokio::task::spawn_blocking(move || payments_among(outputs, &vaults, asked)).await;
    let payments = payments.map_err(|_| crate::Stopped)?;
    // To wait for the quota would keep other clients' calls waiting, since only a few long answers are built at once.
    quota.owe_for(
        payments
            .len()
            .max(addresses_of(&payments).len().saturating_mul(ADDRESS_COST))
            .saturating_sub(MAX_PAGE),
    );
    for batch in payments.chunks(MAX_PAGE) {
        track(&app, batch.to_vec()).await?;
    }

    let mut deposits = find(&app, &quota, asked.txid).await?;
    deposits.retain(|deposit| deposit.account == Some(asked.account));
    if deposits.is_empty() && needs_vout {
        return Err(HttpError::advise(
            ErrorCode::NotFound,
            "this node cannot find that transaction without `vout`, so it cannot tell whether it pays that account",
            "Announce it again with `vout`, the index of the output that pays you (`--vout` in the wallet). A Basalt server without a transaction index needs that if thousands of earlier outputs are spent. Check the transaction id too, and that it has reached Basalt.",
        ));
    }
    if !deposits.iter().any(|it| asked.vout.is_none_or(|vout| vout == it.vout)) {
        let subject = if asked.vout.is_some() { "that output is" } else { "that transaction has" };
        return Err(HttpError::advise(
            ErrorCode::NotFound,
            format!(
                "{subject} no unspent payment to a deposit address of that account, or the address is too old"
            ),
            "Check the transaction id, the account and the customer number. Check the balance too, since the payment may have been forwarded already. A payment to an address that is too old can be taken back after a week, with `larkspur wallet reclaim --scan`.",
        ));
    }
    Ok(Json(deposits))
}

fn terms_meant_by(
    AnnounceDeposit { account: Bech32Key(account), max_fee, customer, .. }: AnnounceDeposit,
) -> Vec<AddressTerms> {
    let limits = max_fee.map_or_else(|| api::usual_fee_limits().collect(), |limit| vec![limit]);
    let customers = customer.map_or(vec![None, Some(OWN_NUMBER)], |it| vec![Some(it)]);
    let with_limit =
        |max_fee| customers.iter().map(move |&customer| AddressTerms { account, max_fee, customer });
    limits.into_iter().flat_map(with_limit).collect()
}

/// What each address of `payments` is derived from.
fn addresses_of(payments: &[(Vault, Announcement)]) -> BTreeMap<(Epoch, AddressTerms), &Vault> {
    payments.iter().map(|(vault, it)| ((it.epoch, it.deposit.terms()), vault)).collect()
}

pub(super) fn check_account(account: Key) -> Result<()> {
    if account.is_valid() { Ok(()) } else { Err(chain::RequestError::RecipientIsNoKey.into()) }
}

/// The outputs that pay one of the account's addresses, each with its vault.
fn payments_among(
    outputs: Vec<(OutPoint, TxOut)>,
    vaults: &[Vault],
    asked: AnnounceDeposit,
) -> Vec<(Vault, Announcement)> {
    let (mut addresses, meant) = (BTreeMap::new(), terms_meant_by(asked));
    for vault in vaults {
        for &terms in &meant {
            addresses.insert(vault.deposit_addresses().of(terms).script_pubkey().to_owned(), (vault, terms));
        }
    }
    let payment = |(outpoint, output): (_, TxOut)| {
        let &(vault, terms) = addresses.get(&output.script_pubkey)?;
        let deposit = policy::tx::deposit::Deposit::new(outpoint, output.value.into(), terms);
        Some((vault.clone(), Announcement { epoch: vault.epoch(), deposit }))
    };
    outputs.into_iter().filter_map(payment).collect()
}

/// It watches before it asks Basalt. A payment is then either mined already, or in a block that this node has yet to read.
async fn track(app: &App, payments: Vec<(Vault, Announcement)>) -> Result<()> {
    let by_outpoint = BTreeMap::from_iter(payments.iter().map(|&(_, it)| (it.deposit.outpoint, it)));
    let watched = app.mutate(move |replica, _| {
        let addresses = addresses_of(&payments);
        let watch = |((_, terms), vault)| replica.watch_deposit_address(vault, terms);
        addresses.into_iter().map(watch).filter(|&watched| !watched).count() == 0
    });
    let (is_watched, outpoints) = (watched.await?, Vec::from_iter(by_outpoint.keys().copied()));
    for _ in 0..TRACK_ATTEMPTS {
        let unspent = app.node.basalt.unspent(&outpoints).await?;
        if unspent.is_empty() && !is_watched {
            return Err(HttpError::new(
                ErrorCode::Busy,
                "this node watches too many addresses to wait for a block",
            ));
        }
        let mined =
            Vec::from_iter(unspent.into_iter().filter_map(|(utxo, tip)| {
                Some((*by_outpoint.get(&utxo.outpoint)?, utxo.confirmations, tip))
            }));
        let tracked = app.mutate(|replica, _| {
            mined.into_iter().all(|(payment, depth, tip)| replica.track_deposit(payment, depth, tip))
        });
        if tracked.await? {
            return Ok(());
        }
        tokio::time::sleep(timeouts::BASALT_TIP_RETRY).await;
    }
    Err(behind_basalt())
}

/// A payment that has just left the mempool is in a block that this node may not have read. So it says that there is no deposit
/// only if it has reached the tip that Basalt had afterwards.
///
/// The cost is known only once the work is done, so the client owes it in that step. A refusal then would make the work free.
async fn find(app: &App, quota: &ClientQuota, txid: Txid) -> Result<Vec<Deposit>> {
    let payer = quota.clone();
    let charge = move |found: &Vec<Deposit>| payer.owe_for(found.len());
    let charge_again = charge.clone();
    let mined = app.read_deposits(move |view| view.deposits().mined(txid).inspect(charge)).await?;
    if !mined.is_empty() {
        return Ok(mined);
    }
    quota.owe_for(LOOKUP_COST);
    let (pending, tip) = app.node.basalt.in_mempool(txid).await?;
    let found = app.read(BOTH_CHAINS, move |view| {
        let reader = view.deposits();
        let found = match (reader.mined(txid)?, pending) {
            (mined, _) if !mined.is_empty() => Ok(mined),
            (_, Some(tx)) => reader.unconfirmed(&tx),
            (none, None) if view.basalt_block() == Some(tip) => Ok(none),
            (_, None) => Err(behind_basalt()),
        };
        found.inspect(charge_again)
    });
    found.await?
}

/// An owner whose reclaim is in the mempool is told to wait for it, and not to make one. But waiting does not help if the spender is stalled.
async fn with_pending_reclaims(
    app: &App,
    quota: &ClientQuota,
    mut deposits: Vec<Deposit>,
) -> Result<Vec<Deposit>> {
    let is_reclaimable = |it: &&mut Deposit| {
        it.state == DepositState::NotForwarded && it.confirmations >= RECLAIM_AFTER_BLOCKS.into()
    };
    let reclaimable = Vec::from_iter(deposits.iter_mut().filter(is_reclaimable));
    if reclaimable.is_empty() {
        return Ok(deposits);
    }
    quota.owe_for(LOOKUP_COST);
    let outpoints = Vec::from_iter(reclaimable.iter().map(|it| OutPoint::new(it.txid, it.vout)));
    let spenders = app.node.basalt.spenders(&outpoints).await?;
    let stalled = app.node.basalt.stalled(&spenders.iter().flatten().copied().collect()).await?;
    for (deposit, spender) in reclaimable.into_iter().zip(spenders) {
        if let Some((problem, txid)) = deposit.problem.as_mut().zip(spender) {
            problem.what_to_do = match stalled.get(&txid) {
                None => format!("Wait. Transaction {txid} spends it, and is in Basalt's mempool."),
                Some(fee) => format!(
                    "Transaction {txid} spends it, but pays less than the market, and is mined only once that falls. To replace it, `larkspur wallet reclaim` must pay a fee of over {fee}."
                ),
            };
        }
    }
    Ok(deposits)
}

fn behind_basalt() -> HttpError {
    HttpError::new(ErrorCode::NotReady, "this node has not read Basalt's newest block")
}
