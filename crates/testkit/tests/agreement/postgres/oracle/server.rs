//! A throwaway PostgreSQL server, with the C collation and UTC. It listens only on a socket in its own folder.

use super::Connection;
use rustix::process::{Pid, Signal, kill_process};
use std::{
    fs::{self, File},
    os::unix::net::UnixStream,
    process::Child,
    sync::atomic::{AtomicUsize, Ordering},
    thread,
    time::Duration,
};
use tempfile::TempDir;
use troth_testkit::postgres;

const SETTINGS: &str =
    "listen_addresses= port=5432 fsync=off jit=off timezone=UTC log_min_messages=fatal log_min_error_statement=fatal";

pub struct Server {
    process: Child,
    folder: TempDir,
    databases: AtomicUsize,
}

impl Server {
    /// Panics if PostgreSQL is not installed: a test that was skipped would look like one that passed.
    pub fn start() -> Self {
        // A socket's path must be short, and the user that runs the server must be able to reach it.
        let folder = TempDir::with_prefix_in("troth-oracle-", "/tmp").unwrap();
        let command = |program| postgres::command(program, folder.path()).unwrap_or_else(|error| panic!("{error}"));
        let options = ["-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-locale", "--lc-ctype=C.utf8", "--no-sync"];
        let made = command("initdb").args(options).output().unwrap();
        assert!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));
        let mut server = command("postgres");
        server.args(SETTINGS.split_whitespace().flat_map(|setting| ["-c", setting])).arg("-k").arg(folder.path());
        let process = server.stderr(File::create(folder.path().join("log")).unwrap()).spawn().unwrap();
        let mut server = Self { process, folder, databases: AtomicUsize::new(0) };
        while server.connect("postgres").is_none() {
            let log = || fs::read_to_string(server.folder.path().join("log")).unwrap();
            assert!(server.process.try_wait().unwrap().is_none(), "PostgreSQL stopped: {}", log());
            thread::sleep(Duration::from_millis(50));
        }
        server
    }

    pub fn new_database(&self) -> Connection {
        let name = format!("d{}", self.databases.fetch_add(1, Ordering::Relaxed));
        self.connect("postgres").unwrap().ask(&format!("CREATE DATABASE {name} TEMPLATE template0"));
        self.connect(&name).unwrap()
    }

    /// The address of its first database, for psql.
    #[allow(dead_code, reason = "only the tests of the proxy run psql")]
    pub fn url(&self) -> String {
        format!("postgresql:///postgres?user=postgres&host={}", self.folder.path().display())
    }

    /// What `PGHOST` takes. The port is 5432.
    #[allow(dead_code, reason = "only the tests of the proxy run ORMs")]
    pub fn socket_folder(&self) -> &std::path::Path {
        self.folder.path()
    }

    fn connect(&self, database: &str) -> Option<Connection> {
        Connection::open(UnixStream::connect(self.folder.path().join(".s.PGSQL.5432")).ok()?, database)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // This is its immediate stop, which ends its children too.
        if let Ok(None) = self.process.try_wait() {
            let _ = kill_process(Pid::from_child(&self.process), Signal::QUIT);
            let _ = self.process.wait();
        }
    }
}
