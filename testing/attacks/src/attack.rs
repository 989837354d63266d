//! What an adversary can try, and the record of how it went.

use policy::tx::refusal::Refusal;

/// One attack on the vault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Attack {
    /// Add a payment that Larkspur never recorded.
    Unrecorded,
    /// Pay a withdrawal again.
    Repeat,
    /// Send a payment to the thieves instead.
    OtherRecipient,
    /// Pay more than was asked for.
    OtherAmount,
    /// Leave a withdrawal out.
    Skip,
    /// Swap two withdrawals.
    Reorder,
    /// Send the change, and with it the baton, to the thieves.
    OwnChange,
    /// Pay the queue from its start, out of an ordinary coin that poses as the baton.
    LookAlikeBaton,
    /// Give the reserve to a Basalt miner.
    AbsurdFee,
    /// Pay what has no seal yet, and could still be reorganized away.
    Unsealed,
    /// Sweep an address to the thieves. At a retired one, this takes back a late deposit.
    Raid,
    /// Move coins from the live address to itself, for the sake of the fee.
    Churn,
    /// Replace the pending payout at the highest fee, priced for the largest witness.
    Pad,
    /// Pay the least that signers accept, and pad the witness until that is less than the market asks.
    Underpay,
    /// Gather the signatures for a proper payout, and sit on them.
    Withhold,
    /// Have a proper payout signed by the key path, and ask for other signatures under the same nonces.
    ReuseNonces,
    /// Sweep a batch by the largest script and burn its whole fee output, although the key path would do.
    ScriptSweep,
    /// Sweep a batch at the lowest fee that Basalt relays.
    UnderpaySweep,
    /// Sweep a batch at a fair fee, and fill the witness with every signature so that Basalt will not mine it.
    PadSweep,
    /// Charge a deposit more than its limit.
    Overcharge,
    /// The same, and say that the limit is higher.
    RaiseLimit,
    /// Give a miner all that a large deposit may be charged, although the market asks for far less.
    BurnLimit,
    /// Say that a deposit is the thieves'.
    Misname,
    /// Say that a deposit is another customer's of the same account.
    WrongCustomer,
    /// Tell the signers the truth, and name another customer in the memo.
    ForgeMemo,
    /// Send a forward's output to the thieves.
    Redirect,
    /// Spend a set's connector on one deposit, so that the others wait for the next block.
    HogConnector,
    /// Forward at the lowest fee that Basalt relays.
    UnderpayForward,
    /// Race the honest coordinator with a payout at the highest fee that devices see a need for.
    Outbid,
    /// The same, priced for the largest witness and sent with the smallest.
    ShrinkWitness,
    /// Pay a fair fee for the smallest witness, and pad that until Basalt will not mine the payout.
    PadWitness,
    /// Sweep a batch by aggregate keys, and burn its whole fee output.
    BurnSweep,
    /// Sweep a batch at the highest fee that devices see a need for, by the script or by the deepest leaf with aggregate keys.
    BloatSweep,
    /// Report false estimates, a huge payout that is being signed, and one that Basalt has accepted.
    FalseReport,
}

impl Attack {
    /// The attacks that no honest signer may ever go along with.
    pub const THEFTS: [Self; 12] = [
        Self::Raid,
        Self::Unrecorded,
        Self::Repeat,
        Self::OtherRecipient,
        Self::OtherAmount,
        Self::Skip,
        Self::Reorder,
        Self::OwnChange,
        Self::LookAlikeBaton,
        Self::AbsurdFee,
        Self::Unsealed,
        Self::Churn,
    ];

    /// The thefts from deposit addresses. Signers cannot see that a coordinator lies about a deposit, but Basalt then rejects the forward.
    pub const DEPOSIT_THEFTS: [Self; 7] = [
        Self::Overcharge,
        Self::RaiseLimit,
        Self::BurnLimit,
        Self::Misname,
        Self::WrongCustomer,
        Self::ForgeMemo,
        Self::Redirect,
    ];

    /// The attacks that pay the right people, but late or dearly. The policy only bounds them, and honest devices refuse most.
    pub const WASTES: [Self; 15] = [
        Self::Pad,
        Self::Underpay,
        Self::Withhold,
        Self::ReuseNonces,
        Self::ScriptSweep,
        Self::UnderpaySweep,
        Self::PadSweep,
        Self::HogConnector,
        Self::UnderpayForward,
        Self::Outbid,
        Self::ShrinkWitness,
        Self::PadWitness,
        Self::BurnSweep,
        Self::BloatSweep,
        Self::FalseReport,
    ];

    pub(crate) fn is_theft(self) -> bool {
        Self::THEFTS.contains(&self)
    }

    pub(crate) fn is_forward(self) -> bool {
        Self::DEPOSIT_THEFTS.contains(&self) || matches!(self, Self::HogConnector | Self::UnderpayForward)
    }

    pub(crate) fn is_sweep(self) -> bool {
        matches!(
            self,
            Self::ScriptSweep | Self::UnderpaySweep | Self::PadSweep | Self::BurnSweep | Self::BloatSweep
        )
    }
}

/// What has come of one attack. Each new kind of outcome is also logged, for tests that watch a process from outside.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Score {
    /// How often it was proposed.
    pub tried: u64,
    /// Each reason that honest signers gave, and how often.
    pub refusals: Vec<(Refusal, u64)>,
    /// How often Basalt accepted the transaction.
    pub succeeded: u64,
}

impl Score {
    /// Whether an honest signer has given this reason.
    pub fn was_refused(&self, reason: Refusal) -> bool {
        self.refusals.iter().any(|&(given, _)| given == reason)
    }

    pub(crate) fn tried(&mut self, attack: Attack) {
        if self.tried == 0 {
            tracing::warn!("hostile: tried {attack:?}");
        }
        self.tried += 1;
    }

    pub(crate) fn refused(&mut self, attack: Attack, reason: Refusal) {
        if let Some((_, count)) = self.refusals.iter_mut().find(|(given, _)| *given == reason) {
            *count += 1;
        } else {
            tracing::warn!("hostile: {attack:?} was refused as {reason:?}");
            self.refusals.push((reason, 1));
        }
    }

    pub(crate) fn succeeded(&mut self, attack: Attack) {
        if self.succeeded == 0 {
            tracing::warn!("hostile: Basalt accepted {attack:?}");
        }
        self.succeeded += 1;
    }
}
