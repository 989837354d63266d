//! Finds the commit that is being built. This is the last crate that a node links, so a new commit recompiles little.

use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok().filter(|it| it.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().into())
}

/// `None` for a copy of the source, also one that lies inside another project's repository.
fn commit() -> Option<String> {
    git(&["ls-files", "--error-unmatch", "build.rs"])?;
    // Git appends to the second file whenever the checkout moves to another commit.
    for file in ["HEAD", "logs/HEAD"] {
        println!("cargo::rerun-if-changed={}", git(&["rev-parse", "--git-path", file])?);
    }
    git(&["rev-parse", "--short=12", "HEAD"])
}

fn main() {
    println!("cargo::rustc-env=LARKSPUR_COMMIT={}", commit().as_deref().unwrap_or("unknown"));
}
