//! What to try next, as commands that can be pasted into a POSIX shell.

use super::{
    story::{OWNER, Story},
    voice,
};
use std::path::Path;
use troth_lab::Sandbox;

pub fn give(binary: &Path, sandbox: &Sandbox, story: &Story, liar_url: &str) {
    let (troth, dir) = (quoted(binary), quoted(sandbox.dir()));
    voice::heading("Your turn. Paste these into another terminal");
    voice::code(&format!(
        "troth() {{ {troth} \"$@\"; }}\n\
         D={dir}; export TROTH_NETWORK=\"$D/network.json\" TROTH_HOME=\"$D/phone\""
    ));
    voice::caption("Record another late bill, and find it");
    let payment = story.payment(9_000_002, 250_000, "Mine");
    voice::code(&format!("troth sql --key \"$D/keys/charity-{OWNER}.key\" -c \"{payment}\""));
    voice::code(&format!("troth sql -c \"SELECT id, at, amount, memo FROM entries\n{}\"", story.condition()));
    voice::caption("Ask only a liar, and get no answer rather than a wrong one");
    voice::code(&format!("troth sql --server {liar_url} -c \"SELECT * FROM entries WHERE id = 9000001\""));
    voice::caption("Kill three servers. The other nine carry on");
    voice::code(
        "kill -9 $(cat \"$D\"/server-[012]/pid)\n\
         troth status\n\
         troth sql -c \"SELECT kind, COUNT(*), SUM(amount) FROM entries WHERE fund = 7 GROUP BY kind\"",
    );
    voice::caption("Look around in the shell, where \\d lists the tables");
    voice::code("troth sql");
    voice::heading("The network stays up until you press Ctrl-C.");
}

fn quoted(path: &Path) -> String {
    format!("'{}'", path.display().to_string().replace('\'', r"'\''"))
}
