//! A fork does not freeze the funds, even if it orphans a block that devices have voted for or paid from.

use chain::testing::Kept;
use chain::testing::{device, producer};
use chain::{Block, Body, Hashrate, Header, Request, RequestStatus};
use primitives::{BlockId, Height, Millis, Sats, SecretKey, Slot};
use replica::{Needs, Read};
use sim::{Cluster, FederationSize, HostId, LinkConditions, Operators, Topology, Trial};
use store::MemoryStore;

use crate::loss::{Loss, let_them_try};
use crate::lost_disks::{is_saved_at, quiet_network};
use crate::{await_answer, busy_network, chain, run_until, seconds};

const LOCKED: HostId = HostId(0);
const WIPED: HostId = HostId(1);
const DYING: HostId = HostId(2);
const PRODUCER: HostId = HostId(3);

/// Empty blocks by the spare rig on `parent`, up to `lead` above the tip of `host`.
pub(crate) fn heavier_branch(cluster: &Cluster, host: HostId, mut parent: Header, lead: u64) -> Vec<Block> {
    let (chain, (rig, owner)) = (chain(cluster, host), cluster.topology().spare_rig());
    let (genesis, lottery) = (chain.genesis(), chain.lottery());
    let length = chain.tip().height.plus(lead).since(parent.height);
    let mine = |_| {
        let ticket = lottery.next_win(rig, Hashrate::MAX, parent.slot.next()..=Slot::MAX).unwrap();
        let block = lottery.mine(&parent, ticket, genesis.advertised[0], &owner);
        parent = block.header;
        block
    };
    (0..length).map(mine).collect()
}

pub(crate) fn show(cluster: &mut Cluster, host: HostId, blocks: &[Block]) {
    cluster.call(host, |replica, now| {
        blocks.iter().for_each(|block| replica.submit_block(block.clone(), now).unwrap())
    });
}

/// The miner of `block` signs four more with its ticket, builds a heavier branch on each, and shows them to every host.
///
/// So few twins evict no block that was deep. The block's survival therefore does not show that it is held, and we ask the chain.
fn crowd_out(cluster: &mut Cluster, block: BlockId) {
    show_twins(cluster, block, &[5; 4]);
    let chain = chain(cluster, LOCKED);
    assert!(chain.knows(block) && chain.holds(block), "the block is not held");
}

/// It signs a dozen, and each branch is heavier than the one before, so that each twin is 12 deep in its turn. Even the deep
/// part of each reaches higher than the honest chain.
fn outgrow(cluster: &mut Cluster, block: BlockId) {
    show_twins(cluster, block, &Vec::from_iter(20..32));
}

fn show_twins(cluster: &mut Cluster, block: BlockId, leads: &[u64]) {
    let blocks = twins(cluster, LOCKED, block, leads);
    for host in cluster.hosts() {
        show(cluster, host, &blocks);
    }
}

/// Twins of a block that `host` holds, each with a branch that ends one of the `leads` above its tip.
fn twins(cluster: &Cluster, host: HostId, block: BlockId, leads: &[u64]) -> Vec<Block> {
    let chain = chain(cluster, host);
    let header = chain.header(block).unwrap();
    let (parent, owner) = (chain.header(header.parent_id()).unwrap(), producer(header.rig.0 as usize));
    let mut blocks = Vec::new();
    for (number, &lead) in (0..).zip(leads) {
        let key = SecretKey::from_seed(&[number]);
        let requests = vec![Request::advertise(chain.network(), &key, 0, None)];
        let body = Body { requests, ..Body::default() };
        let twin = parent.child(header.ticket(), key.key(), parent.basalt_height, &body);
        blocks.push(Block::sign(chain.network(), twin, body, &owner));
        blocks.extend(heavier_branch(cluster, host, twin, lead));
    }
    blocks
}

/// A network in which one of the three devices that a seal needs has died, just after another locked on the block returned.
fn with_a_seal_undecided() -> (Trial, BlockId) {
    let federation = FederationSize { devices: 3, threshold: 3, emergency_threshold: 2 };
    let topology = Topology { federation, emergency_delay_blocks: 10, ..Topology::default() };
    let mut trial = busy_network(topology);
    let lock = |cluster: &Cluster, host| cluster.replica(host).unwrap().signers().lock();
    run_until(&mut trial.cluster, |cluster| {
        let is_level = |host| chain(cluster, host).sealed() == chain(cluster, LOCKED).sealed();
        lock(cluster, LOCKED).is_some()
            && lock(cluster, DYING).is_none()
            && is_level(DYING)
            && is_level(PRODUCER)
    });
    let block = lock(&trial.cluster, LOCKED).unwrap();
    trial.cluster.crash(DYING);
    (trial, block)
}

#[track_caller]
fn assert_that_payments_go_on_from(block: BlockId, mut trial: Trial) {
    let paid =
        |trial: &Trial| trial.cluster.replica(PRODUCER).unwrap().custody().basalt().baton().unwrap().paid;
    trial.work_for(seconds(30)).unwrap();
    let halfway = paid(&trial);
    trial.work_for(seconds(30)).unwrap();

    assert!(paid(&trial) > halfway, "payments have stopped");
    let chain = chain(&trial.cluster, PRODUCER);
    assert!(
        chain.on_best_chain(block).found() && chain.sealed().height > block.height,
        "its fork is not final"
    );
}

#[test]
fn in_the_middle_of_a_seal_a_node_vouches_for_its_best_chain() {
    let (Trial { mut cluster, .. }, _) = with_a_seal_undecided();
    let height = cluster.ledger().height() + 1;
    cluster.hosts().for_each(|host| cluster.hold_server_at(host, Some(height)));
    let vouches = |cluster: &mut Cluster, host| {
        await_answer(cluster, host, Read::of(Needs::LARKSPUR.despite_an_open_seal(), |_, _| ())).is_ok()
    };

    // The leases have ended by the second time.
    for _ in 0..2 {
        for host in [LOCKED, PRODUCER] {
            assert!(vouches(&mut cluster, host), "{host} cannot tell that a request is open");
            assert!(await_answer(&mut cluster, host, Read::of(Needs::LARKSPUR, |_, _| ())).is_err());
        }
        cluster.run_for(seconds(10));
    }
}

#[test]
fn producers_return_to_the_block_that_a_surviving_device_is_locked_on() {
    let (mut trial, block) = with_a_seal_undecided();
    let ours = chain(&trial.cluster, PRODUCER);
    let fork = heavier_branch(&trial.cluster, PRODUCER, ours.header(ours.sealed()).unwrap(), 5);
    show(&mut trial.cluster, PRODUCER, &fork);
    run_until(&mut trial.cluster, |cluster| !chain(cluster, LOCKED).on_best_chain(block).found());

    assert_that_payments_go_on_from(block, trial);
}

/// A payout waits for no disk, so it can outlast its seal. Here every lock is lost too, and only Basalt names the block.
#[test]
fn overridden_devices_seal_no_rival_of_a_mined_payout_whose_seal_no_disk_holds() {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIFTEEN, ..Topology::default() });
    let Trial { cluster, users, .. } = &mut trial;
    let id = users.withdraw(cluster, LOCKED, 0, Sats(50_000)).unwrap().id();
    let recorded_in = |cluster: &Cluster, host| match chain(cluster, host).request_status(id) {
        Some(RequestStatus::Recorded { block, .. }) => Some(block),
        _ => None,
    };
    run_until(cluster, |it| it.hosts().all(|host| recorded_in(it, host).is_some()));
    cluster.hosts().for_each(|host| cluster.call(host, |it, _| it.sync().unwrap()).unwrap());
    let disks = Vec::from_iter(cluster.hosts().map(|host| (host, cluster.backup(host))));
    let paid_from = |cluster: &Cluster| {
        cluster.replica(LOCKED).unwrap().custody().basalt().baton().map(|it| it.relies_on)
    };
    let block = recorded_in(cluster, LOCKED).unwrap();
    run_until(cluster, |it| paid_from(it).unwrap().height >= block.height);
    let relied_on = paid_from(cluster).unwrap();
    let blocks =
        (block.height.0..=relied_on.height.0).map(|it| chain(cluster, LOCKED).block_at(Height(it)).kept());
    let blocks = Vec::from_iter(blocks.map(Option::unwrap));

    disks.iter().for_each(|(host, disk)| Loss::Machine.strike(cluster, *host, disk));
    cluster.hosts().for_each(|host| cluster.start(host));
    assert!(!cluster.hosts().any(|host| is_saved_at(cluster, host, id)));
    cluster.hosts().for_each(|host| show(cluster, host, &blocks));
    show_twins(cluster, block, &[30]);
    let newest = cluster.hosts().map(|host| chain(cluster, host).last_seal_number()).max().unwrap();
    cluster.devices().for_each(|host| _ = cluster.call(host, |it, _| it.operator().vouch_for(newest)));
    run_until(cluster, |it| chain(it, LOCKED).sealed().height >= relied_on.height);

    assert!(chain(cluster, LOCKED).on_best_chain(relied_on).found(), "a rival of the paid block is final");
    trial.work_for(seconds(5)).unwrap();
    trial.finish().unwrap();
}

#[test]
fn a_miner_cannot_make_a_device_drop_the_block_that_it_is_locked_on() {
    let (mut trial, block) = with_a_seal_undecided();
    crowd_out(&mut trial.cluster, block);

    assert_that_payments_go_on_from(block, trial);
}

#[test]
fn a_device_that_has_just_restarted_keeps_its_locked_block_among_twins_that_are_deep_in_turn() {
    let (mut trial, block) = with_a_seal_undecided();
    trial.cluster.crash(LOCKED);
    trial.cluster.start(LOCKED);
    outgrow(&mut trial.cluster, block);
    assert!(chain(&trial.cluster, LOCKED).knows(block));

    assert_that_payments_go_on_from(block, trial);
}

#[test]
fn a_miner_cannot_make_signers_drop_the_block_that_an_emergency_payout_relies_on() {
    expect_an_emergency_payout_to_outlast(crowd_out);
}

#[test]
fn signers_keep_an_emergency_payouts_block_among_twins_that_are_deep_in_turn() {
    expect_an_emergency_payout_to_outlast(outgrow);
}

fn expect_an_emergency_payout_to_outlast(attack: fn(&mut Cluster, BlockId)) {
    let federation = FederationSize { devices: 3, threshold: 3, emergency_threshold: 2 };
    let mut trial = busy_network(Topology { federation, emergency_delay_blocks: 10, ..Topology::default() });
    trial.cluster.crash(DYING);
    let pending = |cluster: &Cluster| {
        let custody = cluster.replica(LOCKED).unwrap().custody();
        let (mined, next) = (custody.basalt().baton()?, custody.payouts().pending_baton()?);
        (mined.by_emergency && next.relies_on.height > mined.relies_on.height).then_some(next.relies_on)
    };
    let limit = trial.cluster.now() + seconds(60);
    while pending(&trial.cluster).is_none() && trial.cluster.now() < limit {
        trial.work_for(Millis(1)).unwrap();
    }
    let block = pending(&trial.cluster).unwrap();

    attack(&mut trial.cluster, block);
    // If Basalt's next block were slow, the signers would rightly replace the payout with one from the miner's fork.
    trial.cluster.mine_mempool();
    run_until(&mut trial.cluster, |cluster| {
        cluster.replica(LOCKED).unwrap().custody().finality().preferred() == Some(block)
    });

    assert_that_payments_go_on_from(block, trial);
}

/// Two rounds of one seal are cut short, with a fork between them, and the only device that saw the second polka dies for good.
/// Two others come back. `None` if two devices lock in one millisecond, so that no crash can come between them.
fn with_a_dead_devices_polka(seed: u64) -> Option<Trial> {
    let topology = Topology { epoch_blocks: 10_000, emergency_delay_blocks: 60, ..Topology::default() };
    let mut trial = Trial::new(topology, seed);
    trial.takes_deposits = false;
    trial.work_for(seconds(10)).unwrap();
    trial.finish().unwrap();
    let cluster = &mut trial.cluster;
    cluster.hosts().for_each(|host| cluster.connect_to_all(host));
    cluster.run_for(seconds(2));
    let lock = |cluster: &Cluster, host| cluster.replica(host)?.signers().lock();
    let (devices, loner) = (Vec::from_iter(cluster.devices()), cluster.producers().last().unwrap());
    let locked = |cluster: &Cluster| -> Vec<_> {
        let is_open = |block: BlockId| block.height > chain(cluster, loner).sealed().height;
        cluster.devices().filter(|&host| lock(cluster, host).is_some_and(is_open)).collect()
    };
    // The power fails as the first device locks.
    let cut_round_short = |cluster: &mut Cluster| {
        run_until(cluster, |cluster| !locked(cluster).is_empty());
        let &[first] = &locked(cluster)[..] else { return None };
        devices.iter().filter(|&&host| host != first).for_each(|&host| cluster.crash(host));
        Some((first, lock(cluster, first)?))
    };

    cluster.set_conditions(LinkConditions { delay: Millis(40), ..LinkConditions::FAIR });
    devices.iter().for_each(|&host| cluster.pause(host));
    cluster.cut_off(&[loner], true);
    cluster.steer(loner, Some(Hashrate::NETWORK), None);
    cluster.run_for(seconds(8));
    devices.iter().for_each(|&host| cluster.resume(host));
    run_until(cluster, |cluster| locked(cluster).is_empty());
    let (survivor, first_block) = cut_round_short(cluster)?;
    cluster.crash(survivor);

    let members: Vec<_> = cluster.producers().filter(|&host| host != loner).collect();
    members.iter().for_each(|&host| cluster.steer(host, Some(Hashrate::from_share(0.1)), None));
    cluster.run_for(seconds(15));
    cluster.heal();
    run_until(cluster, |cluster| {
        members.iter().all(|&host| !chain(cluster, host).on_best_chain(first_block).found())
    });
    devices.iter().filter(|&&host| host != survivor).for_each(|&host| cluster.start(host));
    let (dead, _) = cut_round_short(cluster)?;
    cluster.run_for(seconds(5));
    cluster.crash(dead);

    let second_survivor = devices.iter().copied().find(|host| ![survivor, dead].contains(host)).unwrap();
    [survivor, second_survivor].into_iter().for_each(|host| cluster.start(host));
    let deadline = chain(cluster, survivor).office().signers.deadline().0;
    while cluster.ledger().height() < deadline {
        cluster.run_for(seconds(1));
    }
    Some(trial)
}

#[test]
fn the_polka_of_a_dead_device_does_not_keep_the_survivors_from_paying() {
    let mut trial = (0..20).find_map(with_a_dead_devices_polka).unwrap();
    let producer = trial.cluster.producers().last().unwrap();
    trial.users.withdraw(&mut trial.cluster, producer, 0, Sats(50_000)).unwrap();
    trial.finish().unwrap();
}

/// One device is away, with the only polka for a block. The other two pay from a rival fork, and Basalt settles it. A deep reorg then
/// undoes those payouts, which are under the market from then on, and one of the two machines is replaced.
fn with_a_settlement_undone_that_rivals_a_polka(epoch_blocks: u64) -> Trial {
    let mut trial = with_a_settlement_that_rivals_a_polka(epoch_blocks, true);
    Loss::Machine.strike(&mut trial.cluster, WIPED, &MemoryStore::default());
    trial.cluster.start(WIPED);
    trial
}

/// The same with no lost disk, and with the reorg only if it `is_undone`.
fn with_a_settlement_that_rivals_a_polka(epoch_blocks: u64, is_undone: bool) -> Trial {
    let federation = FederationSize { devices: 3, threshold: 3, emergency_threshold: 2 };
    let mut trial = busy_network(Topology {
        federation,
        epoch_blocks,
        emergency_delay_blocks: 30,
        ..Topology::default()
    });
    trial.takes_deposits = false;
    let cluster = &mut trial.cluster;
    let lock = |cluster: &Cluster, host| cluster.replica(host).unwrap().signers().lock();
    run_until(cluster, |cluster| {
        let is_level =
            cluster.hosts().all(|it| chain(cluster, it).sealed() == chain(cluster, LOCKED).sealed());
        is_level && cluster.devices().all(|host| lock(cluster, host).is_some() == (host == LOCKED))
    });
    let (block, fork) = (lock(cluster, LOCKED).unwrap(), cluster.ledger().height());
    cluster.call(LOCKED, |it, _| it.sync().unwrap());
    cluster.crash(LOCKED);
    let ours = chain(cluster, PRODUCER);
    let rival = heavier_branch(cluster, PRODUCER, ours.header(ours.sealed()).unwrap(), 5);
    for host in cluster.hosts().filter(|&host| host != LOCKED) {
        cluster.call(host, |it, _| it.sync().unwrap());
        cluster.crash(host);
        cluster.start(host);
        show(cluster, host, &rival);
    }
    trial.work_for(seconds(60)).unwrap();

    let cluster = &mut trial.cluster;
    assert!(
        chain(cluster, DYING).sealed().height > block.height
            && !chain(cluster, DYING).on_best_chain(block).found()
    );
    if is_undone {
        cluster.set_market_rate(5);
        cluster.reorg_basalt(cluster.ledger().height() - fork);
    }
    trial.operators = Some(Operators::default());
    trial
}

#[track_caller]
fn assert_that_payments_resume(mut trial: Trial) {
    let paid = |trial: &Trial| trial.cluster.replica(DYING).unwrap().custody().basalt().baton().unwrap().paid;
    trial.work_for(seconds(15)).unwrap();
    let before = paid(&trial);
    trial.work_for(seconds(45)).unwrap();
    assert!(paid(&trial) > before, "payments have stopped");
}

#[test]
fn a_wiped_device_follows_an_undone_settlement_while_the_rival_polka_is_away() {
    assert_that_payments_resume(with_a_settlement_undone_that_rivals_a_polka(10_000));
}

/// Only one device has settled, so the other two need their Basalt servers' stale blocks.
#[test]
fn payments_resume_although_a_device_returns_with_a_polka_that_rivals_an_undone_settlement() {
    let mut trial = with_a_settlement_undone_that_rivals_a_polka(10_000);
    trial.cluster.start(LOCKED);
    assert_that_payments_resume(trial);
}

/// The device that returns is needed, and is locked on a block that can never be sealed.
#[test]
fn a_device_that_is_locked_on_the_rival_of_a_settled_block_pays_again() {
    for is_undone in [false, true] {
        let mut trial = with_a_settlement_that_rivals_a_polka(10_000, is_undone);
        trial.cluster.crash(WIPED);
        trial.cluster.start(LOCKED);
        assert_that_payments_resume(trial);
    }
}

fn drop_stale_blocks(cluster: &mut Cluster) {
    cluster.hosts().for_each(|host| cluster.drop_stale_blocks(host));
}

/// Both other devices have settled, and their word is not enough.
#[test]
fn a_device_settles_an_undone_block_only_once_its_server_has_the_stale_blocks() {
    let mut trial = with_a_settlement_that_rivals_a_polka(10_000, true);
    let cluster = &mut trial.cluster;
    // No new payout can settle anything.
    cluster.refuse_to_sign(WIPED);
    cluster.refuse_to_sign(DYING);
    drop_stale_blocks(cluster);
    cluster.start(LOCKED);
    cluster.run_for(seconds(15));
    let settled = chain(cluster, DYING).sealed();
    assert_eq!(chain(cluster, WIPED).sealed(), settled);
    assert!(chain(cluster, LOCKED).sealed().height < settled.height, "the devices' word was enough");

    cluster.restore_stale_blocks();
    run_until(cluster, |cluster| chain(cluster, LOCKED).sealed() == settled);
}

/// Three of four devices are down until after the deadline. The fourth has a payout for a fork that was once 12 deep, and lies about it.
#[test]
fn a_device_cannot_make_a_fork_final_with_a_payout_that_it_kept_back() {
    let federation = FederationSize { devices: 4, threshold: 3, emergency_threshold: 2 };
    let mut trial = busy_network(Topology { federation, emergency_delay_blocks: 10, ..Topology::default() });
    let cluster = &mut trial.cluster;
    let (liar, victim) = (HostId(0), cluster.producers().next().unwrap());
    cluster.devices().skip(1).for_each(|host| cluster.crash(host));
    let deadline = chain(cluster, victim).office().signers.deadline();
    run_until(cluster, |cluster| cluster.ledger().height() > deadline.0 + 1);

    let ours = chain(cluster, victim);
    let (sealed, home) =
        (ours.sealed(), cluster.replica(victim).unwrap().custody().addresses().home().unwrap());
    let fork = heavier_branch(cluster, victim, ours.header(sealed).unwrap(), 0);
    let secrets = Vec::from_iter((0..4).map(device).chain((0..20).map(producer)));
    let payout = custody::testing::withheld_payout(fork[0].id(), home, &secrets);
    show(cluster, victim, &fork);
    cluster.claim_final(liar, fork[0].id());
    for _ in 0..3 {
        cluster.run_for(seconds(2));
        cluster.show_settlement(victim, payout.clone());
    }
    cluster.run_for(seconds(1));

    assert!(chain(cluster, victim).on_best_chain(fork[0].id()).found(), "the payout was not taken as signed");
    assert_eq!(chain(cluster, victim).sealed(), sealed, "a block that Basalt never settled is final");
}

/// A payout for a higher, rival block was signed and never mined. The wiped device is shown it before it can check the true one.
#[test]
fn a_settlement_that_was_buried_wins_against_a_higher_one_that_was_only_signed() {
    let mut trial = with_a_settlement_undone_that_rivals_a_polka(10_000);
    let cluster = &mut trial.cluster;
    drop_stale_blocks(cluster);
    cluster.crash(DYING);
    let settled = chain(cluster, PRODUCER).sealed();
    run_until(cluster, |cluster| chain(cluster, WIPED).on_best_chain(settled).found());
    cluster.run_for(seconds(5));

    let (honest, ours) = (cluster.replica(PRODUCER).unwrap().custody(), chain(cluster, WIPED));
    let rival = heavier_branch(cluster, WIPED, ours.header(ours.sealed()).unwrap(), 0);
    let block = rival[rival.len() - 5].id();
    let secrets = Vec::from_iter((0..3).map(device).chain((0..20).map(producer)));
    let buried = honest.finality().undone_settlement(chain(cluster, PRODUCER)).unwrap();
    let only_signed =
        custody::testing::relying_on(&buried, block, honest.addresses().home().unwrap(), &secrets);
    cluster.run_for(seconds(5));
    show(cluster, WIPED, &rival);
    cluster.show_settlement(WIPED, only_signed);
    cluster.run_for(seconds(10));
    assert!(block.height > settled.height && chain(cluster, WIPED).on_best_chain(block).found());

    cluster.restore_stale_blocks();
    cluster.start(DYING);
    assert_that_payments_resume(trial);
}

#[test]
fn a_wiped_device_takes_its_own_mark_as_proof_of_the_settlement() {
    let mut trial = with_a_settlement_that_rivals_a_polka(10_000, true);
    drop_stale_blocks(&mut trial.cluster);
    Loss::Disk.strike(&mut trial.cluster, WIPED, &MemoryStore::default());
    [WIPED, LOCKED].into_iter().for_each(|host| trial.cluster.start(host));
    assert_that_payments_resume(trial);
}

/// Peers do not pass on the blocks that buried the payout.
#[test]
#[should_panic(expected = "payments have stopped")]
fn payments_resume_although_no_stale_blocks_bear_out_the_settlement() {
    let mut trial = with_a_settlement_undone_that_rivals_a_polka(10_000);
    drop_stale_blocks(&mut trial.cluster);
    trial.cluster.start(LOCKED);
    assert_that_payments_resume(trial);
}

/// The one device that has settled looks the same as a liar with a payout that was never mined.
#[test]
fn without_stale_blocks_payments_resume_once_the_locked_devices_discard_their_records() {
    let mut trial = with_a_settlement_undone_that_rivals_a_polka(10_000);
    drop_stale_blocks(&mut trial.cluster);
    trial.cluster.start(LOCKED);
    trial.work_for(seconds(30)).unwrap();

    let cluster = &mut trial.cluster;
    for host in [LOCKED, WIPED] {
        let finality = cluster.replica(host).unwrap().custody().finality();
        assert!(finality.may_have_missed_a_settlement(chain(cluster, host)));
        cluster.call(host, |it, _| {
            it.operator().discard_record();
            it.sync().unwrap();
        });
        cluster.crash(host);
    }
    for host in [LOCKED, WIPED] {
        cluster.start(host);
        cluster.call(host, |it, _| it.operator().vouch_for(primitives::SealNumber::ZERO));
    }

    assert_that_payments_resume(trial);
}

/// The oldest unpaid withdrawal is in a block that only one of the two devices has settled. They must still agree on whether the baton stays.
#[test]
fn payments_resume_although_the_reorg_also_undid_a_handover() {
    assert_that_payments_resume(with_a_settlement_undone_that_rivals_a_polka(
        Topology::default().epoch_blocks,
    ));
}

/// One of four devices is down. A liar completes a polka with a prevote that it shows nobody, so no honest device can propose that statement again.
///
/// Returns the block, the liar and the device that is down.
fn with_a_polka_that_only_a_liar_has() -> (Trial, BlockId, [HostId; 2]) {
    let mut trial = busy_network(Topology { epoch_blocks: 10_000, ..Topology::default() });
    let cluster = &mut trial.cluster;
    let lock = |cluster: &Cluster, host| cluster.replica(host).unwrap().signers().lock();
    cluster.producers().for_each(|host| cluster.steer(host, Some(Hashrate::ZERO), None));
    cluster.run_for(seconds(3));
    let order = chain(cluster, HostId(0)).proposer_order();
    let [leader, other, down, liar] = <[u8; 4]>::try_from(order).unwrap().map(HostId);
    cluster.reboot(down);
    cluster.spoil_locks(liar);
    cluster.producers().for_each(|host| cluster.steer(host, Some(Hashrate::from_share(0.25)), None));
    run_until(cluster, |cluster| lock(cluster, liar).is_some());
    assert_eq!([leader, other].map(|host| lock(cluster, host)), [None; 2]);
    let block = lock(cluster, liar).unwrap();
    (trial, block, [liar, down])
}

/// Of four devices, a cold one needs all the others as witnesses. Its operator stands in for the liar, whose lock it has heard by then.
fn vouch_for(cluster: &mut Cluster, device: HostId) {
    let_them_try(cluster, &[device]);
    cluster.call(device, |it, _| it.operator().vouch_for(primitives::SealNumber::ZERO));
}

fn expect_a_seal_once_it_starts(cluster: &mut Cluster, device: HostId, above: BlockId) {
    cluster.start(device);
    vouch_for(cluster, device);
    run_until(cluster, |it| {
        chain(it, device).last_seal().is_some_and(|seal| seal.block().height > above.height)
    });
}

#[test]
fn a_lock_without_its_attestations_does_not_bind_a_device_that_restarts() {
    let (mut trial, block, [_, down]) = with_a_polka_that_only_a_liar_has();
    expect_a_seal_once_it_starts(&mut trial.cluster, down, block);
}

/// The device cannot tell which attestations the lock needs.
#[test]
fn a_lock_whose_block_a_liar_keeps_back_after_a_reorg_does_not_bind_a_device_that_restarts() {
    let (mut trial, block, [liar, down]) = with_a_polka_that_only_a_liar_has();
    let cluster = &mut trial.cluster;
    let parent = chain(cluster, liar).header_at(block.height.minus(1)).unwrap();
    let branch = heavier_branch(cluster, liar, parent, 5);
    show(cluster, liar, &branch);
    run_until(cluster, |it| {
        it.hosts().all(|host| host == down || !chain(it, host).on_best_chain(block).found())
    });
    cluster.hold_back_seals(liar);
    cluster.swap_disk(down, &MemoryStore::default());

    expect_a_seal_once_it_starts(cluster, down, block);
}

/// The lock is sound when the device checks it. It takes on locks only later, once it has heard enough others.
#[test]
fn a_lock_whose_block_a_miner_evicts_after_the_check_does_not_bind_a_device_that_restarts() {
    let (mut trial, block, [liar, down]) = with_a_polka_that_only_a_liar_has();
    let cluster = &mut trial.cluster;
    let others = Vec::from_iter(cluster.devices().filter(|host| ![liar, down].contains(host)));
    let parent = chain(cluster, liar).header_at(block.height.minus(1)).unwrap();
    let branch = heavier_branch(cluster, liar, parent, 5);
    show(cluster, liar, &branch);
    // The other devices hold the block only for as long as its round is recent.
    cluster.hide_locks(liar);
    cluster.run_for(seconds(20));

    cluster.wait_for_paused_hosts();
    cluster.cut_off(&others, true);
    cluster.start(down);
    cluster.run_for(seconds(5));
    assert!(chain(cluster, down).knows(block) && cluster.replica(down).unwrap().signers().lock().is_none());
    let twins = twins(cluster, liar, block, &Vec::from_iter(20..32));
    cluster.pause(liar);
    cluster.run_for(seconds(1));
    for host in cluster.hosts().filter(|&host| host != liar) {
        show(cluster, host, &twins);
        assert!(!chain(cluster, host).knows(block));
    }

    cluster.heal();
    vouch_for(cluster, down);
    run_until(cluster, |it| chain(it, down).sealed().height > block.height);
}
