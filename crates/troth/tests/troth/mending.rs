//! Damage is mended from peers, wherever it is found. A disk that fails stops the server, and harms nothing.

use crate::{
    harness::{Site, signal, until},
    rejoining::{DATA, EVERYTHING, assert_server_0_is_whole_and_votes, files_in, from_server_0, site, write_some},
};
use rustix::process::Signal;
use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::Write,
    net::TcpStream,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

/// Each of the log's files begins with a head, and what the engine stores comes after it.
const HEAD: Range<usize> = 0..4096;
const BODY: Range<usize> = 4096..usize::MAX;
const DAMAGED: &str = "the log of blocks and votes is damaged";
/// Words from the names of the log's folders.
const KINDS: [&str; 6] = ["votes", "0-blocks-", "0-certificates-", "marshal-cache", "gate", "seen"];

/// Spoils one byte in 50, in place.
fn damage(path: &Path, bytes: Range<usize>) {
    let file = File::options().write(true).open(path).unwrap();
    let length = file.metadata().unwrap().len() as usize;
    (bytes.start..bytes.end.min(length)).step_by(50).for_each(|at| file.write_all_at(b"?", at as u64).unwrap());
}

fn log_files(site: &Site, kind: &str) -> Vec<PathBuf> {
    let log = site.path(DATA).join("log");
    let mut files = if log.exists() { files_in(&log) } else { Vec::new() };
    files.retain(|file| file.parent().unwrap().file_name().unwrap().to_str().unwrap().contains(kind));
    files
}

fn damage_log(site: &Site, kind: &str, bytes: Range<usize>) {
    let files = log_files(site, kind);
    assert!(!files.is_empty(), "the log has no {kind}");
    files.iter().for_each(|file| damage(file, bytes.clone()));
}

fn has_set_its_log_aside(site: &Site) -> bool {
    site.path(DATA).join("damaged").exists()
}

fn await_blocks(site: &Site, count: u64) {
    let height = || site.sql("SELECT 1 FROM funds").expect("verified")["height"].as_u64().unwrap();
    let awaited = height() + count;
    until("the chain has grown", || height() > awaited);
}

#[test]
fn a_log_that_cannot_be_opened_is_set_aside() {
    let mut site = site();
    for (round, kind) in (1..).zip(KINDS) {
        write_some(&site, round);
        until("server 0 has saved its gate", || site.path(DATA).join("log/server-0-gate").exists());
        site.kill([0]);
        damage_log(&site, kind, HEAD);
        site.serve_aloud(0);
        until(kind, || site.read("said-0").contains("the damaged log is now in"));
        assert_eq!(from_server_0(&site, EVERYTHING), site.rows(EVERYTHING));
        until("server 0 doubts its votes", || site.read("said-0").contains("sits some out"));
    }
    assert_server_0_is_whole_and_votes(&site);
}

/// The engine takes some of this for a torn write, and drops it without a word.
#[test]
fn damage_within_each_kind_of_file_is_mended() {
    let mut site = site();
    for (round, kind) in (1..).zip(KINDS) {
        write_some(&site, round);
        site.kill([0]);
        // If it met the last damage late, it was killed in the middle of mending that. It must survive this too.
        if log_files(&site, kind).is_empty() {
            assert!(has_set_its_log_aside(&site), "the log has no {kind}");
            site.serve(0);
            assert_eq!(from_server_0(&site, EVERYTHING), site.rows(EVERYTHING), "before {kind}");
            until(kind, || !log_files(&site, kind).is_empty());
            site.kill([0]);
        }
        damage_log(&site, kind, BODY);
        site.serve(0);
        assert_eq!(from_server_0(&site, EVERYTHING), site.rows(EVERYTHING), "{kind}");
    }
    assert_server_0_is_whole_and_votes(&site);
}

#[test]
fn a_damaged_block_is_mended_when_a_peer_asks_for_it() {
    let mut site = site();
    let url = site.network().servers[3].url.clone();
    let others = [site.pid(1), site.pid(2)];
    let send_others = |sent| others.iter().for_each(|&pid| signal(pid, sent));
    site.kill([3]);
    await_blocks(&site, 12);
    // Server 3 draws lots for whom to ask for the blocks that it missed, so server 0 must be the only one to have them.
    send_others(Signal::STOP);
    damage_log(&site, "0-blocks-values", BODY);
    site.serve(3);
    until("server 0 reads a damaged block", || site.read("net/server-0/log").contains(DAMAGED));
    send_others(Signal::CONT);
    until("server 3 answers", || site.sql_with(&["--server", &url], "SELECT 1 FROM funds").code == 0);
    assert_server_0_is_whole_and_votes(&site);
    assert!(has_set_its_log_aside(&site));
}

/// Here the damage is met while the server is voting and executing.
#[test]
fn a_damaged_block_is_mended_when_a_mirror_asks_for_it() {
    let mut site = site();
    site.kill([0]);
    site.set(0, "feed_bytes", 0);
    site.serve_aloud(0);
    from_server_0(&site, EVERYTHING);
    let url = site.network().servers[0].url.clone();
    let newest = || site.sql_with(&["--server", &url], "SELECT 1 FROM funds").expect("verified");
    let missed = newest()["height"].as_u64().unwrap();
    until("server 0 has signed a much later block", || {
        let newest = newest();
        newest["height"].as_u64() > Some(missed + 12) && newest["signers"].as_array().unwrap().contains(&0.into())
    });

    assert!(!site.read("said-0").contains(DAMAGED));
    damage_log(&site, "0-blocks-values", BODY);
    let mut mirror = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    write!(mirror, "GET /v1/blocks?from={missed} HTTP/1.1\r\nhost: troth\r\n\r\n").unwrap();
    until("server 0 reads a damaged block", || site.read("said-0").contains(DAMAGED));
    assert_server_0_is_whole_and_votes(&site);
    assert!(has_set_its_log_aside(&site));
}

#[test]
fn a_damaged_log_stays_in_place_until_peers_prove_a_state() {
    let mut site = site();
    write_some(&site, 1);
    site.kill([0, 1]);
    damage_log(&site, "0-blocks-", HEAD);
    site.serve_aloud(0);
    until("server 0 complains", || site.read("said-0").contains("needs a state from its peers"));
    assert!(!has_set_its_log_aside(&site));

    site.serve(1);
    assert_server_0_is_whole_and_votes(&site);
    assert!(has_set_its_log_aside(&site));
}

#[test]
fn servers_that_are_all_ahead_of_their_logs_say_so_and_lose_nothing() {
    let mut site = site();
    write_some(&site, 1);
    let log = |site: &Site, server, name| site.path(format!("net/server-{server}/data/{name}"));
    // A server saves its state every 3 s, which is 12 blocks.
    await_blocks(&site, 40);
    site.kill(0..4);
    for server in 0..4 {
        fs::rename(log(&site, server, "log"), log(&site, server, "whole")).unwrap();
        fs::create_dir(log(&site, server, "log")).unwrap();
        site.serve_aloud(server);
    }
    let says = |said: String| said.lines().any(|line| line.contains("called synced") && line.contains("will not help"));
    until("all say what is wrong", || (0..4).all(|server| says(site.read(&format!("said-{server}")))));

    site.kill(0..4);
    for server in 0..4 {
        fs::remove_dir_all(log(&site, server, "log")).unwrap();
        fs::rename(log(&site, server, "whole"), log(&site, server, "log")).unwrap();
        site.serve(server);
    }
    assert_server_0_is_whole_and_votes(&site);
}

#[test]
fn a_full_disk_stops_the_server_with_one_error_and_it_resumes() {
    let mut site = site();
    write_some(&site, 1);
    site.kill([0]);
    // No file may grow past this many blocks of 512 bytes. The log meets the first limit, and the state the second.
    for (blocks, error) in
        [(1, "error: the disk of net/server-0/data/log failed"), (2048, "error: the store has run out of disk space")]
    {
        let script = format!("trap '' XFSZ; ulimit -f {blocks}; exec \"$0\" serve net/server-0 --tethered");
        let mut serve = Command::new("sh");
        serve.args(["-c", &script, env!("CARGO_BIN_EXE_troth")]).current_dir(site.path("")).env_clear();
        serve.env("TROTH_MEMORY_DIR", site.memory());
        let mut server = serve.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        until("server 0 stops", || {
            site.sql("UPDATE entries SET amount = amount + 1 WHERE id BETWEEN 2000 AND 2500").expect("committed");
            server.try_wait().unwrap().is_some()
        });
        let output = server.wait_with_output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        let last = said.lines().last().unwrap();
        assert!(last.starts_with(error) && last.contains("File too large") && !said.contains("panic"), "{said}");
        assert_eq!(said.to_lowercase().matches("error:").count() + said.matches("ERROR").count(), 1, "{said}");
        assert_eq!(output.status.code(), Some(1));
    }

    site.serve_aloud(0);
    assert_server_0_is_whole_and_votes(&site);
    assert!(!site.read("said-0").contains("snapshot"), "{}", site.read("said-0"));
}

/// Regression: the engine panicked when it came to delete such a file itself.
#[test]
fn a_running_server_bears_the_loss_of_old_files_of_proposals() {
    let mut site = site();
    site.kill([0]);
    site.serve_aloud(0);
    // These hold the blocks of 64 rounds each.
    let files = || Vec::from_iter(BTreeSet::from_iter(log_files(&site, "verified-value")));
    until("it has an old file", || files().len() > 1);
    let mut files = files();
    let newest = files.pop().unwrap();
    assert!(files.iter().filter(|file| fs::remove_file(file).is_ok()).count() > 0);
    until("it has deleted a later file", || !newest.exists() || site.read("said-0").contains("error:"));
    assert!(!site.read("said-0").contains("error:"), "{}", site.read("said-0"));
    assert_server_0_is_whole_and_votes(&site);
}

/// After each state sync the log begins with an empty block, and those have one size, so the checksum holds.
#[test]
fn a_file_of_blocks_from_an_earlier_log_is_taken_for_damage() {
    let mut site = site();
    let sync_state = |site: &mut Site, blocks| {
        site.kill([0]);
        fs::remove_dir_all(site.path(DATA)).unwrap();
        site.serve(0);
        from_server_0(site, EVERYTHING);
        await_blocks(site, blocks);
        log_files(site, "0-blocks-values").into_iter().min().unwrap()
    };
    let earlier = fs::read(sync_state(&mut site, 20)).unwrap();
    let file = sync_state(&mut site, 4);
    site.kill([0]);
    let length = earlier.len().min(file.metadata().unwrap().len() as usize);
    File::options().write(true).open(file).unwrap().write_all_at(&earlier[..length], 0).unwrap();
    site.serve_aloud(0);
    until("it finds the damage", || site.read("said-0").contains(DAMAGED));
    assert_server_0_is_whole_and_votes(&site);
}
