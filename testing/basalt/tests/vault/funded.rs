//! A ledger with coins in a vault, and the question that every test asks of it: is this spend mined?

use basalt::{Ledger, Reject, Rules};
use bitcoin::{OutPoint, Transaction, TxOut};
use primitives::{BasaltHeight, Sats};
use vault::testing::{self, Keyring};
use vault::{Seat, Tier};

const COIN: Sats = Sats(100_000_000);

/// The interpreter's refusal. A test that expects it cannot pass on a mere mistake in fees or formats.
pub(crate) const SCRIPT_FAILS: Result<(), Reject> = Err(Reject::Script { input: 0 });

pub(crate) struct Funded {
    pub(crate) keyring: Keyring,
    /// What [`Self::unsigned`] spends.
    pub(crate) spent: Vec<TxOut>,
    /// What it pays.
    pub(crate) outputs: Vec<TxOut>,
    coins: Vec<OutPoint>,
    ledger: Ledger,
}

impl Funded {
    /// A ledger at height 0, with `coins` coins in the vault.
    pub(crate) fn new(keyring: Keyring, coins: usize) -> Self {
        let spent = vec![keyring.vault().output(COIN); coins];
        Self::holding(keyring, spent)
    }

    /// A ledger at height 0, with any coins.
    pub(crate) fn holding(keyring: Keyring, spent: Vec<TxOut>) -> Self {
        let ledger = Ledger::new(Rules::default(), spent.clone());
        let coins = ledger.coins().into_iter().map(|(coin, _)| coin).collect();
        let outputs = vec![keyring.vault().output(Sats(COIN.0 / 2))];
        Self { keyring, spent, outputs, coins, ledger }
    }

    pub(crate) fn mine_to(&mut self, height: BasaltHeight) {
        while self.ledger.height() < height.0 {
            self.ledger.mine();
        }
    }

    /// A spend of all the coins.
    pub(crate) fn unsigned(&self, tier: Tier) -> Transaction {
        testing::spend(self.keyring.vault().leaf(tier), self.coins.clone(), self.outputs.clone())
    }

    /// That spend as a coordinator would assemble it, if those `present` are enough.
    pub(crate) fn assembled(
        &self,
        tier: Tier,
        present: impl IntoIterator<Item = Seat>,
    ) -> Option<Transaction> {
        self.keyring.sign(tier, &self.unsigned(tier), &self.spent, present)
    }

    /// That spend as a coordinator would assemble it when everyone answers.
    pub(crate) fn honest(&self, tier: Tier) -> Transaction {
        self.assembled(tier, self.keyring.signers().seats()).unwrap()
    }

    /// That spend with the signatures of exactly `seats`, enough or not.
    pub(crate) fn signed_by(&self, tier: Tier, seats: impl IntoIterator<Item = Seat>) -> Transaction {
        self.keyring.sign_unchecked(tier, &self.unsigned(tier), &self.spent, &Vec::from_iter(seats))
    }

    /// Offers `spend` to a copy of the ledger, and checks that the next block bears the mempool's answer out.
    pub(crate) fn attempt(&self, spend: &Transaction) -> Result<(), Reject> {
        let mut ledger = self.ledger.clone();
        let answer = ledger.submit(spend.clone()).map(drop);
        let block = ledger.mine();

        assert_eq!(block.txdata.contains(spend), answer.is_ok());
        assert!(self.coins.iter().all(|coin| ledger.coin(coin).is_none() == answer.is_ok()));
        answer
    }
}
