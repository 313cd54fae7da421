//! The headers that clients accepted: each is signed by a quorum, alone at its height, and no step backwards.

use super::{Promise, Verdict};
use crate::chaos::{
    ChaosError,
    record::{Event, Read, Seen, Span, Submitted},
};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use troth_model::{Hash, PublicKey, Signature};

/// A request that was answered.
struct Acceptance<'a> {
    client: u64,
    span: Span,
    headers: &'a [Seen],
    /// The height of the rows, unless the client chose it.
    as_of: Option<u64>,
}

pub fn check(events: &[Event], verdict: &mut Verdict) -> Result<(), ChaosError> {
    let accepted: Vec<_> = events.iter().filter_map(acceptance).collect();
    check_quorums(events, &accepted, verdict)?;
    check_heights(events, &accepted, verdict);
    check_floors(&accepted, verdict);
    Ok(())
}

fn acceptance(event: &Event) -> Option<Acceptance<'_>> {
    match *event {
        Event::Read(Read { client, span, pinned, result: Ok(ref answer), .. }) => {
            Some(Acceptance { client, span, headers: &answer.pages, as_of: pinned.is_none().then_some(answer.as_of) })
        }
        Event::Submitted(Submitted { client, span, result: Ok((ref seen, _)), .. }) => {
            Some(Acceptance { client, span, headers: std::slice::from_ref(seen), as_of: None })
        }
        _ => None,
    }
}

fn check_quorums(events: &[Event], accepted: &[Acceptance], verdict: &mut Verdict) -> Result<(), ChaosError> {
    let networks: BTreeMap<_, _> = events
        .iter()
        .filter_map(|event| if let Event::Network { id, committee } = event { Some((*id, committee)) } else { None })
        .collect();
    let [(network, committee)] = Vec::from_iter(networks)[..] else { return Err(ChaosError::NotOneNetwork) };
    let quorum = committee.len() - committee.len().saturating_sub(1) / 3;

    let certified: BTreeSet<Hash> = events
        .par_iter()
        .filter_map(|event| {
            let Event::Certificate { header, bytes } = event else { return None };
            (good_signatures(network, committee, *header, bytes)? >= quorum).then_some(*header)
        })
        .collect();
    for Seen { height, header, signers, sender } in accepted.iter().flat_map(|acceptance| acceptance.headers) {
        verdict.count("replies accepted from mirrors", usize::from(*sender >= committee.len()));
        let distinct: BTreeSet<_> = signers.iter().filter(|&&signer| signer < committee.len()).collect();
        if distinct.len() < quorum || !certified.contains(header) {
            let how = format!("header {height} was accepted without {quorum} good signatures; it named {signers:?}");
            verdict.breach(Promise::Saved, how);
        }
    }
    Ok(())
}

/// Written from section 3 of `docs/protocol.md`, so that it does not rest on the client's own check.
fn good_signatures(network: Hash, committee: &[PublicKey], header: Hash, certificate: &[u8]) -> Option<usize> {
    // An epoch, a height, a time and the header's hash.
    let (id, rest) = certificate.split_at_checked(56).filter(|(id, _)| id.ends_with(&header.0))?;
    let (bits, rest) = rest.split_at_checked(committee.len().div_ceil(8))?;
    let (signatures, _) = rest.as_chunks();

    let domain = [b"troth/".as_slice(), &network.0, b"_HEADER"].concat();
    let vote = [&[domain.len() as u8], domain.as_slice(), id].concat();
    let signers = committee.iter().enumerate().filter(|(n, _)| bits[n / 8] >> (n % 8) & 1 == 1);
    Some(signers.zip(signatures).filter(|((_, key), signature)| key.signed(&vote, &Signature(**signature))).count())
}

fn check_heights(events: &[Event], accepted: &[Acceptance], verdict: &mut Verdict) {
    let mut headers = BTreeMap::<u64, BTreeSet<Hash>>::new();
    for seen in accepted.iter().flat_map(|acceptance| acceptance.headers) {
        headers.entry(seen.height).or_default().insert(seen.header);
    }
    verdict.count("heights accepted", headers.len());
    for event in events {
        if let Event::Chained { height, header } = event {
            headers.entry(*height).or_default().insert(*header);
        }
    }
    for (height, hashes) in headers.iter().filter(|(_, hashes)| hashes.len() > 1) {
        verdict.breach(Promise::OneHeader, format!("height {height} has the headers {hashes:?}"));
    }
}

/// A request is held to all that its client had been handed when it began. Requests that overlap do not bind each other.
fn check_floors(accepted: &[Acceptance], verdict: &mut Verdict) {
    let mut moments: Vec<_> =
        accepted.iter().flat_map(|one| [(one.span.from_us, false, one), (one.span.to_us, true, one)]).collect();
    moments.sort_by_key(|&(time, is_end, _)| (time, is_end));

    let mut floors = BTreeMap::<u64, u64>::new();
    for (time, is_end, Acceptance { client, headers, as_of, .. }) in moments {
        let (floor, heights) = (floors.entry(*client).or_default(), headers.iter().map(|seen| seen.height));
        if is_end {
            *floor = heights.fold(*floor, u64::max);
        } else if !heights.clone().is_sorted() || heights.clone().chain(*as_of).any(|height| height < *floor) {
            let heights = Vec::from_iter(heights);
            let how = format!("at {time} client {client} had seen height {floor}, and then accepted {heights:?}");
            verdict.breach(Promise::RightAnswers, how);
        }
    }
}
