//! `troth dump`, loaded into a real PostgreSQL and compared with what the proxy shows.

use super::{KEY, Proxy, Said, against_postgres::oracle::Server, said, site_on};
use crate::harness::Site;
use std::process::Command;

pub const ODD: &str = "\"o'dd \"\"$q0$; \\! echo\n--\"";

pub fn dump(site: &Site, options: &[&str]) -> String {
    let dumped = site.run(&[&["dump", "--network", "net/network.json", "--home", "home"], options].concat());
    assert_eq!(dumped.code, 0, "{}", dumped.stderr);
    dumped.stdout
}

pub fn load(site: &Site, script: &str) -> (Server, Said) {
    let postgres = Server::start();
    site.write("dump.sql", script);
    let mut psql = Command::new("psql");
    let loaded = said(psql.args(["-Xq", "-v", "ON_ERROR_STOP=1", &postgres.url(), "-f"]).arg(site.path("dump.sql")));
    (postgres, loaded)
}

pub fn ask(postgres: &Server, sql: &str) -> Said {
    said(Command::new("psql").args(["-XAtq", &postgres.url(), "-c", sql]))
}

#[test]
fn postgres_holds_the_same_rows_and_constraints_whatever_the_names_and_texts() {
    let site = site_on(&format!(
        r#"CREATE TYPE mood AS ENUM ('it''s', 'b\');
        CREATE TABLE {ODD} (id SERIAL PRIMARY KEY, "user" TEXT UNIQUE CHECK ("user" <> '$q1$'''), m mood DEFAULT 'it''s');
        CREATE TABLE t (id INT PRIMARY KEY, p INT REFERENCES {ODD}, s TEXT, b BYTEA, n NUMERIC(9, 2) CHECK (n < 7.5), c CHAR(3),
            u UUID DEFAULT gen_random_uuid(), d DATE, z TIMESTAMPTZ DEFAULT now() CHECK (z < now() + interval '24 hours'),
            w TIMESTAMP(3), y BOOLEAN, v VARCHAR(4), FOR EACH (p) CHECK (count(*) < 9));
        CREATE UNIQUE INDEX folded ON t (lower(v)); CREATE INDEX by_month ON t (month(z)); CREATE INDEX by_d ON t (d) WHERE y;
        CREATE VIEW few AS SELECT id, 'a
        DROP TABLE t' AS s FROM t; COMMENT ON COLUMN t.s IS 'it''s $q0$'"#
    ));
    let proxy = Proxy::start(&site, &KEY);
    proxy.psql(&format!(r#"INSERT INTO {ODD} ("user", m) VALUES ('a', 'b\'), (NULL, NULL), ('gone', DEFAULT)"#)).ok();
    proxy.psql(&format!("DELETE FROM {ODD} WHERE id = 3")).ok();
    let awkward = "'\n\\.\n\\N\t\r\u{1b}\u{7}1 é😀'";
    let first =
        format!(r"(1, 1, {awkward}, '\x005c', -0.05, 'a', '0001-01-01', '2026-01-02 03:04:05.678', true, 'Ab')");
    let second = r"(2, NULL, '', '', NULL, '', NULL, NULL, false, '\N')";
    proxy.psql(&format!("INSERT INTO t (id, p, s, b, n, c, d, w, y, v) VALUES {first}, {second}")).ok();

    site.sql_with(&["--strict"], "SELECT count(*) FROM t").expect("verified");
    let (postgres, loaded) = load(&site, &dump(&site, &[]));
    assert_eq!((loaded.ok(), &*loaded.err), ("", ""));
    for table in [ODD, "t"] {
        let query =
            format!("SELECT *, {} FROM {table} ORDER BY id", if table == "t" { "s IS NULL, v IS NULL" } else { "1" });
        assert_eq!(ask(&postgres, &query).ok(), proxy.psql(&query).ok());
    }
    assert_eq!(ask(&postgres, &format!("INSERT INTO {ODD} DEFAULT VALUES RETURNING id, m")).ok(), "4|it's\n");
    assert_eq!(ask(&postgres, "SELECT col_description('t'::regclass, 3), 'by_d'::regclass").ok(), "it's $q0$|by_d\n");
    for (change, broken) in
        [("p = 9", "foreign key"), ("n = 7.5", "check"), ("v = 'aB'", "folded"), ("id = 1", "t_pkey")]
    {
        let refused = ask(&postgres, &format!("UPDATE t SET {change} WHERE id = 2"));
        assert!(refused.err.contains(broken), "{change}: {}", refused.err);
    }
}

#[test]
fn a_materialized_view_is_only_a_comment_and_a_dropped_one_is_left_out() {
    let view =
        |name: &str| format!("CREATE MATERIALIZED VIEW {name} AS SELECT n AS {name}_n, count(*) FROM t GROUP BY n");
    let site =
        site_on(&format!("CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL); {}; {}", view("kept"), view("gone")));
    site.sql("INSERT INTO t VALUES (1, 7), (2, 7)").expect("committed");
    crate::governance::pass(&site, "DROP MATERIALIZED VIEW gone");
    site.sql_with(&["--strict"], "SELECT count(*) FROM t").expect("verified");
    let script = dump(&site, &[]);
    let mentions = Vec::from_iter(script.lines().filter(|line| line.contains("kept") || line.contains("gone")));
    assert_eq!(mentions, ["-- Troth has the view kept:", "-- SELECT n AS kept_n, count(*) FROM t GROUP BY n"]);
    assert_eq!(ask(&load(&site, &script).0, "SELECT sum(n) FROM t").ok(), "14\n");
}

#[test]
fn a_name_that_postgres_has_taken_gives_way_and_its_constraints_follow() {
    let site = site_on(
        "CREATE TYPE status AS ENUM ('a', 'b'); CREATE TABLE status (ctid SERIAL PRIMARY KEY, s status);
        CREATE TABLE box (id INT PRIMARY KEY REFERENCES status, xmin INT, xmax INT CHECK (xmax > xmin));
        COMMENT ON COLUMN box.xmin IS 'left'",
    );
    site.sql("INSERT INTO status (s) VALUES ('b')").expect("committed");
    site.sql("INSERT INTO box VALUES (1, 2, 3)").expect("committed");
    let (postgres, loaded) = load(&site, &dump(&site, &[]));
    assert_eq!((loaded.ok(), &*loaded.err), ("", ""));
    let joined = "SELECT troth_xmin, troth_xmax, s, col_description('box'::regclass, 2) FROM box, status";
    assert_eq!(ask(&postgres, joined).ok(), "2|3|b|left\n");
    assert_eq!(ask(&postgres, "INSERT INTO status DEFAULT VALUES RETURNING troth_ctid").ok(), "2\n");
    for (change, broken) in [("troth_xmin = 3", "check"), ("id = 9", "foreign key")] {
        assert!(ask(&postgres, &format!("UPDATE box SET {change}")).err.contains(broken), "{change}");
    }

    let replica = Server::start();
    for (change, rows) in [("UPDATE box SET xmin = 1", "1|3|b|\n"), ("UPDATE status SET s = 'a'", "1|3|a|\n")] {
        site.sql(change).expect("committed");
        let options = ["--network", "net/network.json", "--home", "home", "--once", "--to", &replica.url()];
        let replicated = site.run(&[&["replicate"], &options[..]].concat());
        assert_eq!((replicated.code, ask(&replica, joined).ok()), (0, rows), "{}", replicated.stderr);
    }
}

#[test]
fn a_dump_is_of_one_height_and_loads_whole_or_not_at_all() {
    let site = site_on("CREATE TABLE a (id INT PRIMARY KEY, n INT); CREATE TABLE b (id INT PRIMARY KEY, n INT)");
    let write = |sql: &str| site.sql(&format!("BEGIN; {sql}; COMMIT")).lines().pop().unwrap()["height"].to_string();
    write("INSERT INTO a VALUES (1, 10); INSERT INTO b VALUES (1, 0)");
    let moving = "UPDATE a SET n = n - 1; UPDATE b SET n = n + 1";
    let height = write(moving);
    write(moving);

    let both = "SELECT a.n, b.n FROM a, b";
    assert_eq!(ask(&load(&site, &dump(&site, &[])).0, both).ok(), "8|2\n");
    assert_eq!(ask(&load(&site, &dump(&site, &["--as-of", &height])).0, both).ok(), "9|1\n");
    let history = dump(&site, &["--history", "--table", "a", "--table", "troth_receipts", "--as-of", &height]);
    let versions = "SELECT n, a._until IS NULL FROM a JOIN troth_receipts r ON r._since = a._since ORDER BY a._since";
    assert_eq!(ask(&load(&site, &history).0, versions).ok(), "10|f\n9|t\n");

    let whole = dump(&site, &[]);
    let (postgres, _) = load(&site, &whole[..whole.rfind("\\.").unwrap()]);
    assert!(ask(&postgres, "TABLE a").err.contains("does not exist"));
    for (options, complaint) in [(["--table", "c"], "no table c"), (["--as-of", "999999"], "has reached only")] {
        let refused = site.run(&[&["dump", "--network", "net/network.json", "--home", "home"][..], &options].concat());
        assert!(
            refused.code == 1 && refused.stdout.is_empty() && refused.stderr.contains(complaint),
            "{}",
            refused.stderr
        );
    }
}

#[test]
fn openhands_ledger_loads_without_a_warning() {
    let site = Site::openhand(4);
    let (postgres, loaded) = load(&site, &dump(&site, &[]));
    assert_eq!((loaded.ok(), &*loaded.err), ("", ""));
    let totals = "SELECT count(*), sum(budget) FROM funds";
    assert_eq!(ask(&postgres, totals).ok(), Proxy::start(&site, &[]).psql(totals).ok());
}

#[test]
fn foreign_keys_keep_their_actions_and_no_reserved_id_is_given_again() {
    let site = site_on(
        "CREATE TABLE p (id SERIAL PRIMARY KEY);
         CREATE TABLE c (id INT PRIMARY KEY, a INT REFERENCES p ON DELETE CASCADE ON UPDATE RESTRICT,
            b INT REFERENCES p ON DELETE SET NULL ON UPDATE SET DEFAULT DEFERRABLE INITIALLY DEFERRED, c INT REFERENCES p)",
    );
    let proxy = Proxy::start(&site, &KEY);
    assert!(proxy.psql("BEGIN; INSERT INTO p DEFAULT VALUES RETURNING 'id', id; ROLLBACK").ok().contains("id|1"));
    site.sql_with(&["--strict"], "SELECT count(*) FROM p").expect("verified");
    let (postgres, loaded) = load(&site, &dump(&site, &[]));
    assert_eq!((loaded.ok(), &*loaded.err), ("", ""));
    assert_eq!(ask(&postgres, "INSERT INTO p DEFAULT VALUES RETURNING id").ok(), "2\n");
    for query in [
        "SELECT conname, confupdtype, confdeltype, condeferrable, condeferred, pg_get_constraintdef(oid) FROM pg_constraint
         WHERE contype = 'f' ORDER BY 1",
        "SELECT constraint_name, is_deferrable, initially_deferred FROM information_schema.table_constraints
         WHERE constraint_type = 'FOREIGN KEY' ORDER BY 1",
    ] {
        assert_eq!(proxy.psql(query).ok(), ask(&postgres, query).ok());
    }
    assert_eq!(ask(&postgres, "SELECT count(*) FROM pg_constraint WHERE condeferred").ok(), "1\n");
}

#[test]
fn what_is_erased_through_the_proxy_is_in_no_dump() {
    let site = site_on(
        "CREATE TABLE t (id INT PRIMARY KEY, name TEXT NOT NULL CHECK (name <> ''));
        ALTER TABLE t ALTER name SET ERASABLE; ALTER TABLE t ADD COLUMN n INT",
    );
    let proxy = Proxy::start(&site, &KEY);
    proxy.psql("INSERT INTO t VALUES (1, 'Ana', 5), (2, 'Bo', 6)").ok();
    proxy.psql("UPDATE t SET n = 7 WHERE id = 1").ok();
    proxy.psql("ERASE name FROM t WHERE id = 1").ok();
    assert_eq!(proxy.psql("SELECT *, erased_by(name) FROM t ORDER BY name").ok(), "1||7|1\n2|Bo|6|\n");
    let columns = "SELECT column_name FROM information_schema.columns WHERE table_name = 't' ORDER BY ordinal_position";
    assert_eq!(proxy.psql(columns).ok(), "id\nname\nn\n");

    site.sql_with(&["--strict"], "SELECT count(*) FROM t").expect("verified");
    let (postgres, loaded) = load(&site, &dump(&site, &[]));
    assert_eq!((loaded.ok(), &*loaded.err), ("", ""));
    assert_eq!(ask(&postgres, "SELECT * FROM t ORDER BY id").ok(), "1||7\n2|Bo|6\n");
    assert!(ask(&postgres, "INSERT INTO t VALUES (3, '')").err.contains("check"));
    let history = load(&site, &dump(&site, &["--history", "--table", "t", "--table", "troth_erasures"])).0;
    assert_eq!(ask(&history, "SELECT id, name, n FROM t ORDER BY id, n").ok(), "1||5\n1||7\n2|Bo|6\n");
    assert_eq!(ask(&history, "SELECT count(*) FROM troth_erasures").ok(), "2\n");
}

#[test]
fn no_name_or_label_costs_a_dump_its_rows_or_a_key() {
    let (label, long) = ("Пожертвование на уставную деятельность", "n".repeat(63));
    let site = site_on(&format!(
        "CREATE TYPE purpose AS ENUM ('gift', '{label}'); CREATE TYPE {long} AS ENUM ('a');
        CREATE TABLE gift (id SERIAL PRIMARY KEY, p purpose CHECK (p >= 'gift'), a INT, CONSTRAINT same UNIQUE (a));
        CREATE TABLE gift_id_seq (id INT PRIMARY KEY, a INT, b INT, CONSTRAINT same UNIQUE (a), CONSTRAINT gift UNIQUE (b));
        CREATE TABLE gift_pkey (id INT PRIMARY KEY);
        CREATE TABLE {long} (id SERIAL PRIMARY KEY, a {long} UNIQUE, b INT UNIQUE CHECK (b > 0) CHECK (b < 9))"
    ));
    site.sql(&format!("INSERT INTO gift (p) VALUES ('{label}')")).expect("committed");
    let (postgres, loaded) = load(&site, &dump(&site, &[]));
    assert_eq!((loaded.ok(), &*loaded.err), ("", ""));
    assert_eq!(ask(&postgres, "TABLE gift").ok(), format!("1|{label}|\n"));
    let counts = "SELECT count(*), count(*) FILTER (WHERE indisunique) FROM pg_index JOIN pg_class ON oid = indrelid
        WHERE relnamespace = 'public'::regnamespace";
    assert_eq!(ask(&postgres, counts).ok(), "9|9\n");
    let refused =
        Proxy::start(&site, &KEY).psql(&format!("PROPOSE 'a' AS $$ALTER TYPE purpose ADD VALUE '{label}!'$$"));
    assert!(refused.err.contains("a label has at most 63 bytes"), "{}", refused.err);
}

/// Makes the server's database anew, with the collation of a language.
pub fn make_english(postgres: &Server) {
    let create = "CREATE DATABASE postgres TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-GB'";
    let url = postgres.url().replace("///postgres", "///template1");
    said(Command::new("psql").args(["-Xq", &url, "-c", "DROP DATABASE postgres", "-c", create])).ok();
}

#[test]
fn a_dump_compares_text_as_the_ledger_does_and_heeds_no_time_limit() {
    let site = site_on("CREATE TABLE t (id INT PRIMARY KEY, code CHAR(1) CHECK (code BETWEEN 'A' AND 'Z'), name TEXT)");
    site.sql("INSERT INTO t VALUES (1, 'A', 'Zoe'), (2, 'B', 'de Vries'), (3, 'C', 'Émile')").expect("committed");
    let postgres = Server::start();
    make_english(&postgres);
    let slow = dump(&site, &[]).replace("\nCOMMIT;", "\nSELECT pg_sleep(6);\nCOMMIT;");
    site.write("dump.sql", slow);
    let mut psql = Command::new("psql");
    psql.env("PGOPTIONS", "-c statement_timeout=5s").args(["-Xq", "-v", "ON_ERROR_STOP=1", &postgres.url(), "-f"]);
    said(psql.arg(site.path("dump.sql"))).ok();
    let query = "SELECT lower(name), name ILIKE 'é%' FROM t ORDER BY name";
    assert_eq!(ask(&postgres, query).ok(), Proxy::start(&site, &[]).psql(query).ok());
    assert!(ask(&postgres, "INSERT INTO t VALUES (4, 'b', '')").err.contains("check"));
}

#[test]
fn a_full_disk_fails_the_load_and_leaves_out_no_constraint() {
    let site = site_on("CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE UNIQUE INDEX ON t (n)");
    let full = "CREATE FUNCTION fail() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
        CREATE EVENT TRIGGER fail ON ddl_command_start WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION fail();\nDO $q";
    let script = dump(&site, &[]).replacen("DO $q", full, 1);
    let (postgres, loaded) = load(&site, &script);
    assert!(loaded.err.contains("disk_full"), "{}", loaded.err);
    assert!(ask(&postgres, "TABLE t").err.contains("does not exist"));
}
