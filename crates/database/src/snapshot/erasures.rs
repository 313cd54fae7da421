//! Bringing the rows of a copy up to the erasures of its height.
//!
//! An erasure changes a version without making a new one, so a copy of only what is new misses it. `troth_erasures` names each
//! such version, and is copied like any table.

use crate::State;
use std::collections::BTreeSet;
use troth_model::{
    ColumnId, Comparison, Condition, Era, Height, Malformed, Marks, TableId, Timestamp, Version, row, system::erasures,
};
use troth_trie::{Root, StoreError, TrieMut};

/// So many erasures are applied at once.
const BATCH_ERASURES: usize = 16_384;
const MALFORMED: Malformed = Malformed("record of an erasure");

/// Applies the erasures that are later than `after` to the indexes whose order they leave alone, unless those have them already.
/// It also returns the live tries of the other indexes that they concern, which must be derived again.
pub fn apply(mut state: State, after: Height) -> Result<(State, BTreeSet<usize>), StoreError> {
    let (schema, mut reordered) = (state.0.schema.clone(), BTreeSet::new());
    let Some(ledger) = schema.erasures.map(|id| schema.primary(id)) else { return Ok((state, reordered)) };
    let is_later = Condition::Compare(ColumnId::SINCE, Comparison::Greater, Version::end_of(after).0.into());
    let records = state.read_freely(ledger, |search| search.rows(&is_later, usize::MAX))?;
    for batch in records.chunks(BATCH_ERASURES) {
        let old = &state.0;
        let mut drafts =
            Vec::from_iter(schema.shapes.iter().zip(&old.roots).map(|(it, root)| TrieMut::new(it, &old.storage, root)));
        for record in batch {
            apply_one(&state, &row::decode(&schema.shapes[ledger].table, record)?, &mut drafts, &mut reordered)?;
        }
        let roots = drafts.into_iter().map(|draft| Ok(draft.finish()?.0)).collect::<Result<Vec<Root>, StoreError>>()?;
        state = State::new(old.height, schema.clone(), old.storage.clone(), roots, 0);
    }
    Ok((state, reordered))
}

fn apply_one(
    state: &State,
    record: &[troth_model::Cell],
    drafts: &mut [TrieMut],
    reordered: &mut BTreeSet<usize>,
) -> Result<(), StoreError> {
    let schema = &state.0.schema;
    let number = |column| row::cell(record, column).int().ok_or(MALFORMED);
    let id = TableId(number(erasures::TABLE_ID)? as u16);
    let table = schema.catalogue.table(id).ok_or(MALFORMED)?;
    let erasable = table.erasable(ColumnId(number(erasures::COLUMN_ID)? as u8)).ok_or(MALFORMED)?;
    let marks = Marks { at: Timestamp(number(erasures::AT)? as u64), by: number(erasures::MEMBER).ok() };
    let version = row::decode(table, row::cell(record, erasures::VERSION).bytes().ok_or(MALFORMED)?)?;

    for era in [Era::Live, Era::History] {
        let primary = schema.trie_number(id, 0, era);
        let Some(bytes) = drafts[primary].get(&schema.shapes[primary].key.of(&version, era))? else { continue };
        let found = row::decode(table, &bytes)?;
        if found[ColumnId::SINCE.index()] != version[ColumnId::SINCE.index()] {
            continue;
        }
        // Each index was copied at a time of its own, so some may have the erasure and others not.
        for trie in schema.ready_tries(id, era) {
            let shape = &schema.shapes[trie];
            if table.erasure_reorders(shape.index()) {
                reordered.insert(trie - era as usize);
                continue;
            }
            let key = shape.key.of(&found, era);
            let Some(own) = drafts[trie].get(&key)? else { continue };
            let mut own = row::decode(table, &own)?;
            if erasable.has_value(&own) {
                erasable.erase(&mut own, marks);
                drafts[trie].set(&key, None);
                drafts[trie].set(&key, Some(row::encode_in(table, &own).into()));
            }
        }
    }
    Ok(())
}
