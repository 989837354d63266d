//! Reading the outboxes of releases 0.1.0 to 0.3.0, which kept a file for each request and for each thing that they knew of it.
//!
//! Those files are never changed. Their payments may have a nonce and no reference, and so can be found again only by what they ask for.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Context;
use chain::{Action, Request};
use primitives::{Digest, GenesisHash, RequestId};
use rayon::prelude::*;

use crate::files::{names_in, text_if_there};
use crate::outbox_entry::{self, Entries, Shown};

/// Each of these holds one request. A `batch` holds some rows of a list.
const SINGLES: [&str; 4] = ["request", "reference", "unfinished", "finished"];
/// Each of these says something by being there.
const MARKS: [&str; 3] = ["closed", "ended", "waiting"];

pub(crate) struct OldOutbox<'a> {
    folder: &'a Path,
    network: GenesisHash,
    names: BTreeSet<String>,
}

fn kind_of(name: &str) -> &str {
    name.split('-').next().unwrap_or_default()
}

impl<'a> OldOutbox<'a> {
    pub(crate) fn list(folder: &'a Path, network: GenesisHash) -> anyhow::Result<Self> {
        let mut names = names_in(folder)?;
        names.retain(|name| {
            let kind = kind_of(name);
            name.ends_with(".json") && (kind == "batch" || SINGLES.contains(&kind) || MARKS.contains(&kind))
        });
        Ok(Self { folder, network, names })
    }

    /// It changes if an earlier release is run again and signs something. It is `None` if there are no such files.
    pub(crate) fn fingerprint(&self) -> Option<String> {
        (!self.names.is_empty()).then(|| Digest::of("old-outbox", &self.names).to_string())
    }

    pub(crate) fn read(&self) -> anyhow::Result<Entries> {
        let (mut entries, mut interrupted, mut rows) = (Entries::new(), BTreeSet::new(), BTreeSet::new());
        for name in self.names.iter().filter(|it| !MARKS.contains(&kind_of(it))) {
            let is_interrupted = kind_of(name) == "unfinished"
                && !self.names.contains(&name.replacen("unfinished", "waiting", 1));
            for request in self.requests_in(name)? {
                outbox_entry::add(&mut entries, &request);
                interrupted.extend(is_interrupted.then(|| request.id()));
                rows.extend((kind_of(name) == "batch").then(|| request.id()));
            }
        }
        // A list may have renewed a signature that had ended.
        for (id, entry) in entries.iter_mut().filter(|(id, _)| !rows.contains(*id)) {
            entry.has_ended = self.has_mark("ended", *id);
        }

        // A rerun went on with the newest request of its kind, until that was closed.
        let mut newest = BTreeMap::new();
        for (&id, outbox_entry::Entry { request, .. }) in &entries {
            if request.reference.is_empty() && request.action != Action::Cancel {
                let newest = newest.entry(request.action.terms(request.account)).or_insert((None, id));
                *newest = (*newest).max((request.nonce(), id));
            }
        }
        for (_, id) in newest.into_values() {
            let shown = match (interrupted.contains(&id), self.has_mark("closed", id)) {
                (true, false) => Shown::Nothing,
                // If another command has closed it, the next run may be a retry or a second payment.
                (true, true) | (false, false) => Shown::Submitted,
                (false, true) => continue,
            };
            entries.entry(id).and_modify(|it| it.shown = Some(shown));
        }
        Ok(entries)
    }

    /// Only the signature shows which network a request is for.
    fn requests_in(&self, name: &str) -> anyhow::Result<Vec<Request>> {
        let file = self.folder.join(name);
        let Some(text) = text_if_there(&file)? else { return Ok(Vec::new()) };
        let requests: serde_json::Result<Vec<Request>> = match kind_of(name) {
            "batch" => serde_json::from_str(&text),
            _ => serde_json::from_str(&text).map(|it| vec![it]),
        };
        let requests =
            requests.with_context(|| format!("reading the signed request in {}", file.display()))?;
        Ok(requests.into_par_iter().filter(|it| it.clone().check(self.network).is_ok()).collect())
    }

    fn has_mark(&self, kind: &str, id: RequestId) -> bool {
        self.names.contains(&format!("{kind}-{:.32}.json", Digest::of("outbox-request", &(self.network, id))))
    }
}
