//! The three ways in which a request to Basalt can fail. Each is named for what the caller must do about it.

/// What came of a request to Basalt.
pub type Answer<T> = Result<T, Failure>;

/// Why a request to Basalt got no result. None of them means that what was asked for does not exist.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// Basalt has judged a transaction, and will not take it. Only this may change a plan.
    #[error("{reason}")]
    Refused {
        /// What could mend it.
        ground: Ground,
        /// The server's own words.
        reason: String,
    },
    /// Every server that was asked works, and lacks the block: it has pruned it, or never had it. Asking again soon will not help.
    #[error("the Basalt server does not have that block")]
    Gone,
    /// No server gave a usable answer, for the reason given. The caller keeps all its progress, and asks the same again later.
    #[error("{0}")]
    Unavailable(String),
}

/// Why Basalt has refused a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ground {
    /// It pays too little for the mempool, or for replacing a rival.
    Fee,
    /// One of its inputs is spent or unknown. As a rule, a block has mined a rival.
    Spent,
    /// It breaks another rule of the chain or of the mempool.
    Other,
}

impl Failure {
    /// The refusal that Bitcoin Core gives in these words. It has one error code for nearly all grounds, so only the words tell.
    pub fn refusal(reason: impl ToString) -> Self {
        const OF_FEES: [&str; 5] = [
            "insufficient fee",
            "replacement-failed",
            "min relay fee not met",
            "mempool min fee not met",
            "mempool full",
        ];
        let reason = reason.to_string();
        let ground = if OF_FEES.iter().any(|words| reason.contains(words)) {
            Ground::Fee
        } else if reason.contains("bad-txns-inputs-missingorspent") {
            Ground::Spent
        } else {
            Ground::Other
        };
        Self::Refused { ground, reason }
    }

    /// The failure of a server that cannot be reached.
    pub fn outage() -> Self {
        Self::Unavailable("no answer from Basalt".into())
    }

    /// `None` unless Basalt has judged the transaction.
    pub fn ground(&self) -> Option<Ground> {
        if let Self::Refused { ground, .. } = self { Some(*ground) } else { None }
    }
}
