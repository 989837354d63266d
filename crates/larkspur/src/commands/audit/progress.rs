//! How far an audit has come: a spinner at a terminal, and otherwise a line now and then.

use std::cell::Cell;
use std::time::{Duration, Instant};

use indicatif::ProgressBar;

/// A short audit prints nothing, and one of an hour a few hundred lines.
const BETWEEN_LINES: Duration = Duration::from_secs(10);

pub(super) struct Progress {
    spinner: ProgressBar,
    last_line: Cell<Instant>,
}

impl Progress {
    pub(super) fn new() -> Self {
        Self { spinner: ProgressBar::new_spinner(), last_line: Instant::now().into() }
    }

    pub(super) fn show(&self, message: String) {
        if !self.spinner.is_hidden() {
            self.spinner.set_message(message);
        } else if self.last_line.get().elapsed() >= BETWEEN_LINES {
            self.last_line.set(Instant::now());
            eprintln!("{message}");
        }
    }

    pub(super) fn finish(&self) {
        self.spinner.finish_and_clear();
    }
}
