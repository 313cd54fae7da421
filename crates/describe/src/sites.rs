//! Warnings about validators that can fail together.

use std::collections::BTreeMap;
use troth_client::words::{count, inert};

/// Returns a warning if the loss of one site halts the chain, or if that cannot be told. `sites` has that of each validator.
pub fn warning<'a>(sites: impl IntoIterator<Item = Option<&'a str>>) -> Option<String> {
    let sites = Vec::from_iter(sites);
    let (validators, faults) = (sites.len(), sites.len().saturating_sub(1) / 3);
    let mut sizes = BTreeMap::new();
    for &name in sites.iter().flatten() {
        sizes.entry(name.to_lowercase()).or_insert((name, 0)).1 += 1;
    }
    let too_large = sizes.values().filter(|(_, size)| *size > faults);
    let too_large = Vec::from_iter(too_large.map(|(name, size)| format!("{} ({size})", inert(name))));
    let unnamed = sites.iter().filter(|site| site.is_none()).count();
    let advice = match faults {
        0 => "Run at least four validators, in four sites.".into(),
        _ => format!("Use at least {} sites, with at most {faults} in each.", validators.div_ceil(faults)),
    };
    if !too_large.is_empty() {
        Some(format!(
            "the chain goes on without at most {faults} of its {}, so it halts if any one of these sites is lost: {}. {advice}",
            count(validators as u64, "validator"),
            too_large.join(", ")
        ))
    } else if unnamed > 0 {
        Some(format!(
            "no site is named for {}, so the loss of one site may halt the chain. {advice}",
            count(unnamed as u64, "validator")
        ))
    } else {
        None
    }
}

#[test]
fn a_site_may_hold_as_many_validators_as_can_fail() {
    // A letter is a validator's site, and a dash stands for none.
    let warn = |sites: &str| warning((0..sites.len()).map(|n| Some(&sites[n..=n]).filter(|&site| site != "-")));
    assert_eq!(["aaabbbcccddd", "abcd", "aaaabbbbccccd"].map(warn), [None, None, None]);
    for (sites, expected) in [
        ("aaaabbbbcccc", "lost: a (4), b (4), c (4). Use at least 4 sites, with at most 3 in each."),
        ("aaAAbbbcccd-", "lost: a (4). "),
        ("aaabbbcccd--", "no site is named for 2 validators"),
        ("aabcde", "Use at least 6 sites, with at most 1 in each."),
        ("abc", "Run at least four validators"),
    ] {
        assert!(warn(sites).unwrap().contains(expected), "{sites}: {:?}", warn(sites));
    }
}
