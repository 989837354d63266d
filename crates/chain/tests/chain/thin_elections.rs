//! Elections of the real length, in which pools without signers make most of the blocks.

use chain::testing::{Network, Setup, producer};
use chain::{Annex, Chain, DAY_SLOTS, Genesis, Params, Ticket};
use primitives::{Epoch, Slot};

const HONEST: usize = 0;
const ACCOMPLICE: usize = 1;
const SILENT: usize = 2;

/// The versions of genesis that start under versions 3 and 4 of the rules.
const THIRD: u32 = 6;
const FOURTH: u32 = 7;

/// The shares of the hashrate with signers that the threat model says cannot win a half and a third, and by how much the others then outweigh them.
const UNDER_THE_BOUNDS: [(f64, usize); 2] = [(0.319, 1), (0.209, 2)];

/// A chain after its first election. Winners usually make `signing` percent of the blocks, and the silent pool makes the rest.
/// `blocks_of` is given the weight that is usual in that time, and returns the blocks of the honest pool and of the accomplice.
fn elect(version: u32, signing: u8, blocks_of: impl Fn(f64) -> [usize; 2]) -> Chain {
    let params = Params { winners_percent: signing, ..Params::default() };
    let net = Network::with(Genesis { version, params: params.clone(), ..Setup::default().genesis() });
    let after = |slot| Some(net.ticket(SILENT, slot));
    let tickets = std::iter::successors(after(Slot::ZERO), |it| after(it.slot));
    let tickets: Vec<Ticket> = tickets.take(params.epoch_blocks as usize).collect();
    let days = tickets.last().unwrap().slot.since(tickets[0].slot) as f64 / DAY_SLOTS as f64;
    let [honest, theirs] = blocks_of(params.opening_rate() as f64 * days);

    let (mut chain, owner) = (net.chain(), producer(SILENT));
    let keys = [HONEST, ACCOMPLICE, SILENT].map(|by| producer(by).key());
    let mut enrolments = [HONEST, ACCOMPLICE].map(|by| chain.ballot().sign(net.id(), &producer(by))).to_vec();
    let turns = [HONEST].repeat(honest).into_iter().chain([ACCOMPLICE].repeat(theirs));
    for (ticket, by) in tickets.into_iter().zip(turns.chain(std::iter::repeat(SILENT))) {
        let annex = Annex::with(chain.rules(), None, &std::mem::take(&mut enrolments));
        let block = chain.lottery().mine_with(annex, &chain.tip_header(), ticket, keys[by], &owner);
        net.feed(&mut chain, [&block]);
    }
    chain
}

/// Whether an accomplice with `hashrate` is elected on its luckiest day of a year, on which it is 3.4 standard deviations ahead.
/// The devices let through just under `outweighed` honest blocks for each of its own.
fn is_elected_by_luck(version: u32, signing: u8, (hashrate, outweighed): (f64, usize)) -> bool {
    let chain = elect(version, signing, |usual| {
        let mean = hashrate * usual / 0.97;
        let theirs = (mean + 3.4 * mean.sqrt()) as usize;
        [outweighed * theirs - 1, theirs]
    });
    !chain.turnout(Epoch(1)).unwrap().is_void()
}

#[test]
fn pools_without_signers_do_not_lower_the_hashrate_that_wins_a_third_or_a_half() {
    for miner in UNDER_THE_BOUNDS {
        for signing in [97, 50, 30] {
            assert!(!is_elected_by_luck(FOURTH, signing, miner), "{miner:?} wins where {signing}% sign");
        }
    }
}

#[test]
#[should_panic(expected = "a miner under the bound is elected")]
fn nor_do_pools_without_signers_that_mine_nine_tenths() {
    assert!(!is_elected_by_luck(FOURTH, 10, UNDER_THE_BOUNDS[0]), "a miner under the bound is elected");
}

#[test]
fn an_election_needs_more_of_the_usual_rate_only_under_version_4_and_where_few_blocks_decide_it() {
    let needed = |version, signing| {
        let chain = elect(version, signing, |usual| [(0.85 * usual) as usize, 0]);
        let turnout = chain.turnout(Epoch(1)).unwrap();
        assert!(!turnout.is_void(), "a day that is 15% slow is void where {signing}% sign");
        100 * turnout.min_rate / turnout.usual_rate
    };
    assert_eq!([97, 50, 30, 10].map(|signing| needed(FOURTH, signing)), [75, 79, 83, 75]);
    assert_eq!(needed(THIRD, 30), 75);
}
