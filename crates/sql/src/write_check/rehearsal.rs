//! One run of a check's statements, on the rows that it has so far.
//!
//! It goes on after a violation, and notes each key whose holders it would need to see. Its verdict counts only once those
//! have been fetched.

use troth_model::{
    Catalogue, ColumnId, Condition, Expression, Range, Reason, Rule, RuleKind, Scalar, Statement, Table, TableId,
    Timestamp, Value,
    reason::{Columns as Shown, Constraint, Name},
    row, row_rules,
};

use super::effects::{Columns, Step, has};
use super::gaps::{self, Gap};
use super::keys::Key;
use super::pending::{self, Lack};
use super::{Fetch, Violation, WriteCheck, can_be_asked, row_checks, target};
use crate::write_plan::{Holders, Row, with_hidden};

pub struct Rehearsal<'a> {
    check: &'a WriteCheck,
    catalogue: &'a Catalogue,
    now: Option<Timestamp>,
    /// The tables that it has loaded, each with the columns in which the transaction has left values to be generated.
    loaded: Vec<(TableId, Columns)>,
    /// Every row that it has held. A map of another type than [`Holders`] would add to what a browser downloads.
    rows: Vec<Row>,
    /// The place in `rows` of each live row, by its table and its primary key.
    live: Holders,
    keys: Vec<Key>,
    /// How many live rows hold each value of each of the `keys`.
    holders: Holders,
    /// The values whose holders it needs. A key's number is doubled, and one is added if any one holder would do.
    wanted: Holders,
    /// The rows that the present statement replaces.
    range: Option<Range>,
    pub steps: Vec<Step>,
    /// The first that it has met.
    pub violation: Option<Violation>,
    /// Whether a CHECK or a foreign key has asked for the block's time.
    pub needs_time: bool,
    /// A column whose next ids a foreign key may refer to.
    pub needs_greatest_id: Option<(TableId, ColumnId)>,
}

impl<'a> Rehearsal<'a> {
    pub fn of(check: &'a WriteCheck, catalogue: &'a Catalogue, now: Option<Timestamp>) -> Self {
        let (loaded, rows, live, keys, holders, wanted, range, steps, violation, needs_time) = Default::default();
        let mut rehearsal = Self {
            check,
            catalogue,
            now,
            loaded,
            rows,
            live,
            keys,
            holders,
            wanted,
            range,
            steps,
            violation,
            needs_time,
            needs_greatest_id: None,
        };
        check.statements.iter().for_each(|statement| rehearsal.run(statement));
        rehearsal
    }

    /// The queries for the holders that it needs. If it `uses_gaps`, those leave out the keys that are known to be free.
    pub fn fetches(&self, uses_gaps: bool) -> Vec<Fetch> {
        let mut fetches = Vec::new();
        for (number, key) in self.keys.iter().flat_map(|key| [key; 2]).enumerate() {
            let mut values =
                Vec::from_iter(self.wanted.keys().filter(|(own, _)| *own == number).map(|(_, value)| value));
            if uses_gaps && gaps::applies(key, self.table(key.table), &self.check.statements) {
                let known = Vec::from_iter(self.check.effects.0.iter().flat_map(|step| &step.gaps));
                values.retain(|value| !known.iter().any(|gap| gap.contains(key, value)));
                if let [only] = values[..]
                    && gaps::is_due(key, &self.check.effects)
                {
                    fetches.push(Gap::search(key, only));
                    continue;
                }
            }
            // One more than the transaction has taken out includes one that is still there.
            let steps = self.check.effects.0.iter().map(|step| &**step).chain(&self.steps);
            let limit = || steps.filter(|step| step.table == key.table).map(|step| step.removed.len() as u64).sum();
            key.fetch(&values, (number % 2 == 1).then(limit).map(|removed: u64| removed + 1), &mut fetches);
        }
        fetches
    }

    fn run(&mut self, statement: &Statement) {
        let Some((id, condition)) = target(statement) else { return };
        let (removed, added, parents, cascades, gaps, has_asked) = Default::default();
        let mut step = Step {
            table: id,
            removed,
            added,
            unknown: Step::UNFORESEEN,
            sets_unforeseen: 0,
            parents,
            cascades,
            gaps,
            has_asked,
        };
        if let Statement::Upsert(upsert) = statement
            && self.catalogue.table(id).is_some()
        {
            let unknown = *self.load(id);
            let has_conflict = self.live_rows(id).any(|(_, row)| upsert.key.selects(&row::cells(row)));
            match upsert.resolved(has_conflict) {
                _ if unknown == Step::UNFORESEEN => {}
                Some(resolved) => return self.run(&resolved),
                None => step.unknown = 0,
            }
        } else if let Some(table) = self.catalogue.table(id).map(Table::as_enforced) {
            self.range = None;
            match row_checks::is_allowed(&table, statement) {
                Ok(()) => {
                    self.range =
                        condition.map(|condition| Range { table: id, condition: condition.clone(), last: None });
                    self.write(&table, statement, &mut step).unwrap_or_else(|reason| self.note(reason, None));
                }
                Err(reason) => self.note(reason, None),
            }
            *self.load(id) |= step.unknown;
        }
        if step.unknown == Step::UNFORESEEN {
            self.note_cascades(statement, &mut step);
        }
        self.steps.push(step);
    }

    /// Fills in `step`, unless its rows cannot be foreseen. It fails if a condition or a value is undefined.
    fn write(&mut self, table: &Table, statement: &Statement, step: &mut Step) -> Result<(), Reason> {
        let id = step.table;
        let unknown = *self.load(id);
        let mut old = Vec::new();
        let mut new = Vec::new();
        let (set, condition) = match statement {
            Statement::Update { set, condition, .. } => (Some(set), Some(condition)),
            Statement::Delete { condition, .. } => (None, Some(condition)),
            _ => (None, None),
        };
        if let Some(condition) = condition {
            let values = || set.into_iter().flatten();
            let reads = |column| condition.mentions(column) || values().any(|(_, value)| value.mentions(column));
            let is_stamped = |column: &ColumnId| table.columns.get(column.index()).is_some_and(|it| it.kind.is_time());
            if unknown == Step::UNFORESEEN
                || row_checks::mentions_any(unknown, reads)
                || values().any(|(column, value)| value.mentions(ColumnId::NOW) && !is_stamped(column))
                || !can_be_asked(id, condition, self.catalogue)
            {
                step.sets_unforeseen = values().fold(0, |set, (column, _)| set | 1 << (column.0 % Columns::BITS as u8));
                return Ok(());
            }
            for (key, row) in self.live_rows(id) {
                if row_rules::is_selected(table, condition, &row::cells(row))? {
                    new.extend(set.map(|set| updated(table, row, set)).transpose()?);
                    old.push(row.clone());
                    step.removed.push(key.clone());
                }
            }
        } else if let Statement::Insert { rows, .. } = statement {
            new.extend(rows.iter().map(|values| with_hidden(values)));
        }
        step.unknown = 0;
        for (n, mut row) in new.into_iter().enumerate() {
            row.resize(table.columns.len(), Value::Null);
            step.unknown |= row_checks::unknown_columns(table, &row);
            // A generated key is like no other, and no real key has a NULL.
            let place = [self.check.effects.writes() + self.steps.len(), n].map(|n| Value::Int(n as i64));
            let key = Key::new(id, &table.primary_key).value(table, &row);
            step.added.push((key.unwrap_or_else(|| [&[Value::Null], &place[..]].concat()), row));
        }
        *self.load(id) |= step.unknown;
        if !old.is_empty() {
            self.note_cascades(statement, step);
        }
        self.replace(table, &old, step);
        Ok(())
    }

    fn note_cascades(&mut self, statement: &Statement, step: &mut Step) {
        step.cascades = self.catalogue.cascades_of(statement);
        step.cascades.iter().for_each(|&table| *self.load(table) = Step::UNFORESEEN);
    }

    /// As on validators, all rows go out before any comes in. The checks are in PostgreSQL's order.
    fn replace(&mut self, table: &Table, old: &[Row], step: &Step) {
        let id = step.table;
        let member = self.check.writer.as_ref().and_then(|writer| writer.member());
        let uniques = table.rules.iter().filter_map(|rule| Some((&rule.name, Key::of_unique(id, rule)?)));
        let uniques = [(&table.indexes[0].name, Key::new(id, &table.primary_key))].into_iter().chain(uniques);
        let uniques = Vec::from_iter(uniques.map(|(name, key)| (name, self.number(key))));
        // What the old rows hold has been checked before, so it needs no other rows.
        let mut known = Holders::new();
        for (key, row) in step.removed.iter().zip(old) {
            let unknown = row_checks::unknown_columns(table, row);
            row_checks::is_owned(table, &row::cells(row), unknown, member).unwrap_or_else(|why| self.note(why, None));
            for &(_, number) in &uniques {
                known.extend(self.keys[number].value(table, row).map(|value| ((number, value), None)));
            }
            self.live.remove(&(id.0.into(), key.clone()));
            self.count(id, row, -1);
        }
        self.needs_time |= !step.added.is_empty() && table.rules.iter().any(row_checks::reads_time);
        for (key, row) in &step.added {
            row_checks::is_sound(table, row, member, self.now).unwrap_or_else(|reason| self.note(reason, None));
            self.put(id, key.clone(), row.clone());
            self.count(id, row, 1);
            for &(name, number) in &uniques {
                let Some(value) = self.keys[number].value(table, row) else { continue };
                if self.holders_of(number, &value) > 1 && *self.load(id) != Step::UNFORESEEN {
                    let key = Shown::new(table, &self.keys[number].columns, &row::cells(row));
                    let reason = Reason::UniqueViolation { rule: Constraint::new(table, name), key };
                    self.note(reason, Some((number, &value)));
                }
                if !known.contains_key(&(number, value.clone())) {
                    self.wanted.insert((2 * number, value), None);
                }
            }
        }
        table.rules.iter().for_each(|rule| self.find_parents(table, rule, old, step));
        for (child_id, child) in self.catalogue.tables().iter().enumerate().filter(|_| !old.is_empty()) {
            for rule in child.all_rules() {
                self.find_orphans(table, id, old, (TableId(child_id as u16), child), rule);
            }
        }
    }

    /// Checks that each new row has the parent that `rule` demands, if that is a foreign key.
    fn find_parents(&mut self, table: &Table, rule: &Rule, old: &[Row], step: &Step) {
        let RuleKind::References { columns, parent, parent_columns } = &rule.kind else { return };
        if table.actions_of(rule).is_deferred {
            return;
        }
        let own = Key::new(step.table, columns);
        let number = self.number(Key::new(*parent, parent_columns));
        let mut foreseen = None;
        for (n, (_, row)) in step.added.iter().enumerate() {
            let Some(value) = own.value(table, row) else { continue };
            let is_unchanged = old.get(n).is_some_and(|old| own.value(table, old).as_ref() == Some(&value));
            if !is_unchanged && self.holders_of(number, &value) == 0 {
                self.wanted.insert((2 * number, value.clone()), None);
                let foreseen = foreseen.get_or_insert_with(|| self.pending_keys(number, step));
                if foreseen.as_ref().is_none_or(|values| values.contains_key(&(0, value.clone()))) {
                    continue;
                }
                let reason = Reason::MissingParent {
                    rule: Constraint::new(table, &rule.name),
                    parent: Name::new(&self.table(*parent).name),
                    key: Shown::new(table, columns, &row::cells(row)),
                };
                self.note(reason, Some((number, &value)));
            }
        }
    }

    /// The values of a key that are yet to be generated, up to the `present` step. It is `None` if they could be any.
    fn pending_keys(&mut self, number: usize, present: &Step) -> Option<Holders> {
        let key = self.keys[number].clone();
        let unknown = *self.load(key.table);
        let is_among = |columns: Columns| key.columns.iter().any(|&column| has(columns, column));
        if !is_among(unknown) {
            return Some(Holders::new());
        }
        let steps = self.check.effects.0.iter().map(|step| &**step).chain(&self.steps).chain([present]);
        if steps.clone().any(|step| step.cascades.contains(&key.table)) {
            return None;
        }
        let steps = Vec::from_iter(steps.filter(|step| step.table == key.table));
        if steps.iter().any(|step| is_among(step.sets_unforeseen)) {
            return None;
        }
        let greatest = |column| self.check.greatest_ids.iter().find(|it| (it.0, it.1) == (key.table, column))?.2;
        match pending::foreseen(self.table(key.table), &key, &steps, &greatest, self.now) {
            Ok(values) => return Some(values),
            Err(Lack::Time) => self.needs_time = true,
            Err(Lack::GreatestId(column)) => self.needs_greatest_id = Some((key.table, column)),
        }
        None
    }

    /// Checks that no row of `child` refers to an `old` row whose key is gone, if `rule` is a foreign key to their table.
    fn find_orphans(&mut self, table: &Table, id: TableId, old: &[Row], child: (TableId, &Table), rule: &Rule) {
        let RuleKind::References { columns, parent, parent_columns } = &rule.kind else { return };
        if *parent != id || child.1.actions_of(rule).is_deferred || *self.load(child.0) == Step::UNFORESEEN {
            return;
        }
        let own = self.number(Key::new(id, parent_columns));
        let children = self.number(Key::new(child.0, columns));
        for row in old {
            let value = self.keys[own].value(table, row);
            let Some(value) = value.filter(|value| self.holders_of(own, value) == 0) else { continue };
            if self.holders_of(children, &value) > 0 {
                let key = Shown::new(table, parent_columns, &row::cells(row));
                let reason = Reason::StillReferenced { rule: Constraint::new(child.1, &rule.name), key };
                self.note(reason, Some((children, &value)));
            }
            self.wanted.insert((2 * children + 1, value), None);
        }
    }

    /// Keeps the first violation, with the key and the value whose holders show it.
    fn note(&mut self, reason: Reason, held: Option<(usize, &[Value])>) {
        if self.violation.is_none() {
            let held = held.map(|(number, value)| (self.keys[number].table, self.keys[number].holding(value)));
            let held = held.map(|(table, condition): (_, Condition)| Range { table, condition, last: None });
            self.violation =
                Some(Violation { reason: reason.into(), ranges: self.range.iter().cloned().chain(held).collect() });
        }
    }

    /// Takes in a table's rows as the transaction's earlier writes have left them, unless it has done so. Returns the columns
    /// in which values are yet to be generated.
    fn load(&mut self, id: TableId) -> &mut Columns {
        if let Some(place) = self.loaded.iter().position(|(loaded, _)| *loaded == id) {
            return &mut self.loaded[place].1;
        }
        let (check, table) = (self.check, self.table(id));
        let primary = Key::new(id, &table.primary_key);
        // Such a row may have changed since, so it serves only as a parent.
        let is_written = check.statements.iter().any(|statement| target(statement).is_some_and(|(to, _)| to == id));
        let earlier = check.effects.0.iter().flat_map(|step| &step.parents).filter(|_| !is_written);
        for (_, row) in earlier
            .filter(|(own, row)| *own == id && check.is_relevant(id, row))
            .chain(&check.found)
            .filter(|(own, _)| *own == id)
        {
            self.put(id, primary.value(table, row).unwrap_or_default(), row.clone());
        }
        let mut unknown =
            if check.effects.0.iter().any(|step| step.cascades.contains(&id)) { Step::UNFORESEEN } else { 0 };
        let mut name = (id.0.into(), Vec::new());
        for step in check.effects.0.iter().filter(|step| step.table == id) {
            unknown |= step.unknown;
            let added = step.added.iter().map(|(key, row)| (key, Some(row).filter(|row| check.is_relevant(id, row))));
            for (key, row) in step.removed.iter().map(|key| (key, None)).chain(added) {
                name.1.clone_from(key);
                match row {
                    Some(row) => self.put(id, key.clone(), row.clone()),
                    None => _ = self.live.remove(&name),
                }
            }
        }
        &mut self.loaded.push_mut((id, unknown)).1
    }

    fn put(&mut self, id: TableId, key: Vec<Value>, mut row: Row) {
        // The table may have gained columns since an earlier statement met the row.
        row.extend(self.table(id).columns.iter().skip(row.len()).map(|column| column.fill.clone()));
        self.live.insert((id.0.into(), key), Some(self.rows.len()));
        self.rows.push(row);
    }

    /// Each with its primary key, in the order of those.
    fn live_rows(&self, id: TableId) -> impl Iterator<Item = (&Vec<Value>, &Row)> {
        let own = self.live.iter().filter(move |((table, _), _)| *table == usize::from(id.0));
        own.filter_map(|((_, key), place)| Some((key, &self.rows[(*place)?])))
    }

    /// The place of `key` among those whose holders are counted.
    fn number(&mut self, key: Key) -> usize {
        if let Some(number) = self.keys.iter().position(|known| *known == key) {
            return number;
        }
        self.load(key.table);
        let (number, table) = (self.keys.len(), self.table(key.table));
        let values = Vec::from_iter(self.live_rows(key.table).filter_map(|(_, row)| key.value(table, row)));
        self.keys.push(key);
        values.into_iter().for_each(|value| self.add_holders(number, value, 1));
        number
    }

    /// Counts `row` in or out, for each key of its table.
    fn count(&mut self, id: TableId, row: &Row, change: isize) {
        for number in 0..self.keys.len() {
            let key = Some(&self.keys[number]).filter(|key| key.table == id);
            if let Some(value) = key.and_then(|key| key.value(self.table(id), row)) {
                self.add_holders(number, value, change);
            }
        }
    }

    fn add_holders(&mut self, number: usize, value: Vec<Value>, change: isize) {
        let count = self.holders_of(number, &value).saturating_add_signed(change);
        self.holders.insert((number, value), Some(count));
    }

    fn holders_of(&self, number: usize, value: &[Value]) -> usize {
        self.holders.get(&(number, value.into())).copied().flatten().unwrap_or(0)
    }

    pub fn table(&self, id: TableId) -> &'a Table {
        self.catalogue.table(id).expect("a catalogue has the tables that its rules name")
    }
}

/// A value that needs the block's time becomes a placeholder.
fn updated(table: &Table, old: &Row, set: &[(ColumnId, Expression)]) -> Result<Row, Reason> {
    let (cells, mut new) = (row::cells(old), old.clone());
    new.resize(table.columns.len(), Value::Null);
    new[ColumnId::SINCE.index()] = Value::Null;
    for (id, value) in set {
        let Some(column) = table.columns.get(id.index()) else { continue };
        let undefined =
            |why| Reason::UndefinedValue { table: Name::new(&table.name), column: Name::new(&column.name), why };
        new[id.index()] = match value.mentions(ColumnId::NOW) {
            true => Value::PLACEHOLDER,
            false => value.evaluate(&cells).and_then(Scalar::cell).map_err(undefined)?.to_value(),
        };
    }
    Ok(new)
}
