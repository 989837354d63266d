//! Seeded lists, in many layouts, that a typist damages or a spreadsheet rewrites. Each is paid as it was meant, or refused.

use chain::testing::{account, recipient};
use chain::{Action, Reference};
use primitives::Sats;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::history::{Place, Used};
use super::payment::Payment;
use super::problems::Problems;
use super::sheet::read;
use super::twins::Twins;

const SEEDS: u64 = 4_000;

/// A reference as it is exported, and each way in which Excel, Gnumeric or LibreOffice saves it. `n` is from 1 to 28.
fn spellings(kind: usize, n: usize) -> (String, Vec<String>) {
    match kind {
        0 => (format!("order-{n}"), vec![]),
        1 => (format!("{n:03}"), vec![format!("{n}"), format!("{n}.00")]),
        2 => (format!("{n:064}"), vec![format!("{n}")]),
        3 => (
            format!("JAN-{n:02}"),
            vec![
                format!("2027/01/{n:02}"),
                format!("01/{n:02}/27"),
                format!("{n}-Jan"),
                format!("{}", 46_387 + n),
            ],
        ),
        4 => (
            format!("2027-03-{n:02}"),
            vec![format!("3/{n}/2027"), format!("{n:02}.03.2027"), format!("2027-Mar-{n:02}")],
        ),
        5 => (format!("+4917{n:02}"), vec![format!("4917{n:02}")]),
        6 => (format!("2027.{n:02}50"), vec![format!("2027.{n:02}5")]),
        7 => (format!("{n}e3"), vec![format!("{n}000"), format!("{n}.00E+03")]),
        8 => (format!("9:{n:02}"), vec![format!("09:{n:02}:00")]),
        9 => (
            format!("7{n:02}456789012345678"),
            vec![format!("7{n:02}456789012345000"), format!("7{n:02}456789012346000")],
        ),
        _ => (format!("5-{n}"), vec![format!("{n}-May"), format!("{n:02}.Mai"), format!("2027/05/{n:02}")]),
    }
}

#[derive(Clone)]
struct List {
    delimiter: &'static str,
    is_in_btc: bool,
    headings: Vec<&'static str>,
    kind: usize,
    /// The number of each row's reference, and its amount.
    meant: Vec<(usize, u64)>,
    rows: Vec<Vec<String>>,
    ending: Vec<String>,
}

impl List {
    fn random(rng: &mut ChaCha8Rng) -> Self {
        let mut headings = vec!["reference", "address", "amount"];
        headings.extend(["name", "note"].into_iter().filter(|_| rng.random()));
        if rng.random() {
            // The last column matters most, since a row may leave it out.
            let last = headings.len() - rng.random_range(0..2);
            headings[..last].shuffle(rng);
        }
        let amounts = [750_000, 25_000, 125_000_000, 200_000_000, 5_000_000, 812_375, 1_250];
        let mut list = Self {
            delimiter: [",", ",", ";", "\t", "|"].choose(rng).unwrap(),
            is_in_btc: rng.random(),
            headings,
            kind: rng.random_range(0..11),
            meant: (1..=rng.random_range(2..8)).map(|n| (3 * n, *amounts.choose(rng).unwrap())).collect(),
            rows: Vec::new(),
            ending: Vec::new(),
        };
        for &(n, amount) in &list.meant {
            let cell = |heading: &&str| match *heading {
                "reference" => spellings(list.kind, n).0,
                "address" => api::address_of(&recipient(n as _)).unwrap(),
                "amount" => list.amount(amount),
                "name" => ["Alice", "\"Smith, John\"", "\"Bob\""].choose(rng).unwrap().to_string(),
                _ => ["", "rent", "\"two\nlines\"", "May 2027"].choose(rng).unwrap().to_string(),
            };
            list.rows.push(list.headings.iter().map(cell).collect());
        }
        list
    }

    fn amount(&self, sats: u64) -> String {
        let btc = format!("{}.{:08}", sats / 100_000_000, sats % 100_000_000);
        match (self.is_in_btc, self.delimiter) {
            (false, _) => sats.to_string(),
            (true, ";") => btc.trim_end_matches('0').trim_end_matches('.').replace('.', ","),
            (true, _) => btc.trim_end_matches('0').trim_end_matches('.').into(),
        }
    }

    fn column(&self, heading: &str) -> Option<usize> {
        self.headings.iter().position(|it| *it == heading)
    }

    fn text(&self) -> String {
        let unit = if self.is_in_btc { "amount (BTC)" } else { "amount (sat)" };
        let header = self.headings.join(self.delimiter).replace("amount", unit);
        let rows = self.rows.iter().map(|it| it.join(self.delimiter));
        [header].into_iter().chain(rows).chain(self.ending.clone()).map(|it| it + "\n").collect()
    }

    fn payments(&self) -> Vec<(Reference, Action)> {
        let payment = |&(n, amount): &(usize, u64)| {
            let action =
                Action::Withdraw { script: recipient(n as _), amount: Sats(amount), max_fee: Sats::ZERO };
            (spellings(self.kind, n).0.parse().unwrap(), action)
        };
        self.meant.iter().map(payment).collect()
    }

    /// Makes one slip, and changes what is meant if the slip does. `None` if this list has no room for the one that is drawn.
    fn damage(&mut self, rng: &mut ChaCha8Rng) -> Option<()> {
        let (row, amount) = (rng.random_range(0..self.rows.len()), self.column("amount")?);
        let (sats, sum) = (self.meant[row].1, self.meant.iter().map(|it| it.1).sum::<u64>());
        match rng.random_range(0..8) {
            0 => {
                let cell = self.rows[row]
                    .iter_mut()
                    .collect::<Vec<_>>()
                    .swap_remove(rng.random_range(0..self.headings.len()));
                *cell = format!("\"{}", cell.replace(['"', '\n'], ""));
            }
            1 if self.is_in_btc => self.rows[row][amount] = self.amount(sats).replace('.', ","),
            1 => self.rows[row][amount] = self.amount(sats / 1_000) + &format!(",{:03}", sats % 1_000),
            2 => {
                let name = self.column("name")?;
                self.rows[row][name] = format!("Smith{}John", self.delimiter);
            }
            3 => {
                self.rows[row][0].insert_str(0, ["#", "# ", "//", "-- "].choose(rng)?);
                self.meant.remove(row);
            }
            4 if !self.is_in_btc => {
                self.rows[row][amount] = "812.375".into();
                self.meant.clear();
            }
            5 => {
                let (wrong, between) =
                    (self.amount(sum + 1_000), self.delimiter.repeat(rng.random_range(1..4)));
                let forms = [format!("Total{between}{wrong}"), format!("Grand total{between}{wrong}")];
                self.ending.push(forms.choose(rng)?.clone());
                self.meant.clear();
            }
            6 => {
                let name = self.column("name")?;
                self.rows[row].remove(name);
            }
            7 => self.rows[row].push(String::new()),
            _ => return None,
        }
        // A typist leaves out a note that is the last cell.
        if self.headings.last() == Some(&"note") && rng.random() {
            self.rows[row].pop();
        }
        Some(())
    }
}

/// What a list pays once `earlier` is paid, without the rows that the chain knows by their references.
fn paid(text: &str, earlier: &[(Reference, Action)]) -> Result<Vec<(Reference, Action)>, api::Error> {
    let rows = read(text)?.into_iter().filter(|row| earlier.iter().all(|it| it.0 != row.reference));
    let payments = Vec::from_iter(rows.map(|row| Payment::new(account(0).key(), row)));
    let mut twins = Twins::among(&payments);
    for (reference, action) in earlier {
        twins.compare(&Used::by(reference, action).unwrap(), Place::Block);
    }
    let mut problems = Problems::default();
    twins.report(&mut problems);
    problems.into_result()?;
    Ok(payments.into_iter().map(|it| (it.reference, it.action)).collect())
}

fn lists() -> impl Iterator<Item = (u64, List, ChaCha8Rng)> {
    (0..SEEDS).map(|seed| {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        (seed, List::random(&mut rng), rng)
    })
}

#[test]
fn a_list_that_is_whole_is_paid() {
    for (seed, list, _) in lists() {
        assert_eq!(paid(&list.text(), &[]), Ok(list.payments()), "seed {seed}:\n{}", list.text());
    }
}

#[test]
fn a_damaged_list_is_paid_as_it_was_meant_or_refused() {
    let mut damaged = 0;
    for (seed, mut list, mut rng) in lists() {
        let Some(()) = list.damage(&mut rng) else { continue };
        damaged += 1;
        match paid(&list.text(), &[]) {
            Ok(paid) => assert_eq!(paid, list.payments(), "seed {seed}:\n{}", list.text()),
            Err(refusal) => assert!(refusal.message.starts_with("line "), "seed {seed}: {refusal:?}"),
        }
    }
    assert!(damaged > SEEDS / 2);
}

#[test]
fn a_row_that_a_spreadsheet_has_rewritten_is_not_paid_again() {
    for (seed, list, mut rng) in lists().filter(|it| it.1.kind > 0) {
        let (row, mut saved) = (rng.random_range(0..list.rows.len()), list.clone());
        let (column, forms) = (list.column("reference").unwrap(), spellings(list.kind, list.meant[row].0).1);
        saved.rows[row][column] = forms.choose(&mut rng).unwrap().clone();

        assert!(paid(&saved.text(), &list.payments()[row..=row]).is_err(), "seed {seed}:\n{}", saved.text());
        if let Ok(first) = paid(&saved.text(), &[]) {
            assert!(paid(&list.text(), &first).is_err(), "seed {seed}:\n{}", list.text());
        }
    }
}

#[test]
fn a_new_row_is_paid_although_an_earlier_one_had_its_recipient_and_amount() {
    for (seed, list, _) in lists() {
        let (column, mut next) = (list.column("reference").unwrap(), list.clone());
        for (cells, (n, _)) in next.rows.iter_mut().zip(&list.meant) {
            cells[column] = spellings(list.kind, n + 1).0;
        }
        let paid = paid(&next.text(), &list.payments()).map(|it| it.len());
        assert_eq!(paid, Ok(list.rows.len()), "seed {seed}:\n{}", next.text());
    }
}

#[test]
fn a_payment_whose_reference_could_become_anything_is_not_made_again_under_a_number_or_a_time() {
    let action = Action::Withdraw { script: recipient(1), amount: Sats(5_000), max_fee: Sats::ZERO };
    let address = api::address_of(&recipient(1)).unwrap();
    let is_paid = |earlier: &str, reference: &str, amount: u64| {
        let list = format!("reference,address,amount (sat)\n{reference},{address},{amount}");
        paid(&list, &[(earlier.parse().unwrap(), action.clone())]).is_ok()
    };
    for (earlier, saved) in [("+A1", "0"), ("307.506/12", "307506"), ("12:28-", "-12:28:00")] {
        assert!(!is_paid(earlier, saved, 5_000), "{earlier}");
        assert!(is_paid(earlier, saved, 7_777) && is_paid(earlier, "order-2", 5_000), "{earlier}");
    }
    assert!(is_paid("2027-13-45", "2027-12-01", 5_000));
}

/// Whether a list with these `references` is paid after the `earlier` ones have made the same payment, or have been cancelled.
fn is_paid_after(earlier: &str, are_cancelled: bool, references: &str) -> bool {
    let withdrawal = Action::Withdraw { script: recipient(1), amount: Sats(5_000), max_fee: Sats::ZERO };
    let action = if are_cancelled { Action::Cancel } else { withdrawal };
    let earlier = Vec::from_iter(earlier.split(' ').map(|it| (it.parse().unwrap(), action.clone())));
    let address = api::address_of(&recipient(1)).unwrap();
    let rows = String::from_iter(references.split(' ').map(|it| format!("{it},{address},5000\n")));
    paid(&format!("reference,address,amount (sat)\n{rows}"), &earlier).is_ok()
}

#[test]
fn a_list_that_has_passed_between_two_languages_is_not_paid_again() {
    for (opened, saved) in [
        ("Okt-1 Okt-15", "Oct.15.2027"),
        ("MAI-2027", "May.01.2027"),
        ("15OKT2027", "15-Oct-2027"),
        ("touko-1 touko-15", "Mai.15.2027"),
    ] {
        for is_cancelled in [false, true] {
            assert!(!is_paid_after(opened, is_cancelled, saved), "{saved}");
            assert!(!is_paid_after(saved, is_cancelled, opened), "{opened}");
        }
    }
}

#[test]
fn a_cancelled_reference_that_may_be_a_date_stops_no_series_of_orders() {
    let orders = "order-17 order-1001 order-1017 order-2027 order-3017 INV-30127";
    assert!(is_paid_after("1-1 3-17 01/27 01/02/27", true, orders));
    assert!(is_paid_after("1-1 3-17 01/27", false, "order-1001 order-1017 INV-30127"));
}

#[test]
fn a_date_is_not_paid_again_in_any_language_although_the_account_numbers_other_rows_alike() {
    for (opened, saved) in [
        ("iun-2027 iun-100", "iun-27 iun-100"),
        ("2027-06 iun-100", "iun-27 iun-100"),
        ("TOUKO-15 TOUKO-100", "geg.-15-2027 TOUKO-100"),
        ("touko-27", "geg-27"),
        ("touko-2027", "V.27"),
        ("touko-2027", "Thg5-27"),
        ("lip-27", "srp-27"),
    ] {
        for is_cancelled in [false, true] {
            assert!(!is_paid_after(opened, is_cancelled, saved), "{saved} after {opened}");
            assert!(!is_paid_after(saved, is_cancelled, opened), "{opened} after {saved}");
        }
    }
}

#[test]
fn a_salary_is_paid_under_the_name_of_each_month() {
    for year in [
        "jan feb mar apr may jun jul aug sep oct nov dec",
        "jan feb mrt apr mei jun jul aug sep okt nov dec",
        "ian feb mar apr mai iun iul aug sep oct nov dec",
        "tammi helmi maalis huhti touko elo syys loka marras joulu",
    ] {
        for ending in ["-27", "-2027", "-15"] {
            let references = Vec::from_iter(year.split(' ').map(|month| format!("{month}{ending}")));
            for (paid, next) in references.iter().enumerate().skip(1) {
                assert!(is_paid_after(&references[..paid].join(" "), false, next), "{next} of {year}");
            }
        }
    }
}

#[test]
fn running_numbers_are_paid_although_every_row_makes_the_same_payment() {
    for word in ["order", "INV", "row", "pay", "ref", "r", "X"] {
        let [first, second] = [1..=150, 1_900..=2_100]
            .map(|numbers| Vec::from_iter(numbers.map(|it| format!("{word}-{it}"))).join(" "));
        assert!(is_paid_after(&first, false, &second), "{word}");
        assert!(is_paid_after(&first, false, &first.replace(word, "bonus")), "{word}");
    }
}

#[test]
fn a_date_is_not_paid_again_although_we_know_its_word_as_another_month() {
    for (word, number) in [
        ("listopad-2027", "10/01/27"),
        ("15-listopad-2027", "10/15/27"),
        ("Jan-27", "2027-06"),
        ("jan-15", "46553"),
    ] {
        assert!(!is_paid_after(word, false, number), "{number} after {word}");
        assert!(!is_paid_after(number, false, word), "{word} after {number}");
    }
    assert!(
        !is_paid_after("listopad-2027", false, "Oct-27") && !is_paid_after("listopad-2027", false, "Nov-27")
    );
    assert!(is_paid_after("jan-2027", false, "2027-02"));
}

#[test]
fn the_original_of_a_cancelled_copy_is_not_paid_although_the_list_has_running_numbers() {
    assert!(!is_paid_after("05/01/15", true, "TOUKO-15 TOUKO-450"));
    assert!(!is_paid_after("05/01/50", true, "TOUKO-450"));
    assert!(is_paid_after("05/01/15 05/01/50", true, "pay-15 pay-450"));
}
