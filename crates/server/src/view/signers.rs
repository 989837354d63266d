//! The committees, the election, who is online, and who signs.

use std::collections::BTreeSet;

use api::{Alarm, Candidate, Committee, Election, Layer, Page, PageQuery, Signer, Signers, Status};
use chain::SAVED_DEPTH;
use cosign::coordinator::answers::{Duty, LastAnswer, Response};
use policy::tx::refusal::Refusal;
use primitives::{Key, Weight};
use vault::{Member, SignerSet, Tier, Vault};

use super::View;
use crate::elections;
use crate::error::{HttpError, Result};

/// How many keys below the last seat the tally shows.
const RUNNERS_UP: usize = 5;

impl View<'_> {
    pub(super) fn alarm_about_a_seating(&self) -> Option<Alarm> {
        self.replica.check_office().err().map(|doubt| Alarm {
            name: Status::SEATING_UNDECIDED.into(),
            message: doubt.to_string(),
            stops_signing: false,
        })
    }

    /// Call it before an answer that would deny a change of office.
    pub(crate) fn check_offices(&self) -> Result<()> {
        Ok(self.replica.check_office()?)
    }

    pub(crate) fn committees(&self, page: PageQuery) -> Result<Page<Committee>> {
        let (offices, addresses) = (self.chain.offices(), self.custody.addresses().of_offices(self.chain));
        let addresses = self.or_hurry(Some(addresses).filter(|known| known.len() == offices.len()));
        let addresses = addresses.ok_or_else(HttpError::no_address)?;
        Ok(Page::cut(offices.iter().zip(addresses), page).map(|(office, address)| Committee {
            epoch: office.epoch(),
            script: address.script_pubkey(),
            devices: office.signers.devices().to_vec(),
            members: office.signers.members().iter().map(candidate).collect(),
            deadline: office.signers.deadline(),
            in_office_basalt_height: office.basalt_height,
        }))
    }

    pub(crate) fn election(&self) -> Election {
        let (params, tip) = (&self.genesis.params, self.chain.tip().height);
        let closed = params.epoch_closed_by(tip);
        Election {
            election_rates: elections::of(self.chain),
            void: elections::void_election(self.replica),
            epoch: closed.next(),
            closes_at: params.closing_height(closed.next()),
            blocks_counted: tip.since(params.closing_height(closed)),
            epoch_blocks: params.epoch_blocks,
            seats: params.committee_size,
            leaders: self
                .chain
                .tally()
                .iter()
                .take(params.committee_size + RUNNERS_UP)
                .map(candidate)
                .collect(),
        }
    }

    pub(crate) fn signers(&self) -> Signers {
        let office = &self.chain.office().signers;
        let holder =
            self.custody.addresses().home().map(Vault::signers).filter(|it| it.epoch() < office.epoch());
        Signers { baton_holder: holder.map(|it| self.signers_of(it).into()), ..self.signers_of(office) }
    }

    fn signers_of(&self, set: &SignerSet) -> Signers {
        let hears_all = self.replica.is_device();
        // The only member that any other node hears is itself, and saying so would give it away.
        let may_show = |key: &Key| hears_all || set.devices().contains(key);
        let ready =
            BTreeSet::from_iter(self.live.iter().copied().filter(may_show).chain(self.recent_sealers()));
        let connected =
            BTreeSet::from_iter(self.replica.peers().filter(|_| hears_all).flat_map(|peer| peer.keys));
        let all_wait = set.devices().iter().filter(|key| ready.contains(key)).count()
            < set.devices_needed(self.lowest_tier(set));
        let answers = self.answers_of(set);
        let signer = |key, weight| {
            let (is_ready, answer) = (ready.contains(&key), answers.iter().find(|it| it.key == key));
            let waiting = !is_ready && connected.contains(&key);
            let (asked, signed) = self.custody.coordination().share_signed(&key);
            Signer {
                key,
                name: None,
                weight,
                live: is_ready || (waiting && all_wait),
                waiting,
                withholding: is_ready && answer.is_some_and(|it| it.withholds),
                last_answer: answer.map(describe),
                asked,
                signed,
            }
        };
        let devices = set.devices().iter().map(|&key| signer(key, Weight(1)));
        let members = set.members().iter().map(|member| signer(member.key, member.weight));
        Signers {
            may_be_behind: false,
            epoch: set.epoch(),
            deadline: set.deadline(),
            emergency: self.lowest_tier(set) == Tier::Emergency,
            hears_all,
            devices: layer(devices.collect(), |tier| Weight(set.devices_needed(tier) as u32)),
            members: layer(members.collect(), |tier| set.weight_needed(tier)),
            fewest_members: set.fewest_members(Tier::Normal),
            baton_holder: None,
        }
    }

    /// The answers about the transactions of `set`: first those that withhold one which still waits, and then the newest.
    fn answers_of(&self, set: &SignerSet) -> Vec<LastAnswer> {
        let (counts, holder) = (self.counts(), self.custody.addresses().home().map(Vault::epoch));
        let late_payout = (self.is_unsigned(counts) || self.is_unmined(counts)).then_some(Duty::Payout);
        let open = BTreeSet::from_iter(self.custody.coordination().open_duties().chain(late_payout));
        let answers = self.custody.coordination().last_answers(self.now).filter(|it| match it.duty {
            Duty::Payout => holder == Some(set.epoch()),
            Duty::Forward(epoch) | Duty::Sweep(epoch) => epoch == set.epoch(),
        });
        let mut answers = Vec::from_iter(
            answers.map(|it| LastAnswer { withholds: it.withholds && open.contains(&it.duty), ..it }),
        );
        answers.sort_by_key(|it| (!it.withholds, it.age));
        answers
    }

    /// The leaf with the lowest thresholds that `set` can spend by now.
    pub(super) fn lowest_tier(&self, set: &SignerSet) -> Tier {
        if self.custody.basalt().height() >= Some(set.deadline()) { Tier::Emergency } else { Tier::Normal }
    }

    /// Members make themselves known to devices alone. To any other node, the newest seal shows that a quorum is up.
    fn recent_sealers(&self) -> impl Iterator<Item = Key> {
        let devices = self.chain.office().signers.devices();
        let timeout = self.genesis.real_time(self.genesis.params.block_seconds.saturating_mul(SAVED_DEPTH));
        let is_recent = self.age(&self.chain.tip_header()) < timeout
            && self.missing_seal().is_none()
            && !self.is_emergency();
        let seal = self.chain.last_seal().filter(|_| is_recent && !self.replica.is_device());
        seal.into_iter().flat_map(|seal| {
            let voters =
                seal.commit.iter().filter_map(|(device, _)| devices.get(usize::from(*device)).copied());
            voters.chain(seal.attestations.iter().map(|attestation| attestation.key))
        })
    }

    pub(super) fn is_emergency(&self) -> bool {
        self.custody.basalt().is_emergency(self.chain)
    }
}

fn layer(signers: Vec<Signer>, needed: impl Fn(Tier) -> Weight) -> Layer {
    let weight = |counts: fn(&&Signer) -> bool| signers.iter().filter(counts).map(|it| it.weight).sum();
    Layer {
        live: weight(|it| it.live && !it.waiting),
        withholding: weight(|it| it.withholding),
        needed: needed(Tier::Normal),
        needed_in_emergency: needed(Tier::Emergency),
        total: weight(|_| true),
        signers,
    }
}

fn describe(last: &LastAnswer) -> api::LastAnswer {
    let (answer, refusal) = match last.response {
        Response::Signed => ("signed", None),
        Response::Signing => ("signing", None),
        // A signer could otherwise make up any number of labels for the metrics.
        Response::Refused(Refusal::Delayed(_)) => ("refused", Some("Delayed".into())),
        Response::Refused(refusal) => ("refused", Some(format!("{refusal:?}"))),
        Response::Invalid => ("invalid", None),
        Response::Silent => ("silent", None),
    };
    api::LastAnswer {
        answer: answer.into(),
        refusal,
        message: format!("it {}", in_words(last)),
        seconds_ago: last.age.0 / 1000,
    }
}

/// What the signer did, as the rest of a sentence about it.
pub(super) fn in_words(answer: &LastAnswer) -> String {
    let kind = match answer.duty {
        Duty::Payout => "payout",
        Duty::Forward(_) => "forward",
        Duty::Sweep(_) => "sweep",
    };
    match answer.response {
        Response::Signed => format!("signed a {kind}"),
        Response::Signing => format!("is still signing a {kind}"),
        Response::Refused(refusal) => format!("refused a {kind} because {refusal}"),
        Response::Invalid => format!("sent invalid signatures for a {kind}"),
        Response::Silent => format!("did not answer when asked to sign a {kind}"),
    }
}

fn candidate(&Member { key, weight }: &Member) -> Candidate {
    Candidate { key, weight }
}
