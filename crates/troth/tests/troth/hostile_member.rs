//! A member sends random statements of every kind that needs no approval, as fast as it can, to validators that are far apart.
//!
//! `TROTH_HOSTILE_SECONDS` and `TROTH_HOSTILE_SEED` choose another run. With `TROTH_HOSTILE_PROGRAM`, that program founds and
//! runs the network of the test of the newest rules.

use crate::{
    distance::delay_links,
    harness::{Site, is_running},
    mirrors::said,
    restores::until_ready,
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::{
    collections::VecDeque,
    env,
    io::Write,
    net::TcpStream,
    process::Command,
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};
use troth_cli::cluster;
use troth_model::{
    Announcement, Catalogue, Condition, Consent, Governance, Hash, Height, Quota, Range, Reads, Receipt, Request,
    Rules, SecretKey, Statement, Submission, TableId, Timestamp, Transaction, Value,
};

const SERVERS: u16 = 4;
const MEMBER: i64 = 3;
/// The newest rules do not let one member ask for two roles for a key, so this one names some of the candidates.
const ACCOMPLICE: i64 = 2;
const CALLS_UNDER_WAY: usize = 64;
/// A run goes on until the others have made this many writes, however slow the machine is.
const HONEST_WRITES_MIN: u64 = 5;

#[test]
fn a_hostile_member_stops_nobody_under_the_newest_rules() {
    let site = Site::new();
    let servers = Vec::from_iter((0..SERVERS).map(|n| format!("--server=127.0.0.1:{}", site.ports.first() + n)));
    assert!(program(&site, &["cluster", "init", "net"]).args(servers).output().unwrap().status.success());
    attack(site, program);
}

#[test]
fn a_hostile_member_stops_nobody_under_rules_2() {
    let site = Site::new();
    let catalogue = cluster::catalogue(Rules::V2, &[]).unwrap().with_quotas_and_governance();
    let servers = cluster::local::loopback(site.ports.first(), SERVERS.into()).unwrap();
    let plan = troth_server::Plan { catalogue, members: 40, member_name: "charity".into(), servers };
    let quota = Quota { bytes: 1_000_000_000, bytes_per_day: 10_000_000 };
    troth_server::found(&site.path("net"), plan, |genesis| {
        Ok::<_, troth_server::Error>(genesis.add_quotas(|_| quota)?)
    })
    .unwrap();
    attack(site, Site::troth_as_typed);
}

fn program(site: &Site, args: &[&str]) -> Command {
    let Some(other) = env::var_os("TROTH_HOSTILE_PROGRAM") else { return site.troth_as_typed(args) };
    let mut command = Command::new(other);
    command.args(args).current_dir(site.path("")).env_clear().env("XDG_STATE_HOME", site.path("operator"));
    command
}

fn attack(mut site: Site, program: fn(&Site, &[&str]) -> Command) {
    let setting = |name, default| env::var(name).map_or(default, |text| text.parse().unwrap());
    let (seconds, seed) = (setting("TROTH_HOSTILE_SECONDS", 15), setting("TROTH_HOSTILE_SEED", 1));
    delay_links(&site, SERVERS.into(), Duration::from_millis(100));
    for server in 0..SERVERS {
        let command = program(&site, &["serve", &format!("net/server-{server}")]);
        site.spawn_aloud(server.into(), command);
    }
    (0..SERVERS).for_each(|server| until_ready(&site, server));
    let assert_all_is_well = || {
        for server in 0..SERVERS {
            let log = said(&site, server);
            assert!(is_running(site.pid(server.into())), "with seed {seed}, a server has exited: {log}");
            let blame = log.lines().find(|line| line.contains("has ordered junk"));
            assert_eq!(blame, None, "with seed {seed}, an honest leader is suspended");
        }
    };

    let end = Instant::now() + Duration::from_secs(seconds);
    thread::scope(|scope| {
        let others = scope.spawn(|| {
            for n in (0..).take_while(|&n| n < HONEST_WRITES_MIN || Instant::now() < end) {
                let (charity, key) = (n % 2, format!("net/keys/charity-{}.key", n % 2));
                let sql = format!("INSERT INTO funds (id, charity) VALUES ({}, {charity})", 100 * n + charity);
                let written = site.sql_with(&["--key", &key, "--timeout", "120"], &sql);
                assert_all_is_well();
                written.expect("committed");
            }
        });
        let mut member = Member::new(&site, seed);
        while !others.is_finished() {
            member.act();
        }
    });
    let endings = site.rows("SELECT reason, count(*) FROM troth_receipts WHERE member > 1 GROUP BY 1 ORDER BY 1");
    eprintln!("{endings}");
    assert!(endings.as_array().unwrap().len() > 1, "the attack has not reached the chain: {endings}");
    assert_all_is_well();
}

struct Member<'a> {
    site: &'a Site,
    network: Hash,
    catalogue: Catalogue,
    random: StdRng,
    /// Each of these keys has taken so many steps on its way through the roles.
    staff: [(SecretKey, u8); 3],
    calls: VecDeque<TcpStream>,
}

impl<'a> Member<'a> {
    fn new(site: &'a Site, seed: u64) -> Self {
        let (network, mut random) = (site.network(), StdRng::seed_from_u64(seed));
        let catalogue = Catalogue::decode(&network.catalogue).unwrap();
        let staff = [(); 3].map(|()| (SecretKey::from_seed(random.random()), 0));
        Self { site, network: network.id, catalogue, random, staff, calls: VecDeque::new() }
    }

    fn key_of(&self, member: i64) -> SecretKey {
        SecretKey::from_hex(&self.site.read(&format!("net/keys/charity-{member}.key"))).unwrap()
    }

    fn act(&mut self) {
        let place = self.random.random_range(0..self.staff.len());
        if self.random.random_ratio(1, 50) {
            return self.change_role(place);
        }
        let key = if self.random.random_ratio(1, 4) { self.key_of(MEMBER) } else { self.staff[place].0.clone() };
        let statements = self.any_statements(&key);
        self.send(&key, statements);
    }

    fn change_role(&mut self, place: usize) {
        let (staff, step) = self.staff[place].clone();
        let (key, proof) = (staff.public(), staff.prove_possession(self.network, MEMBER));
        let (grant, revoke) = (format!("GRANT KEY '{key}' TO 'A' WITH PROOF '{proof}'"), format!("REVOKE KEY '{key}'"));
        let soon = format!("VALID UNTIL {}", now().0 / 1000 + 1);
        let scope = *["FOR ALL", "FOR DELETE", "QUOTA 1 PERCENT", &soon].choose(&mut self.random).unwrap();
        let signer = if step == 0 && self.random.random() { ACCOMPLICE } else { MEMBER };
        let sql = match step {
            0 => vec![format!("PROPOSE 'A' AS $$ ADD SERVER '{key}' $$")],
            1 if self.random.random_ratio(1, 8) => vec![grant, revoke],
            1 => vec![grant],
            2 => vec![format!("ALTER KEY '{key}' {scope}")],
            _ => vec![revoke],
        };
        self.send(&self.key_of(signer), sql.iter().flat_map(|sql| self.parse(sql)).collect());
        self.staff[place] = match step {
            4 => (SecretKey::from_seed(self.random.random()), self.random.random_ratio(1, 4).into()),
            _ => (staff, step + 1),
        };
    }

    fn any_statements(&mut self, key: &SecretKey) -> Vec<Statement> {
        let id = Hash(self.random.random());
        let fund = 100 * self.random.random_range(0..50) + MEMBER;
        let (old, new) = (self.key_of(0).public(), key.public());
        let sql = match self.random.random_range(0..20) {
            0 => format!("INSERT INTO funds (id, charity, name) VALUES ({fund}, {MEMBER}, 'A')"),
            1 => format!("UPDATE funds SET name = 'B' WHERE id = {fund}"),
            2 => format!("DELETE FROM funds WHERE id >= {fund}"),
            3 => "ASSERT (SELECT count(*) FROM troth_receipts WHERE reason LIKE '%a%b%') >= 0".into(),
            4 => format!("PROPOSE 'A' AS $$ ADD MEMBER 77 KEY '{new}' QUOTA 1 MB PLUS 1 MB PER DAY $$"),
            5 => "PROPOSE 'A' AS $$ DROP MEMBER 1; ALTER TABLE funds ADD goal BIGINT; SET RULES 9 $$".into(),
            6 => format!("APPROVE '{id}'"),
            7 => format!("ENACT '{id}'"),
            8 => format!("REPLACE KEY '{old}' WITH '{new}' SIGNED BY '{}'", Consent::new(key, self.network, old, new)),
            9 => return vec![Statement::Govern(Governance::AdvanceJob)],
            10 => {
                let announcement = Announcement { url: None, peer_address: None, rules: 2, incarnation: None };
                return vec![Statement::Govern(Governance::Announce { announcement, last_at: None })];
            }
            11 if self.catalogue.rules().has_revocable_votes => {
                format!("REVOKE CONSENT TO REPLACE KEY '{old}' WITH '{new}'")
            }
            // As junk, one of these is enough for a suspension.
            _ => return vec![Statement::Insert { table: TableId(0), rows: vec![vec![Value::Bytes(vec![0; 70_000])]] }],
        };
        self.parse(&sql)
    }

    fn parse(&self, sql: &str) -> Vec<Statement> {
        let Ok(troth_sql::Command::Write(writes)) = troth_sql::parse(sql, &[], &self.catalogue) else {
            panic!("{sql}")
        };
        writes.statements
    }

    /// Any server may get it, and may refuse it. Some transactions are at either end of the time for which they may live.
    fn send(&mut self, key: &SecretKey, statements: Vec<Statement>) {
        let life_ms = *[250, 3_599_500, 60_000, 60_000, 60_000, 60_000].choose(&mut self.random).unwrap();
        let ranges = vec![Range { table: TableId(0), condition: Condition::TRUE, last: None }];
        let reads = self.random.random_ratio(1, 20).then_some(Reads { height: Height(0), ranges });
        let (salt, expiry) = (self.random.random(), now().after(Duration::from_millis(life_ms)));
        let signed = Transaction { signer: key.public(), salt, expiry, reads, statements }.sign(self.network, key);
        let request = Request::new(Height(0), self.catalogue.hash(), Receipt::query(signed.id()));
        let body = Submission { transaction: signed.bytes().into(), request }.encode();

        let port = self.site.ports.first() + self.random.random_range(0..SERVERS);
        let head = format!("POST /v1/submit HTTP/1.1\r\nhost: troth\r\ncontent-length: {}\r\n\r\n", body.len());
        if let Ok(mut call) = TcpStream::connect(("127.0.0.1", port)) {
            let _ = call.write_all(&[head.as_bytes(), &body].concat());
            self.calls.push_front(call);
            self.calls.truncate(CALLS_UNDER_WAY);
        }
        // This still comes to over the 4 MiB a second that servers take from one key.
        thread::sleep(Duration::from_millis(5));
    }
}

fn now() -> Timestamp {
    Timestamp(0).after(UNIX_EPOCH.elapsed().unwrap())
}
