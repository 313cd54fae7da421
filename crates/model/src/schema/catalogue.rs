//! The schema of a whole network. The state root commits to it, so no server can say what a trie means.

use super::trailer::{self, IndexId};
use crate::{
    Annotations, Column, Domain, Hash, Index, Malformed, Rules, Table, UnknownRules, View, digest, system,
    wire::{self, Reader},
};
use borsh::{BorshDeserialize, BorshSerialize};

/// Starts a catalogue that names its rules. One of version 1 starts with its number of tables instead, which is never 0.
/// The version comes before the tables, since a program cannot read past tables whose types it does not know.
const VERSION_MARK: [u8; 4] = [0; 4];

/// A table's place in the catalogue. Tables are only appended, so it never changes and is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct TableId(pub u16);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Era {
    Live = 0,
    /// Versions that were replaced or deleted.
    History = 1,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TrieId {
    pub table: TableId,
    pub index: u8,
    pub era: Era,
}

#[derive(Clone, Eq)]
pub struct Catalogue {
    rules: &'static Rules,
    tables: Vec<Table>,
    /// Every index, in the order of its tries' numbers.
    creation_order: Vec<IndexId>,
    annotations: Annotations,
    bytes: Vec<u8>,
    hash: Hash,
    /// How many columns each table had at the founding. Only a view of rules 2 or 3 needs it: see [`Self::succeeding`].
    founding_widths: Vec<usize>,
}

/// It shows only the hash, since the code to show every part would be in a browser's download.
impl std::fmt::Debug for Catalogue {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "catalogue {}", self.hash)
    }
}

impl PartialEq for Catalogue {
    fn eq(&self, other: &Self) -> bool {
        let Self { rules, tables, creation_order, annotations, bytes: _, hash, founding_widths: _ } = self;
        (hash, rules, tables, creation_order, annotations)
            == (&other.hash, &other.rules, &other.tables, &other.creation_order, &other.annotations)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CatalogueError {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// Nothing is wrong with the catalogue. This program is too old for it.
    #[error(transparent)]
    UnknownRules(#[from] UnknownRules),
}

impl Catalogue {
    pub const BYTES_MAX: usize = 1 << 20;
    /// The most indexes on one table.
    pub const INDEXES_MAX: usize = 32;
    /// No table can be declared once there are this many.
    pub const TABLES_MAX: usize = 1024;
    /// PostgreSQL's limit on a name.
    pub const NAME_BYTES_MAX: usize = 63;

    /// The first catalogue of a new network. `tables` starts with [`system::tables`].
    pub fn new(tables: Vec<Table>) -> Self {
        Self::with_rules(Rules::NEWEST, tables)
    }

    /// The first catalogue of a network that is founded under `rules`.
    pub fn with_rules(rules: &'static Rules, tables: Vec<Table>) -> Self {
        assert!(tables.starts_with(&system::tables()), "system tables come first");
        assert!(tables.iter().flat_map(|table| &table.indexes).all(Index::is_ready), "the first indexes are ready");
        let is_partial = |index: &Index| index.condition.is_some();
        assert!(rules.has_partial_indexes || !tables.iter().flat_map(|table| &table.indexes).any(is_partial));
        let creation_order = added_indexes(&[], &tables);
        Self::assemble(rules, tables, creation_order, Annotations::default())
    }

    /// Gives a new network's catalogue its views and comments.
    #[must_use]
    pub fn with_annotations(self, annotations: Annotations) -> Self {
        assert!(self.rules.has_annotations || annotations.is_empty(), "the caller heeds the rules");
        assert!(annotations.views.iter().all(|view| view.binding.is_some() == self.rules.has_permanent_ids));
        Self::assemble(self.rules, self.tables, self.creation_order, annotations)
    }

    /// How many bytes a new network's catalogue would take.
    pub fn encoded_len(rules: &Rules, tables: &[Table], annotations: &Annotations) -> usize {
        encode(rules, tables, &added_indexes(&[], tables), annotations).len()
    }

    /// Adds [`system::quotas`], which needs a row for each member.
    pub fn with_quotas(&self) -> Self {
        self.with_tables([self.tables.as_slice(), &[system::quotas::table()]].concat())
    }

    /// Adds all the tables that follow the declared ones in a new network: [`system::quotas`] and, if the rules have them,
    /// [`system::governance_tables`].
    pub fn with_quotas_and_governance(&self) -> Self {
        let catalogue = self.with_quotas();
        if !self.rules.has_governance {
            return catalogue;
        }
        let mut tables = [catalogue.tables.as_slice(), &system::governance_tables()].concat();
        system::add_newer(&mut tables, self.rules);
        catalogue.with_tables(tables)
    }

    /// The catalogue after the closing block, by which a network of rules 1 comes to rules 2. `None` if it has newer rules
    /// already, or no room for [`system::governance_tables`].
    pub fn upgraded(&self) -> Option<Self> {
        let tables = || [self.tables.as_slice(), &system::governance_tables()].concat();
        if self.rules.has_governance { None } else { self.evolve(Rules::V2, tables()).ok() }
    }

    /// Returns this catalogue with the labels that its enumerations have gained in a `later` one, and with nothing else of that.
    #[must_use]
    pub fn with_labels_of(&self, later: &Self) -> Self {
        let mut tables = self.tables.clone();
        tables.iter_mut().for_each(|table| table.follow_labels(&later.tables));
        self.with_tables(tables).succeeding(self)
    }

    fn with_tables(&self, tables: Vec<Table>) -> Self {
        let creation_order = [self.creation_order.clone(), added_indexes(&self.tables, &tables)].concat();
        Self::assemble(self.rules, tables, creation_order, self.annotations.clone())
    }

    /// The catalogue after a change of the schema or of the rules. Every trie keeps its number, and the tries of new indexes
    /// take the next ones.
    ///
    /// It fails unless every id keeps its meaning. So `tables` may append tables, columns and indexes, and under
    /// [`Rules::has_permanent_ids`] give declared ones new names and roles. Views and comments then stay with their objects.
    /// Whether names are distinct, and whether the rows satisfy the new catalogue, is the caller's concern.
    pub fn evolve(&self, rules: &'static Rules, tables: Vec<Table>) -> Result<Self, CatalogueError> {
        self.evolve_with(rules, tables, self.annotations.clone())
    }

    pub(super) fn evolve_with(
        &self,
        rules: &'static Rules,
        tables: Vec<Table>,
        mut annotations: Annotations,
    ) -> Result<Self, CatalogueError> {
        if !rules.has_catalogue_trailer || rules.version < self.rules.version {
            return Err(Malformed("change of the catalogue: it needs newer rules").into());
        }
        let may_follow = |(new, old): (&Table, &Table)| {
            new.extends(old) && (new.is_marked_like(old) || rules.has_permanent_ids && new.may_be_marked_after(old))
        };
        if tables.len() < self.tables.len() || !tables.iter().zip(&self.tables).all(may_follow) {
            return Err(Malformed("change of the catalogue: it does more than append").into());
        }
        check_bounds(&tables)?;
        annotations.follow_names(&self.tables, &tables);
        let creation_order = self.creation_order.iter().copied().chain(added_indexes(&self.tables, &tables));
        // Decoding it applies every check that clients will.
        Ok(Self::decode(&encode(rules, &tables, &Vec::from_iter(creation_order), &annotations))?.succeeding(self))
    }

    /// Takes over what an `earlier` catalogue of the same network knows of the founding, on which views of rules 2 and 3 depend.
    /// A catalogue that has only been decoded takes itself for the first, so call this before reading SQL by any other.
    #[must_use]
    pub fn succeeding(self, earlier: &Self) -> Self {
        Self { founding_widths: earlier.founding_widths.clone(), ..self }
    }

    /// Returns this catalogue as the first of another network. Its views go on seeing only the columns that they saw here.
    #[must_use]
    pub fn refounded(mut self) -> Self {
        // Heights start again.
        self.tables.iter_mut().for_each(|table| table.roles.retain(|(_, role)| !role.has_height()));
        let mut annotations = self.annotations.clone();
        annotations.views.iter_mut().for_each(|view| view.change_roles(|roles| roles.retain(|it| !it.has_height())));
        for view in annotations.views.iter_mut().filter(|view| view.binding.is_none()) {
            for (table, width) in (0..).map(TableId).zip(widths(&self.tables)) {
                let seen = self.width_seen_by(view, table);
                if seen != 0 && seen != width {
                    view.note_width(table, seen);
                }
            }
        }
        self.with_annotations(annotations)
    }

    /// How many of the table's columns a `view` without a binding can see, which are those that it had when the view was declared.
    pub(super) fn width_seen_by(&self, view: &View, table: TableId) -> usize {
        // No proposal can declare a view, so each is as old as the network.
        let at_founding = self.founding_widths.get(usize::from(table.0)).copied().unwrap_or(0);
        view.noted_width(table).unwrap_or(at_founding)
    }

    /// For bytes that are trusted. A catalogue from a server goes through `troth_verify::catalogue`.
    pub fn decode(bytes: &[u8]) -> Result<Self, CatalogueError> {
        let (rules, mut reader) = read_rules(bytes)?;
        if bytes.len() > Self::BYTES_MAX {
            return Err(Malformed("message: it is too long").into());
        }
        let mut tables: Vec<Table> = reader.get("catalogue")?;
        check_bounds(&tables)?;
        let mut creation_order = added_indexes(&[], &tables);
        if rules.has_catalogue_trailer {
            trailer::read(&mut reader, rules, &mut tables, &mut creation_order)?;
        }
        if !tables.iter().all(|table| table.has_only_enforceable_rules(&tables)) {
            return Err(Malformed("catalogue: it has a constraint that validators cannot enforce").into());
        }
        let mut columns = tables.iter().flat_map(|table| &table.columns);
        let is_too_new = |column: &Column| {
            !rules.has_extended_types && column.kind.is_extended()
                || !rules.has_generated_values && column.has_generated_default()
        };
        if columns.any(is_too_new) {
            return Err(Malformed("catalogue: it has a type or a default that is newer than its rules").into());
        }
        if tables.iter().flat_map(Table::all_rules).any(|rule| rule.kind.is_newer_than(rules)) {
            return Err(Malformed("catalogue: it has a constraint that is newer than its rules").into());
        }
        if tables.iter().flat_map(|table| &table.roles).any(|(_, role)| role.is_of_erasure())
            && !are_erasures_sound(rules, &tables)
        {
            return Err(Malformed("catalogue: it has a column that cannot be erased as it says").into());
        }
        let annotations = Annotations::read(&mut reader, rules)?;
        reader.finish()?;
        Ok(Self {
            founding_widths: widths(&tables),
            rules,
            tables,
            creation_order,
            annotations,
            hash: digest(Domain::Catalogue, bytes),
            bytes: bytes.to_vec(),
        })
    }

    /// The rules that an encoded catalogue names. The rest of it is not read.
    pub fn rules_of(bytes: &[u8]) -> Result<&'static Rules, CatalogueError> {
        read_rules(bytes).map(|(rules, _)| rules)
    }

    fn assemble(
        rules: &'static Rules,
        tables: Vec<Table>,
        creation_order: Vec<IndexId>,
        annotations: Annotations,
    ) -> Self {
        let bytes = encode(rules, &tables, &creation_order, &annotations);
        Self {
            founding_widths: widths(&tables),
            rules,
            tables,
            creation_order,
            annotations,
            hash: digest(Domain::Catalogue, &bytes),
            bytes,
        }
    }

    pub fn annotations(&self) -> &Annotations {
        &self.annotations
    }

    pub fn rules(&self) -> &'static Rules {
        self.rules
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The catalogue as a reply carries it: after the hash of all `tries`, with which it makes up the state root.
    pub fn with_proof(&self, tries: Hash) -> Vec<u8> {
        [&tries.0, self.bytes()].concat()
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// The hash that it would have with other `tables`, which have the same indexes.
    pub(super) fn hash_with(&self, tables: &[Table]) -> Hash {
        digest(Domain::Catalogue, &encode(self.rules, tables, &self.creation_order, &self.annotations))
    }

    pub fn tables(&self) -> &[Table] {
        &self.tables
    }

    pub fn table(&self, id: TableId) -> Option<&Table> {
        self.tables.get(usize::from(id.0))
    }

    pub fn find(&self, name: &str) -> Option<(TableId, &Table)> {
        (0..).map(TableId).zip(&self.tables).find(|(_, table)| table.name == name)
    }

    /// Every trie, whatever the state of its index, in the order of their numbers.
    pub fn tries(&self) -> impl Iterator<Item = TrieId> {
        let both = |&(table, index): &IndexId| [Era::Live, Era::History].map(|era| TrieId { table, index, era });
        self.creation_order.iter().flat_map(both)
    }

    pub fn trie_count(&self) -> usize {
        2 * self.creation_order.len()
    }

    /// The permanent number by which the state root and the store know `trie`. Its table and its index must exist.
    pub fn trie_number(&self, trie: TrieId) -> usize {
        let place = self.creation_order.iter().position(|&index| index == (trie.table, trie.index));
        2 * place.expect("the index exists") + trie.era as usize
    }
}

/// It stays a function so that crates/wasm/deferred.txt can name it.
#[inline(never)]
fn are_erasures_sound(rules: &Rules, tables: &[Table]) -> bool {
    tables.iter().all(Table::has_sound_erasure_roles)
        && (rules.has_erasure || tables.iter().all(|table| table.erasable_columns().next().is_none()))
        && Table::erasure_against_rule(tables).is_none()
}

fn widths(tables: &[Table]) -> Vec<usize> {
    tables.iter().map(|table| table.columns.len()).collect()
}

fn encode(rules: &Rules, tables: &[Table], creation_order: &[IndexId], annotations: &Annotations) -> Vec<u8> {
    if rules.has_catalogue_trailer {
        let mut bytes = wire::encode(&(VERSION_MARK, rules.version, tables, trailer::entries(tables, creation_order)));
        annotations.write(&mut bytes);
        bytes
    } else {
        wire::encode(&tables)
    }
}

/// Returns the rules of an encoded catalogue, and its bytes from the tables on.
fn read_rules(bytes: &[u8]) -> Result<(&'static Rules, Reader<'_>), CatalogueError> {
    let Some(rest) = bytes.strip_prefix(&VERSION_MARK) else { return Ok((Rules::V1, Reader(bytes))) };
    let mut reader = Reader(rest);
    let version = reader.get("catalogue")?;
    if version <= Rules::V1.version {
        return Err(Malformed("catalogue").into());
    }
    Ok((Rules::of_version(version)?, reader))
}

fn check_bounds(tables: &[Table]) -> Result<(), Malformed> {
    let is_bounded = tables.len() < usize::from(u16::MAX) && tables.iter().all(Table::is_within_bounds);
    if is_bounded { Ok(()) } else { Err(Malformed("catalogue")) }
}

/// The indexes that the `new` tables have beyond the `old` ones, table by table.
fn added_indexes(old: &[Table], new: &[Table]) -> Vec<IndexId> {
    let mut added = Vec::new();
    for (n, table) in new.iter().enumerate() {
        for index in old.get(n).map_or(0, |old| old.indexes.len())..table.indexes.len() {
            added.push((TableId(n as u16), index as u8));
        }
    }
    added
}
