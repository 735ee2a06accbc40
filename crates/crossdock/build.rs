//! Sets `CROSSDOCK_VERSION` for `--version`: the package's version, and its commit if git knows that.
//!
//! No crate depends on this one, so a new commit builds nothing else again.

use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let commit = commit().map(|commit| format!(" ({commit})")).unwrap_or_default();
    println!("cargo::rustc-env=CROSSDOCK_VERSION={}{commit}", env!("CARGO_PKG_VERSION"));
}

fn commit() -> Option<String> {
    // A source archive may have been unpacked inside some other repository.
    git(&["ls-files", "--error-unmatch", "build.rs"])?;
    // The log of `HEAD` grows at each commit. Cargo would run this at every build if it watched a missing file.
    for name in ["HEAD", "logs/HEAD"] {
        let path = git(&["rev-parse", "--git-path", name])?;
        if Path::new(&path).exists() {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    git(&["rev-parse", "--short=8", "HEAD"])
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
