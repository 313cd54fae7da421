//! The forecast of a change's cost, which execution charges for.

use crate::{
    for_each_seed,
    model::Writer,
    world::{World, tight},
};
use troth_trie::{MemoryBudget, ReadBudget, TrieMut};

/// Servers that disagreed about an effort would disagree about which transactions ran out of work units.
#[test]
fn efforts_do_not_depend_on_how_a_server_stores_its_rows() {
    for_each_seed(16, |seed| {
        let efforts = |mut world: World, restarts: bool| {
            let mut writer = Writer::new(seed);
            let mut efforts = Vec::new();
            for _ in 0..30 {
                for (trie, shape) in world.shapes.iter().enumerate() {
                    let mut draft = TrieMut::new(shape, &world.storage, &world.state.roots[trie]);
                    let changes = writer.changes(shape, &mut world.state.rows[trie]);
                    for (key, row) in changes {
                        let changed_row = row.clone().or_else(|| draft.get(&key).unwrap()).unwrap();
                        let change = draft.forecast_change(&key, &changed_row, row.is_none()).unwrap();
                        efforts.push((change, draft.forecast_look_up(&key).unwrap()));
                        draft.set(key, row);
                    }
                    world.state.roots[trie] = draft.finish().unwrap().0;
                }
                if restarts {
                    world.save().unwrap();
                    world = world.restart();
                }
            }
            efforts
        };
        assert!(efforts(World::new(MemoryBudget::of_cache(1 << 20)), false) == efforts(World::new(tight(seed)), true));
    });
}

#[test]
fn an_insert_is_forecast_to_rebuild_its_segment_exactly_when_it_reads_the_base() {
    let mut world = World::new(MemoryBudget::of_cache(0));
    world.block(Vec::from_iter((0..64).map(|id| world.insert(id, 0))));
    let mut splits = 0;
    for id in 64..600 {
        world.save().unwrap();
        let (key, row) = world.insert(id, id);
        let mut draft = TrieMut::new(&world.shapes[0], &world.storage, &world.state.roots[0]);
        let effort = draft.forecast_change(&key, row.as_ref().unwrap(), false).unwrap();
        let (_, spent) = ReadBudget { pages: usize::MAX, may_wait: true }.run(|| world.block([(key, row)]));
        // From 512 on, the rows stray from the interior's prefix and start a segment of their own.
        if id < 512 {
            assert_eq!(effort.read_weight > 0, spent.reads > 0, "row {id}");
            splits += u32::from(effort.split_pages.is_some());
        }
    }
    assert_eq!(splits, 1);
}
