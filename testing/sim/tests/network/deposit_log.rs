//! Addresses and payments reach the sealed log from any node, and then no loss of disks or of Basalt makes a node deny them.

use std::ops::Range;

use bitcoin::{OutPoint, Txid};
use chain::Watch;
use deposits::status::deposits::DepositStatus;
use policy::tx::deposit::Deposit;
use policy::view::announcement::Announcement;
use primitives::{Epoch, Key, Millis, Sats};
use sim::{Cluster, FederationSize, HostId, Topology, Trial};
use store::MemoryStore;
use vault::AddressTerms;

use crate::{run_until, seconds};

const DUST: Sats = Sats(1_000);

/// Whether a node has judged the sealed sightings of an account or a transaction.
trait MayList {
    fn may_list_deposits(&self, account: Key) -> bool;
    fn may_list_outputs(&self, txid: Txid) -> bool;
}

impl MayList for replica::Replica {
    fn may_list_deposits(&self, account: Key) -> bool {
        self.custody().deposits().has_judged_account(self.chain(), account)
    }

    fn may_list_outputs(&self, txid: Txid) -> bool {
        self.custody().deposits().has_judged_transaction(self.chain(), txid)
    }
}

fn owner() -> Key {
    chain::testing::account(1).key()
}

fn started(topology: Topology) -> Cluster {
    let mut cluster = Trial::new(Topology { epoch_blocks: 2_000, ..topology }, 0).cluster;
    run_until(&mut cluster, |cluster| cluster.hosts().all(|host| passes_readyz(cluster, host)));
    cluster
}

/// Most of its followers are several strangers away from any producer.
fn ring_around(federation: FederationSize) -> Cluster {
    started(Topology { federation, followers: 16, ..Topology::default() })
}

fn passes_readyz(cluster: &Cluster, host: HostId) -> bool {
    cluster.is_ready(host)
        && cluster.replica(host).is_some_and(|it| it.has_read_deposits() && !it.signers().is_cold())
}

fn wipe(cluster: &mut Cluster, host: HostId) {
    cluster.swap_disk(host, &MemoryStore::default());
    cluster.start(host);
}

/// Has `host` watch one address for each of these fee limits.
fn give_out(cluster: &mut Cluster, host: HostId, max_fees: Range<u64>) -> Vec<Watch> {
    let (vault, owner) = (cluster.genesis().first_vault().unwrap(), owner());
    let watch = |max_fee| {
        let terms = AddressTerms::plain(owner, Sats(max_fee));
        assert_eq!(cluster.call(host, |replica, _| replica.watch_deposit_address(&vault, terms)), Some(true));
        Watch::of(Epoch::ZERO, terms)
    };
    max_fees.map(watch).collect()
}

fn covers(cluster: &Cluster, host: HostId, watches: &[Watch]) -> bool {
    watches.iter().rev().all(|watch| cluster.replica(host).unwrap().custody().deposits().is_covered(watch))
}

/// Mines so many payments to the address with no room for a fee.
fn pay(cluster: &mut Cluster, payments: usize) -> Txid {
    let output = cluster.genesis().first_vault().unwrap().deposit_address(owner(), Sats(0)).output(DUST);
    let tx = basalt::faucet::Faucet::default().pay(cluster.ledger(), &vec![output; payments], None).unwrap();
    let txid = cluster.broadcast(tx).unwrap();
    cluster.mine_mempool();
    txid
}

/// The same long ago, so that a node which hears of them must read their block again.
fn pay_unwatched(cluster: &mut Cluster, payments: usize) -> Txid {
    let txid = pay(cluster, payments);
    (0..10).for_each(|_| cluster.mine_mempool());
    cluster.run_for(seconds(2));
    txid
}

fn announce(cluster: &mut Cluster, host: HostId, outpoint: OutPoint) {
    let mined = cluster.ledger().locate(&outpoint.txid).unwrap().height;
    let deposit = Deposit::new(outpoint, DUST, AddressTerms::plain(owner(), Sats(0)));
    let is_taken = cluster.call(host, |replica, _| {
        let (height, tip) =
            replica.custody().basalt().height().zip(replica.custody().basalt().block()).unwrap();
        replica.track_deposit(Announcement { epoch: Epoch::ZERO, deposit }, height.0 + 1 - mined, tip)
    });
    assert_eq!(is_taken, Some(true));
}

fn told(cluster: &Cluster, host: HostId, txid: Txid) -> Vec<DepositStatus> {
    cluster.replica(host).map_or(Vec::new(), |it| it.custody().deposits().of_transaction(it.chain(), txid))
}

fn binding(cluster: &Cluster, host: HostId, txid: Txid) -> usize {
    told(cluster, host, txid).iter().filter(|it| !it.is_provisional).count()
}

fn run_until_sealed(cluster: &mut Cluster) {
    cluster.run_for(seconds(2));
    run_until(cluster, |it| {
        it.hosts().filter_map(|host| it.replica(host)).all(|it| it.custody().deposits().unsealed() == 0)
    });
}

/// They are more than a block holds. A wiped node is asked at every moment, and passes `/readyz` only once it has all.
#[test]
fn addresses_and_the_payments_that_lie_at_them_outlast_the_loss_of_every_disk_in_turn() {
    let cluster = &mut started(Topology::default());
    let shop = cluster.followers().next().unwrap();
    let (watches, txid) = (give_out(cluster, shop, 0..300), pay(cluster, 2_000));
    run_until_sealed(cluster);
    let before = told(cluster, shop, txid);
    assert_eq!(binding(cluster, shop, txid), 2_000);

    for host in Vec::from_iter(cluster.hosts()) {
        wipe(cluster, host);
        run_until(cluster, |it| it.is_ready(host) && it.replica(host).unwrap().may_list_outputs(txid));
        assert!(told(cluster, host, txid) == before, "{host:?} would deny some");
        run_until(cluster, |it| passes_readyz(it, host));
        assert!(covers(cluster, host, &watches));
    }
}

/// It is restarted on the way, and then Basalt is out of every node's reach. All the while, the other nodes give out new addresses.
#[test]
fn a_wiped_node_passes_readyz_only_once_it_has_the_addresses_and_payments_back() {
    let cluster = &mut started(Topology::default());
    let shop = cluster.followers().next().unwrap();
    let (watches, txid) = (give_out(cluster, shop, 0..300), pay(cluster, 2_000));
    run_until_sealed(cluster);

    wipe(cluster, shop);
    run_until(cluster, |it| covers(it, shop, &watches[..1]));
    cluster.crash(shop);
    cluster.start(shop);
    cluster.hide_basalt(&Vec::from_iter(cluster.hosts()));
    cluster.run_for(seconds(60));
    cluster.hide_basalt(&[]);
    let mut max_fees = 300..500;
    while !passes_readyz(cluster, shop) {
        let max_fee = max_fees.next().expect("new addresses keep it unready");
        for host in Vec::from_iter(cluster.hosts().filter(|&host| host != shop)) {
            give_out(cluster, host, max_fee..max_fee + 1);
        }
        cluster.run_for(Millis(200));
    }
    assert!(covers(cluster, shop, &watches));
    assert_eq!(binding(cluster, shop, txid), 2_000);
}

#[test]
fn a_clients_address_is_sealed_although_a_stranger_has_thousands_waiting_at_every_other_node() {
    let cluster = &mut started(Topology::default());
    let shop = cluster.followers().next().unwrap();
    cluster.list_each_other(shop, HostId(shop.0 - 1));
    for (host, first) in Vec::from_iter(cluster.hosts().filter(|&it| it != shop).zip((1..).step_by(10_000))) {
        give_out(cluster, host, first..first + 10_000);
    }
    cluster.run_for(seconds(5));

    let clients = give_out(cluster, shop, 0..1);
    run_until(cluster, |it| covers(it, shop, &clients));
    wipe(cluster, shop);

    run_until(cluster, |it| covers(it, shop, &clients));
    assert!(
        cluster
            .hosts()
            .all(|it| it == shop || cluster.replica(it).unwrap().custody().deposits().unsealed() > 1_000)
    );
}

/// Five payments a second are announced at two places in the ring, and the other followers have just lost their disks.
#[test]
fn followers_far_from_any_producer_have_payments_sealed_and_catch_up_while_more_keep_coming() {
    let cluster = &mut ring_around(FederationSize::FOUR);
    let (followers, txid) = (Vec::from_iter(cluster.followers()), pay_unwatched(cluster, 1_200));
    let shops = [followers[0], followers[8]];
    let announce =
        |cluster: &mut Cluster, vout| announce(cluster, shops[vout as usize % 2], OutPoint::new(txid, vout));
    (0..900).for_each(|vout| announce(cluster, vout));
    run_until_sealed(cluster);

    followers.iter().filter(|it| !shops.contains(it)).for_each(|&host| wipe(cluster, host));
    let mut questions = Vec::new();
    for vout in 900..1_200 {
        announce(cluster, vout);
        if vout % 5 == 0 {
            let reported = binding(cluster, shops[0], txid);
            for &host in &followers {
                questions.push((
                    vout,
                    reported,
                    host,
                    cluster.call(host, |it, now| it.call_roll(now)).unwrap(),
                ));
            }
        }
        cluster.run_for(Millis(200));
        questions.retain(|&(asked, reported, host, ticket)| {
            let replica = cluster.replica(host).unwrap();
            let answers =
                cluster.is_ready(host) && replica.confirmed() >= ticket && replica.may_list_outputs(txid);
            assert!(!answers || binding(cluster, host, txid) >= reported, "{host:?} would deny some");
            assert!(answers || vout < 1_000 || vout + 1 - asked < 15, "{host:?} does not answer");
            !answers
        });
    }
    run_until_sealed(cluster);
    assert_eq!(binding(cluster, shops[0], txid), 1_200);
}

/// One follower is told of a payment, and calls it binding. The other followers and so many devices cannot read its block.
fn lagging(devices: usize) -> (Cluster, Txid, Vec<HostId>) {
    let mut cluster = ring_around(FederationSize::FIFTEEN);
    let (shop, txid) = (cluster.followers().next().unwrap(), pay_unwatched(&mut cluster, 1));
    let behind = Vec::from_iter(cluster.devices().take(devices).chain(cluster.followers().skip(1)));
    cluster.fail_lookups(&behind);
    announce(&mut cluster, shop, OutPoint::new(txid, 0));
    assert!(told(&cluster, shop, txid)[0].is_provisional);
    run_until(&mut cluster, |it| binding(it, shop, txid) == 1);
    (cluster, txid, behind)
}

/// Asks every running node for 20 s, and again once Basalt serves them all.
fn assert_is_not_denied(cluster: &mut Cluster, txid: Txid) {
    let hosts = Vec::from_iter(cluster.hosts().filter(|&host| cluster.replica(host).is_some()));
    let ask = |cluster: &mut Cluster| {
        Vec::from_iter(
            hosts.iter().map(|&host| (host, cluster.call(host, |it, now| it.call_roll(now)).unwrap())),
        )
    };
    let questions = ask(cluster);
    for _ in 0..20_000 / 200 {
        ask(cluster);
        cluster.run_for(Millis(200));
        for &(host, question) in &questions {
            let node = cluster.replica(host).unwrap();
            let answers = node.confirmed() >= question
                && (node.may_list_outputs(txid) || node.may_list_deposits(owner()));
            assert!(!answers || binding(cluster, host, txid) == 1, "{host:?} would deny the payment");
        }
    }
    for (host, question) in questions {
        let node = cluster.replica(host).unwrap();
        assert!(node.confirmed() >= question && node.may_list_deposits(chain::testing::account(2).key()));
    }
    cluster.fail_lookups(&[]);
    run_until(cluster, |it| hosts.iter().all(|&host| binding(it, host, txid) == 1));
}

#[test]
fn no_node_denies_a_binding_payment_however_many_devices_fall_behind() {
    for devices in [7, 15] {
        let (mut cluster, txid, _) = lagging(devices);
        assert_is_not_denied(&mut cluster, txid);
    }
}

/// Only a set from before version 3 of the rules has sightings, which each node checks against their blocks.
#[test]
fn a_node_whose_basalt_server_lacks_a_sighted_block_refuses_only_that_account_until_it_has_the_block() {
    let (mut cluster, txid, behind) = lagging(0);
    cluster.run_for(seconds(60));
    assert!(!cluster.replica(behind[0]).unwrap().may_list_deposits(owner()));

    assert_is_not_denied(&mut cluster, txid);
    run_until(&mut cluster, |it| it.replica(behind[0]).unwrap().may_list_deposits(owner()));
}

/// Eight devices had the payment. Seven of them are down, and the eighth has lost it.
#[test]
fn a_payment_is_not_denied_if_seven_devices_are_behind_and_an_eighth_loses_its_disk() {
    let (mut cluster, txid, mut behind) = lagging(7);
    let cluster = &mut cluster;
    let wiped = cluster.devices().nth(7).unwrap();
    behind.push(wiped);
    cluster.fail_lookups(&behind);
    wipe(cluster, wiped);
    run_until(cluster, |it| it.is_ready(wiped));
    run_until(cluster, |it| {
        it.devices().all(|device| it.replica(device).unwrap().signers().lock().is_none())
    });
    cluster.devices().skip(8).for_each(|device| cluster.crash(device));
    cluster.run_for(seconds(30));

    assert_is_not_denied(cluster, txid);
}

/// Eight devices are in the node's reach. Four name the old seal that it has, and four name the one with the sighting, which no peer hands over.
#[test]
fn a_payment_is_not_denied_if_four_devices_help_the_nodes_peers_to_hide_it() {
    let cluster = &mut started(Topology { federation: FederationSize::FIFTEEN, ..Topology::default() });
    let (victim, txid) = (cluster.followers().next().unwrap(), pay_unwatched(cluster, 1));
    let (shop, absent) = (cluster.producers().next().unwrap(), Vec::from_iter(cluster.devices().skip(8)));
    let stale = Vec::from_iter(cluster.devices().take(4).chain([victim]));
    let answers = |cluster: &mut Cluster| {
        let question = cluster.call(victim, |it, now| it.call_roll(now)).unwrap();
        cluster.run_for(replica::ROLL_CALL_PATIENCE);
        let node = cluster.replica(victim).unwrap();
        node.confirmed() >= question && (node.may_list_outputs(txid) || node.may_list_deposits(owner()))
    };
    cluster.connect_to_all(victim);
    assert!(answers(cluster));

    cluster.cut_off(&stale, true);
    announce(cluster, shop, OutPoint::new(txid, 0));
    run_until(cluster, |it| binding(it, shop, txid) == 1);
    cluster.producers().for_each(|producer| cluster.crash(producer));
    run_until(cluster, |it| {
        it.devices().skip(4).all(|device| {
            binding(it, device, txid) == 1 && it.replica(device).unwrap().signers().lock().is_none()
        })
    });
    absent.iter().for_each(|&device| cluster.crash(device));
    cluster.hosts().filter(|it| !absent.contains(it)).for_each(|host| cluster.hold_back_seals(host));
    cluster.heal();

    for _ in 0..20 {
        assert!(!answers(cluster), "it would deny the payment");
    }
    assert!(stale.iter().all(|&host| binding(cluster, host, txid) == 0), "nothing was hidden");
    absent.iter().for_each(|&device| cluster.start(device));
    run_until(cluster, |it| it.is_ready(victim) && binding(it, victim, txid) == 1);
    assert!(answers(cluster));
}
