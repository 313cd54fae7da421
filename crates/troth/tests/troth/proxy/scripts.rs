//! A script of psql's, sound or damaged, does on the proxy what it does on PostgreSQL.

use super::{KEY, Proxy, against_postgres::oracle::Server, said};
use crate::harness::Site;
use std::process::Command;

const TABLE: &str = "CREATE TABLE funds (id BIGINT PRIMARY KEY, charity BIGINT, budget BIGINT, name TEXT);";
const RESET: &str = "DELETE FROM funds; INSERT INTO funds VALUES (7, 1, 0), (8, 2, 0), (70, 1, 10)";
const FIRST_ROWS: &str = "7|1|0|\n8|2|0|\n70|1|10|\n";

const FILE: &str = "P -f s.sql";
const PIPE: &str = "cat s.sql | P";
const STOPPING: &str = "P -v ON_ERROR_STOP=1 -f s.sql";
const ARGUMENT: &str = "P -c \"$(cat s.sql)\"";
const INSERT: &str = "INSERT INTO funds (id, charity) VALUES (900, 1)";

/// The proxy and PostgreSQL, with the same rows.
struct Pair {
    urls: [String; 2],
    _proxy: Proxy,
    _postgres: Server,
    site: Site,
}

/// What a run of psql has come to.
#[derive(Debug, PartialEq)]
struct Ending {
    exit_code: Option<i32>,
    out: String,
    rows: String,
}

impl Pair {
    fn start() -> Self {
        let (mut site, postgres) = (Site::new(), Server::start());
        site.write("schema.sql", TABLE);
        site.write("rows.csv", "900,1\n");
        site.up(&["--servers", "1", "--schema", "schema.sql"]);
        let proxy = Proxy::start(&site, &KEY);
        psql(&postgres.url(), TABLE);
        let urls = [format!("postgresql://postgres@127.0.0.1:{}/postgres", proxy.port), postgres.url()];
        urls.iter().for_each(|url| drop(psql(url, RESET)));
        Self { urls, _proxy: proxy, _postgres: postgres, site }
    }

    /// Runs a shell's `command`, in which `P` stands for psql and `s.sql` holds `script`.
    fn endings(&self, command: &str, script: &str) -> [Ending; 2] {
        self.urls.each_ref().map(|url| {
            self.site.write("s.sql", script);
            let command = format!("P() {{ psql -XAt '{url}' \"$@\"; }}; {command}");
            let mut shell = Command::new("sh");
            shell.args(["-c", &command]).env("PGCLIENTENCODING", "UTF8").current_dir(self.site.path(""));
            let output = shell.output().unwrap();
            let rows = psql(url, "SELECT * FROM funds ORDER BY id");
            if rows != FIRST_ROWS {
                psql(url, RESET);
            }
            Ending { exit_code: output.status.code(), out: String::from_utf8(output.stdout).unwrap(), rows }
        })
    }

    /// Returns whether the script has changed any row.
    #[track_caller]
    fn assert_alike(&self, command: &str, script: &str) -> bool {
        let [troth, postgres] = self.endings(command, script);
        assert_eq!(troth, postgres, "{command} with {script:?}");
        troth.rows != FIRST_ROWS
    }
}

fn psql(url: &str, sql: &str) -> String {
    said(Command::new("psql").args(["-XAt", url, "-c", sql])).ok().into()
}

fn prefixes(script: &str) -> impl Iterator<Item = &str> {
    script.char_indices().map(|(end, _)| &script[..end]).chain([script])
}

#[test]
fn sound_scripts_store_their_writes() {
    let (pair, copy) = (Pair::start(), "copy funds (id, charity) from");
    let gset = format!("SELECT 1;\n{INSERT} RETURNING id \\gset\n");
    for script in [
        format!("SELECT 1;\n{INSERT}\n"),
        format!("{INSERT};\nROLLBACK;\n"),
        format!("{INSERT} RETURNING id \\gset\n"),
        gset.clone(),
        format!("SELECT 1;\n{INSERT} RETURNING id \\; \\gset\n"),
        format!("BEGIN;\n{gset}COMMIT"),
        format!("{gset}WITH a AS (SELECT 1) SELECT * FROM a"),
        format!("SELECT '{INSERT}' \\gexec\n"),
        format!("SELECT 1;\nSELECT '{INSERT};' \\gexec\n"),
        format!("SELECT 1;\nSELECT 'SELECT 1; {INSERT}' \\gexec"),
        format!("SELECT 'ready; begin';\n{INSERT};"),
        format!("BEGIN;\nBEGIN;\n{INSERT};\nCOMMIT;\nCOMMIT;"),
        format!("{copy} stdin;\n900\t1\n901\t1\n"),
        format!("{copy} stdin;\n900\t1\n\\.\n"),
        format!("\\{copy} stdin csv\n900,1\n\\.\n"),
        format!("SELECT 1;\n\\{copy} 'rows.csv' with (format csv);\n"),
        "PREPARE p AS DELETE FROM funds RETURNING id;\nEXECUTE p;\nROLLBACK;".into(),
    ] {
        assert!([FILE, PIPE, STOPPING].iter().all(|command| pair.assert_alike(command, &script)), "{script}");
    }
    for (command, script) in [
        (ARGUMENT, "UPDATE funds SET budget = 1".into()),
        (ARGUMENT, format!("\\{copy} 'rows.csv' CSV;")),
        (FILE, "\u{feff}BEGIN;\r\nUPDATE funds SET budget = 1\r\nWHERE id = 7;\r\nCOMMIT;\r\n".into()),
        ("P -f s.sql < rows.csv", gset),
        ("P -f s.sql < rows.csv", format!("\\{copy} pstdin csv")),
        (&format!("P -c '\\{copy} stdin csv' < rows.csv"), String::new()),
        (&format!("P -f s.sql -c '{INSERT}'"), "SELECT 1;".into()),
        (&format!("P -f s.sql -c 'SELECT 1; {copy} stdin csv;' < rows.csv"), format!("{copy} stdin;\n\\.\n")),
        ("echo 'BEGIN; COMMIT;' > part.sql; P -f s.sql", format!("BEGIN;\n{INSERT};\n\\i part.sql\nCOMMIT;")),
        ("P -1 -f s.sql", format!("{INSERT};\nBEGIN;\nCOMMIT;")),
        ("{ rm s.sql; P; } < s.sql", format!("\\{copy} stdin csv\n900,1\n")),
    ] {
        assert!(pair.assert_alike(command, &script), "{command} with {script}");
    }
}

/// Some cuts leave a legal statement, which runs. `docs/limits.md` says why.
#[test]
fn a_write_that_is_cut_off_at_any_letter() {
    let pair = Pair::start();
    for script in [
        "SELECT 1;\nDELETE FROM funds WHERE id = 70 AND budget = 10;",
        "UPDATE funds SET budget = 100 -- the new year\nWHERE id = 7;",
        "BEGIN;\nDELETE FROM funds;\nCOMMIT;",
        "COPY funds (id, charity, budget) FROM stdin;\n900\t1\t2500\n\\.\n",
    ] {
        // PostgreSQL takes the start of WHERE for an alias, and Troth refuses it.
        let has_alias = |cut: &&str| [" W", " WH", " WHE", " WHER"].iter().any(|start| cut.ends_with(start));
        for cut in prefixes(script).filter(has_alias) {
            let [troth, _] = pair.endings(STOPPING, cut);
            assert_eq!((troth.exit_code, &*troth.rows), (Some(3), FIRST_ROWS));
        }
        assert!(prefixes(script).filter(|cut| !has_alias(cut) && pair.assert_alike(STOPPING, cut)).count() > 0);
    }
}

#[test]
fn a_query_that_is_cut_off_at_any_letter_before_a_transaction() {
    compare_cut_queries_before_a_transaction("");
}

#[test]
fn a_query_that_is_cut_off_at_any_letter_on_the_line_before_a_transaction() {
    compare_cut_queries_before_a_transaction("\r\n");
}

/// Troth refuses an alias that has run into the BEGIN, where PostgreSQL answers the query. So only the rows are compared.
fn compare_cut_queries_before_a_transaction(gap: &str) {
    let pair = Pair::start();
    for queries in [
        "SELECT f.id FROM funds AS f WHERE name = 'Zoë' ORDER BY id; /* a */ SELECT * FROM funds LIMIT 1;\n",
        "SELECT 1 AS a, $$b$$ FROM pg_class c LIMIT 1;",
    ] {
        for cut in prefixes(queries) {
            let script = format!("{cut}{gap}BEGIN;\nDELETE FROM funds WHERE id = 7;\nROLLBACK;\n");
            let [troth, postgres] = pair.endings(FILE, &script);
            assert_eq!((troth.exit_code, troth.rows), (postgres.exit_code, postgres.rows), "{script:?}");
        }
    }
}

#[test]
fn a_script_that_has_lost_its_end() {
    let (pair, cut) = (Pair::start(), "DELETE FROM funds WHERE id = 7");
    let as_argument = format!("P -v 'note={cut}' -f s.sql");
    for command in [FILE, PIPE, "P < s.sql", "P -c '\\i s.sql'", "export PGAPPNAME=nightly; P -f s.sql", &as_argument] {
        for script in [
            cut,
            "\\set id 7\n\\connect\nDELETE FROM funds WHERE id = :id",
            "SELECT 7 AS id \\gset\nUPDATE funds SET budget = 5 -- it is closed\nWHERE id = :id",
            "UPDATE funds SET budget = 0 \\;\nDELETE FROM funds WHERE id = 7",
        ] {
            assert!(pair.assert_alike(command, script));
        }
    }
    for command in [FILE, PIPE, "P -1 -f s.sql", "echo 'BEGIN; COMMIT;' > sound.sql; P -f s.sql -f sound.sql"] {
        for script in [
            "DELETE FROM funds WHERE id = 7;\n",
            "BEGIN;\nDELETE FROM funds;\n",
            "BEGIN;\nSELECT 1;\nCOMMIT;\nBEGIN;\nDELETE FROM funds WHERE id = 7;\n",
            "\\copy funds (id, charity, budget) from stdin csv\r\n900,1,1250\r\n901,1,12",
            "\\copy funds (id, charity, budget) from stdin csv\n900,1,1250\n",
        ] {
            pair.assert_alike(command, script);
        }
    }
}

#[test]
fn a_script_that_has_lost_its_begin() {
    let pair = Pair::start();
    for script in [
        "DELETE FROM funds WHERE id = 7;\nROLLBACK;\n",
        "DELETE FROM funds WHERE id = 7;\nSELECT 1 / 0;\nCOMMIT;\n",
        "-- a trial BEGIN;\nDELETE FROM funds WHERE id = 7;\nROLLBACK;\n",
        "-- move the moBEGIN;\nDELETE FROM funds;\nCOMMIT;",
        "BEGN;\nDELETE FROM funds;\nROLLBACK;",
        "BEGIN IMMEDIATE;\nDELETE FROM funds;\nROLLBACK;",
        "BEGIN ISOLATION LEVEL SNAPSHOT;\nDELETE FROM funds;\nROLLBACK;",
        "BEGIN \\; SELEKT;\nDELETE FROM funds;\nROLLBACK;",
        "SELECT 1 / 0 \\; BEGIN;\nDELETE FROM funds;\nROLLBACK;",
        "SELECT nothing('{before,begin}'::text[]) BEGIN WORK;\nDELETE FROM funds;\nROLLBACK;",
        "SAVEPOINT a;\nDELETE FROM funds;\nROLLBACK;",
        "COPY funds (id, charity) FROM stdin;\n900\t1\n\\.\nROLLBACK;",
        "\\copy funds (id, charity) from rows.csv csv\nROLLBACK;",
        "\\set a 1\nDELETE FROM funds WHERE id>:a;\nROLLBACK;",
        "\\set AUTOCOMMIT on\nDELETE FROM funds;\n\\set a 1\nSELECT 1 AS b \\gset\nROLLBACK;",
        "DELETE FROM funds WHERE id = 7 RETURNING id \\gset\nROLLBACK;",
        "DELETE FROM funds \\; SELECT 1;\nROLLBACK;",
        "DELETE FROM funds WHERE id = 7;\nSAVEPOINT a;\nDELETE FROM funds;\nCOMMIT;",
    ] {
        assert!(pair.assert_alike(FILE, script) && pair.assert_alike(PIPE, script), "{script}");
        pair.assert_alike(STOPPING, script);
        pair.assert_alike(ARGUMENT, &script.replace('\\', ""));
    }
}
