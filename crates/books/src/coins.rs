//! The coins that the books follow, kept by address and by size.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::io;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Script, ScriptBuf, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Arrival, Payment, Rules};
use hashbrown::HashTable;
use itertools::Itertools;
use primitives::{BasaltHeight, Key, Sats, codec};
use vault::Vault;

use super::packed::PackedSet;

/// What a connector holds: the least that Basalt relays, and less than any fee output. Each forward spends one of its set's connectors, and makes the next.
pub const CONNECTOR: Sats = Sats(330);
/// How many sets have connectors. When one more gets some, the oldest set's become ordinary coins, which are swept like any dust.
pub const FORWARDING_SETS: usize = 7;

/// A forward that Basalt does not mine holds one of so many connectors, and other deposits then go by the rest.
pub const ORDINARY_CONNECTORS: usize = 4;
/// A full forward fills its connector's cluster, so a burst needs one connector for each. With two on ordinary connectors and the largest
/// payout, so many more still fit in a block.
const CONNECTORS_FOR_BURSTS: usize = 6;

/// How many connectors a set has under `rules`.
pub fn connectors_of_a_set(rules: Rules) -> usize {
    let ordinary = if rules.gives_lasting_connectors() { ORDINARY_CONNECTORS } else { 1 };
    ordinary + if rules.gives_connectors_for_bursts() { CONNECTORS_FOR_BURSTS } else { 0 }
}

/// For how many blocks a set guards its keys after it has stopped forwarding. A deposit that came at the last moment can be reclaimed
/// after half of them, so its owner has a week to do that.
pub const GUARD_KEYS_BLOCKS: u32 = 2 * vault::RECLAIM_AFTER_BLOCKS as u32;

/// A Taproot address, as its output key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Address(pub [u8; 32]);

impl Address {
    /// The address that `script` pays, if it is a Taproot one.
    pub fn of(script: &Script) -> Option<Self> {
        script.is_p2tr().then(|| script.as_bytes().last_chunk().copied().map(Self))?
    }

    /// The script of an output that pays it.
    pub fn script_pubkey(self) -> ScriptBuf {
        ScriptBuf::builder().push_int(1).push_slice(self.0).into_script()
    }
}

impl From<&Vault> for Address {
    fn from(vault: &Vault) -> Self {
        Self(vault.script_pubkey().as_bytes().last_chunk().copied().unwrap_or_default())
    }
}

/// An unspent output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coin {
    pub outpoint: OutPoint,
    pub address: Address,
    pub amount: Sats,
    /// The deposits in it that are not credited yet. They never add up to more than `amount`.
    pub claims: Vec<Claim>,
    /// The part of it that joins the reserve when it meets the baton. Until then it may lie under keys that were deleted.
    pub surplus: Sats,
    /// Whether a payout sent it here to pay for a sweep.
    pub(crate) fee_output: Option<FeeOutput>,
    pub(crate) is_connector: bool,
    /// Whether a forward that spends it first may [name its payments](chain::ForwardMemo). That is so for a connector or a spare that
    /// descends from a payout, or a genesis, whose rules allow it. It stays so, because a forward can be kept back.
    pub(crate) names_payments: bool,
}

/// The bits of a stored coin's last byte.
const IS_CONNECTOR: u8 = 1;
const NAMES_PAYMENTS: u8 = 2;

impl BorshSerialize for Coin {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let bits =
            u8::from(self.is_connector) * IS_CONNECTOR + u8::from(self.names_payments) * NAMES_PAYMENTS;
        codec::write(&self.outpoint, writer)?;
        (self.address, self.amount, &self.claims, self.surplus, self.fee_output, bits).serialize(writer)
    }
}

impl BorshDeserialize for Coin {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let outpoint = codec::read(reader)?;
        let (address, amount, claims, surplus, fee_output) = BorshDeserialize::deserialize_reader(reader)?;
        let bits = u8::deserialize_reader(reader)?;
        if bits & !(IS_CONNECTOR | NAMES_PAYMENTS) != 0 {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a coin of an unknown kind"));
        }
        let (is_connector, names_payments) = (bits & IS_CONNECTOR != 0, bits & NAMES_PAYMENTS != 0);
        Ok(Self { outpoint, address, amount, claims, surplus, fee_output, is_connector, names_payments })
    }
}

/// When a fee output was mined, and where its payout sent the baton.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeeOutput {
    pub height: BasaltHeight,
    pub made_for: Address,
    /// Whether that payout had the dust budget. No other fee output moves dust.
    pub moves_dust: bool,
}

/// A deposit that waits for its coin and the baton to meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    pub deposit: OutPoint,
    pub account: Key,
    pub amount: Sats,
    /// See [`chain::Credit::arrived_at`].
    pub arrived_at: Option<BasaltHeight>,
    /// See [`chain::Credit::payment`].
    pub payment: Option<Payment>,
}

impl Claim {
    /// See [`chain::Credit::origin`].
    pub fn origin(&self) -> OutPoint {
        self.payment.map_or(self.deposit, |payment| payment.outpoint)
    }
}

impl BorshSerialize for Claim {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Arrival(self.arrived_at, self.payment).write_after(&self.deposit, writer)?;
        (self.account, self.amount).serialize(writer)
    }
}

impl BorshDeserialize for Claim {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (deposit, Arrival(arrived_at, payment)) = Arrival::read_after(reader)?;
        let (account, amount) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { deposit, account, amount, arrived_at, payment })
    }
}

impl Coin {
    /// An ordinary coin that carries no deposit and no surplus.
    pub fn new(outpoint: OutPoint, address: Address, amount: Sats) -> Self {
        Self {
            outpoint,
            address,
            amount,
            claims: Vec::new(),
            surplus: Sats::ZERO,
            fee_output: None,
            is_connector: false,
            names_payments: false,
        }
    }

    pub(super) fn is_ordinary(&self) -> bool {
        *self == Self::new(self.outpoint, self.address, self.amount)
    }

    /// Whether it is a fee output that a payout sent to its own address.
    pub(crate) fn pays_for_consolidation(&self) -> bool {
        self.fee_output.is_some_and(|it| it.made_for == self.address)
    }

    pub(crate) fn claimed(&self) -> Sats {
        self.claims.iter().map(|claim| claim.amount).sum()
    }

    pub(crate) fn unclaimed(&self) -> Sats {
        self.amount.saturating_sub(self.claimed())
    }
}

/// An [ordinary](Coin::new) coin whose address is known from elsewhere. It takes a third of the memory, and half of the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct BareCoin {
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub(super) outpoint: OutPoint,
    pub(super) amount: Sats,
}

impl BareCoin {
    pub(super) fn at(self, address: Address) -> Coin {
        Coin::new(self.outpoint, address, self.amount)
    }
}

/// All that lies at one address.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holding {
    by_size: PackedSet<(Reverse<Sats>, OutPoint)>,
    /// Those that pay for sweeps to a later address.
    pub fee_outputs: BTreeMap<OutPoint, (Sats, FeeOutput)>,
    /// The fee outputs that pay for consolidations. They are listed by size too, since the recycle moves them like any other coin.
    pub for_consolidations: BTreeMap<OutPoint, (Sats, FeeOutput)>,
    /// Each of this set's forwards must spend one of these, and make it again. Payouts and sweeps leave them alone.
    pub connectors: BTreeSet<OutPoint>,
    /// Fee outputs and connectors included.
    pub value: Sats,
    pub(crate) claimed: Sats,
    pub(crate) surplus: Sats,
}

impl Holding {
    /// Whether a forward can pay this address.
    pub fn has_connector(&self) -> bool {
        !self.connectors.is_empty()
    }

    /// The coins other than `fee_outputs` and connectors. Every node must pick the same ones, so equal amounts go by outpoint.
    pub fn largest_first(&self) -> impl ExactSizeIterator<Item = (OutPoint, Sats)> {
        self.by_size.iter().map(|(Reverse(amount), outpoint)| (outpoint, amount))
    }

    /// The amounts of those of them that are worth at most `most`, largest first.
    pub fn amounts_up_to(&self, most: Sats) -> impl Iterator<Item = Sats> {
        let first = (Reverse(most), OutPoint::new(Txid::all_zeros(), 0));
        self.by_size.iter_from(first).map(|(Reverse(amount), _)| amount)
    }

    /// Those of them that are worth more than `least`, in the opposite order.
    pub fn smallest_first_above(&self, least: Sats) -> impl Iterator<Item = (OutPoint, Sats)> {
        let end = (Reverse(least), OutPoint::new(Txid::all_zeros(), 0));
        self.by_size.iter_back_from(end).map(|(Reverse(amount), outpoint)| (outpoint, amount))
    }

    /// Those of them that `txid` made, and that are worth just as much as a connector.
    pub(super) fn like_connectors(&self, txid: Txid) -> impl Iterator<Item = OutPoint> {
        let coins = self.by_size.iter_from((Reverse(CONNECTOR), OutPoint::new(txid, 0)));
        let alike =
            coins.take_while(move |&(Reverse(amount), coin)| amount == CONNECTOR && coin.txid == txid);
        alike.map(|(_, outpoint)| outpoint)
    }

    pub fn largest_fee_output(&self) -> Sats {
        self.fee_outputs.values().map(|&(amount, _)| amount).max().unwrap_or_default()
    }

    pub fn in_fee_outputs(&self) -> Sats {
        self.fee_outputs.values().map(|(amount, _)| amount).sum()
    }
}

/// A set of coins. Nearly all are [ordinary](Coin::new), and the holding at its address is the only record of such a coin.
#[derive(Clone, Debug, Default)]
pub struct Coins {
    by_address: BTreeMap<Address, Holding>,
    /// A tag of each ordinary coin's outpoint, with its amount. That is enough to look for it in the holdings, which decide.
    ordinary: HashTable<(Tag, u32)>,
    hasher: RandomState,
    special: BTreeMap<OutPoint, Coin>,
}

/// Half of a hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Tag(u32);

impl Tag {
    /// The table reads both ends of it.
    fn hash(self) -> u64 {
        u64::from(self.0) << 32 | u64::from(self.0)
    }
}

impl PartialEq for Coins {
    fn eq(&self, other: &Self) -> bool {
        self.by_address == other.by_address && self.special == other.special
    }
}

impl Eq for Coins {}

impl Coins {
    pub fn at(&self, address: Address) -> &Holding {
        static EMPTY: Holding = Holding {
            by_size: PackedSet::new(),
            fee_outputs: BTreeMap::new(),
            for_consolidations: BTreeMap::new(),
            connectors: BTreeSet::new(),
            value: Sats::ZERO,
            claimed: Sats::ZERO,
            surplus: Sats::ZERO,
        };
        self.by_address.get(&address).unwrap_or(&EMPTY)
    }

    /// The addresses that hold a coin.
    pub(crate) fn holdings(&self) -> impl Iterator<Item = (Address, &Holding)> {
        self.by_address.iter().map(|(&address, holding)| (address, holding))
    }

    pub fn contains(&self, outpoint: &OutPoint) -> bool {
        self.special.contains_key(outpoint) || self.find_ordinary(*outpoint).is_some()
    }

    pub(crate) fn get(&self, outpoint: OutPoint) -> Option<Coin> {
        self.special.get(&outpoint).cloned().or_else(|| self.find_ordinary(outpoint))
    }

    fn tag(&self, outpoint: OutPoint) -> Tag {
        Tag(self.hasher.hash_one(outpoint) as u32)
    }

    fn find_ordinary(&self, outpoint: OutPoint) -> Option<Coin> {
        let tag = self.tag(outpoint);
        self.ordinary.iter_hash(tag.hash()).filter(|it| it.0 == tag).find_map(|&(_, amount)| {
            let amount = Sats(amount.into());
            let (address, _) =
                self.holdings().find(|(_, it)| it.by_size.contains((Reverse(amount), outpoint)))?;
            Some(Coin::new(outpoint, address, amount))
        })
    }

    /// The coins that carry a claim or a surplus, the fee outputs, the connectors with their spares, and the few coins of over 42 BTC.
    pub(crate) fn special(&self) -> &BTreeMap<OutPoint, Coin> {
        &self.special
    }

    pub(crate) fn len(&self) -> usize {
        self.special.len() + self.ordinary.len()
    }

    /// All of them, in the order of their outpoints.
    pub fn sorted(&self) -> Vec<Coin> {
        self.iter().sorted_unstable_by_key(|coin| coin.outpoint).collect()
    }

    fn iter(&self) -> impl Iterator<Item = Coin> {
        let by_size = self.holdings().flat_map(|(address, holding)| {
            holding.largest_first().map(move |(outpoint, amount)| Coin::new(outpoint, address, amount))
        });
        self.special
            .values()
            .cloned()
            .chain(by_size.filter(|coin| !self.special.contains_key(&coin.outpoint)))
    }

    pub fn insert(&mut self, coin: Coin) {
        let holding = self.by_address.entry(coin.address).or_default();
        match coin.fee_output {
            Some(output) if coin.pays_for_consolidation() => {
                holding.for_consolidations.insert(coin.outpoint, (coin.amount, output));
                holding.by_size.insert((Reverse(coin.amount), coin.outpoint));
            }
            Some(output) => drop(holding.fee_outputs.insert(coin.outpoint, (coin.amount, output))),
            None if coin.is_connector => drop(holding.connectors.insert(coin.outpoint)),
            None => holding.by_size.insert((Reverse(coin.amount), coin.outpoint)),
        }
        holding.value += coin.amount;
        holding.claimed += coin.claimed();
        holding.surplus += coin.surplus;
        if coin.is_ordinary()
            && let Ok(amount) = u32::try_from(coin.amount.0)
        {
            let tag = self.tag(coin.outpoint);
            self.ordinary.insert_unique(tag.hash(), (tag, amount), |(tag, _)| tag.hash());
        } else {
            self.special.insert(coin.outpoint, coin);
        }
    }

    fn take_ordinary(&mut self, outpoint: OutPoint) -> Option<Coin> {
        let (coin, tag) = (self.find_ordinary(outpoint)?, self.tag(outpoint));
        self.ordinary
            .find_entry(tag.hash(), |it| (it.0, Sats(it.1.into())) == (tag, coin.amount))
            .ok()?
            .remove();
        Some(coin)
    }

    pub fn remove(&mut self, outpoint: &OutPoint) -> Option<Coin> {
        let coin = self.special.remove(outpoint).or_else(|| self.take_ordinary(*outpoint))?;
        let holding = self.by_address.get_mut(&coin.address)?;
        holding.by_size.remove((Reverse(coin.amount), coin.outpoint));
        holding.value = holding.value.saturating_sub(coin.amount);
        holding.claimed = holding.claimed.saturating_sub(coin.claimed());
        holding.surplus = holding.surplus.saturating_sub(coin.surplus);
        holding.fee_outputs.remove(outpoint);
        holding.for_consolidations.remove(outpoint);
        holding.connectors.remove(outpoint);
        if holding.by_size.is_empty() && holding.fee_outputs.is_empty() && !holding.has_connector() {
            self.by_address.remove(&coin.address);
        }
        Some(coin)
    }
}

/// In place of the count of whole coins, this announces an address and its bare ones.
const BARE_COINS: u32 = u32::MAX;

/// Only the coins are stored: the ordinary ones of each address, and then a list of whole ones. The indexes are rebuilt.
impl BorshSerialize for Coins {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        for (address, holding) in self.holdings() {
            let ordinary =
                || holding.largest_first().filter(|(outpoint, _)| !self.special.contains_key(outpoint));
            let count = u32::try_from(ordinary().count()).map_err(io::Error::other)?;
            (BARE_COINS, address, count).serialize(writer)?;
            ordinary().try_for_each(|(outpoint, amount)| BareCoin { outpoint, amount }.serialize(writer))?;
        }
        Vec::from_iter(self.special.values()).serialize(writer)
    }
}

impl BorshDeserialize for Coins {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut coins, mut count) = (Self::default(), u32::deserialize_reader(reader)?);
        while count == BARE_COINS {
            let address = Address::deserialize_reader(reader)?;
            for _ in 0..u32::deserialize_reader(reader)? {
                coins.insert(BareCoin::deserialize_reader(reader)?.at(address));
            }
            count = u32::deserialize_reader(reader)?;
        }
        for _ in 0..count {
            coins.insert(Coin::deserialize_reader(reader)?);
        }
        Ok(coins)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// They lie on both sides of the largest amount that the table holds.
    fn samples() -> Vec<Coin> {
        let coin = |number: u8| {
            let amount = Sats(u64::from(u32::MAX) - 10 + u64::from(number / 2));
            let plain =
                Coin::new(OutPoint::new(Txid::all_zeros(), number.into()), Address([number % 3; 32]), amount);
            Coin { surplus: Sats(number.is_multiple_of(5).into()), ..plain }
        };
        (0..40).map(coin).collect()
    }

    #[test]
    fn the_list_of_whole_coins_that_release_0_1_0_stored_is_read_and_stored_again_without_loss() {
        let released: Coins = borsh::from_slice(&borsh::to_vec(&samples()).unwrap()).unwrap();
        let mut coins: Coins = borsh::from_slice(&borsh::to_vec(&released).unwrap()).unwrap();
        assert_eq!(coins.sorted(), samples());
        for coin in samples() {
            assert_eq!(coins.remove(&coin.outpoint), Some(coin));
        }
        assert_eq!((coins.len(), coins), (0, Coins::default()));
    }
}
