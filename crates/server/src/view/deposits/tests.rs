//! What the API makes of states that real processes reach only by chance.

use bitcoin::OutPoint;
use chain::testing::Network;
use replica::{Config, PeerId, Replica};
use signer::Storage;
use store::MemoryStore;

use super::*;

fn saved_deposit(is_provisional: bool) -> Deposit {
    let config = Config {
        genesis: Network::default().genesis,
        id: PeerId([0; 32]),
        keys: vec![],
        rigs: vec![],
        self_vote_seconds: None,
        entropy: [0; 32],
    };
    let store = MemoryStore::shared();
    let record = Storage::in_stores(store.clone(), MemoryStore::shared());
    let replica = Replica::open(config, store, record, Network::LATE).unwrap();
    let view = View::new(&replica, Network::LATE);
    let deposits =
        Deposits { view: &view, backs_credits: true, fees: None, delays: DepositDelays::new(&view) };

    deposits.describe(&DepositStatus {
        outpoint: OutPoint::null(),
        account: None,
        paid: None,
        mined_at: None,
        changed_at: BasaltHeight::ZERO,
        repaid: Sats::ZERO,
        announcement: None,
        reclaimed_from: None,
        sighted_in: None,
        is_provisional,
        is_released: true,
        is_unsure: false,
        state: DepositState::Kept { output: OutPoint::null(), amount: Sats(1), height: None },
    })
}

#[test]
fn a_saved_deposit_is_final_only_once_it_is_not_provisional() {
    for is_provisional in [false, true] {
        let shown = saved_deposit(is_provisional);
        assert_eq!(
            (shown.state, shown.provisional, shown.is_final),
            (State::Saved, is_provisional, !is_provisional)
        );
    }
}
