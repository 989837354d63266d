//! Each forgery is of a whole snapshot, with a block that commits to it, so only the way from Basalt can give it away.

use chain::{ACCOUNT_ROWS, Account, Annex, CHAIN_VERSION, Genesis, SignedSnapshot};
use snapshot::{RowProof, Writer};
use store::{MemoryStore, Store};

use super::*;
use crate::{BALANCE_PROOF_VERSION, BalanceProof};

impl Chains {
    /// Replaces Larkspur by three blocks, of which the second commits to a snapshot with this balance. The proof has no walk yet.
    fn commit_to(&mut self, balance: u64) -> BalanceProof {
        self.commit_at(self.network.genesis.basalt.block, balance)
    }

    /// The same, for a snapshot that names this block as Basalt's first.
    fn commit_at(&mut self, basalt_block: bitcoin::BlockHash, balance: u64) -> BalanceProof {
        let (key, shelf, genesis) = (account(0).key(), MemoryStore::shared().shelf(), &self.network.genesis);
        let mut writer = Writer::new(Some(&*shelf));
        writer.value(ACCOUNT_ROWS.part, &(key, Account { balance: Sats(balance), nonce: 4 })).unwrap();
        let (manifest, closing) = (writer.finish().unwrap(), self.larkspur[0].clone());
        let basalt_height = genesis.basalt.height;
        let commitment =
            snapshot::Commitment { block: closing.id(), basalt_height, basalt_block, root: manifest.root() };
        let rules = Genesis { version: CHAIN_VERSION, ..Genesis::clone(genesis) }.first_rules();
        let annex = Annex::with(rules, Some(&SignedSnapshot { commitment, signatures: Vec::new() }), &[]);
        let carrier = self.network.block(&closing.header, 0, Body { annex, ..Body::default() });
        let next = self.network.block(&carrier.header, 0, Body::default());
        self.larkspur = vec![closing, carrier, next];
        BalanceProof {
            version: BALANCE_PROOF_VERSION,
            genesis: self.network.id(),
            account: key,
            rows: Borsh(RowProof::of(manifest, &*shelf, ACCOUNT_ROWS, &key.0).unwrap()),
            body: Borsh(self.larkspur[1].body.clone()),
            headers: self.larkspur[1..].iter().map(|it| Borsh(it.header)).collect(),
            walk: Vec::new(),
            basalt_headers: Vec::new(),
        }
    }

    fn balance(&self, proof: &BalanceProof, walk: &[&Step]) -> Result<Option<u64>, Unproven> {
        let basalt_headers = self.basalt.iter().map(|it| Raw(it.header)).collect();
        let proof =
            BalanceProof { walk: walk.iter().copied().cloned().collect(), basalt_headers, ..proof.clone() };
        proof.check(&self.network.genesis, self.tip()).map(|it| it.exists.then_some(it.balance.0))
    }

    /// A balance of 100, and a handover to address 1 that relies on a block above its snapshot.
    fn holding() -> (Self, BalanceProof, Step) {
        let mut chains = Self::new();
        let proof = chains.commit_to(100);
        let step = chains.mine(&chains.payout(&chains.founding, 1, 0..0), None);
        (chains, proof, step)
    }
}

#[test]
fn a_proof_shows_its_own_accounts_balance_and_that_another_is_absent() {
    let (chains, proof, step) = Chains::holding();

    assert_eq!(chains.balance(&proof, &[&step]), Ok(Some(100)));
    assert_eq!(chains.balance(&BalanceProof { account: account(1).key(), ..proof }, &[&step]), Ok(None));
}

#[test]
fn a_snapshot_that_no_mined_payout_relies_on_proves_nothing() {
    let (mut chains, truth, step) = Chains::holding();
    let lie = chains.commit_to(700);
    let with_true_headers = BalanceProof { headers: truth.headers.clone(), ..lie.clone() };
    let with_true_block = BalanceProof { rows: lie.rows.clone(), ..truth.clone() };
    let unmined = Step { payout: Raw(chains.payout(&chains.founding, 1, 0..0)), ..step.clone() };
    let from_later_block = BalanceProof {
        headers: truth.headers[1..].into(),
        body: Borsh(chains.larkspur[2].body.clone()),
        ..truth
    };

    assert_eq!(chains.balance(&lie, &[&step]), Err(Unproven::OtherLarkspur));
    assert_eq!(chains.balance(&with_true_headers, &[&step]), Err(Unproven::OtherLarkspur));
    assert_eq!(chains.balance(&with_true_block, &[&step]), Err(Unproven::NoRow));
    assert_eq!(chains.balance(&from_later_block, &[&step]), Err(Unproven::NoSnapshot));
    assert_eq!(chains.balance(&lie, &[&unmined]), Err(Unproven::NotMined(step.height)));
    assert!(chains.balance(&lie, &[]).is_err());
}

#[test]
fn the_buyer_of_an_old_addresss_keys_cannot_prove_a_balance() {
    let (mut chains, _, handover) = Chains::holding();
    chains.wait(GUARD_KEYS_BLOCKS);
    let lie = chains.commit_to(700);
    let bait = chains.payout(&spending(OutPoint::null(), vec![coin_at(THIEF)]), 1, 0..0);
    let forged = chains.mine(&chains.payout(&bait, 1, 0..0), Some(&bait));

    for walk in [&[&handover, &forged][..], &[&forged]] {
        assert!(matches!(chains.balance(&lie, walk), Err(Unproven::NotGenuine(..))));
    }
}

#[test]
fn a_snapshot_that_no_audit_can_judge_proves_nothing_although_a_payout_relies_on_it() {
    let mut chains = Chains::new();
    let lie = chains.commit_at(bitcoin::hashes::Hash::hash(b"never mined"), 700);
    let step = chains.mine(&chains.payout(&chains.founding, 1, 0..0), None);

    assert_eq!(chains.balance(&lie, &[&step]), Err(Unproven::SnapshotOffBasalt));
}
