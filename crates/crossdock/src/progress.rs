//! Progress bars. They are drawn on standard error, only if it is a terminal, and vanish when dropped.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

pub fn bar(label: &'static str, length: u64) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{prefix} {bar:32.cyan/blue} {percent:>3}% {elapsed:>3} {wide_msg}")
            .expect("the template is valid")
            .progress_chars("━╸─");
    ProgressBar::new(length).with_style(style).with_prefix(label).with_finish(ProgressFinish::AndClear)
}
