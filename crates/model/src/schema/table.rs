//! A table: its columns, its indexes and the rules for writing to it.

use crate::{
    Alphabet, Balance, Case, Cell, Condition, Derived, Era, Folding, Key, KeyPart, Layout, Role, Rules, Slot, TableId,
    Term, Totals, Type, Value, sorting, wire,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// A column's place in a row. Columns are only appended, so it never changes and is never reused.
///
/// Every row starts with the two hidden columns that hold its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ColumnId(pub u8);

impl ColumnId {
    /// The version that wrote the row.
    pub const SINCE: Self = Self(0);
    /// The version that replaced or deleted it. NULL while it is live.
    pub const UNTIL: Self = Self(1);
    pub const HIDDEN: usize = 2;

    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Table {
    pub name: String,
    /// The hidden columns, then the declared ones.
    pub columns: Vec<Column>,
    /// Its columns are never NULL.
    pub primary_key: Vec<ColumnId>,
    /// The first is in the order of the primary key.
    pub indexes: Vec<Index>,
    pub rules: Vec<Rule>,
    /// New rules that older rows may still break, so nothing may rely on them. They are encoded in the catalogue's trailer.
    #[borsh(skip)]
    pub unchecked_rules: Vec<Rule>,
    /// The roles of the table itself, which have no column, and of its columns. They ascend, and are encoded in the trailer too.
    #[borsh(skip)]
    pub roles: Vec<(Option<ColumnId>, Role)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Column {
    pub name: String,
    pub kind: Type,
    pub nullable: bool,
    pub default: Value,
    /// What the rows from before the column was added hold in it. See [`crate::row`]. It is encoded in the catalogue's trailer.
    #[borsh(skip)]
    pub fill: Value,
}

/// Two tries that hold whole rows in one order: one for the live rows, one for their old versions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Index {
    pub name: String,
    /// The encoded [`KeyPart`]s, without the primary key that follows them. A client need not understand them to
    /// verify a proof, so a new kind of index needs no new clients.
    key: Vec<u8>,
    live: Layout,
    history: Layout,
    /// It is encoded in the catalogue's trailer, and not with the table.
    #[borsh(skip)]
    pub state: IndexState,
    /// A partial index holds only the rows of which this is true. It is encoded in the trailer too.
    #[borsh(skip)]
    pub condition: Option<Condition>,
    /// The encoded totals, if this is a [`crate::MaterializedView`]. It then has no key or layout here. This is in the trailer too.
    #[borsh(skip)]
    pub(super) view: Option<Vec<u8>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IndexState {
    /// It holds every row that it should. Only such an index may be searched, or prove anything.
    #[default]
    Ready,
    /// It does not hold every row yet.
    Building,
    /// Its tries are empty for good. It keeps its place, so that no other index's numbers change.
    Dropped,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rule {
    /// What a rejected transaction's receipt calls it.
    pub name: String,
    pub kind: RuleKind,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum RuleKind {
    /// Only the network itself writes to the table.
    System = 0,
    /// A member may write only rows that hold its number here, both before and after the write.
    OwnedBy(ColumnId) = 1,
    /// No row may make this false, or make its arithmetic undefined.
    Check(Condition) = 2,
    /// No two rows agree in all these columns, unless one is NULL. An index should start with them.
    Unique(Vec<ColumnId>) = 3,
    /// Unless one is NULL, some row of `parent` holds the same in `parent_columns`, which should include a key of it.
    References { columns: Vec<ColumnId>, parent: TableId, parent_columns: Vec<ColumnId> } = 4,
    /// An index should start with the columns that it groups by, and summarise those that its figures use.
    Balance(Balance) = 5,
    /// A [`Self::Check`] that also reads the values of text functions.
    TextCheck { derived: Vec<Derived>, condition: Condition } = 6,
    /// A [`Self::Unique`] that ignores the case of ASCII letters in the `folded` columns, which are among the others.
    UniqueIgnoringCase { columns: Vec<ColumnId>, folded: Vec<ColumnId> } = 7,
    /// No member may update a row.
    NoUpdate = 8,
    /// No member may delete a row.
    NoDelete = 9,
    /// No UPDATE may set this column, even to the value that it has.
    NoUpdateOf(ColumnId) = 10,
    /// A [`Self::Unique`] that compares the `folded` columns, which are among the others, in one case of Unicode.
    UniqueIgnoringUnicodeCase { columns: Vec<ColumnId>, folded: Vec<(ColumnId, Case)> } = 88,
    /// It belongs to the [`Self::References`] of the same name.
    Actions(crate::ReferentialActions) = 168,
}

impl Column {
    pub fn required(name: &str, kind: Type) -> Self {
        Self { name: name.into(), kind, nullable: false, default: Value::Null, fill: Value::Null }
    }

    pub fn optional(name: &str, kind: Type) -> Self {
        Self { nullable: true, ..Self::required(name, kind) }
    }
}

impl Table {
    /// The most columns that may be declared.
    pub const COLUMNS_MAX: usize = 128 - ColumnId::HIDDEN;
    pub const RULES_MAX: usize = 256;

    /// A table with only its hidden columns. Add the others, then set the primary key, then add indexes.
    pub fn new(name: &str) -> Self {
        let columns = vec![Column::required("_since", Type::Integer), Column::optional("_until", Type::Integer)];
        Self {
            name: name.into(),
            columns,
            primary_key: Vec::new(),
            indexes: Vec::new(),
            rules: Vec::new(),
            unchecked_rules: Vec::new(),
            roles: Vec::new(),
        }
    }

    pub fn add_column(&mut self, column: Column) -> ColumnId {
        assert!(self.declared().len() < Self::COLUMNS_MAX, "the caller counts columns");
        self.columns.push(column);
        ColumnId(self.columns.len() as u8 - 1)
    }

    /// Also makes the first index, whose summaries cover `included` as well.
    pub fn set_primary_key(&mut self, columns: &[ColumnId], included: &[ColumnId]) {
        assert!(self.indexes.is_empty(), "the primary key comes before other indexes");
        self.primary_key = columns.to_vec();
        columns.iter().for_each(|column| self.columns[column.index()].nullable = false);
        self.add_index(&Self::name_of_primary_index(&self.name), &[], included);
    }

    pub fn name_of_primary_index(table: &str) -> String {
        format!("{table}_pkey")
    }

    /// `summarised` lists the columns that `key` mentions, and any others to keep bounds and sums of.
    pub fn add_index(&mut self, name: &str, key: &[KeyPart], summarised: &[ColumnId]) {
        let layout = |era| {
            let mut columns = [summarised, &self.primary_key, &[ColumnId::SINCE]].concat();
            columns.retain(|&column| column != ColumnId::UNTIL);
            columns.extend((era == Era::History).then_some(ColumnId::UNTIL));
            sorting::sort(&mut columns);
            columns.dedup();
            Layout { slots: columns.into_iter().map(|column| self.slot(column)).collect() }
        };
        let (live, history) = (layout(Era::Live), layout(Era::History));
        self.indexes.push(Index {
            name: name.into(),
            key: wire::encode(&key),
            live,
            history,
            state: IndexState::Ready,
            condition: None,
            view: None,
        });
    }

    /// Adds a materialized view that has passed [`crate::MaterializedView::check`], and returns it.
    pub fn add_materialized_view(&mut self, name: &str, totals: &Totals, condition: Option<Condition>) -> &mut Index {
        self.indexes.push_mut(Index {
            name: name.into(),
            key: wire::encode(&Vec::<KeyPart>::new()),
            live: Layout { slots: Vec::new() },
            history: Layout { slots: Vec::new() },
            state: IndexState::Ready,
            condition,
            view: Some(wire::encode(totals)),
        })
    }

    /// The same, for an index that holds only the rows that meet `condition`. It summarises the columns of that too, so that
    /// its summaries can show that a scan's own condition holds.
    pub fn add_partial_index(&mut self, name: &str, key: &[KeyPart], summarised: &[ColumnId], condition: Condition) {
        self.add_index(name, key, &Vec::from_iter(self.mentioned_by(&condition).chain(summarised.iter().copied())));
        self.indexes.last_mut().expect("it was just added").condition = Some(condition);
    }

    fn slot(&self, id: ColumnId) -> Slot {
        let (column, in_primary_key) = (&self.columns[id.index()], self.primary_key.contains(&id));
        let bytes_kept = match column.kind {
            // Pages are cut by the primary key, so its bounds must tell any two rows apart. A receipt's id is a hash,
            // whose first 8 bytes nobody can choose, and keeping all 32 would lengthen the proof of every write.
            _ if in_primary_key && self.name != crate::system::receipts::NAME => Some(u16::MAX),
            // Bytes are mostly hashes and keys, which differ early.
            Type::Bytes => Some(8),
            _ => Some(super::key::TEXT_BYTES_KEPT as u16),
        };
        Slot {
            column: id,
            nullable: column.nullable && id != ColumnId::UNTIL,
            bytes_kept: bytes_kept.filter(|_| column.kind.holds_bytes()),
            summed: column.kind.is_number() && !in_primary_key && id.index() >= ColumnId::HIDDEN,
        }
    }

    /// What may be assumed even of a stranger's table. With no column summarised twice, a row is cheap to check.
    pub(crate) fn is_within_bounds(&self) -> bool {
        let has = |column: &ColumnId| column.index() < self.columns.len();
        let is_sound = |Layout { slots }: &Layout| {
            slots.is_sorted_by(|a, b| a.column < b.column) && slots.iter().all(|slot| has(&slot.column))
        };
        (ColumnId::HIDDEN..=ColumnId::HIDDEN + Self::COLUMNS_MAX).contains(&self.columns.len())
            && (1..=crate::Catalogue::INDEXES_MAX).contains(&self.indexes.len())
            && self.columns.iter().all(|column| column.kind.is_within_bounds())
            && self.primary_key.iter().all(has)
            && self.indexes.iter().all(|index| is_sound(&index.live) && is_sound(&index.history))
    }

    /// Whether the tries that were made for the `old` table mean the same under this one. Names and roles have no part in that.
    pub fn extends(&self, old: &Self) -> bool {
        let is_same_column = |(id, (new, old)): (u8, (&Column, &Column))| {
            (new.kind.extends(&old.kind) || new.kind.widens(&old.kind))
                && (new.nullable == old.nullable || new.nullable && self.relying_on_not_null(ColumnId(id)).is_none())
                && new.fill == old.fill
        };
        self.primary_key == old.primary_key
            && self.columns.len() >= old.columns.len()
            && (0..).zip(self.columns.iter().zip(&old.columns)).all(is_same_column)
            && self.indexes.len() >= old.indexes.len()
            && self.indexes.iter().zip(&old.indexes).all(|(new, old)| new.succeeds(old))
    }

    /// The indexes that may be searched, each with its place among all of the table's. The primary index is the first.
    pub fn ready_indexes(&self) -> impl Iterator<Item = (u8, &Index)> {
        (0..).zip(&self.indexes).filter(|(_, index)| index.is_ready() && !index.is_view())
    }

    /// The materialized views that have not been dropped, each with its place among the table's indexes.
    pub fn materialized_views(&self) -> impl Iterator<Item = (u8, &Index)> {
        (0..).zip(&self.indexes).filter(|(_, index)| index.is_view() && !index.is_dropped())
    }

    /// Whether `rule` needs no index, or one that it needs is ready.
    pub fn can_enforce(&self, rule: &RuleKind) -> bool {
        rule.index_columns(self).is_none_or(|(leading, summarised)| {
            self.ready_indexes().any(|(_, index)| index.serves(self, &leading, &summarised))
        })
    }

    /// The table with the rules that a write is held to. An unchecked one binds new rows as soon as it can be enforced.
    #[must_use]
    pub fn as_enforced(&self) -> Self {
        let binding = self.unchecked_rules.iter().filter(|rule| self.can_enforce(&rule.kind));
        Self { rules: self.rules.iter().chain(binding).cloned().collect(), unchecked_rules: Vec::new(), ..self.clone() }
    }

    /// The rules, and then those that are still unchecked.
    pub fn all_rules(&self) -> impl Iterator<Item = &Rule> {
        self.rules.iter().chain(&self.unchecked_rules)
    }

    /// Whether `columns` include the primary key or all the columns of a UNIQUE.
    pub fn is_unique_by(&self, columns: &[ColumnId]) -> bool {
        let is_covered = |key: &[ColumnId]| key.iter().all(|column| columns.contains(column));
        let is_covered_unique = |rule: &Rule| matches!(&rule.kind, RuleKind::Unique(key) if is_covered(key));
        is_covered(&self.primary_key) || self.rules.iter().any(is_covered_unique)
    }

    /// The columns that a CHECK can read, by their numbers. Those between the table's own and the block's time have no name.
    pub fn columns_of_check(&self, derived: &[Derived]) -> Vec<Column> {
        let mut columns = self.columns.clone();
        columns.resize(ColumnId::NOW.index() + 1, Column::required("", Type::NOW));
        columns.extend(derived.iter().map(|one| Column::optional("", one.function.result())));
        columns
    }

    /// The declared columns that `condition` mentions.
    pub fn mentioned_by(&self, condition: &Condition) -> impl Iterator<Item = ColumnId> {
        (ColumnId::HIDDEN..self.columns.len()).map(|n| ColumnId(n as u8)).filter(|&column| condition.mentions(column))
    }

    pub fn column(&self, name: &str) -> Option<ColumnId> {
        self.columns.iter().position(|column| column.name == name).map(|n| ColumnId(n as u8))
    }

    /// The columns that `SELECT *` shows and an INSERT fills.
    pub fn declared(&self) -> &[Column] {
        self.columns.get(ColumnId::HIDDEN..).unwrap_or_default()
    }
}

impl RuleKind {
    /// What `SET NOT NULL` adds to a table.
    pub fn not_null(column: ColumnId) -> Self {
        Self::Check(Condition::Not(Condition::IsNull(column).into()))
    }

    /// If the rule needs an index, the columns that it must start with and those that it must summarise.
    pub fn index_columns(&self, table: &Table) -> Option<(Vec<ColumnId>, Vec<ColumnId>)> {
        match self {
            Self::Balance(balance) => Some(balance.index_columns(table)),
            _ => Some((self.unique_columns()?.to_vec(), Vec::new())),
        }
    }

    pub fn is_unique(&self) -> bool {
        self.unique_columns().is_some()
    }

    /// The columns of a UNIQUE or of a unique index, with those in which it ignores case.
    pub fn unique_columns(&self) -> Option<&[ColumnId]> {
        match self {
            Self::Unique(columns)
            | Self::UniqueIgnoringCase { columns, .. }
            | Self::UniqueIgnoringUnicodeCase { columns, .. } => Some(columns),
            _ => None,
        }
    }

    /// The columns in which a unique index ignores case, each with the function by which it compares them.
    pub fn foldings(&self) -> Vec<(ColumnId, Folding)> {
        match self {
            Self::UniqueIgnoringCase { folded, .. } => {
                folded.iter().map(|&column| (column, Folding(Case::Lower, Alphabet::Ascii))).collect()
            }
            Self::UniqueIgnoringUnicodeCase { folded, .. } => {
                folded.iter().map(|&(column, case)| (column, Folding(case, Alphabet::Unicode))).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether the rule has a tag that came with later rules, so that releases which run `rules` may be unable to decode it.
    pub fn is_newer_than(&self, rules: &Rules) -> bool {
        match self {
            Self::UniqueIgnoringUnicodeCase { .. } => !rules.has_unicode_case,
            Self::Actions(_) => !rules.has_referential_actions,
            Self::TextCheck { derived, .. } => {
                !rules.has_unicode_case && derived.iter().any(|one| one.function.alphabet() == Some(Alphabet::Unicode))
            }
            _ => false,
        }
    }

    /// Whether the rule says only who may write what, so that no stored row can break it.
    pub fn limits_only_writers(&self) -> bool {
        matches!(self, Self::System | Self::OwnedBy(_) | Self::NoUpdate | Self::NoDelete | Self::NoUpdateOf(_))
    }
}

impl Balance {
    /// The columns that an index must start with, and those that it must summarise, if a group is to be added up from a few
    /// summaries however many rows it has.
    pub fn index_columns(&self, table: &Table) -> (Vec<ColumnId>, Vec<ColumnId>) {
        let mut leading = self.group_by.clone();
        for column in self.figures.iter().flat_map(|figure| table.mentioned_by(&figure.condition)) {
            if !leading.contains(&column) {
                leading.push(column);
            }
        }
        let measures = self.figures.iter().filter_map(|figure| figure.measure);
        (leading, measures.map(|measure| measure.column()).collect())
    }
}

impl Index {
    /// The greatest [`Condition::size`] of an index's condition. No condition has more nodes than its size.
    pub const CONDITION_SIZE_MAX: usize = 64;
    /// The most bytes that it may take when encoded.
    pub const CONDITION_BYTES_MAX: usize = 1024;

    /// Whether `row` belongs in the index.
    #[inline]
    pub fn holds(&self, row: &[Cell]) -> bool {
        self.condition.as_ref().is_none_or(|condition| condition.selects(row))
    }

    /// Whether every row that meets all of `conditions` is sure to belong in the index.
    #[inline]
    pub fn covers(&self, conditions: &[&Condition]) -> bool {
        self.condition.as_ref().is_none_or(|condition| condition.follows_from(conditions))
    }

    /// Whether an index may have `condition`. It may not read a version, since a row changes its `_until` as it is replaced,
    /// and a query about the past sees another.
    pub fn may_have(condition: &Condition) -> bool {
        condition.size() <= Self::CONDITION_SIZE_MAX
            && wire::encode(condition).len() <= Self::CONDITION_BYTES_MAX
            && !condition.mentions(ColumnId::SINCE)
            && !condition.mentions(ColumnId::UNTIL)
    }

    /// Whether it holds every row or is to, its key starts with the `leading` columns in any order, and its summaries cover the
    /// `summarised` ones.
    pub fn serves(&self, table: &Table, leading: &[ColumnId], summarised: &[ColumnId]) -> bool {
        let first = Vec::from_iter(self.key(table).iter().flat_map(Key::parts).take(leading.len()));
        self.condition.is_none()
            && !self.is_dropped()
            && !self.is_view()
            && leading.iter().all(|&column| first.contains(&KeyPart::One(Term::Column(column))))
            && summarised.iter().all(|&column| self.live.slot(column).is_some())
    }

    pub fn is_ready(&self) -> bool {
        self.state == IndexState::Ready
    }

    /// Whether it is a materialized view, whose trie holds groups and not the table's rows.
    #[inline]
    pub fn is_view(&self) -> bool {
        self.view.is_some()
    }

    pub fn is_dropped(&self) -> bool {
        self.state == IndexState::Dropped
    }

    /// Whether this is the `old` index, in the same state or a later one.
    fn succeeds(&self, old: &Self) -> bool {
        let may_follow =
            self.state == old.state || old.state == IndexState::Building || self.state == IndexState::Dropped;
        may_follow && *self == Self { state: self.state, name: self.name.clone(), ..old.clone() }
    }

    /// The declared parts of the key. `None` if this build does not understand them.
    pub fn parts(&self, table: &Table) -> Option<Vec<KeyPart>> {
        let parts: Vec<KeyPart> = wire::decode(&self.key, self.key.len(), "index key").ok()?;
        let mut terms = parts.iter().flat_map(|part| part.terms());
        terms.all(|term| term.column().index() < table.columns.len()).then_some(parts)
    }

    /// The order of the index's tries.
    pub fn key(&self, table: &Table) -> Option<Key> {
        Some(Key::new(table, self.parts(table)?))
    }

    pub fn layout(&self, era: Era) -> &Layout {
        match era {
            Era::Live => &self.live,
            Era::History => &self.history,
        }
    }
}
