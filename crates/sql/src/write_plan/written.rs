//! `RETURNING` after the commit. A table's history marks each row with the transactions that wrote and replaced it.

use std::collections::BTreeMap;

use troth_model::{
    Catalogue, ColumnId, Condition, Datum, Height, Moment, Statement, Value, Version, Versions, sorting,
};

use super::{Layout, OnConflict, Row, Source, WritePlan, as_rows, with_hidden};
use crate::{Plan, SqlError, ValueError};

impl WritePlan {
    /// The query whose rows [`Self::returned_by_commit`] takes. The write must have been the only one to its table in the
    /// transaction that committed as `version`.
    pub fn read_of_written(&self, version: Version) -> Plan {
        // The write has committed, so nothing that its query read had changed by the block before.
        if self.returns_joined_values() {
            return Plan { as_of: Moment::Height(Height(version.height().0 - 1)), ..self.read() };
        }
        let mark = if let Statement::Delete { .. } = self.statement { ColumnId::UNTIL } else { ColumnId::SINCE };
        let marked = |column| Condition::equal(column, version.0.into());
        if self.key_changing_conflict().is_some() {
            return self.reading(Condition::Or(vec![marked(mark), marked(ColumnId::UNTIL)]), Versions::All);
        }
        self.reading(marked(mark), Versions::All)
    }

    /// Fails if its names meant other objects when the write committed as `version`. It was planned by `catalogue`.
    pub fn check_names_at(&self, version: Version, catalogue: &Catalogue) -> Result<(), SqlError> {
        // A change of the schema takes effect at the end of its block.
        let before = Height(version.height().0 - 1);
        let returned = Plan { outputs: self.outputs.clone(), ..self.reading(Condition::TRUE, Versions::Live) };
        self.meaning.check_at(before, &returned, catalogue)
    }

    /// Whether only its [`Self::computed_insert`], which it lacks, can tell in which order its rows were inserted.
    pub fn lacks_order(&self) -> bool {
        let ids_tell = self.on_conflict.is_none() && self.table.columns.iter().any(|column| column.is_identity());
        self.computed_insert.is_none() && self.read_of_inserted_rows().is_some() && !ids_tell
    }

    pub fn returned_by_commit(&self, found: Vec<Vec<Datum>>) -> Result<Vec<Vec<Datum>>, ValueError> {
        if self.returns_joined_values() {
            return self.resolve_rows(found, 0, false).map(|resolved| resolved.returned);
        }
        let mut rows = as_rows(found);
        // The statement saw each while it was live.
        rows.iter_mut().for_each(|row| row[ColumnId::UNTIL.index()] = Value::Null);
        if let Some(insert) = self.computed_insert.as_ref().filter(|it| it.written_table() == Some(self.table_id)) {
            rows = self.in_order_of(&Vec::from_iter(insert.rows().iter().map(|values| with_hidden(values))), rows);
        } else if let Some(Source { layout: Layout::Rows(_), .. }) = self.source {
            // The rows of the query are gone, but new ids follow their order.
            let identity = self.table.columns.iter().position(|column| column.is_identity()).unwrap_or(0);
            sorting::sort_by(&mut rows, |a, b| a[identity].cmp(&b[identity]));
        } else if let Statement::Insert { rows: proposed, .. } = &self.statement {
            let mut expected = Vec::from_iter(proposed.iter().map(|values| with_hidden(values)));
            if let Some(conflict) = self.key_changing_conflict() {
                // Each replaced row has a successor, so the newest version is that of this write.
                let since = ColumnId::SINCE.index();
                let version = rows.iter().map(|row| row[since].clone()).max();
                let replaced = Vec::from_iter(rows.extract_if(.., |row| Some(&row[since]) != version.as_ref()));
                conflict.repeat_updates(self, &mut expected, &replaced)?;
            }
            rows = self.in_order_of(&expected, rows);
        }
        self.returned(&rows)
    }

    /// The history has no joined values, so the query is asked again for those. That must then give what it gave before.
    pub(crate) fn can_return_after_commit(&self) -> bool {
        let uses_now = self.source.iter().flat_map(|source| &source.query.compound).any(|compound| compound.uses_now);
        !self.returns_joined_values() || !(uses_now || self.returned_placeholders().next().is_some())
    }

    fn returns_joined_values(&self) -> bool {
        matches!(self.source, Some(Source { layout: Layout::Replaced { joined: 1.., .. }, .. }))
    }

    /// If `DO UPDATE` assigns to the key on which rows conflict, only the replaced rows link written rows to proposed ones.
    fn key_changing_conflict(&self) -> Option<&OnConflict> {
        self.on_conflict.as_ref().filter(|conflict| conflict.sets_an_arbiter() && !self.is_computed())
    }

    /// Programs match returned rows to inserted ones by their place. A row is recognised by the values that were given for it,
    /// or else by the key on which it conflicted. Among rows that are alike, ids rise.
    fn in_order_of(&self, proposed: &[Row], mut rows: Vec<Row>) -> Vec<Row> {
        let mut is_computed = vec![false; self.table.columns.len()];
        if let Some(Source { layout: Layout::Cells(cells), .. }) = &self.source
            && self.computed_insert.is_none()
        {
            cells.iter().for_each(|(_, column)| is_computed[column.index()] = true);
        }
        let given = |row: &Row| -> Vec<usize> {
            let is_given = |&n: &usize| !is_computed[n] && !self.table.columns[n].is_placeholder(row[n].cell());
            (ColumnId::HIDDEN..row.len()).filter(|&n| !self.table.is_hidden(n)).filter(is_given).collect()
        };
        let arbiters = self.on_conflict.iter().flat_map(|conflict| &conflict.arbiters);
        // Each way to recognise rows is a list of columns, with the places of the proposed rows that it applies to.
        // They are few, and a map would add to what a browser downloads.
        let mut ways = Vec::<(Vec<usize>, Vec<usize>)>::new();
        for (place, columns) in proposed.iter().map(given).enumerate() {
            match ways.iter_mut().find(|(known, _)| *known == columns) {
                Some((_, places)) => places.push(place),
                None => ways.push((columns, vec![place])),
            }
        }
        sorting::sort_by(&mut ways, |(a, _), (b, _)| (b.len(), a).cmp(&(a.len(), b)));
        ways.extend(arbiters.map(|key| (key.iter().map(|id| id.index()).collect(), (0..proposed.len()).collect())));

        let identity = self.table.columns.iter().position(|column| column.is_identity()).unwrap_or(0);
        let mut placed = vec![None; proposed.len()];
        for (columns, places) in ways {
            let key = |row: &Row| Vec::from_iter(columns.iter().map(|&n| row[n].clone()));
            let mut alike = BTreeMap::<_, Vec<_>>::new();
            sorting::sort_by(&mut rows, |a, b| b[identity].cmp(&a[identity]));
            rows.into_iter().for_each(|row| alike.entry(key(&row)).or_default().push(row));
            for place in places {
                placed[place] = placed[place].take().or_else(|| alike.get_mut(&key(&proposed[place]))?.pop());
            }
            rows = alike.into_values().flatten().collect();
        }
        placed.into_iter().flatten().chain(rows).collect()
    }
}
