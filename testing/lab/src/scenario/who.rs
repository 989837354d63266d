//! How a scenario names a process.

use std::str::FromStr;

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// The target of a fault.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Who {
    /// The device in office, by its number in the federation.
    #[display("device:{_0}")]
    Device(usize),
    /// The process that holds this producer key.
    #[display("producer:{_0}")]
    Producer(usize),
    /// The process that holds the key of this rank in office. 0 is the heaviest.
    #[display("member:{_0}")]
    Member(usize),
    /// The device that leads the seal and the payouts just then.
    #[display("leader")]
    Leader,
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
            None if text == "leader" => Ok(Self::Leader),
            None if text == "basalt" => Ok(Self::Basalt),
            _ => Err(format!(
                "expected `device:I`, `producer:I`, `member:RANK`, `leader` or `basalt`, found `{text}`"
            )),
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

/// One process, or a range of them such as `device:0-14`, which includes both ends.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Several(pub(super) Vec<Who>);

impl TryFrom<String> for Several {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let Some((first, last)) = text.split_once('-') else { return Ok(Self(vec![text.parse()?])) };
        let (role, first): (fn(usize) -> Who, _) = match first.parse()? {
            Who::Device(first) => (Who::Device, first),
            Who::Producer(first) => (Who::Producer, first),
            Who::Member(first) => (Who::Member, first),
            who @ (Who::Leader | Who::Basalt) => return Err(format!("there is one `{who}`")),
        };
        match last.parse::<u16>().map(usize::from) {
            Ok(last) if first <= last => Ok(Self((first..=last).map(role).collect())),
            _ => Err(format!("expected a range such as `device:0-14`, found `{text}`")),
        }
    }
}
