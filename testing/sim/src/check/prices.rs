//! What users were charged follows from the prices that payouts posted.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction};
use borsh::BorshDeserialize;
use chain::{Action, BlockId, Seq, Tariff};
use vault::{Epoch, FeeRate, Key, Sats};

use super::{Checker, Violation, mined};
use crate::Cluster;
use crate::users::Deposit;

/// A payout's mark, as docs/formats.md describes it.
#[derive(Clone, Copy, BorshDeserialize)]
pub(super) struct Mark {
    paid: Seq,
    _relies_on: BlockId,
    pub(super) fees: Sats,
    price: u32,
    deposit_fee: u32,
}

impl Mark {
    pub(super) fn of(payout: &Transaction) -> Option<Self> {
        let push = payout.output.get(1)?.script_pubkey.instructions().nth(1)?.ok()?;
        Self::deserialize(&mut push.push_bytes()?.as_bytes().strip_prefix(b"LKB")?).ok()
    }

    fn posts(self) -> (FeeRate, Seq) {
        (FeeRate::from_sat_per_kvb(self.price.into()), self.paid)
    }
}

impl Checker {
    /// Each mined payout's height, the address of its baton, and its mark.
    pub(super) fn marks(&self, cluster: &Cluster) -> Vec<(u32, Epoch, Mark)> {
        let mut baton = cluster.genesis().basalt.baton;
        let payouts = mined(cluster).filter_map(|(height, tx)| {
            tx.input.first().filter(|input| input.previous_output == baton)?;
            baton = OutPoint::new(tx.compute_txid(), 0);
            Some((height, self.vault_output(tx)?.2, Mark::of(tx)?))
        });
        payouts.collect()
    }

    /// The fee in the newest mark below the deposit's block, or below the handover that names its address.
    pub(super) fn deposit_fee(
        &self,
        cluster: &Cluster,
        marks: &[(u32, Epoch, Mark)],
        deposit: &Deposit,
    ) -> Sats {
        let named = marks.iter().find(|mark| mark.1 >= deposit.epoch).filter(|_| deposit.epoch > Epoch::ZERO);
        let mined = cluster.ledger().locate(&deposit.coin.txid).map(|found| found.height);
        let height = mined.max(named.map(|mark| mark.0));
        let standing = marks.iter().rfind(|mark| Some(mark.0) < height);
        standing.map_or(cluster.genesis().params.opening_deposit_fee, |mark| Sats(mark.2.deposit_fee.into()))
    }

    /// Checks each final block's price and total of fees, and returns what each account has paid.
    ///
    /// The price is that of the newest baton at the block's Basalt height. Only after a reorg of buried blocks may it be
    /// that of any payout that was ever signed.
    pub(super) fn check_fees(&self, cluster: &Cluster) -> Result<BTreeMap<Key, Sats>, Violation> {
        let (params, marks) = (&cluster.genesis().params, self.marks(cluster));
        let opening = (params.opening_price, Seq::ZERO);
        let signed = cluster.signed().iter().filter_map(|signed| Mark::of(&signed.tx)).map(Mark::posts);
        let ever: BTreeSet<_> =
            signed.chain([opening]).filter(|_| cluster.has_undone_buried_blocks()).collect();

        let (mut paid, mut total, mut seq) = (BTreeMap::<Key, Sats>::new(), Sats::ZERO, Seq::ZERO);
        for block in &self.blocks {
            let header = &block.header;
            for request in &block.body.requests {
                if let Action::Withdraw { script, .. } = &request.action {
                    let tariff = Tariff { price: header.price, backlog: seq.since(header.paid) };
                    let fee = tariff.withdrawal_fee(params, script);
                    *paid.entry(request.account).or_default() += fee;
                    (total, seq) = (total + fee, seq.next());
                }
            }
            let standing = marks.iter().rfind(|mark| mark.0 <= header.basalt_height.0);
            let stated = (header.price, header.paid);
            let is_posted =
                stated == standing.map_or(opening, |mark| mark.2.posts()) || ever.contains(&stated);
            if !is_posted || header.fees != total {
                return Err(Violation::WrongPrice(header.height));
            }
        }
        Ok(paid)
    }
}
