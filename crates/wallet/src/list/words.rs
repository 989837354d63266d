//! Words that may name a month or a truth value, in whatever language.
//!
//! A spreadsheet keeps a date's day and year, and writes its month as a number or in its own language. So any word may be any month,
//! and `touko.27` is compared as `order.27` would be. Each text has the traces that it shows if a spreadsheet wrote it, and those that
//! a spreadsheet could make of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::months;
use super::spelling::{ORDERS, YEARS, day_numbered, fields, is_digits, month_named, shape, truth_named};

/// Words that we know as one month, and that are another in some language.
const DISPUTED: [&str; 10] = ["jui", "kas", "kwi", "lip", "lis", "listopad", "maa", "maj", "out", "sie"];
/// How many letters an abbreviation has.
const ABBREVIATED: RangeInclusive<usize> = 3..=7;
/// With a year outside these that has over two digits, a spreadsheet either leaves a text alone or writes its month as a number.
const GREGORIAN: RangeInclusive<u32> = 1_582..=9_999;

/// How a spreadsheet writes a month or a truth value.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Name {
    /// As a number, or as a truth value that we know.
    Known,
    /// By a word of its own, which need not be like what it read.
    Translated,
    /// By a word that we know, for one that we do not.
    Familiar,
    /// By a word that we do not know, for another such word. Both name this month in some language.
    Month(u8),
    /// As this number, for a word that we know as another month. `Jan` is June in Sotho.
    OtherNumber(u8),
    /// By such a word, for this number.
    OtherWord(u8),
    /// By the word that it read, or an abbreviation, here in lower case.
    Kept(String),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Year {
    Absent,
    /// The one in which the file was opened.
    Supplied,
    Written(u32),
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Trace {
    /// A truth value has neither a day nor a year.
    day: Option<u32>,
    year: Year,
    name: Name,
}

/// References, in which to find those that are another spelling of a given one if some word is a month or a truth value.
#[derive(Default)]
pub(super) struct Words {
    /// The shapes that the list has in a text such as `order-5`. A spreadsheet that took the word for a month would have changed that.
    unharmed: BTreeSet<String>,
    /// The shapes in which the account has counted up to or past the numbers of two digits. Its `order-27` was then one of a series.
    counted: BTreeSet<String>,
    as_copies: BTreeMap<Trace, Vec<usize>>,
    as_originals: BTreeMap<Trace, Vec<usize>>,
    texts: BTreeMap<usize, String>,
}

impl Words {
    /// Learns how the account numbers its references, from a row of the list or else from a reference that it has used.
    pub(super) fn note(&mut self, text: &str, is_a_row: bool) {
        let [word, .., number] = fields(text)[..] else { return };
        if !(is_word(word) && is_digits(number) && [1, 3].contains(&number.len())) {
            return;
        }
        let is_unharmed = number.len() == 1;
        if is_unharmed && is_a_row {
            self.unharmed.insert(shape(text));
        }
        // A spreadsheet leaves `iun-100` alone, so only a used `iun-5` suggests that the used `iun-27` is no copy.
        if is_unharmed && !is_a_row || months_read_in(word).is_empty() {
            self.counted.insert(shape(text));
        }
    }

    pub(super) fn add(&mut self, place: usize, text: &str) {
        let Traces { shown, made } = Traces::of(text);
        if !(shown.is_empty() && made.is_empty()) {
            self.texts.insert(place, text.into());
        }
        shown.into_iter().for_each(|it| self.as_copies.entry(it).or_default().push(place));
        made.into_iter().for_each(|it| self.as_originals.entry(it).or_default().push(place));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.texts.is_empty()
    }

    /// As [`Spellings::twins_of`](super::spelling::Spellings::twins_of), but perhaps with repeats.
    pub(super) fn twins_of(&self, other: &str, is_listed: bool) -> Vec<usize> {
        let (Traces { shown, made }, others_shape) = (Traces::of(other), shape(other));
        let mut twins = Vec::new();
        for (traces, places, is_the_copy) in
            [(shown, &self.as_originals, true), (made, &self.as_copies, false)]
        {
            for (trace, places) in traces.iter().filter_map(|it| places.get_key_value(it)) {
                twins.extend(places.iter().filter(|place| {
                    let text = &self.texts[place];
                    let is_alike = shape(text) == others_shape;
                    let is_typed = match is_the_copy {
                        true => self.counted.contains(&others_shape),
                        false => self.unharmed.contains(&shape(text)),
                    };
                    let is_translated =
                        matches!(trace.name, Name::Translated | Name::Familiar | Name::Month(_));
                    // A series explains `order-27` beside `order-2027` or `2027-05`, but not `15.touko` beside `TOUKO-15`.
                    let is_chance = is_typed && (is_alike || is_translated)
                        || is_translated && name_different_months(text, other);
                    text != other && !is_chance && !(is_listed && is_alike)
                }));
            }
        }
        twins
    }
}

#[derive(Default)]
struct Traces {
    /// What a text shows, if a spreadsheet wrote it.
    shown: Vec<Trace>,
    /// What a spreadsheet could make of it.
    made: Vec<Trace>,
}

impl Traces {
    fn of(text: &str) -> Self {
        let mut traces = Self::default();
        if is_word(text) {
            traces.add_truth(text);
        } else if let Some(date) = day_numbered(text) {
            let (day, year) = (date.day() as u32, date.year() as u32);
            traces.shown = each(
                &[Name::Known, Name::OtherNumber(date.month() as u8)],
                &[Some(day)],
                &shown_years(Some(year)),
            );
        }
        let fields = fields(text);
        for date in ORDERS.into_iter().filter_map(|order| Written::read(&fields, order)) {
            traces.shown.extend(date.shown());
            traces.made.extend(date.made());
        }
        traces
    }

    fn add_truth(&mut self, text: &str) {
        let word = text.to_ascii_lowercase();
        let [shown, made] = match truth_named(&word) {
            Some(_) => [Name::Known, Name::Translated],
            None => [Name::Translated, Name::Known],
        };
        let with_word = |name| each(&[name, Name::Kept(word.clone())], &[None], &[Year::Absent]);
        self.made = with_word(made);
        if is_in_capitals(text) {
            self.shown = with_word(shown);
        }
    }
}

/// One way to take a text's fields for a date.
struct Written<'a> {
    order: &'static str,
    month: &'a str,
    day: Option<u32>,
    year: Option<u32>,
    /// Whether a number has more zeros before it, or fewer, than a spreadsheet puts beside a month's name.
    is_oddly_padded: bool,
}

impl<'a> Written<'a> {
    fn read(fields: &[&'a str], order: &'static str) -> Option<Self> {
        if order.len() != fields.len() {
            return None;
        }
        let field = |name| order.find(name).map(|place| fields[place]);
        let number = |name| field(name).map(str::parse::<u32>).transpose().ok();
        let (month, day, year) = (field('m')?, number('d')?, number('y')?);
        let is_oddly_padded = fields.iter().any(|it| it.len() > 2 && it.starts_with('0'))
            || field('y').is_some_and(|it| it.len() == 1);
        let is_a_date = (is_word(month) || month.parse().is_ok_and(|it: u32| (1..=12).contains(&it)))
            && day.is_none_or(|it| (1..=31).contains(&it));
        is_a_date.then_some(Self { order, month, day, year, is_oddly_padded })
    }

    fn shown(&self) -> Vec<Trace> {
        let (word, years) = (self.month.to_ascii_lowercase(), shown_years(self.year));
        if !is_word(&word) {
            let names = self.month.parse().map(Name::OtherNumber).into_iter().chain([Name::Known]);
            return each(&Vec::from_iter(names), &[self.day], &years);
        }
        // `10-lot-11` is not `11-lot-10`.
        if self.is_oddly_padded || self.is_far() || self.order == "ymd" && self.year < Some(100) {
            return Vec::new();
        }
        let is_roman = self.month.chars().all(|it| "IVX".contains(it));
        let may_be_translated = is_roman || !is_in_capitals(self.month);
        let translation = if is_familiar(&word) { Name::Familiar } else { Name::Translated };
        let stem = stem(&word).filter(|_| word.len() == 3 && !is_in_capitals(self.month));
        let names = Vec::from_iter(stem.into_iter().chain([word.clone()]).map(Name::Kept));
        let mut traces = each(&names, &[self.day], &years);
        if may_be_translated {
            // Some languages number their months after a word, as in `Thg5-27`.
            let days = [self.day, self.day.filter(|&it| self.order != "mdy" || it > 12)];
            let months = months::named_by(&word).into_iter().filter(|_| !is_familiar(&word)).map(Name::Month);
            let names = months.chain(other_months(&word).map(Name::OtherWord)).chain([translation]);
            traces.extend(each(&Vec::from_iter(names), &days, &years));
        }
        traces
    }

    fn made(&self) -> Vec<Trace> {
        let word = self.month.to_ascii_lowercase();
        // Two months that we both know are for `spelling` to compare.
        let translation = if is_familiar(&word) { Name::Translated } else { Name::Familiar };
        let mut names = match (is_word(&word), self.is_far()) {
            (false, true) => Vec::new(),
            (false, false) => {
                word.parse().map(Name::OtherWord).into_iter().chain([Name::Translated]).collect()
            }
            (true, true) => Vec::from_iter((!is_familiar(&word)).then_some(Name::Known)),
            (true, false) => {
                let mut names =
                    Vec::from_iter(abbreviations(&word).into_iter().map(Name::Kept).chain([translation]));
                if !is_familiar(&word) {
                    names.extend(months_read_in(&word).into_iter().map(Name::Month).chain([Name::Known]));
                }
                names
            }
        };
        names.extend(other_months(&word).map(Name::OtherNumber));
        let Some(year) = self.year else {
            return each(&names, &[self.day], &[Year::Absent, Year::Supplied]);
        };
        let years = match year {
            ..100 => vec![year, 1_900 + year, 2_000 + year],
            // LibreOffice keeps 16 bits of a year.
            _ => vec![year, u32::from(year as u16) % 100],
        };
        // A date without a day is the first of its month.
        let may_lack_its_day = self.day <= Some(1) && !self.is_far();
        let days = if may_lack_its_day { vec![None, Some(1)] } else { vec![self.day.or(Some(1))] };
        let mut traces = each(&names, &days, &Vec::from_iter(years.into_iter().map(Year::Written)));
        if self.day.is_some() {
            traces.extend(each(&names, &[self.day], &[Year::Absent]));
        }
        // `order-17` becomes no `order-2017`, nor `order-17-2` an `order-17`.
        let is_plausible =
            |it: &Trace| it.year == Year::Written(year) || it.year != Year::Absent && it.day.is_some();
        traces.retain(|it| {
            year >= 100 || is_plausible(it) || !matches!(it.name, Name::Kept(_) | Name::Month(_))
        });
        traces
    }

    fn is_far(&self) -> bool {
        self.year.is_some_and(|it| it >= 100 && !GREGORIAN.contains(&it))
    }
}

fn shown_years(year: Option<u32>) -> Vec<Year> {
    let Some(year) = year else { return vec![Year::Absent] };
    let is_of_our_time = YEARS.into_iter().any(|it| [it as u32, it as u32 % 100].contains(&year));
    [Year::Written(year)].into_iter().chain(is_of_our_time.then_some(Year::Supplied)).collect()
}

/// The word, its beginnings, and such as `mrt` for `maart` and `nov` for `noiembrie`.
fn abbreviations(word: &str) -> BTreeSet<String> {
    let beginnings = ABBREVIATED.filter_map(|it| word.get(..it)).chain([word]).map(String::from);
    let contractions = (2..4).filter_map(|it| Some([word.get(..1)?, word.get(it..it + 2)?].concat()));
    beginnings.chain(contractions).chain(stem(word).filter(|_| word.len() > 5)).collect()
}

/// What an abbreviation of three letters surely shares with a long word.
fn stem(word: &str) -> Option<String> {
    word.get(..2).map(|it| format!("{it}?"))
}

fn each(names: &[Name], days: &[Option<u32>], years: &[Year]) -> Vec<Trace> {
    let dates = days.iter().flat_map(|&day| years.iter().map(move |&year| (day, year)));
    dates
        .flat_map(|(day, year)| names.iter().map(move |name| Trace { day, year, name: name.clone() }))
        .collect()
}

/// The months that some spreadsheet could take `word` for. A short Roman numeral, as in `X-15`, does not count.
fn months_read_in(word: &str) -> Vec<u8> {
    if word.len() < *ABBREVIATED.start() { Vec::new() } else { months::named_by(word) }
}

/// The months that a word which we know names only in other languages.
fn other_months(word: &str) -> impl Iterator<Item = u8> {
    months::named_by(word).into_iter().filter(|&it| is_familiar(word) && month_named(word) != Some(it as i8))
}

/// Whether a word of `text` is, in some language, a month that `date` has as a number.
pub(super) fn names_a_month_of(text: &str, date: &str) -> bool {
    let mut months = fields(text).into_iter().flat_map(months_read_in);
    months.any(|month| {
        fields(date).iter().any(|it| it.parse() == Ok(month))
            || day_numbered(date).is_some_and(|it| it.month() == month as i8)
    })
}

/// As a salary's `ian-27` and `feb-27` do.
fn name_different_months(one: &str, other: &str) -> bool {
    let word = |text| fields(text).into_iter().find(|it| is_word(it));
    word(one).zip(word(other)).is_some_and(|(one, other)| months::are_different(one, other))
}

fn is_familiar(word: &str) -> bool {
    month_named(word).is_some() && !DISPUTED.contains(&word)
}

/// Whether it has a number that is neither a day nor a year of our time.
pub(super) fn has_running_number(text: &str) -> bool {
    let fits = |it: &str| it.parse().is_ok_and(|it| it < 100 || YEARS.contains(&it));
    fields(text).into_iter().any(|it| is_digits(it) && !fits(it))
}

fn is_word(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_alphabetic())
}

fn is_in_capitals(word: &str) -> bool {
    word.bytes().all(|it| it.is_ascii_uppercase())
}

#[cfg(test)]
mod tests {
    use super::Words;

    /// Whether the first reference of `list` is taken for another spelling of the first `earlier` one.
    fn is_a_twin(list: &[&str], earlier: &[&str]) -> bool {
        let mut words = Words::default();
        list.iter().for_each(|it| words.note(it, true));
        earlier.iter().for_each(|it| words.note(it, false));
        words.add(0, list[0]);
        !words.twins_of(earlier[0], false).is_empty()
    }

    #[test]
    fn a_date_with_an_unknown_month_is_found_although_the_list_numbers_other_rows_alike() {
        for (opened, saved, untouched) in [
            ("TOUKO-15", "15.touko", "TOUKO-100"),
            ("TOUKO-45", "touko-45", "touko-100"),
            ("TOUKO-15", "46522", "TOUKO-100"),
            ("TOUKO-45", "16558", "TOUKO-100"),
            ("TOUKO-450", "01.05.50", "TOUKO-100"),
            ("TOUKO-3027", "touko.27", "TOUKO-100"),
            ("5touko27", "5-touko-2027", "touko100"),
            ("gusht-15", "Gsh.15.2027", "gusht-100"),
            ("noiembrie-15", "nov.15.2027", "noiembrie-100"),
            ("MAART-15", "15-mrt", "MAART-100"),
        ] {
            assert!(is_a_twin(&[saved, untouched], &[opened, untouched]), "{saved} is paid again");
            assert!(is_a_twin(&[opened, untouched], &[saved, untouched]), "{opened} is paid again");
        }
        assert!(is_a_twin(&["iun-27", "iun-100"], &["iun-2027", "iun-100", "iun-1"]));
    }

    #[test]
    fn an_order_number_is_not_taken_for_a_month_and_a_year() {
        for (list, earlier) in [
            (&["FEB-17"][..], &["order-1017"][..]),
            (&["2017-02-01"], &["order-1017"]),
            (&["INV-17"], &["FEB-17"]),
            (&["order-5"], &["JAN-05"]),
            (&["bonus-15", "bonus-1"], &["jan-15", "jan-1"]),
            (&["order-27", "order-1"], &["order-2027"]),
            (&["order-2027"], &["order-27", "order-100"]),
            (&["order-017"], &["order-2017"]),
        ] {
            assert!(!is_a_twin(list, earlier), "{list:?} is refused after {earlier:?}");
        }
    }

    #[test]
    fn an_original_is_found_although_its_copy_was_paid_first_and_looks_like_one_of_a_series() {
        assert!(is_a_twin(&["iun-2027"], &["iun-27"]));
        assert!(is_a_twin(&["iun-2027", "iun-100"], &["iun-27", "iun-100"]), "the row is paid again");
    }

    #[test]
    fn a_month_is_found_although_it_has_passed_between_two_unknown_languages() {
        assert!(is_a_twin(&["geg.-15-2027"], &["TOUKO-15"]), "the row is paid again");
    }

    #[test]
    #[should_panic(expected = "the row is paid again")]
    fn a_twin_is_found_although_a_sound_account_could_have_the_very_same_references() {
        // `pay` is a month in one language, and `mar` is May in another.
        let after_its_copy = is_a_twin(&["pay-2027"], &["pay-27", "pay-5"]);
        assert!(after_its_copy || is_a_twin(&["mar-27"], &["may-27"]), "the row is paid again");
    }

    #[test]
    #[should_panic(expected = "a sound list is refused")]
    fn a_word_that_is_no_month_is_not_taken_for_one() {
        let pairs = [("46388", "order-1"), ("bonus-15", "jan-15")];
        assert!(pairs.iter().any(|(row, earlier)| !is_a_twin(&[row], &[earlier])), "a sound list is refused");
    }
}
