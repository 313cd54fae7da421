//! Lets a transaction read its own writes, of which no server has heard yet.
//!
//! First the rows that its UPDATEs and DELETEs touch are fetched, with proof, and its statements are run on those here.
//! Every later scan of that table then asks the server to leave the touched rows out, and the rows that the
//! statements made are added to whichever piece they fall in. The rest of the answer sees only pieces, as ever.
//!
//! A row has no version until it commits, so its `_since` is NULL here, and whatever would read that is refused.

use std::collections::{BTreeMap, btree_map::Entry};

use troth_model::{
    Catalogue, ColumnId, Condition, Expression, Order, Place, Range, Request, Requirement, Rows, Scan, Statement,
    Table, TableId, Type, Undefined, Value, Versions, row, system, wire,
};
use troth_sql::{Plan, meets_unknown_labels};

use super::{AnswerBudget, AnswerError};
use crate::Piece;

/// For each table that the query reads and the transaction has written to.
#[derive(Clone, Debug, Default)]
pub struct OwnWrites(BTreeMap<TableId, Written>);

#[derive(Clone, Debug)]
struct Written {
    table: Table,
    statements: Vec<Statement>,
    /// Finds the rest of `touched`.
    search: Option<Scan>,
    /// The committed rows that the statements replace or delete.
    touched: Vec<Vec<Value>>,
    touched_bytes: usize,
    /// The rows that they leave in their place. Known once the search is over.
    made: Vec<Vec<Value>>,
}

/// Why a query cannot be shown what its transaction wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unforeseen {
    #[error("a table that the transaction writes to has been altered since the write was made; begin it again")]
    Altered,
    #[error(
        "this depends on the versions of rows that the transaction wrote, which have none until it commits; \
         read before writing, or after COMMIT"
    )]
    Versions,
    #[error("troth_keys shows a GRANT or REVOKE only once it has committed; read before writing, or after COMMIT")]
    Keys,
    #[error(
        "the network's own tables show PROPOSE, APPROVE and ENACT only once they have committed; read before writing, or after COMMIT"
    )]
    Governance,
    #[error("the transaction has changed too much of this table to read it back; read before writing, or after COMMIT")]
    TooMany,
    #[error(
        "the transaction has written a generated id or now() to this table, which validators fill in only as it commits; \
         read before writing, or after COMMIT"
    )]
    Generated,
    #[error(
        "a foreign key's action may have changed this table, which shows only once it has committed; read before writing, or after COMMIT"
    )]
    Cascade,
    #[error("an enumeration that an earlier write of the transaction reads as text has gained a label; begin again")]
    Labels,
    #[error("an ERASE shows only once it has committed; read before it, or after COMMIT")]
    Erasure,
}

impl OwnWrites {
    pub fn new(plan: &Plan, statements: &[Statement], catalogue: &Catalogue) -> Result<OwnWrites, AnswerError> {
        if statements.iter().any(|statement| matches!(statement, Statement::Erase(_))) {
            return Err(Unforeseen::Erasure.into());
        }
        let mut tables = BTreeMap::new();
        for source in &plan.sources {
            let id = source.scan.table;
            if statements.iter().any(|statement| matches!(statement, Statement::Govern(_)))
                && catalogue.table(id).is_some_and(|table| table.name.starts_with(system::PREFIX))
            {
                return Err(Unforeseen::Governance.into());
            }
            if catalogue.table(id).is_some_and(|table| table.name == system::key_scopes::NAME)
                && statements.iter().any(|one| table_of(one) == Some(system::keys::TABLE))
            {
                return Err(Unforeseen::Keys.into());
            }
            if statements.iter().any(|statement| catalogue.cascades_of(statement).contains(&id)) {
                return Err(Unforeseen::Cascade.into());
            }
            let own: Vec<_> = statements.iter().filter(|one| table_of(one) == Some(id)).cloned().collect();
            match catalogue.table(id).filter(|_| !own.is_empty()) {
                None => {}
                Some(_) if id == system::keys::TABLE => return Err(Unforeseen::Keys.into()),
                Some(_) if source.reads_versions => return Err(Unforeseen::Versions.into()),
                Some(table) if own.iter().any(|one| has_generated_value(one, table)) => {
                    return Err(Unforeseen::Generated.into());
                }
                Some(table)
                    if own.iter().filter_map(Statement::condition).any(|it| meets_unknown_labels(it, table)) =>
                {
                    return Err(Unforeseen::Labels.into());
                }
                Some(table) => {
                    let conditions: Vec<_> = own.iter().filter_map(Statement::condition).cloned().collect();
                    let rows = Some(Rows { order: Order::total([], table, Versions::Live), limit: None });
                    let search =
                        (!conditions.is_empty()).then(|| Scan { rows, ..Scan::new(id, Condition::Or(conditions)) });
                    let made = if search.is_none() { run(table, &own, Vec::new())? } else { Vec::new() };
                    let (table, touched) = (table.clone(), Vec::new());
                    tables.insert(id, Written { table, statements: own, search, touched, touched_bytes: 0, made });
                }
            }
        }
        Ok(OwnWrites(tables))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What must be asked before the query's own scans.
    pub fn search(&self) -> Option<&Scan> {
        self.0.values().find_map(|written| written.search.as_ref())
    }

    /// Takes a piece of [`Self::search`].
    pub fn found(&mut self, piece: Piece, budget: AnswerBudget) -> Result<(), AnswerError> {
        let written = self.0.values_mut().find(|written| written.search.is_some()).expect("a search was asked");
        written.touched_bytes +=
            wire::encode(&piece.rows).len() + size_of::<Value>() * piece.rows.iter().flatten().count();
        // Each is held twice: as it was, and as it becomes.
        budget.allow_memory(2 * written.touched_bytes).map_err(|_| Unforeseen::TooMany)?;
        written.touched.extend(piece.rows);
        match (piece.end, &mut written.search) {
            (Some(end), Some(search)) => search.resume(end),
            _ => {
                (written.search, written.made) =
                    (None, run(&written.table, &written.statements, written.touched.clone())?)
            }
        }
        Ok(())
    }

    /// Roughly the memory of the touched rows.
    pub fn bytes(&self) -> usize {
        self.0.values().map(|written| written.touched_bytes).sum()
    }

    /// Has `scans` pass over the touched rows.
    #[inline(never)]
    pub fn adapt(&self, scans: &mut Vec<Scan>) -> Result<(), Unforeseen> {
        // A server would work a link out from rows that lack the transaction's. So a join spells out its keys.
        scans.truncate(1);
        let scan = &mut scans[0];
        if let Some(written) = self.0.get(&scan.table).filter(|_| self.search().is_none()) {
            scan.condition = Condition::And(vec![scan.condition.clone(), written.untouched(&scan.condition)]);
        }
        let fits = scan.is_within_bounds() && wire::encode(scan).len() <= Request::BYTES_MAX * 15 / 16;
        if fits { Ok(()) } else { Err(Unforeseen::TooMany) }
    }

    /// Adds to `piece` what the server would have found if the transaction had committed.
    #[inline(never)]
    pub fn complete(&self, scan: &Scan, piece: &mut Piece) {
        let Some(Written { made, .. }) = self.0.get(&scan.table) else { return };
        let mut requirement = Requirement::new(scan, Condition::TRUE, None);
        requirement.end.clone_from(&piece.end);
        for values in made.iter().filter(|values| requirement.place(&row::cells(values)) != Place::Outside) {
            piece.rows.extend(scan.rows.is_some().then(|| values.clone()));
            let Some((key, group)) = scan.totals.as_ref().map(|totals| totals.of_row(&row::cells(values))) else {
                continue;
            };
            match piece.groups.entry(key) {
                Entry::Occupied(mut others) => others.get_mut().merge(group),
                Entry::Vacant(first) => drop(first.insert(group)),
            }
        }
        scan.rows.iter().for_each(|wanted| wanted.arrange(&mut piece.rows));
    }

    /// The answer depended on which rows the statements touch, too.
    pub fn ranges(&self) -> impl Iterator<Item = Range> {
        self.0.iter().flat_map(|(&table, written)| {
            let conditions = written.statements.iter().filter_map(Statement::condition).cloned();
            conditions.map(move |condition| Range { table, condition, last: None })
        })
    }
}

impl Written {
    /// Of the rows that meet `condition`, this is false for the touched ones, and true for all others and those made.
    fn untouched(&self, condition: &Condition) -> Condition {
        let touched = self.touched.iter().filter(|values| condition.selects(&row::cells(values)));
        let is_touched = match self.table.primary_key[..] {
            [column] => Condition::among(column, touched.map(|values| values[column.index()].clone()).collect()),
            _ => {
                let is = |values: &Vec<Value>| {
                    let equal = |&column: &ColumnId| Condition::equal(column, values[column.index()].clone());
                    Condition::And(self.table.primary_key.iter().map(equal).collect())
                };
                Condition::Or(touched.map(is).collect())
            }
        };
        Condition::Or(vec![Condition::IsNull(ColumnId::SINCE), Condition::Not(is_touched.into())])
    }
}

/// What `statements` make of `rows`. They have passed a [`troth_sql::WriteCheck`] for the schema's rules.
fn run(table: &Table, statements: &[Statement], mut rows: Vec<Vec<Value>>) -> Result<Vec<Vec<Value>>, AnswerError> {
    for statement in statements {
        if reads_versions(statement) && rows.iter().any(|values| values[ColumnId::SINCE.index()] == Value::Null) {
            return Err(Unforeseen::Versions.into());
        }
        match statement {
            Statement::Insert { rows: new, .. } => {
                rows.extend(
                    new.iter().map(|values| [&[const { Value::Null }; ColumnId::HIDDEN], &values[..]].concat()),
                );
            }
            Statement::Update { set, condition, .. } => {
                for values in rows.iter_mut().filter(|values| condition.selects(&row::cells(values))) {
                    *values = updated(table, values, set)?;
                }
            }
            Statement::Delete { condition, .. } => rows.retain(|values| !condition.selects(&row::cells(values))),
            Statement::Upsert(upsert) => {
                let has_conflict = rows.iter().any(|values| upsert.key.selects(&row::cells(values)));
                rows = run(table, upsert.resolved(has_conflict).as_slice(), rows)?;
            }
            Statement::Guard(_)
            | Statement::PlannedAt(_)
            | Statement::ReserveIds { .. }
            | Statement::Authorise { .. }
            | Statement::Revoke { .. }
            | Statement::Replace { .. }
            | Statement::SetScope { .. }
            | Statement::Erase(_)
            | Statement::Govern(_) => {}
        }
    }
    Ok(rows)
}

fn updated(table: &Table, old: &[Value], set: &[(ColumnId, Expression)]) -> Result<Vec<Value>, Undefined> {
    let (cells, mut new) = (row::cells(old), old.to_vec());
    new[ColumnId::SINCE.index()] = Value::Null;
    for (column, value) in set {
        // The row may have been inserted before the client knew of this column.
        new.resize(new.len().max(column.index() + 1), Value::Null);
        let cell = value.evaluate(&cells)?.cell()?;
        // An enumeration may have gained labels that `table` lacks.
        let overflows = |kind: &Type| cell.int().is_some() && !matches!(kind, Type::Enum { .. }) && !kind.admits(cell);
        if table.columns.get(column.index()).is_some_and(|column| overflows(&column.kind)) {
            return Err(Undefined::Overflow);
        }
        new[column.index()] = cell.to_value();
        // A new value has no marks.
        for companion in table.erasable(*column).iter().flat_map(|erasable| erasable.cells().skip(1)) {
            new.get_mut(companion.index()).into_iter().for_each(|value| *value = Value::Null);
        }
    }
    Ok(new)
}

fn table_of(statement: &Statement) -> Option<TableId> {
    match statement {
        Statement::Authorise { .. }
        | Statement::Revoke { .. }
        | Statement::Replace { .. }
        | Statement::SetScope { .. } => Some(system::keys::TABLE),
        _ => statement.written_table(),
    }
}

#[inline(never)]
fn has_generated_value(statement: &Statement, table: &Table) -> bool {
    let mut cells = statement.rows().iter().flat_map(|values| table.declared().iter().zip(values));
    cells.any(|(column, value)| column.is_placeholder(value.cell()))
        || statement.set().iter().any(|(_, value)| value.mentions(ColumnId::NOW))
}

fn reads_versions(statement: &Statement) -> bool {
    statement.condition().is_some_and(|condition| condition.mentions(ColumnId::SINCE))
        || statement.set().iter().any(|(_, to)| to.mentions(ColumnId::SINCE))
}
