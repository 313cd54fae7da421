//! No command deletes a file that an operator has put into a server's folder, or takes an unreadable file for a missing one.

use crate::{
    harness::Site,
    restores::{shell, until_ready},
};

#[test]
fn copies_under_the_names_of_scratch_folders_and_drafts_are_not_deleted() {
    let mut site = Site::openhand(1);
    site.kill([0]);
    // A backup by hard links makes the next start copy the state.
    shell(&site, "cd net/server-0/data; echo mine > state/segments.copy; ln state/segments ../../../linked");
    for (copied, scratch) in [("data", "snapshot"), ("data/state", "shortcut")] {
        shell(&site, &format!("cp -a net/server-0/{copied} copy; mv copy net/server-0/data/{scratch}"));
        site.run(&["serve", "net/server-0"]).expect_complaint(&[scratch, "rename it"]);
        shell(&site, &format!("rm -r net/server-0/data/{scratch}"));
    }
    site.serve(0);
    until_ready(&site, 0);
    assert_eq!(site.read("net/server-0/data/state/segments.copy"), "mine\n");

    site.kill([0]);
    shell(&site, "cd net/server-0; mkdir rebuilding; mv data rebuilding");
    site.run(&["disk", "rebuild", "--from", "net/server-0/rebuilding/data", "net/server-0"])
        .expect_complaint(&["rename it"]);
    assert!(site.path("net/server-0/rebuilding/data/state/segments").exists());
}

/// Links that lead nowhere, or in a circle, stand for volumes that are not mounted or that fail.
#[test]
fn an_unreadable_file_does_not_pass_for_a_missing_one() {
    let site = Site::openhand(1);
    assert_eq!(site.run(&["backup", "take", "backup", "--network", "net/network.json"]).code, 0);
    site.kill([0]);
    shell(&site, "cd net/server-0; rm -r data; ln -sf servers.json servers.json.new; mv servers.json.new servers.json");
    site.run(&["backup", "restore", "--lose-later-writes", "backup", "net/server-0"])
        .expect_complaint(&["cannot read", "servers.json"]);
    shell(&site, "cd net/server-0; rm servers.json key; ln -s nowhere key");
    site.run(&["mirror", "net/server-0", "--network", "net/network.json", "--listen", "127.0.0.1:0"])
        .expect_complaint(&["is a voter's folder"]);
}

#[test]
fn a_saved_answer_replaces_only_a_saved_answer() {
    let site = Site::openhand(1);
    for file in ["net/keys/charity-1.key", "net/network.json"] {
        let (before, output) = (site.read(file), site.sql_with(&["--save", file], "SELECT id FROM funds"));
        assert!(output.code != 0 && site.read(file) == before, "{file} was replaced");
    }
    for _ in 0..2 {
        site.sql_with(&["--save", "answer"], "SELECT id FROM funds").expect("verified");
    }
}
