use std::{process::Command, thread, time::Duration};

use super::*;

mod memory;

/// The folder that holds `net/server`. Dropping it also erases that server's tokens.
struct Root(tempfile::TempDir);

impl Root {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn path(&self) -> &Path {
        self.0.path()
    }

    fn read(&self) -> VoteRecordFolder {
        VoteRecordFolder::read(&self.path().join("net/server")).unwrap()
    }

    fn reboot(&self) {
        self.read().erase_tokens().unwrap();
    }
}

impl Drop for Root {
    fn drop(&mut self) {
        if self.path().join("net/server").exists() {
            self.reboot();
        }
    }
}

fn vote(view: u64) -> Step {
    Step { epoch: 0, view, is_second: true }
}

/// Runs a script beside `net/server`. File times are as coarse as the kernel's tick, so it first lets one pass.
fn shell(root: &Root, script: &str) {
    thread::sleep(Duration::from_millis(20));
    assert!(Command::new("sh").args(["-ec", script]).current_dir(root.path()).status().unwrap().success(), "{script}");
}

fn founded() -> Root {
    let root = Root::new();
    shell(&root, "mkdir -p net/server/data");
    allow_first_start(&root.path().join("net/server")).unwrap();
    root
}

fn vouch_for_view(voted: &mut VoteRecordFolder, view: u64) {
    voted.write(vote(view), Step::default(), false).unwrap();
    voted.vouch(false).unwrap();
}

fn allows_second_history(dir: &Path) -> bool {
    VoteRecordFolder::read(dir).unwrap().allows_second_history()
}

/// What a start finds. It then casts a vote in each of `views`.
fn start(root: &Root, views: &[u64]) -> VoteRecord {
    let dir = root.path().join("net/server");
    let _claim = Claim::take(&dir).unwrap();
    let (mut voted, found) = VoteRecordFolder::open(&dir, false).unwrap();
    views.iter().for_each(|&view| voted.record(vote(view)).unwrap());
    found
}

#[test]
fn no_copy_of_an_older_folder_passes_for_the_last_one() {
    let stories = [
        ("cp -a net/server old", "rm -r net/server; cp -a old net/server"),
        ("cp -a net/server old", "rm -r net/server; mv old net/server"),
        ("cp -a net/server old", "cp -a old/. net/server"),
        ("cp -r net/server old", "cp -r old/. net/server"),
        ("cp -r net/server old", "rm -r net/server/voted/*; cp -r old/. net/server"),
        ("cp -al net/server old", "rm -r net/server; cp -al old net/server"),
        ("tar cf old.tar net", "tar xf old.tar"),
        ("tar cf old.tar net", "rm -r net; tar xf old.tar"),
        ("mv net/server old; cp -a old net/server", "rm -r net/server; mv old net/server"),
        ("mv net old; cp -a old net", "rm -r net; mv old net"),
        ("mv net/server/voted old; cp -a old net/server/voted", "rm -r net/server/voted; mv old net/server/voted"),
    ];
    for (back_up, restore) in stories {
        let root = founded();
        start(&root, &[1, 2]);
        shell(&root, back_up);
        start(&root, &[3]);
        shell(&root, restore);
        // The doubt outlasts a start that ends before its first vote.
        assert_eq!([start(&root, &[]), start(&root, &[9])], [VoteRecord::Doubtful; 2], "{back_up}; {restore}");
        assert_eq!(start(&root, &[]), VoteRecord::Last(vote(9)), "{back_up}; {restore}");
    }
}

/// A new entry in a folder overwrites the only trace of its rename.
#[test]
fn nor_does_one_that_is_put_back_and_then_changed() {
    let stories = [
        ("mv net/server old; cp -a old net/server", "rm -r net/server; mv old net/server; touch net/server/notes"),
        ("mv net old; cp -a old net", "rm -r net; mv old net; touch net/notes"),
        ("mv net/server old; mkdir net/server", "rm -r net/server; mv old net/server; touch net/server/notes"),
    ];
    for (move_aside, put_back) in stories {
        let root = founded();
        start(&root, &[1, 2]);
        shell(&root, move_aside);
        start(&root, &[3]);
        shell(&root, put_back);
        assert_eq!(start(&root, &[9]), VoteRecord::Doubtful, "the old folder passes for the last one: {put_back}");
        assert_eq!(start(&root, &[]), VoteRecord::Last(vote(9)), "{put_back}");
    }
}

/// That is on the same machine. From another, it is the peers that tell: see `simulation/restores`.
#[test]
fn nor_does_one_that_was_left_behind_while_a_copy_ran_elsewhere() {
    let (root, elsewhere) = (founded(), Root::new());
    start(&root, &[1, 2]);
    shell(&elsewhere, &format!("cp -a '{}/net' net", root.path().display()));
    start(&elsewhere, &[3]);
    assert_eq!(start(&root, &[]), VoteRecord::Doubtful, "the old folder passes for the last one");
}

#[test]
fn nor_does_that_copy_once_the_old_folder_has_voted_again() {
    let (root, elsewhere) = (founded(), Root::new());
    start(&root, &[1, 2]);
    shell(&elsewhere, &format!("cp -a '{}/net' net", root.path().display()));
    start(&elsewhere, &[3]);
    start(&root, &[4]);
    assert_eq!([start(&elsewhere, &[]), start(&root, &[])], [VoteRecord::Doubtful, VoteRecord::Last(vote(4))]);
}

/// The operator is another user here, and leaves the server's note as it was.
#[test]
fn a_word_overrules_a_note_for_good() {
    let root = founded();
    start(&root, &[1, 2]);
    let mut voted = VoteRecordFolder::read(&root.path().join("net/server")).unwrap();
    voted.note.take().unwrap().write((0, 0));
    voted.vouch(false).unwrap();
    assert_eq!([start(&root, &[]), start(&root, &[])], [VoteRecord::Last(vote(2)); 2]);
}

#[test]
fn the_record_outlasts_its_data_and_ordinary_work_around_it() {
    let root = founded();
    assert_eq!(start(&root, &[1, 2]), VoteRecord::Last(Step::default()));
    for script in ["cp -a net copy", "mv net/server/data net/server/old", "mkdir net/server/data; touch net/log log"] {
        shell(&root, script);
        assert_eq!(start(&root, &[]), VoteRecord::Last(vote(2)), "{script}");
    }
}

/// The entry points of containers run such commands before every start.
const ENTRY_POINTS: [&str; 4] =
    ["chmod 700 net/server", "chmod -R go-rwx net", "chown -R $(id -u) net", "find net -exec touch -d 2001-01-01 {} +"];

/// As in a container whose home does not last.
fn lose_notes(root: &Root) {
    let voted = VoteRecordFolder::read(&root.path().join("net/server")).unwrap();
    voted.notes(voted.family.unwrap()).for_each(|note| note.remove());
}

#[test]
fn no_change_of_mode_owner_or_times_before_each_start_casts_doubt_or_ends_an_operators_word() {
    for script in ENTRY_POINTS {
        let root = founded();
        let read = || VoteRecordFolder::read(&root.path().join("net/server")).unwrap();
        let start_after_script = |views: &[u64]| {
            shell(&root, script);
            start(&root, views)
        };
        assert_eq!(start_after_script(&[1, 2]), VoteRecord::Last(Step::default()), "{script}");
        assert_eq!(start_after_script(&[]), VoteRecord::Last(vote(2)), "{script}");
        assert_eq!(start_after_script(&[3]), VoteRecord::Last(vote(2)), "{script}");

        shell(&root, "mv net/server original; cp -a original net/server");
        read().bound_liars(0).unwrap();
        assert_eq!((start_after_script(&[]), read().liars_max()), (VoteRecord::Doubtful, Some(0)), "{script}");
        read().vouch(false).unwrap();
        lose_notes(&root);
        assert_eq!(start_after_script(&[4]), VoteRecord::Last(vote(3)), "{script}");

        shell(&root, "rm -r net/server; mv original net/server");
        assert_eq!(start_after_script(&[]), VoteRecord::Doubtful, "{script}");
    }
}

#[test]
fn a_folder_that_is_put_back_where_no_note_lasts_is_in_doubt_and_loses_its_bound() {
    for script in ENTRY_POINTS.into_iter().chain(["true"]) {
        let root = founded();
        let read = || VoteRecordFolder::read(&root.path().join("net/server")).unwrap();
        start(&root, &[1, 2]);
        read().bound_liars(0).unwrap();
        shell(&root, "mv net/server old; cp -a old net/server");
        start(&root, &[3]);
        lose_notes(&root);
        shell(&root, "rm -r net/server; mv old net/server");
        shell(&root, script);
        assert_eq!((start(&root, &[]), read().liars_max()), (VoteRecord::Doubtful, None), "{script}");
    }
}

/// The copy that ran meanwhile may have had another home.
#[test]
fn a_folders_own_note_excuses_no_rename_that_its_parent_bears_out() {
    for folder in ["net", "net/server", "net/server/voted"] {
        let root = founded();
        // A server that begins without a record leaves a note.
        root.reboot();
        start(&root, &[1, 2]);
        shell(&root, &format!("mv {folder} old; mv old {folder}"));
        assert_eq!(start(&root, &[]), VoteRecord::Doubtful, "{folder}");
    }
}

#[test]
fn a_note_is_no_witness_for_a_folder_that_holds_it() {
    let root = founded();
    // A server that begins without a record leaves a note.
    root.reboot();
    start(&root, &[1]);
    let note = VoteRecordFolder::read(&root.path().join("net/server")).unwrap().note.unwrap();
    assert!(note.is_outside(root.path()));
    assert!(!note.is_outside(&std::env::temp_dir().canonicalize().unwrap()));
}

#[test]
fn a_known_incarnation_outlasts_votes_and_the_data_and_is_no_ground_for_doubt() {
    let root = founded();
    let dir = root.path().join("net/server");
    let mut voted = VoteRecordFolder::open(&dir, false).unwrap().0;
    [7, 12].into_iter().for_each(|view| voted.record_incarnation(view).unwrap());
    voted.record_doubt().and_then(|()| voted.record(vote(13))).unwrap();
    shell(&root, "rm -r net/server/data");
    assert_eq!(
        (start(&root, &[]), VoteRecordFolder::read(&dir).unwrap().incarnation()),
        (VoteRecord::Last(vote(13)), Some(12))
    );
}

#[test]
fn a_folder_that_is_taken_to_another_machine_before_its_first_start_has_no_record() {
    for script in
        ["true", "mv net/server old; cp -a old net/server", "mv net old; mv old net", "rm -r net/server/voted"]
    {
        let root = founded();
        shell(&root, script);
        root.reboot();
        assert_eq!(start(&root, &[]), VoteRecord::Missing, "{script}");
        // A crash in the middle of making the first mark.
        shell(&root, "mkdir -p net/server/voted/draft; touch net/server/voted/draft/identity");
        assert_eq!([start(&root, &[1]), start(&root, &[])], [VoteRecord::Missing, VoteRecord::Last(vote(1))]);
    }
}

#[test]
fn where_every_start_is_a_restore_a_word_holds_for_one_start() {
    let root = founded();
    let dir = root.path().join("net/server");
    let start = || VoteRecordFolder::open(&dir, true).unwrap().1;
    assert_eq!(start(), VoteRecord::Doubtful);
    vouch_for_view(&mut VoteRecordFolder::read(&dir).unwrap(), 5);
    assert_eq!([start(), start()], [VoteRecord::Last(vote(5)), VoteRecord::Doubtful]);
}

#[test]
fn a_bound_on_liars_lasts_until_the_next_vote_and_no_copy_keeps_it() {
    let root = founded();
    let read = || VoteRecordFolder::read(&root.path().join("net/server")).unwrap();
    start(&root, &[1, 2]);
    read().vouch(false).unwrap();
    [0, 1].into_iter().for_each(|liars| read().bound_liars(liars).unwrap());
    assert_eq!([start(&root, &[]), start(&root, &[])], [VoteRecord::Last(vote(2)); 2]);
    assert_eq!(read().liars_max(), Some(1));

    shell(&root, "cp -a net/server old");
    start(&root, &[3]);
    assert_eq!(read().liars_max(), None);
    shell(&root, "cp -a old/. net/server");
    assert_eq!((start(&root, &[]), read().liars_max()), (VoteRecord::Doubtful, None));
    read().bound_liars(0).unwrap();
    assert_eq!((start(&root, &[]), read().liars_max()), (VoteRecord::Doubtful, Some(0)));
}

#[test]
fn so_does_the_word_for_a_second_history() {
    let root = founded();
    let dir = root.path().join("net/server");
    let give = || VoteRecordFolder::read(&dir).unwrap().write_bound(SECOND_HISTORY).unwrap();
    start(&root, &[1, 2]);
    give();
    assert_eq!((start(&root, &[]), allows_second_history(&dir)), (VoteRecord::Last(vote(2)), true));
    assert_eq!(VoteRecordFolder::read(&dir).unwrap().liars_max(), None);
    shell(&root, "cp -a net/server old");
    start(&root, &[3]);
    assert!(!allows_second_history(&dir));
    shell(&root, "cp -a old/. net/server");
    assert_eq!((start(&root, &[]), allows_second_history(&dir)), (VoteRecord::Doubtful, false));

    give();
    shell(&root, "mv net/server aside; mv aside net/server");
    start(&root, &[]);
    assert!(!allows_second_history(&dir));
}

/// That word erases the record, so a server that lost it and nothing else would pass for whole.
#[test]
fn taking_back_the_word_for_a_second_history_leaves_a_doubt() {
    for starts_between in [false, true] {
        let root = founded();
        let read = || VoteRecordFolder::read(&root.path().join("net/server")).unwrap();
        start(&root, &[1, 2]);
        read().vouch(true).unwrap();
        if starts_between {
            start(&root, &[]);
        }
        read().bound_liars(0).unwrap();
        assert_eq!((start(&root, &[]), read().liars_max()), (VoteRecord::Doubtful, Some(0)));
        assert!(!read().allows_second_history());
    }
}

#[test]
fn a_plain_vouching_does_not_replace_the_word_for_a_second_history() {
    let root = founded();
    let read = || VoteRecordFolder::read(&root.path().join("net/server")).unwrap();
    start(&root, &[1, 2]);
    read().vouch(true).unwrap();
    assert!(read().vouch(false).unwrap_err().to_string().contains("troth disk restored"));
    read().vouch(true).unwrap();
    assert!(read().allows_second_history());
}

#[test]
fn nor_does_a_folder_that_is_moved_aside_and_put_back() {
    let root = founded();
    let read = || VoteRecordFolder::read(&root.path().join("net/server")).unwrap();
    start(&root, &[1, 2]);
    read().bound_liars(0).unwrap();
    shell(&root, "mv net/server old; cp -a old net/server");
    start(&root, &[3]);
    shell(&root, "rm -r net/server; mv old net/server");
    assert_eq!((start(&root, &[]), read().liars_max()), (VoteRecord::Doubtful, None));
    // One that is given after the move holds.
    read().bound_liars(0).unwrap();
    assert_eq!((start(&root, &[]), read().liars_max()), (VoteRecord::Doubtful, Some(0)));
}

#[test]
fn where_every_start_is_a_restore_a_bound_holds_for_one_start() {
    let root = founded();
    let dir = root.path().join("net/server");
    let start = || VoteRecordFolder::open(&dir, true).unwrap().0.liars_max();
    VoteRecordFolder::read(&dir).unwrap().bound_liars(0).unwrap();
    assert_eq!([start(), start()], [Some(0), None]);
}

#[test]
fn a_promise_is_recorded_beside_the_vote_and_ends_neither_a_doubt_nor_a_bound() {
    let stories = [
        ("true", VoteRecord::Last(vote(2))),
        ("touch net/server/voted/restored", VoteRecord::Doubtful),
        ("mv net/server old; cp -a old net/server", VoteRecord::Doubtful),
        ("rm -r net/server/voted", VoteRecord::Doubtful),
    ];
    for (loss, record) in stories {
        let root = founded();
        let dir = root.path().join("net/server");
        let read = || VoteRecordFolder::read(&dir).unwrap();
        start(&root, &[1, 2]);
        shell(&root, loss);
        start(&root, &[]);
        read().bound_liars(0).unwrap();
        let mut voted = VoteRecordFolder::open(&dir, false).unwrap().0;
        [6, 7, 6].into_iter().for_each(|view| voted.record_promise(vote(view)).unwrap());
        assert_eq!((start(&root, &[]), read().liars_max()), (record, Some(0)), "{loss}");
        assert_eq!(read().genuine().map(|(_, mark)| mark.promise), Some(vote(7)), "{loss}");

        voted.record(vote(9)).unwrap();
        voted.record_promise(vote(8)).unwrap();
        assert_eq!((start(&root, &[]), read().liars_max()), (VoteRecord::Last(vote(9)), None), "{loss}");
    }
}

/// A disk that is rolled back keeps its inode numbers and birth times, as an entry does that is renamed.
#[test]
fn no_rollback_brings_back_a_word_that_a_start_has_used() {
    let root = founded();
    let dir = root.path().join("net/server");
    let mark = || VoteRecordFolder::read(&dir).unwrap().genuine().unwrap().0.to_owned();
    vouch_for_view(&mut VoteRecordFolder::read(&dir).unwrap(), 5);
    let snapshot = mark();
    let (mut voted, found) = VoteRecordFolder::open(&dir, true).unwrap();
    assert_eq!(found, VoteRecord::Last(vote(5)));
    voted.record(vote(9)).unwrap();
    // Nor does a later word count for the older disk.
    for is_vouched_again in [false, true] {
        if is_vouched_again {
            vouch_for_view(&mut root.read(), 9);
        }
        fs::rename(mark(), &snapshot).unwrap();
        assert_eq!(VoteRecordFolder::open(&dir, true).unwrap().1, VoteRecord::Doubtful);
    }
}

#[test]
fn no_rollback_brings_back_a_bound_that_a_start_has_used() {
    let root = founded();
    let dir = root.path().join("net/server");
    VoteRecordFolder::read(&dir).unwrap().bound_liars(0).unwrap();
    shell(&root, "mkdir snapshot; mv net/server/voted/liars-* snapshot");
    VoteRecordFolder::open(&dir, true).unwrap();
    shell(&root, "mv snapshot/* net/server/voted");
    assert_eq!(VoteRecordFolder::read(&dir).unwrap().liars_max(), Some(0));
    assert_eq!(VoteRecordFolder::open(&dir, true).unwrap().0.liars_max(), None);
}

fn give_key(dir: &Path) {
    let seed: [u8; 32] = rand::random();
    fs::write(dir.join("key"), String::from_iter(seed.map(|byte| format!("{byte:02x}")))).unwrap();
}

fn founded_with_key() -> Root {
    let root = Root::new();
    let dir = root.path().join("net/server");
    fs::create_dir_all(&dir).unwrap();
    give_key(&dir);
    allow_first_start(&dir).unwrap();
    root
}

#[test]
fn an_unused_word_does_not_overrule_the_note_of_a_copy_that_has_run_since() {
    let (root, elsewhere) = (founded_with_key(), Root::new());
    start(&root, &[1, 2]);
    VoteRecordFolder::read(&root.path().join("net/server")).unwrap().vouch(false).unwrap();
    shell(&elsewhere, &format!("cp -a '{}/net' net", root.path().display()));
    start(&elsewhere, &[3]);
    assert_eq!(start(&root, &[]), VoteRecord::Doubtful);
}

#[test]
fn the_record_of_one_key_says_nothing_of_another() {
    let root = founded_with_key();
    start(&root, &[1, 2]);
    root.reboot();
    give_key(&root.path().join("net/server"));
    assert_eq!([start(&root, &[1]), start(&root, &[])], [VoteRecord::Doubtful, VoteRecord::Last(vote(1))]);
}

/// Only root can write in another user's folder, so this shows nothing to anyone else.
#[test]
fn what_root_says_of_a_server_is_left_to_the_servers_user() {
    if rustix::process::geteuid().is_root() {
        let root = Root::new();
        shell(&root, "mkdir server; chown 65534 server");
        let dir = root.path().join("server");
        VoteRecordFolder::read(&dir).unwrap().bound_liars(0).unwrap();
        shell(&root, "test -z \"$(find server -type d ! -user 65534)\"");
        assert_eq!(VoteRecordFolder::open(&dir, true).unwrap().0.liars_max(), Some(0));
    }
}

/// Any local user can work out how the token's name begins.
#[test]
fn nothing_in_shared_memory_can_block_a_vouching() {
    let root = founded();
    let dir = root.path().join("net/server");
    let mut voted = VoteRecordFolder::read(&dir).unwrap();
    let token = voted.copy.token.prefix.clone();
    fs::create_dir_all(Path::new(&token).join("so that it cannot be removed")).unwrap();
    vouch_for_view(&mut voted, 5);
    let found = VoteRecordFolder::open(&dir, true).unwrap().1;
    fs::remove_dir_all(token).unwrap();
    assert_eq!(found, VoteRecord::Last(vote(5)), "a stranger has blocked the vouching");
}

/// Where `fs.protected_hardlinks` is 0, any local user can link another's file.
#[test]
fn no_link_brings_back_a_token_that_a_start_has_used() {
    let root = founded();
    let dir = root.path().join("net/server");
    let mut voted = VoteRecordFolder::read(&dir).unwrap();
    vouch_for_view(&mut voted, 5);
    let snapshot = voted.genuine().unwrap().0.to_owned();
    let prefix = voted.copy.token.prefix.clone();
    let mut listed = fs::read_dir(shared_memory()).unwrap().map(|entry| entry.unwrap().path());
    let token = listed.find(|path| path.display().to_string().starts_with(&prefix)).unwrap();
    let kept = tempfile::tempdir_in(shared_memory()).unwrap();
    drop(fs::hard_link(&token, kept.path().join("link")));

    let (mut voted, _) = VoteRecordFolder::open(&dir, true).unwrap();
    voted.record(vote(9)).unwrap();
    fs::rename(voted.genuine().unwrap().0, snapshot).unwrap();
    drop(fs::rename(kept.path().join("link"), &token));
    assert_eq!(VoteRecordFolder::open(&dir, true).unwrap().1, VoteRecord::Doubtful);
}

#[test]
fn a_word_becomes_a_incarnation_before_it_is_used_up() {
    let root = founded();
    let dir = root.path().join("net/server");
    start(&root, &[1, 2]);
    // A second word must not raise it, or the folder would take its copy's next incarnation for its own.
    for incarnation in [2, 2] {
        VoteRecordFolder::read(&dir).unwrap().vouch(false).unwrap();
        assert_eq!([start(&root, &[]), start(&root, &[])], [VoteRecord::Last(vote(2)); 2]);
        assert_eq!(VoteRecordFolder::read(&dir).unwrap().incarnation(), Some(incarnation));
    }
}

#[test]
fn of_the_copies_on_one_machine_only_the_last_to_start_may_sign() {
    let (root, elsewhere) = (founded_with_key(), Root::new());
    let run = |root: &Root| {
        let mut voted = VoteRecordFolder::open(&root.path().join("net/server"), false).unwrap().0;
        voted.note_start().unwrap();
        voted
    };
    let mut original = run(&root);
    original.record(vote(2)).unwrap();
    shell(&elsewhere, &format!("cp -a '{}/net' net", root.path().display()));
    assert!(!original.has_later_start());
    let copy = run(&elsewhere);
    assert_eq!([original.has_later_start(), copy.has_later_start()], [true, false]);
    // As after a state sync.
    original.note_start().unwrap();
    assert_eq!([original.has_later_start(), copy.has_later_start()], [true, false]);
    assert_eq!(original.vote_record(), VoteRecord::Doubtful);
}

#[test]
fn a_process_that_a_peer_has_told_of_a_copy_stays_replaced_through_a_state_sync() {
    let root = founded_with_key();
    let mut voted = VoteRecordFolder::open(&root.path().join("net/server"), false).unwrap().0;
    voted.note_start().unwrap();
    voted.record_doubt().unwrap();
    assert!(!voted.has_later_start(), "an old folder that is started again may take over");
    voted.record(vote(2)).unwrap();
    voted.record_doubt().unwrap();
    voted.note_start().unwrap();
    assert!(voted.has_later_start());
}

/// Its view would hide every incarnation until the new chain had passed it.
#[test]
fn an_incarnation_is_not_known_in_another_network_or_history() {
    let root = founded_with_key();
    let dir = root.path().join("net/server");
    VoteRecordFolder::read(&dir).unwrap().record_incarnation(900).unwrap();
    root.reboot();
    give_key(&dir);
    let mut voted = VoteRecordFolder::read(&dir).unwrap();
    assert_eq!(voted.incarnation(), None);
    voted.record_incarnation(7).unwrap();
    assert_eq!(VoteRecordFolder::read(&dir).unwrap().incarnation(), Some(7));
    voted.begin_second_history().unwrap();
    assert_eq!(VoteRecordFolder::read(&dir).unwrap().incarnation(), None);
}

/// The server may not write to a file that root has made. Not even root can write to this one.
#[test]
fn a_doubt_that_is_there_already_is_not_written_again() {
    let root = founded();
    shell(&root, "mkdir net/server/voted/restored");
    assert_eq!(VoteRecordFolder::open(&root.path().join("net/server"), true).unwrap().1, VoteRecord::Doubtful);
}

#[test]
fn a_candidates_incarnation_uses_up_an_operators_word() {
    let root = founded();
    let dir = root.path().join("net/server");
    VoteRecordFolder::read(&dir).unwrap().vouch(false).unwrap();
    let (mut voted, _) = VoteRecordFolder::open(&dir, false).unwrap();
    let incarnation = voted.prepare_for_admission(None).unwrap();
    assert!(incarnation > Some(0));
    assert_eq!(voted.prepare_for_admission(incarnation).unwrap(), incarnation);
    assert!(!voted.take_vouching());
}
