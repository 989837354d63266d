//! Whoever answers for the signers' Basalt servers can withhold blocks, and can make up none.

use std::sync::Arc;

use basalt::faucet::Faucet;
use basalt_headers::Fault;
use bitcoin::{Amount, Block, CompactTarget, TxOut, Txid};
use primitives::{Sats, SecretKey};
use sim::{Cluster, HostId, Topology, Trial};

use crate::{answers, chain, run_until, run_while, seconds};

/// Far more than a deposit needs to be buried, and more than Basalt mines during a test.
const FALSE_BLOCKS: u32 = 60;

/// How a forger makes its blocks.
#[derive(Clone, Copy, Debug)]
enum Forgery {
    /// It breaks none of Bitcoin's rules.
    Unsigned,
    SignedByItself,
    EasierTarget,
    NoWork,
    TenYearsAhead,
    In1970,
}

impl Forgery {
    fn mine_again(self, block: &mut Block) {
        match self {
            Self::EasierTarget => block.header.bits = CompactTarget::from_consensus(0x2100_ffff),
            Self::TenYearsAhead => block.header.time += 3_650 * 86_400,
            Self::In1970 => block.header.time = 1,
            Self::Unsigned | Self::SignedByItself | Self::NoWork => {}
        }
        while block.header.target().is_met_by(block.block_hash()) == matches!(self, Self::NoWork) {
            block.header.nonce += 1;
        }
    }

    /// A branch from the tip of `ledger` that buries a deposit of 100 BTC, and that deposit.
    fn branch(self, cluster: &Cluster, mut ledger: basalt::Ledger) -> (Vec<Arc<Block>>, Txid) {
        let (amount, fork) = (Sats(10_000_000_000), ledger.height() as usize);
        let memo = chain::deposit_memo(&[(chain::testing::account(0).key(), amount)]);
        let vault = cluster.genesis().first_vault().unwrap();
        let outputs = [vault.output(amount), TxOut { value: Amount::ZERO, script_pubkey: memo }];
        ledger.clear_mempool();
        let deposit = ledger.submit(Faucet::default().pay(&ledger, &outputs, None).unwrap()).unwrap();
        ledger.sign_blocks(matches!(self, Self::SignedByItself).then(|| SecretKey::from_seed(b"forger")));
        (0..FALSE_BLOCKS).for_each(|_| drop(ledger.mine()));

        let mut blocks = Vec::from_iter((0..=ledger.height()).map(|it| ledger.block_at(it).unwrap().clone()));
        for height in fork + 1..blocks.len() {
            let parent = blocks[height - 1].block_hash();
            let block = Arc::make_mut(&mut blocks[height]);
            block.header.prev_blockhash = parent;
            self.mine_again(block);
        }
        (blocks, deposit)
    }
}

fn network(signs_blocks: bool, seed: u64) -> Trial {
    let mut trial = Trial::new(Topology { signs_blocks, epoch_blocks: 10_000, ..Topology::default() }, seed);
    run_until(&mut trial.cluster, |it| it.hosts().all(|host| it.is_ready(host)));
    trial
}

fn assert_uncredited(cluster: &Cluster, deposit: Txid) {
    let credited = |host| chain(cluster, host).last_credit().is_some_and(|it| it.deposit.txid == deposit);
    assert!(!cluster.hosts().any(credited), "a false deposit is credited");
}

/// Shows `hosts` a branch with a false deposit. They must name `fault`, stay on the true chain, and go on once their servers are repaired.
fn deceive(trial: &mut Trial, hosts: &[HostId], (branch, deposit): (Vec<Arc<Block>>, Txid), fault: Fault) {
    let cluster = &mut trial.cluster;
    hosts.iter().for_each(|&host| cluster.show_blocks(host, Some(branch.clone())));
    run_while(cluster, seconds(15), |it| {
        assert_uncredited(it, deposit);
        it.hosts().all(|host| {
            let custody = it.replica(host).unwrap().custody();
            let is_on_the_true_chain =
                it.ledger().confirmations(&custody.basalt().block().unwrap()) > Some(0);
            custody.alarm().is_none() && is_on_the_true_chain
        })
    });
    for &host in hosts {
        let refusal = cluster.replica(host).unwrap().custody().basalt().refusal();
        assert_eq!(refusal.map(|it| it.fault), Some(fault));
        assert!(!answers(cluster, host), "it answers although it cannot see Basalt");
    }

    hosts.iter().for_each(|&host| cluster.show_blocks(host, None));
    run_until(cluster, |it| {
        it.hosts()
            .all(|host| it.is_ready(host) && it.replica(host).unwrap().custody().basalt().refusal().is_none())
    });
}

#[test]
fn no_false_deposit_is_credited_however_many_signers_see_a_forged_branch() {
    let forgeries = [
        (true, Forgery::Unsigned, Fault::Unsigned),
        (true, Forgery::SignedByItself, Fault::Unsigned),
        // A network without a block key still has Bitcoin's rules.
        (false, Forgery::EasierTarget, Fault::WrongTarget),
        (false, Forgery::NoWork, Fault::MissesTarget),
        (false, Forgery::TenYearsAhead, Fault::NotYet),
        (false, Forgery::In1970, Fault::TooOld),
    ];
    for (seed, (signs_blocks, forgery, fault)) in (0..).zip(forgeries) {
        let mut trial = network(signs_blocks, seed);
        for hosts in [vec![HostId(0), HostId(5)], trial.cluster.hosts().collect()] {
            let branch = forgery.branch(&trial.cluster, trial.cluster.ledger().clone());
            deceive(&mut trial, &hosts, branch, fault);
        }
        trial.work_for(seconds(10)).unwrap();
        trial.finish().unwrap();
    }
}

/// No node's height rises with that branch either, so it cannot make the others look behind to the alerts.
#[test]
fn a_longer_forged_branch_that_lacks_a_sealed_deposit_halts_nobody() {
    let mut trial = network(true, 0);
    let branch = Forgery::Unsigned.branch(&trial.cluster, trial.cluster.ledger().clone());
    let hosts = Vec::from_iter(trial.cluster.hosts());
    while hosts.iter().any(|&host| chain(&trial.cluster, host).last_sealed_credit().is_none()) {
        trial.work_for(seconds(5)).unwrap();
    }

    deceive(&mut trial, &hosts, branch, Fault::Unsigned);
    trial.work_for(seconds(10)).unwrap();
    trial.finish().unwrap();
}

/// Whether a network without a block key seals the credit of a false deposit while the servers of the `deceived` hosts show it.
fn seals_a_false_deposit(deceived: fn(&Cluster) -> Vec<HostId>) -> bool {
    let cluster = &mut network(false, 0).cluster;
    let (branch, deposit) = Forgery::Unsigned.branch(cluster, cluster.ledger().clone());
    deceived(cluster).into_iter().for_each(|host| cluster.show_blocks(host, Some(branch.clone())));
    cluster.run_for(seconds(30));
    cluster
        .hosts()
        .any(|host| chain(cluster, host).last_sealed_credit().is_some_and(|it| it.deposit.txid == deposit))
}

/// Its genesis cannot change, and regtest's target is met by every second hash.
#[test]
fn without_a_block_key_or_real_work_a_false_deposit_is_saved_only_if_both_layers_servers_show_it() {
    assert!(!seals_a_false_deposit(|it| it.devices().collect()));
    assert!(!seals_a_false_deposit(|it| it.producers().collect()));
    assert!(seals_a_false_deposit(|it| it.hosts().collect()));
}
