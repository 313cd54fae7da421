use commonware_runtime::{
    Blob, Clock, Runner, Spawner, Storage, Supervisor, WriteOptions,
    deterministic::{self, Context},
};
use std::path::Path;

use super::*;

async fn open(runtime: Context) -> Result<Wal, Error> {
    let partitions =
        Partitions { own: "wal".into(), votes: "votes".into(), others: vec!["cursor".into()], rotating: Vec::new() };
    Wal::open(runtime, partitions, LogFailure::new(Path::new("log"))).await
}

/// Runs `work` on the log, and then ends the task that writes it, as a crash does.
async fn run<F: Future<Output = ()> + Send>(runtime: &Context, work: impl FnOnce(Wal, Context) -> F + Send + 'static) {
    let server = async move |runtime: Context| work(open(runtime.child("wal")).await.unwrap(), runtime).await;
    runtime.child("server").spawn(server).await.unwrap();
    runtime.sleep(Duration::from_millis(1)).await;
}

fn contents(wal: &Wal, partition: &str) -> Vec<u8> {
    let file = wal.open_file(partition, b"a");
    file.read(0, file.len() as usize).unwrap()
}

async fn append(wal: &Wal, partition: &str, byte: u8) {
    let file = wal.open_file(partition, b"a");
    file.write(file.len(), vec![byte]).unwrap();
    file.sync().await;
}

#[test]
fn a_sync_is_real_from_the_signing_of_a_vote_until_it_is_sent_and_covers_every_earlier_change() {
    deterministic::Runner::default().start(async |runtime| {
        run(&runtime, async |wal, _| {
            append(&wal, "cursor", 1).await;
            wal.note_signing();
            wal.note_sending(); // This one was signed earlier.
            append(&wal, "votes", 2).await;
            append(&wal, "votes", 3).await;
            wal.note_sending();
            append(&wal, "votes", 4).await;
            append(&wal, "cursor", 5).await;
        })
        .await;
        run(&runtime, async |wal, runtime| {
            assert_eq!((contents(&wal, "votes"), contents(&wal, "cursor")), (vec![2, 3], vec![1]));
            append(&wal, "cursor", 6).await;
            runtime.sleep(2 * DELAY).await;
        })
        .await;
        run(&runtime, async |wal, _| assert_eq!(contents(&wal, "cursor"), [1, 6])).await;
    });
}

#[test]
fn the_log_stays_small_and_a_removed_file_does_not_come_back() {
    deterministic::Runner::default().start(async |runtime| {
        run(&runtime, async |wal, _| {
            let removed = wal.open_file("votes", b"old");
            removed.write(0, vec![7]).unwrap();
            wal.remove("votes", Some(b"old"));
            removed.write(1, vec![8]).unwrap();
            assert_eq!(removed.read(0, 1).unwrap(), [7]);
            for byte in 0..30 {
                wal.open_file("votes", b"a").write(0, vec![byte; 1 << 20]).unwrap();
                wal.flush().await;
            }
        })
        .await;
        let sections = runtime.scan("wal").await.unwrap();
        assert_eq!(sections, [3_u64.to_be_bytes()]);
        run(&runtime, async |wal, _| {
            assert_eq!(wal.names("votes"), [b"a"]);
            assert!(contents(&wal, "votes") == vec![29; 1 << 20]);
        })
        .await;
    });
}

#[test]
fn files_that_a_crash_left_on_the_disk_do_not_replace_those_that_were_adopted() {
    deterministic::Runner::default().start(async |runtime| {
        for left in [1, 2] {
            run(&runtime, async move |wal, _| {
                wal.adopt("votes", vec![(b"a".into(), vec![left])]);
                wal.flush().await;
                assert_eq!(contents(&wal, "votes"), [1]);
            })
            .await;
        }
    });
}

#[test]
fn a_torn_snapshot_is_a_crash_but_a_lost_one_is_damage() {
    deterministic::Runner::default().start(async |runtime| {
        let spoil = async |section: u64| {
            let (file, _) = runtime.open("wal", &section.to_be_bytes()).await.unwrap();
            file.write_at(0, vec![0xff; 100], WriteOptions::SYNC).await.unwrap();
        };
        for byte in [1, 2] {
            run(&runtime, async move |wal, _| {
                append(&wal, "votes", byte).await;
                wal.flush().await;
            })
            .await;
        }
        spoil(2).await;
        run(&runtime, async |wal, _| assert_eq!(contents(&wal, "votes"), [1, 2])).await;
        spoil(1).await;
        assert!(matches!(open(runtime.child("damaged")).await, Err(Error::DamagedLog(_))));
    });
}
