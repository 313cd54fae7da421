//! The catalogue's encoding under each version of the rules, and the changes that it allows.

use troth_model::{
    Catalogue, CatalogueError, Column, Era, IndexState, Rules, Table, TableId, TrieId, Type, UnknownRules, system, wire,
};

/// A table, an index, a state and attributes.
type Entry = (u16, u8, u8, Vec<(u8, Vec<u8>)>);

fn entries() -> Vec<Entry> {
    [(0, 0), (0, 1), (1, 0), (2, 0), (2, 1)].map(|(table, index)| (table, index, 0, Vec::new())).into()
}

fn encode(version: u16, entries: &[Entry]) -> Vec<u8> {
    wire::encode(&(0u32, version, system::tables(), entries))
}

fn evolve(old: &Catalogue, edit: impl FnOnce(&mut Vec<Table>)) -> Result<Catalogue, CatalogueError> {
    let mut tables = old.tables().to_vec();
    edit(&mut tables);
    old.evolve(if old.rules().has_catalogue_trailer { old.rules() } else { Rules::V2 }, tables)
}

#[test]
fn each_version_has_its_documented_encoding() {
    for (rules, bytes) in [(Rules::V1, wire::encode(&system::tables())), (Rules::V2, encode(2, &entries()))] {
        let catalogue = Catalogue::with_rules(rules, system::tables());
        assert_eq!(catalogue.bytes(), bytes);
        assert_eq!(Catalogue::decode(&bytes), Ok(catalogue));
        assert_eq!(Catalogue::rules_of(&bytes), Ok(rules));
    }
}

#[test]
fn unknown_rules_are_named_even_if_their_tables_cannot_be_read() {
    let bytes = wire::encode(&(0u32, 900u16, [0xffu8; 9]));
    assert_eq!(Catalogue::decode(&bytes), Err(UnknownRules(900).into()));
}

#[test]
fn an_unsound_trailer_is_refused() {
    let edits: [fn(&mut Vec<Entry>); 9] = [
        |entries| entries.truncate(4),
        |entries| entries.push(entries[4].clone()),
        |entries| entries.swap(0, 1),
        |entries| entries.push((3, 0, 0, Vec::new())),
        |entries| entries.push((1, 1, 0, Vec::new())),
        |entries| entries[0].2 = 1,
        |entries| entries[0].2 = 2,
        |entries| entries[1].2 = 3,
        |entries| entries[1].3.push((0, Vec::new())),
    ];
    let edited = edits.map(|edit| {
        let mut entries = entries();
        edit(&mut entries);
        encode(2, &entries)
    });
    let sound = encode(2, &entries());
    let cut_short = (0..sound.len()).map(|length| sound[..length].to_vec());
    let marked_as_first = wire::encode(&(0u32, 1u16, system::tables()));
    let others = [encode(0, &entries()), encode(1, &entries()), marked_as_first, [&sound[..], &[0]].concat()];
    for (n, bytes) in edited.into_iter().chain(others).chain(cut_short).enumerate() {
        assert!(matches!(Catalogue::decode(&bytes), Err(CatalogueError::Malformed(_))), "case {n}");
    }
}

#[test]
fn appending_indexes_and_tables_renumbers_no_trie() {
    let mut catalogue = Catalogue::with_rules(Rules::V1, system::tables());
    for table in [2, 0, 3, 1, 0, 3] {
        let index = catalogue.table(TableId(table)).map_or(0, |table| table.indexes.len() as u8);
        let next = evolve(&catalogue, |tables| match tables.get_mut(usize::from(table)) {
            Some(table) => table.add_index("added", &[], &[]),
            None => tables.push(system::quotas::table()),
        })
        .unwrap();
        let added = [Era::Live, Era::History].map(|era| TrieId { table: TableId(table), index, era });
        assert!(next.tries().eq(catalogue.tries().chain(added)));
        assert!(next.tries().map(|trie| next.trie_number(trie)).eq(0..next.trie_count()));
        catalogue = next;
    }
}

#[test]
fn a_change_that_would_alter_what_a_trie_means_is_refused() {
    let first = Catalogue::new(system::tables());
    let edits: [fn(&mut Vec<Table>); 7] = [
        |tables| tables.truncate(2),
        |tables| tables.swap(0, 2),
        |tables| tables[0].indexes.truncate(1),
        |tables| tables[0].indexes.swap(0, 1),
        |tables| tables[2].columns.truncate(4),
        |tables| tables[2].columns[3] = Column::required("member", Type::Bytes),
        |tables| tables[2].indexes[0].state = IndexState::Dropped,
    ];
    for (n, edit) in edits.into_iter().enumerate() {
        assert!(evolve(&first, edit).is_err(), "case {n}");
    }
    assert!(first.evolve(Rules::V1, system::tables()).is_err());
}

#[test]
fn an_index_is_built_then_ready_then_dropped_and_never_goes_back() {
    let states = [IndexState::Building, IndexState::Ready, IndexState::Dropped];
    for (from, before) in states.into_iter().enumerate() {
        let catalogue = evolve(&Catalogue::new(system::tables()), |tables| {
            tables[1].add_index("added", &[], &[]);
            tables[1].indexes[1].state = before;
        })
        .unwrap();
        for (to, after) in states.into_iter().enumerate() {
            let next = evolve(&catalogue, |tables| tables[1].indexes[1].state = after);
            assert_eq!(next.ok().map(|next| next.tables()[1].indexes[1].state), (to >= from).then_some(after));
        }
    }
}

#[test]
fn a_trailer_with_any_byte_changed_is_refused_or_is_the_only_encoding_of_another_catalogue() {
    let sound = encode(2, &entries());
    let trailer_start = sound.len() - wire::encode(&entries()).len();
    let mut accepted = 0;
    for place in (0..10).chain(trailer_start..sound.len()) {
        for byte in (0..=u8::MAX).filter(|&byte| byte != sound[place]) {
            let mut bytes = sound.clone();
            bytes[place] = byte;
            let Ok(catalogue) = Catalogue::decode(&bytes) else { continue };
            assert_eq!(evolve(&catalogue, |_| {}).unwrap().bytes(), bytes);
            accepted += 1;
        }
    }
    // Each of the two secondary indexes has two other states, and rules 3 to 5 have the same encoding.
    assert_eq!(accepted, 7);
}
