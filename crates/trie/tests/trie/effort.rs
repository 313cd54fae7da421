//! The forecast of a change's cost, which execution charges for.

use crate::{
    for_each_seed,
    model::Writer,
    world::{World, tight},
};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use troth_trie::{MemoryBudget, ReadBudget, Routes, TrieMut};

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
        assert!(
            efforts(World::new(MemoryBudget::of_cache(1 << 20)), false)
                == efforts(World::for_seed(seed, tight(seed)), true)
        );
    });
}

/// Which keys have routes depends on a server's memory and on its threads' timing.
#[test]
fn routes_change_no_effort_and_no_look_up() {
    let (routed, absent) = (AtomicUsize::new(0), AtomicUsize::new(0));
    for_each_seed(32, |seed| {
        let mut world = World::new(if seed % 2 == 0 { MemoryBudget::of_cache(1 << 20) } else { tight(seed) });
        let mut writer = Writer::new(seed);
        for block in 0..30 {
            for (trie, shape) in world.shapes.iter().enumerate() {
                let root = &world.state.roots[trie];
                let [mut plain, mut guided] = [(); 2].map(|()| TrieMut::new(shape, &world.storage, root));
                let changes = writer.changes(shape, &mut world.state.rows[trie]);
                let mut routes = Routes::default();
                changes.iter().for_each(|(key, _)| _ = routes.add(key));
                routes.find(root);
                if shape.id.index == 0 {
                    routes.look_up(shape);
                }
                let count = changes.len();
                for (n, (key, row)) in changes.into_iter().enumerate() {
                    if block % 3 == 0 && n == count / 2 {
                        // The routes are of an older version from here on.
                        [&mut plain, &mut guided].into_iter().for_each(|draft| draft.apply_waiting().unwrap());
                    }
                    // Now and then it is another key's.
                    let route = routes.get(if n % 7 == 0 { (n + 1) % count } else { n });
                    routed.fetch_add(route.is_some().into(), Relaxed);
                    absent.fetch_add(route.is_some_and(|route| route.is_absent()).into(), Relaxed);
                    assert_eq!(guided.forecast_look_up_by(route, &key), plain.forecast_look_up(&key));
                    let found = plain.get(&key).unwrap();
                    assert_eq!(guided.get_by(route, &key).unwrap(), found);
                    let (changed, deletes) = (row.clone().or(found).unwrap(), row.is_none());
                    let effort = plain.forecast_change(&key, &changed, deletes);
                    assert_eq!(guided.forecast_change_by(route, &key, &changed, deletes), effort);
                    plain.set(&key, row.clone());
                    guided.set(&key, row);
                }
                world.state.roots[trie] = guided.finish().unwrap().0;
            }
            if block % 4 == 0 {
                world.save().unwrap();
            }
        }
    });
    assert!(routed.load(Relaxed) > 10_000 && absent.load(Relaxed) > 1000, "{routed:?} and {absent:?}");
}

#[test]
fn a_row_that_was_found_ahead_hides_no_later_change() {
    let found = AtomicUsize::new(0);
    for_each_seed(8, |seed| {
        let mut world = World::new(MemoryBudget::of_cache(1 << 20));
        let mut writer = Writer::new(seed);
        let shape = &world.shapes[0];
        for block in 0..20 {
            let root = &world.state.roots[0];
            let mut draft = TrieMut::new(shape, &world.storage, root);
            let changes = writer.changes(shape, &mut world.state.rows[0]);
            let find_all = |draft: &mut TrieMut| {
                for (key, _) in &changes {
                    let Some(row) = root.find_ahead(shape, &world.storage, key).unwrap() else { continue };
                    assert_eq!(row, root.find(shape, &world.storage, key).unwrap());
                    found.fetch_add(row.is_some().into(), Relaxed);
                    draft.note_found(root, key[..].into(), row);
                }
            };
            find_all(&mut draft);
            changes.iter().for_each(|(key, row)| draft.set(key, row.clone()));
            if block % 3 > 0 {
                draft.apply_waiting().unwrap();
            }
            if block % 3 > 1 {
                find_all(&mut draft);
            }
            for (key, _) in &changes {
                assert_eq!(draft.get(key).unwrap().as_deref(), world.state.rows[0].get(key).map(|row| &row[..]));
            }
            world.state.roots[0] = draft.finish().unwrap().0;
        }
    });
    assert!(found.load(Relaxed) > 100, "{found:?}");
}

#[test]
fn merging_early_changes_no_effort_and_no_root() {
    let merges = AtomicUsize::new(0);
    for_each_seed(24, |seed| {
        let mut world = World::new(if seed % 2 == 0 { MemoryBudget::of_cache(1 << 20) } else { tight(seed) });
        let mut writer = Writer::new(seed);
        for block in 0..8 {
            for (trie, shape) in world.shapes.iter().enumerate() {
                let [mut plain, mut early] =
                    [(); 2].map(|()| TrieMut::new(shape, &world.storage, &world.state.roots[trie]));
                for window in 0..5 {
                    let merge = early.early_merge();
                    for (key, row) in writer.changes(shape, &mut world.state.rows[trie]) {
                        let (changed, deletes) =
                            (row.clone().or_else(|| early.get(&key).unwrap()).unwrap(), row.is_none());
                        assert_eq!(
                            early.forecast_change(&key, &changed, deletes),
                            plain.forecast_change(&key, &changed, deletes)
                        );
                        plain.set(&key, row.clone());
                        early.set(&key, row);
                    }
                    if block % 4 == 3 && window == 3 {
                        [&mut plain, &mut early].into_iter().for_each(|draft| draft.apply_waiting().unwrap());
                    }
                    if let Some(merge) = merge {
                        merges.fetch_add(1, Relaxed);
                        early.adopt(merge.run().unwrap());
                    }
                }
                let [plain, early] = [plain, early].map(|draft| draft.finish().unwrap().0);
                assert!(plain.seal() == early.seal());
                world.state.roots[trie] = early;
            }
            world.save().unwrap();
        }
        let world = world.restart();
        world.read_all(&world.state).unwrap();
    });
    assert!(merges.load(Relaxed) > 200, "{merges:?}");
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
