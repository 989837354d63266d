//! A node's own view of Basalt's mempool: the newest survey, and what the node itself has broadcast since.

use bitcoin::OutPoint;
use chain::Chain;
use vault::FeeRate;

use crate::basalt::{PendingPayout, Survey};
use crate::baton::Baton;
use crate::books::Books;
use crate::fees;
use crate::missed::{MissCounter, Missed};
use crate::status::{Bump, BumpCause};

#[derive(Default)]
pub(crate) struct Mempool {
    survey: Option<Survey>,
    /// The survey that is under way may have missed a payout of our own that we already know of.
    overtaken: bool,
    /// Counts changes, so that work which depends on the survey is not repeated.
    version: u64,
    /// The last bump that was seen, and the baton that its payout spends.
    bump: Option<(OutPoint, Bump)>,
    misses: MissCounter,
}

impl Mempool {
    pub(crate) fn survey(&self) -> Option<&Survey> {
        self.survey.as_ref()
    }

    pub(crate) fn missed(&self) -> Missed {
        self.misses.missed()
    }

    /// To be called after each new block, seal, survey or payout.
    pub(crate) fn count_misses(&mut self, books: &Books, chain: &Chain) {
        if let Some(survey) = &self.survey {
            self.misses.look(books, survey, chain);
        }
    }

    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    /// The last bump of the payout that spends `baton`. It is for people: a survey can miss one.
    pub(crate) fn bump(&self, baton: OutPoint) -> Option<Bump> {
        self.bump.filter(|&(spent, _)| spent == baton).map(|(_, bump)| bump)
    }

    pub(crate) fn survey_begun(&mut self) {
        self.overtaken = false;
    }

    pub(crate) fn update(&mut self, mut survey: Survey, lists_sweeps: bool) {
        if let Some(known) = self.survey.take() {
            if self.overtaken {
                survey.payouts.clone_from(&known.payouts);
            }
            self.bump = survey
                .payouts
                .first()
                .and_then(|new| bumped(&known.payouts, new, survey.urgent_rate))
                .or(self.bump);
            if !lists_sweeps {
                survey.sweeps.clone_from(&known.sweeps);
            }
            self.version += u64::from(survey != known);
        }
        self.survey = Some(survey);
    }

    /// Notes a payout of our own that Basalt has accepted, so that the next one need not wait for a survey.
    pub(crate) fn add_payout(&mut self, payout: PendingPayout) {
        let Some(Survey { payouts, urgent_rate, .. }) = &mut self.survey else { return };
        self.bump = bumped(payouts, &payout, *urgent_rate).or(self.bump);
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

/// Whether `new` replaces the first of `old` for another reason than to pay more withdrawals.
fn bumped(old: &[PendingPayout], new: &PendingPayout, market: FeeRate) -> Option<(OutPoint, Bump)> {
    let (rival, &baton) = (old.first()?, new.tx.inputs.first()?);
    if rival.tx.inputs.first() != Some(&baton) || rival.tx.txid == new.tx.txid {
        return None;
    }
    let (from, to) = (rival.own.rate(), new.own.rate());
    let cause = if rival.with_descendants.count > old.len() as u64 {
        BumpCause::Pin
    } else if rival.chunk_rate < market {
        BumpCause::Market
    } else if rival.entered < new.entered && from < fees::lowest_fair(to) {
        BumpCause::PassedOver
    } else {
        return None;
    };
    Some((baton, Bump { cause, from, to }))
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
