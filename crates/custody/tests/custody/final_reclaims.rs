//! The final entry of a reclaimed payment stays as it is, through late sightings, upgrades and lost disks.

use chain::BURIED_DEPTH;
use deposits::status::deposits::DepositStatus;
use policy::tx::deposit::Deposit;
use primitives::{Key, Millis, Sats};
use vault::RECLAIM_AFTER_BLOCKS;

use crate::attribution::entry;
use crate::bench::{Bench, COIN};
use crate::deposit_answers::{peer, upgrade_the_shop, wipe_the_shop};
use crate::deposit_log::{of_sightings, paid};
use crate::deposits::amend_to_the_second_rules;
use crate::forwarding::{pay, reclaim, shop};

/// Release 0.2.0 had no such table.
const AMOUNTS: &str = "deposits/reclaimed-amounts";

/// A payment that no node knows, and whose reclaim has six confirmations.
fn reclaimed(bench: &mut Bench, epoch: usize) -> Deposit {
    let deposit = pay(bench, epoch, 1, 400_000, Sats(256));
    wipe_the_shop(bench);
    (0..RECLAIM_AFTER_BLOCKS).for_each(|_| _ = bench.ledger.mine());
    bench.save(&[]);
    bench.ledger.submit(reclaim(bench, epoch, 1, &deposit)).unwrap();
    bench.mine(BURIED_DEPTH);
    bench.run(Millis(10_000));
    deposit
}

fn final_entry(bench: &Bench, node: Key, deposit: &Deposit) -> DepositStatus {
    let told = entry(bench, node, deposit.outpoint).unwrap();
    assert!(!told.is_provisional, "{told:?}");
    told
}

/// A miner records it, although no node offers it.
fn seal_sighting(bench: &mut Bench, epoch: usize, deposit: &Deposit) {
    let sighting = chain::Sighting { epoch: bench.vault(epoch).epoch(), ..paid(bench, deposit) };
    bench.grow_with(of_sightings(&[sighting]));
    bench.save(&[]);
    bench.run(Millis(5_000));
}

#[test]
fn a_reclaim_that_release_0_2_0_filled_in_from_a_late_sighting_stays_whole() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = reclaimed(&mut bench, 0);
    bench.save(&[]);
    seal_sighting(&mut bench, 0, &deposit);

    upgrade_the_shop(&mut bench, &[AMOUNTS]);
    bench.run(Millis(10_000));

    let told = final_entry(&bench, shop(), &deposit);
    assert_eq!(told.announcement.map(|it| it.deposit), Some(deposit));
    assert_eq!(final_entry(&bench, peer(), &deposit), told);
}

#[test]
fn a_reclaim_that_release_0_2_0_called_final_ahead_of_the_seals_stays_final() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = reclaimed(&mut bench, 0);

    upgrade_the_shop(&mut bench, &[AMOUNTS]);
    bench.run(Millis(10_000));

    let told = final_entry(&bench, shop(), &deposit);
    bench.save(&[]);
    assert_eq!(final_entry(&bench, peer(), &deposit), told);
}

#[test]
fn under_the_second_rules_an_unsighted_reclaim_has_its_amount_and_its_set_and_no_miner_changes_it() {
    let mut bench = Bench::new(&[COIN; 5]);
    amend_to_the_second_rules(&mut bench);
    bench.run(Millis(5_000));
    bench.mine(1);
    let deposit = reclaimed(&mut bench, 1);
    bench.save(&[]);

    let told = final_entry(&bench, peer(), &deposit);
    assert_eq!((told.paid, told.reclaimed_from), (Some(deposit.amount), Some(bench.vault(1).epoch())));
    seal_sighting(&mut bench, 1, &deposit);
    assert_eq!(final_entry(&bench, shop(), &deposit), told);
}

/// Release 0.2.0 showed such entries so, and the chains do not tell its reclaims from later ones.
#[test]
fn under_the_first_rules_a_miner_can_fill_in_a_final_reclaim_but_only_with_the_truth() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = reclaimed(&mut bench, 0);
    bench.save(&[]);
    let told = final_entry(&bench, peer(), &deposit);
    assert_eq!((told.account, told.paid), (Some(deposit.account), None));

    seal_sighting(&mut bench, 0, &Deposit { amount: Sats(500_000), ..deposit });
    assert_eq!(final_entry(&bench, peer(), &deposit), told);

    seal_sighting(&mut bench, 0, &deposit);
    let filled = final_entry(&bench, peer(), &deposit);
    assert_eq!((filled.account, filled.state, filled.paid), (told.account, told.state, Some(deposit.amount)));
}
