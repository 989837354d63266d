//! The list of every reference that sealed blocks have used. It is all that a node needs of old blocks in order to pay no reference twice.
//!
//! Each request with a reference adds an entry, unless it is recorded as a duplicate. One in mixed case adds a second, for its
//! [mark](crate::Reference::case_mark). So the list follows from the blocks alone, and only grows.
//! The store keeps it in runs that never change, each of which is one chunk of every later snapshot. The newest entries wait in rows.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Digest, Height};
use snapshot::{Chunk, Part, SnapshotError};
use store::{RUN_COUNT, RUN_ENTRIES, RunEntry, Store, Table, rewrite_table, run_entries};

use crate::types::{Action, Block, Params, ReferenceKey, Request};

/// The name of the list's part of a snapshot.
pub const PART: &str = "references";

/// What an entry has in place of a cancellation's id, which nobody could recognize without knowing its nonce.
pub(crate) const CANCELLED: Half = [0; 16];

const RUN: u64 = RUN_ENTRIES as u64;
const RUN_BYTES: usize = RUN_ENTRIES * size_of::<RunEntry>();

const END: Table<(), End> = Table::state("chain/references-end");
/// The entries that are in no run yet, under the place of each row's first.
const TAIL: Table<u64, Vec<RunEntry>> = Table::state("chain/references-tail");
/// The list's length at each block that closes an election.
const LENGTHS: Table<Height, u64> = Table::state("chain/references-lengths");
/// Each run's digest by its number, and its number by its digest.
const DIGESTS: Table<u64, Digest> = Table::state("chain/references-digests");
const NUMBERS: Table<[u8; 32], u64> = Table::state("chain/references-numbers");

/// The first 16 bytes of a hash. With 8, a stranger could search for a reference of his own that burns a victim's next one.
pub(crate) type Half = [u8; 16];

/// How far the list goes.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct End {
    /// That of the last block that it covers.
    pub(crate) height: Height,
    length: u64,
}

impl End {
    pub(crate) fn of(store: &dyn Store) -> Self {
        END.get(store, &()).unwrap_or_default()
    }

    pub(crate) fn runs(self) -> u64 {
        self.length / RUN
    }

    /// Adds the entries of the next sealed block, and returns those that have thereby moved into runs.
    pub(crate) fn advance(
        &mut self,
        store: &dyn Store,
        params: &Params,
        entries: &[RunEntry],
    ) -> Vec<RunEntry> {
        let moved = self.append(store, entries);
        self.height = self.height.next();
        if self.height.0.is_multiple_of(params.epoch_blocks) {
            LENGTHS.put(store, &self.height, &self.length);
        }
        END.put(store, &(), self);
        moved
    }

    fn append(&mut self, store: &dyn Store, entries: &[RunEntry]) -> Vec<RunEntry> {
        let before = *self;
        self.length += entries.len() as u64;
        if self.runs() == before.runs() {
            put_tail(store, before.length, entries);
            return Vec::new();
        }
        let waiting = [&tail(store), entries].concat();
        rewrite_table(store, TAIL.name(), |_, _| None);
        let (runs, rest) = waiting.as_chunks();
        for (number, run) in (before.runs()..).zip(runs) {
            push(store, number, run, Chunk::of(bytes_of(run)).digest);
        }
        put_tail(store, self.runs() * RUN, rest);
        runs.as_flattened().into()
    }
}

pub(crate) fn half(hash: ReferenceKey) -> Half {
    std::array::from_fn(|index| hash[index])
}

/// What a request adds to the list.
pub fn entry_of(request: &Request) -> Option<RunEntry> {
    let key = request.reference_key().filter(|_| !request.is_duplicate())?;
    Some([half(key), if request.action == Action::Cancel { CANCELLED } else { half(request.id().0) }])
}

pub(crate) fn entries_of(block: &Block) -> Vec<RunEntry> {
    let rules = block.body.named_rules().unwrap_or_default();
    let mark_of = |request: &Request| Some([half(request.case_mark_key(rules)?), CANCELLED]);
    block.body.requests.iter().flat_map(|it| entry_of(it).into_iter().chain(mark_of(it))).collect()
}

pub(crate) fn tail(store: &dyn Store) -> Vec<RunEntry> {
    TAIL.scan(store, &0, usize::MAX).concat()
}

fn put_tail(store: &dyn Store, place: u64, entries: &[RunEntry]) {
    if !entries.is_empty() {
        TAIL.put(store, &place, &entries.into());
    }
}

fn push(store: &dyn Store, number: u64, run: &[RunEntry; RUN_ENTRIES], digest: Digest) {
    store.push_run(run);
    DIGESTS.put(store, &number, &digest);
    NUMBERS.put(store, &digest.0, &number);
}

fn bytes_of(entries: &[RunEntry]) -> &[u8] {
    entries.as_flattened().as_flattened()
}

/// The list as it stood after the sealed block at `closing`, which closes an election: its part of a snapshot, and the bytes of the chunk that is
/// no whole run. The caller keeps those, and [`chunk`] has the others. Only they are hashed, however long the list is.
///
/// `store` must not change meanwhile, so another thread needs a [snapshot](Store::snapshot) of it.
pub fn part(store: &dyn Store, closing: Height) -> Option<(Part, Vec<u8>)> {
    let length = LENGTHS.get(store, &closing)?;
    let (runs, rest) = (length / RUN, (length % RUN) as usize);
    let whole = |digest| Chunk { digest, len: RUN_BYTES as u32 };
    let mut chunks = Vec::from_iter(DIGESTS.scan(store, &0, runs as usize).into_iter().map(whole));
    let next = if runs < End::of(store).runs() { store.run(runs)? } else { tail(store) };
    let last = bytes_of(next.get(..rest)?).to_vec();
    if !last.is_empty() {
        chunks.push(Chunk::of(&last));
    }
    store.health().ok()?;
    Some((Part { name: PART.into(), chunks }, last))
}

/// The bytes of the run with this digest.
pub fn chunk(store: &dyn Store, digest: Digest) -> Option<Vec<u8>> {
    Some(bytes_of(&store.run(NUMBERS.get(store, &digest.0)?)?).into())
}

/// How many chunks of `part` a store has [imported](import) for good. The next one is due, and after a crash it may be an earlier one than before.
///
/// Every snapshot's runs begin alike, so a node that turns to a newer snapshot keeps what it has.
pub fn imported(store: &dyn Store, part: &Part) -> Result<usize, SnapshotError> {
    let held = DIGESTS.scan(store, &0, usize::MAX);
    store.health()?;
    if held.len() > part.chunks.len() || held.iter().zip(&part.chunks).any(|(held, it)| *held != it.digest) {
        return Err(SnapshotError::Unusable("the store already has other references".into()));
    }
    Ok(held.len())
}

/// Takes the [next](imported) chunk of `part`, if it is a whole run. The caller must have checked that the bytes [match](Chunk::matches) it.
pub fn import(store: &dyn Store, part: &Part, bytes: &[u8]) -> Result<(), SnapshotError> {
    let number = RUN_COUNT.get(store, &()).unwrap_or(0);
    let run = run_entries(bytes).and_then(|entries| entries.try_into().ok());
    let (run, chunk) = run.zip(part.chunks.get(number as usize)).ok_or_else(malformed)?;
    push(store, number, run, chunk.digest);
    Ok(store.health()?)
}

/// How many of the chunks of `part` are whole runs. At most one more follows them.
pub fn whole_runs(part: &Part) -> usize {
    part.chunks.iter().take_while(|chunk| chunk.len as usize == RUN_BYTES).count()
}

/// Makes `part` the list of a store that has no chain yet, as of the block at `closing`. `read` gives the checked bytes of each chunk that has not been
/// [imported](import). After a crash or a missing chunk it can be called again.
pub fn load(
    store: &dyn Store,
    part: &Part,
    closing: Height,
    read: impl Fn(Chunk) -> Option<Vec<u8>>,
) -> Result<(), SnapshotError> {
    let read = |chunk: Chunk| read(chunk).ok_or(SnapshotError::MissingChunk(chunk.digest));
    let (runs, rest) = part.chunks.split_at(whole_runs(part));
    let last = match rest {
        [] => Vec::new(),
        &[last] if (last.len as usize) < RUN_BYTES => read(last)?,
        _ => return Err(malformed()),
    };
    let last = run_entries(&last).ok_or_else(malformed)?;
    for &chunk in runs.iter().skip(imported(store, part)?) {
        import(store, part, &read(chunk)?)?;
    }
    let end = End { height: closing, length: runs.len() as u64 * RUN + last.len() as u64 };
    rewrite_table(store, TAIL.name(), |_, _| None);
    put_tail(store, end.runs() * RUN, last);
    LENGTHS.put(store, &closing, &end.length);
    END.put(store, &(), &end);
    Ok(store.health()?)
}

fn malformed() -> SnapshotError {
    SnapshotError::Unusable("its references are not cut into runs".into())
}
