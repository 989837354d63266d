//! Remembering that a key is a spender's.
//!
//! Such a key also has an account of its own, with references of its own. A command that named no account would pay a row again
//! from that, or cancel a reference there and leave the real one to be paid.

use std::fs;

use primitives::{Bech32Key, Key};

use crate::Wallet;
use crate::files::text_if_there;
use crate::outbox::folder_of;
use crate::output::advise;

const NOTE: &str = "spender of ";

impl Wallet {
    /// The note goes into the key file, so that a copy has it, and beside that, since the file may be read-only or deployed afresh.
    /// A machine that can write neither signs all the same.
    pub(crate) fn note_as_spender(&self, key: Key, account: Key) {
        let note = format!("{NOTE}{}", Bech32Key(account));
        if keyfile::comments(&self.key_file).is_ok_and(|it| !it.contains(&note)) {
            _ = keyfile::add_comment(&self.key_file, &note);
        }
        let file = self.spenders_note(key);
        if !file.exists() {
            _ = fs::create_dir_all(folder_of(&self.key_file)).and_then(|()| fs::write(file, note));
        }
    }

    /// Fails if no account is named, and the key has signed for another's. Without a note, the caller may have `seen` that.
    pub(crate) fn check_that_the_account_is_clear(&self, seen: Option<Key>) -> anyhow::Result<()> {
        if self.watched.is_some() {
            return Ok(());
        }
        let key = self.key()?.key();
        let notes =
            keyfile::comments(&self.key_file)?.into_iter().chain(text_if_there(&self.spenders_note(key))?);
        let noted = notes.filter_map(|it| Some(it.strip_prefix(NOTE)?.to_owned())).next_back();
        let Some(account) = noted.or(seen.map(|it| Bech32Key(it).to_string())) else { return Ok(()) };
        let problem = format!(
            "{} is a spender's key for the account {account}, and no account is named",
            self.key_file.display()
        );
        let advice = format!(
            "Nothing was signed. Name it with --account or LARKSPUR_ACCOUNT. To use the key's own balance, name {}.",
            Bech32Key(key)
        );
        Err(advise(problem, advice).into())
    }

    /// The account for which this key has signed, if the outbox or the chain shows one. A copy that was made before the key's first use
    /// has no note, and nor has a key that only release 0.4.0 has used.
    pub(crate) async fn seen_as_spender(&self, key: Key) -> anyhow::Result<Option<Key>> {
        let entries = self.outbox().await?.read()?;
        if let Some(entry) = entries.values().find(|it| it.request.spender == Some(key)) {
            return Ok(Some(entry.request.account));
        }
        Ok(self.own_account().await?.spends_for.map(|it| it.0))
    }

    /// The outbox goes by the key file's name, so it can hold the notes of a key that was there before.
    fn spenders_note(&self, key: Key) -> std::path::PathBuf {
        folder_of(&self.key_file).join(format!("spender-{}", Bech32Key(key)))
    }
}
