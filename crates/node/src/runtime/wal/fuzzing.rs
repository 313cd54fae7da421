//! For `troth-fuzz`: a damaged log is refused, or holds the files as one of its batches left them.

use commonware_runtime::{Blob, Runner, Storage, Supervisor, WriteOptions, deterministic};

use super::{
    files::{Change, Edit},
    writer::Writer,
};

const BATCH_BYTES: usize = 1500;

/// Each four bytes are a kind of damage, its place and a byte to write there.
pub fn run(damage: &[u8]) {
    deterministic::Runner::default().start(async |runtime| {
        let written = Vec::from_iter((1..=6).flat_map(|batch| [batch; BATCH_BYTES]));
        let (mut writer, _) = Writer::open(runtime.child("first"), "wal".into()).await.unwrap();
        for (offset, bytes) in (0..).step_by(BATCH_BYTES).zip(written.chunks(BATCH_BYTES)) {
            let edit = Edit::Write { name: b"a".into(), offset, bytes: bytes.into() };
            writer = writer.write(&[Change { partition: "votes".into(), edit }]).await.unwrap();
        }
        drop(writer);
        for &[kind, high, low, byte] in damage.as_chunks().0.iter().take(8) {
            let (file, length) = runtime.open("wal", &0_u64.to_be_bytes()).await.unwrap();
            let at = u64::from(u16::from_be_bytes([high, low])) % (length + 1);
            match kind {
                0..32 => file.resize(at).await.unwrap(),
                _ => file.write_at(at, vec![byte; 1 << (kind % 13)], WriteOptions::SYNC).await.unwrap(),
            }
            file.sync().await.unwrap();
        }
        if let Ok((_, files)) = Writer::open(runtime.child("second"), "wal".into()).await
            && let Some(contents) = files.get("votes", b"a")
        {
            let contents = contents.lock();
            assert!(written.starts_with(&contents) && contents.len().is_multiple_of(BATCH_BYTES));
        }
    });
}
