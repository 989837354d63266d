//! A short history is written, and real nodes go on from it.

use std::collections::BTreeMap;
use std::fs;

use lab::cluster::Derivation;
use lab::history::{self, Size, Trial};

use crate::stage::wait_for_turn;

#[tokio::test(flavor = "multi_thread")]
async fn nodes_pay_on_from_a_written_history_and_an_empty_one_checks_all_of_it() {
    let _turn = tokio::task::block_in_place(wait_for_turn);
    let dir = tempfile::tempdir().unwrap();
    let size = Size { epochs: 3, epoch_blocks: 200, accounts: 500, ..Size::default() };

    let written = history::write(dir.path(), size, drop).unwrap();
    // The last election has only just closed, and the newest withdrawals and deposits are still on their way.
    assert_eq!((written.blocks, written.offices), (600, 2));
    assert!((2_800..3_150).contains(&written.withdrawals), "{written:?}");
    assert!(written.deposits >= 38 * u64::from(written.basalt_blocks - 8), "{written:?}");

    let files = || fs::read_dir(dir.path().join("node/store")).unwrap().map(|file| file.unwrap().path());
    let store = || BTreeMap::from_iter(files().map(|file| (file.clone(), fs::read(file).unwrap())));
    let (before, binary) = (store(), env!("CARGO_BIN_EXE_larkspur").into());
    // It fails unless the vault is recycled, every withdrawal is paid, and the empty node reaches the newest seal.
    let trial = Trial {
        binary,
        release_binary: None,
        blocks: 10,
        sync: true,
        replay: false,
        derivation: Derivation::SHARED,
    };
    let costs = history::measure(dir.path(), trial).await.unwrap();
    assert!(costs.payouts.count > 0 && costs.sync.is_some());
    let said = fs::read_to_string(dir.path().join("cluster/audit.log")).unwrap();
    assert_eq!(Vec::from_iter(costs.audits.iter().map(|it| it.exit_code)), [Some(0); 2], "{said}");
    assert!(store() == before, "the nodes wrote to the history that they share");
}

#[test]
fn a_busy_history_pays_its_withdrawals_and_credits_its_deposits_by_address_through_a_change_of_office() {
    let _turn = wait_for_turn();
    let dir = tempfile::tempdir().unwrap();
    let size =
        Size { epochs: 2, epoch_blocks: 200, accounts: 500, busy: true, aged_days: 1, ..Size::default() };

    let written = history::write(dir.path(), size, drop).unwrap();

    assert!(written.offices == 1 && written.withdrawals > 11_000, "{written:?}");
    assert!(written.deposits >= 139 * u64::from(written.basalt_blocks - 12), "{written:?}");
}
