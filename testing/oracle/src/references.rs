//! The rules on references and last heights. No run that the oracle judges has a block without the extension.

use std::collections::{BTreeMap, BTreeSet};

use api::{BlockSummary, RequestKind};
use primitives::Digest;

const FIRST_RULES_WITH_MARKS: u32 = 4;

/// The further reference that one in mixed case uses up.
fn case_mark(reference: &str) -> Option<String> {
    let small = reference.to_ascii_lowercase();
    let is_mixed = reference != small && reference != reference.to_ascii_uppercase();
    is_mixed.then(|| format!("case-{:.32}", Digest::of("case-mark", small.as_bytes())))
}

/// What is wrong with each recorded request that breaks one of them. `rules` has each version by the block after which it holds.
pub(crate) fn breaches(blocks: &[BlockSummary], rules: &BTreeMap<u64, u32>) -> impl Iterator<Item = String> {
    let mut used = BTreeSet::new();
    let requests =
        blocks.iter().flat_map(|block| block.requests.iter().map(|request| (block.height, request)));
    requests.filter_map(move |(height, request)| {
        let is_repeat =
            request.reference.as_ref().is_some_and(|it| !used.insert((request.account, it.clone())));
        if request.kind != RequestKind::Duplicate
            && rules.range(..height.0).any(|it| *it.1 >= FIRST_RULES_WITH_MARKS)
        {
            used.extend(request.reference.as_deref().and_then(case_mark).map(|it| (request.account, it)));
        }
        let fault = match (request.kind, request.last_height) {
            (RequestKind::Duplicate, None) if is_repeat => return None,
            (RequestKind::Duplicate, _) => "is a false duplicate",
            _ if is_repeat => "repeats a reference",
            (_, Some(last)) if last < height => "is recorded after its last height",
            (_, Some(_)) if request.reference.is_none() => "has neither a nonce nor a reference",
            _ => return None,
        };
        Some(format!("request {} {fault}", request.id))
    })
}
