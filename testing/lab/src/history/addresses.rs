//! The deposits of a busy history. Each goes to its account's own address, which a block watches first.

use bitcoin::OutPoint;
use chain::{Sighted, Sighting, Watch};
use policy::tx::deposit::Deposit;
use primitives::{BasaltHeight, Epoch, Key, Sats};
use vault::AddressTerms;

/// The usual fee limit of an address.
const MAX_FEE: Sats = Sats(1 << 15);

/// The deposits that are on their way.
#[derive(Default)]
pub(super) struct Addresses {
    /// The watches that the next blocks record.
    pub(super) watches: Vec<Watch>,
    /// The same for sightings, which only the sets of the older rules have.
    pub(super) sightings: Vec<Sighting>,
    /// The payments of the next Basalt block, with the set of their addresses.
    pub(super) due: (Epoch, Vec<(AddressTerms, Sats)>),
    /// Those that have been made and not forwarded.
    pub(super) paid: Vec<(Epoch, Vec<Deposit>)>,
}

impl Addresses {
    /// Gives out the addresses at which `deposits` will be paid in the next Basalt block.
    pub(super) fn give_out(&mut self, epoch: Epoch, deposits: &[(Key, Sats)]) {
        let at_address = |&(account, amount)| (AddressTerms::plain(account, MAX_FEE), amount);
        self.due = (epoch, deposits.iter().map(at_address).collect());
        self.watches.extend(self.due.1.iter().map(|&(terms, _)| Watch::of(epoch, terms)));
    }

    /// Notes that the due payments have been made, in these outputs.
    pub(super) fn note_paid(&mut self, outpoints: Vec<OutPoint>, sighted_at: Option<BasaltHeight>) {
        let (epoch, due) = std::mem::take(&mut self.due);
        let deposits =
            due.into_iter().zip(outpoints).map(|((terms, amount), it)| Deposit::new(it, amount, terms));
        let deposits = Vec::from_iter(deposits);
        if let Some(height) = sighted_at {
            self.sightings.extend(deposits.iter().map(
                |&Deposit { outpoint, amount, account, max_fee, customer }| Sighting {
                    height,
                    event: Sighted::Paid,
                    outpoint,
                    amount,
                    epoch,
                    account,
                    max_fee,
                    customer,
                },
            ));
        }
        if !deposits.is_empty() {
            self.paid.push((epoch, deposits));
        }
    }
}
