//! `troth sql` at a terminal.

use crate::harness::*;
use serde_json::json;
use std::process::Command;

/// Runs a command on a terminal of its own, and pastes one entry at each prompt. The line editor turns bracketed paste
/// on for each entry, which tells that it is ready.
const TERMINAL: &str = r"
import json, os, pty, signal, sys
pid, terminal = pty.fork()
if not pid:
    os.execve(sys.argv[2], sys.argv[2:], {'TERM': 'xterm', 'PAGER': ''})
signal.alarm(240)
for entry in json.loads(sys.argv[1]) + [None]:
    shown = b''
    while b'\x1b[?2004h' not in shown:
        shown += os.read(terminal, 4096)
    sys.stdout.buffer.write(shown)
    if entry is not None:
        os.write(terminal, b'\x1b[200~' + entry.replace('\n', '\r').encode() + b'\x1b[201~\r')
os.kill(pid, signal.SIGKILL)
";

const DEBIT: &str = "UPDATE funds SET budget = budget - 10 WHERE id = 7;";
const CREDIT: &str = "UPDATE funds SET budget = budget + 1 WHERE id = 7;";

/// Pastes the entries into a new shell, and checks what they have left of a budget of 100.
#[track_caller]
fn assert_leaves(site: &Site, entries: &[&str], budget: i64) {
    site.sql("UPDATE funds SET budget = 100 WHERE id = 7").expect("committed");
    let mut terminal = Command::new("python3");
    terminal.args(["-c", TERMINAL, &json!(entries).to_string(), env!("CARGO_BIN_EXE_troth")]);
    let output = terminal.args(Site::sql_args(&[])).current_dir(site.path("")).output().unwrap();
    let shown = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{entries:?}: {shown}");
    assert_eq!(site.rows("SELECT budget FROM funds WHERE id = 7"), json!([[budget]]), "{entries:?}: {shown}");
}

#[test]
fn sql_that_is_pasted_after_a_command_is_run() {
    let site = Site::openhand(4);
    assert_leaves(&site, &["BEGIN;", &format!("\\timing on\n{DEBIT}"), CREDIT, "COMMIT;"], 91);
    assert_leaves(&site, &["BEGIN;", &format!("\n\\d funds\n\n  \\x\n{DEBIT}\n"), CREDIT, "COMMIT;"], 91);
    assert_leaves(&site, &["\\x\nBEGIN;", DEBIT, "ROLLBACK;"], 100);
    assert_leaves(&site, &["UPDATE funds SET budget = 5", "\\x\n+ 1", "WHERE id = 7;"], 6);
    // Inside quotes, a backslash begins no command.
    assert_leaves(&site, &["UPDATE funds SET name = '", "\\x\n', budget = 5 WHERE id = 7;"], 5);
}

#[test]
fn a_refused_command_counts_as_a_failed_statement() {
    let site = Site::openhand(4);
    assert_leaves(&site, &["BEGIN;", &format!("\\timing on; {DEBIT}"), CREDIT, "COMMIT;"], 100);
    assert_leaves(&site, &["BEGIN;", &format!("\\i debit.sql\n{CREDIT}\nCOMMIT;")], 100);
    assert_leaves(&site, &["\\x on; BEGIN;", DEBIT, "ROLLBACK;"], 100);
    assert_leaves(&site, &["\\d funds;BEGIN;", DEBIT, "ROLLBACK;"], 100);
    assert_leaves(&site, &["\\nonsense", DEBIT], 90);
}

#[test]
fn a_paste_that_was_cut_off_does_not_swallow_the_next_begin() {
    let site = Site::openhand(1);
    assert_leaves(&site, &["SELECT * FROM funds AS", "BEGIN;", DEBIT, "ROLLBACK;"], 100);
    assert_leaves(&site, &[&format!("-- a triBEGIN;\n{DEBIT}\n{CREDIT}\nROLLBACK;")], 100);
}
