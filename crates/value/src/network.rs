//! `inet` and `cidr`: an address, and how many of its bits name the network.
//!
//! The stored form is the address's length, the network, the number of bits, and the whole address. Those bytes sort
//! as PostgreSQL sorts the values.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr};

use freshet_types::Value;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Network {
    pub address: IpAddr,
    pub bits: u8,
}

impl Network {
    /// `None` if the address has fewer bits. Without any, it is one host.
    pub fn new(address: IpAddr, bits: Option<u8>) -> Option<Network> {
        let all = if address.is_ipv4() { 32 } else { 128 };
        Some(Network { address, bits: bits.unwrap_or(all) }).filter(|network| network.bits <= all)
    }

    pub fn from_octets(octets: &[u8], bits: u8) -> Option<Network> {
        let address = <[u8; 4]>::try_from(octets).map(IpAddr::from).or(<[u8; 16]>::try_from(octets).map(IpAddr::from));
        Network::new(address.ok()?, Some(bits))
    }

    pub fn decode(stored: &[u8]) -> Option<Network> {
        let (&bits, octets) = stored.get(1 + usize::from(*stored.first()?)..)?.split_first()?;
        Network::from_octets(octets, bits)
    }

    pub fn to_value(self) -> Value {
        let octets = self.octets();
        Value::Bytes([&[octets.len() as u8][..], &self.masked().octets(), &[self.bits], &octets].concat())
    }

    pub fn octets(self) -> Vec<u8> {
        match self.address {
            IpAddr::V4(address) => address.octets().into(),
            IpAddr::V6(address) => address.octets().into(),
        }
    }

    pub fn is_host(self) -> bool {
        Network::new(self.address, None) == Some(self)
    }

    /// With the host's bits cleared.
    pub fn masked(self) -> Network {
        let mask = !u128::MAX.unbounded_shr(self.bits.into());
        let address = match self.address {
            IpAddr::V4(address) => IpAddr::V4((address.to_bits() & (mask >> 96) as u32).into()),
            IpAddr::V6(address) => IpAddr::V6((address.to_bits() & mask).into()),
        };
        Network { address, ..self }
    }

    /// Whether the other's network is this one, or lies within it.
    pub fn contains(self, other: Network) -> bool {
        self.bits <= other.bits && Network { bits: self.bits, ..other }.masked() == self.masked()
    }

    /// The address alone. PostgreSQL shows the last 32 bits with dots if the 96 before them are zero.
    pub fn host(self) -> String {
        match self.address {
            IpAddr::V6(address) if (1 << 16..1 << 32).contains(&address.to_bits()) => {
                format!("::{}", Ipv4Addr::from_bits(address.to_bits() as u32))
            }
            address => address.to_string(),
        }
    }
}

impl fmt::Display for Network {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.host(), self.bits)
    }
}
