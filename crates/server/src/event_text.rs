//! The text of the events that a stream writes at once.

use std::fmt::Write;

use api::{EventId, SEEN_HEADER, Seen, ToldPayout};

/// The most that an event takes besides its JSON: the comment, the names of its fields, and an id with twelve payouts.
const FRAME_BYTES: usize = 384;

/// Only the cursor and the JSON differ from one event to the next, so the rest is formatted once.
pub(crate) struct EventText {
    text: String,
    /// A stream has its headers only once, so each event repeats `Larkspur-Seen` in a comment.
    before_cursor: String,
    /// The payouts in the last id, and their text.
    payouts: (Vec<ToldPayout>, String),
}

impl EventText {
    /// It has room for events of these `lengths` of JSON, but for more than one only within `most_bytes`.
    pub(crate) fn new(seen: Seen, lengths: impl Iterator<Item = usize>, most_bytes: usize) -> Self {
        let mut bytes = 0_usize;
        for length in lengths {
            match bytes.saturating_add(length).saturating_add(FRAME_BYTES) {
                more if more > most_bytes && bytes > 0 => break,
                more => bytes = more,
            }
        }
        let before_cursor = format!(": {SEEN_HEADER} {seen}\nid: ");
        Self { text: String::with_capacity(bytes), before_cursor, payouts: Default::default() }
    }

    pub(crate) fn has_room_for(&self, length: usize) -> bool {
        let left = self.text.capacity().saturating_sub(self.text.len());
        self.text.is_empty() || length.saturating_add(FRAME_BYTES) <= left
    }

    pub(crate) fn push(&mut self, id: &EventId, json: &str) {
        if self.payouts.0 != id.payouts {
            self.payouts = (id.payouts.clone(), id.payouts.iter().map(ToString::to_string).collect());
        }
        self.text += &self.before_cursor;
        _ = write!(self.text, "{}", id.cursor);
        self.text.extend([&self.payouts.1, "\ndata: ", json, "\n\n"]);
    }

    pub(crate) fn finish(self) -> String {
        self.text
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_event_has_its_own_id_also_where_a_payout_ends() {
        let (seen, ids) = (Seen::default(), ["9-3", "9-4-0-3.000000aa", "9-5-0-3.000000aa-4.000000bb"]);
        let mut text = EventText::new(seen, [2; 3].into_iter(), 10_000);

        ids.iter().for_each(|id| text.push(&id.parse().unwrap(), "{}"));

        let expected = ids.map(|id| format!(": {SEEN_HEADER} {seen}\nid: {id}\ndata: {{}}\n\n"));
        assert_eq!(text.finish(), expected.concat());
    }

    #[test]
    fn it_takes_one_event_of_any_length_and_more_only_within_its_limit() {
        for (length, events) in [(500, 7..=8), (5_000, 1..=1)] {
            let (json, mut taken) = (" ".repeat(length), 0);
            let mut text = EventText::new(Seen::default(), std::iter::repeat(length), 5_000);

            while text.has_room_for(length) {
                text.push(&EventId::default(), &json);
                taken += 1;
            }

            assert!(events.contains(&taken), "it took {taken}");
            assert!(text.finish().capacity() <= 5_000 + FRAME_BYTES);
        }
    }
}
