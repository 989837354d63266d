//! Telling from Basalt's refusal whether a higher fee could mend it.

/// Why Basalt has refused a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ground {
    /// It pays too little for the mempool, or for replacing a rival.
    Fee,
    /// A block has mined a rival, as a rule.
    Spent,
    Other,
}

impl Ground {
    /// Bitcoin Core has one error code for nearly all of them, so only its words tell.
    pub(super) fn of(reason: &str) -> Self {
        const OF_FEES: [&str; 5] = [
            "insufficient fee",
            "replacement-failed",
            "min relay fee not met",
            "mempool min fee not met",
            "mempool full",
        ];
        if OF_FEES.iter().any(|words| reason.contains(words)) {
            Self::Fee
        } else if reason.contains("bad-txns-inputs-missingorspent") {
            Self::Spent
        } else {
            Self::Other
        }
    }
}
