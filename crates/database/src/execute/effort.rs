//! The prices of changing a trie and of looking up a key in it.
//!
//! An ordinary insert only joins a tail. But a writer chooses keys, and so can aim every row at a tail that is about to be
//! folded, delete from many segments, or make paths thousands of nodes long. The trie forecasts all of that from its rows,
//! and the change that causes the work pays for it. Nodes that several changes share are paid for once.
//!
//! Whatever opens a comb pays for hashing its links, and a change that may alter a comb pays for writing it again. A
//! writer can put combs on the paths to other members' rows. Passing one costs about 16 units and 3 for each link, once
//! each time that the trie is brought up to date. A write directly below a run of combs pays up to 80 more units for
//! each, because it may move their boundaries. Once over 8 MiB of rows have come or gone in a block, the tries are
//! brought up to date before the next transaction, which pays again for hashing its paths.

use super::work::Work;
use troth_model::{KEY_BYTES_MAX, seal::HASH_BYTES};
use troth_trie::{CombEffort, Effort, LookUpEffort, Shape};

/// Steps are about a nanosecond each. These forecasts are close to the truth, so they need less of a margin than other
/// charges, and more of them make a unit.
const STEPS_PER_UNIT: u64 = 640;
/// The nodes of a tail that an insert hashes again.
const NODES_IN_TAIL: u64 = 12;
/// A leaf, and the branch that joins it to its trie.
const NODES_PER_ROW: u64 = 2;
/// Making a row's key, sorting it among the others, and writing the row into an image.
const UNITS_TO_COPY: u64 = 3;
const STEPS_TO_PASS_A_BRANCH: u64 = 24;
/// Reading, decompressing and copying a segment: a fixed part, and a part for each unit of its weight.
const STEPS_TO_READ: u64 = 10_000;
const STEPS_TO_READ_PER_WEIGHT: u64 = 56;
/// A split makes two or three segments as a rule, but can make one of each page.
const UNITS_TO_SPLIT: u64 = 64;
const UNITS_TO_SPLIT_PER_PAGE: u64 = 4;
/// A writer can arrange that one insert splits hundreds of tiny segments off a chain.
const UNITS_PER_CHAINED_SEGMENT: u64 = 160;
/// Reading the spine of a comb, and hashing its links.
const UNITS_TO_OPEN_A_COMB: u64 = 8;
/// Making new images for a comb, which for a new one means reading up to four segments that the change does not reach.
const UNITS_TO_WRITE_A_COMB: u64 = 48;
const COMB_WEIGHT_PER_UNIT: u64 = 8;
/// Searching a tail and a filter, or a cached base.
const UNITS_TO_LOOK_UP: u64 = 8;
/// No path to an integer key is longer. The top of such a path is in the processor's cache.
const USUAL_DEPTH_MAX: u32 = 64;
/// These three are apart from the node's seal and prefix, and from the change's key.
const BRANCH_BYTES: u64 = 80;
const SEGMENT_BYTES: u64 = 232;
const WAITING_BYTES: u64 = 48;
/// Many rows that go into one segment make new ones, in proportion to their length.
const ROW_BYTES_PER_NODE_BYTE: u64 = 8;

/// Entering a segment whose base takes `bytes`. It may have to be read, decompressed and copied into the cache.
pub fn of_entering(bytes: u32) -> u64 {
    4 + u64::from(bytes) / 1024
}

pub fn of_opening(effort: CombEffort) -> u64 {
    let steps = steps_to_hash(effort.links.into(), effort.seal_bytes.into());
    UNITS_TO_OPEN_A_COMB * u64::from(effort.combs) + steps / STEPS_PER_UNIT
}

/// `inserted_bytes` is 0 for a delete.
pub fn of_change(shape: &Shape, key: &[u8], inserted_bytes: usize, effort: Effort) -> u64 {
    let node_steps = steps_per_node(shape, key, effort);
    let path_steps = NODES_IN_TAIL * node_steps + steps_on_path(effort);
    Work::of_change(shape, inserted_bytes).max(path_steps / STEPS_PER_UNIT) + of_rebuilding(node_steps, effort)
}

/// A job's insert of a row that it has read. No statement has made the row, and nothing can undo the insert. So unless it is
/// the first change of its segment, it costs little more than its own nodes.
pub fn of_copy(shape: &Shape, key: &[u8], row_bytes: usize, effort: Effort) -> u64 {
    let node_steps = steps_per_node(shape, key, effort);
    let nodes = NODES_PER_ROW + if effort.is_first_in_segment { NODES_IN_TAIL } else { 0 };
    let own_units = UNITS_TO_COPY + shape.table.columns.len() as u64 / 16 + row_bytes as u64 / 64;
    own_units
        + Work::of_bytes(key.len())
        + (nodes * node_steps + steps_on_path(effort)) / STEPS_PER_UNIT
        + of_rebuilding(node_steps, effort)
}

fn steps_per_node(shape: &Shape, key: &[u8], effort: Effort) -> u64 {
    steps_to_hash(1, u64::from(effort.segment_seal_bytes).max(seal_bytes_near(shape, key)))
}

fn steps_on_path(effort: Effort) -> u64 {
    steps_to_hash(effort.branches.into(), effort.branch_seal_bytes.into())
        + STEPS_TO_PASS_A_BRANCH * u64::from(effort.depth)
}

/// Reading, hashing and splitting bases and combs.
fn of_rebuilding(node_steps: u64, effort: Effort) -> u64 {
    let read_steps = match u64::from(effort.read_weight) {
        0 => 0,
        weight => {
            // The nodes above the pages are all hashed again, and finding each may take a pass over the rows.
            let page_steps = u64::from(effort.read_pages) * (node_steps + weight);
            STEPS_TO_READ + STEPS_TO_READ_PER_WEIGHT * weight + page_steps
        }
    };
    let base_steps = read_steps + u64::from(effort.rehashed_weight) * node_steps;
    base_steps / STEPS_PER_UNIT
        + effort.split_pages.map_or(0, |pages| UNITS_TO_SPLIT + UNITS_TO_SPLIT_PER_PAGE * u64::from(pages))
        + UNITS_PER_CHAINED_SEGMENT * u64::from(effort.chained_segments)
        // The links are hashed once to check them, and again with the change.
        + 2 * of_opening(effort.opened)
        + UNITS_TO_WRITE_A_COMB * u64::from(effort.combs_written)
        + u64::from(effort.comb_weight_written) / COMB_WEIGHT_PER_UNIT
}

/// About the memory that a change takes in the interior, and while it waits. From rules 4 on, this is part of the rules.
///
/// A change copies its path and its segment, unless an earlier one has. Each segment that it splits off also needs a branch.
pub fn node_bytes(key: &[u8], row_bytes: usize, effort: Effort) -> u64 {
    let key_bytes = key.len() as u64;
    let label_bytes = key_bytes + u64::from(effort.segment_seal_bytes);
    let split_off = u64::from(effort.split_pages.unwrap_or(0)) + u64::from(effort.chained_segments);
    let path_bytes = u64::from(effort.branches) * (BRANCH_BYTES + key_bytes) + u64::from(effort.branch_seal_bytes);
    let own_bytes = match effort.is_first_in_segment {
        true => SEGMENT_BYTES + label_bytes,
        false => WAITING_BYTES + key_bytes + row_bytes as u64 / ROW_BYTES_PER_NODE_BYTE,
    };
    path_bytes + own_bytes + split_off * (SEGMENT_BYTES + BRANCH_BYTES + 2 * label_bytes)
}

/// The same if no two changes share a segment.
pub fn node_bytes_max(key: &[u8], effort: Effort) -> u64 {
    node_bytes(key, 0, Effort { is_first_in_segment: true, ..effort })
}

/// Each look-up pays for its own path. Were it charged by the trie's longest, one writer could make everybody's dear.
pub fn of_look_up(key: &[u8], effort: LookUpEffort) -> u64 {
    // Most of a path's cost is the wait for memory.
    let deep_nodes = u64::from(effort.depth.saturating_sub(USUAL_DEPTH_MAX));
    let usual_nodes = u64::from(effort.depth.min(USUAL_DEPTH_MAX));
    let path_units = usual_nodes / 8 + if effort.repeats_path { deep_nodes / 16 } else { deep_nodes };
    UNITS_TO_LOOK_UP + Work::of_bytes(key.len()) + path_units + of_opening(effort.opened)
}

/// What a look-up costs in addition if it finds a row. A trie that is a single segment stays cached.
pub fn of_found_row(row: &[u8], effort: LookUpEffort) -> u64 {
    Work::of_bytes(row.len()) + effort.unread_bytes.filter(|_| effort.depth > 0).map_or(0, of_entering)
}

/// Merging the summaries of so many nodes, hashing them, and storing the results.
fn steps_to_hash(nodes: u64, seal_bytes: u64) -> u64 {
    128 * nodes + 4 * seal_bytes
}

/// About how long the seals are near a key. Only the primary key's bounds are kept whole.
fn seal_bytes_near(shape: &Shape, key: &[u8]) -> u64 {
    let of_text = |kept| if usize::from(kept) < KEY_BYTES_MAX { usize::from(kept) } else { 2 * key.len() };
    let summary_bytes: usize = shape.layout().slots.iter().map(|slot| slot.bytes_kept.map_or(6, of_text)).sum();
    (HASH_BYTES + summary_bytes) as u64
}
