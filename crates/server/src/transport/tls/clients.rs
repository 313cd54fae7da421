//! Judges a renewed certificate as the server's clients would.

use rustls::{
    client::{WebPkiServerVerifier, danger::ServerCertVerifier},
    pki_types::{ServerName, UnixTime},
};
use std::{
    net::IpAddr,
    path::PathBuf,
    time::{SystemTime, UNIX_EPOCH},
};
use troth_client::{tls_provider, tls_roots};
use troth_model::Network;
use x509_cert::{
    der::Decode,
    ext::pkix::{SubjectAltName, name::GeneralName},
};

use super::files::Certificate;
use crate::folder::parse;

/// What a server knows of how its clients check it.
#[derive(Clone, Debug, Default)]
pub struct Clients {
    /// The network's own authorities, in PEM.
    pub roots: Vec<String>,
    /// A `network.json` whose authorities count too. It is read at each renewal, so that the operator can add one.
    pub network_file: PathBuf,
    /// Where clients call this server, if it knows that.
    pub url: Option<String>,
}

impl Clients {
    /// Fails if they accept the `present` certificate and would refuse the `new` one. If they seem to accept neither, they trust an
    /// authority that this server has not been told of, and it cannot judge.
    pub(super) fn check_renewal(&self, present: &Certificate, new: &Certificate) -> Result<(), rustls::Error> {
        let added = parse(&self.network_file, |text| serde_json::from_str::<Network>(text));
        let roots = [self.roots.clone(), added.map(|network| network.tls_roots).unwrap_or_default()].concat();
        let Ok(roots) = tls_roots(&roots).or_else(|_| tls_roots(&self.roots)) else { return Ok(()) };
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), tls_provider().into()).build();
        let verifier = verifier.expect("the public authorities are among the roots");
        let check = |certificate: &Certificate, name: &ServerName| {
            // One that has expired still shows what its successor must be like.
            let time = SystemTime::now().min(*certificate.validity.end());
            let time = UnixTime::since_unix_epoch(time.duration_since(UNIX_EPOCH).unwrap_or_default());
            let (first, rest) = certificate.chain_and_key.cert.split_first().expect("a chain is not empty");
            verifier.verify_server_cert(first, rest, name, &[], time).map(drop)
        };
        let is_served = |name: &ServerName| check(present, name).is_ok();
        let names = match self.host().filter(is_served) {
            Some(host) => vec![host],
            None => [present, new].into_iter().filter_map(names_in).flatten().filter(is_served).collect(),
        };
        names.iter().map(|name| check(new, name)).reduce(Result::or).unwrap_or(Ok(()))
    }

    fn host(&self) -> Option<ServerName<'static>> {
        let url = self.url.as_ref()?.parse::<axum::http::Uri>().ok()?;
        url.host()?.trim_matches(['[', ']']).to_owned().try_into().ok()
    }
}

/// A wildcard gives one of the names that it covers.
fn names_in(certificate: &Certificate) -> Option<Vec<ServerName<'static>>> {
    let first = x509_cert::Certificate::from_der(certificate.chain_and_key.cert.first()?).ok()?;
    let (_, SubjectAltName(names)) = first.tbs_certificate.get().ok()??;
    let usable = |name: &GeneralName| match name {
        GeneralName::DnsName(name) => name.as_str().replace('*', "any").try_into().ok(),
        GeneralName::IpAddress(bytes) => {
            let short = <[u8; 4]>::try_from(bytes.as_bytes()).map(IpAddr::from);
            short.or_else(|_| <[u8; 16]>::try_from(bytes.as_bytes()).map(IpAddr::from)).ok().map(ServerName::from)
        }
        _ => None,
    };
    Some(names.iter().filter_map(usable).collect())
}
