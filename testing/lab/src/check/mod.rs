//! Judging a run from the two chains. What a node said is only ever something to be checked.

mod books;
mod charges;
mod claims;
mod committees;
mod evidence;
mod fees;
mod layers;
mod marks;
mod payments;
#[cfg(test)]
mod tests;
mod timeline;
mod trail;
mod turnout;

use std::collections::HashMap;

use api::RequestKind;
use bitcoin::TxOut;
use chain::{Height, Millis, RequestId, Seq};
use rayon::prelude::*;
use serde::Serialize;
use vault::{BasaltHeight, Sats};

pub use charges::Charges;
pub use claims::Claims;
pub(crate) use evidence::BlockTree;
pub use evidence::{Asked, Books, Comeback, Evidence, Meters, Reading};
pub use marks::Mark;
pub use timeline::Timeline;
pub use trail::{Coin, Payment, Spend, Trail};
pub use turnout::Election;

use crate::scenario::Scenario;

/// A report names the first few breaches of a promise, and counts the rest.
const MAX_BREACHES_SHOWN: usize = 10;

/// What the chains say of one `withdraw` event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fate {
    /// Its index in the scenario's events.
    pub event: usize,
    /// What it asks Basalt to pay.
    pub output: TxOut,
    /// Larkspur's height when its client signed it.
    pub submitted: Option<Height>,
    /// What its account paid on top, once it is recorded.
    pub fee: Option<Sats>,
    /// Its place in the final chain's order, and the block that records it.
    pub recorded: Option<(Seq, Height)>,
    /// When it reached depth 12, and Basalt's height then.
    pub depth12: Option<(Millis, BasaltHeight)>,
    /// When Basalt first accepted a transaction that pays it.
    pub accepted: Option<Millis>,
    /// The block that pays it.
    pub mined: Option<BasaltHeight>,
}

/// The two chains, read and put side by side.
pub struct Audit {
    /// One for each `withdraw` event, in order.
    pub fates: Vec<Fate>,
    /// The final chain's withdrawals by `seq`, as places in `fates`. `None` is one that no client asked for.
    pub queue: Vec<Option<usize>>,
    /// What requests took from the accounts.
    pub charges: Charges,
    /// The vault's coins.
    pub trail: Trail,
    /// What the deposits among them are worth.
    pub claims: Claims,
    /// Basalt's clock.
    pub timeline: Timeline,
    /// What kept part of the evidence from being read.
    pub gap: Option<String>,
}

/// What a run shows of one promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Promise {
    /// Its name.
    pub name: &'static str,
    /// Whether it held.
    pub verdict: Verdict,
    /// What was looked at.
    pub evidence: String,
    /// How many times it was broken.
    pub breach_count: usize,
    /// The first few of them.
    pub breaches: Vec<String>,
}

/// The judgement on one promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Nothing speaks against it.
    #[display("held")]
    Held,
    /// Something went wrong that no waiting can mend.
    #[display("broken")]
    Broken,
    /// Nothing went wrong, but the run ended before the promise was kept.
    #[display("unfinished")]
    Unfinished,
}

impl Promise {
    fn judge(name: &'static str, evidence: String, mut breaches: Vec<String>) -> Self {
        let breach_count = breaches.len();
        breaches.truncate(MAX_BREACHES_SHOWN);
        let verdict = if breach_count == 0 { Verdict::Held } else { Verdict::Broken };
        Self { name, verdict, evidence, breach_count, breaches }
    }

    /// Work that is left over breaks the promise if the nodes said that there was none.
    fn with_leftover(mut self, leftover: Option<String>, evidence: &Evidence) -> Self {
        let Some(leftover) = leftover else { return self };
        if evidence.unfinished.is_none() {
            (self.verdict, self.breach_count) = (Verdict::Broken, self.breach_count + 1);
            self.breaches.push(leftover);
        } else if self.verdict == Verdict::Held {
            (self.verdict, self.evidence) = (Verdict::Unfinished, format!("{}; {leftover}", self.evidence));
        }
        self
    }
}

impl Audit {
    /// Reads the chains.
    pub fn of(scenario: &Scenario, evidence: &Evidence) -> Self {
        let orders: Vec<_> = scenario.orders().collect();
        let outputs = orders.par_iter().map(|order| {
            (order.event, TxOut { value: order.sats.into(), script_pubkey: order.recipient.script() })
        });
        let fates = outputs.chain(evidence.guests.clone()).map(|(event, output)| Fate {
            event,
            output,
            submitted: evidence.asked.get(&event).and_then(|asked| asked.submitted_at),
            fee: None,
            recorded: None,
            depth12: None,
            accepted: None,
            mined: None,
        });
        let mut fates: Vec<Fate> = fates.collect();
        let queue = read_queue(evidence, &mut fates);
        let charges = Charges::of(evidence, &queue, &mut fates);
        let vaults = committees::elections(evidence);
        let trail = Trail::follow(&evidence.basalt, vaults, evidence.genesis.basalt.baton);

        let owed: Vec<_> = queue.iter().map(|&place| Some(fates.get(place?)?.output.clone())).collect();
        let (timeline, gap) = match Timeline::read(evidence, &trail, &owed) {
            Ok(timeline) => (timeline, None),
            Err(error) => {
                (Timeline::default(), Some(format!("Basalt's acceptance log cannot be read: {error}")))
            }
        };
        for fate in &mut fates {
            let Some((seq, height)) = fate.recorded.map(|(seq, height)| (seq.0 as usize, height)) else {
                continue;
            };
            fate.depth12 = evidence.depth12.get(&height).map(|&time| (time, timeline.height_at(time)));
            fate.accepted = timeline.first_accepted(seq);
            let payment = trail.payments.get(seq).filter(|payment| payment.output == fate.output);
            fate.mined =
                payment.and_then(|payment| trail.spends.get(payment.spend)).map(|spend| spend.height);
        }
        let claims = Claims::follow(&trail, &evidence.genesis.params);
        Self { fates, queue, charges, trail, claims, timeline, gap }
    }

    /// The README's six promises, the books, and the guarantees on fees.
    pub fn promises(&self, evidence: &Evidence) -> Vec<Promise> {
        vec![
            payments::exactly_once(self, evidence),
            layers::both_layers(&self.trail, evidence),
            committees::one_committee(&self.trail, evidence),
            books::nothing_stranded(self, evidence),
            payments::in_order(self),
            payments::no_wrong_answer(self, evidence),
            books::balanced(self, evidence),
            fees::from_the_reserve(self, evidence),
        ]
    }

    /// The withdrawal at one place in the final chain's order.
    pub fn queued(&self, seq: usize) -> Option<&Fate> {
        self.fates.get((*self.queue.get(seq)?)?)
    }
}

/// Numbers the final chain's withdrawals. One that is recorded a second time counts as nobody's.
fn read_queue(evidence: &Evidence, fates: &mut [Fate]) -> Vec<Option<usize>> {
    let id_of = |(place, fate): (usize, &Fate)| Some((evidence.asked.get(&fate.event)?.id, place));
    let mut places: HashMap<RequestId, usize> = fates.iter().enumerate().filter_map(id_of).collect();
    let mut queue = Vec::new();
    for block in &evidence.larkspur {
        for request in block.requests.iter().filter(|request| request.kind == RequestKind::Withdraw) {
            let place = places.remove(&request.id);
            if let Some(fate) = place.and_then(|place| fates.get_mut(place)) {
                fate.recorded = Some((Seq(queue.len() as u64), block.height));
            }
            queue.push(place);
        }
    }
    queue
}
