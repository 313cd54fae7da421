//! `troth replicate`, into a real PostgreSQL.

use super::{
    KEY, Proxy,
    against_postgres::oracle::{Dice, Server},
    dump::{ODD, ask, make_english},
    site_on,
};
use crate::{
    governance::pass,
    harness::{Output, Site, until},
};
use std::{
    io::{BufRead, BufReader, Write},
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

fn replicate(site: &Site, postgres: &Server, options: &[&str]) -> Command {
    let url = postgres.url();
    let usual = ["replicate", "--network", "net/network.json", "--home", "home", "--to", &url];
    let mut command = site.troth(&[&usual[..], options].concat());
    command.env("PATH", std::env::var_os("PATH").unwrap());
    command
}

fn once(site: &Site, postgres: &Server) {
    let ran = Output::of(&mut replicate(site, postgres, &["--once"]));
    assert_eq!(ran.code, 0, "{}", ran.stderr);
}

/// It is killed when it is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn start(site: &Site, postgres: &Server) -> Running {
    let options = ["--interval", "0.01", "--timeout", "2"];
    Running(replicate(site, postgres, &options).stderr(Stdio::inherit()).spawn().unwrap())
}

/// Compares the tables with the ledger at the height that the replica names, and returns that height.
#[track_caller]
fn check(proxy: &Proxy, postgres: &Server, tables: &[&str]) -> u64 {
    let all =
        |as_of: &str| String::from_iter(tables.iter().map(|it| format!("SELECT * FROM {it} {as_of} ORDER BY 1, 2;")));
    let held =
        ask(postgres, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT height FROM troth.replica; {}", all("")));
    let (height, rows) = held.ok().split_once('\n').unwrap();
    assert_eq!(rows, proxy.psql(&all(&format!("FOR SYSTEM_TIME AS OF HEIGHT {height}"))).ok(), "at height {height}");
    height.parse().unwrap()
}

#[test]
fn a_replica_that_is_killed_at_random_under_writes_equals_the_ledger_at_its_height() {
    let site = site_on(
        "CREATE TABLE a (id INT PRIMARY KEY, n INT); CREATE TABLE b (k TEXT, id INT, s TEXT, PRIMARY KEY (k, id))",
    );
    let (proxy, postgres, has_ended) = (Proxy::start(&site, &KEY), Server::start(), AtomicBool::new(false));
    once(&site, &postgres);
    let heights = thread::scope(|scope| {
        scope.spawn(|| {
            for n in (1..300).take_while(|_| !has_ended.load(Ordering::Relaxed)) {
                let many = Vec::from_iter((0..100).map(|id| format!("('k\t{n}', {id}, '{}')", "x".repeat(id)))).join(", ");
                let earlier = rand::random_range(0..=n);
                let writes = format!(
                    "INSERT INTO a VALUES ({n}, 0); UPDATE a SET n = n + 1 WHERE id % 3 = {n} % 3; \
                     UPDATE a SET id = -id WHERE id = {earlier}; INSERT INTO b VALUES {many}; DELETE FROM b WHERE k = 'k\t{earlier}'"
                );
                proxy.psql(&writes).ok();
            }
        });
        let mut heights = Vec::new();
        while heights.len() < 10 {
            let running = start(&site, &postgres);
            thread::sleep(Duration::from_millis(rand::random_range(0..1500)));
            drop(running);
            heights.push(check(&proxy, &postgres, &["a", "b"]));
            heights.dedup();
        }
        has_ended.store(true, Ordering::Relaxed);
        heights
    });
    assert!(heights.is_sorted(), "{heights:?}");
    assert_eq!(ask(&postgres, "SELECT count(*) > 0 FROM a WHERE n > 0").ok(), "t\n");
}

#[test]
fn a_running_replica_follows_changes_of_the_schema_and_keeps_its_users_views() {
    let site = site_on(&format!("CREATE TYPE mood AS ENUM ('it''s'); CREATE TABLE {ODD} (id INT PRIMARY KEY, m mood)"));
    let (proxy, postgres) = (Proxy::start(&site, &KEY), Server::start());
    site.sql(&format!("INSERT INTO {ODD} VALUES (1, 'it''s')")).expect("committed");
    once(&site, &postgres);
    ask(&postgres, &format!("CREATE VIEW mine AS SELECT id FROM {ODD}")).ok();
    let _running = start(&site, &postgres);
    pass(
        &site,
        &format!(
            "ALTER TYPE mood ADD VALUE 'b'; ALTER TABLE {ODD} ADD COLUMN s TEXT; CREATE TABLE ended (id INT PRIMARY KEY, m mood)"
        ),
    );
    site.sql(&format!("INSERT INTO {ODD} VALUES (2, 'b', 'new')")).expect("committed");
    site.sql("INSERT INTO ended VALUES (1, 'b')").expect("committed");
    until("the new table has its row", || ask(&postgres, "TABLE ended").out == "1|b\n");
    site.sql("UPDATE ended SET m = NULL").expect("committed");
    until("the row has changed", || ask(&postgres, "TABLE ended").out == "1|\n");
    check(&proxy, &postgres, &[ODD, "ended"]);
    assert_eq!(ask(&postgres, "SELECT count(*) FROM mine").ok(), "2\n");
}

#[test]
fn a_replica_follows_names_that_pass_to_other_tables_and_columns() {
    let site =
        site_on("CREATE TABLE a (id INT PRIMARY KEY, x INT, y INT); CREATE TABLE b (id INT PRIMARY KEY, x INT, y INT)");
    let (proxy, postgres) = (Proxy::start(&site, &KEY), Server::start());
    proxy.psql("INSERT INTO a VALUES (1, 2, 3); INSERT INTO b VALUES (4, 5, 6)").ok();
    once(&site, &postgres);
    for change in [
        "ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b",
        "ALTER TABLE a DROP y; ALTER TABLE a ADD y INT; ALTER TABLE b ADD z INT DEFAULT 7; ALTER TABLE b ALTER z DROP DEFAULT",
        "DROP TABLE a; CREATE TABLE a (id INT PRIMARY KEY, x INT, y INT)",
    ] {
        pass(&site, change);
        once(&site, &postgres);
        check(&proxy, &postgres, &["a", "b"]);
    }
    assert_eq!(ask(&postgres, "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'").ok(), "2\n");
}

#[test]
fn a_replica_is_not_mixed_with_another_networks_rows_or_with_anyone_elses_table() {
    let schema = "CREATE TABLE a (id INT PRIMARY KEY, n INT)";
    let (site, other, postgres) = (site_on(schema), site_on(schema), Server::start());
    site.sql("INSERT INTO a VALUES (1, 1)").expect("committed");
    ask(&postgres, "CREATE TABLE a AS SELECT 7").ok();
    let refused = Output::of(&mut replicate(&site, &postgres, &["--once"]));
    assert!(refused.code == 1 && refused.stderr.contains("already exists"), "{}", refused.stderr);
    assert_eq!(ask(&postgres, "TABLE a; DROP TABLE a").ok(), "7\n");

    once(&site, &postgres);
    let refused = Output::of(&mut replicate(&other, &postgres, &["--once"]));
    assert!(refused.code == 1 && refused.stderr.contains("of another network"), "{}", refused.stderr);
    assert_eq!(ask(&postgres, "TABLE a").ok(), "1|1\n");
}

#[test]
fn an_erasure_reaches_a_replica() {
    let site =
        site_on("CREATE TABLE a (id INT PRIMARY KEY, name TEXT, note TEXT); ALTER TABLE a ALTER name SET ERASABLE");
    let (proxy, postgres) = (Proxy::start(&site, &KEY), Server::start());
    site.sql("INSERT INTO a VALUES (1, 'Ana', 'x'), (2, 'Bo', 'y')").expect("committed");
    once(&site, &postgres);
    site.sql("ERASE name FROM a WHERE id = 1").expect("committed");
    once(&site, &postgres);
    assert_eq!(ask(&postgres, "SELECT * FROM a ORDER BY id").ok(), "1||x\n2|Bo|y\n");
    pass(&site, "ERASE note FROM a WHERE id = 2");
    once(&site, &postgres);
    assert_eq!(ask(&postgres, "SELECT * FROM a ORDER BY id").ok(), "1||x\n2|Bo|\n");
    check(&proxy, &postgres, &["a"]);
}

/// A session with a snapshot, which has read the height but no table.
struct Reader {
    psql: Running,
    height: String,
}

impl Reader {
    fn begin(postgres: &Server) -> Self {
        let mut psql = Command::new("psql");
        psql.args(["-XAtq", &postgres.url()]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut reader = Self { psql: Running(psql.spawn().unwrap()), height: String::new() };
        reader.height =
            reader.ask("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT height FROM troth.replica").trim().into();
        reader
    }

    fn ask(&mut self, sql: &str) -> String {
        writeln!(self.psql.0.stdin.as_mut().unwrap(), "{sql};\n\\echo end").unwrap();
        let lines = BufReader::new(self.psql.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        lines.take_while(|line| line != "end").map(|line| line + "\n").collect()
    }
}

const PAYMENTS: &str = "CREATE TYPE mood AS ENUM ('a');
    CREATE TABLE t (id INT PRIMARY KEY, n SMALLINT, memo VARCHAR(5), price NUMERIC(4, 2), m mood, gone INT)";
const TWO_PAYMENTS: &str = "INSERT INTO t VALUES (1, 2, 'Zoe', 1.5, 'a', 0), (2, 3, 'de', 2.5, NULL, 0)";
const WIDER: &str =
    "ALTER TABLE t ALTER id TYPE BIGINT, ALTER n TYPE INT, ALTER memo TYPE TEXT, ALTER price TYPE NUMERIC(9, 2)";
const WIDE_PAYMENT: &str = "INSERT INTO t (id, n, memo, price) VALUES (5000000000, 70000, 'a longer one', 12345.67)";

#[test]
fn older_snapshots_and_users_objects_outlast_changes_of_a_table() {
    let site = site_on(PAYMENTS);
    let (proxy, postgres) = (Proxy::start(&site, &KEY), Server::start());
    make_english(&postgres);
    proxy.psql(TWO_PAYMENTS).ok();
    once(&site, &postgres);
    let own =
        "CREATE INDEX mine ON t (n); GRANT SELECT ON t TO PUBLIC; CREATE VIEW v AS SELECT id, n, memo, price, m FROM t;
        CREATE VIEW in_the_way AS SELECT gone FROM t";
    ask(&postgres, own).ok();
    let mut reader = Reader::begin(&postgres);
    pass(&site, &format!("{WIDER}; ALTER TABLE t DROP gone; ALTER TABLE t ADD gone INT DEFAULT 7"));
    proxy.psql(WIDE_PAYMENT).ok();
    pass(
        &site,
        "ALTER TABLE t RENAME n TO amount; ALTER TABLE t RENAME TO mood; CREATE TABLE t_pkey (id INT PRIMARY KEY)",
    );

    let stopped = Output::of(&mut replicate(&site, &postgres, &["--once"]));
    let says_what_to_do = ["view in_the_way", "Drop what depends on it"].iter().all(|it| stopped.stderr.contains(it));
    assert!(stopped.code == 1 && says_what_to_do, "{}", stopped.stderr);
    ask(&postgres, "DROP VIEW in_the_way").ok();
    once(&site, &postgres);
    check(&proxy, &postgres, &["mood"]);
    assert_eq!(reader.ask("TABLE mood ORDER BY memo"), "1|2|Zoe|1.50|a|7\n2|3|de|2.50||7\n");
    let kept = "SELECT count(*), 'mine'::regclass, has_table_privilege('public', 'mood', 'SELECT') FROM v";
    assert_eq!(ask(&postgres, kept).ok(), "3|mine|t\n");
    drop(reader);

    // The enumeration's name passes back, and then to a table once no column has it.
    for change in [
        "ALTER TABLE mood RENAME TO t; ALTER TYPE mood ADD VALUE 'b'",
        "ALTER TABLE t DROP m; CREATE TABLE mood (id INT PRIMARY KEY, n INT)",
        "DROP TABLE mood; ALTER TABLE t ADD m mood DEFAULT 'b'",
    ] {
        pass(&site, change);
        once(&site, &postgres);
        check(&proxy, &postgres, &["t"]);
        ask(&postgres, "DROP VIEW IF EXISTS v").ok();
    }
}

#[test]
fn a_replica_that_troth_0_3_0_made_goes_on_and_no_reader_finds_it_empty() {
    let site = site_on(PAYMENTS);
    let (proxy, postgres) = (Proxy::start(&site, &KEY), Server::start());
    make_english(&postgres);
    proxy.psql(TWO_PAYMENTS).ok();
    once(&site, &postgres);
    // That release gave columns their declared types, and left the name of the key to PostgreSQL.
    let types =
        [("id", "INTEGER"), ("n", "SMALLINT"), ("memo", "VARCHAR(5)"), ("price", "NUMERIC(4, 2)"), ("gone", "INTEGER")];
    for (column, kind) in types {
        let declared = format!(r#"regexp_replace(declared, '^("{column}") .* (/\*)', '\1 {kind} \2')"#);
        ask(
            &postgres,
            &format!("ALTER TABLE t ALTER {column} TYPE {kind}; UPDATE troth.columns SET declared = {declared}"),
        )
        .ok();
    }
    let key = ask(&postgres, "SELECT indexrelid::regclass FROM pg_index WHERE indrelid = 't'::regclass").out;
    let own = "DROP COLLATION troth_text; CREATE INDEX mine ON t (n); CREATE VIEW v AS SELECT memo FROM t";
    ask(&postgres, &format!("ALTER INDEX {key} RENAME TO t_pkey; {own}")).ok();

    let warned = Output::of(&mut replicate(&site, &postgres, &["--once"]));
    assert!(warned.code == 0 && warned.stderr.contains("sorts otherwise"), "{}", warned.stderr);
    ask(&postgres, "DROP VIEW v").ok();
    once(&site, &postgres);
    assert_eq!(ask(&postgres, "SELECT max(memo) FROM t").ok(), "de\n");

    let mut earlier = Reader::begin(&postgres);
    proxy.psql("UPDATE t SET n = n + 1").ok();
    once(&site, &postgres);
    let mut present = Reader::begin(&postgres);
    pass(&site, &format!("{WIDER}; CREATE TABLE t_pkey (id INT PRIMARY KEY)"));
    proxy.psql(WIDE_PAYMENT).ok();
    let mut running = Running(replicate(&site, &postgres, &["--once"]).stderr(Stdio::piped()).spawn().unwrap());
    let mut notes = BufReader::new(running.0.stderr.take().unwrap()).lines();
    assert!(notes.next().unwrap().unwrap().contains("once these sessions have committed"));
    assert_eq!(earlier.ask("SELECT sum(n) FROM t; COMMIT"), "5\n");
    assert!(running.0.wait().unwrap().success(), "{:?}", Vec::from_iter(notes));
    assert_eq!(present.ask("SELECT sum(n), 'mine'::regclass FROM t"), "7|mine\n");
    check(&proxy, &postgres, &["t"]);
}

#[test]
fn a_label_that_postgres_refuses_stops_no_replica() {
    let label = "Пожертвование на уставную деятельность";
    let site = site_on(&format!("CREATE TYPE e AS ENUM ('{label}'); CREATE TABLE t (id INT PRIMARY KEY, e e)"));
    let (proxy, postgres) = (Proxy::start(&site, &KEY), Server::start());
    proxy.psql("INSERT INTO t VALUES (1, NULL)").ok();
    once(&site, &postgres);
    // As if the label had come only now.
    let earlier = r#"CREATE TYPE e AS ENUM (); ALTER TABLE t ALTER e TYPE e USING NULL;
        UPDATE troth.columns SET declared = replace(declared, 'TEXT COLLATE public.troth_text', 'public."e"')"#;
    ask(&postgres, earlier).ok();
    proxy.psql(&format!("INSERT INTO t VALUES (2, '{label}')")).ok();
    once(&site, &postgres);
    check(&proxy, &postgres, &["t"]);
}

#[test]
fn under_random_changes_erasures_and_kills_a_reader_sees_the_ledger_at_its_height() {
    let site = site_on("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(5), n SMALLINT, c0 INT)");
    let (proxy, postgres, dice) = (Proxy::start(&site, &KEY), Server::start(), Dice::new(1));
    once(&site, &postgres);
    ask(&postgres, "CREATE VIEW v AS SELECT id, n FROM t").ok();
    let mut last = 0;
    for round in 1..=12 {
        let (running, mut reader) = (start(&site, &postgres), Reader::begin(&postgres));
        proxy.psql(&format!("INSERT INTO t (id, name, n) VALUES ({round}, 'Ana', 0); UPDATE t SET n = n + 1")).ok();
        let renamed = format!("ALTER TABLE t RENAME c{last} TO c{round}");
        let replaced = format!("ALTER TABLE t DROP c{last}; ALTER TABLE t ADD c{round} INT DEFAULT {round}");
        let wider = format!("ALTER TABLE t ALTER name TYPE VARCHAR({}), ALTER n TYPE BIGINT", 5 + round);
        pass(&site, &format!("{}; {}", dice.pick(&[renamed, replaced]), dice.maybe(50, || wider).unwrap_or_default()));
        last = round;
        if dice.percent(30) {
            pass(&site, &format!("ERASE name FROM t WHERE id = {round}"));
        }
        thread::sleep(Duration::from_millis(dice.within(0..=300) as u64));
        drop(running);
        let ledger = format!("SELECT id, n FROM t FOR SYSTEM_TIME AS OF HEIGHT {} ORDER BY id", reader.height);
        assert_eq!(reader.ask("TABLE v ORDER BY id"), proxy.psql(&ledger).ok(), "round {round}");
    }
    once(&site, &postgres);
    check(&proxy, &postgres, &["t"]);
}

#[test]
fn a_password_reaches_postgres_but_no_command_line() {
    let (site, postgres) = (site_on("CREATE TABLE a (id INT PRIMARY KEY)"), Server::start());
    let rules = ask(&postgres, "CREATE ROLE analyst SUPERUSER LOGIN PASSWORD 'correct/horse'; SHOW hba_file").out;
    std::fs::write(rules.trim(), "local all analyst scram-sha-256\nlocal all all trust\n").unwrap();
    ask(&postgres, "SELECT pg_reload_conf()").ok();
    let url = |password: &str| {
        postgres.url().replace("///", &format!("//analyst:{password}@/")).replace("user=postgres&", "")
    };
    let command = |url: &str| {
        let mut command = site.troth(&["replicate", "--network", "net/network.json", "--home", "home", "--to", url]);
        command.env("PATH", std::env::var_os("PATH").unwrap());
        command
    };
    until("a password is needed", || {
        super::said(Command::new("psql").args(["-Xw", &url("wrong"), "-c", "SELECT"]))
            .err
            .contains("authentication failed")
    });
    for wrong in ["wrong-horse", "correct/horse", "correct%horse"] {
        let refused = Output::of(&mut command(&url(wrong)));
        assert!(refused.code == 1 && !refused.stderr.contains("horse"), "{}", refused.stderr);
    }
    let running = Running(command(&url("correct%2Fhorse")).spawn().unwrap());
    until("the replica is made", || ask(&postgres, "SELECT count(*) FROM troth.replica").out == "1\n");
    let id = running.0.id().to_string();
    let lines = super::said(Command::new("ps").args(["-ww", "-o", "args=", "--pid", &id, "--ppid", &id])).out;
    assert!(lines.contains("psql") && lines.contains("replicate") && !lines.contains("horse"), "{lines}");
}
