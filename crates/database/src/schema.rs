//! The catalogue as a server needs it: with every index's key understood.

use crate::execute::price::Price;
use troth_model::{Catalogue, Era, RuleKind, TableId, TrieId, system::quotas};
use troth_trie::{Shape, StoreError};

pub struct Schema {
    pub catalogue: Catalogue,
    /// In the catalogue's order of tries.
    pub shapes: Vec<Shape>,
    /// For each table, the position of its first trie. The catalogue would go through all earlier tables to find it.
    first_tries: Vec<usize>,
    rules: Vec<Rules>,
    pub quotas: Option<TableId>,
}

/// What execution needs to know of one table's rules for every row, worked out once.
pub struct Rules {
    pub price: Price,
    /// The foreign keys that refer to the table: whose they are, and their numbers among its rules.
    pub referrers: Vec<(TableId, usize)>,
}

impl Schema {
    pub fn new(catalogue: Catalogue) -> Result<Self, StoreError> {
        let shape = |id: TrieId| {
            let table = catalogue.tables()[usize::from(id.table.0)].clone();
            let index = &table.indexes[usize::from(id.index)];
            let key = index.key(&table).ok_or_else(|| StoreError::Unknown(format!("index {}", index.name)))?;
            Ok::<_, StoreError>(Shape { id, table, key })
        };
        let shapes: Vec<_> = catalogue.tries().map(shape).collect::<Result<_, _>>()?;
        let first_tries = (0..shapes.len()).filter(|&n| shapes[n].id.index == 0 && shapes[n].id.era == Era::Live);
        let table = quotas::table();
        let quotas = catalogue.find(&table.name).filter(|(_, found)| **found == table).map(|(id, _)| id);
        Ok(Self { first_tries: first_tries.collect(), rules: rules_of(&catalogue), quotas, shapes, catalogue })
    }

    /// The table must exist.
    pub fn rules(&self, table: TableId) -> &Rules {
        &self.rules[usize::from(table.0)]
    }

    /// Where a trie stands among `shapes`. The table and the index must exist.
    pub fn position(&self, table: TableId, index: u8, era: Era) -> usize {
        self.first_tries[usize::from(table.0)] + 2 * usize::from(index) + era as usize
    }

    /// Where the table's live rows stand in the order of their primary key.
    pub fn primary(&self, table: TableId) -> usize {
        self.position(table, 0, Era::Live)
    }

    /// Where each of the table's indexes stands, the primary first.
    pub fn indexes(&self, table: TableId, era: Era) -> impl Iterator<Item = usize> + use<> {
        let count = self.catalogue.table(table).map_or(0, |table| table.indexes.len());
        (self.position(table, 0, era)..).step_by(2).take(count)
    }
}

fn rules_of(catalogue: &Catalogue) -> Vec<Rules> {
    let own = |table| Rules { price: Price::of_rules(table), referrers: Vec::new() };
    let mut all = Vec::from_iter(catalogue.tables().iter().map(own));
    for (child, table) in (0..).map(TableId).zip(catalogue.tables()) {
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
