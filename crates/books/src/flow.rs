//! Which coins of the vault a transaction makes, and which deposits they carry.
//!
//! One rule decides: **only outputs at an address that the baton has named count.** A memo beside a payment to anyone
//! else means nothing, so strangers can neither fill the books with their own coins nor attach a claim to a coin that
//! its next owner may pay to the vault.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{ForwardMemo, Memo, Payment, Rules};
use primitives::Sats;

use super::baton::SMALLEST_COIN;
use super::coins::{Address, CONNECTOR, Claim, Coin, FORWARDING_SETS};
use crate::basalt::BasaltTx;

/// Addresses of the vault, in the order in which they were elected.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Addresses {
    places: BTreeMap<Address, u32>,
    /// The places of those that were named as [lapsed](super::commitment::Skipped::has_lapsed).
    lapsed: BTreeSet<u32>,
}

impl Addresses {
    pub fn contains(&self, address: Address) -> bool {
        self.places.contains_key(&address)
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = Address> {
        let by_place: BTreeMap<_, _> =
            self.places.iter().map(|(&address, &place)| (place, address)).collect();
        by_place.into_values()
    }

    pub(crate) fn len(&self) -> u32 {
        self.places.len() as u32
    }

    /// An address that is here already stays as it is.
    pub fn push(&mut self, address: Address, has_lapsed: bool) {
        if !self.contains(address) {
            self.lapsed.extend(has_lapsed.then_some(self.len()));
            self.places.insert(address, self.len());
        }
    }

    pub fn truncate(&mut self, len: u32) {
        self.places.retain(|_, place| *place < len);
        self.lapsed.retain(|&place| place < len);
    }

    /// An address that is not here yet comes after all that are.
    pub fn place(&self, address: Address) -> u32 {
        self.places.get(&address).copied().unwrap_or(u32::MAX)
    }

    pub(crate) fn has_lapsed_at(&self, place: u32) -> bool {
        self.lapsed.contains(&place)
    }

    pub fn has_lapsed(&self, address: Address) -> bool {
        self.has_lapsed_at(self.place(address))
    }

    /// The oldest of `places` that is among the last [`FORWARDING_SETS`], if there are that many. They must come oldest first.
    ///
    /// Lapsed sets do not count, or a few elections that seated nobody would end the forwarding of addresses that are still given out.
    pub(crate) fn oldest_to_forward(&self, places: impl DoubleEndedIterator<Item = u32>) -> Option<u32> {
        places.filter(|&place| !self.has_lapsed_at(place)).nth_back(FORWARDING_SETS - 1)
    }
}

impl Extend<Address> for Addresses {
    fn extend<I: IntoIterator<Item = Address>>(&mut self, addresses: I) {
        addresses.into_iter().for_each(|address| self.push(address, false));
    }
}

/// The coins that `tx` makes, given that it spends the coins `spent` from `addresses`.
pub(crate) fn coins_made(
    tx: &BasaltTx,
    spent: &[Coin],
    addresses: &Addresses,
    deposit_fee: Sats,
    rules: Rules,
) -> Vec<Coin> {
    if let Some(coins) = forwarded(tx, spent, addresses) {
        return coins;
    }
    match swept(tx, spent, addresses) {
        Some(coin) => vec![coin],
        // Only signers can spend a coin of the vault. Their forward has taken its fee, within limits that today's fee may be above.
        // Its memo is exact under any rules.
        None if !spent.is_empty() => paid(tx, addresses, Sats::ZERO, Rules::FIRST),
        None => paid(tx, addresses, deposit_fee, rules),
    }
}

/// The outputs of `tx`, if it is a forward that names its payments. The first backs them all, and if it cannot, nobody is credited.
///
/// What decides is the coin that it spends first, and not the height, since a reorg can mine a forward at any. No stranger can make such a
/// coin. Nor does one exist before a payout has posted the rules, so until then these books agree with those of every older build.
fn forwarded(tx: &BasaltTx, spent: &[Coin], addresses: &Addresses) -> Option<Vec<Coin>> {
    naming_connector(tx, spent)?;
    let memo = ForwardMemo::of(&tx.outputs)?;
    let deposit = OutPoint::new(tx.txid, 0);
    let claims = memo.payments(&tx.inputs)?.into_iter().map(|(account, payment)| Claim {
        deposit,
        account,
        amount: payment.paid.saturating_sub(memo.charge),
        arrived_at: None,
        payment: Some(payment),
    });
    let claims = Vec::from_iter(claims.filter(|claim| claim.amount > Sats::ZERO));
    let mut coins = unclaimed_outputs(tx, addresses);
    if let Some(merged) = coins.first_mut().filter(|coin| coin.outpoint == deposit)
        && claims.iter().map(|claim| claim.amount).sum::<Sats>() <= merged.amount
    {
        merged.claims = claims;
        merged.surplus = merged.unclaimed();
    }
    Some(coins)
}

/// The first input of `tx`, if that lets it name its payments.
pub(crate) fn naming_connector<'a>(tx: &BasaltTx, spent: &'a [Coin]) -> Option<&'a Coin> {
    spent.first().filter(|coin| coin.names_payments && tx.inputs.first() == Some(&coin.outpoint))
}

/// The one output of `tx`, if it is a sweep.
///
/// Claims follow their coins into it whole, since a sweep burns only fee outputs. If less arrives than they add up to, both layers of
/// that address have stolen, and nobody is credited: a Basalt miner could otherwise be credited for a deposit that came back to it as
/// the fee. Claims move only to later addresses, so that not even such thieves can make every node copy them again and again.
///
/// They also follow a consolidation, which uses up a fee output. It is signed only for deposits that are credited, but a reorg can put
/// the handover ahead of them.
fn swept(tx: &BasaltTx, spent: &[Coin], addresses: &Addresses) -> Option<Coin> {
    let ([output], [_, ..]) = (tx.outputs.as_slice(), spent) else { return None };
    let address = Address::of(&output.script_pubkey).filter(|&address| addresses.contains(address))?;
    let moving_on = spent.iter().filter(|coin| may_go(coin, address, spent, addresses));
    let claims = moving_on.flat_map(|coin| coin.claims.iter().copied()).collect();
    let (outpoint, amount) = (OutPoint::new(tx.txid, 0), output.value.into());
    let mut coin = Coin { claims, ..Coin::new(outpoint, address, amount) };
    if coin.claimed() > amount {
        coin.claims.clear();
    }
    // Funds are lost if a dropped claim counts as the reserve before it meets the baton. The thieves can still take it away.
    let carried = spent.iter().filter(|it| it.fee_output.is_none());
    let carried = carried.map(|it| it.unclaimed().saturating_sub(it.surplus)).sum();
    coin.surplus = coin.unclaimed().saturating_sub(carried);
    Some(coin)
}

/// Whether a sweep of the coins `spent` may take `coin` `to` that address: a later one, or its own if a fee output pays for that.
fn may_go(coin: &Coin, to: Address, spent: &[Coin], addresses: &Addresses) -> bool {
    let is_consolidation = spent.first().is_some_and(|it| it.pays_for_consolidation() && it.address == to);
    addresses.place(coin.address) < addresses.place(to) || (coin.address == to && is_consolidation)
}

/// What `tx`, which is no payout, has taken from the vault or from its depositors. It is zero for whatever honest signers make.
///
/// Their forward spends no coin of the vault but a connector. Their sweep takes its coins to a later address, no further than the
/// baton's at `home`, or consolidates them, and burns only fee outputs. Any other spend counts in full even if the coins stay in the
/// vault, since it can drop a claim or make a false one.
pub(crate) fn stolen(
    tx: &BasaltTx,
    spent: &[Coin],
    made: &[Coin],
    addresses: &Addresses,
    home: Address,
) -> Sats {
    let total = |coins: &[Coin]| coins.iter().map(|coin| coin.amount).sum::<Sats>();
    let place = |address| addresses.place(address);
    let is_on_the_way =
        |coin: &Coin, to: Address| may_go(coin, to, spent, addresses) && place(to) <= place(home);
    match (tx.outputs.len(), spent, made) {
        (1, _, [to]) if spent.iter().all(|coin| is_on_the_way(coin, to.address)) => {
            let whole = spent.iter().filter(|coin| coin.fee_output.is_none()).map(|coin| coin.amount);
            whole.sum::<Sats>().saturating_sub(to.amount)
        }
        (2.., [connector], _) if connector.amount == CONNECTOR => CONNECTOR.saturating_sub(total(made)),
        _ => total(spent),
    }
}

/// What `tx` pays to `addresses`. Outputs too small to be relayed are left out: only a miner can make
/// them, and they would let it fill every node's memory for nothing.
fn unclaimed_outputs(tx: &BasaltTx, addresses: &Addresses) -> Vec<Coin> {
    let outputs = (0..).map(|index| OutPoint::new(tx.txid, index)).zip(&tx.outputs);
    let coins = outputs.filter_map(|(outpoint, output)| {
        let address = Address::of(&output.script_pubkey).filter(|&address| addresses.contains(address))?;
        let amount = Some(Sats::from(output.value)).filter(|&amount| amount >= SMALLEST_COIN)?;
        Some(Coin { surplus: amount, ..Coin::new(outpoint, address, amount) })
    });
    coins.collect()
}

/// Deposits and plain payments to `addresses`.
///
/// A shared memo is backed by the largest of them alone, so the amounts that it names travel with one coin, and the order of
/// the outputs does not matter. If that coin cannot cover them all, nobody is credited.
fn paid(tx: &BasaltTx, addresses: &Addresses, deposit_fee: Sats, rules: Rules) -> Vec<Coin> {
    let mut coins = unclaimed_outputs(tx, addresses);
    let largest = coins.iter().max_by_key(|coin| (coin.amount, addresses.place(coin.address)));
    let Some(largest) = largest.map(|coin| coin.outpoint) else { return coins };
    let memo = Memo::of(&tx.outputs, rules);
    for coin in &mut coins {
        let (deposit, shares) = (coin.outpoint, memo.shares(coin.amount, coin.outpoint == largest));
        if shares.values().sum::<Sats>() <= coin.amount {
            let claim = |(account, share): (_, Sats)| Claim {
                deposit,
                account,
                amount: share.saturating_sub(deposit_fee),
                arrived_at: None,
                payment: rules.names_payments().then_some(Payment {
                    outpoint: deposit,
                    paid: share,
                    address: None,
                }),
            };
            coin.claims = shares.into_iter().map(claim).filter(|claim| claim.amount > Sats::ZERO).collect();
            coin.surplus = coin.unclaimed();
        }
    }
    coins
}
