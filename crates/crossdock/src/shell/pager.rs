//! Shows a result that is longer than the terminal a screen at a time, through the user's own pager.

use std::io::{Result, Write};
use std::process::{Child, Command, Stdio};

/// Dropping it waits until the user has left it.
pub struct Pager(Child);

impl Pager {
    /// `None` if `PAGER` is empty, or names nothing that can be started.
    pub fn start() -> Option<Self> {
        let command = std::env::var("PAGER").unwrap_or_else(|_| "less -FSX".to_owned());
        let mut words = command.split_whitespace();
        Command::new(words.next()?).args(words).stdin(Stdio::piped()).spawn().ok().map(Self)
    }
}

impl Write for Pager {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        self.0.stdin.as_mut().map_or(Ok(0), |input| input.write(bytes))
    }

    fn flush(&mut self) -> Result<()> {
        Ok(())
    }
}

impl Drop for Pager {
    fn drop(&mut self) {
        // This closes its input first. If it cannot be waited for, there is nothing left to do.
        let _ = self.0.wait();
    }
}
