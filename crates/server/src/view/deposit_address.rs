//! Where an account's deposits go.

use api::{DepositAddress, DepositAddressQuery, ErrorCode};
use bitcoin::TapNodeHash;
use bitcoin::hashes::Hash;
use books::coins::{Address, FORWARDING_SETS};
use chain::{Genesis, Hashrate, Watch};
use primitives::{Epoch, Key, Sats};
use vault::{AddressTerms, CUSTOMER_FEE_LIMIT, OWN_NUMBER, Vault};

use super::View;
use crate::error::{HttpError, Result};
use crate::timeouts;

/// How much of an address's time is not promised. Blocks can come quickly by luck, and a payment must still be mined and forwarded.
const SPARE_EPOCHS: usize = 1;
/// Seals that are this many blocks late, which is an hour, have stopped for more than a restart.
const OUTAGE_BLOCKS: u64 = 120;

impl View<'_> {
    /// The vaults of the offices that forward or have yet to, or only that of `epoch`.
    fn forwarding(&self, epoch: Option<Epoch>) -> Result<Vec<Vault>> {
        let is_asked = |vault: &&Vault| epoch.is_none_or(|epoch| epoch == vault.epoch());
        let offices = self
            .custody
            .deposits()
            .payable(self.chain)
            .filter(|it| self.chain.office_of(it.epoch()).is_some());
        let vaults = Vec::from_iter(offices.filter(is_asked).cloned());
        if epoch.is_none() || vaults.is_empty() {
            self.or_hurry(self.custody.addresses().in_use(self.chain).map(drop))
                .ok_or_else(HttpError::no_address)?;
        }
        match epoch {
            _ if !vaults.is_empty() => Ok(vaults),
            None => Err(HttpError::no_address()),
            Some(epoch) => Err(HttpError::advise(
                ErrorCode::NotFound,
                format!("the signer set of {epoch} does not forward deposits"),
                "Leave out `epoch`. A payment to a set that has stopped forwarding can be taken back with `larkspur wallet reclaim --scan`.",
            )),
        }
    }

    /// The same for a payment that has been made. The devices may have kept back the seating of a set whose address was given out.
    pub(crate) fn forwarding_payments(&self, epoch: Option<Epoch>) -> Result<Vec<Vault>> {
        let named = self.custody.deposits().payable(self.chain).find(|it| Some(it.epoch()) == epoch);
        named.map_or_else(|| self.forwarding(epoch), |vault| Ok(vec![vault.clone()]))
    }

    /// The vault and the terms of the address that `query` means.
    pub(crate) fn choose_address(
        &self,
        account: Key,
        query: DepositAddressQuery,
    ) -> Result<(Vault, AddressTerms)> {
        let vault = match query.epoch {
            Some(_) => self.forwarding(query.epoch)?.pop(),
            None => self.or_hurry(self.custody.addresses().home()).cloned(),
        };
        let suggested = || {
            self.custody.basalt().forward_fees(self.chain).and_then(|fees| {
                let mut limits = api::usual_fee_limits();
                limits.clone().find(|&limit| limit >= fees.suggested_limit).or(limits.next_back())
            })
        };
        let DepositAddressQuery { max_fee, customer, .. } = query;
        let fixed = customer.filter(|&it| it != OWN_NUMBER).map(|_| CUSTOMER_FEE_LIMIT);
        let terms =
            max_fee.or(fixed).or_else(suggested).map(|max_fee| AddressTerms { account, max_fee, customer });
        vault.zip(terms).ok_or_else(HttpError::no_address)
    }

    pub(crate) fn deposit_address(&self, vault: &Vault, terms: AddressTerms) -> Result<DepositAddress> {
        let copied = self.custody.deposits().known_coverage(self.chain, &Watch::of(vault.epoch(), terms));
        self.describe_address(vault, terms, copied.ok_or_else(still_deriving)?)
            .ok_or_else(HttpError::no_address)
    }

    fn describe_address(
        &self,
        vault: &Vault,
        terms @ AddressTerms { account, max_fee, customer }: AddressTerms,
        copied: bool,
    ) -> Option<DepositAddress> {
        let script = vault.deposit_addresses().script_of(terms);
        let address = api::address_of(&script)?;
        Some(DepositAddress {
            account,
            epoch: vault.epoch(),
            uri: format!("bitcoin:{address}"),
            address,
            fee: self.custody.basalt().forward_fees(self.chain)?.alone,
            max_fee,
            customer,
            minimum: Sats(max_fee.0.saturating_add(1)),
            good_for_seconds: self.forwards_for_seconds(vault.epoch()),
            watched: copied || self.custody.deposits().watched(Address::of(&script)?).is_some(),
            copied,
            script,
            internal_key: vault.internal_key(),
            merkle_root: TapNodeHash::from_byte_array(vault.merkle_root()),
        })
    }

    /// A set forwards until enough newer ones have held the baton. The next election may close at any moment, and the winners of the
    /// last one may still wait for their seal.
    ///
    /// The time counts from the tip's slot. After an outage that lies far back, and miners can still draw the tickets since then.
    ///
    /// While seals have stopped it promises nothing, since the signers that must forward a payment may never return.
    pub(super) fn forwards_for_seconds(&self, epoch: Epoch) -> u64 {
        if self.have_seals_stopped() {
            return 0;
        }
        let seated = self.chain.offices().iter().rev().take_while(|office| office.epoch() > epoch).count();
        let waiting = usize::from(self.chain.voters().epoch() > self.chain.office().epoch());
        let epochs =
            [seated, waiting, SPARE_EPOCHS].into_iter().fold(FORWARDING_SETS - 1, usize::saturating_sub);
        let lag = self.now.wall.since(self.genesis.start_of(self.chain.tip_header().slot));
        least_seconds_of(self.genesis, epochs as u64).saturating_sub(lag.0 / 1_000)
    }

    /// Time counts as well as blocks, because members are producers, and their outage slows or stops the blocks too.
    fn have_seals_stopped(&self) -> bool {
        let sealed = self.chain.sealed().height;
        let seconds = self.genesis.params.block_seconds.saturating_mul(chain::SAVED_DEPTH + OUTAGE_BLOCKS);
        let too_long = self.genesis.real_time(seconds) + timeouts::DELAY_GRACE;
        (self.chain.deep().height.since(sealed) > OUTAGE_BLOCKS && self.late_seal().is_some())
            || self.replica.waits().since_made(self.chain, &self.chain.sealed_header(), self.now) > too_long
    }
}

pub(super) fn still_deriving() -> HttpError {
    HttpError::new(ErrorCode::NotReady, "this node is still deriving the watched addresses")
}

/// How long `epochs` last if every rig mines at its ceiling. The difficulty never adjusts, so more hashrate makes them shorter.
fn least_seconds_of(genesis: &Genesis, epochs: u64) -> u64 {
    let usual =
        genesis.params.epoch_blocks.saturating_mul(genesis.params.block_seconds).saturating_mul(epochs);
    let normal = u128::from(Hashrate::NETWORK.0);
    let most = genesis.rigs.iter().map(|rig| u128::from(rig.ceiling.0)).sum::<u128>().max(normal);
    u128::from(usual)
        .saturating_mul(normal)
        .checked_div(most.saturating_mul(genesis.speed.into()))
        .unwrap_or(0) as u64
}

#[cfg(test)]
mod tests {
    use chain::testing::Setup;

    use super::*;

    #[test]
    fn twice_the_hashrate_halves_the_time_for_which_an_address_is_good() {
        let mut genesis = Setup { weights: vec![1, 1], ..Setup::default() }.genesis();
        (genesis.params.epoch_blocks, genesis.params.block_seconds, genesis.speed) = (2_880, 30, 1);
        let mut days_with = |share| {
            genesis.rigs.iter_mut().for_each(|rig| rig.ceiling = Hashrate::from_share(share));
            least_seconds_of(&genesis, 6) / 86_400
        };
        assert_eq!([0.25, 0.5, 1.0].map(&mut days_with), [6, 6, 3]);
    }
}
