//! The two files that hold a signer's record: the one on its disk, and the anchor.
//!
//! Oracle: a file gives back only what was written to it, and one fault never brings back an older value.

use std::path::Path;
use std::sync::LazyLock;

use chain::testing::device;
use primitives::GenesisHash;
use signer::{Medium, Storage};

use crate::Outcome;
pub(crate) use crate::damage::seeds;
use crate::damage::{self, Files};

const OLDER: [u8; 900] = [1; 900];
const NEWEST: [u8; 700] = [2; 700];

static SOUND: LazyLock<Files> = LazyLock::new(|| {
    let directory = damage::directory();
    for mut medium in open(directory.path()) {
        medium.write(&OLDER).and_then(|()| medium.write(&NEWEST)).expect("there is room");
    }
    Files::of(directory.path())
});

pub(crate) fn run(input: &[u8]) -> Outcome {
    let edits = damage::edits(input);
    let directory = SOUND.after(&edits);
    let values = open(directory.path()).map(|mut it| it.read().expect("it was read when it was opened"));
    for value in &values {
        assert!(value.is_empty() || *value == NEWEST || (edits.len() > 1 && *value == OLDER));
    }
    Outcome::taken_if(values == [NEWEST; 2])
}

fn open(directory: &Path) -> [Box<dyn Medium>; 2] {
    let settings = "genesis = ''\ndata_dir = ''\nkeys.identity = ''\nbasalt.url = ''";
    let mut config: node::Config = toml::from_str(settings).expect("these are all that it needs");
    (config.data_dir, config.faults.machine_memory) = (directory.into(), Some(directory.into()));
    let Storage { disk, anchor } = node::fuzzing::open_record(&config, GenesisHash([1; 32]), device(0).key())
        .expect("no damage keeps a signer from starting");
    [disk, anchor]
}
