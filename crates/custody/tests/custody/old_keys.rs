//! Members need not guard their keys once their set is safe to forget, so hostile devices may come to own its address outright.
//! They can take what is sent there, and must gain no hold on the rest of the vault.

use basalt::faucet::double_spend;
use bitcoin::{OutPoint, TxOut};
use books::coins::CONNECTOR;
use chain::testing::account;
use chain::{BURIED_DEPTH, Params};
use policy::tx::proposal::Terms;
use primitives::Sats;

use crate::bench::{Bench, COIN, devices};
use crate::deposits::spend_as_old_signers;
use crate::forgetting::forget_the_first_set;
use crate::recycling::finish;
use crate::strangers::{memo, output, wallet};

const LIMIT: u64 = 1_440_000;
/// For one input by the script.
const FEE: u64 = 700;

/// The devices propose nothing but what a test asks for.
fn with_stolen_keys(reserve: u64, params: Params) -> Bench {
    let mut bench = Bench::with(&[COIN; 3], reserve, params);
    forget_the_first_set(&mut bench);
    bench.mute = devices(0..15);
    bench
}

fn coins_at_the_old_address(bench: &Bench) -> (Vec<OutPoint>, u64) {
    let coins = Vec::from_iter(bench.witness().addresses().coins(&bench.vault(0)));
    (coins.iter().map(|it| it.0).collect(), coins.iter().map(|it| it.1.0).sum())
}

/// Spends all that is at the old address, for the least fee that is relayed.
fn move_everything(bench: &mut Bench, to: impl Fn(&Bench, u64) -> Vec<TxOut>) {
    let (coins, sats) = coins_at_the_old_address(bench);
    let tx = spend_as_old_signers(bench, &coins, to(bench, sats - FEE * coins.len() as u64));
    bench.ledger.mine_privately([tx]);
    bench.mine(1);
    assert!(bench.ledger.coin(&coins[0]).is_none());
}

fn take_everything(bench: &mut Bench) {
    move_everything(bench, |_, sats| vec![output(&wallet(9).0, sats)]);
}

/// Pays the old address, and has the honest members sign the payout that sends fee outputs after it.
fn draw_fee_outputs(bench: &mut Bench) {
    bench.send(&vec![bench.vault(0).output(Sats(20_000)); 95]);
    bench.mine(1);
    if let Ok(payout) = bench.signed_for(Terms::Payout(bench.payout_terms())) {
        bench.ledger.submit(payout).unwrap();
    }
    bench.mine(1);
}

#[test]
fn a_deposit_that_old_keys_strip_of_its_claim_is_not_taken_for_the_reserve() {
    let mut bench = with_stolen_keys(1_000_000, Params::default());
    bench.deposit(0, &account(9), 10 * COIN);
    bench.mine(1);
    move_everything(&mut bench, |bench, sats| vec![bench.vault(0).output(Sats(sats))]);
    bench.mine(BURIED_DEPTH);

    for _ in 0..4 {
        draw_fee_outputs(&mut bench);
        move_everything(&mut bench, |bench, sats| vec![bench.vault(0).output(Sats(sats))]);
    }
    take_everything(&mut bench);
    assert_eq!(bench.balance().shortfall, Sats::ZERO);
}

/// Over ten rounds, the thieves draw fee outputs and then spend them as `launder` says.
fn reserve_stays_within_the_limit(launder: impl Fn(&mut Bench)) {
    let mut bench = with_stolen_keys(2 * COIN, Params { daily_fee_limit: Sats(LIMIT), ..Params::default() });
    let (reserve, start) = (bench.balance().reserve, bench.ledger.height());
    for _ in 0..10 {
        draw_fee_outputs(&mut bench);
        launder(&mut bench);
        bench.mine(BURIED_DEPTH);
    }
    let (lost, blocks) = (reserve.saturating_sub(bench.balance().reserve), bench.ledger.height() - start);
    assert!(lost > Sats(LIMIT / 4), "they drew no fee outputs");
    assert!(lost <= Sats(LIMIT + LIMIT * u64::from(blocks) / 144), "{lost} in {blocks} blocks");
}

#[test]
fn a_fee_output_that_old_keys_spend_to_their_own_address_does_not_return_to_the_limit() {
    reserve_stays_within_the_limit(|bench| {
        move_everything(bench, |bench, sats| vec![bench.vault(0).output(Sats(sats))]);
        take_everything(bench);
    });
}

#[test]
fn a_fee_output_that_old_keys_deposit_to_their_own_account_does_not_return_to_the_limit() {
    reserve_stays_within_the_limit(|bench| {
        move_everything(bench, |bench, sats| vec![bench.vault(8).output(Sats(sats)), memo(&[(9, sats)])]);
    });
}

/// This set is not safe to forget yet. Even so, its keys may take only what is at their address.
#[test]
fn outputs_that_look_like_the_next_connector_are_not_taken_for_the_reserve() {
    let mut bench = Bench::with(&[COIN; 3], 200_000, Params::default());
    bench.elect();
    finish(&mut bench);
    (bench.mute, bench.unsweepable) = (devices(0..15), Some(bench.vault(0).epoch()));
    let coins = [bench.connector(0).unwrap(), bench.send(&[bench.vault(0).output(Sats(900_000))])];
    bench.mine(BURIED_DEPTH);
    bench.save(&[50_000]);
    let most_fee = |bench: &Bench| {
        custody::testing::most_fee(bench.witness(), &bench.chain, &Terms::Payout(bench.payout_terms()))
            .unwrap()
    };
    let before = most_fee(&bench);

    let tx = spend_as_old_signers(&bench, &coins, vec![bench.vault(0).output(CONNECTOR); 1_500]);
    bench.ledger.submit(tx).unwrap();
    bench.mine(BURIED_DEPTH);
    assert_eq!((bench.coins_at(0).len(), most_fee(&bench)), (1_499, before));
}

/// A deep reorg has cost the vault a deposit of account 9, and the operators have covered it.
fn with_an_advance() -> Bench {
    let mut bench = with_stolen_keys(1_000_000, Params::default());
    let deposit = bench.deposit(8, &account(9), COIN);
    let rival =
        double_spend(&bench.ledger.mempool().entries().find(|it| it.txid == deposit.txid).unwrap().tx);
    bench.mine(8);
    bench.save(&[]);
    bench.ledger.reorg(8).unwrap();
    bench.ledger.mine_privately([rival]);
    bench.mine(1);
    bench.save(&[]);
    bench.send(&[bench.vault(8).output(bench.chain.advanced())]);
    bench.mine(BURIED_DEPTH);
    bench
}

#[test]
fn a_deposit_at_a_forgotten_address_does_not_count_against_an_advance() {
    let mut bench = with_an_advance();
    for _ in 0..4 {
        bench.deposit(0, &account(9), COIN);
        bench.mine(BURIED_DEPTH);
        draw_fee_outputs(&mut bench);
        take_everything(&mut bench);
        assert_eq!(bench.balance().shortfall, Sats::ZERO);
    }
}

#[test]
fn a_swept_deposit_repays_no_advance_while_a_reorg_could_put_it_back_at_a_forgotten_address() {
    let mut bench = with_an_advance();
    bench.deposit(0, &account(9), 2 * COIN);
    bench.mine(BURIED_DEPTH);
    let coin = coins_at_the_old_address(&bench).0;
    let sweep = spend_as_old_signers(&bench, &coin, vec![bench.vault(8).output(Sats(2 * COIN - FEE))]);
    bench.ledger.mine_privately([sweep]);
    bench.mine(BURIED_DEPTH - 2);
    assert_eq!(bench.witness().reserve().loss(&bench.chain), bench.chain.advanced());
    bench.mine(1);
    assert_eq!(bench.witness().reserve().loss(&bench.chain), Sats::ZERO);
}

/// Basalt cannot revoke a key.
#[test]
fn old_keys_take_a_deposit_that_reaches_their_address_and_the_vault_loses_nothing() {
    let mut bench = with_stolen_keys(1_000_000, Params::default());
    let before = bench.balance();
    let deposit = bench.deposit(0, &account(1), COIN);
    bench.mine(1);
    let theft = spend_as_old_signers(&bench, &[deposit], vec![output(&wallet(9).0, COIN - FEE)]);
    bench.ledger.mine_privately([theft]);
    bench.mine(BURIED_DEPTH);

    assert!(bench.ledger.coin(&deposit).is_none());
    assert_eq!((bench.witness().basalt().credits(), bench.balance()), (0, before));
    bench.mute.clear();
    bench.save(&[2 * COIN]);
    bench.mine_slowly(2);
    assert_eq!(bench.paid(), bench.requested);
}
