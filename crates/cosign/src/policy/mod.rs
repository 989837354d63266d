//! Which terms a signer accepts. `docs/signing-policy.md` states each rule.

pub(crate) mod fees;
pub(crate) mod pledges;
pub(crate) mod rules;
