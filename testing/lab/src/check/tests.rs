//! The check passes an honest run, and fails each fault that is planted in it.

use std::sync::Arc;

use api::{BlockSummary, Candidate, Committee, Recorded, VaultSummary};
use bitcoin::script::PushBytesBuf;
use bitcoin::{Amount, Block, OutPoint, ScriptBuf};
use chain::{BlockHash, Genesis, Slot};
use serde_json::json;
use vault::testing::{forge_witness, sign_together, spend};
use vault::{Epoch, Group, Path, Sats, Seat, SecretKey, Vault, Way};

use super::*;
use crate::cluster::founding::Founding;
use crate::cluster::{Keyring, NodeId};
use crate::scenario::AccountId;

const KEYRING: Keyring = Keyring { seed: 1 };
const VAULT: u64 = 100_000_000;
const BASALT_FEE: u64 = 1_000;
/// For a Taproot recipient, at the opening price.
const FEE: Sats = Sats(255);
const QUORUM: [Seat; 3] = [Seat::Device(0), Seat::Device(1), Seat::Member(0)];

/// Three withdrawals, of which the first two are identical, recorded in block 1 of 12.
struct Run {
    scenario: Scenario,
    evidence: Evidence,
    vault: Vault,
}

impl Run {
    /// One payout pays the withdrawals numbered in `payments`, and is signed by `signers`.
    fn paying(payments: &[usize], signers: &[Seat]) -> Self {
        let withdraw = |to, sats| json!({"at": 0, "do": "withdraw", "account": 0, "to": to, "kind": "p2tr", "sats": sats});
        let file = json!({
            "vault_outputs": [VAULT],
            "producers": [1],
            "federation": {"n": 3, "m": 2},
            "events": [withdraw(1, 5_000), withdraw(1, 5_000), withdraw(2, 7_000)],
        });
        let scenario = Scenario::parse(file.to_string().as_bytes()).unwrap().scenario;
        let Founding { genesis, basalt_outputs } = Founding::new(&scenario, KEYRING, 1).unwrap();
        let vault = genesis.first_vault().unwrap();
        let mut evidence = Evidence::of_nothing(genesis.clone(), String::new());
        evidence.unfinished = None;
        evidence.basalt = vec![basalt::genesis_block(&basalt_outputs)];
        evidence.committees = [0, 1].map(|number| (NodeId::Device(number), vec![committee(&vault)])).into();
        let mut run = Self { scenario, evidence, vault };
        run.record();
        run.pay(&genesis, payments, signers);
        run
    }

    fn honest() -> Self {
        Self::paying(&[0, 1, 2], &QUORUM)
    }

    fn record(&mut self) {
        let account = KEYRING.account(AccountId(0)).key();
        let mut first = block(1, 0, 0);
        for event in 0..3 {
            let id = RequestId([event as u8; 32]);
            first.requests.push(Recorded {
                id,
                kind: RequestKind::Withdraw,
                account,
                transfer: None,
                replaces: None,
                keep: None,
            });
            let told_saved = vec![Seq(event as u64)];
            self.evidence
                .asked
                .insert(event, Asked { id, account, submitted_at: None, refused: None, told_saved });
        }
        self.evidence.larkspur =
            [first].into_iter().chain((2..=12).map(|height| block(height, 0, 0))).collect();
        self.evidence.depth12 = [(Height(1), Millis(12))].into();
    }

    fn pay(&mut self, genesis: &Genesis, payments: &[usize], signers: &[Seat]) {
        let orders: Vec<_> = self.scenario.orders().collect();
        let output =
            |&n: &usize| TxOut { value: orders[n].sats.into(), script_pubkey: orders[n].recipient.script() };
        let paid: Amount = payments.iter().map(|n| output(n).value).sum();
        let holdings = Sats(VAULT - paid.to_sat() - BASALT_FEE);
        let leaf = self.vault.leaf(Path::Normal);
        let mark = mark(payments.len() as u64, FEE.saturating_mul(payments.len().min(3) as u64));
        let outputs =
            [self.vault.output(holdings), mark].into_iter().chain(payments.iter().map(output)).collect();
        let mut payout = spend(leaf, [genesis.basalt.baton], outputs);
        let sighash = leaf.sighashes(&payout, &[self.vault.output(Sats(VAULT))]).unwrap()[0];
        payout.input[0].witness =
            forge_witness(leaf, |seat| signers.contains(&seat).then(|| secret(seat).sign(&sighash)));
        let header = self.evidence.basalt[0].header;
        self.evidence.basalt.push(Block { header, txdata: vec![payout] });

        let crate::scenario::Funding { bystander, max_fee, .. } = self.scenario.funding();
        let change = max_fee.saturating_sub(FEE).saturating_mul(3);
        let owed = bystander + change;
        let vault = VaultSummary {
            holdings,
            owed,
            reserve: holdings.saturating_sub(owed),
            fee_outputs: Sats::ZERO,
            limit_left_for_payouts: Sats::ZERO,
            limit_left_for_sweeps: Sats::ZERO,
            safe_to_forget: api::SafeToForget { before: Epoch::ZERO, except: Vec::new() },
            deposits: 0,
            deposits_credited: 0,
            baton: genesis.basalt.baton,
            pending_payouts: 0,
            addresses: Vec::new(),
        };
        let balances =
            [(KEYRING.bystander().key(), bystander), (KEYRING.account(AccountId(0)).key(), change)];
        self.evidence.books = Some(Books { vault, balances: balances.into() });
    }

    /// Mines an unsigned transaction, and returns its first output.
    fn mine(&mut self, coins: &[OutPoint], outputs: Vec<TxOut>) -> OutPoint {
        let tx = spend(self.vault.leaf(Path::Normal), coins.iter().copied(), outputs);
        let first = OutPoint::new(tx.compute_txid(), 0);
        self.evidence.basalt.push(Block { header: self.evidence.basalt[0].header, txdata: vec![tx] });
        first
    }

    /// The addresses of epochs 0, 1 and 2.
    fn elect_twice(&mut self) -> Vec<Vault> {
        Arc::make_mut(&mut self.evidence.genesis).params.epoch_blocks = 5;
        committees::elections(&self.evidence).into_values().collect()
    }

    fn first_payouts_baton(&self) -> OutPoint {
        OutPoint::new(self.evidence.basalt[1].txdata[0].compute_txid(), 0)
    }

    /// Mines a payout that passes `baton` to the second address and pays nothing but a fee output for the first.
    fn make_fee_output(&mut self, baton: OutPoint, vaults: &[Vault], sats: u64) -> OutPoint {
        let mut mined = self.evidence.basalt.iter().flat_map(|block| &block.txdata);
        let value = mined.find(|tx| tx.compute_txid() == baton.txid).unwrap().output[0].value;
        let outputs = [Sats(value.to_sat() - sats), Sats(sats)];
        let mark = mark(3, FEE.saturating_mul(3));
        self.mine(&[baton], vec![vaults[1].output(outputs[0]), mark, vaults[0].output(outputs[1])])
    }

    fn with(&self, verdict: Verdict) -> Vec<&'static str> {
        let promises = Audit::of(&self.scenario, &self.evidence).promises(&self.evidence);
        promises
            .into_iter()
            .filter(|promise| promise.verdict == verdict)
            .map(|promise| promise.name)
            .collect()
    }

    fn broken(&self) -> Vec<&'static str> {
        self.with(Verdict::Broken)
    }
}

/// It relies on block 1, and asks 1,000 sat of each deposit.
fn mark(paid: u64, fees: Sats) -> TxOut {
    let data = borsh::to_vec(&(*b"LKB", paid, (1_u64, hash(1, 0)), fees, [5_000_u32, 1_000])).unwrap();
    let script_pubkey = ScriptBuf::new_op_return(PushBytesBuf::try_from(data).unwrap());
    TxOut { value: Amount::ZERO, script_pubkey }
}

fn committee(vault: &Vault) -> Committee {
    let members =
        vault.signers().members().iter().map(|member| Candidate { key: member.key, weight: member.weight });
    Committee {
        epoch: vault.epoch(),
        script: vault.script_pubkey().into(),
        members: members.collect(),
        deadline: vault.signers().deadline(),
        in_office_basalt_height: BasaltHeight::ZERO,
    }
}

fn hash(height: u8, branch: u8) -> BlockHash {
    BlockHash(std::array::from_fn(|index| if index == 0 { branch } else { height }))
}

/// A block of `branch` on a parent of `parent_branch`. It is made at as many milliseconds as it is high.
fn block(height: u8, branch: u8, parent_branch: u8) -> BlockSummary {
    BlockSummary {
        height: Height(height.into()),
        hash: hash(height, branch),
        parent: hash(height - 1, parent_branch),
        slot: Slot(height.into()),
        time_ms: Millis(height.into()),
        rig: 0,
        producer: KEYRING.producer(0).key(),
        orphans: Vec::new(),
        basalt_height: BasaltHeight::ZERO,
        withdrawals: 3,
        price: chain::Params::default().opening_price,
        paid: 0,
        fees: FEE.saturating_mul(3),
        credited: Vec::new(),
        requests: Vec::new(),
        sealed: false,
    }
}

fn secret(seat: Seat) -> SecretKey {
    match seat {
        Seat::Device(number) => KEYRING.device(number.into()),
        Seat::Member(_) => KEYRING.producer(0),
    }
}

#[test]
fn an_honest_run_keeps_every_promise() {
    assert_eq!(Run::honest().with(Verdict::Held).len(), 8);
}

#[test]
fn a_third_payment_of_two_identical_withdrawals_is_caught() {
    assert!(Run::paying(&[0, 1, 2, 0], &QUORUM).broken().contains(&"exactly_once"));
}

#[test]
fn a_dropped_payment_breaks_a_finished_run_and_only_delays_an_unfinished_one() {
    let mut run = Run::paying(&[0, 1], &QUORUM);
    assert!(run.broken().contains(&"exactly_once"));

    (run.evidence.unfinished, run.evidence.books) = (Some("it gave up".into()), None);
    assert!(run.broken().is_empty());
    assert!(run.with(Verdict::Unfinished).contains(&"exactly_once"));
}

#[test]
fn a_payment_before_depth_12_is_caught() {
    let mut run = Run::honest();
    run.evidence.depth12.clear();
    assert_eq!(run.broken(), ["exactly_once"]);
}

#[test]
fn a_swapped_pair_is_caught() {
    let broken = Run::paying(&[0, 2, 1], &QUORUM).broken();
    assert!(broken.contains(&"in_order") && !broken.contains(&"exactly_once"));
}

#[test]
fn a_spend_that_lacks_either_layer_is_caught() {
    let devices_alone = [Seat::Device(0), Seat::Device(1), Seat::Device(2)];
    assert_eq!(Run::paying(&[0, 1, 2], &devices_alone).broken(), ["both_layers"]);
    assert_eq!(Run::paying(&[0, 1, 2], &[Seat::Device(0), Seat::Member(0)]).broken(), ["both_layers"]);
}

#[test]
fn a_spend_by_aggregate_keys_passes_only_if_every_key_has_signed_it() {
    for way in [Way::KeyPath, Way::OneKey(0), Way::TwoKeys { devices: 1, members: 0 }] {
        let signed_by_first = |groups: usize| {
            let mut run = Run::honest();
            let (spend, payout) = (run.vault.expand(way).unwrap(), &mut run.evidence.basalt[1].txdata[0]);
            let sighash = spend.sighashes(payout, &[run.vault.output(Sats(VAULT))]).unwrap()[0];
            let sign = |group: &Group| {
                let secrets: Vec<_> = group.seats.iter().copied().map(secret).collect();
                sign_together(&group.key, &Vec::from_iter(&secrets), &sighash).unwrap()
            };
            let mut signatures: Vec<_> = spend.groups().iter().map(sign).collect();
            signatures.iter_mut().skip(groups).for_each(|signature| signature.0[63] ^= 1);
            payout.input[0].witness = spend.witness(&signatures).unwrap();
            run
        };
        let groups = if let Way::TwoKeys { .. } = way { 2 } else { 1 };

        assert!(signed_by_first(groups).broken().is_empty(), "{way}");
        assert_eq!(signed_by_first(groups - 1).broken(), ["both_layers"], "{way}");
    }
}

#[test]
fn a_node_that_reports_another_weight_is_caught() {
    let mut run = Run::honest();
    run.evidence.committees.get_mut(&NodeId::Device(1)).unwrap()[0].members[0].weight.0 += 1;
    assert_eq!(run.broken(), ["one_committee"]);
}

#[test]
fn a_coin_left_at_the_old_address_is_caught() {
    let mut run = Run::honest();
    Arc::make_mut(&mut run.evidence.genesis).params.epoch_blocks = 10;
    let elected = committees::elections(&run.evidence);
    run.evidence.committees.values_mut().for_each(|list| list.push(committee(&elected[&Epoch(1)])));
    assert_eq!(run.broken(), ["nothing_stranded"]);
}

#[test]
fn a_saved_that_was_taken_back_is_caught() {
    let mut run = Run::honest();
    run.evidence.asked.get_mut(&2).unwrap().told_saved.push(Seq(1));
    assert_eq!(run.broken(), ["faults_cost_time_only"]);
}

#[test]
fn one_satoshi_too_many_in_an_account_is_caught() {
    let mut run = Run::honest();
    let balances = &mut run.evidence.books.as_mut().unwrap().balances;
    *balances.entry(KEYRING.account(AccountId(0)).key()).or_default() += Sats(1);
    assert_eq!(run.broken(), ["books"]);
}

#[test]
fn a_mark_that_misstates_the_fees_is_caught_even_if_the_nodes_believe_it() {
    let mut run = Run::honest();
    run.evidence.basalt[1].txdata[0].output[1] = mark(3, FEE.saturating_mul(2));
    let vault = &mut run.evidence.books.as_mut().unwrap().vault;
    (vault.owed, vault.reserve) = (vault.owed + FEE, vault.reserve.saturating_sub(FEE));
    assert!(run.broken().contains(&"books"));
}

#[test]
fn late_deposits_that_are_swept_twice_are_credited_with_all_but_the_posted_fee() {
    let mut run = Run::honest();
    let (vaults, before) = (run.elect_twice(), run.evidence.books.clone().unwrap());
    let [alice, bob] = [1, 2].map(|number| KEYRING.account(AccountId(number)).key());

    let baton = run.mine(&[run.first_payouts_baton()], vec![vaults[1].output(before.vault.holdings)]);
    let deposits = [(alice, 31_000), (bob, 11_000)].map(|(account, sats)| {
        let memo =
            TxOut { value: Amount::ZERO, script_pubkey: chain::deposit_memo(&[(account, Sats(sats))]) };
        run.mine(&[OutPoint::null()], vec![vaults[0].output(Sats(sats)), memo])
    });
    // The baton moves on before their sweep is mined.
    run.mine(&[baton], vec![vaults[2].output(before.vault.holdings)]);
    let swept = run.mine(&deposits, vec![vaults[1].output(Sats(42_000))]);
    run.mine(&[swept], vec![vaults[2].output(Sats(42_000))]);

    let mut books_pass_with = |credits: [u64; 2]| {
        let Books { vault, balances } = before.clone();
        let (holdings, owed) = (vault.holdings + Sats(42_000), vault.owed + Sats(credits.iter().sum()));
        let vault = VaultSummary { holdings, owed, reserve: holdings.saturating_sub(owed), ..vault };
        let balances = balances.into_iter().chain([alice, bob].into_iter().zip(credits.map(Sats)));
        run.evidence.books = Some(Books { vault, balances: balances.collect() });
        run.with(Verdict::Held).contains(&"books")
    };
    assert!(books_pass_with([30_000, 10_000]));
    for wrong in [[29_999, 10_000], [30_000, 10_001], [30_001, 9_999]] {
        assert!(!books_pass_with(wrong), "{wrong:?}");
    }
}

#[test]
fn a_sweep_may_burn_its_fee_output_and_not_one_satoshi_more() {
    let fees_hold = |delivered| {
        let mut run = Run::honest();
        let vaults = run.elect_twice();
        let coin = run.mine(&[OutPoint::null()], vec![vaults[0].output(Sats(50_000))]);
        let baton = run.make_fee_output(run.first_payouts_baton(), &vaults, 3_000);
        run.mine(&[OutPoint { vout: 2, ..baton }, coin], vec![vaults[1].output(Sats(delivered))]);
        run.with(Verdict::Held).contains(&"fees")
    };

    assert!(fees_hold(50_000) && !fees_hold(49_999));
}

#[test]
fn fee_outputs_that_hold_users_money_are_caught() {
    let fees_hold = |beyond_the_reserve| {
        let mut run = Run::honest();
        let (vaults, reserve) = (run.elect_twice(), run.evidence.books.as_ref().unwrap().vault.reserve);
        run.make_fee_output(run.first_payouts_baton(), &vaults, reserve.0 + beyond_the_reserve);
        run.with(Verdict::Held).contains(&"fees")
    };

    assert!(fees_hold(0) && !fees_hold(1));
}

#[test]
fn payouts_may_take_the_limit_at_once_and_a_144th_of_it_for_each_block() {
    let fees_hold = |[first, second]: [u64; 2]| {
        let mut run = Run::honest();
        Arc::make_mut(&mut run.evidence.genesis).params.daily_fee_limit = Sats(144_000);
        let vaults = run.elect_twice();
        // Blocks in which nothing is spent do not add up to a higher limit.
        (0..5).for_each(|_| _ = run.mine(&[OutPoint::null()], Vec::new()));
        let baton = run.make_fee_output(run.first_payouts_baton(), &vaults, first);
        run.mine(&[OutPoint::null()], Vec::new());
        run.make_fee_output(baton, &vaults, second);
        run.with(Verdict::Held).contains(&"fees")
    };

    assert!(fees_hold([145_000, 2_000]));
    assert!(!fees_hold([145_001, 0]) && !fees_hold([145_000, 2_001]));
}

#[test]
fn the_change_of_a_fee_output_may_be_spent_again_once_it_is_buried() {
    let fees_hold = |confirmations| {
        let mut run = Run::honest();
        Arc::make_mut(&mut run.evidence.genesis).params.daily_fee_limit = Sats(144_000);
        let vaults = run.elect_twice();
        let baton = run.make_fee_output(run.first_payouts_baton(), &vaults, 100_000);
        run.mine(&[OutPoint { vout: 2, ..baton }], vec![vaults[1].output(Sats(90_000))]);
        (2..confirmations).for_each(|_| _ = run.mine(&[OutPoint::null()], Vec::new()));
        run.make_fee_output(baton, &vaults, 100_000);
        run.with(Verdict::Held).contains(&"fees")
    };

    assert!(fees_hold(6) && !fees_hold(5));
}

#[test]
fn a_payouts_own_fee_counts_against_the_limit_less_what_users_paid() {
    let fees_hold = |limit| {
        let mut run = Run::honest();
        Arc::make_mut(&mut run.evidence.genesis).params.daily_fee_limit = Sats(limit);
        run.with(Verdict::Held).contains(&"fees")
    };

    // The payout costs 1,000 sat, and its three users have paid 765.
    assert!(fees_hold(234) && !fees_hold(233));
}

#[test]
fn a_reorg_above_a_block_does_not_move_the_time_it_reached_depth_12() {
    let mut tree = BlockTree::new(hash(0, 0));
    let rival = |height| BlockSummary { time_ms: Millis(99), ..block(height, 1, u8::from(height > 2)) };
    assert!(
        (1..=12).map(|height| block(height, 0, 0)).chain((2..=13).map(rival)).all(|block| tree.insert(block))
    );

    let times = tree.depth12_times(&tree.final_chain(Some(hash(13, 1))));

    assert_eq!(times, [(Height(1), Millis(12)), (Height(2), Millis(99))].into());
}

#[test]
fn a_void_election_that_took_office_breaks_a_promise() {
    // There are two elections at the same rate. The first `voters` members vote during the second to keep the first.
    let seats = |epoch: u32, block_seconds: u64, voters: usize| {
        let mut run = Run::honest();
        run.evidence.larkspur.extend((13..=2 * 2_880).map(|_| block(13, 0, 0)));
        (0..).zip(&mut run.evidence.larkspur).for_each(|(at, block)| block.slot = Slot(at * block_seconds));
        let vote = |member: &vault::Member| Recorded {
            kind: RequestKind::Vote,
            account: member.key,
            keep: Some(Epoch(1)),
            ..run.evidence.larkspur[0].requests[0]
        };
        run.evidence.larkspur[3_000].requests =
            run.evidence.genesis.committee.iter().take(voters).map(vote).collect();
        let elected = committee(&committees::elections(&run.evidence)[&Epoch(epoch)]);
        run.evidence.committees.values_mut().for_each(|list| list.push(elected.clone()));
        !run.broken().contains(&"one_committee")
    };

    assert!(seats(1, 39, 0) && !seats(1, 41, 0));
    assert!(seats(2, 60, 20) && !seats(2, 60, 0));
    assert!(!seats(1, 60, 20), "votes do not reach back");
}
