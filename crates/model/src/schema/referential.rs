//! When a foreign key is checked, and what becomes of the rows that refer to a key which is deleted or changed.

use crate::{Catalogue, ColumnId, Rule, RuleKind, Statement, Table, TableId};
use borsh::{BorshDeserialize, BorshSerialize};
use std::fmt;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReferentialActions {
    pub on_delete: ReferentialAction,
    pub on_update: ReferentialAction,
    /// Whether the key is checked at the end of the transaction, and not of each statement. Actions are never deferred.
    pub is_deferred: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReferentialAction {
    #[default]
    NoAction,
    /// The statement fails at once, even if another row takes over the key.
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

impl ReferentialAction {
    pub fn writes(self) -> bool {
        !matches!(self, Self::NoAction | Self::Restrict)
    }

    fn name(self) -> &'static str {
        match self {
            Self::NoAction => "NO ACTION",
            Self::Restrict => "RESTRICT",
            Self::Cascade => "CASCADE",
            Self::SetNull => "SET NULL",
            Self::SetDefault => "SET DEFAULT",
        }
    }
}

/// The clauses that follow `REFERENCES` and its table, each after a space.
impl fmt::Display for ReferentialActions {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (event, action) in [("UPDATE", self.on_update), ("DELETE", self.on_delete)] {
            if action != ReferentialAction::NoAction {
                write!(f, " ON {event} {}", action.name())?;
            }
        }
        f.write_str(if self.is_deferred { " DEFERRABLE INITIALLY DEFERRED" } else { "" })
    }
}

impl Table {
    /// Those of one of its foreign keys.
    pub fn actions_of(&self, foreign_key: &Rule) -> ReferentialActions {
        let actions = self.all_rules().find_map(|rule| match rule.kind {
            RuleKind::Actions(actions) if rule.name == foreign_key.name => Some(actions),
            _ => None,
        });
        actions.unwrap_or_default()
    }
}

/// A table, and the columns that are set in it unless its rows are deleted.
type Write = (TableId, Option<Vec<ColumnId>>);

impl Catalogue {
    /// The tables that the actions of foreign keys may write to if `statement` runs.
    #[inline(never)]
    pub fn cascades_of(&self, statement: &Statement) -> Vec<TableId> {
        let Some(table) = statement.written_table().filter(|_| statement.condition().is_some()) else {
            return Vec::new();
        };
        let is_delete = matches!(statement, Statement::Delete { .. });
        self.cascades_from(table, (!is_delete).then(|| statement.set().iter().map(|(column, _)| *column).collect()))
    }

    /// The same for a write that sets these columns of `table`, or else deletes its rows.
    pub fn cascades_from(&self, table: TableId, set: Option<Vec<ColumnId>>) -> Vec<TableId> {
        self.cascade(table, set).0
    }

    /// Whether such a write, or an action that it causes, may change the primary key of a row of `table`.
    pub fn may_move_rows(&self, table: TableId, set: Option<Vec<ColumnId>>) -> bool {
        let key = self.table(table).map_or(&[][..], |table| &table.primary_key);
        let (_, writes) = self.cascade(table, set);
        writes.iter().any(|(written, set)| *written == table && set.iter().flatten().any(|column| key.contains(column)))
    }

    /// The tables that the actions reach, and all the writes, beginning with the given one.
    fn cascade(&self, table: TableId, set: Option<Vec<ColumnId>>) -> (Vec<TableId>, Vec<Write>) {
        let mut writes = vec![(table, set)];
        let mut reached = Vec::new();
        let mut done = 0;
        while let Some((written, set)) = writes.get(done).cloned() {
            for (id, child) in (0..).map(TableId).zip(self.tables()) {
                for rule in child.all_rules() {
                    let RuleKind::References { columns, parent, parent_columns } = &rule.kind else { continue };
                    let action = match &set {
                        _ if *parent != written => continue,
                        None => child.actions_of(rule).on_delete,
                        Some(set) if parent_columns.iter().any(|key| set.contains(key)) => {
                            child.actions_of(rule).on_update
                        }
                        Some(_) => continue,
                    };
                    if action.writes() {
                        let next =
                            (id, (set.is_some() || action != ReferentialAction::Cascade).then(|| columns.clone()));
                        writes.extend((!writes.contains(&next)).then_some(next));
                        reached.extend((!reached.contains(&id)).then_some(id));
                    }
                }
            }
            done += 1;
        }
        (reached, writes)
    }
}
