//! Child processes that cannot outlive the lab.
//!
//! No handler runs when the lab gets SIGKILL, so the cleaning up is left to a small shell that leads the
//! children's process group. It waits on a pipe that only the lab holds open, and kills the group when that closes.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

/// The kernel sends SIGHUP to an orphaned group that has a stopped member, and the shell must live through it.
const REAPER: &str = "trap '' HUP INT TERM; read -r _; kill -s KILL 0";
const EXIT_POLL: Duration = Duration::from_millis(2);

/// A process group that dies when this value is dropped, or its owner ends in any way.
pub(super) struct Group {
    reaper: Child,
}

impl Group {
    pub(super) fn new() -> io::Result<Self> {
        let mut command = Command::new("/bin/sh");
        command.args(["-c", REAPER]).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self { reaper: command.process_group(0).spawn()? })
    }

    /// Starts `command` in the group, and appends all that it prints to `log`.
    pub(super) fn spawn(&self, command: &mut Command, log: &Path) -> io::Result<Process> {
        let log = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.process_group(Pid::from_child(&self.reaper).as_raw_nonzero().get()).spawn()?;
        Ok(Process { child, paused: false })
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        // `wait` closes the pipe first.
        let _ = self.reaper.wait();
    }
}

/// One child. Dropping it is SIGKILL, and returns once the child's files and ports are free.
pub(super) struct Process {
    child: Child,
    paused: bool,
}

impl Process {
    pub(super) fn id(&self) -> u32 {
        self.child.id()
    }

    pub(super) fn is_paused(&self) -> bool {
        self.paused
    }

    /// How often its present threads have given up the processor. Only Linux tells.
    pub(super) fn wakes(&self) -> u64 {
        let of_thread = |thread: std::fs::DirEntry| {
            let status = std::fs::read_to_string(thread.path().join("status")).ok()?;
            let count = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"))?;
            count.trim().parse::<u64>().ok()
        };
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.id()));
        threads.into_iter().flatten().flatten().filter_map(of_thread).sum()
    }

    /// How it ended, if it has.
    pub(super) fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Returns once every thread has stopped, so that nothing writes to its disk any more.
    pub(super) fn pause(&mut self) -> io::Result<()> {
        if !self.paused && self.signal(Signal::STOP)? {
            let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            rustix::io::retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(&self.child)), until))?;
            self.paused = true;
        }
        Ok(())
    }

    pub(super) fn resume(&mut self) -> io::Result<()> {
        self.paused = false;
        self.signal(Signal::CONT).map(drop)
    }

    /// Sends SIGTERM, and wakes it so that it can obey. Returns how it ended, unless it still runs after `patience`.
    pub(super) fn terminate(&mut self, patience: Duration) -> io::Result<Option<ExitStatus>> {
        self.signal(Signal::TERM)?;
        self.resume()?;
        let began = Instant::now();
        while self.exit_status().is_none() && began.elapsed() < patience {
            std::thread::sleep(EXIT_POLL);
        }
        Ok(self.exit_status())
    }

    /// From now on it cannot write to any file beyond the first `bytes`.
    #[cfg(target_os = "linux")]
    pub(super) fn limit_files(&mut self, bytes: u64) -> io::Result<()> {
        use rustix::process::{Resource, Rlimit, prlimit};
        if self.exit_status().is_none() {
            let limit = Rlimit { current: Some(bytes), maximum: Some(bytes) };
            prlimit(Some(Pid::from_child(&self.child)), Resource::Fsize, limit)?;
        }
        Ok(())
    }

    #[cfg(not(target_os = "linux"))]
    pub(super) fn limit_files(&mut self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Whether it was there to be signalled. Once a child is reaped, its id may be another process's.
    fn signal(&mut self, signal: Signal) -> io::Result<bool> {
        let alive = self.exit_status().is_none();
        if alive {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(alive)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn running_and_stopped_children_die_when_the_pipe_to_the_reaper_closes() {
        let dir = tempfile::tempdir().unwrap();
        let mut group = Group::new().unwrap();
        let spawn = || group.spawn(Command::new("sleep").arg("600"), &dir.path().join("log")).unwrap();
        let (mut running, mut stopped) = (spawn(), spawn());
        stopped.pause().unwrap();

        // This is all that the kernel does for a lab that gets SIGKILL.
        drop(group.reaper.stdin.take());

        for process in [&mut running, &mut stopped] {
            assert_eq!(process.child.wait().unwrap().signal(), Some(9));
        }
    }
}
