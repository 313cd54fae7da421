//! What to try next, as commands that can be pasted into a POSIX shell.

use super::{
    app::Link,
    story::{OWNER, Story},
    voice,
};
use crate::Sandbox;
use std::path::Path;

pub fn give(binary: &Path, sandbox: &Sandbox, story: &Story, liar_url: &str, link: Option<&Link>) {
    let (troth, dir) = (quoted(binary), quoted(sandbox.dir()));
    voice::heading("Your turn. Paste these into another terminal");
    voice::code(&format!(
        "troth() {{ {troth} \"$@\"; }}\n\
         D={dir}; export TROTH_NETWORK=\"$D/network.json\" TROTH_HOME=\"$D/phone\""
    ));
    voice::caption("Record another late bill, and find it");
    let payment = story.payment(900_000_207, 250_000, "Mine");
    voice::code(&format!("troth sql --key \"$D/keys/charity-{OWNER}.key\" -c \"{payment}\""));
    voice::code(&format!("troth sql -c \"SELECT id, at, amount, memo FROM entries\n{}\"", story.condition()));
    voice::caption("Ask only a liar, and get no answer rather than a wrong one");
    voice::code(&format!("troth sql --server {liar_url} -c \"SELECT * FROM entries WHERE id = 900000107\""));
    voice::caption("Kill three servers. The other nine carry on");
    voice::code(
        "kill -9 $(cat \"$D\"/server-[012]/pid)\n\
         troth status\n\
         troth sql -c \"SELECT kind, COUNT(*), SUM(amount) FROM entries WHERE fund = 7 GROUP BY kind\"",
    );
    voice::caption("Look around in the shell, where \\d lists the tables");
    voice::code("troth sql");
    match link.and_then(|link| link.console_url.as_ref()) {
        Some(url) => voice::heading(&format!("Explore and govern in the console, with a key from $D/keys: {url}")),
        None => voice::heading("To explore and govern in a browser, run troth console"),
    }
    match link {
        Some(link) => show_app(link),
        None => voice::heading("There is a phone app too: build it with scripts/build-app, and add --app js/app/dist"),
    }
    voice::heading("The network stays up until you press Ctrl-C.");
}

/// There is no QR code, since a phone cannot reach loopback. Nor would the machine's own address do: a browser gives
/// an app its keys and its offline files only over HTTPS, or on loopback.
fn show_app(Link { url, ports, .. }: &Link) {
    voice::heading("Open the phone app, where you can make a server lie");
    voice::code(url);
    voice::caption("Only this machine can reach it. To open that link on an Android phone, plug it in and run");
    let ports = ports.iter().map(u16::to_string).collect::<Vec<_>>().join(" ");
    voice::code(&format!("for p in {ports}\ndo adb reverse tcp:$p tcp:$p; done"));
}

fn quoted(path: &Path) -> String {
    format!("'{}'", path.display().to_string().replace('\'', r"'\''"))
}
