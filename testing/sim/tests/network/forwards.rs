//! Payments to deposit addresses, when their node loses its disk and when devices turn on them.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};
use cosign::hostile::Attack;
use cosign::{Announcement, Deposit, Refusal};
use primitives::{Millis, Sats};
use sim::{Cluster, FederationSize, HostId, Topology, Trial};
use store::MemoryStore;
use vault::AddressTerms;

use crate::{run_until, seconds};

#[test]
fn a_payment_whose_node_was_wiped_is_credited_once_it_is_announced_to_another() {
    let mut trial = Trial::new(Topology::default(), 0);
    let (cluster, depositors) = (&mut trial.cluster, &mut trial.users.depositors);
    let host = cluster.followers().next().unwrap();
    run_until(cluster, |cluster| {
        cluster.replica(host).is_some_and(|it| it.custody().home().is_some()) && cluster.is_ready(host)
    });
    depositors.pay(cluster, host, 0, Sats(1_000_000), Sats(50_000));
    cluster.swap_disk(host, &MemoryStore::default());
    cluster.start(host);
    let height = cluster.ledger().height();
    run_until(cluster, |cluster| cluster.ledger().height() > height + 1);

    assert_eq!(trial.finish().unwrap().forwarded, 1);
    assert_eq!(trial.users.depositors.announced, 1);
}

/// Each node gets it back from the others.
#[test]
fn an_address_outlasts_the_loss_of_every_disk_in_turn() {
    let mut trial = Trial::new(Topology { epoch_blocks: 2_000, ..Topology::default() }, 0);
    let cluster = &mut trial.cluster;
    let (shop, owner, max_fee) =
        (cluster.followers().next().unwrap(), chain::testing::account(1).key(), Sats(50_000));
    let vault = cluster.genesis().first_vault().unwrap();
    let address = cosign::Address::of(vault.deposit_address(owner, max_fee).script_pubkey()).unwrap();
    let watches = |cluster: &Cluster, host| {
        cluster.is_ready(host) && cluster.replica(host).unwrap().custody().watched(address).is_some()
    };
    run_until(cluster, |cluster| cluster.is_ready(shop));
    assert_eq!(
        cluster.call(shop, |replica, _| replica
            .watch_deposit_address(&vault, AddressTerms::plain(owner, max_fee))),
        Some(true)
    );
    run_until(cluster, |cluster| cluster.hosts().all(|host| watches(cluster, host)));

    for host in Vec::from_iter(cluster.hosts()) {
        cluster.swap_disk(host, &MemoryStore::default());
        cluster.start(host);
        run_until(cluster, |cluster| watches(cluster, host));
    }
}

/// A list is a ring, so it is full once its next place holds an address that is still good. That spares us 500,000 others.
#[test]
fn two_nodes_that_list_each_other_keep_their_addresses_although_a_stranger_has_filled_every_list_of_copies() {
    let mut trial = Trial::new(Topology { epoch_blocks: 2_000, ..Topology::default() }, 0);
    let cluster = &mut trial.cluster;
    let vault = cluster.genesis().first_vault().unwrap();
    let [strangers, clients] = [1, 2].map(|owner| {
        let account = chain::testing::account(owner).key();
        let address = cosign::Address::of(vault.deposit_address(account, Sats(256)).script_pubkey()).unwrap();
        (address, cosign::Watched { epoch: vault.epoch(), account, max_fee: Sats(256), customer: None })
    });
    let flooded = MemoryStore::default();
    let script = vault.deposit_address(strangers.1.account, Sats(256)).script_pubkey().to_bytes();
    store::Table::new("deposits/watched").put(&flooded, script.last_chunk::<32>().unwrap(), &strangers.1);
    store::Table::new("deposits/watched-order").put(&flooded, &(1_u64, 0_u64), &strangers.0);
    store::Store::sync(&flooded).unwrap();
    let shop = cluster.followers().next().unwrap();
    let partner = HostId(shop.0 - 1);
    cluster.list_each_other(shop, partner);
    let renew = |cluster: &mut Cluster, host| {
        cluster.swap_disk(host, &flooded);
        cluster.start(host);
        run_until(cluster, |cluster| {
            cluster.is_ready(host) && cluster.replica(host).unwrap().custody().home().is_some()
        });
    };
    run_until(cluster, |cluster| cluster.hosts().all(|host| cluster.is_ready(host)));
    cluster.hosts().for_each(|host| renew(cluster, host));

    let number = cluster.call(shop, |replica, _| {
        assert!(
            replica.watch_deposit_address(&vault, AddressTerms::plain(clients.1.account, clients.1.max_fee))
        );
        replica.copy_deposit_address(clients.0).unwrap()
    });
    run_until(cluster, |it| it.replica(shop).unwrap().copies(number.unwrap()) == replica::Copies::Stored);

    let watches =
        |cluster: &Cluster, host| cluster.replica(host).unwrap().custody().watched(clients.0).is_some();
    for host in [shop, partner, shop] {
        renew(cluster, host);
        run_until(cluster, |cluster| watches(cluster, host));
    }
    assert_eq!(cluster.hosts().filter(|&host| watches(cluster, host)).count(), 2, "the lists were not full");
}

/// Has `host` watch one address for each of these fee limits.
fn give_out(cluster: &mut Cluster, host: HostId, max_fees: std::ops::Range<u64>) -> Vec<cosign::Address> {
    let (vault, owner) = (cluster.genesis().first_vault().unwrap(), chain::testing::account(1).key());
    let watch = |max_fee| {
        let is_watched = cluster.call(host, |replica, _| {
            replica.watch_deposit_address(&vault, AddressTerms::plain(owner, max_fee))
        });
        assert_eq!(is_watched, Some(true));
        cosign::Address::of(vault.deposit_address(owner, max_fee).script_pubkey()).unwrap()
    };
    max_fees.map(Sats).map(watch).collect()
}

fn watches_all(cluster: &Cluster, host: HostId, addresses: &[cosign::Address]) -> bool {
    let custody = cluster.replica(host).unwrap().custody();
    addresses.iter().all(|&address| custody.watched(address).is_some())
}

fn passes_readyz(cluster: &Cluster, host: HostId) -> bool {
    cluster.is_ready(host) && cluster.replica(host).unwrap().has_refilled()
}

/// The first node is restarted while it refills. All the while, every other node gives out new addresses.
#[test]
fn a_wiped_node_passes_readyz_only_once_it_has_its_addresses_back() {
    let mut trial = Trial::new(Topology { epoch_blocks: 2_000, ..Topology::default() }, 0);
    let cluster = &mut trial.cluster;
    let shop = cluster.followers().next().unwrap();
    run_until(cluster, |cluster| cluster.hosts().all(|host| passes_readyz(cluster, host)));
    let addresses = give_out(cluster, shop, 0..3_000);
    run_until(cluster, |cluster| cluster.hosts().all(|host| watches_all(cluster, host, &addresses[2_999..])));

    cluster.swap_disk(shop, &MemoryStore::default());
    cluster.start(shop);
    run_until(cluster, |cluster| watches_all(cluster, shop, &addresses[500..501]));
    cluster.crash(shop);
    cluster.start(shop);
    let mut max_fees = 3_000..3_200;
    while !passes_readyz(cluster, shop) {
        let max_fee = max_fees.next().expect("new addresses keep it unready");
        for host in Vec::from_iter(cluster.hosts().filter(|&host| host != shop)) {
            give_out(cluster, host, max_fee..max_fee + 1);
        }
        cluster.run_for(Millis(200));
    }
    assert!(watches_all(cluster, shop, &addresses));
}

fn known(cluster: &Cluster, host: HostId) -> u64 {
    cluster.replica(host).unwrap().custody().sightings_len()
}

/// There is only one address, and the payments to it take far longer to send.
fn with_2_000_payments() -> Trial {
    let mut trial = Trial::new(Topology { epoch_blocks: 2_000, ..Topology::default() }, 0);
    let cluster = &mut trial.cluster;
    let (shop, owner) = (cluster.followers().next().unwrap(), chain::testing::account(1).key());
    run_until(cluster, |cluster| cluster.hosts().all(|host| passes_readyz(cluster, host)));
    let address = give_out(cluster, shop, 0..1);
    run_until(cluster, |cluster| cluster.hosts().all(|host| watches_all(cluster, host, &address)));
    let vault = cluster.genesis().first_vault().unwrap();
    let outputs = vec![vault.deposit_address(owner, Sats(0)).output(Sats(1_000)); 2_000];
    let payment = basalt::faucet::Faucet::default().pay(cluster.ledger(), &outputs, None).unwrap();
    cluster.broadcast(payment).unwrap();
    run_until(cluster, |cluster| cluster.hosts().all(|host| known(cluster, host) == 2_000));
    trial
}

#[test]
fn a_wiped_node_passes_readyz_only_once_it_has_the_payments_back_too() {
    let cluster = &mut with_2_000_payments().cluster;
    for host in [cluster.followers().next().unwrap(), HostId(0)] {
        cluster.swap_disk(host, &MemoryStore::default());
        cluster.start(host);
        run_until(cluster, |cluster| passes_readyz(cluster, host));
        assert_eq!(known(cluster, host), 2_000, "{host:?}");
    }
}

/// No peer sends a payment while it cannot reach Basalt, so that silence does not show that they are gone.
#[test]
fn so_it_does_although_basalt_is_out_of_every_nodes_reach_for_a_while() {
    let cluster = &mut with_2_000_payments().cluster;
    let wiped = cluster.followers().next().unwrap();
    cluster.swap_disk(wiped, &MemoryStore::default());
    cluster.start(wiped);
    run_until(cluster, |cluster| cluster.is_ready(wiped));
    cluster.hide_basalt(&Vec::from_iter(cluster.hosts()));
    cluster.run_for(seconds(60));
    cluster.hide_basalt(&[]);
    run_until(cluster, |cluster| passes_readyz(cluster, wiped));
    assert_eq!(known(cluster, wiped), 2_000);
}

/// Every device sends it the same batches. A node's patience with its peers' lists rests on the rate at which it takes them.
#[test]
fn a_wiped_follower_takes_payments_no_slower_because_many_peers_send_them() {
    let topology =
        Topology { federation: FederationSize::FIFTEEN, epoch_blocks: 2_000, ..Topology::default() };
    let mut trial = Trial::new(topology, 0);
    let cluster = &mut trial.cluster;
    let (shop, owner) = (cluster.followers().next().unwrap(), chain::testing::account(1).key());
    cluster.connect_to_all(shop);
    run_until(cluster, |cluster| cluster.hosts().all(|host| passes_readyz(cluster, host)));
    let address = give_out(cluster, shop, 0..1);
    run_until(cluster, |cluster| cluster.hosts().all(|host| watches_all(cluster, host, &address)));
    let vault = cluster.genesis().first_vault().unwrap();
    let outputs = vec![vault.deposit_address(owner, Sats(0)).output(Sats(1_000)); 2_000];
    let payment = basalt::faucet::Faucet::default().pay(cluster.ledger(), &outputs, None).unwrap();
    cluster.broadcast(payment).unwrap();
    let known = |cluster: &Cluster, host| cluster.replica(host).unwrap().custody().sightings_len();
    run_until(cluster, |cluster| cluster.hosts().all(|host| known(cluster, host) == 2_000));

    cluster.swap_disk(shop, &MemoryStore::default());
    cluster.start(shop);
    run_until(cluster, |cluster| known(cluster, shop) > 0);
    // This is simulated time, and 5 ms for each payment.
    cluster.run_for(seconds(10));
    assert_eq!(known(cluster, shop), 2_000);
}

/// An address that still works lies in the place that the next copy would take.
#[test]
fn a_node_that_has_no_room_for_its_peers_addresses_passes_readyz() {
    let mut trial = Trial::new(Topology { epoch_blocks: 2_000, ..Topology::default() }, 0);
    let cluster = &mut trial.cluster;
    let (shop, full) = (HostId(0), cluster.followers().next().unwrap());
    run_until(cluster, |cluster| cluster.hosts().all(|host| passes_readyz(cluster, host)));
    let addresses = give_out(cluster, shop, 0..2);
    let watched = cluster.replica(shop).unwrap().custody().watched(addresses[0]).unwrap();
    let flooded = MemoryStore::default();
    let vault = cluster.genesis().first_vault().unwrap();
    let script = vault.deposit_address(watched.account, watched.max_fee).script_pubkey().to_bytes();
    store::Table::new("deposits/watched").put(&flooded, script.last_chunk::<32>().unwrap(), &watched);
    store::Table::new("deposits/watched-order").put(&flooded, &(1_u64, 0_u64), &addresses[0]);
    store::Store::sync(&flooded).unwrap();

    cluster.swap_disk(full, &flooded);
    cluster.start(full);
    run_until(cluster, |cluster| passes_readyz(cluster, full));
    assert!(!watches_all(cluster, full, &addresses), "the list was not full");
}

/// They are more than one batch, and no forward can afford them.
#[test]
fn payments_that_lie_at_their_address_outlast_the_loss_of_every_disk_in_turn() {
    let mut trial = Trial::new(Topology { epoch_blocks: 2_000, ..Topology::default() }, 0);
    let cluster = &mut trial.cluster;
    let (shop, owner) = (cluster.followers().next().unwrap(), chain::testing::account(1).key());
    let vault = cluster.genesis().first_vault().unwrap();
    run_until(cluster, |cluster| cluster.is_ready(shop));
    cluster
        .call(shop, |replica, _| replica.watch_deposit_address(&vault, AddressTerms::plain(owner, Sats(0))));
    let outputs = vec![vault.deposit_address(owner, Sats(0)).output(Sats(1_000)); 150];
    let payment = basalt::faucet::Faucet::default().pay(cluster.ledger(), &outputs, None).unwrap();
    let txid = cluster.broadcast(payment).unwrap();
    let known = |cluster: &Cluster, host| {
        cluster.replica(host).map_or(0, |it| it.custody().deposits(it.chain(), txid).len())
    };
    run_until(cluster, |cluster| cluster.hosts().all(|host| known(cluster, host) == outputs.len()));

    for host in Vec::from_iter(cluster.hosts()) {
        cluster.swap_disk(host, &MemoryStore::default());
        cluster.start(host);
        run_until(cluster, |cluster| cluster.replica(host).is_some_and(|it| it.has_heard_of_payments()));
        assert_eq!(known(cluster, host), outputs.len(), "{host:?} would deny some");
        run_until(cluster, |cluster| cluster.is_ready(host));
    }
}

/// A ring of 16 followers, and a mined transaction with 1,200 payments that nobody watches. The function announces one of them, at one of
/// the two followers that come with it.
fn ring_with_payments() -> (Trial, [HostId; 2], Txid, impl Fn(&mut Cluster, u32)) {
    ring_around(Topology::default().federation)
}

fn ring_around(federation: FederationSize) -> (Trial, [HostId; 2], Txid, impl Fn(&mut Cluster, u32)) {
    let topology = Topology { federation, followers: 16, epoch_blocks: 2_000, ..Topology::default() };
    let mut trial = Trial::new(topology, 0);
    let cluster = &mut trial.cluster;
    let (owner, vault) = (chain::testing::account(1).key(), cluster.genesis().first_vault().unwrap());
    let followers = Vec::from_iter(cluster.followers());
    let shops = [followers[0], followers[8]];
    run_until(cluster, |cluster| cluster.hosts().all(|host| cluster.is_ready(host)));
    // Their own addresses are watched, and the one that is paid is not.
    for shop in shops {
        cluster.call(shop, |replica, _| {
            replica.watch_deposit_address(&vault, AddressTerms::plain(owner, Sats(256)))
        });
    }
    let (amount, max_fee) = (Sats(1_000), Sats(0));
    let outputs = vec![vault.deposit_address(owner, max_fee).output(amount); 1_200];
    let payment = basalt::faucet::Faucet::default().pay(cluster.ledger(), &outputs, None).unwrap();
    let txid = cluster.broadcast(payment).unwrap();
    cluster.mine_mempool();
    let mined = cluster.ledger().height();
    cluster.run_for(seconds(2));
    let announce = move |cluster: &mut Cluster, vout: u32| {
        let deposit =
            Deposit { outpoint: OutPoint::new(txid, vout), amount, account: owner, max_fee, customer: None };
        let is_taken = cluster.call(shops[vout as usize % 2], |replica, _| {
            let (height, tip) =
                replica.custody().basalt_height().zip(replica.custody().basalt_block()).unwrap();
            replica.track_deposit(Announcement { epoch: vault.epoch(), deposit }, height.0 + 1 - mined, tip)
        });
        assert_eq!(is_taken, Some(true));
    };
    (trial, shops, txid, announce)
}

/// Five payments a second keep coming, and every follower is asked once a second. No client waits for more than 3 s.
#[test]
fn followers_far_from_any_device_soon_have_the_payments_that_a_questions_roll_call_names() {
    let (mut trial, _, _, announce) = ring_with_payments();
    let cluster = &mut trial.cluster;
    (0..1_000).for_each(|vout| announce(cluster, vout));
    cluster.run_for(seconds(20));

    let followers = Vec::from_iter(cluster.followers());
    let mut questions = Vec::new();
    for vout in 1_000..1_200 {
        announce(cluster, vout);
        for &host in followers.iter().filter(|_| vout % 5 == 0) {
            questions.push((vout, host, cluster.call(host, |replica, now| replica.call_roll(now)).unwrap()));
        }
        cluster.run_for(Millis(200));
        questions
            .retain(|&(_, host, ticket)| cluster.replica(host).unwrap().confirmed_for_payments() < ticket);
        assert!(questions.iter().all(|&(asked, ..)| vout + 1 - asked < 15), "{questions:?} are refused");
    }
}

/// Five payments a second are announced for 10 s, and their node is asked about each until it reports it. Every node has it by then, and no
/// client waits in vain.
fn payments_are_reported_soon_and_only_once_all_nodes_have_them(devices_down: usize) {
    let (mut trial, shops, txid, announce) = ring_around(FederationSize::FIFTEEN);
    let cluster = &mut trial.cluster;
    // No node answers anything if the quorum goes in the middle of a seal.
    run_until(cluster, |it| it.devices().all(|device| it.replica(device).unwrap().lock().is_none()));
    cluster.devices().skip(15 - devices_down).for_each(|device| cluster.crash(device));
    cluster.run_for(seconds(10));

    let (mut waiting, mut waits) = (Vec::new(), Vec::new());
    for step in 0..175 {
        if step < 50 {
            announce(cluster, step);
            waiting.push((OutPoint::new(txid, step), cluster.now()));
        } else if waiting.is_empty() {
            break;
        }
        for shop in shops {
            cluster.call(shop, |replica, now| replica.call_roll(now));
        }
        cluster.run_for(Millis(200));
        let shop = |it: OutPoint| cluster.replica(shops[it.vout as usize % 2]).unwrap();
        for (payment, since) in waiting.extract_if(.., |it| shop(it.0).may_report_payment(it.0)) {
            let mut running = cluster.hosts().filter_map(|host| cluster.replica(host));
            assert!(running.all(|it| it.custody().paid_at(payment).is_some()), "a node would deny {payment}");
            waits.push(cluster.now().since(since));
        }
    }
    println!("they waited from {:?} to {:?}", waits.iter().min(), waits.iter().max());
    assert_eq!(waiting, []);
}

#[test]
fn a_follower_reports_a_payment_only_once_no_other_node_would_deny_it() {
    payments_are_reported_soon_and_only_once_all_nodes_have_them(0);
}

#[test]
fn it_does_so_with_only_eight_devices_up() {
    payments_are_reported_soon_and_only_once_all_nodes_have_them(7);
}

/// A payment that one follower has been told of, and that the other followers and some devices cannot check.
struct Lagging {
    trial: Trial,
    payment: OutPoint,
    shop: HostId,
    /// It is so far from the shop and the devices that no peer even tells it of the payment.
    far: HostId,
    /// Whose lookups fail.
    behind: Vec<HostId>,
}

impl Lagging {
    fn with_devices_behind(devices: usize) -> Self {
        let (mut trial, [shop, far], txid, announce) = ring_around(FederationSize::FIFTEEN);
        let cluster = &mut trial.cluster;
        let followers = cluster.followers().filter(|&it| it != shop);
        let behind = Vec::from_iter(cluster.devices().take(devices).chain(followers));
        cluster.fail_lookups(&behind);
        announce(cluster, 0);
        Self { trial, payment: OutPoint::new(txid, 0), shop, far, behind }
    }

    /// Asks the shop for as long as a client would wait.
    fn is_reported(&mut self) -> bool {
        let cluster = &mut self.trial.cluster;
        (0..25_000 / 200).any(|_| {
            cluster.call(self.shop, |replica, now| replica.call_roll(now));
            cluster.run_for(Millis(200));
            cluster.replica(self.shop).unwrap().may_report_payment(self.payment)
        })
    }

    /// Asks the far follower for 20 s. Any one of its roll calls may bring the words of the devices that are behind.
    fn assert_is_not_denied(&mut self) {
        let (cluster, payment) = (&mut self.trial.cluster, self.payment);
        let question = cluster.call(self.far, |replica, now| replica.call_roll(now)).unwrap();
        for _ in 0..20_000 / 200 {
            cluster.call(self.far, |replica, now| replica.call_roll(now));
            cluster.run_for(Millis(200));
            let far = cluster.replica(self.far).unwrap();
            let answers = far.may_deny_deposit(payment.txid) && far.confirmed_for_payments() >= question;
            assert!(!answers || far.custody().paid_at(payment).is_some(), "it would deny the payment");
        }
        assert!(cluster.replica(self.far).unwrap().confirmed() >= question);
    }

    fn assert_recovers(&mut self) {
        self.trial.cluster.fail_lookups(&[]);
        assert!(self.is_reported());
        self.assert_answers(self.far);
    }

    fn assert_answers(&mut self, host: HostId) {
        let cluster = &mut self.trial.cluster;
        let question = cluster.call(host, |replica, now| replica.call_roll(now)).unwrap();
        run_until(cluster, |it| it.replica(host).unwrap().confirmed_for_payments() >= question);
        assert!(cluster.replica(host).unwrap().custody().paid_at(self.payment).is_some());
    }
}

#[test]
fn no_node_denies_a_reported_payment_however_far_four_or_seven_devices_fall_behind() {
    for devices in [4, 7] {
        let mut lagging = Lagging::with_devices_behind(devices);
        assert!(lagging.is_reported());
        lagging.assert_is_not_denied();
        if devices == 4 {
            lagging.assert_answers(lagging.shop);
        }
        lagging.assert_recovers();
    }
}

/// Those eight could answer a question among themselves.
#[test]
fn a_payment_is_not_reported_while_eight_devices_lack_it() {
    let mut lagging = Lagging::with_devices_behind(8);
    assert!(!lagging.is_reported(), "it was reported");
    lagging.assert_recovers();
}

#[test]
fn a_device_that_has_acknowledged_a_payment_still_has_it_after_a_power_cut() {
    let (mut trial, _, txid, announce) = ring_with_payments();
    let cluster = &mut trial.cluster;
    let (device, payment) = (cluster.devices().next().unwrap(), OutPoint::new(txid, 0));
    let has_it = |cluster: &Cluster| cluster.replica(device).unwrap().custody().paid_at(payment).is_some();
    announce(cluster, 0);
    assert!((0..10_000).any(|_| {
        cluster.run_for(Millis(1));
        has_it(cluster)
    }));

    cluster.crash(device);
    cluster.fail_lookups(&[device]);
    cluster.start(device);
    run_until(cluster, |it| it.is_ready(device));
    assert!(has_it(cluster), "it has lost the payment");
}

/// Eight devices had the payment. Seven of them are down, and the eighth has lost it. To the eight that are up, it was never made.
#[test]
#[should_panic(expected = "it would deny the payment")]
fn nor_is_it_denied_if_seven_devices_are_behind_and_an_eighth_loses_its_disk() {
    let mut lagging = Lagging::with_devices_behind(7);
    assert!(lagging.is_reported());
    let cluster = &mut lagging.trial.cluster;
    let wiped = cluster.devices().nth(7).unwrap();
    lagging.behind.push(wiped);
    cluster.fail_lookups(&lagging.behind);
    cluster.swap_disk(wiped, &MemoryStore::default());
    cluster.start(wiped);
    run_until(cluster, |it| it.is_ready(wiped));
    run_until(cluster, |it| it.devices().all(|device| it.replica(device).unwrap().lock().is_none()));
    cluster.devices().skip(8).for_each(|device| cluster.crash(device));
    cluster.run_for(seconds(30));

    lagging.assert_is_not_denied();
}

/// Most followers are several strangers away from any device. They start with empty disks, while five payments a second are announced
/// at two places in the ring, and the devices' inventories grow past one page. All must answer for the last 40 s, which outlasts any one
/// inventory.
#[test]
fn followers_far_from_any_device_catch_up_on_payments_while_more_keep_coming() {
    let (mut trial, shops, txid, announce) = ring_with_payments();
    let cluster = &mut trial.cluster;
    let followers = Vec::from_iter(cluster.followers());
    (0..900).for_each(|vout| announce(cluster, vout));
    cluster.run_for(seconds(20));

    let wiped = Vec::from_iter(followers.into_iter().filter(|host| !shops.contains(host)));
    for &host in &wiped {
        cluster.swap_disk(host, &MemoryStore::default());
        cluster.start(host);
    }
    let mut have_answered = BTreeSet::new();
    for vout in 900..1_200 {
        announce(cluster, vout);
        cluster.run_for(Millis(200));
        for &host in &wiped {
            let replica = cluster.replica(host).unwrap();
            if !replica.has_heard_of_payments() {
                assert!(vout < 1_000, "{host:?} does not answer");
            } else if have_answered.insert(host) {
                assert!(
                    replica.custody().deposits(replica.chain(), txid).len() >= 900,
                    "{host:?} would deny some"
                );
            }
        }
    }
}

#[test]
fn forwards_that_were_kept_back_for_a_week_race_with_reclaims_and_credit_nobody_twice() {
    let mut trial = Trial::new(Topology::default(), 0);

    assert!(trial.outlast_deposits().unwrap().reclaimed > 0);
}

#[test]
fn a_forward_that_was_kept_back_is_dead_by_the_time_that_its_set_is_safe_to_forget() {
    let mut trial = Trial::new(Topology { epoch_blocks: 25, ..Topology::default() }, 0);

    assert!(trial.outlast_set().unwrap().forgotten > 0);
}

#[test]
fn a_hostile_coordinator_can_hog_the_connector_and_steal_no_deposit() {
    let (mut trial, host) = (Trial::new(Topology::default(), 0), HostId(0));
    trial.takes_address_deposits = true;
    trial.cluster.compromise(host);
    let shop = trial.cluster.followers().next().unwrap();
    for _ in 0..20 {
        trial.work_for(seconds(2)).unwrap();
        // One of the two has a customer number, and so a higher limit to burn.
        for _ in 0..2 {
            trial.users.depositors.pay(&mut trial.cluster, shop, 0, Sats(300_000_000), Sats(32_768));
        }
    }

    assert!(trial.finish().unwrap().forwarded > 10);
    let scores = trial.cluster.replica(host).unwrap().attack_scores().unwrap();
    for attack in Attack::DEPOSIT_THEFTS {
        assert!(scores[&attack].tried > 0 && scores[&attack].succeeded == 0, "{attack:?}: {scores:?}");
    }
    assert!(scores[&Attack::Overcharge].was_refused(Refusal::OverBudget));
    assert!(scores[&Attack::BurnLimit].was_refused(Refusal::FeeTooHigh));
    assert!(scores[&Attack::Redirect].was_refused(Refusal::DifferentTransaction));
    assert!(scores[&Attack::HogConnector].succeeded > 0);
}

/// The closing audit must accept a connector at an address that never had the baton.
#[test]
fn a_payment_to_a_set_that_the_baton_skipped_is_forwarded() {
    let mut trial = Trial::new(Topology { epoch_blocks: 40, ..Topology::default() }, 0);
    let (cluster, depositors) = (&mut trial.cluster, &mut trial.users.depositors);
    let host = cluster.followers().next().unwrap();
    let home = |cluster: &Cluster| Some(cluster.replica(host)?.custody().home()?.epoch().0);
    cluster.fill_unseen(Some(basalt::Rate::from_sat_per_vb(100_000)));
    run_until(cluster, |cluster| cluster.replica(host).is_some_and(|it| it.chain().office().epoch().0 >= 2));
    let height = cluster.ledger().height();
    run_until(cluster, |cluster| cluster.ledger().height() > height + 1);
    cluster.fill_unseen(None);
    run_until(cluster, |cluster| home(cluster) > Some(0) && cluster.is_ready(host));
    let forwarding = |cluster: &Cluster| {
        let replica = cluster.replica(host).unwrap();
        replica.custody().forwarding(replica.chain()).count()
    };
    run_until(cluster, |cluster| forwarding(cluster) >= 3);
    let mined = (1..=cluster.ledger().height()).flat_map(|it| &cluster.ledger().block_at(it).unwrap().txdata);
    let replica = cluster.replica(host).unwrap();
    let skipped = replica.custody().forwarding(replica.chain()).nth(1).unwrap();
    assert!(mined.flat_map(|tx| &tx.output).all(|it| *it.script_pubkey != *skipped.script_pubkey()));

    let lag = forwarding(cluster) - 2;
    depositors.pay(cluster, host, lag, Sats(1_000_000), Sats(50_000));
    let height = cluster.ledger().height();
    while trial.cluster.ledger().height() == height {
        trial.watch_for(seconds(1)).unwrap();
    }

    assert_eq!(trial.finish().unwrap().forwarded, 1);
}
