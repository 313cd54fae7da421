//! Each application in `tests/orms` migrates, writes and reads through its ORM's defaults, and prints the same on a network for
//! development as on PostgreSQL. None prints a generated id, since Troth's have other gaps.

use super::{against_postgres::oracle::Server, said};
use crate::harness::{Site, is_running, signal, until};
use rustix::process::Signal;
use std::{
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
    thread,
};

#[test]
fn django() {
    compare("django", "python/bin/python", "app.py");
}

#[test]
fn sqlalchemy_with_alembic() {
    compare("sqlalchemy", "python/bin/python", "app.py");
}

#[test]
fn drizzle() {
    compare("drizzle", "node_modules/.bin/tsx", "app.ts");
}

#[test]
fn sequelize() {
    compare("sequelize", "node_modules/.bin/tsx", "app.js");
}

/// What the tools send on other days, or beside their applications' needs.
#[test]
fn their_other_statements_do_what_they_do_on_postgresql() {
    let ((_site, port), postgres) = (network(), Server::start());
    let psql =
        |url: &str, sql: &str| said(Command::new("psql").args(["-XAt", "--set=VERBOSITY=verbose", url, "-c", sql]));
    let troth = |sql: &str| psql(&format!("postgresql://127.0.0.1:{port}/troth"), sql);
    let create = |labels| {
        format!("DO $$ BEGIN CREATE TYPE mood AS ENUM ({labels}); EXCEPTION WHEN duplicate_object THEN null; END $$")
    };
    let add_key = "DO $$ BEGIN ALTER TABLE t ADD CONSTRAINT up FOREIGN KEY (parent) REFERENCES public.t (id); \
                   EXCEPTION WHEN duplicate_object THEN null; END $$";
    // Each has a connection of its own.
    for sql in [
        "SET TIME ZONE INTERVAL '-00:00' HOUR TO MINUTE; SET TIME ZONE 0; SET timezone = 'UTC+0'; SET TIME ZONE 'Etc/GMT-0'",
        "SELECT set_config('TimeZone', 'UTC', false)",
        "CREATE SCHEMA IF NOT EXISTS public; CREATE TYPE unused AS ENUM ('a')",
        "DROP TYPE public.unused; DROP TYPE IF EXISTS unused",
        &create("'sad', 'glad'"),
        "CREATE TABLE t (id INT PRIMARY KEY, parent INT, mood mood, n INT UNIQUE CHECK (n > id)); COMMENT ON COLUMN t.n IS 'A count'",
        &create("'other'"),
        add_key,
        add_key,
        "INSERT INTO t VALUES (1, 1, 'glad', 2); SELECT mood FROM t",
        "SELECT constraint_name, column_name FROM information_schema.constraint_column_usage WHERE table_name = 't' ORDER BY 1, 2",
        "SELECT objsubid, description FROM pg_description WHERE objoid = 't'::regclass AND classoid = 'pg_class'::regclass",
        "SELECT indexdef FROM pg_indexes WHERE tablename = 't' ORDER BY indexname",
    ] {
        assert_eq!(troth(sql).ok(), psql(&postgres.url(), sql).ok(), "{sql}");
    }
    for (sql, wanted) in [
        ("SET TIME ZONE INTERVAL '+00:30' HOUR TO MINUTE", "0A000"),
        ("SET TIME ZONE 'UTC+01'", "0A000"),
        ("CREATE SCHEMA IF NOT EXISTS other", "0A000"),
        ("DROP TYPE unused", "42704"),
        ("DROP TYPE mood", "2BP01"),
        ("CREATE TYPE mood AS ENUM ('sad', 'glad')", "42710"),
        (
            "INSERT INTO t VALUES (0, 1, NULL, 2)",
            "DETAIL:  Key (n)=(2) already exists.\nTABLE NAME:  t\nCONSTRAINT NAME:  t_n_key",
        ),
        // A dropped column keeps its type, which must not pass for one with other labels.
        (&format!("DROP TABLE t; DROP TYPE mood; {}", create("'glad', 'sad'")), "0A000"),
    ] {
        let told = troth(sql);
        assert!(!told.is_ok && told.err.contains(wanted), "{sql}: {}", told.err);
    }
    troth("CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE t (mood mood PRIMARY KEY)").ok();
}

/// Also returns its proxy's port. Django's migrations take 300 blocks, so those come ten times as often as by default.
fn network() -> (Site, u16) {
    let mut site = Site::new();
    let port = site.ports.first() + 30;
    // The harness would otherwise give it the sample's tables.
    site.write("empty.sql", "");
    let founder = site.up(&["--dev", "--listen", "127.0.0.1:0", "--schema", "empty.sql"]);
    signal(founder, Signal::INT);
    until("the network has stopped", || !is_running(founder));
    site.set(0, "block_interval_ms", 25);
    site.up(&["--dev", "--listen", &format!("127.0.0.1:{port}")]);
    (site, port)
}

/// `program` is among the installed packages.
fn compare(application: &str, program: &str, script: &str) {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let packages = PathBuf::from(said(&mut Command::new(here.join("../../scripts/install-orms"))).ok().trim_end());
    let ((site, port), postgres) = (network(), Server::start());
    // Node looks for packages in the folders above a script.
    symlink(packages.join("node_modules"), site.path("node_modules")).unwrap();
    said(Command::new("cp").arg("-R").arg(here.join("tests/orms").join(application)).arg(site.path("app"))).ok();
    let run = |host: &Path, port: u16| {
        let mut command = Command::new(packages.join(program));
        command.arg(script).current_dir(site.path("app")).env("PGHOST", host).env("PGPORT", port.to_string());
        said(command.envs([("PGUSER", "postgres"), ("PGDATABASE", "postgres")])).ok().to_owned()
    };
    let (found, wanted) = thread::scope(|scope| {
        let wanted = scope.spawn(|| run(postgres.socket_folder(), 5432));
        (run(Path::new("127.0.0.1"), port), wanted.join().unwrap())
    });
    assert!(wanted.lines().count() > 15, "{wanted}");
    let differing = found.lines().zip(wanted.lines()).filter(|(found, wanted)| found != wanted);
    let shown =
        String::from_iter(differing.map(|(found, wanted)| format!("\nTroth:      {found}\nPostgreSQL: {wanted}")));
    assert!(found == wanted, "the outputs differ: {shown}");
}
