//! Which terms a signer accepts. `docs/signing-policy.md` states each rule.

pub mod fees;
pub mod rules;
