//! Handing a run to the oracle that the lab uses too.

use std::collections::BTreeMap;

use api::{Candidate, Committee};
use oracle::{Audit, Books, Promise, Records, Submitted, Totals, Verdict};
use primitives::BasaltHeight;
use replica::Replica;
use vault::Vault;

use super::{Checker, Violation};
use crate::{Cluster, Users};

impl Checker {
    /// The final blocks and the committees that clients were shown, Basalt's best chain, and every honest host's books.
    pub(super) fn records(&self, cluster: &Cluster, users: &Users) -> Records {
        let ledger = cluster.ledger();
        let basalt = (0..=ledger.height()).filter_map(|height| ledger.block_at(height));
        let submitted = users.withdrawals.iter().map(|it| Submitted {
            id: it.id(&self.saved),
            account: chain::testing::account(it.payer).key(),
            submitted_at: None,
            refused: None,
            told_saved: Vec::new(),
        });
        let address_deposits = users.depositors.payments.iter().map(|it| (it.deposit.outpoint, it.asked()));
        let replicas = cluster.honest_hosts().filter_map(|host| cluster.replica(host));
        Records {
            basalt: basalt.map(|block| bitcoin::Block::clone(block)).collect(),
            unburied: cluster.unburied().to_vec(),
            larkspur: self.blocks.clone(),
            depth12: self.blocks.iter().map(|block| (block.height, cluster.now())).collect(),
            orders: users.withdrawals.iter().map(|it| it.payment.clone()).enumerate().collect(),
            submitted: submitted.enumerate().collect(),
            address_deposits: address_deposits.collect(),
            committees: vec![("a host".into(), self.offices().map(committee).collect())],
            passed_over: self.passed_over.clone(),
            books: replicas.map(|replica| books(replica, cluster, users)).collect(),
            ..Records::new(cluster.genesis().clone()).with_markets([cluster.highest_market()])
        }
    }
}

/// Reads the chains, with the addresses that the hosts have derived already.
pub(super) fn audit_of(records: &Records) -> Audit {
    Audit::of(records, vault::testing::derived)
}

pub(super) fn require(promise: Promise) -> Result<(), Violation> {
    match promise.verdict {
        Verdict::Held => Ok(()),
        _ => Err(Violation::Broken { promise: promise.name, breaches: promise.breaches.join("; ") }),
    }
}

fn committee(vault: &Vault) -> Committee {
    let members = vault.signers().members().iter().map(|it| Candidate { key: it.key, weight: it.weight });
    Committee {
        epoch: vault.epoch(),
        script: vault.script_pubkey().into(),
        devices: vault.signers().devices().to_vec(),
        members: members.collect(),
        deadline: vault.signers().deadline(),
        // The oracle only compares this between nodes, and here all hosts' answers are merged into one list.
        in_office_basalt_height: BasaltHeight::ZERO,
    }
}

fn books(replica: &Replica, cluster: &Cluster, users: &Users) -> Books {
    let is_current = replica.custody().basalt().height() == Some(BasaltHeight(cluster.ledger().height()));
    let totals = is_current.then(|| {
        // A host that is current and has no books says, in effect, that the vault is empty.
        let (holdings, owed, reserve) = replica
            .custody()
            .reserve()
            .balance(replica.chain())
            .map(|it| (it.held, it.owed, it.reserve))
            .unwrap_or_default();
        Totals { holdings, owed, reserve, stuck: replica.custody().reserve().stuck(replica.chain()) }
    });
    let balances: BTreeMap<_, _> =
        users.accounts().map(|key| (key, replica.chain().account(key).balance)).collect();
    Books { totals, all_credited: true, balances }
}
