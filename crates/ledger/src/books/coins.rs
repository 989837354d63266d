//! The coins that the books follow, kept by address and by size.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bitcoin::{OutPoint, Script, ScriptBuf};
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, Key, Sats, codec};
use vault::Vault;

/// What a connector holds: the least that Basalt relays, and less than any fee output. Each forward spends its set's connector, and makes the next.
pub const CONNECTOR: Sats = Sats(330);
/// How many sets have a connector. Making one more turns the oldest into an ordinary coin, which is swept like any dust.
pub const FORWARDING_SETS: usize = 7;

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
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Coin {
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub outpoint: OutPoint,
    pub address: Address,
    pub amount: Sats,
    /// The deposits in it that are not credited yet. They never add up to more than `amount`.
    pub claims: Vec<Claim>,
    /// The part of it that joins the reserve when it meets the baton. Until then it may lie under keys that were deleted.
    pub(crate) surplus: Sats,
    /// Whether a payout sent it here to pay for a sweep.
    pub(crate) fee_output: Option<FeeOutput>,
    pub(crate) is_connector: bool,
}

/// When a fee output was mined, and where its payout sent the baton.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeeOutput {
    pub height: BasaltHeight,
    pub(crate) made_for: Address,
    /// Whether that payout had the [dust budget](super::dust). No other fee output moves dust.
    pub(crate) moves_dust: bool,
}

/// A deposit that waits for its coin and the baton to meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub deposit: OutPoint,
    pub account: Key,
    pub amount: Sats,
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
        }
    }

    pub(crate) fn claimed(&self) -> Sats {
        self.claims.iter().map(|claim| claim.amount).sum()
    }

    pub(crate) fn unclaimed(&self) -> Sats {
        self.amount.saturating_sub(self.claimed())
    }
}

/// All that lies at one address.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holding {
    by_size: BTreeSet<(Reverse<Sats>, OutPoint)>,
    pub fee_outputs: BTreeMap<OutPoint, (Sats, FeeOutput)>,
    /// The coin that each of this set's forwards must spend and make again. Payouts and sweeps leave it alone.
    pub connector: Option<OutPoint>,
    /// Fee outputs and the connector included.
    pub value: Sats,
    pub(crate) claimed: Sats,
    pub(crate) surplus: Sats,
}

impl Holding {
    /// The coins other than fee outputs and the connector. Every node must pick the same ones, so equal amounts go by outpoint.
    pub fn largest_first(
        &self,
    ) -> impl ExactSizeIterator<Item = (OutPoint, Sats)> + DoubleEndedIterator + '_ {
        self.by_size.iter().map(|&(Reverse(amount), outpoint)| (outpoint, amount))
    }

    pub fn in_fee_outputs(&self) -> Sats {
        self.fee_outputs.values().map(|(amount, _)| amount).sum()
    }
}

/// A set of coins.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coins {
    by_outpoint: BTreeMap<OutPoint, Coin>,
    by_address: BTreeMap<Address, Holding>,
}

impl Coins {
    pub fn at(&self, address: Address) -> &Holding {
        static EMPTY: Holding = Holding {
            by_size: BTreeSet::new(),
            fee_outputs: BTreeMap::new(),
            connector: None,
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
        self.by_outpoint.contains_key(outpoint)
    }

    pub fn get(&self, outpoint: &OutPoint) -> Option<&Coin> {
        self.by_outpoint.get(outpoint)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Coin> {
        self.by_outpoint.values()
    }

    pub fn insert(&mut self, coin: Coin) {
        let holding = self.by_address.entry(coin.address).or_default();
        match coin.fee_output {
            Some(output) => drop(holding.fee_outputs.insert(coin.outpoint, (coin.amount, output))),
            None if coin.is_connector => holding.connector = Some(coin.outpoint),
            None => drop(holding.by_size.insert((Reverse(coin.amount), coin.outpoint))),
        }
        holding.value += coin.amount;
        holding.claimed += coin.claimed();
        holding.surplus += coin.surplus;
        self.by_outpoint.insert(coin.outpoint, coin);
    }

    pub fn remove(&mut self, outpoint: &OutPoint) -> Option<Coin> {
        let coin = self.by_outpoint.remove(outpoint)?;
        let holding = self.by_address.get_mut(&coin.address)?;
        holding.by_size.remove(&(Reverse(coin.amount), coin.outpoint));
        holding.value = holding.value.saturating_sub(coin.amount);
        holding.claimed = holding.claimed.saturating_sub(coin.claimed());
        holding.surplus = holding.surplus.saturating_sub(coin.surplus);
        holding.fee_outputs.remove(outpoint);
        holding.connector.take_if(|connector| connector == outpoint);
        if holding.by_size.is_empty() && holding.fee_outputs.is_empty() && holding.connector.is_none() {
            self.by_address.remove(&coin.address);
        }
        Some(coin)
    }
}

/// Only the coins are stored. The indexes are rebuilt.
impl BorshSerialize for Coins {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.by_outpoint.values().collect::<Vec<_>>().serialize(writer)
    }
}

impl BorshDeserialize for Coins {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut coins = Self::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            coins.insert(Coin::deserialize_reader(reader)?);
        }
        Ok(coins)
    }
}
