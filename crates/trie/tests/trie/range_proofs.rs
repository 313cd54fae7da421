//! A range proof that has the trie's root shows every wanted row as far as it goes, whatever a liar has done to it.

use crate::{
    for_each_seed,
    model::{self, Writer},
    world::World,
};
use rand::{RngExt, seq::IndexedRandom};
use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};
use troth_model::{Cell, ColumnId, Version, row, wire};
use troth_trie::{MemoryBudget, Node, Opened, ProvenRange, RangeProof, Root, Scan, Shape, Walk, Wanted, unpack_image};

const EVERYTHING: Wanted = Wanted { from: &[], to: None, after: None, through: Version(i64::MAX) };

struct Case<'a> {
    shape: &'a Shape,
    root: &'a Root,
    walk: Walk<'a>,
    /// By position.
    rows: BTreeMap<Vec<u8>, &'a [u8]>,
}

fn for_each_trie(seeds: u64, test: impl Fn(&Case, &mut Writer) + Sync + std::panic::RefUnwindSafe) {
    for_each_seed(seeds, |seed| {
        let mut writer = Writer::new(seed);
        let mut world = World::with_random_budget(&mut writer);
        for _ in 0..50 {
            world.random_block(&mut writer);
            if writer.random.random_bool(0.4) {
                world.save().unwrap();
            }
        }
        for ((shape, root), rows) in world.shapes.iter().zip(&world.state.roots).zip(&world.state.rows) {
            let rows = BTreeMap::from_iter(rows.values().map(|row| (shape.position_of(row).unwrap(), &row[..])));
            if !rows.is_empty() {
                test(&Case { shape, root, walk: Walk::new(shape, &world.storage), rows }, &mut writer);
            }
        }
    });
}

impl Case<'_> {
    fn prove(&self, wanted: Wanted, budget_bytes: usize) -> Vec<u8> {
        RangeProof::new(&self.walk, self.root, wanted, budget_bytes).unwrap().unwrap().bytes
    }

    /// Returns the end of a proof that is accepted, and asserts that it has the right rows.
    fn judge(&self, proof: &[u8], wanted: Wanted) -> Option<Option<Vec<u8>>> {
        let proof = RangeProof::unpack(proof).ok()?;
        let proven = ProvenRange::read(self.shape, &proof, wanted).ok().filter(|it| it.seal == self.root.seal())?;
        let shown = BTreeSet::from_iter(proven.rows.iter().copied());
        assert!(shown.iter().all(|row| self.rows[&self.shape.position_of(row).unwrap()] == *row), "a row is false");
        for (position, &row) in self.rows.range(wanted.from.to_vec()..) {
            let (since, entered) = self.versions(row);
            let is_wanted = since <= wanted.through && Some(entered) > wanted.after;
            let is_covered = proven.end.as_ref().is_none_or(|end| position < end);
            assert!(!is_wanted || !is_covered || shown.contains(row), "a row is hidden");
        }
        Some(proven.end)
    }

    /// When a row was written, and when it entered the trie.
    fn versions(&self, bytes: &[u8]) -> (Version, Version) {
        let cells = row::decode(&self.shape.table, bytes).unwrap();
        let [since, until] =
            [ColumnId::SINCE, ColumnId::UNTIL].map(|column| row::cell(&cells, column).int().map(Version));
        (since.unwrap(), until.or(since).unwrap())
    }

    /// That of a row, or one that is cut short or strays from it.
    fn any_position(&self, writer: &mut Writer) -> Vec<u8> {
        let mut position = self.rows.keys().nth(writer.random.random_range(0..self.rows.len())).unwrap().clone();
        let byte = writer.random.random_range(0..position.len());
        match writer.random.random_range(0..4) {
            0 => position.truncate(byte),
            1 => position[byte] ^= 1 << writer.random.random_range(0..8),
            2 => position.push(0),
            _ => {}
        }
        position
    }

    /// A true tree that opens only the rows with these ranks, wherever that cuts a segment.
    fn open_only(&self, node: Node, rank: u64, opened: &impl Fn(u64) -> bool, out: &mut Vec<u8>) -> u64 {
        let rows = troth_model::Summary::count_in(self.walk.summary(node)).unwrap();
        match (rank..rank + rows).any(opened).then(|| self.walk.open(node).unwrap()) {
            Some(Opened::Row(row)) => (out.push(0), wire::put_bytes(out, row)).1,
            None => (out.push(1), wire::put_bytes(out, node.seal())).1,
            Some(Opened::Branch { left, right }) => {
                let left_rows = self.open_only(left, rank, opened, out);
                self.open_only(right, rank + left_rows, opened, out);
                out.push(2);
            }
        }
        rows
    }
}

#[test]
fn honest_proofs_lead_from_any_position_to_any_other() {
    for_each_trie(12, |case, writer| {
        let versions = Vec::from_iter(case.rows.values().map(|row| case.versions(row).1));
        for _ in 0..6 {
            let mut ends = [(); 2].map(|()| case.any_position(writer));
            ends.sort();
            let [mut from, to] = ends;
            let mut version =
                || versions.choose(&mut writer.random).copied().filter(|_| writer.random.random_bool(0.5));
            let (after, through) = (version(), version().unwrap_or(EVERYTHING.through));
            let budget_bytes = *[1, 100_000, 1 << 20].choose(&mut writer.random).unwrap();
            while from < to {
                let wanted = Wanted { from: &from, to: Some(&to), after, through };
                let end = case.judge(&case.prove(wanted, budget_bytes), wanted).expect("an honest proof was refused");
                from = end.unwrap_or(to.clone());
            }
        }
    });
}

#[test]
fn a_liar_cannot_hide_a_row_behind_true_seals() {
    for_each_trie(8, |case, writer| {
        let rows = case.rows.len() as u64;
        for _ in 0..60 {
            let from = case.any_position(writer);
            let rank = case.rows.range(..from.clone()).count() as u64;
            let shown =
                rank.saturating_sub(writer.random.random_range(0..900))..rank + writer.random.random_range(0..1200);
            let hole = writer.random.random_range(0..3 * rows);
            let mut proof = Vec::new();
            case.open_only(case.root.node().unwrap(), 0, &|rank| shown.contains(&rank) && rank != hole, &mut proof);
            case.judge(&proof, Wanted { from: &from, ..EVERYTHING });
        }
        let mut whole = Vec::new();
        case.open_only(case.root.node().unwrap(), 0, &|_| true, &mut whole);
        assert_eq!(case.judge(&whole, EVERYTHING), Some(None), "the forgeries are not even well formed");
    });
}

#[test]
fn altered_bytes_are_refused_without_a_panic() {
    for_each_trie(4, |case, writer| {
        let from = case.any_position(writer);
        let wanted = Wanted { from: &from, ..EVERYTHING };
        let proof = case.prove(wanted, 1);
        for n in 0..300 {
            // The seals are at both ends.
            let near = writer.random.random_range(0..proof.len().min(400));
            let place = [near, proof.len() - 1 - near, writer.random.random_range(0..proof.len())][n % 3];
            let mut forged = proof.clone();
            forged[place] ^= writer.random.random_range(1..=255u8);
            // The seals within a packed image are ignored.
            let is_same = RangeProof::unpack(&forged).is_ok_and(|forged| forged == RangeProof::unpack(&proof).unwrap());
            assert_eq!(case.judge(&forged, wanted).is_some(), is_same);
            assert_eq!(case.judge(&proof[..place], wanted), None);
        }
    });
}

#[test]
fn a_scan_meets_each_row_from_any_position_on_and_its_segments_are_in_order() {
    for_each_trie(12, |case, writer| {
        let from = if writer.random.random_bool(0.3) { Vec::new() } else { case.any_position(writer) };
        let (mut scan, mut met) = (Scan::new(&case.walk, case.root.node(), &from, |_| true).unwrap(), Vec::new());
        let add = |found: &mut BTreeSet<_>, row: &[u8]| case.shape.position_of(row).map(|it| assert!(found.insert(it)));
        while let Some(segments) = Some(scan.next_batch(|_| {}, add).unwrap()).filter(|all| !all.is_empty()) {
            met.extend(segments.into_iter().flatten());
        }
        let before = met.partition_point(|position| *position < from);
        assert!(before < 512 && met[before..].iter().eq(case.rows.range(from..).map(|(position, _)| position)));
    });
}

const CANARY: &[u8] = b"a canary that must go";

/// Its first trie is packed, and its newest row has the id 1 and the canary.
fn packed_world() -> World {
    let mut world = World::new(MemoryBudget::of_cache(0));
    world.block(Vec::from_iter((0..6000).map(|id| world.insert(id * 11, 1))));
    let (key, row) = model::entry(&world.shapes[0], Cell::Int(1), 2, CANARY);
    world.block([(key, Some(row.into()))]);
    world.journal.pack_after(0);
    (0..3).for_each(|_| world.save().unwrap());
    world
}

fn whole_proof(world: &World) -> Vec<u8> {
    let walk = Walk::new(&world.shapes[0], &world.storage);
    RangeProof::new(&walk, &world.state.roots[0], EVERYTHING, 1 << 20).unwrap().unwrap().bytes
}

fn image_node(tag: u8, image: &[u8]) -> Vec<u8> {
    let mut node = vec![tag];
    wire::put_bytes(&mut node, image);
    node
}

/// Each with its tag.
fn images_in(proof: &[u8]) -> Vec<(u8, &[u8])> {
    let (mut reader, mut images) = (wire::Reader(proof), Vec::new());
    while let Ok(tag) = reader.byte() {
        images.extend((tag != 2).then(|| (tag, reader.bytes().unwrap())).filter(|_| tag > 2));
    }
    images
}

#[test]
fn packed_images_are_sent_as_they_are_unless_a_row_has_left_their_tail() {
    let mut world = packed_world();
    let sent_images = |world: &World, has_canary: bool| {
        let (shape, proof) = (&world.shapes[0], whole_proof(world));
        let plain = RangeProof::unpack(&proof).unwrap();
        let proven = ProvenRange::read(shape, &plain, EVERYTHING).unwrap();
        assert!(proven.seal == world.state.roots[0].seal() && proven.rows.len() == world.state.rows[0].len());
        assert!(proof.len() < plain.len() * 2 / 3, "{} of {}", proof.len(), plain.len());
        let mut images = images_in(&proof).into_iter().map(|(_, image)| unpack_image(shape, image).unwrap());
        assert_eq!(images.any(|image| image.windows(CANARY.len()).any(|bytes| bytes == CANARY)), has_canary);
        images_in(&proof).len()
    };
    let all = sent_images(&world, true);
    world.block([world.insert(2, 3)]);
    assert_eq!(sent_images(&world, true), all, "a longer tail goes beside the image");
    world.block([(world.insert(1, 2).0, None)]);
    assert_eq!(sent_images(&world, false), all - 1);
}

/// Any other row might have been erased.
#[test]
fn whatever_has_been_written_a_sent_image_holds_only_rows_of_the_trie() {
    let images = AtomicUsize::new(0);
    for_each_seed(12, |seed| {
        let mut writer = Writer::new(seed);
        let mut world = World::with_random_budget(&mut writer);
        for _ in 0..if world.is_packing { 60 } else { 0 } {
            world.random_block(&mut writer);
            (0..writer.random.random_range(0..3)).for_each(|_| world.save().unwrap());
            for ((shape, root), rows) in world.shapes.iter().zip(&world.state.roots).zip(&world.state.rows) {
                let rows = HashSet::<&[u8]>::from_iter(rows.values().map(|row| &row[..]));
                let proof = RangeProof::new(&Walk::new(shape, &world.storage), root, EVERYTHING, 1 << 20);
                for (_, image) in images_in(&proof.unwrap().unwrap().bytes) {
                    // The first of these reads the tail too, if there is one.
                    let nodes = [4, 3].map(|tag| image_node(tag, image));
                    let plain = nodes.iter().find_map(|node| RangeProof::unpack(node).ok()).unwrap();
                    let held = ProvenRange::read(shape, &plain, EVERYTHING).unwrap().rows;
                    assert!(held.iter().all(|row| rows.contains(row)), "a row that has left the trie was sent");
                    images.fetch_add(1, Relaxed);
                }
            }
        }
    });
    assert!(images.into_inner() > 100);
}

#[test]
fn hostile_images_are_refused_before_they_take_much_memory() {
    let (world, mut random) = (packed_world(), Writer::new(1).random);
    let proof = whole_proof(&world);
    let (tag, image) = images_in(&proof)[0];
    let node = |image: &[u8]| image_node(tag, image);
    assert!(RangeProof::unpack(&node(image).repeat(100)).is_ok());
    assert!(RangeProof::unpack(&node(image).repeat(RangeProof::BYTES_MAX / image.len() / 2)).is_err());
    for _ in 0..20_000 {
        let mut forged = image.to_vec();
        (0..random.random_range(1..4)).for_each(|_| forged[random.random_range(0..image.len())] = random.random());
        if let Ok(plain) = RangeProof::unpack(&node(&forged)) {
            assert!(plain.len() < 2 << 20);
            let _ = ProvenRange::read(&world.shapes[0], &plain, EVERYTHING);
        }
    }
}
