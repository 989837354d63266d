//! How long a thread worked, for `scripts/timeline`. Nothing is measured unless `RUST_LOG` has `timeline=trace`.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tracing::Level;

/// Runs `work`, and logs its time on the clock and on the processor, beside all that the process has used so far.
pub(crate) fn timed<T>(name: &'static str, work: impl FnOnce() -> T) -> T {
    if !tracing::enabled!(target: "timeline", Level::TRACE) {
        return work();
    }
    let (began, cpu_before) = (Instant::now(), cpu_time(ClockId::ThreadCPUTime));
    let result = work();
    tracing::trace!(
        target: "timeline",
        took_us = began.elapsed().as_micros(),
        cpu_us = cpu_time(ClockId::ThreadCPUTime).saturating_sub(cpu_before).as_micros(),
        process_us = cpu_time(ClockId::ProcessCPUTime).as_micros(),
        "{name}"
    );
    result
}

fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}
