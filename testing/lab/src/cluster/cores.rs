//! Giving one process cores of its own. Only Linux can, and elsewhere all processes share all cores.

use std::io;

/// The last `count` of this thread's cores.
pub(crate) fn last(count: usize) -> io::Result<Vec<usize>> {
    let mut all = current()?;
    Ok(all.split_off(all.len().saturating_sub(count)))
}

/// Returns the last `count` of this thread's cores. If it has others, it keeps to those, and so does all that it starts from now on.
pub fn set_aside(count: usize) -> io::Result<Vec<usize>> {
    let aside = last(count)?;
    keep_to(&Vec::from_iter(current()?.into_iter().filter(|core| !aside.contains(core))))?;
    Ok(aside)
}

/// A process that `start` begins runs on `cores`, if there are any.
pub(crate) fn start_on<T>(cores: &[usize], start: impl FnOnce() -> T) -> io::Result<T> {
    let own = current()?;
    keep_to(cores)?;
    let started = start();
    keep_to(&own)?;
    Ok(started)
}

#[cfg(target_os = "linux")]
fn current() -> io::Result<Vec<usize>> {
    let set = rustix::thread::sched_getaffinity(None)?;
    Ok((0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect())
}

#[cfg(target_os = "linux")]
fn keep_to(cores: &[usize]) -> io::Result<()> {
    let mut set = rustix::thread::CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    if cores.is_empty() { Ok(()) } else { Ok(rustix::thread::sched_setaffinity(None, &set)?) }
}

#[cfg(not(target_os = "linux"))]
fn current() -> io::Result<Vec<usize>> {
    Ok(Vec::new())
}

#[cfg(not(target_os = "linux"))]
fn keep_to(_: &[usize]) -> io::Result<()> {
    Ok(())
}
