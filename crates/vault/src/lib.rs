//! The two-layer vault.
