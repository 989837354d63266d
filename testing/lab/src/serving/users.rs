//! The accounts, a few of which are far busier than the rest, and the withdrawals that they sign.

use chain::Request;
use primitives::{GenesisHash, Height, Key, RequestId, Sats};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::history::{Size, traffic};

/// The first accounts are exchanges, which make this share of all calls.
const EXCHANGES: usize = 5;
const EXCHANGES_SHARE: f64 = 0.3;
/// The last accounts only send the steady traffic in the background, so the balances of the others are known.
const BACKGROUND: usize = 100;
pub(super) const LEAST_ACCOUNTS: u64 = 2 * BACKGROUND as u64;

/// A signed withdrawal.
#[derive(Clone)]
pub(super) struct Order {
    pub(super) id: RequestId,
    pub(super) request: Request,
}

impl From<Request> for Order {
    fn from(request: Request) -> Self {
        Self { id: request.id(), request }
    }
}

pub(super) struct Users {
    network: GenesisHash,
    accounts: traffic::Users,
    nonces: Vec<u64>,
    /// How many withdrawals the history has.
    in_history: u64,
    /// How many there are in all. Each has a recipient of its own.
    signed: u64,
    pub(super) random: ChaCha8Rng,
}

impl Users {
    pub(super) fn after(history: Size, network: GenesisHash) -> Self {
        let accounts = traffic::Users::new(history);
        let in_history = accounts.withdrawals_at(Height(history.blocks())).end;
        let nonce = |account| in_history.saturating_sub(account).div_ceil(history.accounts);
        Self {
            network,
            accounts,
            nonces: (0..history.accounts).map(nonce).collect(),
            in_history,
            signed: in_history,
            random: ChaCha8Rng::seed_from_u64(1),
        }
    }

    /// How many accounts there are to draw from.
    pub(super) fn count(&self) -> usize {
        self.nonces.len() - BACKGROUND
    }

    pub(super) fn key(&self, account: usize) -> Key {
        self.accounts.whose(account as u64).key()
    }

    /// So many withdrawals, from the first `among` accounts.
    pub(super) fn orders(&mut self, count: usize, among: usize) -> Vec<Order> {
        let mut draw = |_| {
            let among = if self.random.random_bool(EXCHANGES_SHARE) { among.min(EXCHANGES) } else { among };
            self.random.random_range(0..among)
        };
        let accounts = Vec::from_iter((0..count).map(&mut draw));
        self.sign(accounts)
    }

    pub(super) fn background_orders(&mut self, count: usize) -> Vec<Order> {
        self.sign((self.count()..self.nonces.len()).cycle().take(count))
    }

    /// The next withdrawal of each of `accounts`.
    pub(super) fn sign(&mut self, accounts: impl IntoIterator<Item = usize>) -> Vec<Order> {
        let number = |account: usize| {
            self.nonces[account] += 1;
            self.signed += 1;
            (account, self.nonces[account] - 1, self.signed)
        };
        let numbered = Vec::from_iter(accounts.into_iter().map(number));
        let sign = |(account, nonce, number): (usize, u64, u64)| {
            let (script, amount) = (chain::testing::recipient(number as usize), Sats(1_000 + number % 1_000));
            Request::withdraw(self.network, self.accounts.whose(account as u64), nonce, script, amount).into()
        };
        numbered.into_par_iter().map(sign).collect()
    }

    /// Withdrawals from all over the history, if there is one.
    pub(super) fn old_orders(&mut self, count: u64) -> Vec<Order> {
        let draw = |_| self.random.random_range(0..self.in_history);
        let numbers = Vec::from_iter((0..count.min(self.in_history)).map(draw));
        numbers.into_par_iter().map(|number| self.accounts.withdrawal(self.network, number).into()).collect()
    }
}
