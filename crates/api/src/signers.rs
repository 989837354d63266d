//! Who signs: the committees so far, the election under way, and who is online.

use bitcoin::ScriptBuf;
use primitives::{BasaltHeight, Epoch, Height, Key, Weight};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ElectionRates, VoidElection};

/// Which list of committees will do.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CommitteesQuery {
    /// Lists those that the node knows although it is not ready, so the newest may be missing. Use it to find your old deposit
    /// addresses, and never to choose one to pay.
    // It gets an answer while the devices are down; there is no gain to measure. It is off because the answer may be stale. Set
    // it to reclaim a payment. See journal/bugs/59-reclaim-without-devices.md.
    pub even_if_behind: Option<bool>,
}

/// A committee that took office in a seal. It is final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Committee {
    /// Its epoch. An epoch whose committee never took office is missing from the list.
    pub epoch: Epoch,
    /// Its vault's output script.
    pub script: ScriptBuf,
    /// The keys of its devices, by seat.
    pub devices: Vec<Key>,
    /// Heaviest first.
    pub members: Vec<Candidate>,
    /// The Basalt height from which the emergency thresholds apply to its UTXOs.
    pub deadline: BasaltHeight,
    /// Basalt's height when it took office, according to the seal.
    pub in_office_basalt_height: BasaltHeight,
}

/// A producer's key, and the blocks that count for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Candidate {
    /// The key.
    pub key: Key,
    /// Its blocks.
    pub weight: Weight,
}

/// The election under way at the tip. Nothing here is final, so it names no address.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Election {
    /// The epoch whose committee is being elected.
    pub epoch: Epoch,
    /// The last block that counts.
    pub closes_at: Height,
    /// How many of the chain's blocks have been counted. The orphans that they name count as well.
    pub blocks_counted: u64,
    /// How many will be.
    pub epoch_blocks: u64,
    /// How many keys win a seat.
    pub seats: usize,
    /// The leading keys, heaviest first: those that would win, and the next few.
    pub leaders: Vec<Candidate>,
    /// The heaviest keys that have blocks and cannot win, because their signers have not enrolled. Their blocks do not count in the rate.
    #[serde(default)]
    pub unenrolled: Vec<Candidate>,
    /// Its rate so far, and that of the election before it.
    pub election_rates: ElectionRates,
    /// Null unless the election before it was void.
    pub void: Option<VoidElection>,
}

/// Who can sign for the address in office, as far as this node hears.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Signers {
    /// Whether the node is not ready. Only a device answers then: it tells whom it hears, but may not know the newest set.
    pub may_be_behind: bool,
    /// The epoch in office.
    pub epoch: Epoch,
    /// The Basalt height from which the emergency thresholds apply.
    pub deadline: BasaltHeight,
    /// Whether Basalt has reached it.
    pub emergency: bool,
    /// Whether this node would hear from every signer that is up. If not, `live` is only a lower bound,
    /// which takes in the signers of the newest seal while that is recent. For all of them, ask one of the federation's hosts.
    pub hears_all: bool,
    /// The federation. Each device weighs 1.
    pub devices: Layer,
    /// The committee.
    pub members: Layer,
    /// How few members make a majority of the weight.
    pub fewest_members: usize,
    /// The same for the set that holds the baton and so signs the payouts, while that is an earlier one.
    #[schema(no_recursion)]
    pub baton_holder: Option<Box<Signers>>,
    /// The same for the newest election's winners, until a seal has seated them. That takes over half of their weight.
    #[serde(default)]
    #[schema(no_recursion)]
    pub elected: Option<Box<Signers>>,
}

/// One of the two layers that every spend needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Layer {
    /// The weight that can sign now.
    pub live: Weight,
    /// The part of it that withholds its signatures.
    pub withholding: Weight,
    /// The least weight that can sign.
    pub needed: Weight,
    /// The least weight that can sign after the deadline.
    pub needed_in_emergency: Weight,
    /// All its weight.
    pub total: Weight,
    /// In the order of the script.
    pub signers: Vec<Signer>,
}

/// A device or a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Signer {
    /// Its key.
    pub key: Key,
    /// The device's name, if this node's settings give one. A member never has one.
    pub name: Option<String>,
    /// Its weight within its layer.
    pub weight: Weight,
    /// Whether it can sign now. While too few devices are ready, all wait for the missing ones, so one that is only `not_ready` or `cold` counts too.
    pub live: bool,
    /// Whether it is heard from, but cannot sign.
    pub waiting: bool,
    /// Why it cannot sign. It is null if it can, and at a node that does not hear it and does not hear all.
    #[serde(default)]
    pub hindrance: Option<Hindrance>,
    /// Whether it keeps refusing or ignoring a transaction that is still waiting to be signed.
    pub withholding: bool,
    /// What it did when this device last asked it to sign.
    pub last_answer: Option<LastAnswer>,
    /// How many of its last 256 transactions this device has asked it to sign.
    pub asked: usize,
    /// How many of those it signed.
    pub signed: usize,
}

/// Why a signer cannot sign now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Hindrance {
    /// One of `unheard`, `not_ready`, `cold`, `halted`, `no_basalt`, `paused` and `not_voting`. More may be added.
    pub cause: String,
    /// The same for people.
    pub message: String,
}

/// What a signer did when it was asked to sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LastAnswer {
    /// One of `signed`, `signing`, `refused`, `invalid` and `silent`.
    pub answer: String,
    /// The rule that it named in a refusal, as `docs/signing-policy.md` lists it.
    pub refusal: Option<String>,
    /// The same for people.
    pub message: String,
    /// How long ago that was.
    pub seconds_ago: u64,
}

impl Signers {
    /// The least weight of one of its layers that can sign now.
    pub fn needed(&self, layer: &Layer) -> Weight {
        if self.emergency { layer.needed_in_emergency } else { layer.needed }
    }
}
