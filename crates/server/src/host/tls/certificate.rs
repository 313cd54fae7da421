//! The certificate that a server presents, which follows its files while the server runs.

use arc_swap::ArcSwap;
use rustls::{
    SignatureScheme,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use serde::{Deserialize, Serialize};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::{runtime::Handle, task::spawn_blocking, time::sleep};

use crate::{
    Error,
    host::folder::{bad_file, cannot},
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The `[tls]` table of `settings.toml`. Both files are PEM, and a relative path starts at the server's folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Files {
    /// The server's own certificate, followed by any intermediate ones.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Debug)]
pub struct Certificate(ArcSwap<CertifiedKey>);

impl Files {
    pub(super) fn relative_to(&self, dir: &Path) -> Self {
        Self { certificate: dir.join(&self.certificate), key: dir.join(&self.key) }
    }

    fn load(&self) -> Result<CertifiedKey, Error> {
        let read = |path| fs::read(path).map_err(cannot("read", path));
        let chain = CertificateDer::pem_slice_iter(&read(&self.certificate)?).collect::<Result<Vec<_>, _>>();
        let chain = chain.ok().filter(|chain| !chain.is_empty());
        let chain =
            chain.ok_or("it is not a whole chain of certificates in PEM").map_err(bad_file(&self.certificate))?;

        let key = PrivateKeyDer::from_pem_slice(&read(&self.key)?);
        let key = key.or(Err("it is not a whole, unencrypted private key in PEM")).map_err(bad_file(&self.key))?;
        let key = troth_client::tls_provider().key_provider.load_private_key(key).ok();
        let key = key.filter(|key| key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256]).is_some());
        let wrong_kind = "it is not an ECDSA P-256 key; RSA and other kinds are refused, because they make handshakes \
            costly or browsers do not accept them. Ask for a new certificate, as with `certbot --key-type ecdsa`";
        let pair = CertifiedKey::new(chain, key.ok_or(wrong_kind).map_err(bad_file(&self.key))?);

        let mismatch = |_| format!("its first certificate is not for the key in {}", self.key.display());
        pair.keys_match().map_err(mismatch).map_err(bad_file(&self.certificate))?;
        Ok(pair)
    }
}

impl Certificate {
    pub(super) fn watch(files: Files, runtime: &Handle) -> Result<Arc<Self>, Error> {
        let certificate = Arc::new(Self(ArcSwap::from_pointee(files.load()?)));
        let watched = certificate.clone();
        runtime.spawn(async move {
            loop {
                sleep(POLL_INTERVAL).await;
                let files = files.clone();
                if let Ok(Ok(pair)) = spawn_blocking(move || files.load()).await {
                    watched.0.store(pair.into());
                }
            }
        });
        Ok(certificate)
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.load_full())
    }
}
