//! An account's key as 24 words of BIP 39. The words encode the key itself, so any key file can be backed up.
//!
//! They bypass the buffers of standard input and output, which are never zeroed.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::os::fd::AsFd;

use bip39::{Language, Mnemonic};
use primitives::SecretKey;
use zeroize::Zeroizing;

use super::Wallet;
use crate::output::advise;

const WORDS: usize = 24;
/// No word has more than eight letters, so this leaves ample room for white space.
const MAX_INPUT_BYTES: usize = 1024;

impl Wallet {
    pub(super) fn backup(&self) -> anyhow::Result<()> {
        let words = Mnemonic::from_entropy(&*Zeroizing::new(self.secret()?.to_bytes()))?;
        let mut out = unbuffered(io::stdout())?;
        if self.output.json {
            return Ok(writeln!(out, r#"{{"words":"{words}"}}"#)?);
        }
        eprintln!("Write these words down, in order. Whoever has them has the money.");
        Ok(writeln!(out, "{words}")?)
    }

    pub(super) fn restore(&self) -> anyhow::Result<()> {
        self.refuse_to_overwrite()?;
        let mut typed = read_words()?;
        typed.make_ascii_lowercase();
        let secret = key_of(str::from_utf8(&typed)?)
            .map_err(|problem| advise(problem, "Compare them with your backup, and try again."))?;
        self.create(&secret)
    }
}

/// Reads one line from a terminal, or all of a file.
fn read_words() -> io::Result<Zeroizing<Vec<u8>>> {
    let mut input = unbuffered(io::stdin())?;
    let is_terminal = input.is_terminal();
    if is_terminal {
        eprint!("Type the {WORDS} words on one line: ");
    }
    let (mut typed, mut length) = (Zeroizing::new(vec![0; MAX_INPUT_BYTES]), 0);
    loop {
        let added = input.read(&mut typed[length..])?;
        length += added;
        if added == 0 || (is_terminal && typed.contains(&b'\n')) {
            typed.truncate(length);
            return Ok(typed);
        }
    }
}

/// No error quotes a word.
fn key_of(text: &str) -> Result<SecretKey, String> {
    let count = text.split_whitespace().count();
    if count != WORDS {
        return Err(format!("a backup has {WORDS} words, not {count}"));
    }
    let words = Mnemonic::parse_in_normalized(Language::English, text).map_err(|error| match error {
        bip39::Error::UnknownWord(index) => {
            format!("word {} is not in the English list of BIP 39", index + 1)
        }
        _ => "the checksum fails, so a word is wrong or out of place".into(),
    })?;
    let entropy = Zeroizing::new(words.to_entropy_array().0);
    let secret = entropy.first_chunk().and_then(|bytes| SecretKey::from_bytes(*bytes).ok());
    secret.ok_or_else(|| "these words encode no key".into())
}

fn unbuffered(stream: impl AsFd) -> io::Result<File> {
    stream.as_fd().try_clone_to_owned().map(File::from)
}
