//! `HOST:PORT`, where the host is an IP address or a name.

use commonware_p2p::Ingress;
use commonware_utils::Hostname;
use serde::{Deserialize, Serialize};
use std::{
    fmt,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    str::FromStr,
};

use crate::Error;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address(Ingress);

impl Address {
    /// Where a server that is reached at this address listens. Behind a router, it does not own the address.
    pub fn listen(&self) -> SocketAddr {
        let ip: IpAddr = match &self.0 {
            Ingress::Socket(address) if address.ip().is_loopback() => address.ip(),
            Ingress::Dns { host, .. } if host.as_str() == "localhost" => Ipv4Addr::LOCALHOST.into(),
            Ingress::Socket(SocketAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(ip, self.0.port())
    }

    pub(crate) fn ip(&self) -> Option<IpAddr> {
        if let Ingress::Socket(address) = &self.0 { Some(address.ip()) } else { None }
    }

    pub(crate) fn port(&self) -> u16 {
        self.0.port()
    }

    pub(crate) fn host_name(&self) -> Option<&str> {
        if let Ingress::Dns { host, .. } = &self.0 { Some(host.as_str()) } else { None }
    }

    /// For a peer that is never dialled.
    pub fn nowhere() -> commonware_p2p::Address {
        Self(Ingress::Socket((Ipv4Addr::LOCALHOST, 0).into())).for_engine()
    }

    /// Peers are known by their keys, so where their connections come from is left unsaid.
    pub fn for_engine(&self) -> commonware_p2p::Address {
        commonware_p2p::Address::Asymmetric { ingress: self.0.clone(), egress: (Ipv4Addr::UNSPECIFIED, 0).into() }
    }
}

/// How many of the servers share this machine.
pub fn servers_here(peers: &[Address]) -> usize {
    peers.iter().filter(|peer| peer.listen().ip().is_loopback()).count().max(1)
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let named = || {
            let (host, port) = text.rsplit_once(':')?;
            Some(Ingress::Dns { host: Hostname::new(host).ok()?, port: port.parse().ok()? })
        };
        let ingress = text.parse().ok().map(Ingress::Socket).or_else(named).filter(|ingress| ingress.port() != 0);
        ingress.map(Self).ok_or_else(|| Error::BadAddress(text.into()))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.0 {
            Ingress::Socket(address) => address.fmt(f),
            Ingress::Dns { host, port } => write!(f, "{host}:{port}"),
        }
    }
}

impl TryFrom<String> for Address {
    type Error = Error;

    fn try_from(text: String) -> Result<Self, Error> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_loopback_address_stays_off_the_network() {
        for (address, listen) in [
            ("127.0.0.1:7000", "127.0.0.1:7000"),
            ("localhost:7000", "127.0.0.1:7000"),
            ("10.0.0.7:7000", "0.0.0.0:7000"),
            ("[2001:db8::7]:7000", "[::]:7000"),
            ("host3:7000", "0.0.0.0:7000"),
        ] {
            let parsed: Address = address.parse().unwrap();
            assert_eq!((parsed.to_string(), parsed.listen().to_string()), (address.into(), listen.into()));
        }
    }

    #[test]
    fn an_address_needs_a_host_and_a_port() {
        for text in ["", "host3", ":7000", "host3:", "host3:0", "host3:70000", "http://host3:7000"] {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }
}
