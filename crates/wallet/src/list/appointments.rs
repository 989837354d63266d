//! The appointments that a key has signed on this machine.
//!
//! An appointment never expires, and the machine that prepares it picks its nonce. With a nonce that is not due yet, a thief can keep
//! the signed file, and use it to undo a lower limit later. The machine with the key has no node, but it knows what it has signed.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use chain::{Action, Request};
use primitives::{Bech32Key, GenesisHash, Key};

use crate::amount::Amount;
use crate::files::{self, is_read_only, text_if_there};
use crate::outbox::{Outbox, folder_of};
use crate::output::advise;

pub(super) struct Appointments {
    file: PathBuf,
    signed: Vec<Request>,
    /// The highest nonce that the key is known to have signed here, for anything.
    highest: Option<u64>,
}

impl Appointments {
    pub(super) fn of(key_file: &Path, network: GenesisHash, account: Key) -> anyhow::Result<Self> {
        let file = folder_of(key_file).join(format!("appointed-{network}-{}", Bech32Key(account)));
        let signed = text_if_there(&file)?.map(|it| serde_json::from_str::<Vec<Request>>(&it)).transpose();
        let signed = signed
            .with_context(|| format!("{} is damaged. You can delete it", file.display()))?
            .unwrap_or_default();
        let others = Outbox::new(key_file, network).read()?;
        let others = others.values().map(|it| &it.request).filter(|it| it.account == account);
        let highest = signed.iter().chain(others).filter_map(Request::nonce).max();
        Ok(Self { file, signed, highest })
    }

    /// Fails if `request` may be meant for later, unless the owner has `confirmed` its nonce.
    pub(super) fn check(&self, request: &Request, confirmed: Option<u64>) -> Result<(), api::Error> {
        let doubt = match (request.nonce(), confirmed) {
            (nonce, Some(confirmed)) if nonce != Some(confirmed) => {
                return Err(advise(
                    format!("the file does not have the nonce {confirmed}"),
                    "Nothing was signed.",
                ));
            }
            (Some(nonce), None) => self.doubt_about(nonce, &request.action),
            _ => None,
        };
        if let Some(doubt) = doubt {
            let advice = "Nothing was signed. Whoever kept such an appointment could use it to undo a later limit. If a machine that you trust shows this as the account's next nonce, confirm it with --nonce.";
            return Err(advise(doubt, advice));
        }
        for later in self.signed.iter().filter(|it| it.nonce() > request.nonce() && request.nonce().is_some())
        {
            if let Action::Appoint { spender, daily_limit } = later.action {
                eprintln!(
                    "warning: this key has signed a limit of {} for {} with a later nonce. Whoever has that file can still use it, until you revoke that spender.",
                    Amount(daily_limit),
                    Bech32Key(spender)
                );
            }
        }
        Ok(())
    }

    fn doubt_about(&self, nonce: u64, action: &Action) -> Option<String> {
        let highest = self.highest.filter(|&it| it < nonce)?;
        if nonce - highest > 1 {
            return Some(format!(
                "it has the nonce {nonce}, and the last that this key signed here is {highest}"
            ));
        }
        let last = self.signed.iter().rfind(|it| it.action.spender() == action.spender())?;
        (last.action == *action && last.nonce() == Some(highest)).then(|| {
            format!(
                "this key has signed the same appointment with the nonce {highest}, and this one has {nonce}"
            )
        })
    }

    /// A key in a read-only folder signs all the same.
    pub(super) fn add(mut self, request: &Request) -> anyhow::Result<()> {
        if request.nonce().is_none() {
            return Ok(());
        }
        self.signed.push(request.clone());
        let folder = self.file.parent().map_or(Ok(()), fs::create_dir_all);
        match folder.and_then(|()| files::replace(&self.file, &self.signed)) {
            Err(error) if is_read_only(&error) => Ok(()),
            written => written.with_context(|| format!("writing {}", self.file.display())),
        }
    }
}
