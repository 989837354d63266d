//! Words that may name a month or a truth value in a language that we do not know.
//!
//! No table has every language, so `touko.27` must be compared as `order.27` would be. Whatever the language, a spreadsheet keeps a
//! date's day and year, and either writes its month as a number or names it by one word. So any word may stand for any month.

use std::collections::{BTreeMap, BTreeSet};

use super::spelling::{ORDERS, YEARS, fields, is_digits, month_named, shape, truth_named};

/// Abbreviations that we know as one month, and that are another in some language.
const DISPUTED: [&str; 9] = ["jui", "kas", "kwi", "lip", "lis", "maa", "maj", "out", "sie"];
/// How many letters an abbreviation has.
const ABBREVIATED: std::ops::RangeInclusive<usize> = 3..=7;

/// What is left of a value in every language.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Trace {
    /// It matches only a trace that differs in `is_guessed`, since two unknown words are more likely two names than one month.
    Date { is_guessed: bool, day: Option<u32>, year: Option<u32> },
    /// So does this.
    Truth { is_guessed: bool },
    /// An unknown word in lower case, with the day and the year beside it.
    Word(String, Vec<u32>),
}

/// A trace, and whether a part of it has been dropped. Two that have both lost a part do not match.
type Clue = (Trace, bool);

/// References, in which to find those that are another spelling of a given one if some word is a month or a truth value.
#[derive(Default)]
pub(super) struct Words {
    /// The shapes that the list has with a running number, which no spreadsheet has saved as a date.
    series: BTreeSet<String>,
    places: BTreeMap<Clue, Vec<usize>>,
    texts: BTreeMap<usize, String>,
}

impl Words {
    /// For some of a list that has these `references`.
    pub(super) fn among<'a>(references: impl Iterator<Item = &'a str>) -> Self {
        Self {
            series: references.filter(|it| has_running_number(it)).map(shape).collect(),
            ..Self::default()
        }
    }

    pub(super) fn add(&mut self, place: usize, text: &str) {
        let has_word = text.contains(|it: char| it.is_ascii_alphabetic());
        // Spreadsheets write truth values in capitals.
        let is_a_name = text.chars().all(|it| it.is_ascii_alphabetic())
            && text != text.to_ascii_uppercase()
            && truth_named(&text.to_ascii_lowercase()).is_none();
        if is_a_name || has_word && self.series.contains(&shape(text)) {
            return;
        }
        for clue in clues(text) {
            self.places.entry(clue).or_default().push(place);
            self.texts.entry(place).or_insert_with(|| text.into());
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.texts.is_empty()
    }

    /// As [`Spellings::twins_of`](super::spelling::Spellings::twins_of), but perhaps with repeats.
    pub(super) fn twins_of(&self, other: &str, is_listed: bool) -> Vec<usize> {
        let mut twins = Vec::new();
        for (mut trace, is_partial) in if self.is_empty() { Vec::new() } else { clues(other) } {
            if let Trace::Date { is_guessed, .. } | Trace::Truth { is_guessed } = &mut trace {
                *is_guessed = !*is_guessed;
            }
            if !is_partial {
                twins.extend(self.places.get(&(trace.clone(), true)).into_iter().flatten());
            }
            twins.extend(self.places.get(&(trace, false)).into_iter().flatten());
        }
        twins.retain(|place| {
            let text = &self.texts[place];
            text != other && !(is_listed && shape(text) == shape(other))
        });
        twins
    }
}

/// Whether it has a number that is neither a day nor a year of our time.
fn has_running_number(text: &str) -> bool {
    let fits = |it: &str| it.parse().is_ok_and(|it| it < 100 || YEARS.contains(&it));
    fields(text).into_iter().any(|it| is_digits(it) && !fits(it))
}

fn clues(text: &str) -> Vec<Clue> {
    let text = text.to_ascii_lowercase();
    if is_word(&text) {
        let is_guessed = truth_named(&text).is_none();
        return vec![(Trace::Truth { is_guessed }, false), (Trace::Word(text, Vec::new()), false)];
    }
    let fields = fields(&text);
    let orders = ORDERS.into_iter().filter(|it| it.len() == fields.len());
    orders.filter_map(|order| clues_of_date(&fields, order)).flatten().collect()
}

/// `None` unless the fields can be a year, a month and a day in that order.
fn clues_of_date(fields: &[&str], order: &str) -> Option<Vec<Clue>> {
    let field = |name| order.find(name).map(|place| fields[place]);
    let number = |name| field(name).map(str::parse::<u32>).transpose().ok();
    let (month, day, whole_year) = (field('m')?, number('d')?, number('y')?);
    let is_guessed = is_word(month) && month_named(month).is_none() || DISPUTED.contains(&month);
    let is_far = field('y').is_some_and(has_running_number);
    if !is_word(month) && !month.parse().is_ok_and(|it: u32| (1..=12).contains(&it))
        || day.is_some_and(|it| !(1..=31).contains(&it))
        || !is_guessed && whole_year.is_some_and(|it| it >= 100 && !(1_900..2_100).contains(&it))
    {
        return None;
    }
    let year = whole_year.map(|it| it % 100);
    let mut clues = vec![(Trace::Date { is_guessed, day, year }, false)];
    if day.is_some() && year.is_some() {
        // A spreadsheet supplies the year or the first day. Some languages number their months after a word, as in `Thg5-27`.
        clues.push((Trace::Date { is_guessed, day, year: None }, true));
        if day <= Some(if is_guessed { 12 } else { 1 }) {
            clues.push((Trace::Date { is_guessed, day: None, year }, true));
        }
    }
    let has_long_year = whole_year != year;
    // `1-lot-2` is not `2-lot-1`, and nor is `order-17-2` the same as `order-17`.
    if is_guessed && !is_far && (order != "ymd" || has_long_year) {
        let both = Vec::from_iter(day.into_iter().chain(year));
        for word in ABBREVIATED.filter_map(|it| month.get(..it)).filter(|it| *it != month).chain([month]) {
            clues.push((Trace::Word(word.into(), both.clone()), word != month));
            clues.extend(day.filter(|_| has_long_year).map(|it| (Trace::Word(word.into(), vec![it]), true)));
        }
    }
    Some(clues)
}

fn is_word(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_alphabetic())
}

#[cfg(test)]
mod tests {
    use super::Words;

    /// Whether the first reference of `list` is taken for another spelling of `earlier`.
    fn is_a_twin(list: &[&str], earlier: &str) -> bool {
        let mut words = Words::among(list.iter().copied());
        words.add(0, list[0]);
        !words.twins_of(earlier, false).is_empty()
    }

    #[test]
    #[should_panic(expected = "the row is paid again")]
    fn a_date_with_an_unknown_month_is_found_although_the_list_numbers_other_rows_alike() {
        assert!(is_a_twin(&["TOUKO-15"], "15.touko"));
        assert!(is_a_twin(&["TOUKO-15", "TOUKO-100"], "15.touko"), "the row is paid again");
    }

    #[test]
    #[should_panic(expected = "a sound list is refused")]
    fn an_order_number_is_not_taken_for_a_month_and_a_year() {
        assert!(!is_a_twin(&["FEB-17"], "order-1017"), "a sound list is refused");
    }
}
