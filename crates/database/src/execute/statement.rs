//! One transaction's statements. A write takes some rows out and puts some in, and the rules are checked on both.

use super::{
    Failure, Signer, claims, conflict, erase, generate, governance, keys,
    references::{Cascade, References},
    reserved, rules,
    tables::Tables,
    work::Work,
};
use crate::price::Price;
use std::sync::Arc;
use troth_model::{
    Cell, Column, ColumnId, Condition, Expression, GeneratedColumn, Governance, Hash, Height, KeyScope, Reason, Rules,
    Scalar, SignedTransaction, Statement, Table, TableId, Timestamp, Transaction, Value,
    reason::Name,
    row::{self, Cells},
};

/// Nothing about the transaction is taken on trust: its signer may have made it by hand.
///
/// Returns the id of the proposal that it has made, if it has made one.
pub fn run(
    tables: &mut Tables,
    signer: Signer,
    scope: Option<&KeyScope>,
    signed: &SignedTransaction,
    Transaction { reads, statements, salt, .. }: &Transaction,
) -> Result<Option<Hash>, Failure> {
    let statements = check_plan(tables, statements)?;
    if statements.len() > 1
        && let Some(reason) = statements.iter().find_map(reason_to_stand_alone)
    {
        return Err(Failure::Rejected(reason));
    }
    // A write beside an erasure could move the value out of its reach.
    let erasures = statements.iter().filter(|statement| matches!(statement, Statement::Erase(_))).count();
    if (1..statements.len()).contains(&erasures) {
        return Err(Failure::Rejected(Reason::InvalidErasure));
    }
    tables.generators.transaction = signed.id().hash;
    reads.iter().try_for_each(|reads| conflict::check(tables, reads))?;
    let own_ids = reserved::OwnIds::of(signer.member);
    let mut run = Run {
        tables,
        own_ids,
        references: References::default(),
        signer,
        scope,
        signed,
        salts: erase::Salts::new(*salt),
        proposal: None,
        read_height: reads.as_ref().map(|reads| reads.height),
    };
    statements.iter().try_for_each(|statement| run.statement(statement))?;
    run.references.end_transaction(run.tables)?;
    run.tables.end().map(|()| run.proposal)
}

/// Aborts a transaction that was planned before one of its tables was altered. Returns its statements without the last, if that
/// only says when it was planned.
fn check_plan<'s>(tables: &Tables, statements: &'s [Statement]) -> Result<&'s [Statement], Failure> {
    let (planned_at, statements) = match statements {
        [others @ .., Statement::PlannedAt(height)] => (*height, others),
        _ => (Height(0), statements),
    };
    let schema = tables.schema();
    let is_altered = |id: &TableId| schema.altered_at.get(usize::from(id.0)).is_some_and(|&at| at > planned_at);
    match statements.iter().flat_map(Statement::tables).find(is_altered) {
        Some(id) => Err(Failure::Aborted(Reason::TableAltered { table: Name::new(&tables.table(id)?.name) })),
        None => Ok(statements),
    }
}

fn reason_to_stand_alone(statement: &Statement) -> Option<Reason> {
    match statement {
        Statement::Replace { .. } => Some(Reason::ReplacementNotAlone),
        // A receipt names one proposal. And a member that enacts its own removal must not go on to grant itself a key.
        Statement::Govern(Governance::Propose { .. } | Governance::Enact { .. }) => Some(Reason::ProposalNotAlone),
        // A step cannot be undone.
        Statement::Govern(Governance::AdvanceJob) => Some(Reason::ProposalNotAlone),
        _ => None,
    }
}

struct Run<'t, 'a> {
    tables: &'t mut Tables<'a>,
    own_ids: reserved::OwnIds,
    references: References<'a>,
    signer: Signer,
    /// The statements themselves have been checked against it, but not their cascades.
    scope: Option<&'t KeyScope>,
    signed: &'t SignedTransaction,
    read_height: Option<Height>,
    proposal: Option<Hash>,
    salts: erase::Salts,
}

impl<'a> Run<'_, 'a> {
    fn statement(&mut self, statement: &Statement) -> Result<(), Failure> {
        let since = Cell::Int(self.tables.version().0);
        self.tables.work.charge(1)?;
        match statement {
            Statement::Insert { table: id, rows } => {
                let table = self.writable(*id)?;
                let rules = self.tables.schema().catalogue.rules();
                if rules.pads_inserted_rows {
                    // A cell that is left out takes none of the transaction's bytes, but as much memory as any other.
                    let missing = rows.iter().map(|values| table.declared().len().saturating_sub(values.len()));
                    self.tables.work.charge(missing.sum::<usize>() as u64)?;
                }
                let filled = generate::filled(self.tables, *id, rows, &mut |tables, of, id| {
                    self.own_ids.contains(tables, of, id)
                })?;
                super::used_ids::use_up(self.tables, *id, rows)?;
                let new =
                    filled.iter().map(|values| inserted(rules, table, since, values)).collect::<Result<Vec<_>, _>>();
                self.write(*id, None, &[], new.map_err(Failure::Rejected)?)
            }
            Statement::Update { table: id, set, condition } => {
                let (table, old) = (self.writable(*id)?, self.rows_to_replace(*id, condition)?);
                rules::may_update(table, set).map_err(Failure::Rejected)?;
                let price: Price = set.iter().map(|(_, value)| Price::of_expression(value)).sum();
                self.tables.work.charge(old.iter().map(|bytes| price.per_row(bytes.len())).sum())?;
                let now = self.tables.now().filter(|_| set.iter().any(|(_, value)| value.mentions(ColumnId::NOW)));
                let new =
                    old.iter().map(|bytes| updated(table, since, now, set, bytes)).collect::<Result<Vec<_>, _>>()?;
                self.write(*id, Some(set), &old, new)
            }
            Statement::Delete { table: id, condition } => {
                let (table, old) = (self.writable(*id)?, self.rows_to_replace(*id, condition)?);
                rules::may_delete(table).map_err(Failure::Rejected)?;
                self.replace(*id, &old, &[])
            }
            Statement::Upsert(upsert) => {
                self.writable(upsert.table)?;
                let has_conflict = !self.tables.select(upsert.table, &upsert.key, 1)?.is_empty();
                upsert.resolved(has_conflict).map_or(Ok(()), |resolved| self.statement(&resolved))
            }
            &Statement::ReserveIds { table, column, count } => {
                reserved::reserve_ids(self.tables, self.signer.member, GeneratedColumn { table, column }, count)
            }
            Statement::PlannedAt(_) => Ok(()),
            Statement::Erase(erasure) => erase::by_owner(self.tables, self.signer, self.signed.signer(), erasure),
            Statement::Guard(guard) => claims::check_guard(self.tables, guard),
            Statement::Authorise { key, name, proof } => keys::authorise(self.tables, self.signer, key, name, proof),
            Statement::SetScope { key, scope } => keys::set_scope(self.tables, self.signer, key, scope),
            Statement::Revoke { key } => keys::revoke(self.tables, self.signer, key),
            Statement::Replace { old, new, consents } => keys::replace(self.tables, *old, *new, consents),
            Statement::Govern(statement) => {
                self.proposal = governance::run(self.tables, self.signer, self.signed, statement)?;
                Ok(())
            }
        }
    }

    fn writable(&self, id: TableId) -> Result<&'a Table, Failure> {
        let table = self.tables.table(id)?;
        rules::is_writable(table)
            .and_then(|()| rules::is_not_dropped(id, table))
            .map(|()| table)
            .map_err(Failure::Rejected)
    }

    /// A decoded row can be a hundred times larger than its bytes, so none is decoded unless all could be removed.
    fn rows_to_replace(&mut self, id: TableId, condition: &Condition) -> Result<Vec<Arc<[u8]>>, Failure> {
        let rows = self.tables.select(id, condition, usize::MAX)?;
        self.require_work_to_remove(id, rows.len()).map(|()| rows)
    }

    fn require_work_to_remove(&mut self, id: TableId, rows: usize) -> Result<(), Failure> {
        let schema = self.tables.schema();
        self.tables.work.require(rows as u64 * Work::of_change(&schema.shapes[schema.primary(id)], 0))
    }

    /// Makes a statement's own change, and then those that follow from foreign keys.
    fn replace(&mut self, id: TableId, old: &[Arc<[u8]>], new: &[Cells]) -> Result<(), Failure> {
        self.swap(id, old, new, false)?;
        while let Some(cascade) = self.references.cascades.pop_front() {
            self.cascade(cascade)?;
        }
        self.references.end_statement(self.tables)
    }

    /// It finds all the children before it changes any, so that none follows a second parent which takes over a key.
    fn cascade(&mut self, Cascade { child, writes }: Cascade) -> Result<(), Failure> {
        let (table, since) = (self.writable(child)?, Cell::Int(self.tables.version().0));
        let mut old = Vec::new();
        let mut sets = Vec::new();
        for (condition, set) in &writes {
            let children = self.rows_to_replace(child, condition)?;
            if !children.is_empty() {
                let is_allowed =
                    set.as_ref().map_or_else(|| rules::may_delete(table), |set| rules::may_update(table, set));
                is_allowed.and_then(|()| self.check_scope(child, set.is_some())).map_err(Failure::Rejected)?;
            }
            sets.extend(children.iter().filter_map(|_| set.as_ref()));
            old.extend(children);
        }
        self.require_work_to_remove(child, old.len())?;
        let new = old.iter().zip(sets).map(|(bytes, set)| updated(table, since, None, set, bytes));
        self.swap(child, &old, &new.collect::<Result<Vec<_>, _>>()?, true)
    }

    fn check_scope(&self, table: TableId, is_update: bool) -> Result<(), Reason> {
        let condition = Condition::TRUE;
        let write = match is_update {
            true => Statement::Update { table, set: Vec::new(), condition },
            false => Statement::Delete { table, condition },
        };
        self.scope.and_then(|scope| scope.refusal(&write, &self.tables.schema().catalogue)).map_or(Ok(()), Err)
    }

    /// Like [`Self::replace`], for the `new` rows of an INSERT, or of an UPDATE with this `set`.
    fn write(
        &mut self,
        id: TableId,
        set: Option<&[(ColumnId, Expression)]>,
        old: &[Arc<[u8]>],
        new: Vec<Cells>,
    ) -> Result<(), Failure> {
        let table = self.tables.table(id)?;
        rules::gives_no_dropped_column(table, set, &new).map_err(Failure::Rejected)?;
        if table.erasable_columns().next().is_none() {
            return self.replace(id, old, &new);
        }
        let salts = self.salts.draw(self.tables, table, new.len())?;
        let mut new = Vec::from_iter(new.iter().map(|row| Cells::from_slice(row)));
        erase::fill_companions(table, set, &salts, &mut new)?;
        self.replace(id, old, &new)
    }

    /// All go out before any comes in, and rules between rows are checked last, so the order of rows does not matter:
    /// `SET id = id + 1` does not collide with itself.
    fn swap(&mut self, id: TableId, old: &[Arc<[u8]>], new: &[Cells], is_cascade: bool) -> Result<(), Failure> {
        let (tables, member) = (&mut *self.tables, self.signer.member);
        let table = tables.table(id)?;
        let old_rows = old.iter().map(|bytes| row::decode(table, bytes)).collect::<Result<Vec<_>, _>>()?;
        reserved::check_uuids(tables, member, id, &old_rows, new)?;
        for (bytes, row) in old.iter().zip(&old_rows) {
            tables.pay_for_rules(id, row)?;
            rules::is_owned_by(member, table, row).map_err(Failure::Rejected)?;
            self.read_height.iter().try_for_each(|&height| conflict::check_replaced(tables, height, id, row))?;
            tables.remove(id, bytes)?;
        }
        if let Some(next) = tables.next_catalogue.as_ref().filter(|_| !new.is_empty()) {
            rules::fills_required_columns(tables.parent.rules(), id, table, next).map_err(Failure::Rejected)?;
        }
        for row in new {
            tables.pay_for_rules(id, row)?;
            rules::is_sound(table, row, tables.now())
                .and_then(|()| rules::is_owned_by(member, table, row))
                .map_err(Failure::Rejected)?;
            add_if_key_is_free(tables, id, row)?;
        }
        self.references.note(tables, id, &old_rows, new, is_cascade)
    }
}

pub fn add_if_key_is_free(tables: &mut Tables, id: TableId, row: &[Cell]) -> Result<(), Failure> {
    if tables.get(id, row)?.is_some() {
        return Err(Failure::Rejected(rules::repeated_primary_key(tables.table(id)?, row)));
    }
    tables.add(id, row)
}

pub fn inserted<'a>(rules: &Rules, table: &Table, since: Cell<'a>, values: &'a [Value]) -> Result<Cells<'a>, Reason> {
    let missing = table.declared().get(values.len()..).unwrap_or_default();
    let may_be_added = |column: &Column| column.nullable && column.default == Value::Null;
    if missing.is_empty() || !rules.pads_inserted_rows || !missing.iter().all(may_be_added) {
        rules::has_every_column(table, values)?;
    }
    let mut row: Cells = [since, Cell::Null].into_iter().chain(values.iter().map(Value::cell)).collect();
    row.resize(table.columns.len(), Cell::Null);
    Ok(row)
}

fn updated<'a>(
    table: &'a Table,
    since: Cell<'a>,
    now: Option<Timestamp>,
    set: &'a [(ColumnId, Expression)],
    bytes: &'a [u8],
) -> Result<Cells<'a>, Failure> {
    let old = row::decode(table, bytes)?;
    let mut new = old.clone();
    let old = if now.is_some() { rules::with_time(&old, now) } else { old };
    new[ColumnId::SINCE.index()] = since;
    for (id, value) in set {
        let Some(column) =
            table.columns.get(id.index()).filter(|column| id.index() >= ColumnId::HIDDEN && !column.is_identity())
        else {
            return Err(Failure::Rejected(Reason::UnsettableColumn { table: Name::new(&table.name), number: id.0 }));
        };
        let undefined =
            |why| Reason::UndefinedValue { table: Name::new(&table.name), column: Name::new(&column.name), why };
        new[id.index()] = value.evaluate(&old).and_then(Scalar::cell).map_err(undefined).map_err(Failure::Rejected)?;
    }
    Ok(new)
}
