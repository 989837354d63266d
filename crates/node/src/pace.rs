//! The pace of elections as an operator sees it, in the API and in the log.

use api::{AcceptedPace, ElectionPace, Pace};
use chain::Chain;
use vault::Epoch;

pub(crate) fn of(chain: &Chain) -> Pace {
    let (office, open) = (chain.office().epoch(), chain.open_election());
    let closed = election(chain, Epoch(open.0.saturating_sub(1)));
    let unknown = ElectionPace {
        epoch: open,
        blocks: 0,
        block_seconds: 0.0,
        usual_block_seconds: 0.0,
        limit_block_seconds: 0.0,
    };
    let accepted =
        |it: chain::AcceptedPace| AcceptedPace { block_seconds: it.block_seconds, during: it.during.epoch };
    Pace {
        open: election(chain, open).unwrap_or(unknown),
        closed,
        declined: closed.is_some_and(|it| it.epoch > office && chain.declines(it.epoch)),
        accepted: chain.accepted_pace().map(accepted),
        hashrate_of_majority: chain
            .turnout(office)
            .map(|it| chain.pace_for(office).hashrate_of_majority(&it)),
    }
}

fn election(chain: &Chain, epoch: Epoch) -> Option<ElectionPace> {
    let (turnout, pace) = (chain.turnout(epoch)?, chain.pace_for(epoch));
    Some(ElectionPace {
        epoch,
        blocks: turnout.blocks,
        block_seconds: turnout.block_seconds(),
        usual_block_seconds: pace.block_seconds,
        limit_block_seconds: pace.limit(&turnout),
    })
}

/// What to tell the operator, if this node declines the election that closed last.
pub(crate) fn warning(chain: &Chain, pace: &Pace) -> Option<String> {
    let ElectionPace { epoch, block_seconds, usual_block_seconds, limit_block_seconds, .. } =
        pace.closed.filter(|_| pace.declined)?;
    let (office, deadline) = (chain.office().epoch(), chain.office().signers.deadline().0);
    Some(format!(
        "this node declines the election of {epoch}, which took {block_seconds:.1} s for each block; \
         {usual_block_seconds:.1} s is usual and {limit_block_seconds:.1} s is the limit. Payments go on under the \
         signers of {office}, and the next election at the usual pace takes office by itself. Find out whether \
         producers are being kept off the network, and accept the slower pace (POST /v1/operator/pace) only if their \
         hashrate is really gone. Meanwhile the deadline of {office}, at Basalt height {deadline}, keeps approaching"
    ))
}
