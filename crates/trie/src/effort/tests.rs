//! Pricing by a route against pricing by a descent, in tries that are made of runs of links.
//!
//! A wrong note in a forecast shows in an effort only after a rare sequence of changes, if ever. So this compares the notes too.

use super::*;
use crate::{MemoryBudget, MemoryStore, Routes, Shape, Storage, TrieMut};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::sync::Arc;
use troth_model::{Cell, Column, ColumnId, Era, Key, Rules, Table, TableId, TrieId, Type, row};

/// A row's id and its weight.
type Row = (i64, u32);

/// How many inserts have left [`Forecast::try_regroup_by`] in each way.
#[derive(Debug, Default)]
struct Exits {
    without_steps: u32,
    regrouped_before: u32,
    beside_light_branches: u32,
    beside_a_comb: u32,
    short_runs: u32,
    long_runs: u32,
    runs_that_join_another: u32,
    /// The deletes that left a branch light after a run had been priced by its route.
    later_deletes: u32,
}

#[test]
fn a_route_leaves_the_same_efforts_and_notes_as_a_descent() {
    let shape = shape();
    let mut exits = Exits::default();
    for seed in 0..200 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut rows = Vec::new();
        grow(random, &mut rows, 0, 61, seed as u32 % 4);
        let storage = Storage::new(Arc::new(MemoryStore::default()), MemoryBudget::of_cache(1 << 20));
        let mut draft = TrieMut::new(&shape, &storage, &Root::default());
        rows.iter().map(|&row| entry(&shape, row)).for_each(|(key, row)| draft.set(key, Some(row.into())));
        let root = draft.finish().unwrap().0;
        for _ in 0..40 {
            compare(Access { shape: &shape, storage: &storage }, &root, &changes(random, &rows), &mut exits);
        }
    }
    let counts = [
        exits.without_steps,
        exits.regrouped_before,
        exits.beside_light_branches,
        exits.beside_a_comb,
        exits.short_runs,
        exits.long_runs,
        exits.runs_that_join_another,
        exits.later_deletes,
    ];
    assert!(counts.iter().all(|&count| count >= 20), "{exits:?}");
}

fn compare(access: Access, root: &Root, changes: &[(Row, bool)], exits: &mut Exits) {
    let [mut plain, mut guided] = [(); 2].map(|()| Forecast::default());
    let mut has_priced_a_run = false;
    for &(row, deletes) in changes {
        let (key, row) = entry(access.shape, row);
        let mut routes = Routes::default();
        routes.add(&key);
        routes.find(root);
        let route = routes.get(0);
        if let Some(route) = route.filter(|_| !deletes) {
            has_priced_a_run |= exits.count(&guided, route);
        }
        let effort = plain.change(access, root, None, &key, &row, deletes).unwrap();
        assert_eq!(guided.change(access, root, route, &key, &row, deletes).unwrap(), effort, "{changes:?}");
        assert!(guided.regrouped == plain.regrouped && guided.rewritten == plain.rewritten, "{changes:?}");
        assert!(guided.branches == plain.branches && guided.new_links == plain.new_links, "{changes:?}");
        exits.later_deletes += u32::from(deletes && has_priced_a_run && !guided.light_branches.is_empty());
    }
}

impl Exits {
    /// Returns whether the route is enough to price a new run. It leaves out the inserts that regroup only if they split.
    fn count(&mut self, forecast: &Forecast, route: Route) -> bool {
        if route.new_link().is_some() || route.segment().weight >= COMB_WEIGHT {
            return false;
        }
        let run = Vec::from_iter(route.steps().take_while(|step| step.has_segment));
        let new_links = run.iter().take_while(|step| !forecast.regrouped.contains(&step.id)).count();
        let (count, is_enough) = match new_links {
            0 if run.is_empty() => (&mut self.without_steps, false),
            0 => (&mut self.regrouped_before, false),
            _ if !forecast.light_branches.is_empty() => (&mut self.beside_light_branches, false),
            _ if run[0].has_comb => (&mut self.beside_a_comb, false),
            _ if new_links < run.len() => (&mut self.runs_that_join_another, true),
            1..8 => (&mut self.short_runs, true),
            _ => (&mut self.long_runs, true),
        };
        *count += 1;
        is_enough
    }
}

/// Adds rows whose ids differ from `prefix` only from `bit` down: a run of links above a fork, or above a branch that one delete
/// makes light. Light sides make combs, and heavier ones stay links.
fn grow(random: &mut StdRng, rows: &mut Vec<Row>, mut prefix: i64, mut bit: u32, forks: u32) {
    let side_weights = *[&[1][..], &[60], &[1, 1, 1, 255], &[1, 60, 256]].choose(random).unwrap();
    for _ in 0..*[0, 0, 1, 2, 5, 6, 12].choose(random).unwrap() {
        let below = prefix | random.random_range(0..2) << bit;
        rows.push((below ^ 1 << bit, *side_weights.choose(random).unwrap()));
        prefix = below;
        // Where a bit is left out, a key can stray.
        bit -= if random.random_bool(0.1) && bit > 40 { 2 } else { 1 };
    }
    if forks == 0 || bit < 20 {
        let bottom = *[&[256, 256][..], &[200, 200, 200], &[255, 256, 1], &[1]].choose(random).unwrap();
        rows.extend(bottom.iter().zip(0..).map(|(&weight, place)| (prefix | place << (bit - 1), weight)));
    } else {
        [0, 1].into_iter().for_each(|side| grow(random, rows, prefix | side << bit, bit - 1, forks - 1));
    }
}

/// A few changes to neighbouring rows, each with whether it deletes. An insert's id differs from a row's in one bit.
fn changes(random: &mut StdRng, rows: &[Row]) -> Vec<(Row, bool)> {
    let count = rows.len().min(*[4, 16, usize::MAX].choose(random).unwrap());
    let mut near = rows[random.random_range(0..=rows.len() - count)..][..count].to_vec();
    let delete_share = *[0.0, 0.2, 0.5].choose(random).unwrap();
    let mut changes = Vec::new();
    while changes.len() < 12 && !near.is_empty() {
        let place = random.random_range(0..near.len());
        changes.push(if random.random_bool(delete_share) {
            (near.swap_remove(place), true)
        } else {
            let bit = if random.random_bool(0.8) { 0 } else { random.random_range(0..62) };
            ((near[place].0 ^ 1 << bit, *[1, 1, 256].choose(random).unwrap()), false)
        });
    }
    changes
}

fn shape() -> Shape {
    let mut table = Table::new("t");
    table.add_column(Column::required("id", Type::Integer));
    table.add_column(Column::required("padding", Type::Bytes));
    table.set_primary_key(&[ColumnId(2)], &[]);
    let key = Key::new(&table, Vec::new());
    Shape { id: TrieId { table: TableId(3), index: 0, era: Era::Live }, table, key, rules: Rules::NEWEST }
}

fn entry(shape: &Shape, (id, weight): Row) -> (Vec<u8>, Vec<u8>) {
    let padding = vec![0; (weight as usize - 1) * rule::BYTES_PER_WEIGHT];
    let cells = [Cell::Int(1), Cell::Null, Cell::Int(id), Cell::Bytes(&padding)];
    let row = row::encode(&cells);
    assert_eq!(rule::weight(&row), weight);
    (shape.key.of(&cells, Era::Live), row)
}
