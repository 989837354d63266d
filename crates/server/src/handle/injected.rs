//! The faults that a test node has been told of. They last as long as its process, in which the node may start over.

use std::sync::{Arc, Mutex, PoisonError};

use api::Fault;

/// Its clones share one list.
#[derive(Clone, Default)]
pub struct Injected(Arc<Mutex<Vec<Fault>>>);

impl Injected {
    pub(crate) fn add(&self, fault: Fault) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).push(fault);
    }

    /// Oldest first, with those that were refused.
    pub fn all(&self) -> Vec<Fault> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}
