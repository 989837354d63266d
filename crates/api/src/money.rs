//! Balances, prices, and the vault's books.

use bitcoin::{OutPoint, Script, ScriptBuf};
use chain::Tariff;
use primitives::{BasaltHeight, Bech32Key, Epoch, FeeRate, Height, Key, RequestId, Sats};
use serde::{Deserialize, Serialize};
use strum::{EnumIter, EnumMessage};
use utoipa::{IntoParams, ToSchema};

use crate::{Delay, Encoded};

/// Which summary of the vault will do.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct VaultQuery {
    /// Shows the books although an emergency has left a change of office undecided, so `addresses` may lack the newest set.
    // It gets an answer where there may never be another; there is no gain to measure. It is off because the list may be stale. Set
    // it to watch or top up the reserve in such an emergency. See journal/bugs/survivors-deny-a-seating.md.
    pub even_if_behind: Option<bool>,
}

/// An account. One that was never used has nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    /// The key that owns it.
    #[serde(with = "primitives::as_bech32")]
    pub key: Key,
    /// At the tip, where a reorg can still change it.
    pub latest: Balance,
    /// At the sealed block.
    pub saved: Balance,
    /// What it got for deposits that a deep reorg of Basalt has undone, at the tip. Its next deposits repay this first.
    pub advance: Sats,
    /// Whether its key is or once was a producer's, at the tip.
    pub advertised: bool,
    /// The nonce for a new request, past those that wait in this node's mempool. Other nodes may hold requests that this
    /// one has not seen, and asking reserves nothing.
    pub next_nonce: u64,
    /// The most that a new request may cost: the balance at the tip, less what the requests in this node's mempool will
    /// take. Those that are held up count for nothing.
    pub available: Sats,
    /// Whether it has requests with nonces in this node's mempool, and no block could record any of them now.
    pub held_up: bool,
    /// What holds them up.
    pub hold: Option<Hold>,
    /// Another account for which its key has signed as a spender. A client that was told no account should then sign nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub spends_for: Option<Bech32Key>,
}

/// The nonce behind which an account's later ones wait. Named requests do not wait for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Hold {
    /// The account's first nonce that is not recorded.
    pub nonce: u64,
    /// The request that has it, unless that is missing.
    pub request: Option<RequestId>,
    /// Why no block can use that nonce.
    pub cause: HoldCause,
}

/// What keeps a nonce from being used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, EnumMessage)]
#[serde(rename_all = "snake_case")]
pub enum HoldCause {
    /// This node has no request with it. Send that request again, or a cancellation in its place.
    MissingRequest,
    /// The fee is above the request's maximum. Wait, sign it again with a higher maximum, or cancel it.
    FeeTooLow,
    /// The account cannot pay for the request.
    InsufficientBalance,
    /// Something else, which the request's own status explains.
    #[serde(other)]
    Other,
}

/// An account at one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Balance {
    /// What it holds.
    pub balance: Sats,
    /// How many of its requests with nonces are recorded.
    pub nonce: u64,
}

/// The withdrawal to price.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct QuoteQuery {
    /// What the recipient is to get, in satoshis.
    #[param(value_type = u64)]
    pub amount: Sats,
    /// The recipient's address. With it, the quote fails if the withdrawal would be refused for its recipient.
    /// Without it, the fee is that of the largest kind of output.
    pub address: Option<String>,
}

/// What requests cost on top of the node's best chain. Fee rates are in satoshis per 1,000 vB.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Prices {
    /// The price in the newest buried baton: Basalt's market fee rate, plus a margin while the reserve is low.
    pub base_rate: FeeRate,
    /// How many recorded withdrawals count as unpaid. Payouts that are not buried yet come off it only while the queue is long.
    /// A large backlog raises the rate.
    pub backlog: u64,
    /// What the next withdrawal pays for the size that it adds to a payout.
    pub rate: FeeRate,
    /// Its fee, if the recipient is a P2WPKH address.
    pub withdrawal_fee: Sats,
    /// The fee of a transfer or a cancellation.
    pub transfer_fee: Sats,
    /// What a transfer pays on top to open an account, and the fee of an advertisement.
    pub account_fee: Sats,
}

impl Prices {
    /// A fee up to this is never out of proportion, however small the payment or quiet the market.
    pub const SMALL_FEE: Sats = Sats(10_000);

    /// What a withdrawal to `script` costs without the backlog's surcharge.
    pub fn market_fee(&self, script: &Script) -> Sats {
        self.base_rate.fee_for(Tariff::size_of_withdrawal(script)).max(self.transfer_fee)
    }

    /// The fee limit to offer unless the payer names one: twice the market's fee, as far as the amount is worth that.
    ///
    /// It must not follow `rate`. A payer's own withdrawals raise that, so each would offer more than the last.
    pub fn usual_limit(&self, amount: Sats, script: &Script) -> Sats {
        let market = self.market_fee(script);
        market.saturating_mul(2).min(amount.max(Self::SMALL_FEE)).max(market)
    }
}

/// What a withdrawal costs now, and how long it should take. The block that records it sets the fee.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Quote {
    /// What the recipient gets.
    pub amount: Sats,
    /// The fee at the present price: for this recipient, or for the most expensive kind if none was named.
    pub fee: Sats,
    /// A `max_fee` that leaves room for the market to double. The account pays only the fee. It follows `base_rate`, so in a large
    /// backlog it is below `fee`, and the withdrawal then waits until the backlog has shrunk.
    pub max_fee: Sats,
    /// Where the fee comes from.
    pub prices: Prices,
    /// The amount and the fee.
    pub total: Sats,
    /// The least that can be withdrawn to this recipient, or to any if none was named.
    pub minimum: Sats,
    /// The recipient's output script, which is what a request names.
    pub script: Option<ScriptBuf>,
    /// How many unpaid withdrawals would be ahead of it.
    pub ahead: u64,
    /// The mean time until it is mined; null while payments are held up.
    pub expected_seconds: Option<f64>,
    /// Why payments are late, if they are.
    pub delay: Option<Delay>,
}

/// The books, as of Basalt's best chain and Larkspur's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VaultSummary {
    /// The value of the mined UTXOs at all the vault's addresses.
    pub holdings: Sats,
    /// Balances, unpaid withdrawals, and deposits that are yet to be credited.
    pub owed: Sats,
    /// What the vault holds beyond that, less what is `stuck`. It pays Basalt's fees.
    pub reserve: Sats,
    /// The part of it that can pay them. The rest was paid to old addresses and awaits a sweep, and their signers may be gone.
    pub secure_reserve: Sats,
    /// Undone deposits that lie at an old address whose signers do not sweep them. They count in `holdings`, but in neither reserve.
    #[serde(default)]
    pub stuck: Sats,
    /// What the reserve has sent to old addresses to pay for sweeps. What they do not need comes back.
    pub fee_outputs: Sats,
    /// This node's estimate of Basalt's market fee rate, in satoshis per 1,000 vB. It is null while its Basalt server gives none.
    pub market_rate: Option<FeeRate>,
    /// What is taken from a payment to the vault itself that has a valid memo.
    pub deposit_fee: Sats,
    /// About what a payment to a deposit address is charged if it is forwarded alone.
    pub forward_fee: Sats,
    /// The epochs whose deposit addresses are still forwarded, oldest first.
    pub forwarding: Vec<Epoch>,
    /// What is left of the daily limit for the fees of payouts, beyond what their users pay.
    pub limit_left_for_payouts: Sats,
    /// What is left of the daily limit for fee outputs.
    pub limit_left_for_sweeps: Sats,
    /// Which signer sets may delete their keys.
    pub safe_to_forget: SafeToForget,
    /// How many deposits Basalt's best chain has earned a credit for, buried or not.
    pub deposits: u64,
    /// How many of them Larkspur's best chain has credited.
    pub deposits_credited: u64,
    /// The mined baton.
    pub baton: OutPoint,
    /// How many payouts wait in Basalt's mempool: none or one.
    pub pending_payouts: usize,
    /// Every address that holds a UTXO other than its connector, or is in office, oldest first.
    pub addresses: Vec<VaultAddress>,
    /// Says that those are not for deposits, to whoever reads this answer without its documents.
    #[serde(default)]
    pub warning: String,
    /// The move to the current address. It is null until the first handover.
    pub recycle: Option<Recycle>,
}

/// The progress of a recycle, from its handover on. It never goes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Recycle {
    /// How many UTXOs were worth sweeping at first.
    pub coins: usize,
    /// How many have been swept, up to that number.
    pub swept: usize,
    /// The first Basalt height at which nothing worth sweeping was left.
    pub done_at: Option<BasaltHeight>,
}

/// The signer sets whose keys are no longer needed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SafeToForget {
    /// Those of all earlier epochs.
    pub before: Epoch,
    /// The retired sets that have something at risk, or whose depositors may have yet to reclaim. They must keep their keys, whatever `before` is.
    pub except: Vec<AtRisk>,
}

/// A retired signer set that must keep its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AtRisk {
    /// Its epoch.
    pub epoch: Epoch,
    /// What lies at its address, or could still be swept there. Payments to its deposit addresses come on top, since Basalt does not
    /// show them until they are forwarded.
    pub value: Sats,
    /// Once the set has stopped forwarding, the Basalt height by which its depositors have had a week to reclaim.
    #[schema(value_type = Option<u32>)]
    pub not_before: Option<BasaltHeight>,
}

/// One epoch's address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VaultAddress {
    /// The epoch that the address belongs to.
    pub epoch: Epoch,
    /// What it is for now.
    pub role: AddressRole,
    /// The address. It is not for deposits: a payment to it goes to the reserve, and cannot be reclaimed.
    pub address: String,
    /// The same, as an output script.
    pub script: ScriptBuf,
    /// How many mined UTXOs it holds.
    pub coins: usize,
    /// Their value.
    pub value: Sats,
    /// How many of them are worth more than it costs to sweep them.
    pub coins_worth_sweeping: usize,
    /// The Basalt height from which the emergency thresholds can spend them.
    pub deadline: BasaltHeight,
    /// What holds up their sweeps, as far as this node can see.
    #[serde(default)]
    pub sweep_delay: Option<crate::Delay>,
}

/// What an address is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, EnumMessage)]
#[serde(rename_all = "snake_case")]
pub enum AddressRole {
    /// The baton has left it, and its UTXOs are being swept.
    Retired,
    /// The mined baton stands here. Do not deposit here. For a top-up, `larkspur recover` shows the address.
    Current,
    /// Its signers are in office, but the handover is not mined yet. Do not deposit here.
    Incoming,
}

/// One of the vault's mined outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Coin {
    /// As `txid:vout`.
    pub outpoint: OutPoint,
    /// Its value.
    pub value: Sats,
}

/// The part of a proof of a balance that only a node has. `docs/formats.md` says how to check it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountProof {
    /// The snapshot's manifest, and the rows around the account's key.
    pub rows: Encoded,
    /// The body of the block that commits to the snapshot.
    pub body: Encoded,
    /// The headers from that block's to that of a block on which a buried payout relies.
    pub headers: Vec<Encoded>,
    /// That payout was mined at this Basalt height or below.
    pub buried: BasaltHeight,
    /// The Basalt blocks that are worth reading on the way to it from the last step of `/vault/walk`.
    pub waypoints: Vec<BasaltHeight>,
    /// The `from` of the next page of headers, if there is one. The last page has the `buried` and the `waypoints` that count.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<Height>,
}

/// Asks for a proof of a balance in pages.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ProofQuery {
    /// Gives up to 12,000 headers from this height on. Begin with 0. Without it, a proof that has more is refused, as in an emergency.
    pub from: Option<Height>,
}

/// A Basalt block that holds a payout of the vault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Waypoint {
    /// Its height.
    pub basalt_height: BasaltHeight,
}
