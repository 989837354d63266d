//! Several commands at once in one wallet. Each checks its request against the outbox as it was some time before, so it must check
//! again, under a lock, against what the others have filed since.

use std::collections::BTreeSet;
use std::path::PathBuf;

use chain::{ReferenceKey, Request};
use primitives::{Key, RequestId, Sats};

use super::Wallet;
use super::fate::Records;
use super::outbox::{Lock, Outbox};
use super::rivals::competes;
use crate::output::advise;

/// What a command's checks have covered, and how much room they have left.
pub(super) struct Leeway {
    account: Key,
    files: BTreeSet<PathBuf>,
    ids: BTreeSet<RequestId>,
    /// The references that the command pays itself.
    own: BTreeSet<ReferenceKey>,
    /// What other commands may spend without leaving this one short.
    spare: Sats,
    /// What a list takes in all.
    needed: Sats,
    newcomers: Vec<Request>,
    /// How many of those `spare` already allows for.
    counted: usize,
}

impl Leeway {
    pub(super) fn new(records: &Records, own: BTreeSet<ReferenceKey>, spare: Sats) -> Self {
        let (files, ids) = (records.files().cloned().collect(), records.open().map(Request::id).collect());
        Self {
            account: records.account.key,
            files,
            ids,
            own,
            spare,
            needed: Sats::MAX,
            newcomers: Vec::new(),
            counted: 0,
        }
    }

    pub(super) fn of_list(records: &Records, own: BTreeSet<ReferenceKey>, funds: Sats, needed: Sats) -> Self {
        let spare = if needed == Sats::ZERO { Sats::MAX } else { funds.saturating_sub(needed) };
        Self { needed, ..Self::new(records, own, spare) }
    }

    /// Locks the outbox, unless another command has filed a rival of one of `requests`, or has spent their money. It then gives that one's id.
    pub(super) fn lock(
        &mut self,
        outbox: &Outbox,
        requests: &[Request],
    ) -> anyhow::Result<Result<Lock, RequestId>> {
        let lock = outbox.lock()?;
        for filed in outbox.open_requests_besides(self.account, &self.files)? {
            self.files.insert(filed.file);
            self.newcomers.extend(filed.requests.into_iter().filter(|it| self.ids.insert(it.id())));
        }
        let (places, references): (BTreeSet<_>, BTreeSet<_>) =
            requests.iter().map(|it| (it.place(), it.reference_key())).unzip();
        let mut spare = Some(self.spare);
        for (index, other) in self.newcomers.iter().enumerate() {
            let reference = other.reference_key();
            let may_compete =
                places.contains(&other.place()) || reference.is_some() && references.contains(&reference);
            if index >= self.counted && reference.is_none_or(|it| !self.own.contains(&it)) {
                spare = spare.and_then(|it| it.checked_sub(most_spent_by(other)));
            }
            if spare.is_none() || may_compete && requests.iter().any(|it| competes(it, other)) {
                return Ok(Err(other.id()));
            }
        }
        Ok(Ok(lock))
    }
}

impl Wallet {
    /// Files some rows of a list that are about to be sent. A machine without the key has no outbox, and nor has a key in a
    /// read-only folder. The references alone then see to it that no row is paid twice.
    pub(super) async fn keep_batch(&self, leeway: &mut Leeway, requests: &[Request]) -> anyhow::Result<()> {
        if !self.has_key_of(leeway.account)? || self.outbox().await?.is_read_only() {
            return Ok(());
        }
        let outbox = self.outbox().await?;
        let _lock = loop {
            let id = match leeway.lock(outbox, requests)? {
                Ok(lock) => break lock,
                Err(id) => id,
            };
            if leeway.counted == leeway.newcomers.len() || !self.recount(leeway).await? {
                let problem = format!(
                    "another command has meanwhile made {id}, which needs a reference or the money of this list"
                );
                return Err(advise(problem, "").into());
            }
        };
        leeway.files.insert(outbox.keep_batch(requests)?);
        Ok(())
    }

    /// Whether the funds still cover the list. The balance that it was checked against may have had the newcomers taken off already.
    async fn recount(&self, leeway: &mut Leeway) -> anyhow::Result<bool> {
        let records = self.records().await?;
        let funds = self.funds(&records, |it, _| leeway.own.contains(&it.key(leeway.account))).await?;
        (leeway.spare, leeway.counted) = (funds.saturating_sub(leeway.needed), leeway.newcomers.len());
        Ok(funds >= leeway.needed)
    }
}

/// Its amount and its maximum fee.
pub(super) fn most_spent_by(request: &Request) -> Sats {
    request.action.amount().saturating_add(request.action.max_fee().unwrap_or_default())
}
