//! The committees, the election, who is online, and who signs.

use std::collections::{BTreeMap, BTreeSet};

use api::{Alarm, Candidate, Committee, Election, Layer, Page, PageQuery, Signer, Signers, Status};
use chain::Lookup::Found;
use chain::SAVED_DEPTH;
use cosign::coordinator::answers::{Duty, LastAnswer, Response};
use policy::tx::refusal::Refusal;
use primitives::{Key, Weight};
use replica::Hindrance;
use replica::Needs;
use vault::{Member, SignerSet, Tier, Vault};

use super::View;
use super::delay::BLOCKS_OF_GRACE;
use crate::error::{HttpError, Result};
use crate::{elections, timeouts};

/// How many keys below the last seat the tally shows.
const RUNNERS_UP: usize = 5;

impl View<'_> {
    pub(super) fn alarm_about_a_seating(&self) -> Option<Alarm> {
        self.standing.check(Needs::NOTHING.and_the_office()).err().map(|doubt| Alarm {
            name: Status::SEATING_UNDECIDED.into(),
            message: doubt.to_string(),
            stops_signing: false,
        })
    }

    /// A node that no roll call reaches shows no `delay`, and so would say nothing while every payment waits. A device says why itself.
    pub(super) fn alarm_about_silent_devices(&self) -> Option<Alarm> {
        if self.standing.meets(Needs::LARKSPUR.lately())
            || self.replica.is_device()
            || !self.is_ready_on_larkspur()
        {
            return None;
        }
        let blocks = self.basalt_blocks_since(&self.header_at_saved_depth(self.counts().accepted)?);
        if blocks < BLOCKS_OF_GRACE || self.chain.deep().height < self.chain.sealed().height.plus(SAVED_DEPTH)
        {
            return None;
        }
        let hindrances = self.replica.signers().hindrances(&self.chain.office().signers, self.now);
        let cause = match hindrances.values().filter(|&&it| it == Hindrance::Cold).count() {
            0 => "They are down, cut off from this node, or cold after a reboot".into(),
            cold => format!(
                "{cold} of them are cold after a reboot, and wait for their operators if pools with over a third of the weight rebooted too"
            ),
        };
        let message = format!(
            "a withdrawal has waited {blocks} Basalt blocks, nothing is being sealed, and too few devices answer. {cause}. \
             `larkspur device status` at a device says what it waits for"
        );
        Some(Alarm { name: "devices_silent".into(), message, stops_signing: false })
    }

    /// Seals go on, but seat nobody. The vault then stays at its address, whose deadline draws near.
    pub(super) fn alarm_about_unseated_winners(&self) -> Option<Alarm> {
        let (first, elected) = (self.chain.long_unseated()?, self.elected()?);
        let closed = self.chain.header_at(self.genesis.params.closing_height(first));
        // A node that is catching up passes elections that were dealt with long ago.
        if !self.is_ready_on_larkspur()
            || matches!(closed, Found(it) if self.age(&it) < timeouts::SEATING_GRACE)
        {
            return None;
        }
        let (office, last) = (&self.chain.office().signers, elected.epoch());
        let message = format!(
            "no election since that of {} has been seated, although that of {last} has closed. The vault stays with the old signers, and \
             the reduced thresholds apply there from Basalt height {}. A seating needs over half of the winners' weight: `elected` \
             in a device's /v1/signers shows who is missing",
            office.epoch(),
            office.deadline().0,
        );
        Some(Alarm { name: "election_unseated".into(), message, stops_signing: false })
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
        let (unenrolled, eligible) =
            self.chain.tally().into_iter().partition(|it| self.chain.lacks_enrolment(it.key));
        let heaviest = |all: Vec<Member>| {
            all.iter().take(params.committee_size.saturating_add(RUNNERS_UP)).map(candidate).collect()
        };
        Election {
            election_rates: elections::of(self.chain),
            void: elections::void_election(self.replica),
            epoch: closed.next(),
            closes_at: params.closing_height(closed.next()),
            blocks_counted: tip.since(params.closing_height(closed)),
            epoch_blocks: params.epoch_blocks,
            seats: params.committee_size,
            leaders: heaviest(eligible),
            unenrolled: heaviest(unenrolled),
        }
    }

    pub(crate) fn signers(&self) -> Signers {
        let office = &self.chain.office().signers;
        let holder =
            self.custody.addresses().home().map(Vault::signers).filter(|it| it.epoch() < office.epoch());
        let of = |set| self.signers_of(set).into();
        Signers { baton_holder: holder.map(of), elected: self.elected().map(of), ..self.signers_of(office) }
    }

    /// The newest election's winners, unless they are in office.
    pub(super) fn elected(&self) -> Option<&SignerSet> {
        self.chain.newest_election(self.chain.tip()).filter(|it| it.epoch() > self.chain.office().epoch())
    }

    /// Why each signer of `set` that cannot sign now cannot.
    pub(super) fn hindrances(&self, set: &SignerSet) -> BTreeMap<Key, Hindrance> {
        self.replica.signers().hindrances(set, self.now)
    }

    fn signers_of(&self, set: &SignerSet) -> Signers {
        let hears_all = self.replica.is_device();
        let (hindrances, sealers) = (self.hindrances(set), BTreeSet::from_iter(self.recent_sealers()));
        let hindrance_of = |key: Key| {
            // The only member that any other node hears is itself, and saying so would give it away.
            let may_show = hears_all || set.devices().contains(&key);
            let known = if may_show { hindrances.get(&key).copied() } else { Some(Hindrance::Unheard) };
            known.filter(|&it| it != Hindrance::Unheard || !sealers.contains(&key))
        };
        let ready = set.devices().iter().filter(|key| self.live.contains(key) || sealers.contains(key));
        let all_wait = ready.count() < set.devices_needed(self.lowest_tier(set));
        let answers = self.answers_of(set);
        let signer = |key, weight| {
            let (hindrance, answer) = (hindrance_of(key), answers.iter().find(|it| it.key == key));
            let is_heard = hindrance != Some(Hindrance::Unheard);
            let (asked, signed) = self.custody.coordination().share_signed(&key);
            Signer {
                key,
                name: None,
                weight,
                live: hindrance
                    .is_none_or(|it| all_wait && matches!(it, Hindrance::NotReady | Hindrance::Cold)),
                waiting: hindrance.is_some() && is_heard,
                hindrance: hindrance.filter(|_| hears_all || is_heard).map(explain),
                withholding: hindrance.is_none() && answer.is_some_and(|it| it.withholds),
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
            elected: None,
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

fn explain(hindrance: Hindrance) -> api::Hindrance {
    let (cause, message) = match hindrance {
        Hindrance::Unheard => ("unheard", "it is down, or this node cannot reach it"),
        Hindrance::NotReady => ("not_ready", "it is catching up, or hears too few peers"),
        Hindrance::Cold => ("cold", "it has rebooted, and waits to learn what it has signed"),
        Hindrance::Halted => ("halted", "an alarm has halted it"),
        Hindrance::NoBasalt => ("no_basalt", "its Basalt server is down or behind"),
        Hindrance::Paused => ("paused", "its operator has paused it"),
        Hindrance::NotVoting => {
            ("not_voting", "it takes no part in seals, and gives no reason; it may be paused, or lack Basalt")
        }
    };
    api::Hindrance { cause: cause.into(), message: message.into() }
}

/// Such as `3 paused, 1 no_basalt`.
pub(super) fn tally(hindrances: impl Iterator<Item = Hindrance>) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    hindrances.for_each(|it| {
        _ = counts.entry(it).and_modify(|n: &mut usize| *n = n.saturating_add(1)).or_insert(1)
    });
    Vec::from_iter(counts.into_iter().map(|(it, count)| format!("{count} {}", explain(it).cause))).join(", ")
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
