//! Keeps the default timings and limits out of `settings.toml`, so that a later release's defaults reach every server.

use std::{fs, path::Path};
use toml::{Table, Value};
use troth_node::{Limits, Timing};

use crate::folder::SETTINGS;

const PREFACE: &str = "# A line that begins with # shows a default. Remove the # only to set another value.\n\n";

/// Turns each line of freshly written `settings` that repeats a default into a comment.
pub fn as_comments(settings: &str) -> String {
    let repeated = repeated_in(settings);
    let is_repeated = |line: &str| line.split_once(" = ").is_some_and(|(key, _)| repeated.iter().any(|one| one == key));
    let lines = settings.lines().map(|line| format!("{}{line}\n", if is_repeated(line) { "# " } else { "" }));
    String::from(PREFACE) + &lines.collect::<String>()
}

/// Tells the operator of the server in `dir` which lines would keep a later release's defaults from it.
pub fn report_repeated(dir: &Path) {
    let repeated = repeated_in(&fs::read_to_string(dir.join(SETTINGS)).unwrap_or_default());
    if !repeated.is_empty() {
        tracing::info!(
            "{SETTINGS} repeats the defaults of {}. Delete those lines, so that later releases can improve them",
            repeated.join(", ")
        );
    }
}

/// The keys of `[timing]` and `[limits]` to which `settings` gives their default values.
fn repeated_in(settings: &str) -> Vec<String> {
    let settings: Table = settings.parse().unwrap_or_default();
    let sections = [("timing", Table::try_from(Timing::default())), ("limits", Table::try_from(Limits::default()))];
    let repeated = sections.into_iter().flat_map(|(name, defaults)| {
        let given = settings.get(name);
        let is_repeated =
            move |(key, default): &(String, Value)| given.and_then(|given| given.get(key)) == Some(default);
        defaults.expect("settings are plain data").into_iter().filter(is_repeated)
    });
    repeated.map(|(key, _)| key).collect()
}

#[test]
fn only_values_that_differ_from_the_defaults_stay_in_force() {
    let timing = Timing { block_interval_ms: 20, ..Timing::default() };
    let [timing, limits] = [toml::to_string(&timing).unwrap(), toml::to_string(&Limits::default()).unwrap()];
    let whole = format!("[timing]\n{timing}\n[limits]\n{limits}");
    assert_eq!(repeated_in(&whole).len(), whole.matches(" = ").count() - 1);

    let written = as_comments(&whole);
    assert_eq!(written.parse::<Table>(), "[timing]\nblock_interval_ms = 20\n[limits]".parse());
    assert!(written.contains("\n# leader_timeout_ms = 750\n") && repeated_in(&written).is_empty());
}
