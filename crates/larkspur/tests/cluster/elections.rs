//! Who is elected: by hashrate, by the chain that wins, and only if they answer.

use std::collections::{BTreeMap, BTreeSet};

use api::{BlockSummary, Committee, ErrorCode, PageQuery};
use bitcoin::ScriptBuf;
use chain::SAVED_DEPTH;
use lab::cluster::NodeId;
use lab::scenario::FederationSize;
use primitives::{Epoch, Height, Key, Weight};
use vault::{Member, SignerSet, Vault};

use crate::stage::{COIN, Play, Stage, pools};

/// The address that the witness's present chain elects for `epoch`, counted here from its blocks.
async fn would_elect(stage: &Stage, epoch: Epoch) -> Vault {
    let genesis = stage.cluster().genesis();
    let (params, closing) = (&genesis.params, genesis.params.closing_height(epoch));
    let blocks = blocks(stage, closing.minus(params.epoch_blocks).next(), params.epoch_blocks).await;
    let mut members: Vec<_> =
        tally(&blocks).into_iter().map(|(key, won)| Member { key, weight: Weight(won) }).collect();
    members.sort_by_key(Member::rank_order);
    members.truncate(params.committee_size);
    let deadline = blocks.last().unwrap().basalt_height.plus(params.emergency_delay_blocks);
    Vault::new(SignerSet::new(epoch, genesis.federation.clone(), members, deadline).unwrap())
}

async fn blocks(stage: &Stage, from: Height, count: u64) -> Vec<BlockSummary> {
    let page = PageQuery { from: Some(from.0), limit: Some(count as usize) };
    let blocks = stage.ask(async || stage.witness().blocks(page).await).await.items;
    assert_eq!(blocks.len() as u64, count);
    blocks
}

fn tally(blocks: &[BlockSummary]) -> BTreeMap<Key, u32> {
    let mut tally = BTreeMap::new();
    blocks.iter().for_each(|block| *tally.entry(block.producer).or_default() += 1);
    tally
}

/// Every address that any running node shows, by any route.
async fn shown(stage: &Stage) -> BTreeSet<ScriptBuf> {
    let mut scripts = BTreeSet::new();
    for api in stage.running().into_iter().map(|node| stage.api(node)) {
        scripts.extend(stage.ask(async || api.committees().await).await.into_iter().map(|it| it.script));
        scripts.extend(stage.ask(async || api.vault().await).await.addresses.into_iter().map(|it| it.script));
    }
    scripts
}

fn members_of(committee: &Committee) -> Vec<Member> {
    committee.members.iter().map(|member| Member { key: member.key, weight: member.weight }).collect()
}

/// Two keys vie for the twentieth seat. `loser` has it on the first branch, and `winner` on the one that replaces it.
async fn reorg_across_boundary(stage: &Stage, epoch: Epoch, depth: u64, past_boundary: u64) -> ScriptBuf {
    let (regulars, rivals) = (stage.keys_of(0), stage.keys_of(1));
    let (loser, winner) = (rivals[0], rivals[1]);
    let tip = stage.cluster().genesis().params.closing_height(epoch).plus(past_boundary);
    let fork = tip.minus(depth);
    stage.mine_to(fork, &regulars).await;
    let parent = stage.header(fork).await;
    let branch = |first, length| [first].into_iter().chain(regulars.clone()).take(length as usize);

    stage.publish(NodeId::Producer(0), &stage.forge(parent, branch(loser, depth)).await).await;
    let deep = tip.minus(SAVED_DEPTH - 1);
    stage.until_all("all that can be sealed is", |status| status.sealed.height == deep).await;
    let losing = would_elect(stage, epoch).await;
    assert!(losing.signers().seat_of(&loser).is_some());
    assert!(!shown(stage).await.contains(losing.script_pubkey()));

    stage.publish(NodeId::Producer(1), &stage.forge(parent, branch(winner, depth + 1)).await).await;
    stage.mine_to(tip.plus(SAVED_DEPTH), &regulars).await;
    let winning = would_elect(stage, epoch).await;
    assert!(winning.signers().seat_of(&winner).is_some() && winning.signers().seat_of(&loser).is_none());
    stage.until_all("the winners take office", |status| status.office == epoch).await;
    for node in stage.running() {
        let reported = stage.ask(async || stage.api(node).committees().await).await.pop().unwrap();
        assert_eq!(members_of(&reported), winning.signers().members(), "{node}");
        assert_eq!(reported.script, *winning.script_pubkey(), "{node}");
    }
    stage.hand_over(epoch).await;
    losing.script_pubkey().into()
}

#[tokio::test(flavor = "multi_thread")]
async fn after_reorgs_across_a_boundary_all_name_one_committee_and_none_ever_showed_the_losing_address() {
    let pools = vec![vec![1.0 / 19.0; 19], vec![0.0; 2]];
    let mut stage =
        Stage::open(Play { pools, coins: vec![COIN], epoch_blocks: 400, ..Play::default() }).await;
    stage.stop_mining().await;

    let mut losing = BTreeSet::new();
    // The first is the closest call there is: the election's last block is at depth 11.
    for (epoch, (depth, past_boundary)) in (1..).map(Epoch).zip([(11, 10), (11, 0), (6, 3), (1, 0)]) {
        losing.insert(reorg_across_boundary(&stage, epoch, depth, past_boundary).await);
    }

    assert!(shown(&stage).await.is_disjoint(&losing));
    stage.set_hashrates(&[(0, 1.0)]).await;
    stage.pays(10).await;
    stage.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_refuses_a_much_longer_branch_that_begins_below_the_seal() {
    let mut stage = Stage::open(Play::default()).await;
    stage.pays(10).await;
    stage.stop_mining().await;
    let tip = stage.status().await.tip;
    let sealed = tip.height.minus(SAVED_DEPTH - 1);
    stage.until_all("depth 12 is sealed", |status| status.sealed.height == sealed).await;
    let usurper = [stage.keys_of(1)[9]; 40];

    let below = stage.forge(stage.header(sealed.minus(1)).await, usurper).await;
    for node in stage.running() {
        let refusal = async |block| stage.api(node).submit_block(block).await.unwrap_err().code();
        assert_eq!(refusal(&below[0]).await, Some(ErrorCode::InvalidBlock), "{node}");
        for block in &below[1..] {
            assert!(matches!(refusal(block).await, Some(ErrorCode::InvalidBlock | ErrorCode::BlockTooEarly)));
        }
        assert_eq!(stage.api(node).status().await.unwrap().tip, tip, "{node}");
    }

    // The same branch one block higher is adopted, so it was the seal that stood in the way.
    let above = stage.forge(stage.header(sealed).await, usurper).await;
    stage.publish(NodeId::Producer(0), &above).await;
    stage.set_hashrates(&[(0, 1.0)]).await;
    stage.pays(10).await;
    stage.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_elected_committee_that_never_answers_does_not_take_office_and_the_old_one_goes_on_paying() {
    let shares = vec![vec![0.05; 20], vec![0.0; 10], vec![0.0; 10]];
    let mut stage =
        Stage::open(Play { pools: shares, epoch_blocks: Play::SHORT_EPOCH, ..Play::default() }).await;
    stage.kill(pools([1]));
    stage.hang(pools([2]));

    let silent = stage.elect(&[stage.keys_of(1), stage.keys_of(2)].concat(), 0).await;
    let address = would_elect(&stage, silent).await;
    let sitting = stage.committees().await;
    for _ in 0..3 {
        let payout = stage.pays(10).await;
        assert_eq!(payout.tx.output[0].script_pubkey, sitting[0].script);
    }
    stage
        .until_all("the election is sealed", |status| status.sealed.height.0 > Play::SHORT_EPOCH.into())
        .await;
    assert_eq!(shown(&stage).await, BTreeSet::from([sitting[0].script.clone()]));

    let next = stage.elect(&stage.keys_of(0), 0).await;
    stage.hand_over(next).await;
    stage.pays(10).await;
    let epochs: Vec<_> = stage.committees().await.iter().map(|committee| committee.epoch).collect();
    assert_eq!(epochs, [Epoch::ZERO, next]);
    assert!(!shown(&stage).await.contains(address.script_pubkey()));
    stage.close().await;
}

/// Five standard deviations: a fair lottery fails this about once in 100,000 runs.
#[tokio::test(flavor = "multi_thread")]
async fn each_keys_share_of_blocks_is_within_five_standard_deviations_of_its_hashrate() {
    const BLOCKS: u64 = 600;
    let shares = [[0.45, 0.05], [0.25, 0.10], [0.15, 0.0]];
    let federation = FederationSize { n: 4, m: 3 };
    let stage =
        Stage::open(Play { pools: shares.map(Vec::from).into(), federation, ..Play::default() }).await;

    let first = stage.status().await.tip.height.next();
    for end in (100..=BLOCKS).step_by(100) {
        stage.until_status("the sample is sealed", |status| status.sealed.height >= first.plus(end)).await;
    }

    let won = tally(&blocks(&stage, first, BLOCKS).await);
    for (key, share) in (0..shares.len()).flat_map(|pool| stage.keys_of(pool)).zip(shares.concat()) {
        let (won, expected) = (won.get(&key).copied().unwrap_or(0), BLOCKS as f64 * share);
        let bound = 5.0 * (expected * (1.0 - share)).sqrt();
        println!("a share of {share} won {won} blocks, for {expected:.0} ± {bound:.0}");
        assert!((f64::from(won) - expected).abs() <= bound);
    }
    stage.close().await;
}
