//! Reads from a block's entries in the books which deposits it has brought to the vault, and which a theft has taken.

use std::collections::BTreeMap;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use books::basalt::{BasaltBlock, BasaltTx};
use books::coins::{Claim, Coin};
use books::ledger::{Books, Entries};
use chain::{Memo, Rules};
use primitives::{BasaltHeight, Key, Sats};
use store::Table;

use crate::records::{Arrival, HASHES, LOST, OutputKey, Records, Source, Spending, Uncredited, output_key};
use crate::released::arrivals as released;

/// The deposits that waited in the books of a snapshot, by the height of their arrival, until the block at that height has been read.
const INHERITED: Table<(u64, (OutputKey, [u8; 32])), Claim> = Table::state("deposits/inherited-claims");

impl Records {
    /// Keeps the claims of `books` that have arrived in [unbooked](crate::spends) blocks.
    pub(crate) fn inherit_claims(&self, books: &Books) {
        let unbooked = self.unbooked();
        for claim in books.claims().filter(|it| it.payment.is_some()) {
            if let Some(height) = claim.arrived_at.filter(|&it| Some(it) <= unbooked) {
                INHERITED.put(&*self.store, &inherited_key(height, claim), claim);
            }
        }
    }

    /// Records which of those have arrived in the block `mined`, and returns the depositors' transactions.
    pub(crate) fn add_inherited_arrivals(&self, mined: Source) -> Vec<Txid> {
        let claims = Vec::from_iter(INHERITED.under(&*self.store, u64::from(mined.height.0)));
        for claim in &claims {
            INHERITED.remove(&*self.store, &inherited_key(mined.height, claim));
            Arrival::named(claim, mined).iter().for_each(|it| self.add_arrival(it, true));
        }
        claims.iter().map(|it| it.origin().txid).collect()
    }

    /// Records what `block` has brought to the vault, and returns the depositors' transactions.
    pub(crate) fn add_arrivals(&self, mined: Source, block: &BasaltBlock, entries: &Entries) -> Vec<Txid> {
        entries.credits.iter().for_each(|credit| self.add_credit_number(credit));
        let (mut txids, is_read_again) =
            (Vec::new(), HASHES.get(&*self.store, &mined.height.0.into()).is_some());
        let searched = if entries.deposits.is_empty() { &[][..] } else { &block.transactions };
        let by_txid = BTreeMap::from_iter(searched.iter().map(|tx| (tx.txid, tx)));
        for coins in entries.deposits.chunk_by(|a, b| a.outpoint.txid == b.outpoint.txid) {
            let claims = || coins.iter().flat_map(|coin| &coin.claims);
            let arrivals = match by_txid.get(&coins[0].outpoint.txid) {
                _ if claims().any(|it| it.payment.is_some_and(|it| it.address.is_some())) => {
                    claims().filter_map(|claim| Arrival::named(claim, mined)).collect()
                }
                Some(forward) if entries.forwards.contains(&forward.txid) => {
                    let credited = coins.iter().filter(|coin| !coin.claims.is_empty());
                    credited.flat_map(|coin| released::forwarded(coin.outpoint, forward, mined)).collect()
                }
                Some(tx) => paid_directly(coins, tx, mined, entries.rules),
                None => paid_early(coins, mined, entries.deposit_fee),
            };
            for arrival in arrivals {
                self.add_arrival(
                    &Arrival { paid: self.saved_payment(&arrival).or(arrival.paid), ..arrival },
                    is_read_again,
                );
                txids.push(arrival.deposit.txid);
            }
        }
        self.add_lost(mined, entries);
        txids
    }

    /// Records the deposits that a block's thefts have taken before their sweeps.
    fn add_lost(&self, mined: Source, entries: &Entries) {
        for &(by, Claim { deposit: output, account, payment, .. }) in &entries.lost {
            let key = ((output_key(output), account.0), mined.block.to_byte_array());
            LOST.put(&*self.store, &key, &Spending { by, mined });
            match payment {
                Some(it) => self.list(account, it.address.map(|it| it.customer), mined.height, it.outpoint),
                None => self
                    .shares()
                    .of(account, output)
                    .for_each(|it| self.add_to_account(account, mined.height, it)),
            }
        }
    }
}

fn inherited_key(height: BasaltHeight, claim: &Claim) -> (u64, (OutputKey, [u8; 32])) {
    (height.0.into(), (output_key(claim.origin()), claim.account.0))
}

impl Arrival {
    /// The `share` of a `coin` that a depositor has paid to the vault's own address.
    fn direct(
        coin: &Coin,
        mined: Source,
        account: Option<Key>,
        share: Sats,
        claim: Result<&Claim, Uncredited>,
    ) -> Self {
        Self {
            deposit: coin.outpoint,
            output: coin.outpoint,
            account,
            // Anyone can write any amount in a memo.
            paid: Some(share.min(coin.amount)),
            credited: claim.map(|it| it.amount),
            ahead: Sats::ZERO,
            mined,
            payment: claim.ok().and_then(|it| it.payment),
        }
    }

    /// That of a claim which names its payment.
    fn named(claim: &Claim, mined: Source) -> Option<Self> {
        let payment = claim.payment?;
        Some(Self {
            deposit: payment.outpoint,
            output: claim.deposit,
            account: Some(claim.account),
            paid: Some(payment.paid),
            credited: Ok(claim.amount),
            ahead: Sats::ZERO,
            mined,
            payment: Some(payment),
        })
    }
}

/// `coins` were mined before the baton named their address, and come without their transaction. Each claim is a share less `deposit_fee`.
fn paid_early(coins: &[Coin], mined: Source, deposit_fee: Sats) -> Vec<Arrival> {
    let claims = coins.iter().flat_map(|coin| coin.claims.iter().map(move |claim| (coin, claim)));
    let arrival = |(coin, claim): (&Coin, &Claim)| {
        Arrival::direct(coin, mined, Some(claim.account), claim.amount + deposit_fee, Ok(claim))
    };
    claims.map(arrival).collect()
}

/// `coins` are all that `tx` pays to the vault.
pub(crate) fn paid_directly(coins: &[Coin], tx: &BasaltTx, mined: Source, rules: Rules) -> Vec<Arrival> {
    let largest = coins.iter().max_by_key(|coin| (coin.amount, !coin.claims.is_empty()));
    let memo = Memo::of(&tx.outputs, rules);
    coins.iter().flat_map(|coin| of_coin(coin, largest == Some(coin), &memo, mined)).collect()
}

fn of_coin(coin: &Coin, is_largest: bool, memo: &Memo, mined: Source) -> Vec<Arrival> {
    let named = memo.shares(coin.amount, is_largest);
    if named.is_empty() {
        return vec![Arrival::direct(coin, mined, None, coin.amount, Err(Uncredited::NoMemo))];
    }
    let is_backed = named.values().sum::<Sats>() <= coin.amount;
    let otherwise = if is_backed { Uncredited::BelowFee } else { Uncredited::MemoTooLarge };
    let of_account = |(account, named): (_, Sats)| {
        let place = coin.claims.binary_search_by_key(&account, |claim| claim.account).ok();
        let claim = place.and_then(|place| coin.claims.get(place));
        Arrival::direct(coin, mined, Some(account), named, claim.ok_or(otherwise))
    };
    named.into_iter().map(of_account).collect()
}
