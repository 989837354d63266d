//! An account's deposit addresses, by their scripts. An exchange has millions, so each takes only 16 bytes here.

use std::collections::BTreeSet;

use bitcoin::Script;
use primitives::{Key, Sats};
use rayon::prelude::*;
use vault::{AddressTerms, DepositAddress, DepositAddresses};

use crate::output::advise;
use crate::span::{MAX_ADDRESSES, Span};

/// The addresses of one signer set with one fee limit: those of some customers, or else the plain one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Series {
    pub(super) set: DepositAddresses,
    pub(super) max_fee: Sats,
    pub(super) customers: Option<Span>,
}

impl Series {
    fn address(&self, account: Key, number: u32) -> DepositAddress {
        self.set.of(AddressTerms { account, max_fee: self.max_fee, customer: self.customers.map(|_| number) })
    }
}

pub(super) struct Addresses {
    account: Key,
    series: Vec<Series>,
    /// The end of each script, with the place of its series and its customer number. It is sorted.
    index: Vec<([u8; 8], u32, u32)>,
}

impl Addresses {
    /// Whether one command can look for them all.
    pub(super) fn has_room_for(series: &BTreeSet<Series>) -> bool {
        count(&merged(series.clone())) <= MAX_ADDRESSES
    }

    pub(super) fn derive(account: Key, series: BTreeSet<Series>) -> Result<Self, api::Error> {
        let series = merged(series);
        let count = count(&series);
        if count > MAX_ADDRESSES {
            let problem =
                format!("that makes {count} addresses, and one command looks for at most {MAX_ADDRESSES}");
            return Err(advise(
                problem,
                "Search a few signer sets at a time with --epochs, or fewer --customers.",
            ));
        }
        let mut index = Vec::with_capacity(count as usize);
        for (place, it) in (0..).zip(&series) {
            let numbers = it.customers.map_or(0..=0, Span::numbers).into_par_iter();
            index.par_extend(
                numbers.map(|number| (end_of(it.address(account, number).script_pubkey()), place, number)),
            );
        }
        index.par_sort_unstable();
        Ok(Self { account, series, index })
    }

    pub(super) fn get(&self, script: &Script) -> Option<DepositAddress> {
        let end = end_of(script);
        let alike =
            self.index[self.index.partition_point(|it| it.0 < end)..].iter().take_while(|it| it.0 == end);
        let mut alike =
            alike.map(|&(_, place, number)| self.series[place as usize].address(self.account, number));
        alike.find(|it| it.script_pubkey() == script)
    }
}

/// The same addresses, with none in two series.
fn merged(series: BTreeSet<Series>) -> Vec<Series> {
    let mut merged: Vec<Series> = Vec::new();
    for it in series {
        if let Some(Series { set, max_fee, customers: Some(last) }) = merged.last_mut()
            && (*set, *max_fee) == (it.set, it.max_fee)
            && let Some(next) = it.customers.filter(|next| next.first <= last.last)
        {
            last.last = last.last.max(next.last);
        } else {
            merged.push(it);
        }
    }
    merged
}

fn count(series: &[Series]) -> u64 {
    series.iter().map(|it| it.customers.map_or(1, Span::count)).sum()
}

fn end_of(script: &Script) -> [u8; 8] {
    script.as_bytes().last_chunk().copied().unwrap_or_default()
}
