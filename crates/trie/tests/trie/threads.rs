//! A server executes, saves and answers queries on separate threads.

use crate::{
    model::Writer,
    world::{World, tight},
};
use std::{sync::mpsc, thread};
use troth_trie::MemoryBudget;

/// Each save parks segments and reuses blocks, while later blocks build on those segments and a reader walks them.
#[test]
fn saving_does_not_disturb_the_blocks_and_the_readers_that_run_beside_it() {
    // The seeds run one after another, since a thread of the pool must not wait for threads that need the pool.
    for seed in crate::seeds(6) {
        let mut saver = World::for_seed(seed, tight(seed));
        let sharing = || World { storage: saver.storage.clone(), ..World::new(MemoryBudget::of_cache(0)) };
        let mut executor = sharing();
        let reader = sharing();
        let (to_saver, to_save) = mpsc::sync_channel(1);
        let (to_reader, to_read) = mpsc::sync_channel(0);
        thread::scope(|scope| {
            scope.spawn(|| to_save.into_iter().for_each(|state| saver.save_state(&state).unwrap()));
            scope.spawn(|| to_read.into_iter().for_each(|state| reader.read_all(&state).unwrap()));
            let mut writer = Writer::new(seed);
            for _ in 0..60 {
                executor.random_block(&mut writer);
                to_saver.send(executor.state.clone()).unwrap();
                // A reader that is busy stays with its older state.
                let _ = to_reader.try_send(executor.state.clone());
            }
            drop((to_saver, to_reader));
        });
        executor.assert_right_roots();
        let recovered = World::recover(saver.store.clone(), tight(seed), &[&executor.state]).unwrap();
        recovered.read_all(&recovered.state).unwrap();
    }
}
