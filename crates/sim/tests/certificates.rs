//! Servers and clients must accept exactly the same certificates. Otherwise one faulty signer could have servers serve a
//! header that no client believes.

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY, scalar::clamp_integer,
};
use sha2::{Digest as _, Sha512};
use troth_model::{HeaderDomain, Height, Network, SecretKey};
use troth_sim::Simulation;
use troth_testkit::wasm_twin::Verifier;
use troth_verify::{CertifiedHeader, Validators};

const SIGNATURE: usize = 64;

/// A certificate that real servers made, with the key of its last signer.
struct Sample {
    network: Network,
    certified: CertifiedHeader,
    last_signer: SecretKey,
}

impl Sample {
    fn new() -> Self {
        Simulation::run(1, 12, async |simulation| {
            simulation.service(0).states.reached(Height(1)).await;
            let certified = simulation.receipt(0, simulation.note(1).id()).unwrap().header().clone();
            let last_signer = simulation.key(*certified.signers().last().unwrap()).clone();
            Self { network: simulation.network().clone(), certified, last_signer }
        })
    }

    /// Whether a server accepts it, and whether a client does.
    fn verdicts(&self, certificate: &[u8]) -> (bool, bool) {
        let server = Validators::first(&self.network.founding)
            .check_certificate(&self.certified.header().id(), certificate)
            .is_ok();
        (server, Verifier::new(&self.network).unwrap().certify(self.certified.header().clone(), certificate).is_ok())
    }

    fn signed_message(&self) -> Vec<u8> {
        HeaderDomain::new(&self.network.founding).message(&self.certified.header().id())
    }
}

/// Signs as usual, except that R is shifted by `torsion`. Only a check that multiplies by the cofactor accepts that.
fn odd_signature(key: &SecretKey, message: &[u8], torsion: EdwardsPoint) -> Vec<u8> {
    let secret = Scalar::from_bytes_mod_order(clamp_integer(Sha512::digest(key.seed())[..32].try_into().unwrap()));
    let nonce = Scalar::from(7_u64);
    let CompressedEdwardsY(r) = (EdwardsPoint::mul_base(&nonce) + torsion).compress();
    let challenge = Sha512::digest([r.as_slice(), &key.public().0, message].concat());
    [r, (nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret).to_bytes()].concat()
}

#[test]
fn both_accept_a_real_certificate_and_neither_accepts_a_changed_byte() {
    let sample = Sample::new();
    let certificate = sample.certified.certificate();
    assert_eq!(sample.verdicts(certificate), (true, true));
    for place in 0..certificate.len() {
        let mut changed = certificate.to_vec();
        changed[place] ^= 1;
        assert_eq!(sample.verdicts(&changed), (false, false), "byte {place}");
    }
}

#[test]
fn both_accept_a_signature_shifted_by_a_point_of_small_order() {
    let sample = Sample::new();
    let certificate = sample.certified.certificate();
    for (n, torsion) in EIGHT_TORSION.into_iter().enumerate() {
        let odd = odd_signature(&sample.last_signer, &sample.signed_message(), torsion);
        let certificate = [&certificate[..certificate.len() - SIGNATURE], &odd].concat();
        assert_eq!(sample.verdicts(&certificate), (true, true), "point {n}");
    }
}
