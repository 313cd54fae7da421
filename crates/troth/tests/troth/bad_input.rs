//! Bad input gets an error that names the place and the mend, and nothing is half applied.

use crate::{harness::*, writes::raise_budget};
use serde_json::json;
use std::net::TcpListener;
use troth_client::{Error, Fault, Outcome};
use troth_model::SignedTransaction;

/// A `cluster up` that must fail, and leave the folder as it found it.
#[track_caller]
fn expect_no_network(site: &Site, args: &[&str], words: &[&str]) {
    let (files, port) = (|| std::fs::read_dir(site.path("")).unwrap().count(), site.ports.first().to_string());
    let before = files();
    site.run(&[&["cluster", "up", "net", "--port", &port], args].concat()).expect_complaint(words);
    assert_eq!(files(), before);
}

#[test]
fn a_bad_csv_file_founds_nothing() {
    let site = Site::new();
    let cases: [(&[u8], &[&str]); 15] = [
        (b"id;charity;name\n1,1,a\n", &["line 2", "header has 3"]),
        (b"i\0d\0\n\0", &["line 1", "UTF-8"]),
        (b"id,charity\n\"1,000\",1\n", &["line 2", "thousands"]),
        (b"", &["funds.csv, line 1", "empty"]),
        (b"id,charity,nome\n", &["funds.csv, line 1", "nome", "name"]),
        (b"id,charity,name,id\n", &["line 1", "twice"]),
        (b"charity,name\n1,a\n", &["line 1", "id is NOT NULL"]),
        (b"id,charity,name\n1,1,\"a\nb\"\n2,one,c\n", &["funds.csv, line 4", "column charity", "whole number"]),
        (b"id,charity,name\n1,1,a\n,1,b\n", &["line 3", "column id", "empty"]),
        (b"id,charity,name\n1,1,a,b\n", &["line 2", "4 fields"]),
        (b"id,charity,name\n1,1,\"a\n2,1,b\n", &["line 2", "never closed"]),
        (b"id,charity,name\n1,1,\xff\n", &["line 2", "column name", "UTF-8"]),
        (b"id,charity,name\n1,1,a\0b\n", &["line 2", "column name", "NUL"]),
        (b"id,charity,name,budget\n1,1,a,-1\n", &["line 2", "budget"]),
        (b"id,charity,name\n1234,1,a\n1234,1,b\n", &["funds", "1234"]),
    ];
    for (csv, words) in cases {
        site.write("funds.csv", csv);
        expect_no_network(&site, &["--load", "funds=funds.csv"], words);
    }
    expect_no_network(&site, &["--load", "funds=absent.csv"], &["absent.csv"]);
    expect_no_network(&site, &["--load", "troth_keys=funds.csv"], &["troth_keys", "funds, entries"]);
    expect_no_network(&site, &["--load", "funds.csv"], &["TABLE=FILE"]);
}

#[test]
fn a_cause_is_told_once() {
    let site = Site::new();
    site.write("funds.csv", "id,charity\n1,1\n1,1\n");
    let output = site.run(&["cluster", "init", "net", "--server", "a:1", "--load", "funds=funds.csv"]);
    assert_eq!(output.stderr.matches("another row has id = 1").count(), 1, "{}", output.stderr);
}

#[test]
fn a_bad_schema_or_size_founds_nothing() {
    let site = Site::new();
    site.write("schema.sql", "CREATE TABLE t (\n  id FLOAT PRIMARY KEY\n);");
    expect_no_network(&site, &["--schema", "schema.sql"], &["schema.sql", "line 2, column 6", "BIGINT"]);
    expect_no_network(&site, &["--servers", "0"], &["1 to 50 servers"]);
    expect_no_network(&site, &["--servers", "51"], &["1 to 50 servers"]);
    site.run(&["cluster", "init", "net", "--server", "a:1,a:1"]).expect_complaint(&["a:", "twice"]);
}

#[test]
fn a_port_in_use_is_named() {
    let site = Site::new();
    let (http, peer) = (site.ports.first() + 1, site.ports.first() + 51);
    for port in [http, peer] {
        let _squatter = TcpListener::bind(("127.0.0.1", port)).unwrap();
        expect_no_network(&site, &[], &[&format!("127.0.0.1:{port}"), "in use"]);
    }

    let servers = format!("127.0.0.1:{},127.0.0.1:{http}", http - 1);
    assert_eq!(site.run(&["cluster", "init", "net", "--server", &servers]).code, 0);
    for port in [http, peer] {
        let _squatter = TcpListener::bind(("127.0.0.1", port)).unwrap();
        site.run(&["cluster", "up", "net"]).expect_complaint(&[&format!("127.0.0.1:{port}"), "in use"]);
        site.run(&["serve", "net/server-1"]).expect_complaint(&[&format!("127.0.0.1:{port}"), "in use"]);
    }
}

#[test]
fn bad_settings_and_files_are_named() {
    let site = Site::new();
    assert_eq!(site.run(&["cluster", "init", "net", "--server", &format!("127.0.0.1:{}", site.ports.first())]).code, 0);
    site.write("net/server-0/settings.toml", format!("colour = 1\n{}", site.read("net/server-0/settings.toml")));
    site.run(&["serve", "net/server-0"]).expect_complaint(&["settings.toml", "colour"]);
    site.run(&["serve", "nowhere"]).expect_complaint(&["nowhere"]);

    site.write("junk", "junk");
    let mut network = site.network();
    network.founding.time.0 += 1;
    site.write("edited.json", serde_json::to_string(&network).unwrap());
    let cases: [([&str; 2], &[&str]); 7] = [
        (["--network", "absent.json"], &["cannot read absent.json"]),
        (["--network", "junk"], &["junk is not a network file"]),
        (["--network", "edited.json"], &["network file is damaged"]),
        (["--key", "junk"], &["junk is not a key file", "64 hex digits"]),
        (["--home", "junk"], &["junk", "another home"]),
        (["--server", "localhost:1"], &["localhost:1", "http://HOST:PORT"]),
        (["--timeout", "nan"], &["--timeout", "seconds"]),
    ];
    for (option, words) in cases {
        site.sql_with(&option, "SELECT id FROM funds").expect_complaint(words);
    }
}

#[test]
fn bad_sql_is_underlined_and_does_not_end_the_run() {
    let site = Site::openhand(1);
    let sql = "SELECT id,\n\t'米', nome FROM funds;";
    site.sql_with(&["--format", "table"], sql)
        .expect_complaint(&["line 2", "\n   '米', nome FROM funds;\n         ^^^^\n"]);

    let run =
        site.pipe(&[], "SELEC 1; UPDATE funds SET budget = 'much'; SELECT id FROM funds WHERE id = 7; SELECT 'open");
    assert_eq!(run.statuses(), ["invalid", "invalid", "verified", "invalid"]);
    assert_eq!(run.code, 1);
    let unsigned = ["sql", "--network", "net/network.json", "--home", "home", "-c", "DELETE FROM funds"];
    site.run(&unsigned).expect_complaint(&["--key"]);
}

#[tokio::test]
async fn bad_requests_and_signatures_change_nothing() {
    let site = Site::openhand(4);
    for path in ["/v1/query", "/v1/submit"] {
        for body in [&b""[..], b"SELECT 1", &[1; 300], &[[1].as_slice(), &[0xff; 300]].concat()] {
            assert_eq!(site.post(path, body), "HTTP/1.1 400 Bad Request");
        }
    }

    let light_client = site.light_client();
    let mut bytes = light_client.sign(&site.key(), raise_budget(&site)).await.unwrap().bytes().to_vec();
    *bytes.iter_mut().nth_back(40).unwrap() ^= 1;
    let outcome = light_client.submit(&SignedTransaction::decode(site.network().id, &bytes).unwrap()).await;
    let Outcome::Unknown(Error::Refused(failures)) = outcome else { panic!("{outcome:?}") };
    assert!(failures.0.iter().all(|failure| matches!(failure.fault, Fault::Refused { status: 400, .. })));

    site.write("stranger.key", "07".repeat(32));
    site.sql_with(&["--key", "stranger.key"], "UPDATE funds SET budget = 1 WHERE id = 7").expect("unknown");
    site.sql(&payment(1, 1, 7, 10)).expect("committed");
    assert_eq!(site.rows("SELECT budget FROM funds WHERE id = 7"), json!([[0]]));
}

#[test]
fn a_founding_says_what_its_schema_lets_one_member_do_to_the_others() {
    let site = Site::new();
    let plain = site.run(&["cluster", "init", "plain", "--server", "a"]);
    for words in
        ["INSERT into funds", "CHECK (id % 100 = charity)", "entries.memo", "entries_by_party", "safeguards.sql"]
    {
        assert!(plain.code == 0 && plain.stderr.contains(words), "{}", plain.stderr);
    }
    site.write("safe.sql", [troth_lab::openhand::SCHEMA, troth_lab::openhand::SAFEGUARDS].concat());
    let safe = site.run(&["cluster", "init", "safe", "--server", "a", "--schema", "safe.sql"]);
    assert!(safe.code == 0 && !safe.stderr.contains("Warning: Any member"), "{}", safe.stderr);
}

#[test]
fn the_default_schema_has_the_safeguards_and_closed_books() {
    let mut site = Site::new();
    let server = format!("127.0.0.1:{}", site.ports.first());
    let founded =
        crate::harness::Output::of(&mut site.troth_as_typed(&["cluster", "init", "net", "--server", &server]));
    assert!(founded.code == 0 && !founded.stderr.contains("Warning: Any member"), "{}", founded.stderr);
    site.serve(0);
    site.sql("INSERT INTO funds (id, charity) VALUES (1, 1), (101, 1)").expect("committed");
    site.sql("UPDATE funds SET budget = 500 WHERE id = 1").expect("committed");
    site.sql("INSERT INTO funds VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET budget = 600").expect("committed");
    site.sql("INSERT INTO entries VALUES (101, 1, 1, 'payment', 9900000, now())").expect("committed");
    site.sql("INSERT INTO payees VALUES (1, 900, 'Acacia Freight')").expect("committed");
    site.sql("INSERT INTO categories VALUES (1, 4, 'Transport')").expect("committed");
    for (sql, rule) in [
        ("DELETE FROM entries WHERE id = 101", "entries_no_delete"),
        ("UPDATE entries SET amount = 99000", "entries_no_update"),
        ("UPDATE funds SET id = 102 - id", "funds_id_no_update"),
        ("INSERT INTO funds VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET name = 'Gala'", "funds_name_no_update"),
        ("INSERT INTO entries VALUES (201, 1, 1, 'payment', 5, '2020-03-14')", "period_is_open"),
        ("INSERT INTO entries VALUES (202, 1, 1, 'payment', 5, now())", "own_entry_id"),
        ("UPDATE payees SET name = 'Clinic'", "payees_no_update"),
        ("DELETE FROM payees", "payees_no_delete"),
        ("UPDATE categories SET name = 'Food'", "categories_no_update"),
        ("INSERT INTO payees VALUES (2, 900, 'Casino')", "only its own rows"),
        ("INSERT INTO charities VALUES (2, 'Swindlers')", "only its own rows"),
    ] {
        assert!(site.sql(sql).expect("rejected")["reason"].to_string().contains(rule), "{sql}");
    }
}
