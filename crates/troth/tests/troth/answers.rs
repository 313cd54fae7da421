//! What `troth sql` and `troth verify` print.

use crate::harness::*;
use serde_json::{Value, json};
use std::{
    io::{BufRead, BufReader, Write},
    process::Stdio,
    time::SystemTime,
};
use troth_model::time;

const SCHEMA: &str = "CREATE TABLE things (id BIGINT PRIMARY KEY, note TEXT, name TEXT NOT NULL, seen TIMESTAMPTZ,
                      good BOOLEAN NOT NULL DEFAULT true, size BIGINT DEFAULT 3);";

/// One server, whose table `things` is loaded from these files.
fn things(files: &[&str]) -> Site {
    let (mut site, mut args) = (Site::new(), String::from("--servers 1 --schema schema.sql"));
    site.write("schema.sql", SCHEMA);
    for (n, csv) in files.iter().enumerate() {
        site.write(&format!("{n}.csv"), csv);
        args += &format!(" --load things={n}.csv");
    }
    site.up(&args.split(' ').collect::<Vec<_>>());
    site
}

#[test]
fn loaded_rows_come_back_exactly_in_every_format() {
    let site = things(&[
        "name,id,note,good,seen\r\n,1,,,\r\n\"a, \"\"b\"\"\n米\",-9223372036854775808,\"\",f,2026-03-01\r\n",
        "id,name\n2,\x1b[2J",
    ]);
    let sql = "SELECT * FROM things ORDER BY id";
    let line = site.sql(sql).expect("verified");
    assert_eq!(line["columns"], json!(["id", "note", "name", "seen", "good", "size"]));
    assert_eq!(
        line["rows"],
        json!([
            [i64::MIN, "", "a, \"b\"\n米", 1_772_323_200, false, 3],
            [1, null, "", null, true, 3],
            [2, null, "\x1b[2J", null, true, 3]
        ])
    );
    assert_eq!((&line["as_of"], &line["signers"]), (&line["height"], &json!([0])));
    assert!(line["age_ms"].is_u64() && line["wire_bytes"].is_u64() && line["header"].as_str().unwrap().len() == 64);

    assert_eq!(
        site.sql_with(&["--format", "csv"], sql).stdout,
        "id,note,name,seen,good,size\n-9223372036854775808,\"\",\"a, \"\"b\"\"\n米\",2026-03-01T00:00:00Z,false,3\n\
         1,,\"\",,true,3\n2,,\x1b[2J,,true,3\n"
    );
    let table = site.sql_with(&["--format", "table"], "SELECT size, name FROM things ORDER BY id").stdout;
    let drawn = r#"┌──────┬────────────┐
│ size │ name       │
├──────┼────────────┤
│    3 │ a, "b"\n米 │
│    3 │            │
│    3 │ \u{1b}[2J  │
└──────┴────────────┘
3 rows · complete · height "#;
    assert!(table.starts_with(drawn), "{table}");
}

#[test]
fn a_parameter_is_never_read_as_sql() {
    let site = things(&[]);
    let parameters = ["--param", "-5", "--param", "'); DELETE FROM things; --"];
    let sql = "INSERT INTO things (id, name) VALUES ($1, $2); SELECT id, name FROM things WHERE id = $1 AND name = $2";
    assert_eq!(site.sql_with(&parameters, sql).lines()[1]["rows"], json!([[-5, parameters[3]]]));
    site.sql_with(&["--param", "1 OR true"], "SELECT id FROM things WHERE id = $1").expect("invalid");
}

#[test]
fn each_statement_is_answered_as_soon_as_its_semicolon_arrives() {
    let site = things(&["id,name\n1,a;b"]);
    let mut client = site.troth(&Site::sql_args(&[])).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(client.stdout.take().unwrap()).lines();
    let mut say = |sql: &[u8]| -> Value {
        client.stdin.as_ref().unwrap().write_all(sql).unwrap();
        serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap()
    };
    assert!(say(b"\n\nSELECT\nnothing FROM things;")["reason"].as_str().unwrap().contains("starts on line 3: line 2"));
    assert!(say(b"INSERT INTO things (id, name) VALUES (2, '\xff');")["reason"].as_str().unwrap().contains("UTF-8"));
    assert_eq!(say(b"SELECT id FROM things WHERE name = 'a;b' OR id = 2;")["rows"], json!([[1]]));
    assert_eq!(client.wait().unwrap().code(), Some(1));
}

#[test]
fn a_saved_compound_query_verifies_with_the_same_time_and_only_with_all_its_replies() {
    let site = things(&["id,name\n1,a\n2,b\n3,b\n"]);
    let verify = |file| site.run(&["verify", "--network", "net/network.json", "--format", "json", file]);
    for moment in ["", "AS OF HEIGHT 0"] {
        let sql = format!(
            "SELECT id, rank() OVER (ORDER BY id DESC), now() FROM things {moment} t
             WHERE EXISTS (SELECT * FROM things WHERE name = t.name AND id <> t.id) ORDER BY id"
        );
        let rows = site.sql_with(&["--save", "saved"], &sql).expect("verified")["rows"].clone();
        assert_eq!([&rows[0][0], &rows[0][1], &rows[1][0], &rows[1][1]], [2, 2, 3, 1]);
        assert_eq!(verify("saved").expect("verified")["rows"], rows);

        let saved = site.read("saved");
        let lines = Vec::from_iter(saved.lines());
        site.write("short", [&lines[..2], &lines[3..]].concat().join("\n"));
        verify("short").expect("refused");
        std::fs::remove_file(site.path("saved")).unwrap();
    }
}

#[test]
fn a_long_answer_is_shown_whole_or_not_at_all() {
    const ROWS: u64 = 60_000;
    let rows: String = (0..ROWS).map(|id| format!("{id},{id:0>100}\n")).collect();
    let site = things(&[&format!("id,name\n{rows}")]);
    let sql = "SELECT id, name FROM things ORDER BY id";
    assert!(site.sql_with(&["--format", "csv", "--save", "long"], sql).stdout == format!("id,name\n{rows}"));

    let (saved, verify) = (site.read("long"), ["verify", "--network", "net/network.json", "--format", "json"]);
    let line = site.run(&[&verify[..], &["long"]].concat()).expect("verified");
    assert_eq!(line["rows"].as_array().unwrap().len() as u64, ROWS);
    site.write("short", saved.trim_end().rsplit_once('\n').unwrap().0);
    site.run(&[&verify[..], &["short"]].concat()).expect("refused");

    // This server has the first page, and nothing better to say when it is asked for the second.
    let replies = saved_replies(&saved);
    assert!(replies.len() > 1);
    let first_page = parrot(replies[0].clone());
    let options = ["--home", "new", "--max-age", "600", "--server", &first_page];
    site.sql_with(&options, sql).expect("refused");
    site.sql_with(&[&options[..], &["--format", "csv"]].concat(), sql).expect_complaint(&["refused"]);
}

#[test]
fn a_saved_answer_is_checked_without_any_server() {
    let site = things(&["id,name\n1,one\n2,two\n3,three\n4,four"]);
    let sql = "SELECT name FROM things WHERE id < $1 ORDER BY id; SELECT count(*) FROM things";
    let live = site.sql_with(&["--save", "saved", "--param", "2"], sql).lines();
    site.kill([0]);

    let verify = |network: &str, saved: &str| {
        site.write("copy", saved);
        site.run(&["verify", "copy", "--network", network, "--format", "json"])
    };
    let saved = site.read("saved");
    let again = verify("net/network.json", &saved);
    assert_eq!((again.code, again.lines().len(), &live[0]["rows"]), (0, 2, &json!([["one"]])));
    for (live, again) in live.iter().zip(again.lines()) {
        assert!(["rows", "as_of", "header", "signers"].iter().all(|field| live[field] == again[field]));
    }

    let forgeries = [saved.replace("[\"2\"]", "[\"5\"]"), saved.replace(&hex::encode("one"), &hex::encode("won"))];
    for forged in forgeries.iter().map(String::as_str).chain(["", "{}", &saved[..saved.len() / 4]]) {
        verify("net/network.json", forged).expect("refused");
    }
    assert_eq!(site.run(&["cluster", "init", "other", "--server", "localhost", "--schema", "schema.sql"]).code, 0);
    verify("other/network.json", &saved).expect("refused");
}

#[test]
fn a_saved_answer_cannot_pass_for_the_present_or_for_another_query() {
    let site = things(&[]);
    let sql = "SELECT count(*) FROM things WHERE id < 5";
    let written = site.sql("INSERT INTO things (id, name) VALUES (1, 'one')").expect("committed");
    let verify = |saved: &str, options: &[&str]| {
        site.write("copy", saved);
        site.run(&[&["verify", "copy", "--network", "net/network.json"], options].concat())
    };
    let as_json = |saved: &str, options: &[&str]| verify(saved, &[options, &["--format", "json"]].concat());

    // The author moves the height out of the SQL. The rows are still dated by that height, and not by their header.
    let past = "SELECT count(*) FROM things AS OF HEIGHT 0 WHERE id < 5";
    site.sql_with(&["--save", "old"], past).expect("verified");
    let old = site.read("old").replace(past, sql).replacen("[]", "[],\"pinned_at\":0", 1);
    let first_time = site.rows("SELECT time_ms FROM troth_headers WHERE height = 0")[0][0].as_u64().unwrap();
    let least_age = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - first_time;
    let line = as_json(&old, &[]).expect("verified");
    assert_eq!((&line["rows"], &line["as_of_time"]), (&json!([[0]]), &json!(first_time / 1000)));
    assert!(line["age_ms"].as_u64().unwrap() >= least_age && line["height"].as_u64() >= written["height"].as_u64());
    let max_age = format!("{}", least_age as f64 / 1000.0);
    as_json(&old, &["--max-age", &max_age]).expect("refused");
    as_json(&old, &["--max-age", "3600"]).expect("verified");
    as_json(old.trim_end().rsplit_once('\n').unwrap().0, &[]).expect("refused");
    let dated = format!("{sql}\nThe rows are AS OF HEIGHT 0, dated {}", time::format(first_time as i64 / 1000));
    assert!(verify(&old, &[]).stdout.starts_with(&dated));
    assert!(verify(&old, &["--format", "csv"]).stderr.starts_with(&dated));

    // One reply proves many queries. The one that was checked is shown, without the comment that disguises it.
    site.sql_with(&["--save", "any"], sql).expect("verified");
    let any = site.read("any");
    let other = any.replace("count(*)", "/*\\n*/ 0 * count(*) -- a comment\\n AS count");
    assert_eq!(as_json(&other, &[]).expect("verified")["sql"], sql.replace("count(*)", "0 * count(*) AS count"));
    as_json(&other, &["--expect", sql]).expect("refused");
    as_json(&any, &["--expect", "select count(*) from things where id<$1;", "--param", "5"]).expect("verified");
    assert_eq!(as_json(&any, &["--expect", &format!("{sql}; {sql}")]).statuses(), ["verified", "refused"]);
    assert_eq!(as_json(&any.repeat(2), &["--expect", sql]).statuses(), ["verified", "refused"]);
}

#[test]
fn explain_names_the_index_and_says_why_a_proof_is_large() {
    let rows: String = (0..1000).map(|id| format!("{id},n{id}\n")).collect();
    let site = things(&[&format!("id,name\n{rows}")]);
    let explained = site.rows("EXPLAIN SELECT id FROM things WHERE name = 'n5'").to_string();
    assert!(explained.contains("things_pkey does not summarise name"), "{explained}");
}

#[test]
fn folders_made_for_separate_machines_run_where_they_are_moved() {
    let mut site = Site::new();
    let servers: Vec<_> = (0..4).map(|n| format!("127.0.0.1:{}", site.ports.first() + n)).collect();
    assert_eq!(site.run(&["cluster", "init", "made", "--server", &servers.join(",")]).code, 0);
    std::fs::rename(site.path("made"), site.path("net")).unwrap();
    (0..4).for_each(|server| site.serve(server));
    site.sql("INSERT INTO funds (id, charity, name) VALUES (1, 1, 'Wells')").expect("committed");
}
