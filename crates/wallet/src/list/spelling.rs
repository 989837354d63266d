//! What a spreadsheet makes of a text. It takes `007` for a number and `JAN-01` for a date, and saves them in a spelling of its own.
//! A reference has no checksum, so the chain would pay the new spelling again.

use std::collections::BTreeMap;

use jiff::ToSpan;
use jiff::civil::{Date, date};

use super::words::Words;

/// The names of the months in English, German, French, Spanish, Italian, Portuguese, Dutch, the Scandinavian languages,
/// Polish, Turkish and Indonesian, as far as a reference can spell them. [Any other word](super::words) may be any month, so this is
/// needed only for a file that has passed between two languages, in which `Okt-27` becomes `Oct-27` and not `Sep-27`.
const MONTHS: [&str; 12] = [
    "january januar janvier enero gennaio janeiro januari styczen ocak",
    "february februar fevrier febrero febbraio fevereiro februari luty",
    "march mrz mars marzo marco maart mrt marts marzec maret",
    "april avril abril aprile kwiecien nisan",
    "may mai mayo maggio maio mei maj",
    "june juni juin junio giugno junho czerwiec haziran",
    "july juli juillet julio luglio julho lipiec temmuz",
    "august aout agosto augustus augusti sierpien agustus",
    "september septembre septiembre settembre setembro wrzesien eylul",
    "october oktober octobre octubre ottobre outubro ekim",
    "november novembre noviembre novembro listopad kasim",
    "december dezember decembre diciembre dicembre dezembro desember grudzien aralik",
];
const FALSE_AND_TRUE: [&str; 2] =
    ["false falsch faux falso onwaar", "true wahr vrai verdadero vero verdadeiro waar"];
/// A spreadsheet gives a date without a year the one in which it opens the file.
pub(super) const YEARS: std::ops::RangeInclusive<i16> = 2020..=2060;
/// The orders in which a date can have its year, month and day.
pub(super) const ORDERS: [&str; 7] = ["ymd", "dmy", "mdy", "dm", "md", "my", "ym"];
const SECOND: u128 = 1_000_000_000;
/// The day that spreadsheets number 0.
const DAY_ZERO: Date = date(1899, 12, 30);

/// What a cell can hold.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Value {
    Text(String),
    Number(Number),
    Truth(bool),
    /// The year has two digits, since many formats show no more.
    Date(Date),
    /// The same with a year such as 450 or 3000, which is more likely a running number.
    FarDate(Date, u32),
    Day {
        month: i8,
        day: i8,
    },
    /// Nanoseconds from midnight.
    Time(Option<Date>, u128),
}

/// `digits` times ten to the `exponent`. The digits neither begin nor end with a zero.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Number {
    is_negative: bool,
    digits: String,
    exponent: i64,
}

/// All that some spreadsheet, in some language, could take a text for.
#[derive(Default)]
struct Readings {
    exact: Vec<Value>,
    /// What is left of those once digits or a year are lost. Texts that share only these are different.
    rough: Vec<Value>,
}

/// Whether a spreadsheet could run `text` as a formula, or save it in another spelling.
pub(crate) fn could_rewrite(text: &str) -> bool {
    let is_plain_number = text.len() < 12 && text.parse::<u64>().is_ok_and(|it| it.to_string() == text);
    let has_no_word = text.chars().all(|it| !it.is_ascii_alphabetic() || "eE".contains(it));
    let is_like_a_number = has_no_word && text.starts_with(|it: char| it.is_ascii_digit());
    !is_plain_number && (is_like_a_number || !Readings::of(text).exact.is_empty())
}

/// Whether a spreadsheet could rewrite `text` into we do not know what, as with the formula `+A1` or with `12:28-`.
pub(super) fn is_unpredictable(text: &str) -> bool {
    could_rewrite(text) && Readings::of(text).exact.iter().all(|it| matches!(it, Value::Text(_)))
}

/// References, in which to find those that are another spelling of a given one.
#[derive(Default)]
pub(super) struct Spellings {
    texts: BTreeMap<usize, String>,
    exact: BTreeMap<Value, Vec<usize>>,
    rough: BTreeMap<Value, Vec<usize>>,
    words: Words,
}

impl Spellings {
    /// Learns from a reference of the list, or from an earlier one, how the account numbers them.
    pub(super) fn note(&mut self, text: &str, is_a_row: bool) {
        self.words.note(text, is_a_row);
    }

    /// Adds `text` under the number `place`, unless no spreadsheet would change it or make it of another text.
    pub(super) fn add(&mut self, place: usize, text: &str) {
        self.words.add(place, text);
        let Readings { exact, rough } = Readings::of(text);
        if exact.is_empty() {
            return;
        }
        self.texts.insert(place, text.into());
        exact.into_iter().for_each(|it| self.exact.entry(it).or_default().push(place));
        rough.into_iter().for_each(|it| self.rough.entry(it).or_default().push(place));
    }

    /// Whether that text is a value without any guess at a word.
    pub(super) fn has(&self, place: usize) -> bool {
        self.texts.contains_key(&place)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.texts.is_empty() && self.words.is_empty()
    }

    /// The places of the texts that a spreadsheet could have made of `other`, or `other` of them. If `other` `is_listed` beside
    /// them, its form has come through unharmed, so texts of that form are taken at their word.
    pub(super) fn twins_of(&self, other: &str, is_listed: bool) -> Vec<usize> {
        let Readings { exact, rough } = Readings::of(other);
        let pairs = [(&exact, &self.exact, true), (&exact, &self.rough, false), (&rough, &self.exact, false)];
        let mut twins = self.words.twins_of(other, is_listed);
        for (values, places, is_exact) in pairs {
            for (value, places) in values.iter().filter_map(|it| places.get_key_value(it)) {
                let is_a_date = matches!(value, Value::Date(_) | Value::FarDate(..) | Value::Day { .. });
                twins.extend(places.iter().copied().filter(|place| {
                    let text = &self.texts[place];
                    let is_unharmed = !is_exact && is_listed && shape(text) == shape(other);
                    text != other && !is_unharmed && !(is_a_date && are_other_dates(text, other))
                }));
            }
        }
        twins.sort();
        twins.dedup();
        twins
    }
}

/// The text with each run of digits as one 9, so that `order-7` and `order-18` have the same shape.
pub(super) fn shape(text: &str) -> String {
    runs(text).map(|it| if is_digits(it) { "9" } else { it }).collect()
}

pub(super) fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}

/// Each run of digits, of letters and of other characters.
fn runs(text: &str) -> impl Iterator<Item = &str> {
    let kind = |it: &u8| (it.is_ascii_digit(), it.is_ascii_alphabetic());
    text.as_bytes().chunk_by(move |a, b| kind(a) == kind(b)).filter_map(|it| str::from_utf8(it).ok())
}

impl Readings {
    fn of(text: &str) -> Self {
        let mut readings = Self { exact: Vec::new(), rough: vec![Value::Text(text.into())] };
        readings.add_values(&text.to_ascii_lowercase());
        // A spreadsheet drops the mark for text and runs a formula, and people put marks before a row to comment it out.
        let bare = text.trim_start_matches(|it: char| it.is_ascii_punctuation());
        if bare != text {
            if readings.exact.is_empty() {
                readings.add_values(&bare.to_ascii_lowercase());
                readings.exact.extend(sum(text).map(Value::Number));
            }
            readings.exact.push(Value::Text(bare.into()));
        }
        readings
    }

    fn add_values(&mut self, text: &str) {
        for number in ['.', ','].into_iter().filter_map(|mark| Number::read(text, mark)) {
            self.rough.extend(number.rounded().into_iter().map(Value::Number));
            // Money and percentages are saved with two decimals.
            let last = [('$', -2), ('%', -4)].into_iter().find(|it| text.contains(it.0));
            self.rough.extend(last.and_then(|(_, it)| number.rounded_to(it)).map(Value::Number));
            self.exact.push(Value::Number(number));
        }
        if let Some(truth) = truth_named(text) {
            self.exact.push(Value::Truth(truth));
            self.rough.push(Value::Number(Number::whole(truth.into())));
        }
        dates(text).into_iter().for_each(|(_, it)| self.add_date(it));
        self.add_time(None, text);
        // Some languages write a time as `9.30.00`.
        self.rough.extend(nanoseconds(&text.replace('.', ":")).map(|it| Value::Time(None, it)));
        if let Some((day, time)) = text.split_once('t')
            && let Some((_, Value::Date(day))) = dates(day).first()
        {
            self.add_time(Some(*day), time.trim_end_matches('z'));
        }
    }

    fn add_date(&mut self, value: Value) {
        // A date that loses its format shows the number of its day.
        let number = |it: Date| Value::Number(Number::whole((it - DAY_ZERO).get_days().into()));
        match value {
            Value::Date(it) => {
                self.rough.extend([Value::Day { month: it.month(), day: it.day() }, number(it)])
            }
            Value::Day { month, day } => {
                self.rough.extend(YEARS.filter_map(|year| Date::new(year, month, day).ok()).map(number));
            }
            Value::FarDate(it, _) => self.rough.push(Value::Date(it)),
            _ => {}
        }
        self.exact.push(value);
    }

    fn add_time(&mut self, day: Option<Date>, text: &str) {
        let Some(time) = nanoseconds(text) else { return };
        if let Some(day) = day.filter(|_| time == 0) {
            return self.add_date(Value::Date(day));
        }
        self.exact.push(Value::Time(day, time));
        // A spreadsheet keeps at most three decimals, and Excel shows only minutes, seconds and tenths of a time that has any.
        for step in [1, 10, 100, 1_000].map(|it| SECOND / it).into_iter().filter(|step| time % step != 0) {
            for shown in [time / step * step, time.next_multiple_of(step)] {
                self.rough.extend([Value::Time(day, shown), Value::Time(None, shown % (3_600 * SECOND))]);
            }
        }
    }
}

impl Number {
    fn new(is_negative: bool, digits: &str, exponent: i64) -> Self {
        let digits = digits.trim_start_matches('0');
        let kept = digits.trim_end_matches('0');
        match kept {
            "" => Self { is_negative: false, digits: String::new(), exponent: 0 },
            _ => Self {
                is_negative,
                digits: kept.into(),
                exponent: exponent + (digits.len() - kept.len()) as i64,
            },
        }
    }

    fn whole(number: i128) -> Self {
        Self::new(number < 0, &number.unsigned_abs().to_string(), 0)
    }

    /// Reads such as `+007`, `1.10`, `12e3`, `5%`, `$1,000` and `(5)`, where `mark` is the decimal one.
    fn read(text: &str, mark: char) -> Option<Self> {
        let bare = text.trim_matches(|it| "+-()$%".contains(it));
        let (before, after) = text.split_once(bare).filter(|_| !bare.is_empty())?;
        let has = |sign| before.contains(sign) || after.contains(sign);
        let (mantissa, exponent) = bare.split_once('e').unwrap_or((bare, "0"));
        let (whole, fraction) = mantissa.split_once(mark).unwrap_or((mantissa, ""));
        let digits = whole.replace(['.', ','], "") + fraction;
        if !is_digits(&digits)
            || whole.split(['.', ',']).skip(1).any(|group| group.len() < 3 || mark == ',' && group.len() > 3)
        {
            return None;
        }
        let exponent = i64::from(exponent.parse::<i32>().ok()?) - fraction.len() as i64;
        Some(Self::new(has('-') || has('('), &digits, exponent - if has('%') { 2 } else { 0 }))
    }

    /// Rounded to a multiple of ten to the `exponent`, unless it is one.
    fn rounded_to(&self, exponent: i64) -> Option<Self> {
        let lost = usize::try_from(exponent - self.exponent).ok().filter(|&it| it > 0)?;
        let (head, tail) = self.digits.split_at_checked(self.digits.len().checked_sub(lost)?)?;
        let head = format!("0{head}").parse::<u128>().ok()?.checked_add((tail >= "5").into())?;
        Some(Self::new(self.is_negative, &head.to_string(), exponent))
    }

    /// Spreadsheets keep 15 to 21 digits of a number, and show fewer of a long fraction.
    fn rounded(&self) -> Vec<Self> {
        let Self { is_negative, digits, exponent } = self;
        let is_long_fraction = *exponent < 0 && digits.len().max(exponent.unsigned_abs() as usize) > 8;
        let mut rounded = Vec::new();
        for kept in if is_long_fraction { 6..digits.len().min(22) } else { 15..digits.len().min(18) } {
            let last = exponent + (digits.len() - kept) as i64;
            rounded.push(Self::new(*is_negative, &digits[..kept], last));
            rounded.extend(self.rounded_to(last));
            // LibreOffice rounds a fraction twice, so a 4 can go up.
            let twice = self.rounded_to(last - 1).and_then(|it| it.rounded_to(last));
            rounded.extend(twice.filter(|_| is_long_fraction));
        }
        // Gnumeric can keep 64 bits, and writes up to 21 digits without an exponent.
        let whole = u32::try_from(*exponent)
            .ok()
            .and_then(|it| digits.parse::<u128>().ok()?.checked_mul(10u128.checked_pow(it)?));
        if let Some(whole) = whole.filter(|it| (1 << 64..10u128.pow(21)).contains(it)) {
            let step = 1 << (whole.ilog2() - 63);
            let nearest = [whole + step / 2, whole + step / 2 - 1].map(|it| it / step * step);
            rounded.extend(nearest.map(|it| Self::new(*is_negative, &it.to_string(), 0)));
        }
        if let Ok(float) =
            format!("{}{digits}e{exponent}", if *is_negative { "-" } else { "" }).parse::<f64>()
        {
            // The shortest spelling of the nearest float, and for a whole number the exact one.
            let spellings =
                [format!("{float:e}"), format!("{float:.0$}", if *exponent < 0 { 17 } else { 0 })];
            rounded.extend(spellings.iter().filter_map(|it| Self::read(it, '.')));
        }
        rounded.retain(|it| it != self);
        rounded
    }
}

/// What a formula such as `+49-170-123` comes to.
fn sum(text: &str) -> Option<Number> {
    let terms = text.strip_prefix('=').or(text.starts_with(['+', '-']).then_some(text))?.replace('-', "+-");
    let terms = terms.split('+').filter(|it| !it.is_empty()).map(|it| it.parse::<i64>().ok().map(i128::from));
    terms.sum::<Option<i128>>().map(Number::whole)
}

/// The numbers and words of a text that has nothing else but the marks of dates.
pub(super) fn fields(text: &str) -> Vec<&str> {
    Vec::from_iter(runs(text).filter(|it| !["-", "/", ".", ",", ".-", "./", ".."].contains(it)))
}

/// Each date that `text` could be, with the order in which it has year, month and day.
fn dates(text: &str) -> Vec<(&'static str, Value)> {
    let fields = fields(text);
    let read = |order: &'static str| {
        let field = |name| order.find(name).map(|place| fields[place]);
        let small = |it: &str| it.parse::<i8>().ok().filter(|_| is_digits(it));
        let month = field('m').and_then(|it| small(it).or_else(|| month_named(it)))?;
        let day = field('d').map_or(Some(1), small)?;
        let Some(year) = field('y') else {
            return Date::new(2000, month, day).ok().map(|_| (order, Value::Day { month, day }));
        };
        let year = year.parse::<u32>().ok().filter(|_| is_digits(year))?;
        // LibreOffice keeps 16 bits of a year.
        let date = Date::new(2000 + (year as u16 % 100) as i16, month, day).ok()?;
        let is_near = year < 100 || (1_900..2_100).contains(&year);
        Some((order, if is_near { Value::Date(date) } else { Value::FarDate(date, year) }))
    };
    ORDERS.into_iter().filter(|it| it.len() == fields.len()).filter_map(read).collect()
}

pub(super) fn truth_named(word: &str) -> Option<bool> {
    FALSE_AND_TRUE.iter().position(|names| names.split(' ').any(|it| it == word)).map(|it| it == 1)
}

pub(super) fn month_named(word: &str) -> Option<i8> {
    let is_it = |names: &&str| word.len() >= 3 && names.split(' ').any(|name| name.starts_with(word));
    MONTHS.iter().position(is_it).map(|it| it as i8 + 1)
}

/// The date that shows as this number once it has lost its format. Smaller numbers lie before any year that two digits can name.
pub(super) fn day_numbered(text: &str) -> Option<Date> {
    let days = text.parse::<i32>().ok().filter(|it| text.len() == 5 && *it >= 10_000)?;
    DAY_ZERO.checked_add(days.days()).ok()
}

/// Whether two texts are written alike and differ in their numbers, as `01/02/2027` and `02/01/2027` do. They are the same date only
/// to two spreadsheets that disagree, and one that saves a file keeps the order in which it read it.
fn are_other_dates(one: &str, other: &str) -> bool {
    let texts = [one, other].map(str::to_ascii_lowercase);
    let [one, other] = &texts;
    let (first, second) = (dates(one), dates(other));
    let values = |order| [&first, &second].map(|it| it.iter().find(|it| it.0 == order).map(|it| &it.1));
    let shared = Vec::from_iter(first.iter().map(|it| values(it.0)).filter(|[_, it]| it.is_some()));
    let has = |test: fn(&&str) -> bool| texts.iter().any(|it| fields(it).iter().any(test));
    let is_padded_alike = !(has(|it| it.len() == 1) && has(|it| it.len() == 2 && it.starts_with('0')));
    let years = |text| Vec::from_iter(fields(text).into_iter().map(|it| it.len() == 4 && is_digits(it)));
    let is_written_alike = is_padded_alike && years(one) == years(other);
    let is_far = first.iter().chain(&second).any(|it| matches!(it.1, Value::FarDate(..)));
    let numbers =
        |text| fields(text).into_iter().map(|it| it.parse::<u32>().ok()).collect::<Option<Vec<_>>>();
    let differ = match (numbers(one), numbers(other)) {
        // No spreadsheet turns two numbers into two others, so `1900-1` is not `2000-1`, nor `1-13` `13-1`.
        (Some(one), Some(other)) if one.len() == 2 => one != other,
        _ => (is_written_alike || is_far) && !shared.is_empty() && shared.iter().all(|[a, b]| a != b),
    };
    shape(one) == shape(other) && differ
}

/// Reads such as `9:30`, `9:30:15.5`, `30:15.5` and `9pm`.
fn nanoseconds(text: &str) -> Option<u128> {
    let half =
        [("am", 0), ("pm", 12)].into_iter().find_map(|(it, hours)| Some((text.strip_suffix(it)?, hours)));
    let clock = half.map_or(text, |it| it.0);
    let (clock, fraction) = clock.split_once(['.', ',']).map_or((clock, None), |(a, b)| (a, Some(b)));
    let numbers = clock.split(':').map(|it| it.parse::<u32>().ok().filter(|_| is_digits(it)).map(u128::from));
    let (hours, minutes, seconds) = match (&numbers.collect::<Option<Vec<_>>>()?[..], fraction) {
        (&[hours], None) if half.is_some() => (hours, 0, 0),
        (&[hours, minutes], None) => (hours, minutes, 0),
        (&[minutes, seconds], Some(_)) => (0, minutes, seconds),
        (&[hours, minutes, seconds], _) => (hours, minutes, seconds),
        _ => return None,
    };
    let hours = half.map_or(hours, |(_, added)| hours % 12 + added);
    let fraction = format!("{:0<9.9}", fraction.unwrap_or_default()).parse::<u128>().ok()?;
    Some(((hours * 60 + minutes) * 60 + seconds) * SECOND + fraction)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn are_twins(row: &str, other: &str) -> bool {
        let mut spellings = Spellings::default();
        spellings.add(0, row);
        spellings.twins_of(other, false) == [0]
    }

    /// Gnumeric 1.12 and LibreOffice 7.4 wrote most of these. The rest follow Excel's formats.
    #[test]
    fn what_a_spreadsheet_saves_is_a_twin_of_what_it_opened() {
        for (opened, saved) in [
            ("007", "7"),
            ("00", "0"),
            ("000000000000000000000000123", "123"),
            ("210000000003139471430009017", "210000000003139000000000000"),
            ("123456789012345678", "123456789012345000 123456789012346000 123456789012345680"),
            ("9007199254740993", "9007199254740992 9007199254740990"),
            ("55228385180927079125", "55228385180927079124"),
            ("MAR-450", "03/01/50"),
            ("DEC-200785", "12/01/77"),
            ("02.351340109", "2.35134011"),
            ("01/05/27", "2027/01/05 2027/05/01 1/5/2027"),
            ("JAN-001", "01/01/1 01/01/01"),
            ("2027-01-05T09:13:33.217797", "2027-01-05T09:13:33.218 2027-01-05T09:13:33.217 13:33.2"),
            ("435492248436642121201", "435492248436642121216"),
            ("721989799.428692489", "721989799.428693"),
            ("539771053.776899971", "539771053.77689997101"),
            ("01/05/2027", "05/01/27"),
            ("1-11-017", "2017/01/11"),
            ("13,355825", "13355825"),
            ("$44.017", "$44.02"),
            ("880.0073%", "880.01%"),
            ("JAN-01", "01/01/01 01/01/27 2027/01/01 Jan/01/2027 Jan-01 01-Jan 46388"),
            ("jan-15", "01/01/15 01/15/27 2028/01/15 15.Jan"),
            ("Jan-2027", "01/01/27 2027/01/01 Jan-27"),
            ("2027-05", "maj-27 mei-27"),
            ("01JAN27", "1-Jan-2027 2027/01/01"),
            ("SEPT2", "2-Sep"),
            ("Jan5,2027", "01/05/27"),
            ("2027-10", "2027/10/01 2027/10 Oct-27 Okt-27"),
            ("2027-1-5", "2027-01-05 2027-Jan-05 2027/01/05 1/5/2027 05.01.2027 46392"),
            ("2027/01/05", "05/01/2027 01/05/2027"),
            ("01/02/2027", "1/2/2027 01/02/27 2/1/2027"),
            ("13/02/2027", "02/13/2027"),
            ("1/2", "01/02/27 1/2/2027 2027/01/02 2-Jan 01-Feb"),
            ("1.2.3", "02/01/03 1/2/2003 2003/01/02 01.02.2003"),
            ("0001-02", "2001/02/01 2001/2"),
            ("1.10", "1.1"),
            ("2027.010", "2027.01 2027010"),
            (".5", "0.5"),
            ("1.123456789012345678", "1.12345678901235 1.12345679"),
            ("+4917012345", "4917012345"),
            ("-007", "-7"),
            ("5-", "-5"),
            ("(5)", "-5"),
            ("$5.50", "5.5"),
            ("5$", "$5.00 5"),
            ("5%", "0.05 5.00%"),
            ("12E3", "12000"),
            ("0e123", "0"),
            ("0.00001", "1E-05"),
            ("1,5", "1.5"),
            ("true", "TRUE WAHR 1"),
            ("False", "FALSE"),
            ("1:2", "01:02:00 1:02"),
            ("100:30", "100:30:00"),
            ("12:30.5", "00:12:30.500 0:12:31 12:30.50"),
            ("1:30pm", "13:30:00"),
            ("2027-01-05T10:00", "2027-01-05T10:00:00"),
            ("2027-01-05T00:00:00Z", "2027/01/05"),
            ("+49-170-123", "-244"),
            ("=1+1", "2"),
            ("'007", "007 7"),
        ] {
            assert!(could_rewrite(opened), "{opened}");
            for saved in saved.split(' ') {
                assert!(are_twins(saved, opened) && are_twins(opened, saved), "{opened} and {saved}");
            }
        }
        assert!(are_twins("#order-1", "order-1") && are_twins("#1001", "1001"));
    }

    #[test]
    fn a_month_in_any_language_is_a_twin_of_its_number() {
        assert!(are_twins("touko.27", "2027-05"), "the row is paid again");
        for (opened, saved) in [
            ("2027-05", "touko.27 V.27 Thg5-27 geg.-27"),
            ("2027-06-05", "5.lip 05-iun.-27 2027-Meh-05"),
            ("Jun-27", "iun-27"),
            ("TOUKO-15", "15.touko 15.05.2027 01.05.15 touko/15/2027 46522"),
            ("Okt-27", "Oct-27 ott-27 loka.27"),
            ("DEZ-15", "Dec.15.2027 joulu.15.2027"),
            ("TOUKO-15", "May.15.2027 15-mei"),
            ("Jun-27", "lip-27"),
            ("toukokuu-2027", "touko.27 2027/05/01"),
            ("iun-2027", "iun-27"),
            ("5-touko-27", "2027-touko-05"),
            ("true", "TOSI"),
            ("9:30", "9.30 09.30.00"),
        ] {
            for saved in saved.split(' ') {
                assert!(are_twins(saved, opened) && are_twins(opened, saved), "{opened} and {saved}");
            }
        }
        assert!(are_twins("01.05.50", "TOUKO-450") && are_twins("TOSI", "tosi"));
    }

    #[test]
    fn a_word_that_the_list_has_with_a_running_number_is_no_month() {
        let references = ["order-27", "order-2027", "order-2061", "rent"];
        let mut spellings = Spellings::default();
        references.into_iter().for_each(|it| spellings.note(it, true));
        references.into_iter().enumerate().for_each(|(place, it)| spellings.add(place, it));
        assert!(references.iter().all(|it| spellings.twins_of(it, true).is_empty()));
    }

    #[test]
    fn references_that_follow_each_other_are_no_twins() {
        for references in [
            "7 8 70 107 0070x order-7",
            "JAN-01 JAN-02 FEB-01 JAN-27",
            "2027-01 2027-02 2028-01 2027-10",
            "2027-01-02 2027-02-01 2028-01-02 2001-02-27",
            "01/02/2027 02/01/2027 01/02/2028",
            "1-2 2-1 1-13 13-1 1-1",
            "1001-1 1101-1 1001-2 101-1 1-1 1-101 1901-1 2001-1",
            "2027-001 2027-002 2027-101 2027-013",
            "001-002 002-001 101-002",
            "JAN-001 JAN-101 JAN-002 JAN-123456 JAN-157920",
            "1.1 1.2 1.11 2.1",
            "123456789012345678 123456789012345679",
            "100000000000000000009 100000000000000000010 100000000000000000011",
            "2027-01-05T10:00:00 2027-01-05T10:00:01 2027-01-06T10:00:00",
            "2027-01-05T09:13:33.217797 2027-01-05T09:13:33.217798",
            "#1001 #1002",
            "order-1 order-2 order-101 order-2001 order-1-2 order-2-1 order-1b refund-1 1",
            "order-2 order-101 order-2001 order-2-1 order-1b 1 46388",
            "touko-27 huhti-27 touko-28 listA-1 listB-1 1-lot-2 2-lot-1 RENT WAGE",
        ] {
            for (one, other) in references.split(' ').flat_map(|a| references.split(' ').map(move |b| (a, b)))
            {
                assert!(!are_twins(one, other), "{one} and {other}");
            }
        }
    }
}
