//! The ends of a statement, as heights or as times.

use std::str::FromStr;

use jiff::Timestamp;
use primitives::{Height, Millis, text};

const MINUTE_MS: i64 = 60_000;
const DAY_MS: i64 = 24 * 60 * MINUTE_MS;

/// One end of a range, which the range includes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum End {
    Height(Height),
    /// The first and the last millisecond of a day, an hour, a minute, a second or an instant.
    Time(Millis, Millis),
}

impl FromStr for End {
    type Err = &'static str;

    fn from_str(typed: &str) -> Result<Self, &'static str> {
        let typed = text::trim(typed);
        if let Ok(height) = typed.parse() {
            return Ok(Self::Height(Height(height)));
        }
        let day = format!("{typed}T00:00Z").parse::<Timestamp>().ok().map(|it| (it, DAY_MS));
        // Like a day, a time includes all that lies within its last unit.
        let clock =
            typed.split_once(['T', 't', ' ']).and_then(|(_, it)| it.split(['Z', 'z', '+', '-']).next());
        let precision = match clock.map(|it| it.bytes().filter(u8::is_ascii_digit).count()) {
            Some(2) => 60 * MINUTE_MS,
            Some(4) => MINUTE_MS,
            Some(6) => 1_000,
            _ => 1,
        };
        let (start, length) = day.or(typed.parse::<Timestamp>().ok().map(|it| (it, precision))).ok_or(
            "give a height, a day in UTC such as 2027-01-31, or a time with its zone such as 2027-01-31T17:00+01:00",
        )?;
        let after = |offset: i64| Millis(u64::try_from(start.as_millisecond() + offset).unwrap_or(0));
        Ok(Self::Time(after(0), after(length - 1)))
    }
}

/// Such as `2027-01-31T16:00:00Z`.
pub(crate) fn in_utc(time: Millis) -> String {
    let second = i64::try_from(time.0 / 1_000).ok().and_then(|it| Timestamp::from_second(it).ok());
    second.map(|it| it.to_string()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_is_all_of_that_day_in_utc_and_a_time_needs_its_zone() {
        let (first, last) = (Millis(1_735_689_600_000), Millis(1_735_775_999_999));
        assert_eq!("2025-01-01".parse(), Ok(End::Time(first, last)));
        for (time, length) in [
            ("2025-01-01T01:00:00+01:00", 1_000),
            ("2025-01-01T01:00+01:00", 60_000),
            ("2024-12-31 19:00-05:00", 60_000),
            ("20250101t0000z", 60_000),
            ("2025-01-01T00Z", 3_600_000),
        ] {
            assert_eq!(time.parse(), Ok(End::Time(first, Millis(first.0 + length - 1))), "{time}");
        }
        assert_eq!(in_utc(last).parse(), Ok(End::Time(Millis(last.0 - 999), last)));
        assert_eq!("2025-01-01T23:59:59.999Z".parse(), Ok(End::Time(last, last)));
        assert_eq!("17".parse(), Ok(End::Height(Height(17))));
        assert_eq!(in_utc(last), "2025-01-01T23:59:59Z");
        for unclear in ["01/02/2025", "2025-01-01 09:00", "2025-01-01T09:00", "2025-02-30", "yesterday"] {
            assert!(unclear.parse::<End>().is_err(), "{unclear}");
        }
    }
}
