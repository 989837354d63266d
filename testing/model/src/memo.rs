//! Millions of states ask the real code the same few thousand questions, so each is asked once.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{PoisonError, RwLock};

pub(crate) struct Memo<K, V>(RwLock<HashMap<K, V>>);

impl<K, V> Default for Memo<K, V> {
    fn default() -> Self {
        Self(RwLock::default())
    }
}

impl<K: Eq + Hash, V: Clone> Memo<K, V> {
    pub(crate) fn get(&self, question: &K) -> Option<V> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).get(question).cloned()
    }

    pub(crate) fn ask(&self, question: K, answer: impl FnOnce(&K) -> V) -> V {
        self.get(&question).unwrap_or_else(|| {
            let answer = answer(&question);
            self.0.write().unwrap_or_else(PoisonError::into_inner).entry(question).or_insert(answer).clone()
        })
    }
}
