//! Golden bytes: a sample of every message and of every stored row, recorded as hex in `data/`.
//!
//! These tests fail when an encoding changes. If you meant to change it, raise `WIRE_VERSION` or `STORE_VERSION` in the `p2p` or `node`
//! crate, and record the new bytes:
//!
//! ```text
//! UPDATE_EXPECT=1 cargo test -p golden -p replica golden
//! ```
//!
//! The tests are in this crate, except the one for gossip and direct messages, whose types are private to `replica`.

use std::collections::BTreeSet;
use std::path::Path;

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

    /// Fails unless the samples are those recorded in `data/{name}.hex`.
    pub fn compare(self, name: &str) {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("data/{name}.hex"));
        // The test runner shows this only after a failure.
        println!(
            "If you meant to change this format, raise WIRE_VERSION or STORE_VERSION. See CONTRIBUTING.md."
        );
        expect_test::expect_file![path].assert_eq(&self.0);
    }
}
