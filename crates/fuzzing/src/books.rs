//! The books, given whatever Basalt could mine: odd payments to the vault, look-alike batons, thefts and reorgs.
//!
//! Oracle: taking a block back is the exact inverse of entering it; the balance agrees with a plain set of coins
//! and with the log of credits; no deposit is credited twice or for more than it paid; and nothing that strangers
//! do with their own coins lowers the reserve.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::testing::{Setup, account, recipient};
use chain::{Credit, Genesis};
use cosign::Books;
use cosign::basalt::BasaltTx;
use cosign::testing::{ScriptedBasalt, take_back, transaction};
use vault::testing::Keyring;
use vault::{BasaltHeight, Epoch, Sats, Vault};

use crate::{Outcome, encode};

/// Fewer than the books can take back.
const MOST_BLOCKS: usize = 12;

static START: LazyLock<(Genesis, Vec<Vault>, Sheet)> = LazyLock::new(|| {
    let mut genesis = Setup { accounts: 1, balance: Sats(2_000_000), ..Setup::default() }.genesis();
    let basalt = ScriptedBasalt::found(&mut genesis, &[Sats(1_000_000); 3]);
    let later = (1..3).map(|epoch| Keyring::new(Epoch(epoch), &[1], BasaltHeight(epoch)).vault().clone());
    let vaults = genesis.first_vault().into_iter().chain(later).collect();
    let books = Books::open(&genesis, &basalt.blocks[0]).expect("the block is that of genesis");
    let mut sheet = Sheet {
        books,
        basalt,
        coins: Vec::new(),
        made: Vec::new(),
        credits: Vec::new(),
        debited: 0,
        vault_has_spent: false,
    };
    sheet.add_coins(&sheet.basalt.blocks[0].transactions[0].clone());
    (genesis, vaults, sheet)
});

#[derive(BorshSerialize, BorshDeserialize)]
enum Step {
    Mine(Vec<Sketch>),
    TakeBack,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Sketch {
    spends_baton: bool,
    /// Places among the unspent coins.
    spends: [Option<u8>; 3],
    /// What a stranger's own coin adds.
    brings: u32,
    pays: Vec<(Payee, u32)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Payee {
    Vault(u8),
    Memo,
    /// The mark that would be right for a payout, or off by so much.
    Mark(u8),
    Stranger,
    Odd(Vec<u8>),
}

/// The books, and our own notes to hold them against.
#[derive(Clone)]
struct Sheet {
    books: Books,
    basalt: ScriptedBasalt,
    coins: Vec<(OutPoint, TxOut)>,
    made: Vec<(OutPoint, Sats)>,
    credits: Vec<Credit>,
    /// What payouts have taken off the debt.
    debited: u64,
    vault_has_spent: bool,
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    use Payee::{Mark, Memo, Odd, Stranger, Vault};
    let tx = |spends_baton, spend, brings, pays| Sketch {
        spends_baton,
        spends: [spend, None, None],
        brings,
        pays,
    };
    let deposit =
        |epoch| tx(false, None, 90_000, vec![(Vault(epoch), 80_000), (Memo, 0), (Odd(vec![0x51]), 1)]);
    let payout = |epoch| tx(true, None, 0, vec![(Vault(epoch), 900_000), (Mark(0), 0), (Stranger, 9_000)]);
    let look_alike = tx(false, None, 9_000, vec![(Vault(0), 5_000), (Mark(0), 0), (Stranger, 1_000)]);
    let sweep = |place| tx(false, Some(place), 0, vec![(Vault(1), 70_000)]);
    let stories = [
        vec![
            Step::Mine(vec![deposit(0), look_alike]),
            Step::TakeBack,
            Step::Mine(vec![deposit(0), payout(0)]),
        ],
        vec![Step::Mine(vec![deposit(1)]), Step::Mine(vec![payout(1)]), Step::TakeBack],
        vec![Step::Mine(vec![payout(1), deposit(0)]), Step::Mine(vec![sweep(5), sweep(0)])],
    ];
    stories.iter().map(|steps| steps.iter().flat_map(encode).collect()).collect()
}

pub(crate) fn run(mut input: &[u8]) -> Outcome {
    let (mut sheet, mut earlier, mut outcome) = (START.2.clone(), Vec::new(), Outcome::Refused);
    for step in std::iter::from_fn(|| Step::deserialize(&mut input).ok()).take(MOST_BLOCKS) {
        let before = sheet.clone();
        match step {
            Step::Mine(sketches) if sheet.mine(&sketches) => earlier.push(before),
            Step::Mine(_) => sheet.return_to(before),
            Step::TakeBack => {
                assert_eq!(take_back(&mut sheet.books), !earlier.is_empty());
                sheet.return_to(earlier.pop().unwrap_or(before));
            }
        }
        sheet.audit();
        outcome = Outcome::taken_if(outcome == Outcome::Taken || !sheet.credits.is_empty());
    }
    assert_eq!(
        borsh::from_slice::<Books>(&encode(&sheet.books)).expect("a snapshot can be read"),
        sheet.books
    );
    while let Some(before) = earlier.pop() {
        assert!(take_back(&mut sheet.books));
        sheet.return_to(before);
    }
    outcome
}

impl Sheet {
    fn return_to(&mut self, before: Self) {
        assert_eq!(self.books, before.books);
        *self = before;
    }

    /// False if the books raised an alarm.
    fn mine(&mut self, sketches: &[Sketch]) -> bool {
        let mut baton = (self.books.baton().outpoint, self.books.baton().paid.0);
        let transactions = sketches.iter().map(|sketch| self.transact(sketch, &mut baton)).collect();
        let entries = self.books.enter(&START.0, &self.basalt.mine(transactions));
        entries.map(|entries| self.credits.extend(entries.credits)).is_ok()
    }

    /// Makes a transaction that spends only what exists, and no more than it has.
    fn transact(&mut self, sketch: &Sketch, (baton, paid): &mut (OutPoint, u64)) -> BasaltTx {
        let at_baton = self.coins.iter().position(|(coin, _)| sketch.spends_baton && coin == baton);
        let (mut inputs, mut funds) = (Vec::new(), u64::from(sketch.brings));
        for place in at_baton.into_iter().chain(sketch.spends.iter().flatten().map(|&place| place.into())) {
            if place < self.coins.len() {
                let (coin, output) = self.coins.remove(place);
                self.vault_has_spent |=
                    START.1.iter().any(|vault| output.script_pubkey == *vault.script_pubkey());
                inputs.push(coin);
                funds += output.value.to_sat();
            }
        }
        inputs
            .push(OutPoint { vout: (self.made.len() + self.basalt.blocks.len()) as u32, ..OutPoint::null() });
        let paid_after = *paid + sketch.pays.len().saturating_sub(2) as u64;
        let output = |(payee, sats): &(Payee, u32)| {
            let value = funds.min(u64::from(*sats));
            funds -= value;
            TxOut { value: Amount::from_sat(value), script_pubkey: payee.script(paid_after) }
        };
        let tx = transaction(inputs, sketch.pays.iter().map(output).collect());
        if tx.inputs.contains(baton) {
            (*baton, *paid) = (OutPoint::new(tx.txid, 0), paid_after);
            let debit = |payment: &TxOut| payment.value.to_sat() + START.0.params.withdrawal_fee.0;
            self.debited += tx.outputs.iter().skip(2).map(debit).sum::<u64>();
        }
        self.add_coins(&tx);
        tx
    }

    fn add_coins(&mut self, tx: &BasaltTx) {
        for (coin, output) in (0..).map(|index| OutPoint::new(tx.txid, index)).zip(&tx.outputs) {
            self.made.push((coin, output.value.into()));
            self.coins.push((coin, output.clone()));
        }
    }

    fn audit(&self) {
        let (genesis, vaults, _) = &*START;
        let balance = self.books.balance(vaults);
        assert_eq!(balance.held + balance.shortfall, balance.owed + balance.uncredited + balance.reserve);
        let opening = START.2.books.balance(vaults);
        assert!(self.vault_has_spent || balance.reserve >= opening.reserve, "strangers drew on the reserve");

        let baton = self.books.baton();
        assert!(
            self.coins
                .iter()
                .any(|(coin, output)| (*coin, output.value.into()) == (baton.outpoint, baton.amount))
        );
        let worth = |vaults: &[Vault]| -> Sats {
            let is_at =
                |output: &TxOut| vaults.iter().any(|vault| output.script_pubkey == *vault.script_pubkey());
            let ours = self.coins.iter().filter(|(coin, output)| *coin == baton.outpoint || is_at(output));
            ours.map(|(_, output)| Sats::from(output.value)).sum()
        };
        // A plain payment to an address that the baton has yet to reach goes unnoticed.
        assert!(balance.held <= worth(vaults));
        assert_eq!(self.books.balance(&vaults[..1]).held, worth(&vaults[..1]));

        let mut deposits = BTreeSet::new();
        for (number, credit) in (0..).zip(&self.credits) {
            assert!(credit.number == number && deposits.insert(credit.deposit), "credited once, in order");
            let covers = |&(coin, paid): &(_, Sats)| {
                coin == credit.deposit && paid >= credit.amount + genesis.params.deposit_fee
            };
            assert!(self.made.iter().any(covers), "a credit is no more than its deposit");
        }
        // Only thieves pay out more than is owed, and then the debt stops at zero.
        let credited = genesis.supply() + self.credits.iter().map(|credit| credit.amount).sum();
        let owed = credited.saturating_sub(Sats(self.debited));
        assert!(balance.owed == owed || (self.debited > genesis.supply().0 && balance.owed > owed));
    }
}

impl Payee {
    fn script(&self, paid: u64) -> ScriptBuf {
        match self {
            Self::Vault(epoch) => START.1[usize::from(*epoch) % START.1.len()].script_pubkey().to_owned(),
            Self::Memo => chain::deposit_memo(account(0).key()),
            Self::Mark(error) => {
                cosign::testing::mark(chain::Seq(paid + u64::from(error / 200))).script_pubkey
            }
            Self::Stranger => recipient(0),
            Self::Odd(bytes) => ScriptBuf::from_bytes(bytes.clone()),
        }
    }
}
