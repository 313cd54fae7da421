//! Damages a script in every way of a kind, and compares what a session would then commit with what was meant.

use super::{Origin, Script};
use std::sync::LazyLock;
use troth_client::{Action, Session};
use troth_model::{Catalogue, Statement};

const ORIGINS: [Origin; 3] = [Origin::Argument, Origin::File, Origin::Stdin];

const SCRIPT: &str = "\
DELETE FROM funds WHERE id = 19;
-- Zoë's transfer
BEGIN;
UPDATE funds SET budget = budget - 10 WHERE id = 7;
UPDATE \"funds\" SET name = 'a; b' WHERE id = 8;
COMMIT;
SELECT f.id FROM funds AS f ORDER BY f.id; /* a trial */
START TRANSACTION;
DELETE FROM entries;
ROLLBACK;
";

static CATALOGUE: LazyLock<Catalogue> =
    LazyLock::new(|| crate::cluster::catalogue(troth_model::Rules::NEWEST, &[]).unwrap());

#[derive(Debug, Default, PartialEq)]
struct Run {
    commits: Vec<Vec<Statement>>,
    /// How many of the commits came before the first failure, if there was one.
    failed_after: Option<usize>,
}

fn run(origin: Origin, text: &[u8]) -> Run {
    let mut script = Script::from_text(origin, text);
    let mut session = Session::without_checks();
    let mut run = Run::default();
    while let Some(statement) = script.next_statement(session.is_in_transaction()).unwrap() {
        let action = if statement.damage.is_some() {
            session.refuse(&statement.text);
            None
        } else {
            session.read(&statement.text, &[], &CATALOGUE).ok()
        };
        match action {
            Some(Action::Commit(body)) => run.commits.push(body.statements),
            Some(_) => {}
            None => {
                run.failed_after.get_or_insert(run.commits.len());
                script.fail(true);
            }
        }
    }
    run
}

fn meant() -> Vec<Vec<Statement>> {
    let whole = run(Origin::File, SCRIPT.as_bytes());
    assert_eq!((whole.commits.len(), whole.failed_after), (2, None));
    whole.commits
}

#[test]
fn a_script_that_is_cut_at_any_byte_commits_only_what_was_meant() {
    let meant = meant();
    for origin in [Origin::File, Origin::Stdin] {
        for end in 0..SCRIPT.len() {
            assert!(meant.starts_with(&run(origin, &SCRIPT.as_bytes()[..end]).commits), "{origin:?}, at {end}");
        }
    }
}

#[test]
fn a_transaction_after_a_cut_at_any_byte_is_still_rolled_back() {
    let meant = meant();
    for begin in ["BEGIN", "begin work", "START", "START TRANSACTION", "BEGIN ISOLATION LEVEL SERIALIZABLE"] {
        for (origin, gap) in ORIGINS.into_iter().flat_map(|origin| ["", " ", "\r\n"].map(|gap| (origin, gap))) {
            let rest = format!("{gap}{begin};\n-- Ana's\nDELETE FROM funds;\nDELETE FROM entries;\nROLLBACK;\n");
            for end in 0..SCRIPT.len() {
                let text = [&SCRIPT.as_bytes()[..end], rest.as_bytes()].concat();
                assert!(meant.starts_with(&run(origin, &text).commits), "{origin:?}: {}", text.escape_ascii());
            }
        }
    }
}

#[test]
fn a_transaction_that_is_cut_off_in_a_comment_does_not_commit_with_the_next() {
    let text = b"BEGIN; DELETE FROM entries;\n-- and now the creBEGIN;\nDELETE FROM funds;\nCOMMIT;";
    for origin in ORIGINS {
        assert_eq!(run(origin, text), Run { commits: Vec::new(), failed_after: Some(0) }, "{origin:?}");
    }
}

#[test]
fn ordinary_comments_are_not_taken_for_damage() {
    for text in [
        "-- BEGIN;\nDELETE FROM funds;\n-- COMMIT;",
        "--START TRANSACTION;\nDELETE FROM funds;",
        "-- Clear up before we begin;\n-- it is quick.\nDELETE FROM funds;",
        "-- It all follows one BEGIN;\nBEGIN; DELETE FROM funds; COMMIT;",
        "UPDATE funds SET name = '\n-- aBEGIN;\n';",
    ] {
        for origin in ORIGINS {
            let run = run(origin, text.as_bytes());
            assert_eq!((run.commits.len(), run.failed_after), (1, None), "{origin:?}: {text}");
        }
    }
}

/// Some losses leave a sound script with another meaning, which nobody could tell from one that was written so. On
/// stdin the same holds for all that comes before the first failure.
#[test]
fn no_lost_span_that_leaves_a_trace_makes_a_write_of_a_transaction_commit_alone() {
    let mut protected = meant().remove(1);
    protected.extend(run(Origin::File, b"DELETE FROM entries;").commits.concat());
    for start in SCRIPT.find('\n').unwrap()..SCRIPT.len() {
        for end in start + 1..=SCRIPT.len() {
            let text = [&SCRIPT.as_bytes()[..start], &SCRIPT.as_bytes()[end..]].concat();
            for origin in [Origin::File, Origin::Stdin] {
                let Run { commits, failed_after: Some(sound) } = run(origin, &text) else { continue };
                let judged = &commits[if origin == Origin::Stdin { sound } else { 0 }..];
                let is_torn = judged.iter().any(|commit| matches!(&commit[..], [write] if protected.contains(write)));
                assert!(!is_torn, "{origin:?}: {}", text.escape_ascii());
            }
        }
    }
}

#[test]
fn a_file_that_has_lost_its_start_commits_no_part_of_a_transaction() {
    let meant = meant();
    for start in 0..SCRIPT.len() {
        assert!(meant.ends_with(&run(Origin::File, &SCRIPT.as_bytes()[start..]).commits), "from {start}");
    }
}

#[test]
fn a_begin_is_found_at_the_end_of_a_statement_that_is_too_long() {
    let text = format!("INSERT INTO funds VALUES {}\nBEGIN; DELETE FROM funds;", "(1, 1), ".repeat(200_000));
    assert_eq!(run(Origin::Stdin, text.as_bytes()), Run { commits: Vec::new(), failed_after: Some(0) });
}

#[test]
fn files_from_windows_run_as_clean_ones_even_if_they_are_joined() {
    let files = [SCRIPT, "-- only a comment\n", SCRIPT, ""];
    let saved = files.map(|file| format!("\u{feff}{}", file.replace('\n', "\r\n")));
    for origin in ORIGINS {
        assert_eq!(run(origin, saved.concat().as_bytes()), run(origin, files.concat().as_bytes()));
    }
}
