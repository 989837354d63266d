//! Tells a waiting user what is happening, on standard error.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

const TICK: Duration = Duration::from_millis(100);

/// Prints a line for each new stage. On a terminal it also keeps a live line with the time so far, which is wiped on drop.
pub(super) struct Progress<Stage> {
    live: ProgressBar,
    announced: Option<Stage>,
}

impl Progress<()> {
    /// Shows a line only on a terminal.
    pub(super) fn live(&mut self, line: String) {
        self.live.set_message(line);
    }
}

impl<Stage: Copy + PartialEq> Progress<Stage> {
    pub(super) fn new() -> Self {
        let style = ProgressStyle::with_template("{spinner} {elapsed_precise} {wide_msg}");
        let live = ProgressBar::new_spinner().with_style(style.expect("the template is valid"));
        live.enable_steady_tick(TICK);
        Self { live, announced: None }
    }

    pub(super) fn show(&mut self, stage: Stage, line: String) {
        if self.announced.replace(stage) != Some(stage) {
            self.say(line.clone());
        }
        self.live.set_message(line);
    }

    pub(super) fn say(&self, line: String) {
        self.live.suspend(|| eprintln!("  {line}"));
    }
}
