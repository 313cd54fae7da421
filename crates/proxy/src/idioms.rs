//! Statements that tools always write in the same way, in SQL that Troth otherwise lacks: PL/pgSQL, and a second schema.

use super::control::Words;
use sqlparser::tokenizer::Token;
use std::borrow::Cow;
use troth_sql::Splitter;

/// Drizzle keeps its list of migrations in a schema of its own. The ledger has no schemas, so that one is made of the tables
/// whose names have this prefix, as `pg_catalog` is of the network's own.
pub const DRIZZLE: &str = "drizzle";
pub const DRIZZLE_PREFIX: &str = "__drizzle";

/// The text with `public` for that schema, and all else in its place.
pub fn without_drizzle_schema(text: &str) -> Cow<'_, str> {
    // Drizzle names one such table in a statement, and finding a token's place takes a pass over the text.
    const NAMES_MAX: usize = 16;
    if text.len() > troth_sql::TEXT_BYTES_MAX || !text.contains(DRIZZLE_PREFIX) {
        return text.into();
    }
    let (words, mut plain) = (Words::new(text), text.to_owned());
    let places = words.tokens().array_windows().enumerate().filter(|(_, three): &(_, &[_; 3])| {
        matches!(three.each_ref().map(|each| &each.token), [Token::Word(schema), Token::Period, Token::Word(table)]
            if schema.value == DRIZZLE && table.value.starts_with(DRIZZLE_PREFIX))
    });
    for (n, _) in places.take(NAMES_MAX) {
        let schema = words.start_of(n)..words.start_of(n + 1);
        plain.replace_range(schema.clone(), &(" public".to_owned() + &" ".repeat(schema.len() - DRIZZLE.len())));
    }
    plain.into()
}

/// The one statement of a `DO` block's `BEGIN ...; EXCEPTION WHEN duplicate_object THEN null; END`.
pub fn unless_duplicate(block: &str) -> Option<String> {
    let words = Words::new(block);
    let all = words.all();
    let ["begin", _, .., "exception", "when", "duplicate_object", "then", "null", "end"] = all[..] else { return None };
    let mut splitter = Splitter::new();
    splitter.push(&block[words.start_of(1)..words.start_of(all.len() - 6)]);
    splitter.finish();
    splitter.next_statement().filter(|_| splitter.next_statement().is_none())
}

/// Sequelize's `findOrCreate` sends one message that makes a function, calls it and drops it. The function inserts a row, and
/// returns either that row or the detail of the unique violation. This gives the INSERT, with the columns that are wanted.
pub fn catching_insert(message: &str) -> Option<String> {
    let rest = message.strip_prefix("CREATE OR REPLACE FUNCTION pg_temp.testfunc(OUT response ")?;
    let (table, rest) = rest.split_once(", OUT sequelize_caught_exception text) RETURNS RECORD AS $")?;
    let (tag, rest) = rest.split_once('$')?;
    let (body, call) = rest.split_once(&format!("${tag}$"))?;
    let insert = body.strip_prefix(" BEGIN ")?.strip_suffix(
        " RETURNING * INTO response; EXCEPTION WHEN unique_violation THEN \
         GET STACKED DIAGNOSTICS sequelize_caught_exception = PG_EXCEPTION_DETAIL; END ",
    )?;
    let columns =
        call.trim_end_matches(';').strip_prefix(" LANGUAGE plpgsql; SELECT (testfunc.response).")?.strip_suffix(
            ", testfunc.sequelize_caught_exception FROM pg_temp.testfunc(); DROP FUNCTION IF EXISTS pg_temp.testfunc()",
        )?;
    let columns = columns.replace(", (testfunc.response).", ", ");
    insert.starts_with(&format!("INSERT INTO {table} ")).then(|| format!("{insert}\nRETURNING {columns}"))
}

#[test]
fn only_a_name_of_drizzles_own_loses_its_schema() {
    let text =
        r#"SELECT drizzle.id, 'drizzle.__drizzle' FROM"drizzle"."__drizzle_migrations" drizzle, drizzle.__drizzle2"#;
    let plain =
        r#"SELECT drizzle.id, 'drizzle.__drizzle' FROM public  ."__drizzle_migrations" drizzle,  public.__drizzle2"#;
    assert_eq!(without_drizzle_schema(text), plain);
}

#[test]
fn a_block_is_read_only_if_it_has_one_statement_and_catches_only_duplicates() {
    let block = |body, caught| unless_duplicate(&format!("BEGIN {body} EXCEPTION WHEN {caught} THEN null; END"));
    let create = "CREATE TYPE t AS ENUM ('a;b');";
    assert_eq!(block(create, "duplicate_object").as_deref(), Some(create));
    assert_eq!(block(create, "others"), None);
    assert_eq!(block("DROP TABLE a; DROP TABLE b;", "duplicate_object"), None);
}
