//! Operators and functions of `inet` and `cidr`.

use std::net::SocketAddr;

use freshet_types::Type::{Bool, Cidr, Inet, Int4, Text};
use freshet_types::{SqlError, SqlResult, SqlState, Value};
use freshet_value::error::mistyped;
use freshet_value::network::Network;

use super::{Arguments, Function, immutable, stable, text};

pub(super) static FUNCTIONS: &[Function] = &[
    immutable("<<", &[Inet, Inet], Bool, |a| test(a, |left, right| right.contains(left) && right.bits < left.bits)),
    immutable(">>", &[Inet, Inet], Bool, |a| test(a, |left, right| left.contains(right) && left.bits < right.bits)),
    immutable("<<=", &[Inet, Inet], Bool, |a| test(a, |left, right| right.contains(left))),
    immutable(">>=", &[Inet, Inet], Bool, |a| test(a, Network::contains)),
    immutable("&&", &[Inet, Inet], Bool, |a| test(a, |left, right| left.contains(right) || right.contains(left))),
    immutable("host", &[Inet], Text, |a| text(network(a, 0)?.host())),
    immutable("masklen", &[Inet], Int4, |a| Ok(Value::Int(network(a, 0)?.bits.into()))),
    immutable("family", &[Inet], Int4, |a| Ok(Value::Int(if network(a, 0)?.address.is_ipv4() { 4 } else { 6 }))),
    immutable("set_masklen", &[Inet, Int4], Inet, |a| Ok(with_bits(a)?.to_value())),
    immutable("set_masklen", &[Cidr, Int4], Cidr, |a| Ok(with_bits(a)?.masked().to_value())),
    immutable("network", &[Inet], Cidr, |a| Ok(network(a, 0)?.masked().to_value())),
    stable("inet_client_addr", Inet, |a| {
        Ok(client(a).and_then(|it| Network::new(it.ip().to_canonical(), None)).map_or(Value::Null, |it| it.to_value()))
    }),
    stable("inet_client_port", Int4, |a| Ok(client(a).map_or(Value::Null, |it| Value::Int(it.port().into())))),
];

/// The address that the session's client has connected from.
fn client(a: Arguments<'_>) -> Option<SocketAddr> {
    a.context.session.activity.peer.parse().ok()
}

fn network(a: Arguments<'_>, index: usize) -> SqlResult<Network> {
    Network::decode(a.bytes(index)?).ok_or_else(mistyped)
}

fn with_bits(a: Arguments<'_>) -> SqlResult<Network> {
    let bits = Some(a.integer(1)?).filter(|bits| *bits != -1).map(|bits| u8::try_from(bits).unwrap_or(u8::MAX));
    Network::new(network(a, 0)?.address, bits)
        .ok_or_else(|| SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "invalid mask length").certain())
}

fn test(a: Arguments<'_>, holds: fn(Network, Network) -> bool) -> SqlResult<Value> {
    Ok(Value::Bool(holds(network(a, 0)?, network(a, 1)?)))
}
