//! What counts as one address.

use std::net::IpAddr;

/// An IPv4 address, or the first 64 bits of an IPv6 address, since one subscriber has all the addresses that begin alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum AddressPrefix {
    V4(u32),
    V6(u64),
}

impl AddressPrefix {
    /// A home or an office may have a whole /48, and a rented machine a good part of a /24.
    pub fn site(self) -> Self {
        match self {
            Self::V4(address) => Self::V4(address & !0xff),
            Self::V6(prefix) => Self::V6(prefix & !0xffff),
        }
    }
}

impl From<IpAddr> for AddressPrefix {
    fn from(address: IpAddr) -> Self {
        match address.to_canonical() {
            IpAddr::V4(address) => Self::V4(address.to_bits()),
            IpAddr::V6(address) => Self::V6((address.to_bits() >> 64) as u64),
        }
    }
}

#[test]
fn one_subscribers_addresses_count_as_one() {
    let of = |text: &str| AddressPrefix::from(text.parse::<IpAddr>().unwrap());
    assert_eq!(of("::ffff:10.0.0.7"), of("10.0.0.7"));
    assert_eq!(of("2001:db8::1"), of("2001:db8::2"));
    assert_ne!(of("2001:db8::1"), of("2001:db8:0:1::1"));
}
