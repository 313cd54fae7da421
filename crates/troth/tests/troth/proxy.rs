//! `troth proxy`, with the real psql and psycopg. `./check` installs both.

mod against_postgres;
mod batches;
mod by_hand;
mod copy;
mod dump;
mod interpreter;
mod json;
mod known_issues;
mod locales;
mod migrations;
mod now;
mod old_catalogues;
mod orms;
mod replica;
mod restarts;
mod savepoints;
mod schema_diff;
mod scripts;
mod settings;
mod transactions;
mod upserts;

use crate::{harness::Site, relay::Response};
use serde_json::Value;
use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    sync::{
        LazyLock,
        atomic::{AtomicUsize, Ordering},
        mpsc,
    },
    thread,
    time::Duration,
};
use troth_model::{Network, Request, Versions, time};

const AUDIT: &str = "SELECT id, at, amount, memo FROM entries WHERE fund = 7 AND kind = 'payment' AND amount > 100000 \
                     AND at >= '2026-03-01' AND at < '2026-04-01' ORDER BY id";
const ENTRIES: usize = 30_000;
const KEY: [&str; 2] = ["--key", "net/keys/charity-1.key"];

const ODD_TABLES: &str = r#"
    CREATE TYPE mood AS ENUM ('low', 'so so');
    CREATE TABLE "Odd things" (
        id BIGINT PRIMARY KEY, "Name" VARCHAR(20) UNIQUE, done BOOLEAN, at TIMESTAMPTZ, photo BYTEA, mood mood, n BIGINT
    );
    CREATE TABLE pg_am (id BIGINT PRIMARY KEY);"#;

/// Four servers. `net/liars.json` leads to liars in front of the first two.
fn site() -> Site {
    let mut site = Site::new();
    let entry = |n: usize| {
        let (kind, amount, at) = (["payment", "donation"][n / 2 % 2], n * 7919 % 101_000, 1_767_225_600 + n * 500);
        format!("{n},{},{},{kind},{amount},{at},memo {n}\n", 1 + n % 2, 7 + n % 2)
    };
    site.write(
        "entries.csv",
        format!("id,charity,fund,kind,amount,at,memo\n{}", String::from_iter((0..ENTRIES).map(entry))),
    );
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n8,2,Schools\n");
    site.write("schema.sql", [include_str!("../../../../examples/openhand/schema.sql"), ODD_TABLES].concat());
    let options = "--servers 4 --schema schema.sql --load funds=funds.csv --load entries=entries.csv \
                   --liar 0=omitting --liar 1=altering";
    site.up(&Vec::from_iter(options.split_whitespace()));
    site
}

struct Proxy {
    process: Child,
    port: u16,
}

/// What a client printed, and whether it ended well.
struct Said {
    is_ok: bool,
    out: String,
    err: String,
}

impl Proxy {
    /// Each has a new home, and so knows nothing of who has lied.
    fn start(site: &Site, options: &[&str]) -> Self {
        static HOMES: AtomicUsize = AtomicUsize::new(0);
        let home = format!("proxy-{}", HOMES.fetch_add(1, Ordering::Relaxed));
        let mut command =
            site.troth(&["proxy", "--network", "net/network.json", "--home", &home, "--listen", "127.0.0.1:0"]);
        let mut process = command.args(options).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let ready = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let port =
            ready.strip_prefix("ready: psql postgresql://127.0.0.1:").and_then(|rest| rest.strip_suffix("/troth"));
        Self { process, port: port.unwrap().parse().unwrap() }
    }

    /// Returns all that it said on stderr.
    fn stop(mut self) -> String {
        self.process.kill().unwrap();
        io::read_to_string(self.process.stderr.take().unwrap()).unwrap()
    }

    fn url(&self) -> String {
        format!("postgresql://anyone@127.0.0.1:{}/anything", self.port)
    }

    fn psql(&self, sql: &str) -> Said {
        said(Command::new("psql").args(["-XAt", "--set=VERBOSITY=verbose", &self.url(), "-c", sql]))
    }

    /// Runs one function of `with_psycopg.py`.
    fn psycopg(&self, story: &str) -> Said {
        said(&mut self.story(story))
    }

    fn story(&self, story: &str) -> Command {
        let mut command = python();
        command.args(["-c", include_str!("proxy/with_psycopg.py"), &self.url(), story]);
        command
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        let _ = (self.process.kill(), self.process.wait());
    }
}

/// One that has psycopg.
fn python() -> Command {
    let has_psycopg = |python: &&str| {
        Command::new(python).args(["-c", "import psycopg"]).output().is_ok_and(|output| output.status.success())
    };
    let python = ["/usr/bin/python3", "python3"].into_iter().find(has_psycopg).expect("psycopg 3 is installed");
    Command::new(python)
}

fn said(command: &mut Command) -> Said {
    let output = command.env("LC_ALL", "C").output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let text = |bytes| String::from_utf8(bytes).unwrap();
    Said { is_ok: output.status.success(), out: text(output.stdout), err: text(output.stderr) }
}

impl Said {
    #[track_caller]
    fn ok(&self) -> &str {
        assert!(self.is_ok, "{}{}", self.out, self.err);
        &self.out
    }

    /// It printed no row, and said all of these.
    #[track_caller]
    fn fails_with(&self, words: &[&str]) {
        assert!(!self.is_ok && self.out.is_empty(), "{:.500}", self.out);
        assert!(words.iter().all(|word| self.err.contains(word)), "wanted {words:?} in {}", self.err);
    }
}

/// What `troth sql` gets for the audit, as `psql -At` would print it.
fn audit(site: &Site) -> String {
    let line = |row: &Value| {
        let at = time::format(row[1].as_i64().unwrap()).replace('T', " ").replace('Z', "+00");
        format!("{}|{at}|{}|{}\n", row[0], row[2], row[3].as_str().unwrap())
    };
    let lines: Vec<_> = site.rows(AUDIT).as_array().unwrap().iter().map(line).collect();
    assert!(lines.len() > 5);
    lines.concat()
}

#[test]
fn psql_and_psycopg_get_the_rows_that_are_proven_and_no_others() {
    let site = site();
    let (truth, honest) = (audit(&site), site.network().servers[2].url.clone());
    let liars: Network = serde_json::from_str(&site.read("net/liars.json")).unwrap();
    let clients: [fn(&Proxy) -> Said; 2] = [|proxy| proxy.psql(AUDIT), |proxy| proxy.psycopg("audit")];
    for ask in clients {
        assert_eq!(ask(&Proxy::start(&site, &[])).ok(), truth);
        for liar in &liars.servers[..2] {
            // A phone draws the server that it asks first, so it may take a few to meet the liar.
            let is_caught = (0..40).any(|_| {
                let said = ask(&Proxy::start(&site, &["--server", &liar.url, "--server", &honest]));
                assert_eq!(said.ok(), truth);
                said.err.contains("Caught: server 0 lied")
            });
            assert!(is_caught);
        }
        let only_liars = ["--server", &liars.servers[0].url, "--server", &liars.servers[1].url];
        ask(&Proxy::start(&site, &only_liars)).fails_with(&["XX001", "no server gave an acceptable reply", "lied"]);
    }
}

#[test]
fn the_warrant_of_an_answer_about_the_past_says_that_its_age_rests_on_the_devices_clock() {
    let site = site();
    // The second answer has many pages, of which only the first can carry a nonce.
    for (options, moment, has_caveat) in
        [(&[][..], "", false), (&["--cached"], "", false), (&[], "FOR SYSTEM_TIME AS OF HEIGHT 0", true)]
    {
        let sql = &format!("SELECT * FROM entries {moment}; SHOW troth.warrant");
        let proxy = Proxy::start(&site, options);
        assert_eq!(proxy.psql("SELECT count(*) FROM funds").ok(), "2\n");
        let said = proxy.psql(sql);
        let warrant = said.ok().lines().last().unwrap();
        assert!(warrant.ends_with(" pages"), "{warrant}");
        assert_eq!(warrant.contains(" old by this device's clock"), has_caveat, "{warrant}");
    }
}

#[test]
fn servers_of_another_version_are_not_reported_as_corrupt() {
    let site = Site::openhand(1);
    let said = Proxy::start(&site, &["--server", &crate::versions::newer_server()]).psql("SELECT id FROM funds");
    said.fails_with(&["58000", "may need an update"]);
    assert!(!said.err.contains("lied"), "{}", said.err);
}

#[test]
fn an_answer_that_fails_after_its_first_page_shows_no_row() {
    let site = site();
    let all = "SELECT * FROM entries; SHOW troth.warrant";
    let whole = Proxy::start(&site, &[]).psql(all);
    let (rows, warrant) = whole.ok().trim_end().rsplit_once('\n').unwrap();
    assert_eq!(rows.lines().count(), ENTRIES);
    assert!(
        warrant.starts_with("30,000 rows · complete · ")
            && warrant.contains(" · height ")
            && warrant.ends_with(" pages"),
        "{warrant}"
    );

    // `stream` hands over each row as it comes, and psql would hide them behind the error.
    let bytes = site.sql("SELECT * FROM entries").expect("verified")["wire_bytes"].as_u64().unwrap();
    let url = dies_after(bytes - 1000, site.ports.first());
    let proxy = Proxy::start(&site, &["--server", &url, "--timeout", "5"]);
    proxy.psycopg("stream").fails_with(&["58000", "no acceptable reply came in time"]);
}

/// The URL of a server that is the one at `port` until it has sent this many bytes.
fn dies_after(bytes: u64, port: u16) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || relay(&listener, bytes, port));
    url
}

fn relay(listener: &TcpListener, mut bytes: u64, port: u16) {
    while bytes > 0 {
        let (client, server) = (listener.accept().unwrap().0, TcpStream::connect(("127.0.0.1", port)).unwrap());
        let (mut from, mut to) = (client.try_clone().unwrap(), server.try_clone().unwrap());
        thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
        let mut rest = server.take(bytes);
        let _ = (io::copy(&mut rest, &mut &client), client.shutdown(Shutdown::Both));
        bytes = rest.limit();
    }
}

#[test]
fn an_answer_that_starts_over_shows_each_row_once() {
    let site = site();
    let all = "SELECT * FROM entries ORDER BY id";
    let bytes = site.sql(all).expect("verified")["wire_bytes"].as_u64().unwrap();
    let url = falters_after(bytes - 1000, site.ports.first());
    let again = Proxy::start(&site, &["--server", &url]).psql(all);
    assert_eq!(again.ok().lines().count(), ENTRIES);
    assert!(again.ok() == Proxy::start(&site, &[]).psql(all).ok());
}

/// The URL of a server that breaks off after this many bytes, refuses the next request for good, and then serves well.
/// That leaves a phone nothing to do but begin its answer again.
fn falters_after(bytes: u64, port: u16) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        relay(&listener, bytes, port);
        let mut client = listener.accept().unwrap().0;
        client.read_exact(&mut [0]).unwrap();
        client.write_all(b"HTTP/1.1 400 Bad Request\r\nconnection: close\r\ncontent-length: 0\r\n\r\n").unwrap();
        let _ = client.read_to_end(&mut Vec::new());
        relay(&listener, u64::MAX, port);
    });
    url
}

#[test]
fn psql_is_told_when_a_member_will_have_room_again() {
    let mut site = Site::new();
    site.up(&["--servers", "1", "--quota", "1", "--quota-per-day", "1"]);
    let proxy = Proxy::start(&site, &KEY);
    proxy.psql(&format!("INSERT INTO funds VALUES (7, 1, '{}', 0)", "n".repeat(60_000))).ok();
    proxy.psql(&"UPDATE funds SET budget = budget + 1 WHERE id = 7;".repeat(10)).ok();
    proxy.psql("INSERT INTO funds (id, charity) VALUES (8, 1)").fails_with(&["53100", "there will be room again at"]);
}

#[test]
fn psql_lists_and_describes_tables() {
    let site = site();
    let proxy = Proxy::start(&site, &[]);
    let shows = |command: &str, lines: &[&str]| {
        let said = said(Command::new("psql").args(["-XA", &proxy.url(), "-c", command]));
        assert!(lines.iter().all(|line| said.ok().contains(line)), "wanted {lines:?} in {}", said.out);
    };
    shows(r"\dt", &["public|Odd things|table", "public|entries|table", "public|funds|table", "(4 rows)"]);
    shows(r"\dt+ troth_*", &["pg_catalog|troth_receipts|table", "(16 rows)"]);
    proxy.psql("SELECT count(*) FROM pg_catalog.troth_receipts").ok();
    shows(
        r"\d entries",
        &[
            "kind|entry_kind||not null|",
            "at|timestamp(0) with time zone||not null|",
            "party|bigint||not null|0",
            r#""entries_pkey" PRIMARY KEY, btree (id)"#,
            "btree (fund, kind, month(at), interleave(magnitude(amount), at))",
            "FOREIGN KEY (fund, charity) REFERENCES funds(id, charity)",
        ],
    );
    shows(r"\d+ public.funds", &["CHECK (budget >= 0)", "CHECK (OWNED BY (charity))", r#"TABLE "entries" CONSTRAINT"#]);
    shows(r#"\d "Odd things""#, &["Name|character varying(20)|||", r#"UNIQUE CONSTRAINT, btree ("Name")"#]);
    shows(r"\di", &["public|entries_by_party|index|troth|entries"]);
    shows(r"\dT+ mood", &["low\nso so"]);
    shows(r"\l", &["anything|troth|UTF8"]);
    shows(r"\dn", &["public|troth\n(1 row)"]);

    let columns = "SELECT column_name, data_type, is_nullable FROM information_schema.columns \
                   WHERE table_schema = current_schema() AND table_name = 'funds' ORDER BY ordinal_position LIMIT 3";
    assert_eq!(proxy.psql(columns).ok(), "id|bigint|NO\ncharity|bigint|NO\nname|text|NO\n");
    assert_eq!(
        proxy.psql("SELECT tablename FROM pg_tables WHERE tablename LIKE '%s' AND tablename < 'g' ORDER BY 1").ok(),
        "Odd things\nentries\nfunds\n"
    );

    // Nothing that the proxy answers itself stands in for the ledger, nor takes the warrant of what came before.
    assert_eq!(proxy.psql("SELECT count(*) FROM pg_am").ok(), "0\n");
    for sql in [
        "SELECT (SELECT count(*) FROM entries), version()",
        "WITH e AS (SELECT * FROM entries) SELECT * FROM e, pg_class",
        "SELECT 1 FROM pg_class, funds",
        "SELECT * FROM pg_am UNION SELECT 1 FROM pg_class",
    ] {
        proxy.psql(sql).fails_with(&["ERROR"]);
    }
    assert!(
        proxy
            .psql("SELECT name FROM funds WHERE id = 7; SELECT 1; SHOW troth.warrant")
            .ok()
            .starts_with("Wells\n1\nnone")
    );
    proxy.psql("SELECT count(*) FROM generate_series(1, 100000000000)").fails_with(&["54000"]);
    let (long, nested) = ("a".repeat(50_000), "ARRAY[".repeat(24) + "'\"'" + &"]".repeat(24));
    for costly in
        [format!("length({nested}::text)"), format!("'{long}' LIKE '%{long}'"), format!("trim('{long}' FROM '{long}')")]
    {
        proxy.psql(&format!("SELECT {costly}")).fails_with(&["54000"]);
    }
    proxy.psql(r"SELECT quote_ident('a') ~ '\w{300}'").fails_with(&["2201B"]);
    proxy.psql(&format!("SELECT {}", ["1"; 4000].join("+"))).ok();

    proxy.psql("DELETE FROM funds").fails_with(&["25006", "--key"]);
}

#[test]
fn psycopg_prepares_writes_and_transacts() {
    let site = site();
    let proxy = Proxy::start(&site, &KEY);
    for story in ["types", "counts", "errors", "isolation", "session", "undone", "exact", "lists"] {
        proxy.psycopg(story).ok();
    }
    assert_eq!(site.rows("SELECT name FROM funds WHERE id = 7"), serde_json::json!([["second"]]));

    // psql would show only "paid".
    site.write("zero.sql", "UPDATE funds SET name = 'paid\0 nothing' WHERE id = 7;");
    site.run(&Site::sql_args(&["-f", "zero.sql"])).expect("invalid");
    assert_eq!(site.rows("SELECT name FROM funds WHERE id = 7"), serde_json::json!([["second"]]));
}

/// Runs one story on a network and a proxy of its own.
fn story_alone(story: &str) {
    let site = Site::openhand(4);
    let proxy = Proxy::start(&site, &KEY);
    proxy.psycopg(story).ok();
    assert!(!proxy.stop().contains("panicked"));
}

/// The same, with these tables.
fn story_on(schema: &str, story: &str) {
    let site = site_on(schema);
    Proxy::start(&site, &KEY).psycopg(story).ok();
}

fn site_on(schema: &str) -> Site {
    let mut site = Site::new();
    site.write("schema.sql", schema);
    site.up(&["--servers", "4", "--schema", "schema.sql"]);
    site
}

const LABELLED: &str = "CREATE TYPE kind AS ENUM ('zeta', 'alpha');
    CREATE TABLE x (id BIGINT PRIMARY KEY, n BIGINT, k kind, at TIMESTAMPTZ, txt TEXT);";

#[test]
fn a_comment_after_an_operator_takes_no_count_away() {
    story_on(LABELLED, "comments_after_operators");
}

#[test]
fn a_parameter_keeps_its_time_zone_and_the_order_of_its_labels() {
    story_on(LABELLED, "types_of_parameters");
}

#[test]
fn an_enumeration_is_not_taken_for_a_type_whose_name_differs_only_in_case() {
    let schema = r#"CREATE TYPE "Text" AS ENUM ('z', 'a'); CREATE TABLE x (id BIGINT PRIMARY KEY, k "Text");"#;
    let site = site_on(schema);
    let said = Proxy::start(&site, &[]).psql(r#"PREPARE p ("Text", "Text") AS SELECT $1 < $2; EXECUTE p ('z', 'a')"#);
    assert_eq!(said.ok().lines().last(), Some("t"));
}

#[test]
fn a_function_that_gives_records_is_not_refused_if_no_row_reaches_it() {
    let site = Site::openhand(4);
    Proxy::start(&site, &[]).psql(r"\det+").ok();
}

#[test]
fn a_write_that_the_home_fails_to_keep_has_an_unknown_outcome() {
    let site = Site::openhand(4);
    let proxy = Proxy::start(&site, &KEY);
    let homes = std::fs::read_dir(site.path(".")).unwrap().flatten();
    for outbox in homes.flat_map(|home| std::fs::read_dir(home.path())).flatten().flatten().map(|entry| entry.path()) {
        if outbox.extension().is_some_and(|extension| extension == "outbox") {
            std::fs::remove_dir(outbox).unwrap();
        }
    }
    proxy.psql("INSERT INTO funds (id, charity) VALUES (9, 1)").fails_with(&["08007", "troth outcome"]);
}

#[test]
fn an_item_of_a_list_keeps_its_spaces() {
    story_alone("spaces");
}

#[test]
fn a_null_in_a_condition_does_not_take_the_count_away() {
    story_alone("counts_with_null");
}

#[test]
fn a_write_whose_rows_cannot_be_counted_is_refused() {
    let mut site = Site::new();
    site.write("schema.sql", "CREATE TABLE pairs (a INT, s TEXT, n INT, PRIMARY KEY (a, s))");
    site.up(&["--servers", "4", "--schema", "schema.sql"]);
    Proxy::start(&site, &KEY).psycopg("uncountable").ok();
}

const NOTES: &str = "
    CREATE TABLE notes (id BIGSERIAL PRIMARY KEY, words TEXT, shelf INT, n INT, at TIMESTAMPTZ, UNIQUE (shelf, words));
    CREATE VIEW shelves AS SELECT shelf, avg(n) AS mean FROM notes GROUP BY shelf;";

#[test]
fn writes_return_rows_and_racing_upserts_lose_nothing() {
    story_on(NOTES, "upserts");
}

#[test]
fn the_catalogues_show_what_data_tools_ask() {
    let site = site_on(NOTES);
    let proxy = Proxy::start(&site, &[]);
    let cases = [
        (
            "SELECT key, option, n FROM pg_index i, unnest(i.indkey, i.indoption) WITH ORDINALITY k(key, option, n) \
             WHERE indrelid = 'notes'::regclass AND NOT indisprimary ORDER BY n",
            "3|0|1\n2|0|2\n",
        ),
        (
            "SELECT typreceive, typsend FROM pg_type WHERE typreceive != 0 AND typname IN ('int8', 'date') ORDER BY oid",
            "int8recv|int8send\ndate_recv|date_send\n",
        ),
        (
            "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'notes'::regclass",
            "nextval('notes_id_seq'::regclass)\n",
        ),
        (
            "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid \
             WHERE relkind = 'v' ORDER BY attnum",
            "shelf|integer\nmean|numeric\n",
        ),
        ("SELECT table_name FROM information_schema.tables WHERE table_type = 'VIEW'", "shelves\n"),
    ];
    for (sql, rows) in cases {
        assert_eq!(proxy.psql(sql).ok(), rows, "{sql}");
    }
    assert!(proxy.psql(r"\d+ shelves").ok().contains("mean|numeric"));
    assert!(proxy.psql("SELECT pg_get_viewdef('shelves')").ok().contains("GROUP BY shelf"));
}

/// These are the guards that the proxy would send.
#[test]
fn the_counts_of_single_rows_do_not_use_up_the_limit_on_work() {
    let mut site = Site::new();
    site.write("schema.sql", "CREATE TABLE counters (id INT PRIMARY KEY, n INT)");
    site.up(&["--servers", "4", "--schema", "schema.sql"]);
    let rows = Vec::from_iter((0..2000).map(|id| format!("({id}, 0)"))).join(", ");
    let update = |id| {
        format!(
            "ASSERT (SELECT count(*) FROM counters WHERE id = {id}) = 1; UPDATE counters SET n = n + 1 WHERE id = {id};"
        )
    };
    let updates = String::from_iter((0..2000).map(update));
    site.write("updates.sql", format!("INSERT INTO counters VALUES {rows}; BEGIN; {updates} COMMIT;"));
    site.run(&Site::sql_args(&["-f", "updates.sql"]));
    assert_eq!(site.rows("SELECT sum(n) FROM counters"), serde_json::json!([[2000]]));
}

#[test]
fn a_write_that_has_committed_never_ends_without_its_count() {
    let site = Site::openhand(4);
    let (arrived, arrivals) = mpsc::channel();
    let (release, released) = mpsc::channel();
    let url = before_count(site.ports.first(), move || arrived.send(()).is_ok() && released.recv().is_ok());
    let proxy = Proxy::start(&site, &[&KEY[..], &["--server", &url]].concat());
    let mut story = proxy.story("cancelled_count").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    arrivals.recv_timeout(Duration::from_secs(120)).unwrap();
    story.stdin.take().unwrap().write_all(b"cancel\n").unwrap();
    BufReader::new(story.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    release.send(()).unwrap();
    assert!(story.wait().unwrap().success());

    let url = before_count(site.ports.first(), || false);
    let proxy = Proxy::start(&site, &[&KEY[..], &["--server", &url]].concat());
    proxy.psql("UPDATE funds SET budget = 2 WHERE id = 7").fails_with(&["08007", "committed", "do not redo"]);
    assert_eq!(site.rows("SELECT budget FROM funds WHERE id = 7"), serde_json::json!([[2]]));
}

/// The URL of the server at `port`. The first query on history waits for `decide`, which says whether any is answered.
fn before_count(port: u16, decide: impl FnOnce() -> bool + Send + 'static) -> String {
    let is_answered = LazyLock::new(decide);
    crate::relay::relay(move |exchange| {
        let request = Request::decode(&exchange.body).ok().filter(|_| exchange.target == "/v1/query");
        if request.is_some_and(|request| request.query.scans.iter().any(|scan| scan.versions == Versions::All))
            && !*is_answered
        {
            return Some(Response { head: "HTTP/1.1 400 Bad Request".into(), body: Vec::new() });
        }
        exchange.pass_to(&format!("http://127.0.0.1:{port}"))
    })
}

#[test]
fn the_arguments_of_execute_are_right_or_refused() {
    story_alone("arguments");
}

#[test]
fn every_type_passes_as_text_and_in_binary() {
    let columns = "id UUID PRIMARY KEY, amount NUMERIC(14, 2), due DATE, code CHAR(3), at TIMESTAMPTZ, ms TIMESTAMP(3)";
    story_on(&format!("CREATE TABLE typed ({columns})"), "column_types");
}

#[test]
fn tools_can_read_comments_and_views() {
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE VIEW v AS SELECT count(*) FROM t;
        COMMENT ON TABLE t IS 'Gifts'; COMMENT ON COLUMN t.n IS 'Pence'";
    story_on(schema, "comments");
}

#[test]
fn a_time_zone_that_a_client_connects_with_is_not_ignored() {
    story_on("CREATE TABLE times (id INT PRIMARY KEY, at TIMESTAMPTZ, plain TIMESTAMP)", "time_zone");
}

#[test]
fn a_transaction_updates_two_thousand_rows_one_by_one() {
    story_on("CREATE TABLE counters (id INT PRIMARY KEY, n INT)", "many_updates");
}

#[test]
fn a_write_is_read_back_after_the_writes_that_it_depends_on() {
    story_on("CREATE TABLE counters (id INT PRIMARY KEY, n INT)", "unseen_writes");
}

#[test]
fn all_clients_together_keep_bounded_memory() {
    story_alone("crowd");
}

#[test]
fn a_message_with_a_syntax_error_is_not_run_in_part() {
    story_alone("late_syntax_error");
}

#[test]
fn the_proxy_s_own_parsers_let_no_known_syntax_error_through() {
    story_alone("lax_syntax");
}

#[test]
fn a_driver_can_ask_about_array_types() {
    story_alone("array_types");
}

#[test]
fn a_catalogue_query_with_a_wrong_type_is_refused_though_no_row_reaches_it() {
    let site = Site::openhand(4);
    let said = Proxy::start(&site, &[]).psql("SELECT pg_get_triggerdef(true) FROM pg_trigger");
    assert!(!said.is_ok, "it answered what PostgreSQL rejects");
}

#[test]
fn what_postgresql_takes_for_a_cast_is_not_refused_as_a_wrong_call() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &[]);
    assert!(proxy.psql("SELECT text(oid), int4(tgname) FROM pg_trigger").is_ok);
    let said = proxy.psql("SELECT typinput = 'pg_catalog.array_in'::regproc FROM pg_type WHERE typname = '_int4'");
    assert_eq!(said.out.trim(), "t", "{}", said.err);
}

#[test]
fn a_regclass_can_be_joined_to_an_array_of_integers() {
    let site = Site::openhand(1);
    Proxy::start(&site, &[]).psql("SELECT tgrelid::regclass || ARRAY[1] FROM pg_trigger").ok();
}

#[test]
fn at_time_zone_is_not_refused_if_no_row_reaches_it() {
    let site = Site::openhand(1);
    let said = Proxy::start(&site, &[]).psql("SELECT created AT TIME ZONE 'UTC' FROM information_schema.routines");
    assert!(said.is_ok, "{}", said.err);
}

#[test]
fn a_catalogue_query_that_misuses_a_foreign_type_is_refused_though_no_row_reaches_it() {
    let site = Site::openhand(4);
    let said = Proxy::start(&site, &[]).psql("SELECT to_json(tgname) + 1 FROM pg_trigger");
    assert!(!said.is_ok, "it answered what PostgreSQL rejects");
}

#[test]
fn a_catalogue_query_with_an_unknown_function_is_refused_though_no_row_reaches_it() {
    let site = Site::openhand(4);
    let said = Proxy::start(&site, &[]).psql("SELECT nothing(oid) FROM pg_class WHERE false");
    assert!(!said.is_ok, "it answered what PostgreSQL rejects");
}

#[cfg(target_os = "linux")]
fn peak_kibibytes(proxy: &Proxy) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", proxy.process.id())).unwrap();
    status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap()
}

/// Such a statement waits for no turn, so 200 clients can each take that much at once.
#[test]
#[cfg(target_os = "linux")]
fn a_short_statement_takes_little_memory() {
    let site = Site::openhand(4);
    let proxy = Proxy::start(&site, &[]);
    proxy.psql("SELECT id FROM funds").ok();
    let before = peak_kibibytes(&proxy);
    let nested = (0..22).fold("id > 0".to_owned(), |inner, _| format!("({inner}) BETWEEN false AND true"));
    proxy.psql(&format!("SELECT id FROM funds WHERE {nested}")).fails_with(&["54001"]);
    assert!(peak_kibibytes(&proxy) - before < 16 << 10, "a short statement took over 16 MiB");
}

/// Each of these makes many copies of something that it writes once, or that the schema holds.
#[test]
#[cfg(target_os = "linux")]
fn a_short_statement_that_repeats_its_parts_takes_little_memory() {
    let labels = Vec::from_iter((0..1000).map(|n| format!("'c{n}'"))).join(",");
    let site =
        site_on(&format!("CREATE TYPE code AS ENUM ({labels}); CREATE TABLE w (id BIGINT PRIMARY KEY, c code);"));
    let nested = |inner: &str| (0..11).fold(inner.to_owned(), |inner, _| format!("({inner}) BETWEEN false AND true"));
    let many = |item: &str, between: &str, count: usize| vec![item; count].join(between);
    let ids = Vec::from_iter((0..1500).map(|id| id.to_string())).join(",");
    let too_large = [
        format!("SELECT {} FROM w ORDER BY {}", nested("id > 0"), many("1", ",", 100)),
        format!("SELECT {} AS a FROM w GROUP BY {}", nested("id > 0"), many("a", ",", 100)),
        format!("SELECT id FROM w WHERE {}", nested("c LIKE '%'")),
        format!("SELECT id FROM w WHERE c IN ({})", many("NULL", ",", 3000)),
        format!("ASSERT (SELECT {} FROM w WHERE id IN ({ids}))", many("count(*)>0", " AND ", 600)),
    ]
    .into_iter()
    .filter_map(|sql| {
        let proxy = Proxy::start(&site, &[]);
        proxy.psql("SELECT id FROM w").ok();
        let before = peak_kibibytes(&proxy);
        proxy.psql(&sql);
        let taken = peak_kibibytes(&proxy) - before;
        (taken >= 16 << 10).then(|| format!("{taken} KiB: {sql:.60}"))
    });
    assert_eq!(Vec::from_iter(too_large), [""; 0]);
}

#[test]
fn no_statement_can_abort_the_proxy() {
    story_alone("deep_type");
}

#[test]
fn copies_of_a_table_count_as_steps() {
    story_alone("many_aliases");
}

#[test]
fn nothing_else_takes_memory_without_being_counted() {
    story_alone("hoarding");
}

#[test]
fn a_list_without_a_value_is_an_error() {
    story_alone("missing_list");
}

#[test]
fn a_statement_that_is_too_long_is_not_answered_by_its_beginning() {
    story_alone("too_long");
}

#[test]
fn what_a_failed_query_read_still_counts() {
    story_alone("failed_read");
}

#[test]
fn read_only_cannot_be_lifted_after_a_query() {
    story_alone("read_only");
}

#[test]
fn a_rollback_undoes_a_set() {
    story_alone("undone_settings");
}

#[test]
fn without_a_quorum_a_write_is_unknown_and_a_query_can_be_cancelled() {
    let site = site();
    let proxy = Proxy::start(&site, &[&KEY[..], &["--timeout", "4", "--max-age", "600"]].concat());
    proxy.psql(AUDIT).ok();
    site.kill([2, 3]);
    proxy.psql("UPDATE funds SET budget = 1 WHERE id = 7").fails_with(&["08007", "is unknown", "troth outcome "]);

    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", silent.local_addr().unwrap());
    Proxy::start(&site, &["--server", &url, "--timeout", "55"]).psycopg("cancel").ok();
}

#[test]
fn it_listens_only_on_loopback() {
    for address in ["0.0.0.0:5433", "[::]:5433", "192.0.2.1:5433"] {
        Site::new().run(&["proxy", "--network", "none", "--listen", address]).expect_complaint(&["only on loopback"]);
    }
}

#[test]
fn a_query_as_of_the_time_of_a_write_holds_that_write() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &KEY);
    proxy.psql("UPDATE funds SET budget = 5 WHERE id = 7").ok();
    let at = proxy.psql("SELECT at FROM troth_receipts").ok().trim().to_owned();
    assert_eq!(proxy.psql(&format!("SELECT budget FROM funds AS OF '{at}' WHERE id = 7")).ok(), "5\n");
}

#[test]
fn psql_proposes_and_enacts_and_is_told_the_id() {
    let site = Site::openhand(4);
    let proxy = Proxy::start(&site, &KEY);
    let proposed = proxy.psql("PROPOSE 'Two leave' AS $$ DROP MEMBER 38; DROP MEMBER 39; $$");
    assert_eq!(proposed.out.trim(), "PROPOSE", "{}", proposed.err);
    let id = &proposed.err.split_once("proposal ").unwrap().1[..64];
    let early = proxy.psql(&format!("ENACT '{id}'"));
    assert!(!early.is_ok && early.err.contains("42501") && early.err.contains("0 of the 27"), "{}", early.err);
    let approve = crate::governance::relay(&site, id, 27);
    let unforeseen = proxy.psql(&format!("BEGIN; {approve}; SELECT count(*) FROM troth_approvals; COMMIT;"));
    assert!(unforeseen.err.contains("only once they have committed"), "{}", unforeseen.err);
    assert!(proxy.psql(&format!("BEGIN; SELECT title FROM troth_proposals; {approve}; COMMIT;")).is_ok);
    assert_eq!(proxy.psql(&format!("ENACT '{id}'")).out.trim(), "ENACT");
    assert_eq!(proxy.psql("SELECT count(*) FROM troth_members").out.trim(), "38");
}

#[test]
fn a_running_proxy_follows_each_change_of_the_schema() {
    let site = Site::openhand(4);
    let proxy = Proxy::start(&site, &KEY);
    for (change, sql, expected) in [
        ("ALTER TABLE funds ADD a INT", "SELECT * FROM funds WHERE id = 7", "7|1|Wells|0|"),
        ("ALTER TABLE funds ADD b INT", "INSERT INTO funds VALUES (9, 1, 'x', 0, 1, 2)", "INSERT 0 1"),
        (
            "ALTER TYPE entry_kind ADD VALUE 'fee'",
            "PREPARE p AS SELECT count(*) FROM entries WHERE kind = $1; EXECUTE p('fee')",
            "PREPARE\n0",
        ),
        ("ALTER TYPE entry_kind ADD VALUE 'x'", "SELECT name::entry_kind FROM funds WHERE id = 9", "x"),
        ("ALTER TABLE funds ADD c INT", "SELECT b, c FROM funds WHERE id = 9", "2|"),
        ("CREATE TABLE one (id INT PRIMARY KEY)", "SELECT count(*) FROM one", "0"),
        ("CREATE TABLE two (id INT PRIMARY KEY)", "SELECT count(*) FROM pg_class WHERE relname = 'two'", "1"),
        ("CREATE TABLE three (id INT PRIMARY KEY)", "PROPOSE 't' AS $$ ALTER TABLE three ADD n INT $$", "PROPOSE"),
    ] {
        crate::governance::pass(&site, change);
        let said = proxy.psql(sql);
        assert_eq!(said.out.trim(), expected, "{sql}: {}", said.err);
    }
}
