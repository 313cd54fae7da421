use super::*;
use troth_model::Timestamp;

const NETWORK: Hash = Hash([7; 32]);

fn header(height: u8, time: u8) -> Header {
    let zeros = Header::deserialize(&mut &[0; 512][..]).unwrap();
    Header { height: Height(height.into()), time: Timestamp(time.into()), block: Hash([time; 32]), ..zeros }
}

fn read(dir: &Path) -> ExecutedRecord {
    ExecutedRecord::read(dir, NETWORK).unwrap()
}

fn stored(dir: &Path) -> (Option<u64>, bool) {
    (read(dir).newest().map(|block| block.height.0), read(dir).is_complete())
}

#[test]
fn a_new_record_is_complete_only_once_the_log_has_been_replayed() {
    let dir = tempfile::tempdir().unwrap();
    assert_eq!(stored(dir.path()), (None, false));
    let record = read(dir.path());
    record.note(&header(5, 5), Height(6));
    record.close();
    assert_eq!(stored(dir.path()), (Some(5), false));
    record.note(&header(6, 6), Height(6));
    assert_eq!(stored(dir.path()), (Some(6), true));
}

#[test]
fn a_replay_does_not_lower_the_record_but_a_block_of_another_history_does() {
    let dir = tempfile::tempdir().unwrap();
    read(dir.path()).note(&header(9, 9), Height(0));
    read(dir.path()).note(&header(5, 5), Height(9));
    assert_eq!(stored(dir.path()), (Some(9), true));
    read(dir.path()).note(&header(6, 20), Height(5));
    assert_eq!(stored(dir.path()), (Some(6), true));
}

#[test]
fn a_record_that_was_left_open_in_another_boot_names_its_block_but_is_not_complete() {
    let dir = tempfile::tempdir().unwrap();
    let record = read(dir.path());
    record.note(&header(8, 8), Height(0));
    record.0.lock().writer.as_mut().unwrap().fingerprints.open = Some(1);
    record.note(&header(9, 9), Height(0));
    assert_eq!(stored(dir.path()), (Some(9), false));
    record.close();
    assert_eq!(stored(dir.path()), (Some(9), true));
}

#[test]
fn a_record_is_not_complete_for_another_log() {
    let dir = tempfile::tempdir().unwrap();
    read(dir.path()).note(&header(9, 9), Height(0));
    fs::create_dir_all(dir.path().join(LOG)).unwrap();
    File::create(dir.path().join(LOG).join(format!("{LABEL}{NETWORK}"))).unwrap();
    assert_eq!(stored(dir.path()), (Some(9), false));
}

#[test]
fn a_record_that_is_damaged_or_of_another_network_names_no_block() {
    let dir = tempfile::tempdir().unwrap();
    read(dir.path()).note(&header(9, 9), Height(0));
    assert_eq!(ExecutedRecord::read(dir.path(), Hash::default()).unwrap().newest(), None);
    let path = dir.path().join(EXECUTED);
    let whole = fs::read(&path).unwrap();
    for at in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 1;
        for damaged in [&flipped[..], &whole[..at]] {
            fs::write(&path, damaged).unwrap();
            assert_eq!(stored(dir.path()), (None, false));
        }
    }
}

/// Without the flag for a unique id, any kernel answers as those before 6.8 do.
#[cfg(target_os = "linux")]
#[test]
fn a_mount_id_that_can_be_reused_does_not_vouch_for_the_cache() {
    assert_eq!(super::unique_mount_id(&std::env::temp_dir(), rustix::fs::StatxFlags::MNT_ID), None);
}
