//! Tells the operator why this signer refuses. A coordinator asks again many times a second, so each reason is a warning only now and then.

use std::mem::{Discriminant, discriminant};

use policy::tx::proposal::Proposal;
use policy::tx::refusal::Refusal;
use primitives::{Key, Millis, Timer};

const WARN_AGAIN_AFTER: Millis = Millis(600_000);

#[derive(Default)]
pub(super) struct RefusalLog(Vec<(Discriminant<Refusal>, Timer)>);

impl RefusalLog {
    pub(super) fn note(&mut self, now: Millis, coordinator: Key, proposal: &Proposal, refusal: Refusal) {
        let (txid, kind, rule) = (proposal.txid, proposal.terms.kind(), discriminant(&refusal));
        self.0.retain(|(_, quiet)| quiet.is_running(now));
        // Any Basalt block can overtake an honest proposal.
        if refusal == Refusal::BehindOnBasalt || self.0.iter().any(|&(warned, _)| warned == rule) {
            tracing::debug!(%coordinator, %txid, kind, ?refusal, "refused a proposal");
        } else {
            self.0.push((rule, Timer::started(now, WARN_AGAIN_AFTER)));
            tracing::warn!(%coordinator, %txid, kind, ?refusal, "refused a proposal, because {refusal}");
        }
    }
}
