//! A validator asks its peers where to begin after a state sync, and believes none of them.

use crate::{
    harness::{Site, payment, until},
    mirrors::url,
    rejoining::{DATA, assert_server_0_is_whole_and_votes},
    relay::relay,
};
use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};
use troth_model::{Hash, Height, wire};
use troth_node::Anchor;

const LIES: [fn(&mut Anchor); 6] = [
    |anchor| anchor.header.state = Hash::default(),
    |anchor| anchor.header.next_committee = Hash::default(),
    |anchor| anchor.header.height = Height(u64::MAX),
    |anchor| anchor.header.block = Hash::default(),
    |anchor| *anchor.finalization.iter_mut().nth_back(8).unwrap() ^= 1,
    |anchor| anchor.finalization.clear(),
];

#[test]
fn false_anchors_are_never_used_and_do_not_keep_out_a_true_one() {
    let mut site = Site::openhand(4);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    site.kill([0]);
    fs::remove_dir_all(site.path(DATA)).unwrap();

    let lies_told = Arc::new(AtomicUsize::new(0));
    let is_truth_told = Arc::new(AtomicBool::new(false));
    let peer = |is_liar: bool| {
        let (voter, lies_told, is_truth_told) = (url(&site, 1), lies_told.clone(), is_truth_told.clone());
        relay(move |request| {
            let mut response = request.pass_to(&voter)?;
            if request.target == "/v1/anchor" && is_liar {
                let mut anchor: Anchor = wire::decode(&response.body, usize::MAX, "anchor").ok()?;
                LIES[lies_told.fetch_add(1, Relaxed) % LIES.len()](&mut anchor);
                response.body = wire::encode(&anchor);
            }
            (request.target != "/v1/anchor" || is_liar || is_truth_told.load(Relaxed)).then_some(response)
        })
    };
    site.redirect_state_sync(0, [true, true, true, false].map(peer));
    site.serve_aloud(0);
    let has_begun = || site.read("said-0").contains("fetching a snapshot");
    until("each lie has been told several times", || has_begun() || lies_told.load(Relaxed) > 4 * LIES.len());
    assert!(!has_begun());

    is_truth_told.store(true, Relaxed);
    assert_server_0_is_whole_and_votes(&site);
    assert_eq!(site.read("said-0").matches("installed the snapshot").count(), 1);
}
