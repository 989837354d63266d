//! An account's key as 24 words of BIP 39. The words encode the key itself, so any key file can be backed up.
//!
//! They bypass the buffers of standard input and output, which are never zeroed.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::os::fd::AsFd;

use bip39::{Language, Mnemonic};
use primitives::{SecretKey, text};
use zeroize::Zeroizing;

use super::Wallet;
use crate::output::advise;

const WORDS: usize = 24;
/// No word has more than eight letters, so this leaves ample room for numbers and white space, even in UTF-16.
const MAX_INPUT_BYTES: usize = 4096;
/// BIP 39 chose its words so that this many letters tell them apart, and metal backups hold no more.
const TELLING_LETTERS: usize = 4;

impl Wallet {
    pub(super) fn backup(&self) -> anyhow::Result<()> {
        let words = Mnemonic::from_entropy(&*Zeroizing::new(self.key()?.to_bytes()))?;
        let mut out = unbuffered(io::stdout())?;
        if self.output.json {
            return Ok(writeln!(out, r#"{{"words":"{words}"}}"#)?);
        }
        eprintln!("Write these words down, in order. Whoever has them has the money.");
        Ok(writeln!(out, "{words}")?)
    }

    pub(super) fn restore(&self) -> anyhow::Result<()> {
        self.refuse_to_overwrite()?;
        let mut typed = Zeroizing::new(text::decode(&read_words()?)?.into_owned());
        typed.make_ascii_lowercase();
        let secret = key_of(&typed)
            .map_err(|problem| advise(problem, "Compare them with your backup, and try again."))?;
        self.create(&secret)
    }
}

/// Reads all of a file. At a terminal it stops at an empty line, or once it has enough words, so that the rest of a pasted list never reaches the shell.
fn read_words() -> io::Result<Zeroizing<Vec<u8>>> {
    let mut input = unbuffered(io::stdin())?;
    let is_terminal = input.is_terminal();
    if is_terminal {
        eprint!("Type the {WORDS} words: ");
    }
    let (mut typed, mut length) = (Zeroizing::new(vec![0; MAX_INPUT_BYTES]), 0);
    loop {
        let added = input.read(&mut typed[length..])?;
        length += added;
        if length == MAX_INPUT_BYTES {
            return Err(io::Error::other(format!("that is too long to be a backup of {WORDS} words")));
        }
        let words = typed.split(|it| !it.is_ascii_alphabetic()).filter(|it| !it.is_empty()).count();
        if added == 0 || is_terminal && (added == 1 || words >= WORDS) {
            typed.truncate(length);
            return Ok(typed);
        }
    }
}

/// The words in `text`, whatever stands between them. Words that are numbered from 1 go by their numbers, since a card has columns.
fn words_in(text: &str) -> Vec<&str> {
    let runs = |is_part: fn(char) -> bool| text.split(move |it| !is_part(it)).filter(|run| !run.is_empty());
    // That is the field of `backup --json`, and no word of the list.
    let words = Vec::from_iter(runs(char::is_alphabetic).skip_while(|&word| word == "words"));
    let numbered = BTreeMap::from_iter(runs(char::is_numeric).map(|it| it.parse().ok()).zip(words.clone()));
    if numbered.keys().copied().eq((1..=words.len()).map(Some)) {
        numbered.into_values().collect()
    } else {
        words
    }
}

/// No error quotes a word.
pub(super) fn key_of(text: &str) -> Result<SecretKey, String> {
    let typed = words_in(text);
    if text.contains("larksecret1") {
        return Err("that is a key file and not its words, so name it with --key".into());
    }
    if typed.len() != WORDS {
        return Err(format!(
            "a backup has {WORDS} words, not {}; give the words and nothing else",
            typed.len()
        ));
    }
    let mut phrase = Zeroizing::new(String::with_capacity(MAX_INPUT_BYTES));
    for (number, word) in (1..).zip(typed) {
        let word = match Language::English.words_by_prefix(word) {
            &[only] if word.len() >= TELLING_LETTERS => only,
            several if several.contains(&word) => word,
            _ => return Err(format!("word {number} is not in the English list of BIP 39")),
        };
        phrase.extend([word, " "]);
    }
    let words = Mnemonic::parse_in_normalized(Language::English, &phrase)
        .map_err(|_| "the checksum fails, so a word is wrong or out of place")?;
    let entropy = Zeroizing::new(words.to_entropy_array().0);
    let secret = entropy.first_chunk().and_then(|bytes| SecretKey::from_bytes(*bytes).ok());
    secret.ok_or_else(|| "these words encode no key".into())
}

fn unbuffered(stream: impl AsFd) -> io::Result<File> {
    stream.as_fd().try_clone_to_owned().map(File::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_words_give_the_same_key_however_they_were_written_down() {
        let key = SecretKey::from_seed(b"alice");
        let words = Vec::from_iter(Mnemonic::from_entropy(&key.to_bytes()).unwrap().words());
        let numbered = |index: usize| format!("{}. {}", index + 1, words[index]);
        for written in [
            words.join(", "),
            words.join("\u{a0}"),
            words.join("\r\n"),
            format!(r#"{{"words":"{}"}}"#, words.join(" ")),
            Vec::from_iter((0..24).map(numbered)).join("\n"),
            Vec::from_iter((0..12).map(|row| format!("{}\t{}", numbered(row), numbered(row + 12))))
                .join("\n"),
            Vec::from_iter(words.iter().map(|word| format!("{word:.4}"))).join("-"),
        ] {
            assert_eq!(key_of(&written).as_ref(), Ok(&key), "{written}");
        }
    }
}
