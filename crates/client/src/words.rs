//! Numbers and strangers' text, as people read them.

use crate::{LastKnown, Warrant};
use std::{borrow::Cow, time::Duration};

/// What follows every answer: `14 rows · complete · height 8,412 · 0.3 s old · 9 signers · proof 3.1 KiB`.
pub fn warrant(rows: u64, warrant: &Warrant) -> String {
    let height = warrant.header.header().height;
    let mut parts = vec![count(rows, "row"), "complete".into()];
    parts.extend((warrant.as_of != height).then(|| format!("as of {}", number(warrant.as_of.0))));
    parts.push(format!("height {}", number(height.0)));
    parts.push(format!("{} old{}", duration(warrant.age), age_caveat(warrant)));
    parts.push(count(warrant.header.signers().len() as u64, "signer"));
    parts.push(format!("proof {}", bytes(warrant.wire_bytes)));
    parts.extend((warrant.replies > 1).then(|| count(warrant.replies.into(), "page")));
    parts.extend((warrant.erasures > 0).then(|| format!("{} erased", count(warrant.erasures, "value"))));
    parts.join(" · ")
}

/// What follows a last known answer in place of that. It names no age, and does not call the answer complete.
pub fn last_known(rows: u64, last_known: &LastKnown) -> String {
    let (height, date) = (last_known.header.header().height, troth_model::time::format(last_known.time.int() / 1000));
    let mut parts =
        vec![count(rows, "row"), format!("last known state, of {date}"), "later writes may be missing".into()];
    parts.extend((last_known.as_of != height).then(|| format!("as of {}", number(last_known.as_of.0))));
    parts.push(format!("height {}", number(height.0)));
    parts.push(count(last_known.header.signers().len() as u64, "signer"));
    parts.extend((last_known.erasures > 0).then(|| format!("{} erased", count(last_known.erasures, "value"))));
    parts.join(" · ")
}

/// What must follow an age wherever it is shown, so that one which no server vouched for does not pass for proven.
pub fn age_caveat(warrant: &Warrant) -> &'static str {
    if warrant.age_proven { "" } else { " by this device's clock" }
}

pub fn count(n: u64, noun: &str) -> String {
    format!("{} {noun}{}", number(n), if n == 1 { "" } else { "s" })
}

pub fn number(n: u64) -> String {
    indicatif::HumanCount(n).to_string()
}

pub fn bytes(n: u64) -> String {
    match n {
        ..1024 => format!("{n} B"),
        1024..0x10_0000 => format!("{:.1} KiB", n as f64 / 1024.0),
        _ => format!("{:.1} MiB", n as f64 / 1024.0 / 1024.0),
    }
}

pub fn duration(time: Duration) -> String {
    match time.as_secs() {
        0 => format!("{} ms", time.as_millis()),
        1..90 => format!("{:.1} s", time.as_secs_f64()),
        _ => indicatif::HumanDuration(time).to_string(),
    }
}

/// Spells out whatever could move a terminal's cursor or reorder a line. Anyone may have written a memo, and one
/// must not be able to paint over the rows around it.
pub fn inert(text: &str) -> Cow<'_, str> {
    let is_active =
        |letter: char| letter.is_control() || matches!(letter, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    if !text.contains(is_active) {
        return text.into();
    }
    text.chars()
        .map(|letter| if is_active(letter) { letter.escape_default().to_string() } else { letter.into() })
        .collect()
}

/// What to tell a user whose `BATCH` does not begin at its start.
#[cfg(feature = "native")]
pub fn resumption(resumption: crate::Resumption, batches: &troth_sql::Batches) -> Option<String> {
    let how = match resumption {
        crate::Resumption::Afresh => return None,
        crate::Resumption::Halfway => format!(", so this one goes on as `{}`", batches.resumption()),
        crate::Resumption::Finished(_) => " once it had written every row, so this one writes nothing".into(),
    };
    Some(format!("An earlier run of this BATCH was cut off{how}."))
}

#[cfg(test)]
mod tests {
    #[test]
    fn text_cannot_steer_the_terminal() {
        let memo = "naïve 米\t\x1b[2J\u{9b}\r\n\u{202e}";
        assert_eq!(super::inert(memo), r"naïve 米\t\u{1b}[2J\u{9b}\r\n\u{202e}");
    }
}
