//! Text as people paste it and as their editors save it.

use std::borrow::Cow;
use std::io;

/// The text of a file: UTF-8, or whatever its byte order mark says, since Windows adds one and PowerShell writes UTF-16.
/// The error never quotes the file, which may hold a secret.
pub fn decode(bytes: &[u8]) -> io::Result<Cow<'_, str>> {
    match encoding_rs::UTF_8.decode(bytes) {
        (text, _, false) => Ok(text),
        (text, encoding, true) => {
            let line = 1 + text.lines().take_while(|it| !it.contains(char::REPLACEMENT_CHARACTER)).count();
            let problem = format!("line {line} is not {} text; save the file as UTF-8", encoding.name());
            Err(io::Error::new(io::ErrorKind::InvalidData, problem))
        }
    }
}

/// The same for a file of which only ASCII matters. What is in another encoding becomes U+FFFD.
pub fn decode_lossy(bytes: &[u8]) -> Cow<'_, str> {
    encoding_rs::UTF_8.decode(bytes).0
}

/// A pasted value without the blanks, quotation marks and punctuation that were selected with it.
pub fn trim(text: &str) -> &str {
    let is_wrapping = |it| is_blank(it) || "\"'`<>“”„‘’«»".contains(it);
    text.trim_start_matches(is_wrapping).trim_end_matches(|it| is_wrapping(it) || ".,;".contains(it))
}

/// The same without the blanks inside it, as when a page shows an address in groups or a mail wraps it.
/// It suits only values whose checksum or length shows whether they are whole.
pub fn compact(text: &str) -> String {
    trim(text).replace(is_blank, "")
}

/// White space, or a character that web pages and chat programs insert and do not show.
pub fn is_blank(character: char) -> bool {
    character.is_whitespace()
        || matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_from_windows_has_the_same_text() {
        let marked = "\u{feff}Zürich";
        let [little, big] = [u16::to_le_bytes, u16::to_be_bytes]
            .map(|bytes| Vec::from_iter(marked.encode_utf16().flat_map(bytes)));
        for bytes in ["Zürich".as_bytes(), marked.as_bytes(), &little, &big] {
            assert_eq!(decode(bytes).unwrap(), "Zürich");
        }
    }

    #[test]
    fn another_encoding_is_not_guessed() {
        let problem = decode(b"a\nZ\xfcrich").unwrap_err();
        assert_eq!(problem.to_string(), "line 2 is not UTF-8 text; save the file as UTF-8");
    }

    #[test]
    fn a_leading_decimal_point_is_part_of_the_value() {
        assert_eq!(trim(" “.5 BTC”.\r\n"), ".5 BTC");
    }
}
