//! A private certificate authority, for a network whose servers have no certificates from a public one.

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    time::{Duration, SystemTime},
};
use troth_model::{Network, ServerAddress};

use crate::{
    Error,
    folder::{NETWORK, SETTINGS, cannot, create, parse, write_network},
};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const AUTHORITY_DAYS: u32 = 3650;
/// Apple's systems accept no server certificate that is valid for more than 825 days.
const SERVER_DAYS: u32 = 730;
const SERVER_SETTINGS: &str = "\n[tls]\ncertificate = \"tls/certificate.pem\"\nkey = \"tls/key.pem\"\n";

/// Switches the draft of a network in `dir` to TLS. It makes an authority in `dir/tls`, issues a certificate
/// to each server and mirror, and rewrites every `network.json` with `https://` URLs and that authority as a root.
pub fn enable_tls(dir: &Path) -> Result<Network, Error> {
    let mut network: Network = parse(&dir.join(NETWORK), |text| serde_json::from_str(text))?;
    let authority = new_authority(&network).map_err(cannot_issue)?;
    write_pair(dir, &authority.pem(), authority.key())?;
    network.tls_roots = vec![authority.pem()];
    for server in &mut network.servers {
        server.url = format!("https://{}", server.host_and_port());
    }
    for (number, server) in network.servers.iter().enumerate() {
        let kind = if number < network.founding.committee.0.len() { "server" } else { "mirror" };
        let folder = dir.join(format!("{kind}-{number}"));
        let (certificate, key) = issue(&authority, server).map_err(cannot_issue)?;
        write_pair(&folder, &certificate, &key)?;
        let settings = folder.join(SETTINGS);
        let file = File::options().create(true).append(true).open(&settings);
        file.and_then(|mut file| file.write_all(SERVER_SETTINGS.as_bytes())).map_err(cannot("write", &settings))?;
        replace_network(&folder, &network)?;
    }
    replace_network(dir, &network)?;
    Ok(network)
}

type Authority = CertifiedIssuer<'static, KeyPair>;

fn new_authority(network: &Network) -> Result<Authority, rcgen::Error> {
    let mut params = parameters(&format!("Troth network {:.16}", network.id.to_string()), &[], AUTHORITY_DAYS)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    CertifiedIssuer::self_signed(params, KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

/// The certificate also names loopback, so that it serves a health check on the machine and a client behind a tunnel.
fn issue(authority: &Authority, server: &ServerAddress) -> Result<(String, KeyPair), rcgen::Error> {
    let address = server.host_and_port();
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    let mut names = vec!["localhost", "127.0.0.1"];
    if !names.contains(&host) {
        names.insert(0, host);
    }
    let mut params = parameters("Troth server", &names, SERVER_DAYS)?;
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    params.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
    Ok((params.signed_by(&key, authority)?.pem(), key))
}

fn parameters(subject: &str, names: &[&str], days: u32) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(Vec::from_iter(names.iter().map(|&name| name.into())))?;
    params.distinguished_name.push(DnType::CommonName, subject);
    // It starts in the past for the sake of clients whose clocks are slow.
    params.not_before = (SystemTime::now() - 30 * DAY).into();
    params.not_after = (SystemTime::now() + days * DAY).into();
    Ok(params)
}

fn write_pair(folder: &Path, certificate: &str, key: &KeyPair) -> Result<(), Error> {
    let dir = folder.join("tls");
    fs::create_dir(&dir).map_err(cannot("create", &dir))?;
    create(&dir.join("certificate.pem"), certificate, 0o644)?;
    create(&dir.join("key.pem"), &key.serialize_pem(), 0o600)
}

fn replace_network(folder: &Path, network: &Network) -> Result<(), Error> {
    let path = folder.join(NETWORK);
    fs::remove_file(&path).map_err(cannot("replace", &path))?;
    write_network(folder, network)
}

fn cannot_issue(cause: rcgen::Error) -> Error {
    Error::Failed(format!("cannot issue a certificate: {cause}"))
}
