//! The lottery's fairness. Tickets are hashes, so these tests draw the same numbers on every run.

use chain::testing::{Network, Setup, producer};
use chain::{Hashrate, Lottery, Params, RigId, Ticket};
use primitives::Slot;

/// Shares like those of Bitcoin's pools, down to a very small miner.
const SHARES: [f64; 10] = [0.30, 0.19, 0.13, 0.12, 0.10, 0.08, 0.05, 0.02, 0.009, 0.001];

fn wins(lottery: &Lottery, rig: usize, throttle: Hashrate, slots: u64) -> Vec<Ticket> {
    let after = |slot: Slot| lottery.next_win(RigId(rig as u32), throttle, slot.next()..=Slot(slots));
    std::iter::successors(after(Slot::ZERO), |ticket| after(ticket.slot)).collect()
}

/// How many standard deviations `count` is from what `trials` tosses of a coin with odds `p` should give.
fn deviations(count: usize, trials: usize, p: f64) -> f64 {
    let expected = trials as f64 * p;
    (count as f64 - expected).abs() / (expected * (1.0 - p)).sqrt()
}

/// The bound is four standard deviations of the binomial. A fair lottery breaks it for one of ten keys less than
/// once in a thousand networks. For the largest key here it is 1.3 points either side of 30%.
#[test]
fn each_keys_share_of_the_best_chain_is_within_four_deviations_of_its_hashrate() {
    let params = Params { epoch_blocks: 1_000_000, ..Params::default() };
    let net = Network::new(&Setup { weights: vec![1; SHARES.len()], params, ..Setup::default() });
    let mut chain = net.chain();
    let lottery = chain.lottery().clone();
    let slots = 30 * 20_000;
    let of_rig = |(rig, &share)| wins(&lottery, rig, Hashrate::from_share(share), slots);
    let mut tickets: Vec<_> = SHARES.iter().enumerate().flat_map(of_rig).collect();
    tickets.sort();

    // Winners of one slot do not see each other's blocks, so they race and fork choice decides.
    let owners: Vec<_> = (0..SHARES.len()).map(producer).collect();
    for winners in tickets.chunk_by(|a, b| a.slot == b.slot) {
        let parent = chain.tip_header();
        for &ticket in winners {
            let owner = &owners[ticket.rig.0 as usize];
            net.feed(&mut chain, [&lottery.mine(&parent, ticket, owner.key(), owner)]);
        }
    }

    let height = chain.tip().height.0 as usize;
    assert!(deviations(tickets.len(), slots as usize, 1.0 / 30.0) < 4.0, "{} tickets won", tickets.len());
    println!("{} tickets won in {slots} slots, {height} blocks on the best chain", tickets.len());
    for (owner, share) in owners.iter().zip(SHARES) {
        let blocks = chain.tally().iter().find(|member| member.key == owner.key()).unwrap().weight.0 as usize;
        let distance = deviations(blocks, height, share);
        println!("share {share}: {blocks} blocks, {distance:.2} deviations");
        assert!(distance < 4.0);
    }
}

#[test]
fn a_throttle_passes_over_tickets_and_cannot_raise_the_ceiling() {
    let lottery = Lottery::new(&Setup::default().genesis());
    let at = |share| wins(&lottery, 0, Hashrate::from_share(share), 30_000);
    let (half, full) = (at(0.5), at(1.0));

    assert!(half.iter().all(|ticket| full.contains(ticket)));
    assert!(deviations(half.len(), full.len(), 0.5) < 4.0);
    assert_eq!(at(50.0), full);
    assert_eq!(at(0.0), []);
}

#[test]
fn a_small_rig_and_a_large_one_win_a_tie_equally_often() {
    let lottery = Lottery::new(&Setup::default().genesis());
    let small = wins(&lottery, 0, Hashrate::from_share(0.1), 3_000_000);
    let ties = small.iter().map(|&small| (small, Ticket { rig: RigId(1), ..small }));
    let ties: Vec<_> = ties.filter(|&(_, large)| lottery.wins(large, Hashrate::MAX)).collect();

    let won =
        ties.iter().filter(|&&(small, large)| lottery.tie_break(small) > lottery.tie_break(large)).count();

    assert!(ties.len() > 200 && deviations(won, ties.len(), 0.5) < 4.0, "{won} of {}", ties.len());
}
