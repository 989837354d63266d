//! How a scenario names a process.

use std::str::FromStr;

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// The target of a fault.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Who {
    /// A device, by its number in the federation.
    #[display("device:{_0}")]
    Device(usize),
    /// The process that holds this producer key.
    #[display("producer:{_0}")]
    Producer(usize),
    /// The process that holds the key of this rank in office. 0 is the heaviest.
    #[display("member:{_0}")]
    Member(usize),
    /// Basalt's server.
    #[display("basalt")]
    Basalt,
}

impl FromStr for Who {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once(':').map(|(role, number)| (role, number.parse())) {
            Some(("device", Ok(number))) => Ok(Self::Device(number)),
            Some(("producer", Ok(number))) => Ok(Self::Producer(number)),
            Some(("member", Ok(number))) => Ok(Self::Member(number)),
            None if text == "basalt" => Ok(Self::Basalt),
            _ => Err(format!("expected `device:I`, `producer:I`, `member:RANK` or `basalt`, found `{text}`")),
        }
    }
}

impl TryFrom<String> for Who {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Who> for String {
    fn from(who: Who) -> Self {
        who.to_string()
    }
}
