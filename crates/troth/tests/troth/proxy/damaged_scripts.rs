//! Scripts that are cut off, through psql.

use super::{KEY, Proxy, Said, said};
use crate::{
    damaged_scripts::{ROLLED_BACK, TRIAL, assert_nothing_was_sent},
    harness::Site,
};
use std::process::Command;

fn psql_file(site: &Site, proxy: &Proxy, script: &str) -> Said {
    site.write("script.sql", script);
    said(Command::new("psql").args(["-XAt", &proxy.url(), "-f"]).arg(site.path("script.sql")))
}

fn psql_pipe(site: &Site, proxy: &Proxy, script: &str) -> Said {
    site.write("script.sql", script);
    said(Command::new("sh").args(["-c", "cat script.sql | psql -XAt \"$0\"", &proxy.url()]).current_dir(site.path("")))
}

#[test]
fn a_transaction_after_a_cut_at_any_letter_is_still_rolled_back() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &KEY);
    for trial in [TRIAL, "SELECT 1 AS a, $$b$$ FROM pg_class c LIMIT 1;"] {
        for gap in ["", "\r\n"] {
            // Starting psql takes longer than a script, so one psql runs them all.
            let mut psql = Command::new("psql");
            psql.args(["-XAt", &proxy.url()]).current_dir(site.path(""));
            for (end, _) in trial.char_indices() {
                let script = [&trial[..end], gap, ROLLED_BACK].concat();
                let file = format!("{end}.sql");
                site.write(&file, &script);
                // Without its ROLLBACK, one message would commit at its end.
                for input in [["-f", &file], ["-c", &script], ["-c", script.trim_end_matches("ROLLBACK;\n")]] {
                    psql.args(input).args(["-c", "ROLLBACK"]);
                }
            }
            assert!(said(psql.args(["-c", "SELECT 'done'"])).ok().ends_with("done\n"));
        }
    }
    assert_nothing_was_sent(&site);
}

#[test]
fn a_file_that_is_cut_off_in_a_later_write_does_not_send_it() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &KEY);
    let script = "SELECT 1;\nDELETE FROM funds WHERE id = 7 AND budget = 10;";
    for end in 0..script.len() {
        psql_file(&site, &proxy, &script[..end]);
    }
    assert_nothing_was_sent(&site);
    assert_eq!(psql_file(&site, &proxy, script).ok(), "1\nDELETE 0\n");
    assert_eq!(proxy.psql("DELETE FROM funds WHERE id = 7").ok(), "DELETE 1\n");
}

#[test]
fn a_file_that_is_cut_off_before_its_first_where_changes_no_row() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &KEY);
    for script in ["DELETE FROM funds\n  WHERE ", "UPDATE funds SET budget = 100 -- the new year\nWHERE "] {
        for end in 0..=script.len() {
            psql_file(&site, &proxy, &script[..end]);
        }
    }
    assert_nothing_was_sent(&site);
    assert_eq!(proxy.psql("DELETE FROM entries;").ok(), "DELETE 0\n");
}

#[test]
fn scripts_from_windows_run_as_clean_ones() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &KEY);
    let script = "\u{feff}BEGIN;\r\nUPDATE funds SET budget = 1\r\nWHERE id = 7;\r\nCOMMIT;\r\n";
    assert_eq!(psql_file(&site, &proxy, script).ok(), "BEGIN\nUPDATE 1\nCOMMIT\n");
    assert_eq!(proxy.psql(script).ok(), "BEGIN\nUPDATE 1\nCOMMIT\n");
}

#[test]
fn a_dump_that_is_cut_off_within_a_row_stores_no_part_of_it() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &KEY);
    let script = "COPY funds (id, charity, budget) FROM stdin;\n900\t1\t2500\n";
    for end in script.find('\n').unwrap()..script.len() {
        psql_file(&site, &proxy, &script[..end]);
    }
    assert_nothing_was_sent(&site);
    assert_eq!(psql_file(&site, &proxy, &format!("{script}\\.\n")).ok(), "COPY 1\n");
}

/// How many of the two funds are left after psql has run `script`.
fn funds_left_by(options: &[&str], script: &str) -> serde_json::Value {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &KEY);
    site.write("script.sql", script);
    said(Command::new("psql").args(options).args(["-XAt", &proxy.url(), "-f"]).arg(site.path("script.sql")));
    site.sql_with(&["--strict"], "SELECT count(*) FROM funds").expect("verified")["rows"][0][0].take()
}

#[test]
fn writes_by_gset_and_gexec_run() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &KEY);
    let insert = |id| format!("INSERT INTO funds (id, charity) VALUES ({id}, 1)");
    for script in [
        format!("{} RETURNING id \\gset\n", insert(900)),
        format!("SELECT '{}' \\gexec\n", insert(901)),
        format!("SELECT 1;\n{} RETURNING id \\; \\gset\n", insert(902)),
        format!("SELECT 1;\nSELECT '{};' \\gexec\n", insert(903)),
    ] {
        assert!(!psql_file(&site, &proxy, &script).err.contains("ERROR"), "{script}");
    }
    assert_eq!(proxy.psql("SELECT count(*) FROM funds WHERE id >= 900").ok(), "4\n");
}

#[test]
#[cfg(target_os = "linux")]
fn a_write_by_gset_runs_after_another_statement() {
    let script = "SELECT 1;\nDELETE FROM funds WHERE id = 7 RETURNING id \\gset\n";
    let site = Site::openhand(1);
    let said = psql_file(&site, &Proxy::start(&site, &KEY), script);
    assert!(!said.err.contains("cut off"), "a whole script was taken for a cut one");
}

#[test]
fn a_backslash_copy_may_end_in_a_semicolon() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &KEY);
    for (rows, options) in [("900,1\n", " CSV"), ("901,1", " with (format csv)"), ("902\t1\n", "")] {
        let copy = format!("\\copy funds (id, charity) from '{}'{options};", site.path("rows").display());
        site.write("rows", rows);
        assert_eq!(psql_file(&site, &proxy, &format!("SELECT 1;\n{copy}\n")).ok(), "1\nCOPY 1\n");
        site.write("rows", format!("1{rows}"));
        assert_eq!(proxy.psql(&copy).ok(), "COPY 1\n");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_dump_that_is_cut_off_between_rows_stores_none() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &KEY);
    let (copy, rows) = ("COPY funds (id, charity) FROM stdin;", "900\t1\n");
    assert!(psql_file(&site, &proxy, &format!("{copy}\n{rows}")).err.contains("end marker"));
    assert_nothing_was_sent(&site);
    // A file of rows alone has no marker.
    site.write("rows", rows);
    let rows = std::fs::File::open(site.path("rows")).unwrap();
    assert_eq!(said(Command::new("psql").args(["-XAt", &proxy.url(), "-c", copy]).stdin(rows)).ok(), "COPY 1\n");
}

#[test]
fn a_single_transaction_of_psql_does_not_commit_a_file_that_ends_inside_its_own() {
    let write = "DELETE FROM funds WHERE id = 7;\n";
    assert_eq!(funds_left_by(&["-1"], &format!("BEGIN;\n{write}")), 2);
    assert_eq!(funds_left_by(&["-1"], &format!("BEGIN;\n{write}COMMIT;\n")), 1);
    assert_eq!(funds_left_by(&["-1"], write), 1);
}

#[test]
fn a_single_transaction_of_psql_does_not_commit_a_file_that_ends_inside_its_second() {
    let script = "BEGIN;\nSELECT 1;\nCOMMIT;\nBEGIN;\nDELETE FROM funds WHERE id = 7;\n";
    assert_eq!(funds_left_by(&["-1"], script), 2);
    assert_eq!(funds_left_by(&["-1"], &format!("{script}COMMIT;\n")), 1);
}

#[test]
#[cfg(target_os = "linux")]
fn a_cut_off_first_write_changes_no_row() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &KEY);
    // `AND budget = 10;` is missing.
    let said = psql_file(&site, &proxy, "DELETE FROM funds WHERE id = 7");
    assert_ne!(said.out, "DELETE 1\n", "the cut statement has run");
}

#[test]
#[should_panic(expected = "G11:")]
fn a_file_without_begin_that_is_cut_off_between_statements_commits_nothing() {
    // The INSERT that was to replace the fund is missing.
    let script = "DELETE FROM funds WHERE id = 7;\n";
    assert_eq!(funds_left_by(&["-1"], script), 2, "G11: the first part has committed");
}

#[test]
#[cfg(target_os = "linux")]
fn a_begin_that_has_fallen_into_a_comment_lets_nothing_commit() {
    let script = "-- a trial BEGIN;\nDELETE FROM funds WHERE id = 7;\nROLLBACK;\n";
    assert_eq!(funds_left_by(&[], script), 2, "the write has committed by itself");
}

#[test]
#[cfg(target_os = "linux")]
fn a_damaged_file_changes_no_row_however_psql_is_given_it() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &KEY);
    let psql = |arguments: &[&str]| {
        let input = std::fs::File::open(site.path("inner.sql")).unwrap();
        said(Command::new("psql").args(["-XAt", &proxy.url()]).args(arguments).stdin(input).current_dir(site.path("")))
    };
    let scripts = [
        "DELETE FROM funds WHERE id = 7\r\n",
        "\\set id 7\n\\connect\nDELETE FROM funds WHERE id = :id",
        "SELECT 7 AS id \\gset\nUPDATE funds SET budget = 0 -- it is closed\nWHERE id = :id",
        "DELETE FROM funds -- a trial\r\n\r\nWHERE id = 7;\r\nSELECT 1;\r\nROLLBACK;\r\n",
    ];
    for script in scripts {
        site.write("inner.sql", script);
        for arguments in [&[][..], &["-f", "inner.sql"], &["-c", "\\i inner.sql"]] {
            assert!(psql(arguments).err.contains("the script"), "{script} {arguments:?}");
        }
    }
    assert_nothing_was_sent(&site);
    // A shell that reads statements from a file passes that file on.
    site.write("inner.sql", scripts[0]);
    assert_eq!(psql(&["-c", scripts[0]]).ok(), "DELETE 1\n");
}

/// Runs a shell's `command`, in which `P` stands for psql and `s.sql` holds `script`.
#[cfg(target_os = "linux")]
fn psql_by_shell(site: &Site, proxy: &Proxy, command: &str, script: &str) -> Said {
    site.write("s.sql", script);
    site.write("rows.csv", "900,1\n");
    let command = format!("P() {{ psql -XAt '{}' \"$@\"; }}; {command}", proxy.url());
    said(Command::new("sh").args(["-c", &command]).current_dir(site.path("")))
}

#[cfg(target_os = "linux")]
fn assert_refused(command: &str, scripts: &[&str]) {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &KEY);
    for script in scripts {
        assert!(psql_by_shell(&site, &proxy, command, script).err.contains("the script"), "{script}");
    }
    assert_nothing_was_sent(&site);
}

#[test]
#[cfg(target_os = "linux")]
fn a_cut_is_noticed_under_any_name_and_after_joined_statements() {
    let scripts = ["DELETE FROM funds WHERE id = 7", "UPDATE funds SET budget = 0 \\;\nDELETE FROM funds WHERE id = 7"];
    assert_refused("export PGAPPNAME=nightly; P -f s.sql", &scripts);
    assert_refused("export PGAPPNAME=nightly; cat s.sql | P", &["SELECT 1;\nDELETE FROM funds WHERE id = 7"]);
    assert_refused("export PGAPPNAME=nightly; P -1 -f s.sql", &["BEGIN;\nDELETE FROM funds;"]);
}

#[test]
#[cfg(target_os = "linux")]
fn a_lost_begin_is_noticed_whatever_the_write_and_whatever_follows_it() {
    let scripts = [
        "COPY funds (id, charity) FROM stdin;\n900\t1\n\\.\nROLLBACK;",
        "\\copy funds (id, charity) from rows.csv csv\nROLLBACK;",
        "PREPARE p AS DELETE FROM funds;\nEXECUTE p;\nROLLBACK;",
        "\\set a 1\nDELETE FROM funds WHERE id>:a;\nROLLBACK;",
        "\\set AUTOCOMMIT on\nDELETE FROM funds;\n\\set a 1\nSELECT 1 AS b \\gset\nROLLBACK;",
        "DELETE FROM funds WHERE id = 7 RETURNING id \\gset\nROLLBACK;",
        "DELETE FROM funds \\; SELECT 1;\nROLLBACK;",
        "DELETE FROM funds WHERE id = 7;\nSAVEPOINT a;\nDELETE FROM funds;\nCOMMIT;",
        "-- move the moBEGIN;\nDELETE FROM funds;\nCOMMIT;",
    ];
    assert_refused("P -f s.sql", &scripts);
}

#[test]
#[cfg(target_os = "linux")]
fn a_cut_file_stores_nothing_although_a_sound_one_follows() {
    let scripts = [
        "BEGIN;\nDELETE FROM funds;\n",
        "\\copy funds (id, charity, budget) from stdin csv\r\n900,1,1250\r\n901,1,12",
        "\\copy funds (id, charity, budget) from stdin csv\n900,1,1250\n",
    ];
    assert_refused("echo 'BEGIN; COMMIT;' > sound.sql; P -f s.sql -f sound.sql", &scripts);
}

#[test]
#[cfg(target_os = "linux")]
fn sound_scripts_run_beside_other_files_and_commands() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &KEY);
    let (insert, copy) = ("INSERT INTO funds (id, charity) VALUES (900, 1)", "copy funds (id, charity) from");
    let gset = format!("SELECT 1;\n{insert} RETURNING id \\gset\n");
    for (command, script) in [
        ("P -f s.sql < rows.csv", gset.clone()),
        ("P -f s.sql", format!("BEGIN;\n{gset}COMMIT")),
        ("P -f s.sql", format!("{gset}WITH a AS (SELECT 1) SELECT * FROM a")),
        ("P -f s.sql", format!("\\{copy} stdin csv\n900,1\n\\.\n")),
        ("P -f s.sql < rows.csv", format!("\\{copy} pstdin csv")),
        (&format!("P -c '\\{copy} stdin csv' < rows.csv"), String::new()),
        (&format!("P -f s.sql -c '{insert}'"), "SELECT 1;".into()),
        (&format!("P -f s.sql -c 'SELECT 1; {copy} stdin csv;' < rows.csv"), format!("{copy} stdin;\n\\.\n")),
        ("P -f s.sql", format!("BEGIN;\nBEGIN;\n{insert};\nCOMMIT;\nCOMMIT;")),
        ("echo 'BEGIN; COMMIT;' > part.sql; P -f s.sql", format!("BEGIN;\n{insert};\n\\i part.sql\nCOMMIT;")),
        ("P -1 -f s.sql", format!("{insert};\nBEGIN;\nCOMMIT;")),
        ("cat s.sql | P", format!("SELECT 1;\nSELECT 'SELECT 1; {insert}' \\gexec")),
    ] {
        let said = psql_by_shell(&site, &proxy, command, &script);
        assert_eq!(
            proxy.psql("DELETE FROM funds WHERE id = 900").ok(),
            "DELETE 1\n",
            "{command} {script} {}",
            said.err
        );
    }
}

#[cfg(target_os = "linux")]
fn assert_prints(command: &str, script: &str, expected: &str) {
    let site = Site::openhand(1);
    let said = psql_by_shell(&site, &Proxy::start(&site, &KEY), command, script);
    assert_eq!(said.out, expected, "{}", said.err);
}

/// A shell passes a long here-document as a file that it has deleted.
#[test]
#[cfg(target_os = "linux")]
fn the_rows_of_a_here_document_need_no_marker() {
    let (command, script) = ("{ rm s.sql; P; } < s.sql", "\\copy funds (id, charity) from stdin csv\n900,1\n");
    assert_prints(command, script, "COPY 1\n");
    assert_refused(command, &[script.trim_end()]);
}

#[test]
#[cfg(target_os = "linux")]
fn a_prepared_query_runs_before_a_stray_rollback() {
    let script = "PREPARE p AS SELECT count(*) FROM funds WHERE id = 900;\nEXECUTE p;\nROLLBACK;";
    assert_prints("P -f s.sql", script, "PREPARE\n0\nROLLBACK\n");
    assert_refused("P -f s.sql", &["PREPARE p AS DELETE FROM funds RETURNING id;\nEXECUTE p;\nROLLBACK;"]);
}

#[test]
#[should_panic(expected = "G10:")]
fn a_cut_off_first_write_in_a_pipe_changes_no_row() {
    let site = Site::openhand(1);
    let said = psql_pipe(&site, &Proxy::start(&site, &KEY), "DELETE FROM funds WHERE id = 7");
    assert_ne!(said.out, "DELETE 1\n", "G10: the cut statement has run");
}

#[test]
#[should_panic(expected = "G12:")]
fn a_begin_that_a_pipe_has_lost_lets_nothing_commit() {
    let site = Site::openhand(1);
    let said = psql_pipe(&site, &Proxy::start(&site, &KEY), "DELETE FROM funds WHERE id = 7;\nROLLBACK;\n");
    assert!(!said.out.contains("DELETE 1"), "G12: the write has committed by itself");
}

#[test]
#[should_panic(expected = "DF2:")]
fn a_write_by_gset_runs_in_a_pipe_after_another_statement() {
    let site = Site::openhand(1);
    let script = "SELECT 1;\nDELETE FROM funds WHERE id = 7 RETURNING id \\gset\n";
    let said = psql_pipe(&site, &Proxy::start(&site, &KEY), script);
    assert!(!said.err.contains("cut off"), "DF2: a whole script was taken for a cut one");
}

#[test]
fn a_failed_statements_wait_for_the_catalogue_is_not_the_next_ones() {
    let site = Site::openhand(1);
    crate::governance::pass(&site, "ALTER TABLE funds ADD COLUMN size BIGINT");
    let upstream = site.network().servers[0].url.clone();
    let slow = crate::relay::relay(move |exchange| {
        std::thread::sleep(std::time::Duration::from_secs(6));
        exchange.pass_to(&upstream)
    });
    let proxy = Proxy::start(&site, &["--server", &slow, "--timeout", "11"]);
    let said = psql_file(&site, &proxy, "SELECT sise FROM funds;\nSELECT count(*) FROM funds;\n");
    assert_eq!(said.out, "2\n", "{}", said.err);
}
