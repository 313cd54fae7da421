//! Generates docs/settings.md from the doc comments and the defaults of the settings.

use std::{env, fmt::Write, fs};
use syn::{Expr, ExprLit, Field, Item, Lit, Meta};
use toml::Table;
use troth_node::{Limits, Timing};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/settings.md");
/// What precedes this line is written by hand.
const MARK: &str = "<!-- The rest is generated. To rewrite it, run the tests with TROTH_WRITE_SETTINGS=1. -->\n";
const SOURCES: [&str; 3] = [
    include_str!("../settings.rs"),
    include_str!("../transport/tls/files.rs"),
    include_str!("../../../node/src/settings.rs"),
];

/// Returns the fields of that struct which a file can set.
fn fields_of(name: &str) -> Vec<Field> {
    let mut items = SOURCES.iter().flat_map(|source| syn::parse_file(source).unwrap().items);
    let found = items.find_map(|item| match item {
        Item::Struct(item) if item.ident == name => Some(item.fields),
        _ => None,
    });
    let is_skip = |meta: &Meta| matches!(meta, Meta::List(list) if list.tokens.to_string() == "skip");
    found.unwrap().into_iter().filter(|field| !field.attrs.iter().any(|attribute| is_skip(&attribute.meta))).collect()
}

fn doc_comment(field: &Field) -> String {
    let lines = field.attrs.iter().filter_map(|attribute| match &attribute.meta.require_name_value().ok()?.value {
        Expr::Lit(ExprLit { lit: Lit::Str(line), .. }) => Some(line.value()),
        _ => None,
    });
    lines.collect()
}

fn section(title: &str, name: &str, defaults: &Table) -> String {
    let mut text = format!("\n## {title}\n\n| Setting | Default | Meaning |\n|---|--:|---|\n");
    for field in fields_of(name) {
        let (key, meaning) = (field.ident.as_ref().unwrap().to_string(), doc_comment(&field));
        assert!(!meaning.is_empty(), "{name}::{key} needs a doc comment");
        let default = defaults.get(&key).map_or_else(String::new, |value| format!("`{value}`"));
        writeln!(text, "| `{key}` | {default} |{meaning} |").unwrap();
    }
    text
}

#[test]
fn the_reference_of_the_settings_is_up_to_date() {
    let old = fs::read_to_string(PATH).unwrap();
    let sections = [
        section("At the top of the file", "Settings", &Table::new()),
        section("`[tls]`", "Files", &Table::new()),
        section("`[advertise]`", "Advertise", &Table::new()),
        section("`[timing]`", "Timing", &Table::try_from(Timing::default()).unwrap()),
        section("`[limits]`", "Limits", &Table::try_from(Limits::default()).unwrap()),
    ];
    let new = [old.split_once(MARK).unwrap().0, MARK, &sections.concat()].concat();
    if env::var_os("TROTH_WRITE_SETTINGS").is_some() {
        return fs::write(PATH, new).unwrap();
    }
    assert!(new == old, "docs/settings.md is out of date; run this test with TROTH_WRITE_SETTINGS=1");
}
