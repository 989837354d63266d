//! The names of the months in every language that `scripts/month-names` finds.
//!
//! Many a word is one month here and another there, and even `pay` is one somewhere. So a name in this table is only a suspicion.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

static NAMES: LazyLock<BTreeMap<&str, Uses>> = LazyLock::new(|| {
    let mut names = BTreeMap::<_, Uses>::new();
    for (language, line) in include_str!("months.txt").lines().enumerate() {
        for (month, name) in (1..).zip(line.split(' ')) {
            let uses = names.entry(name).or_default();
            uses.months.insert(month);
            uses.languages.insert(language);
        }
    }
    names
});

#[derive(Default)]
struct Uses {
    months: BTreeSet<u8>,
    /// The lines of the table that have the name.
    languages: BTreeSet<usize>,
}

fn uses_of(word: &str) -> Option<&'static Uses> {
    NAMES.get(word.to_ascii_lowercase().as_str())
}

/// Each month that `word` names in some language.
pub(super) fn named_by(word: &str) -> Vec<u8> {
    uses_of(word).into_iter().flat_map(|it| &it.months).copied().collect()
}

/// Whether one language has both words, and no translation could turn one into the other.
pub(super) fn are_different(one: &str, other: &str) -> bool {
    uses_of(one).zip(uses_of(other)).is_some_and(|(one, other)| {
        one.months.is_disjoint(&other.months) && !one.languages.is_disjoint(&other.languages)
    })
}
