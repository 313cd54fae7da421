//! Any text as a script for a session, with compound queries, planned writes and proposals.

use crate::{
    specimen::execute,
    typed_specimen::{TYPED, signed, statements},
};
use troth_client::Session;
use troth_model::SignedTransaction;
use troth_sql::Splitter;
use troth_testkit::Ran;

pub fn seeds() -> Vec<Vec<u8>> {
    let error = |sql: &String| TYPED.0.run(&mut Session::default(), sql).err().map(|error| format!("{sql}: {error}"));
    assert_eq!(Vec::from_iter(statements().iter().filter_map(error)), [""; 0]);
    let seeds = statements()
        .into_iter()
        .flat_map(|sql| [format!("BEGIN; UPDATE gifts SET paid = true; -- a\n{sql}; COMMIT;"), sql]);
    crate::inputs(seeds)
}

pub fn run(bytes: &[u8]) {
    let (text, chain, mut session) = (String::from_utf8_lossy(bytes), &TYPED.0, Session::default());
    let statements = split([&*text]);
    assert_eq!(statements, split(text.split_inclusive(|_| true)), "it matters how the text arrives");
    for sql in statements {
        let _ = (troth_sql::may_hide_begin(&sql), troth_sql::comment_swallows_begin(&sql));
        let is_alone = !session.is_in_transaction();
        match chain.run(&mut session, &sql) {
            Ok(Ran::Commit(body)) => {
                assert!(!is_alone || troth_sql::is_write(&sql), "a script could end in a part of this write");
                // Servers must be able to read whatever a client can sign.
                execute(chain, SignedTransaction::decode(chain.network.id, signed(body).bytes()).unwrap());
            }
            Ok(Ran::Rows { rows, .. }) => rows.iter().flatten().for_each(|datum| drop(datum.to_string())),
            Ok(Ran::Nothing) => {}
            Err(error) => drop(error.to_string()),
        }
    }
}

fn split<'a>(pieces: impl IntoIterator<Item = &'a str>) -> Vec<String> {
    let (mut splitter, mut statements) = (Splitter::new(), Vec::new());
    for piece in pieces {
        splitter.push(piece);
        statements.extend(std::iter::from_fn(|| splitter.next_statement()));
    }
    splitter.finish();
    statements.extend(std::iter::from_fn(|| splitter.next_statement()));
    statements
}
