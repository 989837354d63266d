//! Cutting the long strings out of JSON while it arrives, for an answer that can be too large to keep.

/// How many bytes of each string are kept. That is all of a hash or a Taproot script in hex, and a longer script stays longer than those.
const LONGEST_STRING: usize = 128;

/// Where the text has got to.
#[derive(Clone, Copy, Default)]
pub(super) enum Abridger {
    #[default]
    OutsideStrings,
    /// In a string, of which so many bytes have been kept.
    Keeping(usize),
    Skipping,
    /// After a backslash. A string is cut at its first escape, so that none is cut in two.
    Escaped,
}

impl Abridger {
    /// Takes the text's next byte, and returns whether to keep it.
    pub(super) fn keeps(&mut self, byte: u8) -> bool {
        *self = match (*self, byte) {
            (Self::OutsideStrings, b'"') => Self::Keeping(0),
            (Self::OutsideStrings, _) | (Self::Keeping(_) | Self::Skipping, b'"') => Self::OutsideStrings,
            (Self::Keeping(_) | Self::Skipping, b'\\') => Self::Escaped,
            (Self::Keeping(kept), _) if kept < LONGEST_STRING && byte.is_ascii() => Self::Keeping(kept + 1),
            _ => Self::Skipping,
        };
        matches!(self, Self::OutsideStrings | Self::Keeping(_))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn what_is_left_is_the_same_json_with_shorter_strings() {
        let whole =
            json!({"a": ["x".repeat(500), "q\"\\", "\\", "né", "", 7], "b": "y".repeat(LONGEST_STRING)});
        let mut abridger = Abridger::default();
        let left = Vec::from_iter(whole.to_string().bytes().filter(|&byte| abridger.keeps(byte)));

        let expected = json!({"a": ["x".repeat(LONGEST_STRING), "q", "", "n", "", 7], "b": whole["b"]});
        assert_eq!(serde_json::from_slice::<Value>(&left).unwrap(), expected);
    }
}
