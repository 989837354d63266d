//! Whether the heading of the amounts names a unit that the wallet does not pay in.
//!
//! The owner may call that column anything, in any language. But a flag or another column must never overrule what the heading says
//! of its unit, so whatever stands in a unit's place and is none is refused. No list has every currency in every language, so a
//! heading takes its unit from elsewhere only if each of its words is known to name none.

use super::records::words;
use crate::amount::unit_named;

/// What may stand in brackets or after "in" without changing the unit.
const PLAIN: &str = "in net gross total due amount";
/// What such columns are called.
const NAMES: &str = "amounts amt sum value quantity qty pay payable paid payment payout withdrawal withdraw transfer transaction tx send \
    sent order invoice refund salary wage bonus reward price balance owed requested approved final settlement crypto to of the \
    betrag summe wert auszahlung auszahlungsbetrag netto brutto montant somme valeur importe monto cantidad valor importo quantia montante \
    bedrag belopp summa beløb beløp määrä kwota částka suma összeg sumă tutar miktar jumlah ποσό сумма сума مبلغ المبلغ סכום राशि \
    金額 金额 数量 금액 수량";
/// A number after one of these only tells one list from another.
const COUNTED: &str = "q h w cw kw fy day week month quarter period batch round run part no";
const SCALES: &str = "k m mm mn u µ μ milli micro nano kilo mega cent cents hundred hundreds thousand thousands million millions \
    tsd mio bit bits";
/// ISO 4217 without the codes that are English words, and the best-known coins.
const CURRENCIES: &str = "aed afn amd ang aoa ars aud awg azn bam bbd bdt bgn bhd bif bmd bnd bob brl bsd btn bwp byn bzd cad cdf chf clp \
    cny cop crc cup cve czk djf dkk dop dzd egp ern etb eur fjd fkp gbp gel ghs gip gmd gnf gtq gyd hkd hnl htg huf idr ils inr iqd irr isk \
    jmd jod jpy kes kgs khr kmf kpw krw kwd kyd kzt lak lbp lkr lrd lsl lyd mad mdl mga mkd mmk mnt mop mru mur mvr mwk mxn myr mzn nad ngn \
    nio nok npr nzd omr pab pen pgk php pkr pln pyg qar rmb ron rsd rub rwf sar sbd scr sdg sek sgd shp sle sos srd ssp stn syp szl thb tjs \
    tmt tnd try ttd twd tzs uah ugx usd uyu uzs ves vnd vuv wst xaf xcd xof xpf yer zar zmw zwg \
    ada bch bnb dai doge eth ltc sol trx usdc usdt xmr xrp dollar dollars euro euros pounds yen kr fiat";

fn is_among(list: &str, word: &str) -> bool {
    list.split(' ').any(|it| it == word)
}

pub(super) fn is_in_another_unit(heading: &str) -> bool {
    let all = words(heading);
    let in_brackets = heading.split_once(['(', '[', '（']).map(|it| words(it.1)).unwrap_or_default();
    let after_in = all.iter().skip_while(|it| *it != "in");
    let is_known = |word: &String| unit_named(word).is_some() || is_among(PLAIN, word);
    !in_brackets.iter().chain(after_in).all(is_known)
        || all.iter().any(|it| is_another_unit(it))
        || has_a_factor(&all)
}

/// Whether a word of it could be a unit, for all that the wallet knows.
pub(super) fn may_name_a_unit(heading: &str) -> bool {
    !words(heading).iter().all(|it| is_among(PLAIN, it) || is_among(NAMES, it))
}

/// Any number may be a factor, unless it is a year, ends a name such as `Q1`, or follows a year or a word such as "week".
fn has_a_factor(words: &[String]) -> bool {
    let is_a_year = |word: &str| word.parse().is_ok_and(|it: u16| (2001..2100).contains(&it));
    let before = std::iter::once("").chain(words.iter().map(String::as_str));
    before.zip(words).filter(|(_, word)| word.contains(char::is_numeric)).any(|(before, word)| {
        let name = word.trim_end_matches(|it: char| it.is_ascii_digit());
        let is_counted = |name: &str| is_among(COUNTED, name);
        let ends_a_name = is_counted(name) || is_among(PLAIN, name) || is_among(NAMES, name);
        let counts = name.is_empty() && (is_counted(before) || is_a_year(before));
        word.ends_with("00") || !(is_a_year(word) || ends_a_name || counts)
    })
}

/// As in `mbtc`, `amountmsat`, `sek` and `thousands`.
fn is_another_unit(word: &str) -> bool {
    let word = ["amountin", "amount"].iter().find_map(|it| word.strip_prefix(it)).unwrap_or(word);
    let word = word.strip_suffix("amount").unwrap_or(word);
    let has_a_unit = word.contains("btc")
        || ["sat", "sats", "satoshi", "satoshis", "bitcoin", "bitcoins", "xbt"]
            .iter()
            .any(|it| word.ends_with(it));
    has_a_unit && unit_named(word).is_none()
        || is_among(SCALES, word)
        || is_among(CURRENCIES, word)
        || word.contains(|it: char| ('\u{20a0}'..='\u{20c0}').contains(&it) && it != '₿' || it == '¢')
}
