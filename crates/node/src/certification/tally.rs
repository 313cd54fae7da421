//! Counts signatures of headers, and makes certificates of them.

use std::collections::BTreeMap;
use troth_model::{HeaderId, Height, Signature, wire::Reader};
use troth_verify::Validators;

/// How many signatures are held of each server, and how many certificates. The lowest go first, so a liar that signs
/// far-off heights pushes out only its own. A server that lags by more answers from no new state until it is nearer.
const HEIGHTS_MAX: usize = 256;

pub struct Tally {
    validators: Validators,
    /// By server. Only its first signature at a height counts.
    signatures: Vec<BTreeMap<Height, (HeaderId, Signature)>>,
    certificates: BTreeMap<Height, (HeaderId, Vec<u8>)>,
}

impl Tally {
    pub fn new(validators: Validators) -> Self {
        let signatures = vec![BTreeMap::new(); validators.committee().0.len()];
        Self { validators, signatures, certificates: BTreeMap::new() }
    }

    /// A signature that is forged, or that could change nothing, is ignored.
    pub fn add_signature(&mut self, server: usize, header: HeaderId, signature: Signature) {
        let is_known = self.signatures[server].contains_key(&header.height)
            || self.certificate(header.height).is_some_and(|(certified, _)| certified == header);
        if !is_known && self.validators.has_signed(server, &header, &signature) {
            self.add_own_signature(server, header, signature);
        }
    }

    /// The same, without the check.
    pub fn add_own_signature(&mut self, server: usize, header: HeaderId, signature: Signature) {
        keep_highest(&mut self.signatures[server], header.height, (header, signature));
        let signed =
            self.signatures.iter().enumerate().filter_map(|(server, all)| Some((server, all.get(&header.height)?)));
        let alike =
            signed.filter(|(_, (other, _))| *other == header).map(|(server, (_, signature))| (server, *signature));
        let alike = BTreeMap::from_iter(alike);
        if alike.len() >= self.validators.committee().quorum() {
            let certificate = header.certificate(self.signatures.len(), &alike);
            keep_highest(&mut self.certificates, header.height, (header, certificate));
        }
    }

    /// One that is forged, or whose height has a certificate already, is ignored.
    pub fn add_certificate(&mut self, certificate: Vec<u8>) {
        let Ok(header) = Reader(&certificate).get::<HeaderId>("certificate") else { return };
        let is_new = !self.certificates.contains_key(&header.height);
        if is_new && self.validators.check_certificate(&header, &certificate).is_ok() {
            keep_highest(&mut self.certificates, header.height, (header, certificate));
        }
    }

    pub fn certificate(&self, height: Height) -> Option<(HeaderId, &[u8])> {
        self.certificates.get(&height).map(|(header, bytes)| (*header, &bytes[..]))
    }

    pub fn newest(&self) -> Option<(HeaderId, &[u8])> {
        self.certificate(*self.certificates.last_key_value()?.0)
    }

    /// What each server has signed at `height`.
    pub fn signed_at(&self, height: Height) -> impl Iterator<Item = (usize, HeaderId)> {
        self.signatures.iter().enumerate().filter_map(move |(server, all)| Some((server, all.get(&height)?.0)))
    }
}

fn keep_highest<T>(by_height: &mut BTreeMap<Height, T>, height: Height, value: T) {
    by_height.entry(height).or_insert(value);
    if by_height.len() > HEIGHTS_MAX {
        by_height.pop_first();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::founding;
    use troth_model::{Hash, HeaderDomain, SecretKey, Timestamp};

    fn header(height: u64, hash: u8) -> HeaderId {
        HeaderId { epoch: 0, height: Height(height), time: Timestamp(height), hash: Hash([hash; 32]) }
    }

    fn signature(server: usize, header: HeaderId) -> Signature {
        let mut keys = (1..=4).map(|seed| SecretKey::from_seed([seed; 32]));
        let key = keys.find(|key| key.public() == founding().committee.0[server]).unwrap();
        key.sign(&HeaderDomain::new(&founding()).message(&header))
    }

    fn tally_of(signed: impl IntoIterator<Item = (usize, HeaderId)>) -> Tally {
        let mut tally = Tally::new(Validators::first(&founding()));
        signed.into_iter().for_each(|(server, header)| tally.add_signature(server, header, signature(server, header)));
        tally
    }

    #[test]
    fn it_takes_a_quorum_of_true_signatures_of_one_header() {
        let header = header(5, 1);
        let other_time = HeaderId { time: Timestamp(6), ..header };
        let mut tally = tally_of([(0, header), (0, header), (1, header), (2, other_time), (2, header)]);
        tally.add_signature(3, header, signature(0, header));
        assert!(tally.newest().is_none());
        tally.add_signature(3, header, signature(3, header));
        let (_, certificate) = tally.newest().unwrap();
        assert_eq!(tally.validators.check_certificate(&header, certificate), Ok(vec![0, 1, 3]));
    }

    #[test]
    fn a_certificate_is_taken_only_if_it_is_whole() {
        let certificate = tally_of((0..3).map(|server| (server, header(5, 1)))).newest().unwrap().1.to_vec();
        let mut tally = tally_of([]);
        for place in 0..certificate.len() {
            let mut changed = certificate.clone();
            changed[place] ^= 1;
            tally.add_certificate(changed);
            tally.add_certificate(certificate[..place].into());
        }
        assert!(tally.newest().is_none());
        tally.add_certificate(certificate);
        assert_eq!(tally.newest().unwrap().0, header(5, 1));
    }

    #[test]
    fn a_liar_that_signs_many_heights_fills_only_its_own_room() {
        let flood = (1000..1400).map(|height| (3, header(height, 9)));
        let tally =
            tally_of([(0, header(5, 1)), (1, header(5, 1))].into_iter().chain(flood).chain([(2, header(5, 1))]));
        assert_eq!((tally.newest().unwrap().0, tally.signatures[3].len()), (header(5, 1), HEIGHTS_MAX));
    }
}
