//! How far an answer may lag behind what *other* clients have seen.
//!
//! A client's own newest header does not stop a server that is cut off, or whose clock is slow, from serving an old state
//! for ever. The limit on an answer's age does, and this holds the record to that limit.

use super::{Promise, Verdict};
use crate::chaos::record::{Event, Read, Submitted};

/// The default `--max-age` of 10 s. Honest clocks may differ by a second, both where a block is dated and where the
/// client's time is signed, which adds 2 s.
const LAG_MAX_US: u64 = 12_000_000;

pub fn check(events: &[Event], verdict: &mut Verdict) {
    let newest = newest_heights(events);
    for event in events {
        let Event::Read(Read { client, span, pinned: None, strict, result: Ok(answer), .. }) = event else { continue };
        verdict.count("strict answers", usize::from(*strict));
        let known_by_us = span.from_us.saturating_sub(if *strict { 0 } else { LAG_MAX_US });
        let earlier = &newest[..newest.partition_point(|&(time_us, _)| time_us < known_by_us)];
        if let Some((time_us, height)) = earlier.last().filter(|(_, height)| *height > answer.as_of) {
            let how = format!(
                "height {height} was known at {time_us}, but at {} client {client} (strict: {strict}) asked and accepted {}",
                span.from_us, answer.as_of
            );
            verdict.breach(Promise::RightAnswers, how);
        }
    }
}

/// For the end of each answered request, in order, the greatest height that any client had accepted by then.
fn newest_heights(events: &[Event]) -> Vec<(u64, u64)> {
    let accepted = |event: &Event| match event {
        Event::Read(Read { span, result: Ok(answer), .. }) => Some((span.to_us, answer.pages.last()?.height)),
        Event::Submitted(Submitted { span, result: Ok((seen, _)), .. }) => Some((span.to_us, seen.height)),
        _ => None,
    };
    let mut heights: Vec<_> = events.iter().filter_map(accepted).collect();
    heights.sort_unstable();
    let mut newest = 0;
    for (_, height) in &mut heights {
        newest = newest.max(*height);
        *height = newest;
    }
    heights
}
