//! The books, given whatever Basalt could mine: odd payments to the vault, look-alike batons, thefts and reorgs.
//!
//! Oracle: taking a block back is the exact inverse of entering it; the balance agrees with a plain set of coins
//! and with the log of credits; no deposit is credited twice or for more than it paid; nothing that strangers
//! do with their own coins lowers the reserve; and the books take no room for anything that did not pay the vault.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut, Txid};
use books::basalt::BasaltTx;
use books::ledger::Books;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::testing::{Setup, account, recipient};
use chain::{Credit, Genesis};
use custody::testing::{ScriptedBasalt, disconnect_block, transaction};
use primitives::{BasaltHeight, Epoch, Sats};
use vault::Vault;
use vault::testing::Keyring;

use crate::{Outcome, encode};

/// Fewer than the books can take back.
const MOST_BLOCKS: usize = 12;
/// The most that a snapshot may grow by for a block, and for an output that pays the vault. The second covers the
/// coin, a claim, and their copies in the undo data each time that they move on or meet the baton.
const BYTES_PER_BLOCK: usize = 300;
const BYTES_PER_OUTPUT: usize = 1_200;
/// What each commitment says that a withdrawal paid.
const WITHDRAWAL_FEE: Sats = Sats(2_000);
/// The books leave out smaller payments.
const DUST: Amount = Amount::from_sat(330);

static START: LazyLock<(Genesis, Vec<Vault>, Sheet)> = LazyLock::new(|| {
    let mut genesis = Setup { accounts: 1, balance: Sats(2_000_000), ..Setup::default() }.genesis();
    genesis.version = chain::CHAIN_VERSION;
    let basalt = ScriptedBasalt::found(&mut genesis, &[1_000_000, 330, 2_000_000].map(Sats));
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
        by_signers: BTreeSet::new(),
        named: genesis.first_vault().iter().map(|vault| vault.script_pubkey().into()).collect(),
        sweeps: Vec::new(),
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
    /// An amount for each of two accounts, which may be the same one.
    Memo([(bool, u32); 2]),
    /// The commitment that would be right for a payout, or off by so much. An odd one names the second address as skipped.
    Commitment(u8),
    Stranger,
    /// A stranger whose address could be the vault's, for all that the books know.
    Taproot(u8),
    Odd(Vec<u8>),
    /// A forward's memo with this charge, and a customer and an amount for each payment.
    Named(u16, Vec<(Option<u32>, u32)>),
}

/// The books, and our own notes to hold them against.
#[derive(Clone)]
struct Sheet {
    books: Books,
    basalt: ScriptedBasalt,
    coins: Vec<(OutPoint, TxOut)>,
    made: Vec<(OutPoint, TxOut)>,
    credits: Vec<Credit>,
    /// What payouts have taken off the debt.
    debited: u64,
    /// The transactions that spend from the vault.
    by_signers: BTreeSet<Txid>,
    /// The scripts that the baton has had or has named, by our own reading.
    named: BTreeSet<ScriptBuf>,
    /// The output of each transaction that has only one, and the scripts that it spent from.
    sweeps: Vec<(OutPoint, Vec<ScriptBuf>)>,
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    use Payee::{Commitment, Memo, Named, Odd, Stranger, Taproot, Vault};
    let tx = |spends_baton, spend, brings, pays| Sketch {
        spends_baton,
        spends: [spend, None, None],
        brings,
        pays,
    };
    let memo = |each| Memo([(false, each), (true, each)]);
    let deposit = |epoch| {
        tx(false, None, 90_000, vec![(Vault(epoch), 80_000), (memo(40_000), 0), (Odd(vec![0x51]), 1)])
    };
    let payout =
        |epoch| tx(true, None, 0, vec![(Vault(epoch), 900_000), (Commitment(0), 0), (Stranger, 9_000)]);
    let look_alike = tx(false, None, 9_000, vec![(Vault(0), 5_000), (Commitment(0), 0), (Stranger, 1_000)]);
    let sweep = |place| tx(false, Some(place), 0, vec![(Vault(1), 70_000)]);
    let to_itself =
        || tx(false, None, 900_000, (0..30).flat_map(|_| [(Taproot(0), 9_000), (memo(100), 0)]).collect());
    let skipping = tx(true, None, 0, vec![(Vault(2), 900_000), (Commitment(1), 0)]);
    let forward = |place| {
        let memo = Named(2_000, vec![(Some(7), 50_000)]);
        tx(false, place, 50_000, vec![(Vault(0), 49_000), (Vault(0), 330), (memo, 0)])
    };
    let stories = [
        vec![
            Step::Mine(vec![forward(Some(1)), forward(None)]),
            Step::Mine(vec![forward(Some(3))]),
            Step::TakeBack,
        ],
        vec![Step::Mine(vec![to_itself()]), Step::Mine(vec![sweep(3)])],
        vec![Step::Mine(vec![deposit(1)]), Step::Mine(vec![skipping, to_itself()]), Step::TakeBack],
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
                assert_eq!(disconnect_block(&mut sheet.books), !earlier.is_empty());
                sheet.return_to(earlier.pop().unwrap_or(before));
            }
        }
        sheet.audit();
        outcome = Outcome::taken_if(outcome == Outcome::Taken || !sheet.credits.is_empty());
    }
    let store = store::MemoryStore::shared();
    books::stored::save(store.clone(), &sheet.books);
    assert_eq!(books::stored::load(store, START.0.basalt.height).as_ref(), Some(&sheet.books));
    while let Some(before) = earlier.pop() {
        assert!(disconnect_block(&mut sheet.books));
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
        let block = self.basalt.mine(transactions);
        let mut rescan = self.books.rescan_for(&START.0, &block);
        while let Some(height) = rescan.wanted() {
            rescan.read(&self.basalt.blocks[height.0 as usize]).expect("the chain stands still");
        }
        let entries = self.books.connect_block(&custody::testing::assume_checked(block.clone()), &rescan);
        entries.map(|entries| self.credits.extend(entries.credits)).is_ok()
    }

    /// Makes a transaction that spends only what exists, and no more than it has.
    fn transact(&mut self, sketch: &Sketch, (baton, paid): &mut (OutPoint, u64)) -> BasaltTx {
        let at_baton = self.coins.iter().position(|(coin, _)| sketch.spends_baton && coin == baton);
        let (mut inputs, mut funds, mut sources) = (Vec::new(), u64::from(sketch.brings), Vec::new());
        for place in at_baton.into_iter().chain(sketch.spends.iter().flatten().map(|&place| place.into())) {
            if place < self.coins.len() {
                let (coin, output) = self.coins.remove(place);
                sources.push(output.script_pubkey);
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
        let is_ours = |script: &ScriptBuf| {
            self.named.contains(script) || START.1.iter().any(|vault| vault.script_pubkey() == &**script)
        };
        self.by_signers.extend(sources.iter().any(is_ours).then_some(tx.txid));
        if tx.outputs.len() == 1 {
            self.sweeps.push((OutPoint::new(tx.txid, 0), sources));
        }
        if tx.inputs.contains(baton) {
            self.named.extend(tx.outputs.first().map(|output| output.script_pubkey.clone()));
            if matches!(sketch.pays.get(1), Some((Payee::Commitment(kind), _)) if kind % 2 == 1) {
                self.named.insert(START.1[1].script_pubkey().into());
            }
            (*baton, *paid) = (OutPoint::new(tx.txid, 0), paid_after);
            let payments: u64 = tx.outputs.iter().skip(2).map(|payment| payment.value.to_sat()).sum();
            self.debited += payments + WITHDRAWAL_FEE.0 * sketch.pays.len().saturating_sub(2) as u64;
        }
        self.add_coins(&tx);
        tx
    }

    fn add_coins(&mut self, tx: &BasaltTx) {
        for (coin, output) in (0..).map(|index| OutPoint::new(tx.txid, index)).zip(&tx.outputs) {
            self.made.push((coin, output.clone()));
            self.coins.push((coin, output.clone()));
        }
    }

    fn audit(&self) {
        let (genesis, vaults, _) = &*START;
        let balance = self.books.balance_at(vaults, Sats::ZERO);
        // Only thieves pay out more than was credited. The debt then stops at zero, and the books take the excess for an advance.
        let credited = genesis.supply() + self.credits.iter().map(|credit| credit.amount).sum();
        let excess = Sats(self.debited).saturating_sub(credited);
        assert_eq!(balance.owed, credited.saturating_sub(Sats(self.debited)));
        assert_eq!(
            balance.held + balance.shortfall + excess,
            balance.owed + balance.uncredited + balance.fee_outputs + balance.reserve
        );
        let opening = START.2.books.balance_at(vaults, Sats::ZERO);
        assert!(
            !self.by_signers.is_empty() || balance.reserve >= opening.reserve,
            "strangers drew on the reserve"
        );

        let baton = self.books.baton();
        assert!(
            self.coins
                .iter()
                .any(|(coin, output)| (*coin, output.value.into()) == (baton.outpoint, baton.amount))
        );
        let is_named = |vault: &&Vault| self.named.contains(vault.script_pubkey());
        for vault in vaults.iter().filter(is_named) {
            let is_here = |(coin, output): &&(OutPoint, TxOut)| {
                *coin != baton.outpoint && output.script_pubkey == *vault.script_pubkey()
            };
            let worth = |least| -> Sats {
                let coins = self.coins.iter().filter(is_here).filter(|(_, output)| output.value >= least);
                baton.amount + coins.map(|(_, output)| Sats::from(output.value)).sum()
            };
            let held = self.books.balance_at([vault], Sats::ZERO).held;
            assert!(
                (worth(DUST)..=worth(Amount::ZERO)).contains(&held),
                "every coin is found, however early"
            );
        }
        self.check_room();

        let (mut deposits, mut drawn) = (BTreeSet::new(), BTreeMap::<OutPoint, Sats>::new());
        for (number, credit) in (0..).zip(&self.credits) {
            let is_new = deposits.insert((credit.deposit, credit.origin(), credit.account));
            assert!(credit.number == number && is_new, "credited once, in order");
            let drawn = drawn.entry(credit.deposit).or_default();
            // A forward has taken its fee before it names the amounts.
            let is_forward = self.by_signers.contains(&credit.deposit.txid);
            assert!(is_forward || credit.origin() == credit.deposit, "a stranger named a payment");
            *drawn +=
                credit.amount + if is_forward { Sats::ZERO } else { genesis.params.opening_deposit_fee };
            let covers = |(coin, paid): &(_, TxOut)| {
                *coin == credit.deposit
                    && self.named.contains(&paid.script_pubkey)
                    && Sats::from(paid.value) >= *drawn
            };
            assert!(self.made.iter().any(covers), "credits are no more than their deposit paid the vault");
        }
    }

    /// A snapshot holds the coins, the claims and the undo data, so its size stands for the books' memory too.
    fn check_room(&self) {
        let paid = self.made.iter().filter(|(_, output)| self.named.contains(&output.script_pubkey));
        let swept = self.sweeps.iter().filter(|(_, from)| from.iter().any(|it| self.named.contains(it)));
        let allowed = encode(&START.2.books).len()
            + BYTES_PER_BLOCK * self.basalt.blocks.len()
            + BYTES_PER_OUTPUT * (paid.count() + swept.count());
        assert!(encode(&self.books).len() <= allowed, "strangers took room in the books");
    }
}

impl Payee {
    fn script(&self, paid: u64) -> ScriptBuf {
        match self {
            Self::Vault(epoch) => START.1[usize::from(*epoch) % START.1.len()].script_pubkey().to_owned(),
            Self::Memo(amounts) => chain::deposit_memo(
                &amounts.map(|(owner, sats)| (account(owner.into()).key(), Sats(sats.into()))),
            ),
            Self::Commitment(kind) => {
                let skipped = &START.1[1..][..usize::from(kind % 2)];
                // Never below the opening fee, so that each credit can be held against that.
                let deposit_fee = START.0.params.opening_deposit_fee + Sats(u64::from(*kind));
                let prices = books::commitment::Prices { rate: custody::testing::MARKET_RATE, deposit_fee };
                let (claimed, fees) =
                    (primitives::Seq(paid + u64::from(kind / 200)), WITHDRAWAL_FEE.saturating_mul(paid));
                custody::testing::commitment(claimed, fees, prices, skipped).script_pubkey
            }
            Self::Taproot(key) => ScriptBuf::from_bytes([[0x51, 32].as_slice(), &[*key; 32]].concat()),
            Self::Named(charge, payments) => {
                let terms = |customer| vault::AddressTerms {
                    account: account(1).key(),
                    max_fee: Sats(4_096),
                    customer,
                };
                let entries =
                    payments.iter().map(|&(customer, paid)| (terms(customer), Sats(paid.into()))).collect();
                chain::ForwardMemo { epoch: Epoch::ZERO, charge: Sats((*charge).into()), entries }.script()
            }
            Self::Stranger => recipient(0),
            Self::Odd(bytes) => ScriptBuf::from_bytes(bytes.clone()),
        }
    }
}
