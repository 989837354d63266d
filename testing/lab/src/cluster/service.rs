//! One program with a directory of its own, through all its lives.

use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use rustix::process::Signal;
use server::Usage;

use super::process::{Group, Process};

pub(super) const CONFIG_FILE: &str = "config.toml";
pub(super) const DATA_DIR: &str = "data";
/// The data directory of a node whose signer is separate. It lies inside the signer's, so that a fault of the disk hits both.
pub(super) const FRONT_DIR: &str = "data/node";
const LOG_FILE: &str = "log";
const SNAPSHOTS_DIR: &str = "snapshots";
/// As long as systemd waits for a service to exit.
const STOP_TIMEOUT: Duration = Duration::from_secs(90);

/// What a process is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// It runs, though it may not be ready.
    Running,
    /// It is hung, with its connections open.
    Paused,
    /// It was killed, or it ended by itself.
    Dead,
}

/// Names a copy of a node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Snapshot(pub usize);

/// What a service runs. It is given `--config FILE` as well.
#[derive(Clone, Default)]
pub(super) struct Program {
    pub(super) binary: PathBuf,
    pub(super) subcommand: Option<&'static str>,
}

impl Program {
    /// What runs the separate signer of a node that runs this.
    fn signer(&self) -> Self {
        match self.subcommand {
            Some(_) => Self { binary: self.binary.clone(), subcommand: Some("node-signer") },
            None => Self { binary: self.binary.with_file_name("larkspur-signer"), subcommand: None },
        }
    }

    fn command(&self, dir: &Path) -> Command {
        // A write past the limit of `fill_disk` must fail as it does on a full disk, and not raise a signal.
        let mut command = Command::new("/bin/sh");
        command.args(["-c", r#"trap '' XFSZ; exec "$0" "$@""#]).arg(&self.binary);
        command.args(self.subcommand).arg("--config").arg(dir.join(CONFIG_FILE)).env("NO_COLOR", "1");
        command
    }
}

pub(super) struct Service {
    pub(super) dir: PathBuf,
    program: Program,
    log: PathBuf,
    /// For a program that another machine runs: what it should be doing, after the faults so far.
    elsewhere: Option<Condition>,
    process: Option<Process>,
    earlier_lives: Usage,
    this_life: Usage,
    /// A node's separate signer, which shares its directory and its fate.
    signer: Option<Box<Self>>,
    /// Last, so that the process is reaped before its group goes.
    group: Arc<Group>,
}

impl Service {
    /// It is not started yet. Its settings belong in [`CONFIG_FILE`] in `dir`.
    pub(super) fn new(group: Arc<Group>, program: Program, dir: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&dir)?;
        Ok(Self::describe(group, program, dir))
    }

    /// Stands for a program that another machine runs. It has no files, and only keeps track of its condition.
    pub(super) fn elsewhere(group: Arc<Group>, dir: PathBuf) -> Self {
        Self { elsewhere: Some(Condition::Dead), ..Self::describe(group, Program::default(), dir) }
    }

    fn describe(group: Arc<Group>, program: Program, dir: PathBuf) -> Self {
        let (earlier_lives, this_life) = Default::default();
        let log = dir.join(LOG_FILE);
        Self {
            dir,
            log,
            program,
            elsewhere: None,
            process: None,
            earlier_lives,
            this_life,
            signer: None,
            group,
        }
    }

    pub(super) fn with_log(self, log: PathBuf) -> Self {
        Self { log, ..self }
    }

    pub(super) fn with_signer(self, has_signer: bool) -> Self {
        let signer = (has_signer && self.is_here()).then(|| {
            let signer = Self::describe(self.group.clone(), self.program.signer(), self.dir.clone());
            signer.with_log(self.log.with_extension("signer")).into()
        });
        Self { signer, ..self }
    }

    /// Changes what it and its signer run from their next start.
    pub(super) fn install(&mut self, program: Program) {
        self.signer().into_iter().for_each(|signer| signer.install(program.signer()));
        self.program = program;
    }

    /// The signer alone, if there is one.
    pub(super) fn signer(&mut self) -> Option<&mut Self> {
        self.signer.as_deref_mut()
    }

    /// Does something to the node, and leaves its signer alone.
    pub(super) fn without_signer<T>(&mut self, act: impl FnOnce(&mut Self) -> T) -> T {
        let signer = self.signer.take();
        let outcome = act(self);
        self.signer = signer;
        outcome
    }

    pub(super) fn is_here(&self) -> bool {
        self.elsewhere.is_none()
    }

    /// The same program, in the directory `name` beside this one's.
    pub(super) fn sibling(&self, name: &str) -> io::Result<Self> {
        let sibling = Self::new(self.group.clone(), self.program.clone(), self.dir.with_file_name(name))?;
        Ok(sibling.with_signer(self.signer.is_some()))
    }

    /// Replaces the settings in one step, since a process that is starting may be about to read them.
    pub(super) fn configure(&self, settings: &str) -> io::Result<()> {
        if !self.is_here() {
            return Ok(());
        }
        let draft = self.dir.join(CONFIG_FILE).with_extension("new");
        // Basalt's settings hold the credential of its controls.
        let mut file =
            fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(settings.as_bytes())?;
        fs::rename(draft, self.dir.join(CONFIG_FILE))
    }

    pub(super) fn condition(&self) -> Condition {
        match &self.process {
            Some(process) if process.is_paused() => Condition::Paused,
            Some(_) => Condition::Running,
            None => self.elsewhere.unwrap_or(Condition::Dead),
        }
    }

    pub(super) fn start(&mut self) -> io::Result<()> {
        self.elsewhere_goes(Condition::Dead, Condition::Running);
        if self.is_here() && self.process.is_none() {
            self.process = Some(self.group.spawn(&mut self.program.command(&self.dir), &self.log)?);
        }
        self.signer().map_or(Ok(()), Self::start)
    }

    pub(super) fn kill(&mut self) {
        self.signer().into_iter().for_each(Self::kill);
        self.measure();
        self.process = None;
        self.elsewhere = self.elsewhere.and(Some(Condition::Dead));
        self.earlier_lives = self.earlier_lives.then(std::mem::take(&mut self.this_life));
    }

    /// Asks it to exit, and kills it if it does not. Returns what went wrong, if it did not exit cleanly.
    pub(super) fn stop(&mut self) -> io::Result<Option<String>> {
        let of_signer = self.signer().map(Self::stop).transpose()?.flatten();
        self.measure();
        let ending = self.process.as_mut().map(|process| process.terminate(STOP_TIMEOUT)).transpose()?;
        self.kill();
        let trouble = match ending {
            Some(None) => Some(format!("it was killed after {} s", STOP_TIMEOUT.as_secs())),
            // One that has only just started has no handler yet.
            Some(Some(status)) if !status.success() && status.signal() != Some(Signal::TERM.as_raw()) => {
                Some(format!("it ended with {status}: {}", self.last_words()))
            }
            _ => None,
        };
        Ok(trouble.or(of_signer))
    }

    pub(super) fn pause(&mut self) -> io::Result<()> {
        self.elsewhere_goes(Condition::Running, Condition::Paused);
        self.signer().map_or(Ok(()), Self::pause)?;
        self.process.as_mut().map_or(Ok(()), Process::pause)
    }

    pub(super) fn resume(&mut self) -> io::Result<()> {
        self.elsewhere_goes(Condition::Paused, Condition::Running);
        self.signer().map_or(Ok(()), Self::resume)?;
        self.process.as_mut().map_or(Ok(()), Process::resume)
    }

    fn elsewhere_goes(&mut self, from: Condition, to: Condition) {
        if self.elsewhere == Some(from) {
            self.elsewhere = Some(to);
        }
    }

    /// If the process has ended by itself: how, and the last thing it said. It is reported once.
    pub(super) fn crash(&mut self) -> Option<(ExitStatus, String)> {
        if let Some(crash) = self.signer().and_then(Self::crash) {
            self.kill();
            return Some(crash);
        }
        let status = self.process.as_mut()?.exit_status()?;
        self.kill();
        Some((status, self.last_words()))
    }

    fn last_words(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let mut last: Vec<&str> = log.lines().rev().take(3).collect();
        last.reverse();
        last.join(" / ")
    }

    pub(super) fn measure(&mut self) {
        self.signer().into_iter().for_each(Self::measure);
        if let Some(usage) = self.process.as_ref().and_then(|process| Usage::of(process.id())) {
            self.this_life = usage;
        }
    }

    pub(super) fn usage(&self) -> Usage {
        self.signer.iter().map(|it| it.usage()).fold(self.earlier_lives.then(self.this_life), together)
    }

    pub(super) fn usage_since_start(&mut self) -> Usage {
        self.measure();
        self.signer.iter().map(|it| it.this_life).fold(self.this_life, together)
    }

    pub(super) fn wakes(&self) -> u64 {
        self.process.as_ref().map_or(0, Process::wakes) + self.signer.as_deref().map_or(0, Self::wakes)
    }

    /// Copies the disk as a crash at this instant would leave it. The process stands still meanwhile.
    pub(super) fn snapshot(&mut self, name: Snapshot) -> io::Result<()> {
        let was_running = self.condition() == Condition::Running;
        self.pause()?;
        let copied = copy_dir(&self.dir.join(DATA_DIR), &self.snapshot_dir(name));
        if was_running {
            self.resume()?;
        }
        copied
    }

    pub(super) fn has_snapshot(&self, name: Snapshot) -> io::Result<bool> {
        self.snapshot_dir(name).try_exists()
    }

    /// Puts `snapshot`, or nothing, in place of the disk. A process that is not dead is killed for it and restarted.
    pub(super) fn replace_disk(&mut self, snapshot: Option<Snapshot>) -> io::Result<()> {
        let was_alive = self.condition() != Condition::Dead;
        self.kill();
        remove_dir(&self.dir.join(DATA_DIR))?;
        if let Some(name) = snapshot {
            copy_dir(&self.snapshot_dir(name), &self.dir.join(DATA_DIR))?;
        }
        if was_alive { self.start() } else { Ok(()) }
    }

    /// The first page is spared, so that the file still looks like a store.
    pub(super) fn corrupt(&self) -> io::Result<()> {
        for file in fs::read_dir(self.dir.join(DATA_DIR).join("store"))? {
            let path = file?.path();
            let mut bytes = fs::read(&path)?;
            bytes.iter_mut().skip(4_096).step_by(1_021).for_each(|byte| *byte ^= 0x10);
            fs::write(path, bytes)?;
        }
        Ok(())
    }

    /// A limit on the size of files is the full disk that needs no privileges. The log keeps room for last words.
    pub(super) fn fill_disk(&mut self) -> io::Result<()> {
        self.signer().map_or(Ok(()), Self::fill_disk)?;
        let limit = fs::metadata(&self.log)?.len() + 8_192;
        self.process.as_mut().map_or(Ok(()), |process| process.limit_files(limit))
    }

    /// Deletes all that is large of a process that is dead. The keys, the settings and the log stay.
    pub(super) fn retire(&mut self) -> io::Result<()> {
        remove_dir(&self.dir.join(DATA_DIR)).and(remove_dir(&self.dir.join(SNAPSHOTS_DIR)))
    }

    fn snapshot_dir(&self, name: Snapshot) -> PathBuf {
        self.dir.join(SNAPSHOTS_DIR).join(name.0.to_string())
    }
}

fn together(one: Usage, other: Usage) -> Usage {
    Usage { peak_kib: one.peak_kib + other.peak_kib, cpu: one.cpu + other.cpu }
}

fn remove_dir(dir: &Path) -> io::Result<()> {
    if dir.try_exists()? { fs::remove_dir_all(dir) } else { Ok(()) }
}

/// A directory that does not exist is copied as an empty one.
pub(super) fn copy_dir(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    if !from.try_exists()? {
        return Ok(());
    }
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_dir(&entry.path(), &target)?;
        } else if entry.file_name() != api::OPERATOR_SOCKET {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
