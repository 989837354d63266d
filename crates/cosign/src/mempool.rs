//! A node's own view of Basalt's mempool: the newest survey, and what the node itself has broadcast since.

use crate::basalt::{PendingPayout, Survey};
use crate::baton::Baton;

#[derive(Default)]
pub(crate) struct Mempool {
    survey: Option<Survey>,
    /// The survey that is under way may have missed a payout of our own that we already know of.
    overtaken: bool,
    /// Counts changes, so that work which depends on the survey is not repeated.
    version: u64,
}

impl Mempool {
    pub(crate) fn survey(&self) -> Option<&Survey> {
        self.survey.as_ref()
    }

    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    pub(crate) fn survey_begun(&mut self) {
        self.overtaken = false;
    }

    pub(crate) fn update(&mut self, mut survey: Survey, lists_sweeps: bool) {
        if let Some(known) = self.survey.take() {
            if self.overtaken {
                survey.payouts.clone_from(&known.payouts);
            }
            let same = (known.urgent_rate, &known.payouts) == (survey.urgent_rate, &survey.payouts);
            self.version += u64::from(!same);
            if !lists_sweeps {
                survey.sweeps = known.sweeps;
            }
        }
        self.survey = Some(survey);
    }

    /// Notes a payout of our own that Basalt has accepted, so that the next one need not wait for a survey.
    pub(crate) fn add_payout(&mut self, payout: PendingPayout) {
        let Some(Survey { payouts, .. }) = &mut self.survey else { return };
        let parent = payout.tx.inputs.first().map(|baton| baton.txid);
        payouts.truncate(
            payouts.iter().position(|pending| Some(pending.tx.txid) == parent).map_or(0, |at| at + 1),
        );
        let mut descendants = payout.own;
        for ancestor in payouts.iter_mut().rev() {
            descendants = descendants + ancestor.own;
            ancestor.with_descendants = descendants;
        }
        payouts.push(payout);
        self.overtaken = true;
        self.version += 1;
    }
}

/// The pending payouts that descend from the mined `baton`, each with the baton that it makes.
///
/// A survey that is older than the newest block still serves: what was mined, or lost to a rival, drops out.
pub(crate) fn pending_after<'a>(survey: &'a Survey, baton: &Baton) -> Vec<(&'a PendingPayout, Baton)> {
    let unmined =
        survey.payouts.iter().skip_while(|payout| payout.tx.inputs.first() != Some(&baton.outpoint));
    let pass = |baton: &mut Baton, payout: &'a PendingPayout| {
        *baton = baton.pass(&payout.tx)?;
        Some((payout, *baton))
    };
    unmined.scan(*baton, pass).collect()
}
