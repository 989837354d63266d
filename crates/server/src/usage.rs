//! The memory and CPU time that a process has used, as Linux reports them. Other systems give no figures.

use std::fs;
use std::time::Duration;

/// The memory and CPU time of one process, or of several runs of one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The most memory that was ever resident, in KiB.
    pub peak_kib: u64,
    /// User and system time.
    pub cpu: Duration,
}

impl Usage {
    /// What a running process has used so far.
    pub fn of(process: u32) -> Option<Self> {
        let status = fs::read_to_string(format!("/proc/{process}/status")).ok()?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        let stat = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
        // The name may hold spaces. After it, `utime` and `stime` are the twelfth and thirteenth fields.
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks: u64 = times.filter_map(|field| field.parse::<u64>().ok()).sum();
        Some(Self {
            peak_kib: peak.split_whitespace().next()?.parse().ok()?,
            cpu: Duration::from_millis(
                ticks.saturating_mul(1000).checked_div(rustix::param::clock_ticks_per_second())?,
            ),
        })
    }

    /// Adds the usage of a later run of the same node.
    pub fn then(self, later: Self) -> Self {
        Self { peak_kib: self.peak_kib.max(later.peak_kib), cpu: self.cpu.saturating_add(later.cpu) }
    }
}
