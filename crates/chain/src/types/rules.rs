//! The rules that a block, a payout or a deposit is judged by. `docs/formats.md` lists what each version changes.
//!
//! Code that depends on the rules asks one of the questions here, and nothing else compares versions. To change the rules, add a question
//! that holds from the unreleased version on. The answers under a released version never change, since history is checked by them.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// One version of the rules, which may be newer than this build knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rules(u32);

impl Rules {
    /// Those of the blocks that release 0.1.0 made. A network leaves them with no amendment, by its first block that has the extension.
    pub const UNEXTENDED: Self = Self(0);
    /// Those of the networks that releases 0.1.0 and 0.2.0 founded.
    pub const FIRST: Self = Self(1);
    /// The newest that release 0.3.0 knows.
    pub const SECOND: Self = Self(2);
    /// The newest that release 0.4.0 knows.
    pub const THIRD: Self = Self(3);
    /// The version that this release adds.
    pub const FOURTH: Self = Self(4);
    /// The oldest under which an account can appoint [spenders](super::Spender).
    pub const FIRST_WITH_SPENDERS: Self = Self::THIRD;
    /// The newest that this build knows, under which a new network starts.
    pub const NEWEST: Self = Self::FOURTH;

    /// The rules that an amendment, a payout or a peer names by this number.
    pub const fn of_version(version: u32) -> Self {
        Self(version)
    }

    /// Their number.
    pub const fn version(self) -> u32 {
        self.0
    }

    /// Whether a build that knows these rules also knows `other`.
    pub fn includes(self, other: Self) -> bool {
        self.0 >= other.0
    }

    /// The newer of the two.
    #[must_use]
    pub fn or_newer(self, other: Self) -> Self {
        Self(self.0.max(other.0))
    }

    /// The rules of a block that has the extension, as every new one does, on a chain that is under these.
    #[must_use]
    pub(crate) fn extended(self) -> Self {
        self.or_newer(Self::FIRST)
    }

    /// Whether every block has the [extension](super::Extension).
    pub fn requires_extension(self) -> bool {
        self.includes(Self::FIRST)
    }

    /// Whether an account can use a reference only once.
    pub fn records_references_once(self) -> bool {
        self.includes(Self::FIRST)
    }

    /// Whether two references are the same if the first 16 bytes of their keys are, which is all that a snapshot keeps.
    pub fn shortens_reference_keys(self) -> bool {
        self.includes(Self::THIRD)
    }

    /// Whether a memo for one account credits all that was paid, and a wrapped memo counts.
    pub fn credits_whole_memo(self) -> bool {
        self.includes(Self::SECOND)
    }

    /// Whether an output that is short of a memo for several accounts is shared among them in proportion.
    pub fn shares_short_memos(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether a credit states the Basalt height at which its deposit reached the vault.
    pub fn dates_credits(self) -> bool {
        self.includes(Self::SECOND)
    }

    /// Whether a reclaimed payment's entry is final without a sighting, so that a late one changes nothing.
    pub fn settles_unsighted_reclaims(self) -> bool {
        self.includes(Self::SECOND)
    }

    /// Whether a coinbase that pays the vault is credited, or joins the reserve, only once it can be spent.
    pub fn credits_coinbases_when_mature(self) -> bool {
        self.includes(Self::THIRD)
    }

    /// Whether a credit can name its [payment](super::Payment). That of a depositor's own memo does if the books read it under these rules.
    /// That of a forward does if its set was elected under them, since only such a set writes a [memo](super::ForwardMemo) that says enough.
    pub fn names_payments(self) -> bool {
        self.includes(Self::THIRD)
    }

    /// Whether nodes make a snapshot at the close of each election, and a later block may commit to it.
    pub fn commits_to_snapshots(self) -> bool {
        self.includes(Self::THIRD)
    }

    /// Whether blocks record [enrolments](super::Enrolment), and an election that opens under them seats no key without one.
    pub fn seats_only_enrolled_keys(self) -> bool {
        self.includes(Self::THIRD)
    }

    /// Whether an election that closes under them needs [a higher rate](super::Params::void_below_percent_of) if few blocks decide it.
    pub fn guards_thin_elections(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether a set gets several connectors with the baton, and none on request.
    pub fn gives_lasting_connectors(self) -> bool {
        self.includes(Self::THIRD)
    }

    /// Whether it gets so many that its forwards can fill most of a block.
    pub fn gives_connectors_for_bursts(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether a payout may send fee outputs to its own address, each of which pays for merging a batch of the UTXOs there.
    pub fn consolidates(self) -> bool {
        self.includes(Self::THIRD)
    }

    /// Whether a UTXO that comes to a retired address leaves the earlier batches of its sweeps as they are.
    pub fn keeps_batches_in_place(self) -> bool {
        self.includes(Self::THIRD)
    }

    /// Whether every device signs a sweep that bids ahead of a rising market. Those of release 0.3.0 refuse it as wasteful.
    pub fn lets_sweeps_bid_ahead(self) -> bool {
        self.includes(Self::THIRD)
    }

    /// Whether every device signs a replacement whose rate rises only because it adds few payments to many. Those of release 0.4.0 refuse
    /// it as wasteful once the rate is a little over the bid.
    pub fn lets_payouts_grow_at_once(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether, in a network that was founded under them, every build spends a member's founding mark before that member attests.
    pub fn trusts_members_marks(self) -> bool {
        self.includes(Self::THIRD)
    }

    /// Whether, while a set that was elected under them is in office, devices certify each hot key for an hour. Release 0.4.0 takes only
    /// certificates for a day.
    pub fn renews_hot_keys_hourly(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether a payout books the users' other fees from behind unpaid withdrawals too, and may spend those that it books on its own fee.
    pub fn spends_sealed_fees(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether what a payout leaves in the baton follows the market above `fee_cap`, and can always fund a sweep.
    pub fn cushions_any_market(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether payouts bid ahead of the market after a large pin. Devices of older releases would refuse that as waste.
    pub fn lets_payouts_outbid_pins(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether a payout funds the sweeps that any saved withdrawal waits for, and not only those of the next.
    pub fn funds_sweeps_for_the_queue(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether a batch that is worth little is funded for as many inputs by the script as a set has connectors, and not only for one.
    /// A coin of a connector's size is then always dust.
    pub fn funds_all_retired_connectors(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether a late deposit or a top-up is swept without the rest of its batch while the posted price is over `fee_cap`.
    pub fn sweeps_latecomers_alone(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether blocks can state a mined count, which takes the payouts that are not buried yet off the [backlog](super::Tariff::backlog).
    pub fn counts_mined_payouts(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether a snapshot has a part that names this version.
    pub(crate) fn are_named_in_snapshots(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether an amendment of the rules can be approved while new fee settings wait.
    pub fn lets_rules_overtake_fees(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether, once a payout has posted them, what was spent under one `daily_fee_limit` counts against the next.
    pub fn carries_fee_limit_over(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether a reference in mixed case also uses up its [mark](super::Reference::case_mark).
    pub fn marks_mixed_case(self) -> bool {
        self.includes(Self::FOURTH)
    }

    /// Whether every block has an [annex](super::Annex), and blocks and requests travel in an envelope that names the rules.
    pub fn requires_annex(self) -> bool {
        self.includes(Self::THIRD)
    }
}

impl fmt::Display for Rules {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "version {} of the rules", self.0)
    }
}
