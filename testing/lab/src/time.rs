//! The wall clock.

/// Unix time. Every process of a cluster reads this same clock.
pub(crate) fn now() -> primitives::Millis {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().into()
}
