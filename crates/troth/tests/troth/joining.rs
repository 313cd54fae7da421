//! Which folders and keys `troth cluster join --running` takes.

use crate::{
    following::make_newcomer,
    harness::Site,
    restores::{shell, until_ready},
};

#[test]
fn a_link_to_an_empty_folder_and_a_new_volume_are_filled_in_place() {
    let mut site = Site::openhand(1);
    shell(&site, "mkdir -p volume net/server-11/lost+found; ln -s ../volume net/server-10");
    // An earlier try that was killed has left this.
    shell(&site, "mkdir -p volume/.troth-founding-dead/network");
    for server in [10, 11] {
        make_newcomer(&site, server);
        site.serve(server.into());
        until_ready(&site, server);
    }
    assert!(site.path("net/server-10").is_symlink() && site.path("net/server-11/lost+found").exists());
    shell(&site, "test -z \"$(find volume net net/server-11 -maxdepth 1 -name '.troth-founding-*')\"");
    site.run(&["cluster", "init", "volume", "--server", "a"]).expect_complaint(&["not empty"]);
}

#[test]
fn a_members_key_is_refused() {
    let site = Site::openhand(1);
    let join =
        "cluster join slip --running --network net/network.json --key net/keys/charity-1.key --address 127.0.0.1:9";
    site.run(&Vec::from_iter(join.split(' '))).expect_complaint(&["a member's", "needs a new key"]);
    assert!(!site.path("slip").exists());
}
