//! A cluster under `troth cluster up`, and ways to talk to it and to harm it.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;
use troth_cli::cluster::local::Ports;
use troth_client::{LightClient, Limits, Servers};
use troth_model::{Network, Rules, SecretKey, ServerAddress};

/// Long enough for a busy machine. Only a test that fails waits it out.
const PATIENCE: Duration = Duration::from_secs(55);

/// Unlike the default schema, it takes any ids and dates, UPDATE and DELETE.
const BENCHMARK_SCHEMA: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/openhand/schema.sql");

/// A folder in which `troth` runs, with the network in `net` and the client's home in `home`.
pub struct Site {
    pub ports: Ports,
    dir: TempDir,
    /// What its servers use in place of the machine's shared memory.
    own_memory: Option<TempDir>,
    processes: Vec<Child>,
}

pub struct Output {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Site {
    pub fn new() -> Self {
        Self { ports: Ports::reserve().unwrap(), dir: TempDir::new().unwrap(), own_memory: None, processes: Vec::new() }
    }

    /// For a network whose id and keys other tests use too.
    pub fn with_own_memory() -> Self {
        let mut site = Self::new();
        site.own_memory = Some(TempDir::new_in(troth_server::shared_memory()).unwrap());
        site
    }

    /// What the machine's memory holds of a stopped server.
    pub fn memory_of(&self, server: usize) -> Vec<PathBuf> {
        let key = SecretKey::from_hex(&self.read(&format!("net/server-{server}/key"))).unwrap().public().to_string();
        let prefix = format!("troth-{:.16}-{key:.16}-", self.network().id.to_string());
        let listed = fs::read_dir(self.memory()).unwrap().flatten();
        listed
            .filter(|found| found.file_name().to_string_lossy().starts_with(&prefix))
            .map(|found| found.path())
            .collect()
    }

    /// Kills the servers, and their machines lose their memory.
    pub fn power_off(&self, servers: impl IntoIterator<Item = usize> + Clone) {
        self.kill(servers.clone());
        self.lose_memory(servers);
    }

    pub fn lose_memory(&self, servers: impl IntoIterator<Item = usize>) {
        servers.into_iter().flat_map(|server| self.memory_of(server)).for_each(|token| fs::remove_dir(token).unwrap());
    }

    pub fn memory(&self) -> PathBuf {
        self.own_memory.as_ref().map_or_else(troth_server::shared_memory, |own| own.path().into())
    }

    /// Openhand's tables, where charity 1 has fund 7 and charity 2 has fund 8.
    pub fn openhand(servers: usize) -> Self {
        let mut site = Self::new();
        site.write("funds.csv", "id,charity,name\n7,1,Wells\n8,2,Schools\n");
        site.up(&["--servers", &servers.to_string(), "--load", "funds=funds.csv"]);
        site
    }

    /// The same under earlier `rules`, by which no command founds a network any more.
    pub fn openhand_under(rules: &'static Rules, servers: usize) -> Self {
        let mut site = Self::new();
        let catalogue = troth_cli::cluster::catalogue(rules, &[BENCHMARK_SCHEMA.into()]).unwrap();
        let servers = troth_cli::cluster::local::loopback(site.ports.first(), servers).unwrap();
        let catalogue = catalogue.with_quotas_and_governance();
        let plan = troth_server::Plan { catalogue, members: 40, member_name: "charity".into(), servers };
        let quota = troth_database::Quota { bytes: 1_000_000_000, bytes_per_day: 10_000_000 };
        troth_server::found(&site.path("net"), plan, |genesis| {
            Ok::<_, troth_server::Error>(genesis.add_quotas(|_| quota)?)
        })
        .unwrap();
        site.up(&[]);
        site.sql("INSERT INTO funds (id, charity, name) VALUES (7, 1, 'Wells')").expect("committed");
        let as_other = ["--key", "net/keys/charity-2.key"];
        site.sql_with(&as_other, "INSERT INTO funds (id, charity, name) VALUES (8, 2, 'Schools')").expect("committed");
        fs::remove_dir_all(site.path("home")).unwrap();
        site
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.path(name), contents).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// A trial network gets the benchmark's schema, unless `args` name another, and no notice unless they give one.
    pub fn troth(&self, args: &[&str]) -> Command {
        let mut command = self.troth_as_typed(args);
        if let ["cluster", "up" | "init", ..] = args
            && !args.iter().any(|arg| arg.starts_with("--schema") || *arg == "--parties")
        {
            command.args(["--schema", BENCHMARK_SCHEMA]);
        }
        // Tests that change the validators then need not wait, and new clients make the whole cross-check.
        if let ["cluster", "up", dir, ..] = args
            && !args.contains(&"--notice")
            && !self.path(dir).join("network.json").exists()
        {
            command.args(["--notice", "0"]);
        }
        command
    }

    pub fn troth_as_typed(&self, args: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_troth"));
        command.args(args).current_dir(&self.dir).env_clear().env("TROTH_MEMORY_DIR", self.memory());
        if let ["serve" | "disk", ..] | ["cluster", "up", ..] = args {
            command.env("XDG_STATE_HOME", self.path("operator"));
        }
        command
    }

    pub fn run(&self, args: &[&str]) -> Output {
        Output::of(&mut self.troth(args))
    }

    /// Returns the process id of `cluster up`, once it has said that it is ready.
    pub fn up(&mut self, args: &[&str]) -> u32 {
        let mut up = self.troth(&[&["cluster", "up", "net", "--port", &self.ports.first().to_string()], args].concat());
        let mut up = up.stdout(Stdio::piped()).spawn().unwrap();
        let (pid, mut line) = (up.id(), String::new());
        BufReader::new(up.stdout.take().unwrap()).read_line(&mut line).unwrap();
        self.processes.push(up);
        assert!(line.starts_with("ready"), "{line:?}");
        pid
    }

    pub fn serve(&mut self, server: usize) {
        let process = self.troth(&["serve", &format!("net/server-{server}"), "--log", "error"]).spawn().unwrap();
        self.processes.push(process);
    }

    /// Like `serve`, but what the server says goes to the file `said-N`.
    pub fn serve_aloud(&mut self, server: usize) {
        self.spawn_aloud(server, self.troth(&["serve", &format!("net/server-{server}")]));
    }

    /// What the process says goes to the file `said-N`.
    pub fn spawn_aloud(&mut self, n: usize, command: Command) {
        self.spawn_aloud_with_id(n, command);
    }

    pub fn spawn_aloud_with_id(&mut self, n: usize, mut command: Command) -> u32 {
        let said = fs::File::create(self.path(format!("said-{n}"))).unwrap();
        self.processes.push(command.stderr(said).spawn().unwrap());
        self.processes.last().unwrap().id()
    }

    /// Runs `net/mirror-N` on the Nth port. What it says goes to the file `said-N`.
    pub fn mirror(&mut self, n: u16, follow: &[String]) {
        let (dir, listen) = (format!("net/mirror-{n}"), format!("127.0.0.1:{}", self.ports.first() + n));
        let mut mirror = self.troth(&["mirror", &dir, "--network", "net/network.json", "--listen", &listen]);
        mirror.args(follow.iter().flat_map(|url| ["--follow", url]));
        self.spawn_aloud(n.into(), mirror);
    }

    /// Lets a stopped server begin a second history, in which the servers `without` need not take part.
    pub fn allow_second_history(&self, server: usize, without: impl IntoIterator<Item = usize>) {
        let mut vouch = self.troth(&["disk", "vouch", "--despite-lost-votes", &format!("net/server-{server}")]);
        let founders = self.network().founding.committee.0;
        vouch.args(without.into_iter().map(|absent| format!("--without={}", founders[absent])));
        let output = Output::of(&mut vouch);
        assert_eq!(output.code, 0, "{}", output.stderr);
    }

    pub fn pid(&self, server: usize) -> u32 {
        self.read(&format!("net/server-{server}/pid")).trim().parse().unwrap()
    }

    /// All at once, with SIGKILL.
    pub fn kill(&self, servers: impl IntoIterator<Item = usize>) {
        let pids: Vec<_> = servers.into_iter().map(|server| self.pid(server)).collect();
        pids.iter().for_each(|&pid| signal(pid, Signal::KILL));
        until("the servers are dead", || !pids.iter().any(|&pid| is_running(pid)));
    }

    /// `troth sql` as charity 1. Later options replace earlier ones.
    pub fn sql_args<'a>(options: &[&'a str]) -> Vec<&'a str> {
        let usual = [
            ["--network", "net/network.json"],
            ["--home", "home"],
            ["--key", "net/keys/charity-1.key"],
            ["--format", "json"],
            ["--timeout", "55"],
        ];
        let kept = usual.into_iter().filter(|[name, _]| !options.contains(name)).flatten();
        ["sql"].into_iter().chain(kept).chain(options.iter().copied()).collect()
    }

    pub fn sql_with(&self, options: &[&str], sql: &str) -> Output {
        self.run(&Self::sql_args(&[options, &["-c", sql]].concat()))
    }

    pub fn sql(&self, sql: &str) -> Output {
        self.sql_with(&[], sql)
    }

    /// Gives `troth sql` a script on stdin. It must fit in a pipe's buffer.
    pub fn pipe(&self, options: &[&str], script: impl AsRef<[u8]>) -> Output {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(script.as_ref()).unwrap();
        drop(writer);
        Output::of(self.troth(&Self::sql_args(options)).stdin(reader))
    }

    pub fn rows(&self, sql: &str) -> Value {
        self.sql(sql).expect("verified")["rows"].take()
    }

    pub fn network(&self) -> Network {
        serde_json::from_str(&self.read("net/network.json")).unwrap()
    }

    /// Has a stopped server fetch its state from these URLs, one for each server. It votes with its true peers as before.
    pub fn redirect_state_sync(&self, server: usize, urls: impl IntoIterator<Item = String>) {
        let file = format!("net/server-{server}/network.json");
        let mut network = self.network();
        network.servers = urls.into_iter().map(|url| ServerAddress { url }).collect();
        self.write(&file, serde_json::to_string(&network).unwrap());
    }

    /// Replaces one line of a stopped server's `settings.toml`.
    pub fn set(&self, server: usize, setting: &str, value: u64) {
        let file = format!("net/server-{server}/settings.toml");
        let settings = self.read(&file);
        let old =
            settings.lines().find(|line| line.trim_start_matches("# ").starts_with(&format!("{setting} = "))).unwrap();
        self.write(&file, settings.replace(old, &format!("{setting} = {value}")));
    }

    pub fn light_client(&self) -> LightClient {
        LightClient::new(&Servers::new(&self.network()).unwrap(), Limits { timeout: PATIENCE, ..Limits::default() })
    }

    pub fn key(&self) -> SecretKey {
        SecretKey::from_hex(&self.read("net/keys/charity-1.key")).unwrap()
    }

    /// The folder is about to go, and a failure that comes by chance may never come again.
    fn print_logs(&self) {
        let files = fs::read_dir(&self.dir).into_iter().flatten().flatten();
        for file in files.filter(|file| file.file_name().to_string_lossy().starts_with("said-")) {
            let log = fs::read_to_string(file.path()).unwrap_or_default();
            let lines = Vec::from_iter(log.lines());
            let end = lines[lines.len().saturating_sub(60)..].join("\n");
            eprintln!("The end of {}:\n{end}", file.file_name().display());
        }
    }

    /// The status line of server 0's reply.
    pub fn post(&self, path: &str, body: &[u8]) -> String {
        let mut socket = TcpStream::connect(("127.0.0.1", self.ports.first())).unwrap();
        write!(socket, "POST {path} HTTP/1.1\r\nhost: troth\r\ncontent-length: {}\r\n\r\n", body.len()).unwrap();
        socket.write_all(body).unwrap();
        BufReader::new(socket).lines().next().unwrap().unwrap()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if thread::panicking() {
            self.print_logs();
        }
        self.processes.iter().for_each(|process| signal(process.id(), Signal::TERM));
        // A test that fails may leave a process paused, and the wait for it would never end.
        self.processes.iter().for_each(|process| signal(process.id(), Signal::CONT));
        self.processes.iter_mut().for_each(|process| drop(process.wait()));
        for folder in fs::read_dir(&self.dir).into_iter().flatten().flatten() {
            let file = fs::read(folder.path().join("network.json")).unwrap_or_default();
            if let (Ok(network), None) = (serde_json::from_slice::<Network>(&file), &self.own_memory) {
                troth_server::erase_from_memory(network.id);
            }
        }
    }
}

impl Output {
    pub fn of(command: &mut Command) -> Self {
        let output = command.output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Output { code: output.status.code().unwrap(), stdout: text(output.stdout), stderr: text(output.stderr) }
    }

    pub fn lines(&self) -> Vec<Value> {
        self.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    pub fn statuses(&self) -> Vec<String> {
        self.lines().iter().map(|line| line["status"].as_str().unwrap().into()).collect()
    }

    /// The only line, which must have this status and the exit code that goes with it.
    #[track_caller]
    pub fn expect(&self, status: &str) -> Value {
        assert_eq!(self.statuses(), [status], "{}{}", self.stdout, self.stderr);
        assert_eq!(self.code == 0, ["verified", "last-known", "ok", "committed"].contains(&status));
        self.lines().remove(0)
    }

    /// It failed cleanly, printed no data, and said all of these.
    #[track_caller]
    pub fn expect_complaint(&self, words: &[&str]) {
        assert!(words.iter().all(|word| self.stderr.contains(word)), "wanted {words:?} in {:?}", self.stderr);
        assert!((1..=5).contains(&self.code) && self.stdout.is_empty(), "{}: {}", self.code, self.stdout);
    }
}

pub fn payment(id: u64, charity: u64, fund: u64, amount: i64) -> String {
    format!(
        "INSERT INTO entries (id, charity, fund, kind, amount, at, party, category, country, memo) \
         VALUES ({id}, {charity}, {fund}, 'payment', {amount}, '2026-03-14', 5, 1, 1, 'pumps');"
    )
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    // A process goes on running until one of its threads has had a core on which to take the signal.
    let is_stopped = || std::fs::read_to_string(format!("/proc/{pid}/stat")).map_or(true, |stat| stat.contains(") T "));
    let sent = Instant::now();
    while signal == Signal::STOP && !is_stopped() && is_running(pid) {
        assert!(sent.elapsed() < PATIENCE, "waited in vain until process {pid} had stopped");
        std::thread::sleep(Duration::from_millis(1));
    }
}

pub fn kill(pid: u32) {
    signal(pid, Signal::KILL);
    until("the process is dead", || !is_running(pid));
}

/// A process that has ended and waits to be reaped is not running.
pub fn is_running(pid: u32) -> bool {
    if cfg!(target_os = "linux") {
        let status = fs::read_to_string(format!("/proc/{pid}/status"));
        return status.is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")));
    }
    let state = Command::new("ps").args(["-o", "stat=", "-p", &pid.to_string()]).output().unwrap().stdout;
    !matches!(state.trim_ascii(), [] | [b'Z', ..])
}

#[track_caller]
pub fn until(what: &str, mut is_so: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_so() {
        assert!(started.elapsed() < PATIENCE, "waited in vain until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// The replies in a file that `--save` wrote.
pub fn saved_replies(file: &str) -> Vec<Vec<u8>> {
    let lines = file.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines.filter_map(|line| Some(hex::decode(line["reply"].as_str()?).unwrap())).collect()
}

/// The URL of a server that gives this reply to every request.
pub fn parrot(reply: Vec<u8>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let head = format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", reply.len());
    let repeat = move |mut socket: TcpStream| {
        socket.read_exact(&mut [0])?;
        socket.write_all(&[head.as_bytes(), &reply].concat())?;
        socket.read_to_end(&mut Vec::new())
    };
    thread::spawn(move || listener.incoming().flatten().for_each(|socket| drop(repeat(socket))));
    url
}
