//! Which references survive a spreadsheet. It takes `007` for a number and `JAN-01` for a date, and saves them in a spelling of its own.
//! A reference has no checksum, so the chain would pay the new spelling again.
//!
//! Nothing here says what a text would become. It only refuses, so it may err on that side.

use std::collections::BTreeSet;
use std::sync::LazyLock;

/// In every language that `scripts/month-names` finds.
static MONTHS: LazyLock<BTreeSet<&str>> =
    LazyLock::new(|| include_str!("months.txt").split_whitespace().collect());
/// The other words that can be part of a date or a sum of money.
const OF_VALUES: [&str; 23] = [
    "mon", "tue", "wed", "thu", "fri", "sat", "sun", "am", "pm", "fm", "em", "usd", "eur", "gbp", "chf",
    "jpy", "cad", "aud", "kr", "rs", "rp", "ft", "lei",
];
/// These are part of a value only after a digit, as in `1e5`, `9p` and `2027-01-05T10:00Z`.
const AFTER_A_DIGIT: [&str; 5] = ["e", "a", "p", "t", "z"];
/// Truth values, and what programs write for a missing one.
const VALUES: [&str; 21] = [
    "true",
    "false",
    "wahr",
    "falsch",
    "vrai",
    "faux",
    "verdadero",
    "verdadeiro",
    "vero",
    "falso",
    "waar",
    "onwaar",
    "tosi",
    "nan",
    "inf",
    "infinity",
    "null",
    "none",
    "na",
    "n/a",
    "undefined",
];
/// Spreadsheets show a longer number with an exponent, and save what they show.
const MAX_DIGITS: usize = 11;

pub(crate) fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}

/// Whether a spreadsheet could run `reference` as a formula, save it in another spelling, or have made it of another text.
pub(crate) fn could_rewrite(reference: &str) -> bool {
    let text = reference.to_ascii_lowercase();
    if is_digits(&text) {
        return text.len() > MAX_DIGITS || text.len() > 1 && text.starts_with('0');
    }
    if !text.starts_with(|it: char| it.is_ascii_alphanumeric())
        || VALUES.contains(&text.as_str())
        || text.contains('$')
    {
        return true;
    }
    // No value has an underscore, or as many parts as a UUID.
    if text.contains('_') || text.matches('-').count() >= 4 || !text.contains(|it: char| it.is_ascii_digit())
    {
        return false;
    }
    let begins_with_a_digit = text.starts_with(|it: char| it.is_ascii_digit());
    let is_of_a_value = |word: &str| {
        MONTHS.contains(word)
            || OF_VALUES.contains(&word)
            || begins_with_a_digit && AFTER_A_DIGIT.contains(&word)
    };
    let mut words = text.split(|it: char| !it.is_ascii_alphabetic()).filter(|it| !it.is_empty());
    words.all(is_of_a_value) || is_like_money(&text)
}

/// A few letters are a currency's sign somewhere, and `R-5` is then saved as `R-5,00`. To refuse that copy is enough to pay only once.
fn is_like_money(text: &str) -> bool {
    let number = text.trim_matches(|it: char| it.is_ascii_alphabetic() || it == '-');
    let (whole, cents) = number.rsplit_once(['.', ',']).unwrap_or_default();
    text.len() - number.len() <= 4
        && is_digits(&whole.replace(['.', ',', '\''], ""))
        && is_digits(cents)
        && cents.len() >= 2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_references_survive_a_spreadsheet() {
        let references = "order-1017 order-007 1017 0 12345678901 INV-0042 pay-27 ref-1 row-1 a a-1 e-1 p1 x-1 v1.2 rent may \
            jan-payout-1 2027_001 3f2a77 2027-01-05-Alice 12345678-1234-4123-a123-12345678901e shop/17 order#5";
        for reference in references.split(' ') {
            assert!(!could_rewrite(reference), "{reference}");
        }
    }

    /// Each was given to Excel, Gnumeric or LibreOffice, or was saved by one of them.
    #[test]
    fn neither_a_text_that_a_spreadsheet_rewrites_nor_what_it_makes_of_it_does() {
        let references = "007 00 123456789012 1.23457E+11 12E3 0e123 1.10 1,001 1001.0 .5 +4917 -7 5- (5) $5.50 5$ 5% =1+1 '007 @SUM(A1) \
            JAN-01 Jan/01/2027 01-Jan 01JAN27 SEPT2 Jan5,2027 2027/01/01 2027-1-5 2027-001 1/2 1.2.3 307.506/12 Okt-27 maj-27 \
            TOUKO-15 touko.15.2027 geg.-15-2027 iun-2027 Thg5-27 15-listopad-2027 Mon,Jan5 1:2 1:30pm 9pm 12:28- \
            2027-01-05T10:00 2027-01-05T00:00:00Z true FALSE WAHR NaN #N/A #REF! #order-1 //order-1 EUR5 R5.00 R-5,00 R$007 5em 5,00kr";
        for reference in references.split(' ') {
            assert!(could_rewrite(reference), "{reference}");
        }
    }
}
