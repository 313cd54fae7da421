//! The catalogue as a server needs it: with every index's key understood.

use crate::price::Price;
use troth_model::{
    Catalogue, Era, Height, Index, MaterializedView, RuleKind, Table, TableId, TrieId,
    system::{
        approvals, capacity, epochs, erasures, id_ranges, jobs, key_scopes, members, proposals, quotas, servers, sites,
        witnesses,
    },
};
use troth_trie::{Shape, StoreError};

pub struct Schema {
    pub catalogue: Catalogue,
    /// The tables as writes are held to them: each unchecked rule that has the index it needs follows the other rules.
    pub enforced: Vec<Table>,
    /// [`Table::altered_at`] of each table.
    pub altered_at: Vec<Height>,
    /// Indexed by trie number. The tries of indexes that are not ready are here too.
    pub shapes: Vec<Shape>,
    /// For each index of each table, the number of its live trie. The catalogue would go through all indexes to find it.
    live_tries: Vec<Vec<usize>>,
    constraints: Vec<Constraints>,
    /// For each table, its materialized views that have not been dropped, each with the number of its live trie.
    views: Vec<Vec<(usize, MaterializedView)>>,
    pub quotas: Option<TableId>,
    /// `None` under rules 1, and without quotas.
    pub key_scopes: Option<TableId>,
    /// `None` if the network takes no proposals.
    pub governance: Option<GovernanceTables>,
    /// `None` under rules 1.
    pub epochs: Option<EpochTables>,
    /// `None` under rules 1.
    pub jobs: Option<TableId>,
    /// `None` before rules 4.
    pub capacity: Option<TableId>,
    /// `None` before rules 4.
    pub sites: Option<TableId>,
    /// `None` before rules 4.
    pub witnesses: Option<TableId>,
    pub id_ranges: Option<TableId>,
    /// `None` before rules 4.
    pub erasures: Option<TableId>,
}

#[derive(Clone, Copy)]
pub struct EpochTables {
    pub epochs: TableId,
    pub servers: TableId,
}

#[derive(Clone, Copy)]
pub struct GovernanceTables {
    pub members: TableId,
    pub proposals: TableId,
    pub approvals: TableId,
}

/// What execution needs to know of one table's constraints for every row, worked out once.
pub struct Constraints {
    pub price: Price,
    /// Of testing the conditions of its partial indexes.
    pub of_index_conditions: Price,
    /// The foreign keys that refer to the table: whose they are, and their numbers among its rules.
    pub referrers: Vec<(TableId, usize)>,
    /// One for each of its rules.
    pub actions: Vec<troth_model::ReferentialActions>,
}

impl Schema {
    pub fn new(catalogue: Catalogue) -> Result<Self, StoreError> {
        let shapes: Vec<_> = catalogue.tries().map(|id| shape_of(&catalogue, id)).collect::<Result<_, _>>()?;
        let mut live_tries = vec![Vec::new(); catalogue.tables().len()];
        for (number, trie) in catalogue.tries().enumerate().filter(|(_, trie)| trie.era == Era::Live) {
            live_tries[usize::from(trie.table.0)].push(number);
        }
        let quotas = catalogue.find(quotas::NAME).map(|(id, _)| id);
        let governance = GovernanceTables::of(&catalogue).filter(|_| quotas.is_some());
        let key_scopes = governance_table(&catalogue, key_scopes::NAME).filter(|_| quotas.is_some());
        let epochs = EpochTables::of(&catalogue);
        let jobs = governance_table(&catalogue, jobs::NAME);
        let enforced = Vec::from_iter(catalogue.tables().iter().map(Table::as_enforced));
        let views_of = |(table, tries): (&Table, &Vec<usize>)| {
            let view =
                |(place, index): (u8, &Index)| Some((tries[usize::from(place)], index.materialized_view(table)?));
            table.materialized_views().filter_map(view).collect()
        };
        Ok(Self {
            views: catalogue.tables().iter().zip(&live_tries).map(views_of).collect(),
            constraints: constraints_of(&enforced),
            altered_at: enforced.iter().map(Table::altered_at).collect(),
            enforced,
            jobs,
            capacity: governance_table(&catalogue, capacity::NAME),
            sites: governance_table(&catalogue, sites::NAME),
            witnesses: governance_table(&catalogue, witnesses::NAME),
            id_ranges: governance_table(&catalogue, id_ranges::NAME),
            erasures: governance_table(&catalogue, erasures::NAME),
            quotas,
            key_scopes,
            governance,
            epochs,
            shapes,
            live_tries,
            catalogue,
        })
    }

    /// The table must exist.
    pub fn constraints(&self, table: TableId) -> &Constraints {
        &self.constraints[usize::from(table.0)]
    }

    /// The table's materialized views that have not been dropped, each with the number of its live trie. The table must exist.
    pub fn views(&self, table: TableId) -> &[(usize, MaterializedView)] {
        &self.views[usize::from(table.0)]
    }

    /// The materialized view whose groups the trie with this number holds.
    pub fn view_in(&self, trie: usize) -> Option<&MaterializedView> {
        self.views(self.shapes[trie].id.table).iter().find(|(own, _)| *own == trie).map(|(_, view)| view)
    }

    /// Whether the trie with this number is either of a materialized view's, even of a dropped one.
    pub fn is_of_view(&self, trie: usize) -> bool {
        let TrieId { table, index, .. } = self.shapes[trie].id;
        self.catalogue.tables()[usize::from(table.0)].indexes[usize::from(index)].is_view()
    }

    /// The table and the index must exist.
    pub fn trie_number(&self, table: TableId, index: u8, era: Era) -> usize {
        self.live_tries[usize::from(table.0)][usize::from(index)] + era as usize
    }

    /// The number of the trie that holds the table's live rows in the order of their primary key.
    pub fn primary(&self, table: TableId) -> usize {
        self.trie_number(table, 0, Era::Live)
    }

    /// The trie numbers of the table's ready indexes, the primary first. Only these are searched.
    pub fn ready_tries(&self, table: TableId, era: Era) -> impl Iterator<Item = usize> {
        let indexes = self.catalogue.table(table).into_iter().flat_map(Table::ready_indexes);
        indexes.map(move |(index, _)| self.trie_number(table, index, era))
    }
}

/// The trie must exist.
pub fn shape_of(catalogue: &Catalogue, id: TrieId) -> Result<Shape, StoreError> {
    let base = &catalogue.tables()[usize::from(id.table.0)];
    let index = &base.indexes[usize::from(id.index)];
    let unknown = || StoreError::Unknown(format!("index {}", index.name));
    let table = match index.materialized_view(base) {
        Some(view) => view.groups,
        // A dropped view's tries stay empty, and its columns may have been altered since.
        None if index.is_view() && !index.is_dropped() => return Err(unknown()),
        None => base.clone(),
    };
    let key = index.key(&table).ok_or_else(unknown)?;
    Ok(Shape { id, table, key, rules: catalogue.rules() })
}

fn governance_table(catalogue: &Catalogue, name: &str) -> Option<TableId> {
    catalogue.find(name).map(|(id, _)| id).filter(|_| catalogue.rules().has_governance)
}

impl EpochTables {
    fn of(catalogue: &Catalogue) -> Option<Self> {
        let find = |name| governance_table(catalogue, name);
        Some(Self { epochs: find(epochs::NAME)?, servers: find(servers::NAME)? })
    }
}

impl GovernanceTables {
    fn of(catalogue: &Catalogue) -> Option<Self> {
        let find = |name| governance_table(catalogue, name);
        Some(Self {
            members: find(members::NAME)?,
            proposals: find(proposals::NAME)?,
            approvals: find(approvals::NAME)?,
        })
    }
}

fn constraints_of(tables: &[Table]) -> Vec<Constraints> {
    let own = |table: &Table| Constraints {
        price: Price::of_rules(table),
        of_index_conditions: Price::of_index_conditions(table),
        referrers: Vec::new(),
        actions: table.rules.iter().map(|rule| table.actions_of(rule)).collect(),
    };
    let mut all = Vec::from_iter(tables.iter().map(own));
    for (child, table) in (0..).map(TableId).zip(tables) {
        for (number, rule) in table.rules.iter().enumerate() {
            if let RuleKind::References { parent, .. } = rule.kind
                && let Some(parent) = all.get_mut(usize::from(parent.0))
            {
                parent.referrers.push((child, number));
            }
        }
    }
    all
}
