//! The words that PostgreSQL does not take for names. If Troth did, `x ISNULL` would be `x` with an alias.

use std::sync::LazyLock;

use super::token::Token;

/// These are names only inside double quotes.
const RESERVED: &str = "all analyse analyze and any array as asc asymmetric authorization binary both case cast check \
    collate collation column concurrently constraint create cross current_catalog current_date current_role \
    current_schema current_time current_timestamp current_user default deferrable desc distinct do else end except \
    false fetch for foreign freeze from full grant group having ilike in initially inner intersect into is isnull \
    join lateral leading left like limit localtime localtimestamp natural not notnull null offset on only or order \
    outer overlaps placing primary references returning right select session_user similar some symmetric table \
    tablesample then to trailing true union unique user using variadic verbose when where window with";

/// These are names, but need `AS` to be an alias in a select list.
const NEEDING_AS: &str =
    "char character day filter hour minute month over precision second varying within without year";

pub fn is_reserved(token: &Token) -> bool {
    // Splitting the list again for every name took 4% of a client's CPU for a query.
    static WORDS: LazyLock<Vec<&str>> = LazyLock::new(|| RESERVED.split(' ').collect());
    WORDS.iter().any(|word| token == word)
}

/// PostgreSQL takes these for names. Troth does not, or a statement that is cut off would swallow the one after it.
pub fn controls_transaction(token: &Token) -> bool {
    ["abort", "begin", "commit", "rollback", "savepoint", "start"].iter().any(|word| token == word)
}

pub fn needs_as(token: &Token) -> bool {
    NEEDING_AS.split(' ').any(|word| *token == word)
}
