//! How the demo's lines look. Colours are left out when the output is not a terminal, or `NO_COLOR` is set.

use console::style;
use std::{
    fmt::Display,
    io::{self, Write},
};

pub fn heading(text: &str) {
    print(format_args!("\n{}", style(text).bold()));
}

pub fn say(text: &str) {
    text.lines().for_each(|line| print(format_args!("  {line}")));
}

pub fn code(text: &str) {
    text.lines().for_each(|line| print(format_args!("  {}", style(line).cyan())));
}

/// Introduces some code.
pub fn caption(text: &str) {
    print(format_args!("\n{text}:"));
}

pub fn proven(text: &str) {
    print(format_args!("  {} {text}", style("✓").green()));
}

pub fn refused(text: &str) {
    print(format_args!("  {} {text}", style("✗").red()));
}

/// A reader who has gone is no reason to stop the servers.
fn print(line: impl Display) {
    let _ = writeln!(io::stdout(), "{line}");
}
