//! Seeded lists, in many layouts, that a typist damages or a spreadsheet rewrites. Each is paid as it was meant, or refused.

use std::collections::BTreeSet;

use chain::Action;
use chain::testing::recipient;
use primitives::Sats;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::read;
use super::tests::options;
use crate::checkout::other_spellings;
use crate::list::references::fault_of_new;

const SEEDS: u64 = 10_000;
const MOVED: &str = "a reference may have moved";

type Payments = Vec<(String, Action)>;

/// A reference as it is exported, and each way in which Excel, Gnumeric or LibreOffice saves it. `n` is from 1 to 28.
fn spellings(kind: usize, n: usize) -> (String, Vec<String>) {
    match kind {
        0 => (format!("order-{n}"), vec![]),
        1 => (format!("{}", 1_000 + n), vec![format!("\"1,{n:03}\""), format!("{}.00", 1_000 + n)]),
        2 => (format!("{n:03}"), vec![format!("{n}"), format!("{n}.00")]),
        3 => (format!("{n:064}"), vec![format!("{n}")]),
        4 => (
            format!("JAN-{n:02}"),
            vec![format!("2027/01/{n:02}"), format!("01/{n:02}/27"), format!("{n}-Jan")],
        ),
        5 => (
            format!("2027-03-{n:02}"),
            vec![format!("3/{n}/2027"), format!("{n:02}.03.2027"), format!("2027-Mar-{n:02}")],
        ),
        6 => (format!("2027.{n:02}50"), vec![format!("2027.{n:02}5")]),
        7 => (format!("9:{n:02}"), vec![format!("09:{n:02}:00")]),
        8 => (
            format!("7{n:02}456789012345678"),
            vec![format!("7{n:02}456789012345000"), format!("7.{n:02}457E+17")],
        ),
        9 => (format!("5-{n}"), vec![format!("{n}-May"), format!("{n:02}.Mai"), format!("2027/05/{n:02}")]),
        10 => (format!("TOUKO-{n}"), vec![format!("touko.{n}.2027"), format!("geg.-{n}-2027")]),
        11 => (format!("{n}e3"), vec![format!("{n}000"), format!("{n}.00E+03")]),
        _ => (format!("+4917{n:02}"), vec![format!("4917{n:02}")]),
    }
}

#[derive(Clone)]
struct List {
    separator: &'static str,
    is_in_btc: bool,
    headings: Vec<&'static str>,
    /// The number of each row's reference, and its amount.
    meant: Vec<(usize, u64)>,
    kind: usize,
    title: &'static str,
    /// The payments, and then the total if the file has it.
    rows: Vec<Vec<String>>,
    flags: String,
}

impl List {
    fn random(rng: &mut ChaCha8Rng, kind: usize) -> Self {
        let mut headings = vec!["reference", "address", "amount"];
        headings
            .extend(["usd", "name", "customer id", "note"].into_iter().filter(|_| rng.random_ratio(1, 3)));
        if rng.random() {
            headings.shuffle(rng);
        }
        // They repeat, so that one row often equals the sum of those above it.
        let amounts = [750_000, 25_000, 25_000, 50_000, 125_000_000, 200_000_000, 812_375, 1_250];
        let mut list = Self {
            separator: [",", ",", ";", "\t", "|"].choose(rng).unwrap(),
            is_in_btc: rng.random(),
            headings,
            meant: (1..=rng.random_range(1..8)).map(|n| (3 * n, *amounts.choose(rng).unwrap())).collect(),
            kind,
            title: ["", "Payouts of May 2027\n\n"].choose(rng).unwrap(),
            rows: Vec::new(),
            flags: String::new(),
        };
        for &(n, amount) in &list.meant {
            let cell = |heading: &&str| match *heading {
                "reference" => spellings(kind, n).0,
                "address" => api::address_of(&recipient(n as _)).unwrap(),
                "amount" => list.amount(amount),
                "usd" => format!("{}.50", amount / 1_000),
                "customer id" => format!("{}", 700 + n),
                "name" => ["Alice", "\"Smith, John\"", "\"Bob\""].choose(rng).unwrap().to_string(),
                _ => ["", "rent", "\"two\nlines\"", "May 2027"].choose(rng).unwrap().to_string(),
            };
            list.rows.push(list.headings.iter().map(cell).collect());
        }
        let sum = list.meant.iter().map(|it| it.1).sum();
        // A file of whole BTC may be a misread one, so its own total does not count.
        let may_be_misread = list.is_in_btc && list.meant.iter().all(|it| it.1 % 100_000_000 == 0);
        if rng.random() && !may_be_misread {
            let label = *["Total", "Summe", "All rows", ""].choose(rng).unwrap();
            let cell = |heading: &&str| match *heading {
                "reference" => label.into(),
                "amount" => list.amount(sum),
                _ => String::new(),
            };
            list.rows.push(list.headings.iter().map(cell).collect());
        } else {
            list.flags = format!("--total={sum}sat");
        }
        list
    }

    fn amount(&self, sats: u64) -> String {
        let btc = format!("{}.{:08}", sats / 100_000_000, sats % 100_000_000);
        let btc = btc.trim_end_matches('0').trim_end_matches('.');
        match (self.is_in_btc, self.separator) {
            (false, _) => sats.to_string(),
            (true, ";") => btc.replace('.', ","),
            (true, _) => btc.into(),
        }
    }

    fn column(&self, heading: &str) -> Option<usize> {
        self.headings.iter().position(|it| *it == heading)
    }

    fn text(&self) -> String {
        let unit = if self.is_in_btc { "amount (BTC)" } else { "amount (sat)" };
        let header = self.title.to_owned() + &self.headings.join(self.separator).replace("amount", unit);
        [header]
            .into_iter()
            .chain(self.rows.iter().map(|it| it.join(self.separator)))
            .map(|it| it + "\n")
            .collect()
    }

    fn payments(&self) -> Payments {
        let payment = |&(n, amount): &(usize, u64)| {
            let action =
                Action::Withdraw { script: recipient(n as _), amount: Sats(amount), max_fee: Sats::ZERO };
            (spellings(self.kind, n).0, action)
        };
        self.meant.iter().map(payment).collect()
    }

    /// Makes one slip in a payment's row. `None` if this list has no room for the one that is drawn.
    fn damage(&mut self, rng: &mut ChaCha8Rng) -> Option<()> {
        let (row, any) = (rng.random_range(0..self.meant.len()), rng.random_range(0..self.headings.len()));
        let (amount, name, sats) = (self.column("amount")?, self.column("name"), self.meant[row].1);
        let (plain, tenfold, separator) = (self.amount(sats), self.amount(10 * sats), self.separator);
        let cells = &mut self.rows[row];
        match rng.random_range(0..14) {
            0 => cells[any] = format!("\"{}", cells[any].replace(['"', '\n'], "")),
            1 if self.is_in_btc => cells[amount] = plain.replace('.', ","),
            1 => cells[amount] = format!("{},{:03}", sats / 1_000, sats % 1_000),
            2 => cells[name?] = format!("Smith{separator}John"),
            3 => cells[0].insert_str(0, ["#", "# ", "//", "-- "].choose(rng)?),
            4 => cells[amount] = tenfold,
            5 => cells[amount] = "812.375".into(),
            6 => _ = cells.remove(any),
            7 => self.delete_cell(row, any),
            8 => cells.insert(any, String::new()),
            9 => cells[any].clear(),
            10 => _ = self.rows.remove(row),
            11 => self.rows.push(self.rows[row].clone()),
            12 => self.rows.truncate(row + 1),
            _ => cells.push(String::new()),
        }
        Some(())
    }

    /// As a spreadsheet does, which moves the next cells left and pads the row.
    fn delete_cell(&mut self, row: usize, column: usize) {
        self.rows[row].remove(column);
        self.rows[row].push(String::new());
    }

    /// Replaces the control total with a formula that adds up whatever numbers the column has now.
    fn sum_the_column(&mut self) -> Option<()> {
        let (column, unit) = (self.column("amount")?, if self.is_in_btc { 1e8 } else { 1.0 });
        self.rows.truncate(self.meant.len());
        let figures = self.rows.iter().filter_map(|it| it[column].replace(',', ".").parse::<f64>().ok());
        let mut total = vec![String::new(); self.headings.len()];
        total[column] = self.amount((figures.sum::<f64>() * unit).round() as u64);
        self.rows.push(total);
        self.flags.clear();
        Some(())
    }

    #[track_caller]
    fn assert_meant(&self, paid: &Payments, seed: u64) {
        assert_eq!(*paid, self.payments(), "seed {seed}:\n{}", self.text());
    }

    /// Whether deleting a cell of some other list gives this very file, with another reference in one row.
    fn is_ambiguous(&self) -> bool {
        let [reference, address, amount] = ["reference", "address", "amount"].map(|it| self.column(it));
        let has_a_gap = |row: &Vec<String>| row[address.max(amount).unwrap()..].iter().any(String::is_empty);
        reference > address.max(amount) && self.rows[..self.meant.len()].iter().any(has_a_gap)
    }

    /// What `pay` signs for an owner who believes the file's own total, once the references of `earlier` are used.
    fn paid(&self, earlier: &Payments) -> Result<Payments, String> {
        let (rows, findings) = read(&self.text(), &options(&self.flags)).map_err(|it| it.message)?;
        findings.control.ok_or("there is no control total")?;
        let used = BTreeSet::from_iter(earlier.iter().map(|it| it.0.clone()));
        if rows
            .iter()
            .any(|it| findings.moved.contains(&it.line) && !used.contains(&it.reference.to_string()))
        {
            return Err(MOVED.into());
        }
        let new = Vec::from_iter(
            rows.into_iter()
                .map(|it| (it.reference.to_string(), it.action))
                .filter(|it| !used.contains(&it.0)),
        );
        for (reference, _) in &new {
            fault_of_new(reference)
                .or(other_spellings(reference).into_iter().find(|it| used.contains(it)))
                .map_or(Ok(()), Err)?;
        }
        Ok(new)
    }
}

fn lists(kinds: std::ops::Range<usize>) -> impl Iterator<Item = (u64, List, ChaCha8Rng)> {
    (0..SEEDS).map(move |seed| {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let kind = rng.random_range(kinds.clone());
        (seed, List::random(&mut rng, kind), rng)
    })
}

#[test]
fn a_list_that_is_whole_is_paid_unless_a_damaged_one_gives_the_same_file() {
    let mut refused = 0;
    for (seed, list, _) in lists(0..2) {
        match list.paid(&vec![]) {
            Err(why) if why == MOVED && list.is_ambiguous() => refused += 1,
            paid => assert_eq!(paid, Ok(list.payments()), "seed {seed}:\n{}", list.text()),
        }
    }
    println!("{refused} were refused");
    assert!(refused < SEEDS / 100, "{refused} were refused");
}

#[test]
fn a_damaged_list_is_paid_as_it_was_meant_or_refused() {
    let (mut paid, mut refused) = (0, 0);
    for (seed, mut list, mut rng) in lists(0..2) {
        let Some(()) = list.damage(&mut rng) else { continue };
        match list.paid(&vec![]) {
            Ok(payments) => {
                list.assert_meant(&payments, seed);
                paid += 1;
            }
            Err(_) => refused += 1,
        }
    }
    assert!(paid > SEEDS / 20 && refused > SEEDS / 2, "{paid} were paid, and {refused} refused");
}

/// The total then agrees with the slip, so only the other rows can give it away.
#[test]
fn a_cell_that_is_deleted_or_inserted_in_a_spreadsheet_changes_no_amount_although_a_formula_gives_the_total()
{
    let (mut paid, mut refused) = (0, 0);
    for (seed, mut list, mut rng) in lists(0..2).filter(|it| it.1.meant.len() > 1) {
        let (row, column) = (rng.random_range(0..list.meant.len()), rng.random_range(0..list.headings.len()));
        if rng.random() {
            list.delete_cell(row, column);
        } else {
            list.rows[row].insert(column, String::new());
            list.rows[row].pop_if(|it| it.is_empty());
        }
        list.sum_the_column().unwrap();
        match list.paid(&vec![]) {
            Ok(payments) => {
                list.assert_meant(&payments, seed);
                paid += 1;
            }
            Err(_) => refused += 1,
        }
    }
    assert!(paid > SEEDS / 50 && refused > SEEDS / 2, "{paid} were paid, and {refused} refused");
}

/// Whichever of the two is run first, the other pays none of its rows again.
#[test]
fn of_a_list_and_its_rewritten_copy_only_one_is_paid() {
    for (seed, list, mut rng) in lists(1..13) {
        let (row, mut saved) = (rng.random_range(0..list.meant.len()), list.clone());
        let forms = spellings(list.kind, list.meant[row].0).1;
        saved.rows[row][list.column("reference").unwrap()] = forms.choose(&mut rng).unwrap().clone();

        assert!(
            list.paid(&vec![]).is_err() || saved.paid(&vec![]).is_err(),
            "seed {seed}:\n{}",
            saved.text()
        );
    }
}

/// Those releases paid any reference. One such as `5e3` is left out: as a plain number it has nothing to show for it.
#[test]
fn a_list_that_an_earlier_release_has_paid_is_accepted_as_it_stands_but_not_once_it_is_rewritten() {
    for (seed, list, mut rng) in lists(1..13).filter(|it| it.1.kind != 11) {
        let (row, mut saved) = (rng.random_range(0..list.meant.len()), list.clone());
        let forms = spellings(list.kind, list.meant[row].0).1;
        saved.rows[row][list.column("reference").unwrap()] = forms.choose(&mut rng).unwrap().clone();

        assert_eq!(list.paid(&list.payments()), Ok(vec![]), "seed {seed}:\n{}", list.text());
        assert!(saved.paid(&list.payments()).is_err(), "seed {seed}:\n{}", saved.text());
    }
}
