//! What a client offers in a TLS handshake, and whose certificates it accepts.
//!
//! It trusts the public authorities that are built in, the network's `tls_roots`, and the system's store. That store is
//! a hundred files or more, so a process reads it only once it meets a certificate that the others do not vouch for.

use super::SetupError;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        Resumption, WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{
        CryptoProvider,
        aws_lc_rs::{self, cipher_suite, kx_group},
    },
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
};
use std::sync::{Arc, Mutex, MutexGuard};

/// It is `None` until the store has been read, and then holds `None` if that has no usable root.
static SYSTEM: Mutex<Option<Option<Arc<WebPkiServerVerifier>>>> = Mutex::new(None);

/// The public certificate authorities, and `extra_roots`.
pub fn tls_roots(extra_roots: &[String]) -> Result<RootCertStore, SetupError> {
    let mut roots = RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.to_vec() };
    for (index, pem) in extra_roots.iter().enumerate() {
        let root = CertificateDer::from_pem_slice(pem.as_bytes()).ok();
        root.and_then(|root| roots.add(root).ok()).ok_or(SetupError::TlsRoot(index))?;
    }
    Ok(roots)
}

/// The algorithms that servers offer, cheapest first. P-384 is left out of the key exchange, because a flood would choose it
/// to make each handshake cost the server more.
pub fn tls_provider() -> CryptoProvider {
    CryptoProvider {
        cipher_suites: vec![
            cipher_suite::TLS13_AES_128_GCM_SHA256,
            cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
            cipher_suite::TLS13_AES_256_GCM_SHA384,
        ],
        kx_groups: vec![kx_group::X25519, kx_group::SECP256R1],
        ..aws_lc_rs::default_provider()
    }
}

/// Clients offer more, for the sake of reverse proxies. Under TLS 1.2, a P-384 certificate also needs its curve listed here.
fn client_provider() -> CryptoProvider {
    let mut provider = tls_provider();
    let is_older = |suite: &&rustls::SupportedCipherSuite| suite.tls13().is_none();
    provider.cipher_suites.extend(aws_lc_rs::DEFAULT_CIPHER_SUITES.iter().filter(is_older));
    provider.kx_groups.push(kx_group::SECP384R1);
    provider
}

pub(super) fn client_config(extra_roots: &[String]) -> Result<Arc<ClientConfig>, SetupError> {
    let provider = Arc::new(client_provider());
    let known =
        verifier(tls_roots(extra_roots)?, provider.clone()).expect("the public authorities are among the roots");
    let mut tls = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("the provider supports TLS 1.2 and 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(KnownOrSystem(known)))
        .with_no_client_auth();
    // Resumption saves no round trip in TLS 1.3, and a ticket would let a server link a client's connections.
    tls.resumption = Resumption::disabled();
    Ok(tls.into())
}

/// Has this process read the system's roots afresh when it next needs them.
pub fn forget_system_roots() {
    *system() = None;
}

fn system() -> MutexGuard<'static, Option<Option<Arc<WebPkiServerVerifier>>>> {
    SYSTEM.lock().expect("nothing panics under this lock")
}

/// `SSL_CERT_FILE` and `SSL_CERT_DIR` take the place of the store. What cannot be read is passed over.
fn read_system_roots() -> Option<Arc<WebPkiServerVerifier>> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    verifier(roots, client_provider().into())
}

fn verifier(roots: RootCertStore, provider: Arc<CryptoProvider>) -> Option<Arc<WebPkiServerVerifier>> {
    WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build().ok()
}

/// Whether the error says that no root has issued the certificate. A root of the same name makes that a bad signature.
pub(super) fn is_of_unknown_issuer(error: &Error) -> bool {
    matches!(
        error,
        Error::InvalidCertificate(
            CertificateError::UnknownIssuer
                | CertificateError::BadSignature
                | CertificateError::UnsupportedSignatureAlgorithmForPublicKeyContext { .. }
        )
    )
}

/// The library's own verifier makes every check, with the known roots or else with the system's.
#[derive(Debug)]
struct KnownOrSystem(Arc<WebPkiServerVerifier>);

impl ServerCertVerifier for KnownOrSystem {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verify = |by: &WebPkiServerVerifier| by.verify_server_cert(certificate, intermediates, name, ocsp, now);
        match verify(&self.0) {
            Err(error) if is_of_unknown_issuer(&error) => {
                let system = system().get_or_insert_with(read_system_roots).clone();
                system.map_or(Err(error), |system| verify(&system))
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, certificate, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, certificate, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
