//! Every node has the same bug, by which a transfer to oneself mints. Nothing minted is sealed, and honest users are still paid.

use chain::testing::{Bug, account, plant, producer};
use chain::{Action, Block, Body, Hashrate, Header, Request};
use primitives::{Sats, SecretKey};
use sim::{Topology, Trial};

use crate::replacing::{observer, work_until};
use crate::{busy_network, chain, seconds};

/// A network with the bug, and a transfer to itself by an account that has just had a deposit and that no other user touches.
fn network_and_exploit() -> (Trial, Request) {
    let mut trial = busy_network(Topology::default());
    let seer = observer(&trial.cluster);
    let has_deposit = |secret: &SecretKey, trial: &Trial| {
        chain(&trial.cluster, seer).sealed_account(secret.key()).balance > Sats(10_000)
    };
    let thief = loop {
        trial.work_for(seconds(1)).unwrap();
        let opening = trial.cluster.genesis().accounts.len();
        if let Some(secret) = (opening..opening + 10).map(account).find(|it| has_deposit(it, &trial)) {
            break secret;
        }
        assert!(trial.cluster.now() < seconds(120), "no deposit was credited");
    };
    plant(Some(Bug::SelfTransferMints));
    let transfer = Action::Transfer { to: thief.key(), amount: Sats(5_000) };
    let exploit = Request::sign(trial.cluster.genesis().hash(), &thief, 0, transfer);
    (trial, exploit)
}

fn pays_on_and_never_records(trial: &mut Trial, exploit: &Request) {
    let (seer, saved) = (observer(&trial.cluster), trial.cluster.saved());
    let account = chain(&trial.cluster, seer).sealed_account(exploit.account);
    trial.work_for(seconds(20)).unwrap();
    trial.finish().unwrap();
    assert!(trial.cluster.saved() > saved);
    for host in trial.cluster.hosts() {
        assert_eq!(chain(&trial.cluster, host).account(exploit.account), account);
    }
}

#[test]
fn producers_leave_out_a_request_that_mints_and_raise_the_alarm() {
    let (mut trial, exploit) = network_and_exploit();
    let seer = observer(&trial.cluster);
    trial.cluster.call(seer, |replica, _| replica.submit(exploit.clone())).unwrap().unwrap();
    work_until(&mut trial, |cluster| {
        cluster.producers().all(|host| chain(cluster, host).imbalance().is_some())
    });
    pays_on_and_never_records(&mut trial, &exploit);
}

#[test]
fn no_signer_follows_a_miner_that_mints_however_long_its_branch() {
    let (mut trial, exploit) = network_and_exploit();
    let (genesis, (rig, owner)) = (trial.cluster.genesis().clone(), trial.cluster.topology().spare_rig());
    let seen = chain(&trial.cluster, observer(&trial.cluster));
    let (lottery, mut parent) = (seen.lottery().clone(), seen.tip_header());
    let (mut requests, fees) = (vec![exploit.clone()], parent.fees + genesis.params.transfer_fee);
    let mine = |_| {
        let ticket =
            lottery.next_win(rig, Hashrate::MAX, parent.slot.next()..=primitives::Slot::MAX).unwrap();
        let body = Body { requests: std::mem::take(&mut requests), ..Body::default() };
        parent = Header { fees, ..parent.child(ticket, producer(0).key(), parent.basalt_height, &body) };
        Block::sign(genesis.hash(), parent, body, &owner)
    };
    let branch = Vec::from_iter((0..30).map(mine));
    work_until(&mut trial, |cluster| cluster.now() >= genesis.real_time(parent.slot.0));

    for host in trial.cluster.hosts() {
        assert!(chain(&trial.cluster, host).tip().height < parent.height, "the branch would win");
        for block in &branch {
            trial.cluster.call(host, |replica, now| replica.submit_block(block.clone(), now));
        }
    }
    pays_on_and_never_records(&mut trial, &exploit);
    assert!(trial.cluster.hosts().all(|host| chain(&trial.cluster, host).imbalance().is_some()));
}
