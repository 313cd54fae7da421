//! How many more validators can fail before the chain may halt.
//!
//! The chain needs a quorum in which any two validators have a link, or both have a link to a third that relays for them.

use std::collections::BTreeMap;

/// The validators that are ready, and the links that each lacks.
pub type Ready = BTreeMap<u16, Vec<u16>>;

/// Holds whichever validators fail, and may be too low if many links are missing. `None` means that there is no quorum now.
pub fn failures_tolerated(ready: &Ready, quorum: usize) -> Option<usize> {
    let spare = ready.len().checked_sub(quorum)?;
    let lacks = |server, peer| ready[&server].contains(&peer);
    let is_linked = |a, b| !lacks(a, b) && !lacks(b, a);
    let relays = |[a, b]: [u16; 2]| ready.keys().filter(|&&relay| is_linked(a, relay) && is_linked(relay, b)).count();
    let pairs = ready.keys().flat_map(|&a| ready.range(..a).map(move |(&b, _)| [a, b]));
    let missing = Vec::from_iter(pairs.filter(|&[a, b]| !is_linked(a, b)).map(|pair| (pair, relays(pair))));
    (0..=spare).rfind(|&failures| {
        let cut = missing.iter().filter(|(_, relays)| *relays <= failures).map(|&(pair, _)| pair);
        failures + left_out(cut.collect()) <= spare
    })
}

/// How many validators a quorum must leave out so that it holds none of these pairs. It takes the worst connected first.
fn left_out(mut pairs: Vec<[u16; 2]>) -> usize {
    let mut count = 0;
    loop {
        let mut degrees = BTreeMap::<u16, usize>::new();
        pairs.iter().flatten().for_each(|&server| *degrees.entry(server).or_default() += 1);
        let Some((worst, _)) = degrees.into_iter().max_by_key(|&(_, degree)| degree) else { return count };
        pairs.retain(|pair| !pair.contains(&worst));
        count += 1;
    }
}

pub fn describe(failures_tolerated: Option<usize>) -> String {
    match failures_tolerated {
        None => "No quorum of validators is ready and connected.".into(),
        Some(0) => "The network can bear no more failures. Stopping a validator may halt the chain.".into(),
        Some(1) => "The network can bear 1 more failure.".into(),
        Some(failures) => format!("The network can bear {failures} more failures."),
    }
}

#[test]
fn a_missing_link_counts_once_failures_could_leave_it_without_a_relay() {
    // Sites A and B have no route. A dash is a validator that is down.
    let cases = [
        ("CCCC", Some(1)),
        ("CCC-", Some(0)),
        ("CC--", None),
        ("ABCC", Some(1)),
        ("ABBC", Some(0)),
        ("AABB", None),
        ("ABCABCABCABC", Some(3)),
        ("ABCABCABABAB", Some(1)),
        ("ABBBBBBBBBBB", Some(2)),
    ];
    for (sites, expected) in cases {
        let seats = || (0..).zip(sites.chars());
        let all_in = |site| Vec::from_iter(seats().filter(|seat| seat.1 == site).map(|seat| seat.0));
        let ready = seats().filter_map(|(server, site)| match site {
            'A' => Some((server, all_in('B'))),
            'B' => Some((server, all_in('A'))),
            'C' => Some((server, Vec::new())),
            _ => None,
        });
        let quorum = sites.len() - (sites.len() - 1) / 3;
        assert_eq!(failures_tolerated(&ready.collect(), quorum), expected, "{sites}");
    }
}
