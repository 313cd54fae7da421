//! What commands print, for people and for programs.

pub mod json;
mod report;
mod saved;
mod sheet;
mod table;

pub use report::Report;
pub use saved::Saved;
pub use sheet::Sheet;
pub use troth_client::words::{age_caveat, bytes, count, duration, inert, last_known, number, warrant};

use std::io::{self, Write};

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub enum Format {
    #[default]
    Table,
    Csv,
    /// One line for each statement
    Json,
}

/// How a table is laid out.
#[derive(Clone, Copy, Default)]
pub struct Style {
    /// One line for each column of each row.
    pub expanded: bool,
    /// Through a pager, unless it fits the terminal.
    pub paged: bool,
}

/// A remark on stderr. Not being able to make it is no reason to stop.
pub fn note(text: &str) {
    let _ = writeln!(io::stderr(), "{}", inert(text));
}

pub fn complain(label: &str, text: &str) {
    let lines: Vec<_> = text.lines().map(inert).collect();
    let _ = writeln!(io::stderr(), "{}: {}", console::style(label).for_stderr().red().bold(), lines.join("\n"));
}
