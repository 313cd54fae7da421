//! Saves a value so that damage to one file cannot take it back.
//!
//! The library's [`Metadata`] writes two files in turn. If the newer is damaged, it takes that for a torn write and silently
//! falls back to the older. So a value that a validator must not forget counts as saved only once both files hold it.

use commonware_codec::Codec;
use commonware_storage::{
    Context,
    metadata::{Error, Metadata},
};
use commonware_utils::sequence::U64;
use std::collections::BTreeMap;

pub async fn save<R: Context, V: Codec + Clone>(
    mut file: Metadata<R, U64, V>,
    values: &BTreeMap<u64, V>,
) -> Result<Metadata<R, U64, V>, Error> {
    if values.is_empty() {
        return Ok(file);
    }
    for _ in 0..2 {
        for (&key, value) in values {
            file.put(U64::new(key), value.clone());
        }
        file = file.sync().await?;
    }
    Ok(file)
}

#[test]
fn the_newest_value_outlasts_damage_to_either_file() {
    use commonware_runtime::{Blob, Runner, Storage, Supervisor, WriteOptions, deterministic};
    use commonware_storage::metadata::Config;

    for damaged in 0..2 {
        deterministic::Runner::default().start(async |runtime| {
            let open = || Metadata::init(runtime.child("file"), Config { partition: "kept".into(), codec_config: () });
            for value in [7_u64, 8, 9] {
                save(open().await.unwrap(), &[(0, value)].into()).await.unwrap();
            }
            let names = runtime.scan("kept").await.unwrap();
            assert_eq!(names.len(), 2);
            let (blob, _) = runtime.open("kept", &names[damaged]).await.unwrap();
            blob.write_at(10, vec![0xff], WriteOptions::SYNC).await.unwrap();
            drop(blob);
            assert_eq!(open().await.unwrap().get(&U64::new(0)), Some(&9));
        });
    }
}

#[test]
fn damage_to_both_files_is_an_error_and_not_an_empty_store() {
    use commonware_runtime::{Blob, Runner, Storage, Supervisor, WriteOptions, deterministic};
    use commonware_storage::metadata::Config;

    deterministic::Runner::default().start(async |runtime| {
        let open = || Metadata::init(runtime.child("file"), Config { partition: "kept".into(), codec_config: () });
        save(open().await.unwrap(), &[(0, 7_u64)].into()).await.unwrap();
        for name in runtime.scan("kept").await.unwrap() {
            let (blob, _) = runtime.open("kept", &name).await.unwrap();
            blob.write_at(10, vec![0xff], WriteOptions::SYNC).await.unwrap();
        }
        for _ in 0..2 {
            assert!(matches!(open().await, Err(Error::Corruption(_))));
        }
    });
}
