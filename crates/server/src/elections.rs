//! Void elections as an operator sees them, in the API and in the log.

use api::{ElectionRate, ElectionRates, VoidElection, Voter};
use chain::Chain;
use primitives::Weight;
use replica::Replica;
use vault::Member;

pub(crate) fn of(chain: &Chain) -> ElectionRates {
    let hashrate_of_majority = |it: &chain::Turnout| {
        let of_the_blocks = f64::from(it.winners_weight.0) / it.blocks.max(1) as f64;
        of_the_blocks.min(it.rate() as f64 / it.usual_rate.max(1) as f64) / 2.0
    };
    ElectionRates {
        open: ElectionRate { void: false, ..summary(&chain.open_turnout()) },
        closed: chain.turnouts().next_back().map(summary),
        elected: chain.voters().epoch(),
        hashrate_of_majority: chain.won_in(&chain.office().signers).map(hashrate_of_majority),
    }
}

fn summary(turnout: &chain::Turnout) -> ElectionRate {
    ElectionRate {
        epoch: turnout.epoch,
        blocks: turnout.blocks,
        seconds: turnout.closed.since(turnout.opened),
        rate: turnout.rate(),
        usual_rate: turnout.usual_rate,
        min_rate: turnout.min_rate,
        void: turnout.is_void(),
    }
}

/// `None` unless the election that closed last is void.
pub(crate) fn void_election(replica: &Replica) -> Option<VoidElection> {
    let (chain, genesis) = (replica.chain(), replica.chain().genesis());
    let (last, first, set) = (chain.void_elections().next()?, chain.void_elections().last()?, chain.voters());
    // The weights of genesis are not counts of blocks, so each voter's rate is taken as its share of the set's.
    let elected_rate = chain.won_in(set).map_or(genesis.params.opening_rate(), chain::Turnout::rate);
    let voter = |(&Member { key, weight }, &blocks): (&Member, &Weight)| Voter {
        key,
        weight,
        elected_rate: elected_rate
            .saturating_mul(weight.0.into())
            .checked_div(set.total_weight().0.into())
            .unwrap_or(0),
        rate: last.rate_of(blocks),
        keeps: chain.vote_of(key),
    };
    let voters: Vec<_> = set.members().iter().zip(&last.voters_blocks).map(voter).collect();
    Some(VoidElection {
        since: first.epoch,
        voted: voters.iter().filter(|it| it.keeps > Some(last.oldest_kept)).map(|it| it.weight).sum(),
        voters,
        needed: chain.votes_needed(),
        total: set.total_weight(),
        self_vote_ms: replica.self_vote_seconds().map(|wait| genesis.start_of(first.opened.plus(wait))),
        objection: replica.self_vote_objection().map(|objection| objection.to_string()),
        message: void_election_warning(chain)?,
    })
}

/// What to tell the operator, if the election that closed last is void.
pub fn void_election_warning(chain: &Chain) -> Option<String> {
    let ElectionRate { epoch, rate, usual_rate, min_rate, .. } = summary(chain.void_elections().next()?);
    let (office, deadline) = (chain.office().epoch(), chain.office().signers.deadline().0);
    Some(format!(
        "the election of {epoch} is void: its winners made {rate} blocks a day, where {usual_rate} are usual and \
         {min_rate} are needed. Payments go on under the signers of {office}, whose deadline is at Basalt height \
         {deadline}. Elections resume when the hashrate returns, or when the members have voted for the lower rate. \
         /v1/election shows who stopped mining, and who mines without a signer: find out whether they have quit or are \
         being kept off the network"
    ))
}
