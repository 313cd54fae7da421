//! A network that is founded from public keys, by a founder whom nobody trusts.

use crate::harness::{Output, Site};
use rcgen::{CertificateParams, CertifiedKey, DnType, KeyPair};
use serde_json::json;
use std::fs;
use troth_database::StateBuilder;
use troth_model::{Catalogue, Domain, Network, PublicKey, Quota, Rules, SecretKey, Timestamp, digest, system};
use troth_trie::MemoryStore;

const AGREED: &str = "--parties parties.txt --load funds=funds.csv";
const FOUNDER: u8 = 99;

/// Servers have the keys 0 to 3, and members 10 and 11.
fn key(n: u8) -> SecretKey {
    SecretKey::from_seed([n; 32])
}

fn public(n: u8) -> String {
    key(n).public().to_string()
}

fn run(site: &Site, command: &str) -> Output {
    site.run(&Vec::from_iter(command.split(' ')))
}

#[track_caller]
fn succeed(site: &Site, command: &str) -> String {
    let output = run(site, command);
    assert_eq!(output.code, 0, "{}", output.stderr);
    output.stdout
}

/// Writes what the parties have agreed on, and their secret keys.
fn agree(scheme: &str) -> Site {
    let site = Site::new();
    let server = |n: u8| format!("server {scheme}127.0.0.1:{} {}\n", site.ports.first() + u16::from(n), public(n));
    let members = format!("\n# The charities\nmember 0 {}\nmember 1 {} # Wells\n", public(10), public(11));
    site.write("parties.txt", (0..4).map(server).collect::<String>() + &members);
    site.write("funds.csv", "id,charity,name\n701,1,Wells\n");
    [0, 1, 2, 3, 10, 11].into_iter().for_each(|n| site.write(&format!("{n}.key"), key(n).to_hex()));
    site
}

fn self_signed(server: u8) -> CertifiedKey<KeyPair> {
    let signing_key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let mut params = CertificateParams::new(["127.0.0.1".into()]).unwrap();
    params.distinguished_name.push(DnType::CommonName, format!("server {server}"));
    CertifiedKey { cert: params.self_signed(&signing_key).unwrap(), signing_key }
}

fn join(n: u8, network: &str) -> String {
    format!("cluster join net/server-{n} --network {network}/network.json --key {n}.key {AGREED}")
}

fn check(member: u8, network: &str) -> String {
    format!("cluster check --network {network}/network.json --key 1{member}.key --member {member} {AGREED}")
}

#[test]
fn a_network_with_tls_runs_though_its_founder_has_seen_no_secret() {
    let (mut site, founder) = (agree("https://"), Site::new());
    let certificates = [0, 1, 2, 3].map(self_signed);
    for (n, certificate) in certificates.iter().enumerate() {
        site.write("parties.txt", site.read("parties.txt") + &format!("tls-root {n}.pem\n"));
        [&site, &founder].iter().for_each(|site| site.write(&format!("{n}.pem"), certificate.cert.pem()));
    }
    ["parties.txt", "funds.csv"].iter().for_each(|name| founder.write(name, site.read(name)));
    succeed(&founder, &format!("cluster init net {AGREED}"));
    assert_eq!(fs::read_dir(founder.path("net")).unwrap().count(), 1);
    fs::create_dir(site.path("net")).unwrap();
    site.write("net/network.json", founder.read("net/network.json"));

    let first_line = format!("checked network {}, with 4 servers and 2 members\n", site.network().id);
    assert!(succeed(&site, &check(1, "net")).starts_with(&first_line));
    for (n, certificate) in (0..).zip(certificates) {
        assert!(succeed(&site, &join(n, "net")).starts_with(&first_line));
        fs::create_dir(site.path(format!("net/server-{n}/tls"))).unwrap();
        site.write(&format!("net/server-{n}/tls/certificate.pem"), certificate.cert.pem());
        site.write(&format!("net/server-{n}/tls/key.pem"), certificate.signing_key.serialize_pem());
        site.serve(n.into());
    }
    site.sql_with(&["--key", "11.key"], "INSERT INTO entries VALUES (601, 1, 701, 'payment', 100, now())")
        .expect("committed");
    let rows = |sql| site.sql_with(&["--key", "11.key"], sql).expect("verified")["rows"].take();
    assert_eq!(rows("SELECT member FROM troth_keys ORDER BY member"), json!([[0], [1]]));
    assert_eq!(rows("SELECT id FROM entries"), json!([[601]]));
    run(&site, &join(0, "net")).expect_complaint(&["not empty"]);
}

#[test]
fn a_founding_with_the_default_schema_of_the_second_release_is_accepted_unless_names_were_agreed_on() {
    use troth_testkit::openhand::{CLOSED_BOOKS, NAMES, SAFEGUARDS, SCHEMA};
    let site = agree("");
    site.write("released.sql", [SCHEMA, SAFEGUARDS, CLOSED_BOOKS].concat());
    site.write("names.sql", NAMES);
    succeed(&site, &format!("cluster init net {AGREED} --schema released.sql"));
    let catalogue = troth_cli::cluster::catalogue(Rules::V2, &[site.path("released.sql")]).unwrap();
    found_again(
        &site,
        catalogue.with_quotas_and_governance(),
        Quota { bytes: 1_000_000_000, bytes_per_day: 10_000_000 },
    );
    for command in [check(1, "net"), join(0, "net")] {
        run(&site, &format!("{command} --schema released.sql --schema names.sql"))
            .expect_complaint(&["Do not use it", "schema"]);
        let output = run(&site, &command);
        assert!(output.code == 0 && output.stderr.contains("lacks the tables of names.sql"), "{}", output.stderr);
    }
}

#[test]
fn every_party_notices_a_founding_that_is_not_the_agreed_one() {
    let site = agree("");
    let (parties, funds) = (site.read("parties.txt"), site.read("funds.csv"));
    site.write("other.sql", troth_lab::openhand::SCHEMA.replace("OWNED BY (charity),", ""));
    let refuse = |network: &str, part: &str| {
        run(&site, &check(1, network)).expect_complaint(&["Do not use it", part]);
        run(&site, &join(0, network)).expect_complaint(&["Do not use it", part]);
        assert!(!site.path("net/server-0").exists());
    };
    let forgeries = [
        (parties.replace(&public(3), &public(FOUNDER)), funds.clone(), "", "servers' keys"),
        (format!("{parties}server extra {}", public(FOUNDER)), funds.clone(), "", "servers' keys"),
        (parties.replace(&public(10), &public(FOUNDER)), funds.clone(), "", "members' keys"),
        (format!("{parties}member 2 {}", public(FOUNDER)), funds.clone(), "", "members' keys"),
        (parties.replace("127.0.0.1", "founder.example"), funds.clone(), "", "addresses"),
        (parties.clone(), format!("{funds}801,1,Forged\n"), "", "first rows"),
        (parties.clone(), funds.clone(), " --schema other.sql", "schema"),
        (parties.clone(), funds.clone(), " --quota 1=999999", "quotas"),
        (parties.clone(), funds.clone(), " --quota-per-day 0=1", "quotas"),
    ];
    for (n, (parties, funds, schema, part)) in forgeries.into_iter().enumerate() {
        site.write("forged.txt", parties);
        site.write("forged.csv", funds);
        succeed(&site, &format!("cluster init {n} --parties forged.txt --load funds=forged.csv{schema}"));
        refuse(&n.to_string(), part);
    }

    succeed(&site, &format!("cluster init net {AGREED}"));
    let honest = site.network();
    let edit = |change: fn(&mut Network), part| {
        let mut network = honest.clone();
        change(&mut network);
        site.write("net/network.json", serde_json::to_string(&network).unwrap());
        refuse("net", part);
    };
    // The id that the parties compare must be the id of what each has checked.
    edit(|network| network.founding.time.0 -= 1, "its id");
    edit(|network| network.tls_roots.push("the founder's".into()), "TLS roots");
    edit(|network| network.catalogue.push(0), "schema");
    let postdate = |network: &mut Network| {
        network.founding.time = Timestamp(u64::MAX);
        network.id = network.founding.id();
    };
    edit(postdate, "date");
}

/// Each party's list of parties comes from the founder here, who keeps the other seats in each.
#[test]
fn a_founder_who_also_forges_the_list_cannot_show_all_parties_the_same_id() {
    let site = agree("");
    let parties = site.read("parties.txt");
    let found_without = |member: u8| {
        site.write("parties.txt", parties.replace(&public(10 + member), &public(FOUNDER)));
        succeed(&site, &format!("cluster init without-{member} {AGREED}"));
        let network = format!("without-{member}");
        run(&site, &check(member, &network)).expect_complaint(&["does not give member"]);
        succeed(&site, &check(1 - member, &network)).lines().next().unwrap().to_string()
    };
    assert_ne!(found_without(0), found_without(1));

    site.write("parties.txt", parties.replace(&public(0), &public(FOUNDER)));
    succeed(&site, &format!("cluster init net {AGREED}"));
    run(&site, &join(0, "net")).expect_complaint(&["not in this network's committee"]);
}

/// The rehearsal's headers and saved answers would be valid in the real network, at the same heights.
#[test]
fn a_founder_cannot_hand_out_the_founding_of_a_rehearsal_again() {
    let site = agree("");
    succeed(&site, &format!("cluster init rehearsal {AGREED}"));
    succeed(&site, &join(0, "rehearsal"));
    fs::remove_dir_all(site.path("net")).unwrap();
    run(&site, &join(0, "rehearsal")).expect_complaint(&["reused an old founding", "delete 0.key.joined-"]);
    succeed(&site, &format!("cluster init real {AGREED}"));
    succeed(&site, &join(0, "real"));
}

#[test]
fn a_list_with_a_weak_or_repeated_key_founds_nothing() {
    let site = agree("");
    let parties = site.read("parties.txt");
    let refuse = |list: String, words: &[&str]| {
        site.write("parties.txt", list);
        run(&site, &format!("cluster init net {AGREED}")).expect_complaint(words);
        assert!(!site.path("net").exists());
    };
    // Points of order 4 and 1, the latter also in an encoding that is not canonical, and bytes that are no point.
    let weak = [
        "00".repeat(32),
        format!("01{}", "00".repeat(31)),
        format!("ee{}7f", "ff".repeat(30)),
        format!("02{}", "00".repeat(31)),
    ];
    // Adding the point of order 2 turns (x, y) into (-x, -y), which is another key that the same secret can sign for.
    let twin = PublicKey(negated(key(1).public().0)).to_string();
    for place in [public(0), public(10)] {
        for weak in weak.iter().chain([&twin]) {
            refuse(parties.replace(&place, weak), &[weak, "not a sound public key"]);
        }
        for taken in [public(1), public(11)] {
            refuse(parties.replace(&place, &taken), &[&taken, "twice"]);
        }
    }
    refuse(parties.replace("member 1", "member 0"), &["line 8", "member 1 must come next"]);
    refuse(parties.replace(&public(2), "abc"), &["line 3", "64 hex digits"]);
    refuse(format!("{parties}server hidden {} #\r# Nothing here", public(FOUNDER)), &["line 9", "control"]);
    let own = self_signed(0);
    site.write("both.pem", own.cert.pem() + &own.signing_key.serialize_pem());
    refuse(format!("{parties}tls-root both.pem"), &["both.pem", "no key"]);
}

/// Negates both coordinates of a point: y becomes 2^255 - 19 - y, and the sign of x flips.
fn negated(point: [u8; 32]) -> [u8; 32] {
    let [low, high] = [&point[..16], &point[16..]].map(|half| u128::from_le_bytes(half.try_into().unwrap()));
    let (low, borrow) = (u128::MAX - 18).overflowing_sub(low);
    [low, !high - u128::from(borrow)].map(u128::to_le_bytes).concat().try_into().unwrap()
}

/// The text of a sound `network.json` that differs from `network` in its catalogue, and so in its id.
/// Replaces the founding by one that an earlier release would have made.
fn found_again(site: &Site, catalogue: Catalogue, quota: Quota) {
    let mut genesis =
        StateBuilder::new(std::sync::Arc::new(MemoryStore::default()), catalogue.clone(), &site.path("")).unwrap();
    (0..2).for_each(|member| genesis.add_key(member.into(), key(10 + member).public()).unwrap());
    genesis.add_quotas(|_| quota).unwrap();
    let (funds, table) = catalogue.find("funds").unwrap();
    genesis.insert(funds, [701.into(), 1.into(), "Wells".into(), table.declared()[3].default.clone()]).unwrap();
    let mut network = site.network();
    network.founding.tries = genesis.finish().unwrap().tries();
    site.write("net/network.json", founded_on(network, catalogue.bytes()));
}

fn founded_on(mut network: Network, catalogue: &[u8]) -> String {
    network.catalogue = catalogue.to_vec();
    network.founding.catalogue = digest(Domain::Catalogue, catalogue);
    network.id = network.founding.id();
    serde_json::to_string(&network).unwrap()
}

/// Troth 0.1.0 made each `network.json` in that folder with `cluster init`, from the files beside it.
#[test]
fn a_founding_by_the_first_release_is_still_the_agreed_one() {
    let released = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/troth/parties/rules-1");
    for (network, schema) in [("default.json", ""), ("declared.json", " --schema schema.sql")] {
        let site = agree("");
        site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
        fs::create_dir(site.path("net")).unwrap();
        for (from, to) in [(network, "net/network.json"), ("parties.txt", "parties.txt"), ("schema.sql", "schema.sql")]
        {
            fs::copy(released.join(from), site.path(to)).unwrap();
        }
        let first_line = format!("checked network {},", site.network().id);
        for command in [check(1, "net"), join(0, "net")] {
            assert!(succeed(&site, &(command + schema)).starts_with(&first_line));
        }
    }
}

#[test]
fn every_command_asks_for_an_update_if_the_rules_are_too_new() {
    let site = agree("");
    succeed(&site, &format!("cluster init net {AGREED}"));
    succeed(&site, &join(0, "net"));
    let mut catalogue = site.network().catalogue;
    assert_eq!(Catalogue::rules_of(&catalogue), Ok(Rules::NEWEST));
    catalogue[4] = 200;
    let network = founded_on(site.network(), &catalogue);
    for file in ["net/network.json", "net/server-0/network.json"] {
        site.write(file, &network);
    }
    let mirror = format!("mirror mirror --network net/network.json --listen 127.0.0.1:{}", site.ports.first());
    let sql = "sql --network net/network.json --home home";
    for command in [&check(1, "net"), &join(1, "net"), "serve net/server-0", &mirror, sql] {
        let output = run(&site, command);
        output.expect_complaint(&["version 200 of the rules", "update Troth"]);
        assert!(!output.stderr.contains("damaged"), "{command}: {}", output.stderr);
    }
}

/// Quotes leave no trace in a catalogue, so under rules 1 this network is the one that version 0.1.0 founded from the file without them.
#[test]
fn a_network_whose_schema_has_a_name_that_is_now_reserved_can_be_checked_joined_and_queried() {
    let mut site = agree("");
    let quoted = r#"CREATE TABLE funds (id INT PRIMARY KEY, charity INT, name TEXT, "begin" INT DEFAULT 1 CHECK ("begin" > 0));
                    CREATE TABLE "commit" ("start" INT PRIMARY KEY);"#;
    site.write("quoted.sql", quoted);
    site.write("bare.sql", quoted.replace('"', ""));
    run(&site, &format!("cluster init net {AGREED} --schema bare.sql")).expect_complaint(&["write \"begin\""]);
    succeed(&site, &format!("cluster init net {AGREED} --schema quoted.sql"));
    run(&site, &(check(1, "net") + " --schema bare.sql")).expect_complaint(&["write \"begin\""]);
    let mut tables = Catalogue::decode(&site.network().catalogue).unwrap().tables().to_vec();
    tables.truncate(1 + tables.iter().position(|table| table.name == system::quotas::NAME).unwrap());
    found_again(
        &site,
        Catalogue::with_rules(Rules::V1, tables),
        Quota { bytes: 50_000_000_000, bytes_per_day: 1_000_000_000 },
    );

    succeed(&site, &(check(1, "net") + " --schema bare.sql"));
    for n in 0..4 {
        succeed(&site, &(join(n, "net") + " --schema bare.sql"));
        site.serve(n.into());
    }
    let query = r#"SELECT f."begin", "start" FROM funds f LEFT JOIN "commit" ON "start" = f.id"#;
    assert_eq!(site.sql_with(&["--key", "11.key"], query).expect("verified")["rows"], json!([[1, null]]));
}

/// Version 0.1.0 founded networks from such files without being asked to.
#[test]
fn a_founding_from_early_unix_times_is_checked_and_joined_on_request() {
    let site = agree("");
    site.write("entries.csv", "id,charity,fund,kind,amount,at\n1,1,701,donation,5,46085\n");
    let load = "--load entries=entries.csv";
    for command in [format!("cluster init founded {AGREED}"), check(1, "founded"), join(0, "founded")] {
        run(&site, &format!("{command} {load}")).expect_complaint(&["line 2", "--unix-seconds"]);
        succeed(&site, &format!("{command} {load} --unix-seconds"));
    }
}
