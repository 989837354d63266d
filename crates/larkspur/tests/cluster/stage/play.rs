//! The network that a story begins with.

use chain::Request;
use lab::scenario::{
    AccountId, Action, ChainTime, DEFAULT_EMERGENCY_DELAY_BLOCKS, Event, FederationSize, Kind,
    OPENING_MARKET_RATE, Recipient,
};
use lab::{Cluster, Scenario};
use primitives::Sats;

pub(crate) const COIN: Sats = Sats(100_000_000);

/// In sat/vB, a market in which no story's reserve pays for the smallest payout.
pub(crate) const UNAFFORDABLE_MARKET: u64 = 100_000;

const HIGHEST_MARKET: f64 = 1_200.0;
const ACCOUNTS: u64 = 40;
const KINDS: [Kind; 5] = [Kind::P2wpkh, Kind::P2tr, Kind::P2pkh, Kind::P2sh, Kind::P2wsh];

pub(crate) struct Play {
    /// A process each, with the opening shares of its keys. They add up to 1.
    pub(crate) pools: Vec<Vec<f64>>,
    pub(crate) federation: FederationSize,
    pub(crate) coins: Vec<Sats>,
    pub(crate) epoch_blocks: u32,
    pub(crate) emergency_delay_blocks: u32,
    /// Blocks that are mined by hand come in every slot, so by default no election is void.
    pub(crate) min_rate_percent: u8,
    /// The most withdrawals that the story may ask for.
    pub(crate) withdrawals: u64,
    /// The smallest of them.
    pub(crate) amount: Sats,
}

impl Default for Play {
    /// The real federation and a full committee, in an epoch that does not end.
    fn default() -> Self {
        Self {
            pools: vec![vec![0.05; 10]; 2],
            federation: FederationSize::default(),
            coins: vec![COIN; 20],
            epoch_blocks: 100_000,
            emergency_delay_blocks: DEFAULT_EMERGENCY_DELAY_BLOCKS,
            min_rate_percent: 0,
            withdrawals: 500,
            amount: Sats(100_000),
        }
    }
}

impl Play {
    /// Long enough not to end by itself in one scene, and short enough for a test to mine the rest of it.
    pub(crate) const SHORT_EPOCH: u32 = 1_000;

    /// The lab puts key I in process I mod N.
    pub(super) fn keys(&self) -> Vec<Vec<usize>> {
        let keys = |(pool, shares): (usize, &Vec<f64>)| {
            (pool..).step_by(self.pools.len()).take(shares.len()).collect()
        };
        self.pools.iter().enumerate().map(keys).collect()
    }

    pub(super) fn scenario(&self) -> Scenario {
        let keys = self.keys().concat();
        let mut producers = vec![0.0; keys.iter().max().unwrap() + 1];
        keys.iter().zip(self.pools.concat()).for_each(|(&key, share)| producers[key] = share);

        // These never fire. They raise each rig's ceiling, so that any one of them can carry the chain.
        let ceilings = keys.into_iter().map(|producer| Action::Hashrate { producer, share: 1.0 });
        // Nor do these. They make clients offer enough for any market fee rate that a story sets by hand.
        let markets = [HIGHEST_MARKET, OPENING_MARKET_RATE].map(|sat_per_vb| Action::Feerate { sat_per_vb });
        let actions =
            (0..self.withdrawals).map(|number| self.withdrawal(number)).chain(ceilings).chain(markets);
        Scenario {
            name: "test".into(),
            vault_outputs: self.coins.clone(),
            producers,
            federation: self.federation,
            epoch_blocks: self.epoch_blocks,
            emergency_delay_blocks: self.emergency_delay_blocks,
            min_rate_percent: self.min_rate_percent,
            self_vote_seconds: chain::SELF_VOTE_SECONDS,
            basalt_limits: 1,
            ends_with_recycle: false,
            consolidation: true,
            operators: true,
            references: false,
            from_release: false,
            aged_days: 0,
            has_spare_rig: true,
            fee_market: Default::default(),
            machines: Default::default(),
            reserve: None,
            events: actions.map(|action| Event { at: ChainTime(0.0), action }).collect(),
        }
    }

    /// No two are alike, so that two payments which trade places are noticed.
    fn order(&self, number: u64) -> (AccountId, Recipient, Sats) {
        let recipient = Recipient { to: number % 7, kind: KINDS[number as usize % KINDS.len()] };
        (AccountId(number % ACCOUNTS), recipient, self.amount + Sats(number))
    }

    fn withdrawal(&self, number: u64) -> Action {
        let (account, recipient, sats) = self.order(number);
        Action::Withdraw { account, recipient, sats }
    }

    /// The request that the lab's client makes for that withdrawal.
    pub(super) fn signed(&self, number: u64, cluster: &Cluster) -> Request {
        let (account, recipient, sats) = self.order(number);
        let (network, secret) = (cluster.genesis().hash(), cluster.keyring().account(account));
        Request::withdraw(network, &secret, number / ACCOUNTS, recipient.script(), sats)
    }
}
