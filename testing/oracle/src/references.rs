//! The rules on references and last heights. No run that the oracle judges has a block without the extension.

use std::collections::BTreeSet;

use api::{BlockSummary, RequestKind};

/// What is wrong with each recorded request that breaks one of them.
pub(crate) fn breaches(blocks: &[BlockSummary]) -> impl Iterator<Item = String> {
    let mut used = BTreeSet::new();
    let requests =
        blocks.iter().flat_map(|block| block.requests.iter().map(|request| (block.height, request)));
    requests.filter_map(move |(height, request)| {
        let is_repeat = request.reference.as_ref().is_some_and(|it| !used.insert((request.account, it)));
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
