//! The last part of a block's body, which names the block's rules and has room for what later rules add.
//!
//! Headers keep their bytes for ever, so a new commitment is a new [`Field`] here. The body's digest covers the annex apart from the rest,
//! so that a header and one more digest prove a field to someone who has no use for the block.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Seq, codec};
use serde::{Deserialize, Serialize};
use snapshot::Commitment;

use super::enrolment::{Enrolment, MAX_BLOCK_ENROLMENTS};
use super::rules::Rules;
use super::signed_snapshot::SignedSnapshot;

/// The most fields in an annex.
pub const MAX_ANNEX_FIELDS: usize = 8;

/// The most bytes in one of them.
pub const MAX_FIELD_BYTES: usize = 8_192;

/// The tag of a [`SignedSnapshot`].
const SNAPSHOT: u16 = 1;

/// The tag of a list of [`Enrolment`]s.
const ENROLMENTS: u16 = 2;

/// The tag of the [mined count](Annex::mined).
const MINED: u16 = 3;

/// Every block has one if its rules [require it](Rules::requires_annex), and no other block does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Annex {
    /// The version of the rules that the block is under. It lets a node that lacks the block's parent tell who can read it.
    pub version: u32,
    /// A wallet or a verifier skips those that it does not know. A block is valid only if its rules define them all.
    #[borsh(deserialize_with = "codec::bounded::<MAX_ANNEX_FIELDS, _, _>")]
    pub fields: Vec<Field>,
}

/// One thing that an annex records.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Field {
    /// What it is.
    pub tag: u16,
    /// Its bytes.
    #[borsh(deserialize_with = "codec::bounded::<MAX_FIELD_BYTES, _, _>")]
    pub value: Vec<u8>,
}

impl Annex {
    /// What a block under `rules` must have, if it has no field.
    pub fn under(rules: Rules) -> Option<Box<Self>> {
        rules.requires_annex().then(|| Box::new(Self { version: rules.version(), fields: Vec::new() }))
    }

    /// The same, with `snapshot` and the first of `enrolments`, as far as `rules` allow them.
    pub fn with(
        rules: Rules,
        snapshot: Option<&SignedSnapshot>,
        enrolments: &[Enrolment],
    ) -> Option<Box<Self>> {
        let mut annex = Self::under(rules)?;
        if let Some(snapshot) = snapshot
            && rules.commits_to_snapshots()
        {
            annex.fields.push(Field { tag: SNAPSHOT, value: borsh::to_vec(snapshot).ok()? });
        }
        if !enrolments.is_empty() && rules.seats_only_enrolled_keys() {
            let mut enrolments = Vec::from_iter(enrolments.iter().take(MAX_BLOCK_ENROLMENTS));
            enrolments.sort_by_key(|it| it.key);
            enrolments.dedup_by_key(|it| it.key);
            annex.fields.push(Field { tag: ENROLMENTS, value: borsh::to_vec(&enrolments).ok()? });
        }
        Some(annex)
    }

    /// An annex from [`with`](Self::with), and in it the `mined` count, if there is one and its rules allow that.
    #[must_use]
    pub fn stating(mut self: Box<Self>, mined: Option<Seq>) -> Box<Self> {
        let mined = mined.filter(|_| Rules::of_version(self.version).counts_mined_payouts());
        self.fields.extend(mined.map(|it| Field { tag: MINED, value: it.0.to_le_bytes().into() }));
        self
    }

    fn field<T: BorshDeserialize>(&self, tag: u16) -> Option<T> {
        borsh::from_slice(&self.fields.iter().find(|field| field.tag == tag)?.value).ok()
    }

    /// The enrolments that it carries. They are good if the block is valid.
    pub fn enrolments(&self) -> Vec<Enrolment> {
        self.field(ENROLMENTS).unwrap_or_default()
    }

    /// How many withdrawals its producer counts as paid by Basalt, buried or not. Only the [tariff](super::Tariff) may rest on that.
    pub fn mined(&self) -> Option<Seq> {
        self.field(MINED)
    }

    /// The snapshot that it carries, with its signatures. They are good if the block is valid.
    pub fn signed_snapshot(&self) -> Option<SignedSnapshot> {
        self.field(SNAPSHOT)
    }

    /// The same without them.
    pub fn snapshot(&self) -> Option<Commitment> {
        self.signed_snapshot().map(|signed| signed.commitment)
    }
}
