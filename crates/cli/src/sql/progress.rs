//! Tells the user early that an answer is large, and on a terminal how far it has come.

use indicatif::{DecimalBytes, ProgressBar, ProgressFinish, ProgressStyle};
use troth_client::Progress;

use crate::show;

/// A smaller answer comes within a few seconds.
const LARGE_BYTES: u64 = 10_000_000;

#[derive(Default)]
pub struct Meter(Option<ProgressBar>);

impl Meter {
    pub fn update(&mut self, Progress { received_bytes, remaining_bytes }: Progress) {
        let expected_bytes = received_bytes.saturating_add(remaining_bytes);
        if self.0.is_none() && expected_bytes >= LARGE_BYTES && remaining_bytes > 0 {
            show::note(&format!("This answer may take up to about {} of proof.", DecimalBytes(expected_bytes)));
            let style = ProgressStyle::with_template("{wide_bar} {decimal_bytes}").expect("the template is valid");
            self.0 = Some(ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear));
        }
        if let Some(bar) = &self.0 {
            bar.set_length(expected_bytes);
            bar.set_position(received_bytes);
        }
    }
}
