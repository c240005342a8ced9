//! `inet` and `cidr` as text and binary. An address is written in full: `10.1.0.0/16`, and not `10.1/16`.

use freshet_types::{SqlResult, Type, Value};

use super::{invalid_binary, invalid_text, put};
use crate::network::Network;

/// The address families, as the protocol numbers them.
const IPV4: u8 = 2;
const IPV6: u8 = 3;

pub fn parse(text: &str, ty: Type) -> SqlResult<Value> {
    let read = || {
        let (address, bits) = text.split_once('/').map_or((text, None), |(address, bits)| (address, Some(bits)));
        Network::new(address.parse().ok()?, bits.map(str::parse).transpose().ok()?)
    };
    stored(read(), ty).ok_or_else(|| invalid_text(text, ty))
}

pub fn parse_binary(bytes: &[u8], ty: Type) -> SqlResult<Value> {
    let network = match bytes {
        [IPV4, bits, _, 4, octets @ ..] if octets.len() == 4 => Network::from_octets(octets, *bits),
        [IPV6, bits, _, 16, octets @ ..] if octets.len() == 16 => Network::from_octets(octets, *bits),
        _ => None,
    };
    stored(network, ty).ok_or_else(|| invalid_binary(ty))
}

/// A cidr names no host.
fn stored(network: Option<Network>, ty: Type) -> Option<Value> {
    network.filter(|network| ty == Type::Inet || network.masked() == *network).map(Network::to_value)
}

pub fn write(stored: &[u8], ty: Type, out: &mut Vec<u8>) {
    match decode(stored) {
        network if ty == Type::Inet && network.is_host() => out.extend(network.host().bytes()),
        network => put(out, format_args!("{network}")),
    }
}

pub fn write_binary(stored: &[u8], ty: Type, out: &mut Vec<u8>) {
    let network = decode(stored);
    let (family, octets) = (if network.address.is_ipv4() { IPV4 } else { IPV6 }, network.octets());
    out.extend([family, network.bits, u8::from(ty == Type::Cidr), octets.len() as u8]);
    out.extend(octets);
}

fn decode(stored: &[u8]) -> Network {
    Network::decode(stored).expect("a value has the type of its column")
}
