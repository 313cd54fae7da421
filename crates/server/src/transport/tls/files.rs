//! Reads a certificate and its key from disk, and checks that they can be served together.

use rustls::{
    SignatureScheme,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::{CertifiedKey, SigningKey},
};
use serde::{Deserialize, Serialize};
use std::{
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};
use troth_client::tls_provider;
use x509_cert::der::Decode;

use crate::{
    Error,
    folder::{bad_file, parse},
};

/// The `[tls]` table of `settings.toml`. Both files are PEM, and a relative path starts at the server's folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Files {
    /// The server's own certificate in PEM, followed by any intermediate ones. A relative path starts at the server's folder.
    pub certificate: PathBuf,
    /// That certificate's private key in PEM.
    pub key: PathBuf,
}

#[derive(Debug)]
pub struct Certificate {
    pub chain_and_key: Arc<CertifiedKey>,
    pub validity: RangeInclusive<SystemTime>,
}

impl Certificate {
    /// Warns of a key that makes handshakes dearer than they need be.
    pub(super) fn warn_if_costly(&self) {
        if self.chain_and_key.key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256]).is_none() {
            tracing::warn!(
                "the TLS key is not ECDSA P-256, so each new connection takes several times the CPU. For a busy server, \
                 ask for another certificate, as with `certbot --key-type ecdsa --elliptic-curve secp256r1`"
            );
        }
    }
}

impl Files {
    pub(super) fn relative_to(&self, dir: &Path) -> Self {
        Self { certificate: dir.join(&self.certificate), key: dir.join(&self.key) }
    }

    pub(super) fn load(&self) -> Result<Certificate, Error> {
        let (chain, validity) = parse(&self.certificate, parse_chain)?;
        let chain_and_key = Arc::new(CertifiedKey::new(chain, parse(&self.key, parse_key)?));
        let mismatch = |_| format!("its first certificate is not for the key in {}", self.key.display());
        chain_and_key.keys_match().map_err(mismatch).map_err(bad_file(&self.certificate))?;
        Ok(Certificate { chain_and_key, validity })
    }
}

/// Also returns when the first certificate is valid.
fn parse_chain(pem: &str) -> Result<(Vec<CertificateDer<'static>>, RangeInclusive<SystemTime>), &'static str> {
    const PROBLEM: &str = "it is not a whole chain of certificates in PEM";
    let chain: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>().or(Err(PROBLEM))?;
    let first = x509_cert::Certificate::from_der(chain.first().ok_or(PROBLEM)?).or(Err(PROBLEM))?;
    let validity = first.tbs_certificate.validity;
    let [start, end] =
        [validity.not_before, validity.not_after].map(|time| SystemTime::UNIX_EPOCH + time.to_unix_duration());
    Ok((chain, start..=end))
}

fn parse_key(pem: &str) -> Result<Arc<dyn SigningKey>, &'static str> {
    let key = PrivateKeyDer::from_pem_slice(pem.as_bytes());
    let key = key.or(Err("it is not a whole, unencrypted private key in PEM"))?;
    let key = tls_provider().key_provider.load_private_key(key).ok();
    let schemes = [
        SignatureScheme::ECDSA_NISTP256_SHA256,
        SignatureScheme::ECDSA_NISTP384_SHA384,
        SignatureScheme::RSA_PSS_SHA256,
    ];
    key.filter(|key| key.choose_scheme(&schemes).is_some()).ok_or(
        "it is of no kind that every browser takes. Those are ECDSA P-256 and P-384, and RSA of 2,048 bits or more",
    )
}
