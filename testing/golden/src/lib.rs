//! Golden bytes: a sample of everything that leaves a process or outlives it, recorded in `data/`.
//!
//! These tests fail when a format changes. The formats are pinned, so a change needs a new version, as `docs/formats.md` says. Then
//! record the new bytes:
//!
//! ```text
//! UPDATE_EXPECT=1 cargo test -p golden -p replica -p node -p server -p wallet golden
//! ```
//!
//! The tests are in this crate, except those of private types: messages in `replica`, the API in `node`, and the wallet's files in `wallet`.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

/// The contents of one file in `data/`, as this build makes them. Misuse panics, as a test should.
#[derive(Default)]
pub struct Samples(String);

impl Samples {
    /// Adds `bytes` under a heading, 32 to a line.
    pub fn bytes(&mut self, heading: &str, bytes: &[u8]) {
        self.0 += &format!("{heading}\n");
        for line in bytes.chunks(32) {
            self.0 += &format!("    {}\n", hex::encode(line));
        }
    }

    /// Adds `text` under a heading.
    pub fn text(&mut self, heading: &str, text: impl Display) {
        self.0 += &format!("{heading}\n");
        for line in text.to_string().lines() {
            self.0 += &format!("    {line}\n");
        }
    }

    /// Adds values of an enum, and fails unless they include every variant and each decodes.
    pub fn variants<T: BorshSerialize + BorshDeserialize>(&mut self, heading: &str, values: &[T]) {
        self.variants_but(heading, values, &[]);
    }

    /// The same, except that the variants with the tags `left_out` need no sample.
    pub fn variants_but<T: BorshSerialize + BorshDeserialize>(
        &mut self,
        heading: &str,
        values: &[T],
        left_out: &[u8],
    ) {
        let mut sampled = BTreeSet::from_iter(left_out.iter().copied());
        for value in values {
            let bytes = borsh::to_vec(value).expect("the sample has an encoding");
            let decoded: T = borsh::from_slice(&bytes).expect("the sample decodes");
            assert_eq!(
                borsh::to_vec(&decoded).ok().as_ref(),
                Some(&bytes),
                "{heading} decodes as another value"
            );
            sampled.insert(bytes[0]);
            self.bytes(heading, &bytes);
        }
        let is_variant = |&tag: &u8| {
            !borsh::from_slice::<T>(&[tag]).is_err_and(|error| error.to_string().contains("variant tag"))
        };
        let all: BTreeSet<_> = (0..=u8::MAX).filter(is_variant).collect();
        assert_eq!(sampled, all, "every variant of {heading} needs a sample");
    }

    /// Fails unless the samples are those recorded in `data/{file}`.
    pub fn compare(self, file: &str) {
        // The test runner shows this only after a failure.
        println!("This format is pinned, so a change needs a new version. See CONTRIBUTING.md.");
        expect_test::expect_file![path_of(file)].assert_eq(&self.0);
    }
}

/// The headings and the [bytes](Samples::bytes) that are recorded in `data/{file}`.
pub fn recorded(file: &str) -> Vec<(String, Vec<u8>)> {
    let mut samples = Vec::<(String, Vec<u8>)>::new();
    for line in std::fs::read_to_string(path_of(file)).expect("the file is recorded").lines() {
        match line.strip_prefix("    ").zip(samples.last_mut()) {
            Some((digits, (_, bytes))) => bytes.extend(hex::decode(digits).expect("the file holds bytes")),
            None => samples.push((line.into(), Vec::new())),
        }
    }
    samples
}

fn path_of(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("data").join(file)
}
