//! Any text as a schema. One that is accepted must make a catalogue that phones and servers can both read.

use troth_model::Catalogue;
use troth_sql::Schema;

const SEEDS: [&str; 3] = [
    crate::typed_specimen::SCHEMA,
    include_str!("../../../../examples/openhand/schema.sql"),
    "CREATE TABLE a (x TEXT, y BYTEA UNIQUE, z BOOLEAN DEFAULT true, PRIMARY KEY (x, z) INCLUDE (y));
     CREATE TABLE \"b c\" (id BIGINT PRIMARY KEY, x VARCHAR(9), z BOOLEAN, t TIMESTAMPTZ,
         CONSTRAINT k FOREIGN KEY (x, z) REFERENCES a, CHECK (x LIKE 'a%' OR id * 2 IN (1, 2)));
     CREATE UNIQUE INDEX i ON \"b c\" (x, t) INCLUDE (z); CREATE INDEX ON \"b c\" (date_trunc('week', t));
     ALTER TABLE \"b c\" ADD FOR EACH (x) CHECK (sum(id) FILTER (WHERE z) <= count(*) * 2);",
];

pub fn seeds() -> Vec<Vec<u8>> {
    crate::inputs(SEEDS)
}

pub fn run(bytes: &[u8]) {
    let mut schema = Schema::new();
    if let Err(error) = schema.read(&String::from_utf8_lossy(bytes)) {
        return drop(error.to_string());
    }
    let catalogue = schema.finish();
    assert_eq!(Catalogue::decode(catalogue.bytes()).as_ref(), Ok(&catalogue));
    for table in catalogue.tables() {
        table.indexes.iter().for_each(|index| drop(index.key(table).unwrap()));
    }
}
