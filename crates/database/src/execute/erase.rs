//! `ERASE`, which rewrites stored versions in place, and the salts and marks of the rows that members write.
//!
//! An owner's erasure takes effect at once. A proposal may have to give the table its marks first, so its erasures follow the
//! block's change of the catalogue. Each erased cell gets a row in `troth_erasures`, from which a copy of an earlier state can
//! do the same to its own rows.

use super::{
    Failure, Signer, rules,
    tables::{self, Tables},
};
use crate::{State, choose::Sought};
use std::{collections::BTreeSet, sync::Arc};
use troth_model::{
    Catalogue, Cell, ColumnId, Condition, Domain, Era, ErasableColumn, Erasure, Expression, Figure, Hash, Marks,
    Measure, PublicKey, Reason, Table, TableId, Tally, Timestamp, Value, Version, WriteKind, digest,
    reason::Name,
    row::{self, Cells},
    system::erasures,
    wire,
};
use troth_trie::StoreError;

const SALT_BYTES: usize = 16;
/// What an `ENACT` pays in advance for rewriting one version in one index, which is about what an owner pays.
const WORK_PER_REWRITE: u64 = 200;

/// A stored version of a row.
type Stored = (Era, Arc<[u8]>);

/// An erasure that a proposal has enacted, and that waits for the end of its block.
pub struct Enacted {
    proposal: Hash,
    version: Version,
    table: TableId,
    columns: Vec<ColumnId>,
    /// Between them they select the versions to erase, also those that the rest of the block makes of the same rows.
    conditions: Vec<Condition>,
}

/// What `troth_erasures` says of an erasure, apart from its cells.
struct Author {
    marks: Marks,
    proposal: Option<Hash>,
    window: Option<Timestamp>,
}

pub fn by_owner(tables: &mut Tables, signer: Signer, key: PublicKey, erasure: &Erasure) -> Result<(), Failure> {
    let table = tables.table(erasure.table)?;
    rules::is_writable(table).and_then(|()| check(table, erasure)).map_err(Failure::Rejected)?;
    for &column in &erasure.columns {
        if !table.is_erasable_by_owner(column) {
            return Err(Failure::Rejected(not_erasable(table, column)));
        }
        rules::may_update(table, &[(column, Expression::Value(Value::Null))]).map_err(Failure::Rejected)?;
    }
    // A list of privileges has been held against the statement already. Here the lack of a list is no permission.
    if signer.is_staff && tables.parent.scoped_key(&key)?.is_none_or(|key| key.scope.privileges.is_none()) {
        return Err(Failure::Rejected(Reason::WriteOutOfScope {
            write: WriteKind::Erase,
            table: Name::new(&table.name),
        }));
    }
    let window = Some(open_window(tables)?);
    let named = select(tables, erasure.table, &erasure.condition)?;
    for (_, bytes) in &named {
        rules::is_owned_by(signer.member, table, &row::decode(table, bytes)?).map_err(Failure::Rejected)?;
    }
    let author = Author { marks: Marks { at: tables.time, by: Some(signer.member) }, proposal: None, window };
    let mut number = count(tables)?;
    for version in all_versions(tables, erasure, named)?.1 {
        // The key of a deleted row is free for any member, whose versions are not this one's to erase.
        if rules::is_owned_by(signer.member, table, &row::decode(table, &version.1)?).is_ok() {
            erase_version(tables, erasure.table, &erasure.columns, &version, &author, &mut number)?;
        }
    }
    Ok(())
}

/// Checks an erasure of a proposal, which is to leave the catalogue `after`.
pub fn check_proposed(tables: &Tables, erasure: &Erasure, after: Option<&Catalogue>) -> Result<(), Failure> {
    let table = tables.table(erasure.table)?;
    rules::is_writable(table).map_err(Failure::Rejected)?;
    if !erasure.is_declarable(table) {
        return Err(Failure::Rejected(Reason::InvalidErasure));
    }
    check(table_after(tables, erasure.table, after), erasure).map_err(Failure::Rejected)
}

/// Finds the rows of a proposal's erasure, and pays for it. The caller hands the result to [`finish_enacted`].
pub fn enact(
    tables: &mut Tables,
    proposal: Hash,
    erasure: &Erasure,
    after: Option<&Catalogue>,
) -> Result<Enacted, Failure> {
    check_proposed(tables, erasure, after)?;
    let named = select(tables, erasure.table, &erasure.condition)?;
    let (conditions, versions) = all_versions(tables, erasure, named)?;
    let (old, new) = (tables.table(erasure.table)?, table_after(tables, erasure.table, after).clone());
    let columns = Vec::from_iter(erasure.columns.iter().filter_map(|&column| new.erasable(column)));
    for (era, bytes) in &versions {
        let mut row = row::decode(&new, bytes)?;
        if erase_cells(&columns, &mut row, Marks { at: tables.time, by: None }).is_empty() {
            continue;
        }
        tables.work.charge(WORK_PER_REWRITE * (old.indexes.len() + columns.len()) as u64)?;
        // The row may now belong in a partial index for which its key is too long.
        let shapes = tables.schema().ready_tries(erasure.table, *era).map(|trie| &tables.schema().shapes[trie]);
        for shape in shapes.filter(|shape| shape.index().holds(&row)) {
            tables::key_within_bounds(shape, &row).map_err(Failure::Rejected)?;
        }
    }
    let (version, columns) = (tables.version(), erasure.columns.clone());
    Ok(Enacted { proposal, version, table: erasure.table, columns, conditions })
}

/// Makes the `enacted` erasures in the `state` that their block, dated `time`, has left.
pub fn finish_enacted(state: State, time: Timestamp, enacted: Vec<Enacted>) -> Result<State, StoreError> {
    if enacted.is_empty() {
        return Ok(state);
    }
    let mut tables = Tables::new(&state);
    tables.build = state.partial_build()?;
    for Enacted { proposal, version, table, columns, conditions } in enacted {
        let author = Author { marks: Marks { at: time, by: None }, proposal: Some(proposal), window: None };
        tables.begin(version, u64::MAX);
        let found = conditions.iter().map(|it| select(&mut tables, table, it)).collect::<Result<Vec<_>, _>>();
        let versions = unless_rejected(found)?.unwrap_or_default().concat();
        let mut number = unless_rejected(count(&mut tables))?.unwrap_or_default();
        for stored in &versions {
            tables.begin(version, u64::MAX);
            // Only a version that was written after the `ENACT` can fail here, for the length of a key. It stays as it is.
            if unless_rejected(erase_version(&mut tables, table, &columns, stored, &author, &mut number))?.is_none() {
                tables.roll_back()?;
            }
        }
    }
    let erased = tables.seal()?;
    let (old, new) = (&state.0, &erased.0);
    Ok(State::new(
        old.height,
        old.schema.clone(),
        old.storage.clone(),
        new.roots.clone(),
        old.new_bytes + new.new_bytes,
    ))
}

fn unless_rejected<T>(outcome: Result<T, Failure>) -> Result<Option<T>, StoreError> {
    match outcome {
        Err(Failure::Store(error)) => Err(error),
        outcome => Ok(outcome.ok()),
    }
}

/// The table must exist.
fn table_after<'t>(tables: &'t Tables, id: TableId, after: Option<&'t Catalogue>) -> &'t Table {
    &after.or(tables.next_catalogue.as_ref()).unwrap_or(&tables.schema().catalogue).tables()[usize::from(id.0)]
}

fn check(table: &Table, erasure: &Erasure) -> Result<(), Reason> {
    let columns = &erasure.columns;
    if columns.is_empty()
        || !columns.is_sorted_by(|one, next| one < next)
        || !columns.iter().all(|&column| table.holds_free_text(column))
        || !erasure.names_no_text(table)
    {
        return Err(Reason::InvalidErasure);
    }
    columns.iter().find(|&&it| table.erasable(it).is_none()).map_or(Ok(()), |&it| Err(not_erasable(table, it)))
}

fn not_erasable(table: &Table, column: ColumnId) -> Reason {
    Reason::NotErasable { table: Name::new(&table.name), column: Name::new(&table.columns[column.index()].name) }
}

fn ledger(tables: &Tables) -> Result<TableId, Failure> {
    tables.schema().erasures.ok_or(Failure::Rejected(Reason::NoGovernance))
}

fn count(tables: &mut Tables) -> Result<u64, Failure> {
    tables.count(ledger(tables)?, Era::Live, Condition::TRUE)
}

/// Returns the start of the window that is open, or that this erasure opens.
fn open_window(tables: &mut Tables) -> Result<Timestamp, Failure> {
    let newest = Figure { condition: Condition::TRUE, measure: Some(Measure::Max(erasures::WINDOW)) };
    let found = tables.search(ledger(tables)?, Era::Live, Sought::Figure(&newest))?.figure(&newest)?;
    let Tally::Max(Value::Int(opened)) = found else { return Ok(tables.time) };
    let opened = Timestamp(opened as u64);
    match tables.time.since(opened) {
        age if age < erasures::WINDOW_LENGTH => Ok(opened),
        age if age >= erasures::WINDOW_PERIOD => Ok(tables.time),
        _ => {
            let opens_at = (opened.0.div_ceil(1000) + erasures::WINDOW_PERIOD.as_secs()) as i64;
            Err(Failure::Rejected(Reason::ErasureWindowClosed { opens_at }))
        }
    }
}

/// The versions of both eras that meet `condition`.
fn select(tables: &mut Tables, id: TableId, condition: &Condition) -> Result<Vec<Stored>, Failure> {
    let live = tables.select(id, condition, usize::MAX)?;
    let old = tables.search(id, Era::History, Sought::Rows(condition))?.rows(condition, usize::MAX)?;
    Ok(live.into_iter().map(|row| (Era::Live, row)).chain(old.into_iter().map(|row| (Era::History, row))).collect())
}

/// Returns every version that the erasure covers, given those that meet its condition, and conditions that select just those.
fn all_versions(
    tables: &mut Tables,
    Erasure { table: id, condition, .. }: &Erasure,
    named: Vec<Stored>,
) -> Result<(Vec<Condition>, Vec<Stored>), Failure> {
    let table = tables.table(*id)?;
    let names_versions = condition.mentions(ColumnId::SINCE) || condition.mentions(ColumnId::UNTIL);
    let identity = Vec::from_iter(table.primary_key.iter().copied().chain(names_versions.then_some(ColumnId::SINCE)));
    let (mut seen, mut conditions) = (BTreeSet::new(), Vec::new());
    for (_, bytes) in &named {
        let row = row::decode(table, bytes)?;
        if seen.insert(row::encode(&Cells::from_iter(identity.iter().map(|&column| row::cell(&row, column))))) {
            let equal = |&column: &ColumnId| Condition::equal(column, row::cell(&row, column).to_value());
            conditions.push(Condition::And(identity.iter().map(equal).collect()));
        }
    }
    if names_versions || table.mentioned_by(condition).all(|column| table.primary_key.contains(&column)) {
        return Ok((conditions, named));
    }
    let versions = conditions.iter().map(|condition| select(tables, *id, condition)).collect::<Result<Vec<_>, _>>()?;
    Ok((conditions, versions.concat()))
}

/// Returns the columns that had a value.
fn erase_cells(columns: &[ErasableColumn], row: &mut [Cell], marks: Marks) -> Vec<ColumnId> {
    let erased = Vec::from_iter(columns.iter().filter(|column| column.has_value(row)));
    erased.iter().for_each(|column| column.erase(row, marks));
    erased.iter().map(|erased| erased.column).collect()
}

/// `number` is how many rows `troth_erasures` has.
fn erase_version(
    tables: &mut Tables,
    id: TableId,
    columns: &[ColumnId],
    (era, bytes): &Stored,
    author: &Author,
    number: &mut u64,
) -> Result<(), Failure> {
    let table = tables.table(id)?;
    let old = row::decode(table, bytes)?;
    let mut new = old.clone();
    let columns = Vec::from_iter(columns.iter().filter_map(|&column| table.erasable(column)));
    let erased = erase_cells(&columns, &mut new, author.marks);
    if erased.is_empty() {
        return Ok(());
    }
    tables.change(id, *era, &old, bytes, true)?;
    tables.change(id, *era, &new, &row::encode_in(table, &new).into(), false)?;
    let version = erasures::version_of(table, &old);
    for column in erased {
        *number += 1;
        let record = [
            Cell::Int(tables.version().0),
            Cell::Null,
            Cell::Int(id.0.into()),
            Cell::Int(column.0.into()),
            Cell::Int(*number as i64),
            Cell::Bytes(table.name.as_bytes()),
            Cell::Bytes(table.columns[column.index()].name.as_bytes()),
            Cell::Bytes(&version),
            Cell::Int(author.marks.at.int()),
            author.marks.by.map_or(Cell::Null, Cell::Int),
            author.proposal.as_ref().map_or(Cell::Null, |id| Cell::Bytes(&id.0)),
            author.window.map_or(Cell::Null, |opened| Cell::Int(opened.int())),
        ];
        tables.add(ledger(tables)?, &record)?;
    }
    Ok(())
}

/// The source of one transaction's salts. Its seed is the transaction's own salt, which never enters the state. The
/// transaction's id would not do, since its receipt keeps that.
pub struct Salts {
    seed: [u8; 16],
    drawn: u64,
}

impl Salts {
    pub fn new(seed: [u8; 16]) -> Self {
        Self { seed, drawn: 0 }
    }

    /// Returns enough salts for so many rows of `table`.
    pub fn draw(&mut self, tables: &mut Tables, table: &Table, rows: usize) -> Result<Vec<Hash>, Failure> {
        let count = (rows * table.erasable_columns().filter(|column| column.salt.is_some()).count()) as u64;
        tables.work.charge(count + table.roles.len() as u64)?;
        self.drawn += count;
        Ok(Vec::from_iter(
            (self.drawn - count..self.drawn).map(|n| digest(Domain::Salt, &wire::encode(&(self.seed, n)))),
        ))
    }
}

/// Gives each erasable value that a statement has written a new salt and no marks. `set` lists the columns of an UPDATE, and is
/// `None` for an INSERT. It fails if the statement writes a companion itself.
pub fn fill_companions<'a>(
    table: &Table,
    set: Option<&[(ColumnId, Expression)]>,
    salts: &'a [Hash],
    rows: &mut [Cells<'a>],
) -> Result<(), Failure> {
    let is_set = |column| set.map(|set| set.iter().any(|(own, _)| *own == column));
    let is_given =
        |column| is_set(column).unwrap_or_else(|| rows.iter().any(|row| row::cell(row, column) != Cell::Null));
    rules::gives_no_companion(table, is_given).map_err(Failure::Rejected)?;
    let mut salts = salts.iter();
    for erasable in table.erasable_columns().filter(|erasable| is_set(erasable.column) != Some(false)) {
        for row in &mut *rows {
            erasable.cells().skip(1).for_each(|column| row[column.index()] = Cell::Null);
            if let Some(column) = erasable.salt.filter(|_| erasable.has_value(row)) {
                row[column.index()] = Cell::Bytes(&salts.next().expect("enough were drawn").0[..SALT_BYTES]);
            }
        }
    }
    Ok(())
}
