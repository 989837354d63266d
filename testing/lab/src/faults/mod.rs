//! A scenario's faults: those that hit processes, and staged reorgs.

pub(crate) mod forks;
pub(crate) mod injector;
