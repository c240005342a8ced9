//! Replicas hold an opaque value as the text that PostgreSQL prints for it. These are the types that we can print too.

use crate::Oid;

type Printer = fn(&[u8]) -> Option<String>;

pub(super) fn printer(type_oid: Oid) -> Option<Printer> {
    Some(match type_oid {
        19 => name,
        26 => oid,
        774 | 829 => mac_address,
        1560 | 1562 => bits,
        _ => return None,
    })
}

fn name(bytes: &[u8]) -> Option<String> {
    str::from_utf8(bytes.split(|&byte| byte == 0).next()?).ok().map(str::to_owned)
}

fn oid(bytes: &[u8]) -> Option<String> {
    Some(u32::from_le_bytes(bytes.try_into().ok()?).to_string())
}

fn mac_address(bytes: &[u8]) -> Option<String> {
    let octets = bytes.iter().map(|byte| format!("{byte:02x}"));
    matches!(bytes.len(), 6 | 8).then(|| octets.collect::<Vec<_>>().join(":"))
}

fn bits(bytes: &[u8]) -> Option<String> {
    let (&count, bytes) = bytes.split_first_chunk()?;
    let bit = |index: usize| Some(char::from(b'0' + (bytes.get(index / 8)? >> (7 - index % 8) & 1)));
    (0..u32::from_le_bytes(count) as usize).map(bit).collect()
}
