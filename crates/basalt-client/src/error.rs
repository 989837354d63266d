//! The ways in which a call to Bitcoin Core fails, and how each is recognized.

use std::path::PathBuf;

use books::basalt::Failure;
use primitives::BasaltHeight;
use reqwest::StatusCode;

// These are from Core's `rpc/protocol.h`.

/// It refuses for a reason that has no code of its own, such as a parameter too many or a block that it lacks.
pub(super) const MISCELLANEOUS: i64 = -1;
/// It knows no such block or transaction.
pub(super) const NOT_FOUND: i64 = -5;
/// A parameter is out of range, such as a height above the tip.
pub(super) const OUT_OF_RANGE: i64 = -8;
/// A transaction cannot be decoded, lacks its inputs, or breaks a rule of the chain or of the mempool.
const REJECTED: [i64; 3] = [-22, -25, -26];
/// The transaction is already mined.
pub(super) const ALREADY_MINED: i64 = -27;
const WARMING_UP: i64 = -28;
const NO_SUCH_METHOD: i64 = -32601;

/// A server's own words end up in the log and the status. Core's help texts run to pages.
const MAX_QUOTED_CHARS: usize = 400;

/// Why Basalt gave no usable answer. No message holds the URL, since that may hold a password.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The URL is invalid.
    #[error(
        "Basalt's URL must look like http://HOST:PORT or https://USER:PASSWORD@HOST:PORT, with any / ? # or % in the password percent-encoded"
    )]
    BadUrl,
    /// Another setting is invalid.
    #[error("{0}")]
    BadSetting(String),
    /// Anyone on the way could withhold blocks, and lie about fees and the mempool.
    #[error(
        "a process with keys does not reach another machine's Basalt server ({0}) over plain HTTP; use HTTPS or a tunnel, or set `basalt.trust_link = true` if nobody else can get at that link"
    )]
    ExposedLink(String),
    /// The cookie file gave no credentials.
    #[error("cannot use Basalt's cookie file {}: {}; Core writes it when it starts, and `rpccookieperms` lets others read it", .0.display(), .1)]
    Cookie(PathBuf, String),
    /// The server's certificate was refused.
    #[error(
        "the Basalt server's certificate is not trusted: {0}; a node takes its authority as `basalt.ca_cert`, and a command as SSL_CERT_FILE"
    )]
    Untrusted(String),
    /// A user who is not trusted with it listens on the server's port.
    #[error(
        "the Basalt server's port on this machine is held by user {0}, whom the signer does not trust; if that user runs Bitcoin Core and not the node, set `basalt.user = \"{0}\"`"
    )]
    Impostor(u32),
    /// The kernel did not say who listens there.
    #[error("cannot tell which user runs the Basalt server: {0}; allow the signer AF_NETLINK, or use HTTPS")]
    UnknownOwner(String),
    /// A hacked node could use the signer's login to change the server's chain.
    #[error(
        "the Basalt server lets this login call `invalidateblock`, with which a hacked node could deceive its signer; limit it with the `rpcwhitelist` in docs/basalt.md"
    )]
    UnlimitedLogin,
    /// A command has checked the server's chain, and it breaks the rules for headers.
    #[error(transparent)]
    FalseChain(#[from] basalt_headers::Refusal),
    /// The server belongs to another network.
    #[error("the Basalt server is on a chain that genesis does not name")]
    OtherChain,
    /// No answer came.
    #[error("no answer from Basalt: {0}")]
    Unreachable(String),
    /// The server wants another user name or password.
    #[error("the Basalt server refuses the user name or the password in its URL or cookie file (401)")]
    WrongPassword,
    /// The server does not take this call from this caller.
    #[error("the Basalt server forbids the call (403); check its `rpcallowip` and `rpcwhitelist`")]
    Forbidden,
    /// The server has turned the call away without running it.
    #[error(
        "the Basalt server is busy, and its work queue is full (503); if that lasts, raise its `rpcworkqueue`"
    )]
    Busy,
    /// A proxy has turned the call away without passing it on.
    #[error("the Basalt server's proxy limits the rate of calls (429); if that lasts, raise its limit")]
    RateLimited,
    /// The server rejected the request with some other HTTP status.
    #[error("the Basalt server answered {0}; check that the URL names its RPC port")]
    Status(StatusCode),
    /// The server has just started.
    #[error("the Basalt server is still warming up: {0}")]
    WarmingUp(String),
    /// The server says itself that its tip is not the chain's.
    #[error("the Basalt server is still syncing, and is at height {}", .0.0)]
    Syncing(BasaltHeight),
    /// The server has deleted the block.
    #[error("the Basalt server has pruned a block that is needed; use one that keeps all blocks")]
    Pruned,
    /// A node cannot follow this server.
    #[error(
        "the Basalt server's version is too old, since its `waitfornewblock` takes no tip; a node needs Bitcoin Core 30 or later"
    )]
    TooOld,
    /// The server does not know the call.
    #[error(
        "the Basalt server lacks a call that is needed, so its version is too old; use Bitcoin Core 30 or later"
    )]
    NoSuchMethod,
    /// The server cannot say what the market fee rate is.
    #[error("the Basalt server has no fee estimate: {0}")]
    NoEstimate(String),
    /// The server refused one call for another reason.
    #[error("{message}")]
    Refused {
        /// Bitcoin Core's code for the reason.
        code: i64,
        /// The reason.
        message: String,
    },
    /// The answer is not what Bitcoin Core would send.
    #[error("unexpected answer from Basalt: {0}")]
    Unexpected(String),
}

impl Error {
    pub(super) fn of_status(status: StatusCode) -> Self {
        match status {
            StatusCode::UNAUTHORIZED => Self::WrongPassword,
            StatusCode::FORBIDDEN => Self::Forbidden,
            StatusCode::SERVICE_UNAVAILABLE => Self::Busy,
            StatusCode::TOO_MANY_REQUESTS => Self::RateLimited,
            _ => Self::Status(status),
        }
    }

    pub(super) fn of_refusal(code: i64, message: &str) -> Self {
        match code {
            WARMING_UP => Self::WarmingUp(quoted(message)),
            NO_SUCH_METHOD => Self::NoSuchMethod,
            MISCELLANEOUS if message.contains("pruned") => Self::Pruned,
            _ => Self::Refused { code, message: quoted(message) },
        }
    }

    pub(super) fn no_estimate(why: impl ToString) -> Self {
        Self::NoEstimate(quoted(&why.to_string()))
    }

    pub(super) fn unexpected(what: impl ToString) -> Self {
        Self::Unexpected(quoted(&what.to_string()))
    }

    pub(super) fn unavailable(self) -> Failure {
        Failure::Unavailable(self.to_string())
    }

    /// Whether the call was never run, only because there were too many.
    pub(super) fn is_overload(&self) -> bool {
        matches!(self, Self::Busy | Self::RateLimited)
    }

    /// Whether the server has judged a transaction, and will not take it.
    pub(super) fn is_rejection(&self) -> bool {
        matches!(self, Self::Refused { code, .. } if REJECTED.contains(code))
    }

    /// Whether the server works, and does not have the block that it was asked for.
    pub(super) fn lacks_block(&self) -> bool {
        matches!(self, Self::Pruned | Self::Refused { code: NOT_FOUND | MISCELLANEOUS, .. })
    }
}

impl From<Error> for Failure {
    /// For a call that asks for a block. An answer that cannot be read shows nothing, so it counts as none.
    fn from(error: Error) -> Self {
        if error.lacks_block() { Self::Gone } else { error.unavailable() }
    }
}

impl From<reqwest::Error> for Error {
    /// The last of its causes says most, such as that the connection was refused.
    fn from(error: reqwest::Error) -> Self {
        let error = error.without_url();
        if let Some(problem) = api::tls::certificate_problem(&error) {
            return Self::Untrusted(problem);
        }
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
        let cause = causes.last().unwrap_or(&error);
        match cause.downcast_ref() {
            Some(&Self::Impostor(user)) => Self::Impostor(user),
            _ => Self::Unreachable(cause.to_string()),
        }
    }
}

fn quoted(text: &str) -> String {
    text.chars().take_while(|it| !it.is_control()).take(MAX_QUOTED_CHARS).collect()
}
