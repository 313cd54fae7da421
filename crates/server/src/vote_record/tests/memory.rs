//! When a start is trusted, and when it is suspect.

use super::*;

const CLEARANCE: Clearance = Clearance { epoch: 3, abstained_through: 40 };

fn open(root: &Root) -> VoteRecordFolder {
    VoteRecordFolder::open(&root.path().join("net/server"), false).unwrap().0
}

fn snapshot(root: &Root) -> PathBuf {
    root.read().genuine().unwrap().0.to_owned()
}

/// A disk that is rolled back keeps its inode numbers and birth times, as an entry does that is renamed.
fn roll_back(root: &Root, earlier: &Path) {
    fs::rename(snapshot(root), earlier).unwrap();
}

/// Starts the server and has it vote, which ends any suspicion.
fn run(root: &Root, views: &[u64]) -> VoteRecordFolder {
    let mut voted = open(root);
    for &view in views {
        voted.record(vote(view)).and_then(|()| voted.set_clearance(Some(CLEARANCE))).unwrap();
    }
    voted
}

#[test]
fn a_clearance_outlasts_crashes_and_no_reboot() {
    let root = founded();
    run(&root, &[1]).record(vote(2)).unwrap();
    assert_eq!([open(&root).clearance(), open(&root).clearance()], [Some(CLEARANCE); 2]);
    root.reboot();
    assert_eq!([open(&root).clearance(), open(&root).clearance()], [None; 2]);
    assert_eq!(open(&root).vote_record(), VoteRecord::Last(vote(2)));
}

#[test]
fn a_disk_that_has_lost_one_vote_or_one_promise_is_suspect() {
    for write in [VoteRecordFolder::record, VoteRecordFolder::record_promise] {
        let root = founded();
        let (mut voted, earlier) = (run(&root, &[1, 2]), snapshot(&root));
        write(&mut voted, vote(3)).unwrap();
        roll_back(&root, &earlier);
        assert_eq!(open(&root).clearance(), None);
    }
}

#[test]
fn a_record_may_be_one_write_ahead_of_its_copy_which_the_start_then_updates() {
    for (unsent, clearance) in [(3..4, Some(CLEARANCE)), (3..5, None)] {
        let root = founded();
        let (mut voted, copied) = (run(&root, &[1, 2]), snapshot(&root));
        unsent.for_each(|view| _ = voted.write(vote(view), Step::default(), false).unwrap());
        assert_eq!(open(&root).clearance(), clearance);
        roll_back(&root, &copied);
        assert_eq!(open(&root).clearance(), None);
    }
}

#[test]
fn a_snapshot_that_has_merely_one_write_more_than_the_copy_is_suspect() {
    let root = founded();
    let [first, third] = [&[1][..], &[2, 3]].map(|views| (run(&root, views), snapshot(&root)).1);
    roll_back(&root, &first);
    run(&root, &[9]);
    roll_back(&root, &third);
    assert_eq!(open(&root).clearance(), None);
}

#[test]
fn a_suspect_writes_no_copy_before_it_is_cleared() {
    let root = founded();
    run(&root, &[1]);
    root.reboot();
    let mut voted = open(&root);
    voted.record_promise(vote(5)).and_then(|()| voted.record(vote(6))).unwrap();
    assert_eq!(open(&root).clearance(), None);
}

#[test]
fn a_doubt_ends_the_clearance_even_if_the_disk_then_loses_the_doubt() {
    let root = founded();
    let mut voted = run(&root, &[1]);
    voted.record_doubt().and_then(|()| voted.set_clearance(Some(CLEARANCE))).unwrap();
    shell(&root, "rm net/server/voted/restored");
    assert_eq!([voted.clearance(), open(&root).clearance()], [None; 2]);
}

#[test]
fn a_copy_that_is_removed_under_a_running_server_returns_with_its_next_vote() {
    let root = founded();
    let mut voted = run(&root, &[1]);
    root.reboot();
    voted.record(vote(2)).unwrap();
    assert_eq!(open(&root).clearance(), Some(CLEARANCE));
}

/// No folder can have so long a name, and none can be removed that holds a file.
#[test]
fn a_vote_is_refused_only_if_the_copy_can_be_neither_written_nor_erased() {
    for can_be_erased in [true, false] {
        let root = founded();
        let (mut voted, earlier) = (run(&root, &[1]), snapshot(&root));
        let mut listed = fs::read_dir(shared_memory()).unwrap().map(|entry| entry.unwrap().path());
        let copy = listed.find(|path| path.display().to_string().starts_with(&voted.copy.token.prefix)).unwrap();
        if !can_be_erased {
            File::create(copy.join("file")).unwrap();
        }
        voted.copy.token.prefix += &"x".repeat(255);
        assert_eq!(voted.record(vote(2)).is_ok(), can_be_erased);
        drop(fs::remove_file(copy.join("file")));
        roll_back(&root, &earlier);
        assert_eq!(open(&root).clearance().is_none(), can_be_erased);
    }
}

#[test]
fn a_copy_that_others_could_have_made_does_not_count() {
    let root = founded();
    let mut scripts = vec!["chmod 777"];
    scripts.extend(rustix::process::geteuid().is_root().then_some("chown 65534"));
    for script in scripts {
        shell(&root, &format!("{script} '{}'*", run(&root, &[1]).copy.token.prefix));
        assert_eq!(open(&root).clearance(), None, "{script}");
    }
}

#[test]
fn a_promise_outlasts_an_earlier_vote_a_copy_and_a_plain_vouching() {
    let root = founded();
    let mut voted = run(&root, &[1]);
    voted.record_promise(vote(7)).and_then(|()| voted.record(vote(2))).unwrap();
    shell(&root, "mv net/server old; cp -a old net/server");
    root.read().vouch(false).unwrap();
    assert_eq!(open(&root).last_promise(), vote(7));
    root.read().vouch(true).unwrap();
    assert_eq!(open(&root).last_promise(), Step::default());

    shell(&root, "rm -r net/server; cp -a old net/server");
    open(&root).note_other_history().unwrap();
    assert_eq!((open(&root).last_promise(), open(&root).vote_record()), (Step::default(), VoteRecord::Doubtful));
}

#[test]
fn no_word_of_an_operator_outlasts_a_reboot() {
    let root = founded();
    run(&root, &[1]);
    root.read().bound_liars(0).unwrap();
    root.reboot();
    assert_eq!((open(&root).liars_max(), open(&root).vote_record()), (None, VoteRecord::Last(vote(1))));

    for (despite_lost_votes, starts_before) in [(false, false), (true, false), (true, true)] {
        root.read().vouch(despite_lost_votes).unwrap();
        if starts_before {
            assert_eq!(open(&root).clearance(), Some(Clearance::default()));
        }
        root.reboot();
        let voted = open(&root);
        assert_eq!((voted.vote_record(), voted.clearance()), (VoteRecord::Doubtful, None));
        assert!(!voted.allows_second_history());
    }
}

#[test]
fn the_word_for_a_first_start_serves_one_start_of_one_copy() {
    let root = founded();
    shell(&root, "mv net/server image; cp -a image net/server");
    assert_eq!([open(&root).clearance(), open(&root).clearance()], [Some(Clearance::default()); 2]);
    shell(&root, "rm -r net/server; mv image net/server");
    assert_eq!((open(&root).clearance(), open(&root).vote_record()), (None, VoteRecord::Missing));
}

/// Those releases parse a name of six or seven numbers, and doubt any other.
#[test]
fn an_earlier_releases_mark_is_genuine_and_suspect_and_that_release_cannot_read_its_successor() {
    let numbers_in =
        |mark: &Path| Vec::from_iter(mark.file_name().unwrap().to_str().unwrap().split('-').map(String::from));
    for count in [6, 7] {
        let root = founded();
        run(&root, &[1, 2]);
        let mark = snapshot(&root);
        roll_back(&root, &mark.with_file_name(numbers_in(&mark)[..count].join("-")));
        let mut voted = open(&root);
        assert_eq!((voted.vote_record(), voted.clearance()), (VoteRecord::Last(vote(2)), None));
        voted.set_clearance(Some(CLEARANCE)).unwrap();
        assert_eq!((numbers_in(&snapshot(&root)).len(), open(&root).clearance()), (10, Some(CLEARANCE)));
    }
}

#[test]
fn a_chmod_after_a_reboot_needs_no_note_and_no_note_lets_it_hide_a_rename() {
    for script in &ENTRY_POINTS[..3] {
        let root = founded();
        run(&root, &[1]);
        root.reboot();
        shell(&root, script);
        assert_eq!(start(&root, &[2]), VoteRecord::Last(vote(1)), "{script}");

        root.read().vouch(false).unwrap();
        start(&root, &[3]);
        root.reboot();
        shell(&root, "mv net/server net/old; mv net/old net/server");
        shell(&root, script);
        assert_eq!(start(&root, &[]), VoteRecord::Doubtful, "{script}");
    }
}

#[test]
fn a_candidates_incarnation_outlasts_a_crash_and_neither_a_reboot_nor_a_vote() {
    let root = founded();
    root.reboot();
    let first = open(&root).prepare_for_admission(None).unwrap();
    assert_eq!([open(&root).drawn_incarnation, open(&root).prepare_for_admission(first).unwrap()], [first; 2]);
    root.reboot();
    assert!(open(&root).prepare_for_admission(first).unwrap() > first);
    root.reboot();
    let mut voted = open(&root);
    let (second, _) = (voted.incarnation(), voted.prepare_for_admission(first).unwrap());
    assert_eq!([None, first, second].map(|row| open(&root).has_committed_incarnation(row)), [false, true, false]);
    let of_candidate = snapshot(&root);
    run(&root, &[1]);
    roll_back(&root, &of_candidate);
    assert_eq!(open(&root).drawn_incarnation, None);
}

#[test]
fn a_word_that_a_reboot_has_cancelled_calls_for_a_restart_only_if_a_vouching_comes_before_the_next_vote() {
    for (votes, is_revived) in [(&[][..], true), (&[5], false)] {
        let root = founded();
        let dir = root.path().join("net/server");
        let calls = || dir.join(crate::folder::RESTART).exists();
        run(&root, &[1]);
        allow_second_history(&dir, &Claim::take(&dir).unwrap(), Awaited::Nobody, &[]).unwrap();
        root.reboot();
        assert_eq!((open(&root).vote_record(), calls()), (VoteRecord::Doubtful, false));
        run(&root, votes);
        root.read().vouch(false).unwrap();
        assert_eq!(calls(), is_revived);
    }
}
