//! How structured values are stored: catalog rows, reserved rows, control files and a decoder's catalog.
//!
//! ```text
//! 0x80 0x00 | version (1) | MessagePack
//! ```
//!
//! A struct is an array that knows its length, and an enum's variant goes by its name. So a struct
//! may gain a field **at its end, with `#[serde(default)]`**, and an enum a variant anywhere: older
//! bytes still decode. A build that meets a field or variant that it does not know refuses the
//! value, and never guesses. MessagePack has one nil, so store no `Option<Option<T>>`.
//!
//! Each kind of value has a [`Format`], with a version of its own. Only a change that the rule
//! above does not cover raises it.
//!
//! Format 7 had no such prefix, and [`v7`] is the one place that knows its layouts. Its values are
//! converted as they are read. They cannot be rewritten once and for all, because those in logs and
//! spools are covered by checksums, and positions are offsets into their bytes.

mod v7;

use std::io::{self, Write};
use std::ops::RangeInclusive;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use v7::catalog_patch_base;

/// The version of a data directory as a whole, which makes an older build refuse it.
/// CONTRIBUTING.md says when and how to raise it.
pub const DISK_VERSION: u16 = 11;
/// The versions of the directories that this build opens.
pub const DISK_VERSIONS_READ: RangeInclusive<u16> = v7::VERSION as u16..=DISK_VERSION;
/// The version of all that nodes say to each other. Nodes of different versions refuse each other.
/// A base backup carries files, so this rises with [`DISK_VERSION`].
pub const WIRE_VERSION: u16 = 11;

/// A zero as a varint of two bytes. Every value of format 7 begins with a varint in its shortest
/// form or with a byte below 2, so none begins like this.
const MARK: [u8; 2] = [0x80, 0x00];

/// Turns a value's bytes in an old layout into MessagePack for the present one.
type Migration = fn(&[u8]) -> Option<Vec<u8>>;

/// The encoding of one kind of stored value.
#[derive(Clone, Copy)]
pub struct Format {
    version: u8,
    from_v7: Option<Migration>,
}

impl Format {
    /// For a kind of value that format 7 did not have.
    pub const NEW: Format = Format { version: 8, from_v7: None };

    /// A [`Table`](crate::Table).
    pub const TABLE: Format = Format::since_v7(v7::convert::<v7::Table>);
    /// The main row of the [source's settings](crate::settings), and the checksum of its zones.
    pub const SETTINGS: Format = Format::since_v7(v7::convert::<(v7::DatabaseSettings, u32)>);
    /// A [`ZoneHistory`](crate::settings::ZoneHistory).
    pub const ZONE: Format = Format::since_v7(v7::convert::<v7::ZoneHistory>);
    /// The [`Overrides`](crate::overrides::Overrides).
    pub const OVERRIDES: Format = Format::since_v7(v7::convert::<v7::Overrides>);
    /// The index of the [`Mirror`](crate::mirror::Mirror).
    pub const MIRROR: Format = Format::since_v7(v7::convert::<v7::Mirror>);
    /// What a stream keeps off its replicas, as a row and as a control file.
    pub const PROTECTIONS: Format = Format::since_v7(v7::convert::<v7::Protections>);
    /// A decoder's catalog of its PostgreSQL source.
    pub const CATALOG: Format = Format::since_v7(v7::convert::<v7::Catalog>);
    /// The columns of one table in that catalog, before they are compressed.
    pub const CATALOG_COLUMNS: Format = Format::since_v7(v7::convert::<Vec<(usize, v7::Attribute)>>);
    /// A change of that catalog's bytes.
    pub const CATALOG_PATCH: Format = Format::since_v7(v7::convert::<v7::Patch>);
    /// The row by which a store names one of its segments.
    pub const SEGMENT_NAME: Format = Format::since_v7(v7::convert::<v7::SegmentName>);

    const fn since_v7(migration: Migration) -> Format {
        Format { from_v7: Some(migration), ..Format::NEW }
    }

    /// The format of the control file that has this name.
    pub fn of_control_file(name: &str) -> Format {
        Format { from_v7: v7::control_file(name), ..Format::NEW }
    }

    /// The bytes of `value`. Equal values have equal bytes within one build.
    pub fn encode(self, value: &impl Serialize) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.encode_into(value, &mut bytes).expect("a stored value is plain data");
        bytes
    }

    /// Writes what [`Format::encode`] returns, without holding it in memory.
    pub fn encode_into(self, value: &impl Serialize, out: &mut impl Write) -> io::Result<()> {
        out.write_all(&version_prefix(self.version))?;
        rmp_serde::encode::write(out, value).map_err(io::Error::other)
    }

    /// Reads a value of this or any earlier release. `None` if the bytes are bad, or a later release's.
    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Option<T> {
        match split_version(bytes) {
            (version, body) if version == self.version => rmp_serde::from_slice(body).ok(),
            (v7::VERSION, body) => rmp_serde::from_slice(&self.from_v7?(body)?).ok(),
            _ => None,
        }
    }
}

/// What goes before a value of this version. It is public for values that have an encoding of their own.
pub fn version_prefix(version: u8) -> [u8; 3] {
    [MARK[0], MARK[1], version]
}

/// A value's version, and what follows its prefix. A value with no prefix is of version 7.
pub fn split_version(bytes: &[u8]) -> (u8, &[u8]) {
    match bytes.strip_prefix(&MARK) {
        Some([version, body @ ..]) => (*version, body),
        _ => (v7::VERSION, bytes),
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Before {
        name: String,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct After {
        name: String,
        #[serde(default)]
        rights: Vec<u32>,
    }

    #[test]
    fn a_nested_struct_may_gain_a_field_and_the_older_build_then_refuses_it() {
        let old = Format::NEW.encode(&(vec![Before { name: "a".into() }], 5));
        let expected = (vec![After { name: "a".into(), rights: Vec::new() }], 5);
        assert_eq!(Format::NEW.decode(&old).as_ref(), Some(&expected));
        assert_eq!(Format::NEW.decode::<(Vec<Before>, i32)>(&Format::NEW.encode(&expected)), None);
    }

    #[test]
    fn a_later_version_is_refused() {
        let mut bytes = Format::NEW.encode(&5);
        assert_eq!(Format::NEW.decode(&bytes), Some(5));
        bytes[MARK.len()] += 1;
        assert_eq!(Format::NEW.decode::<i32>(&bytes), None);
    }

    #[test]
    fn no_varint_begins_like_a_prefix() {
        for number in (0..1 << 16).chain((16..64).map(|shift| 1_u64 << shift)) {
            let bytes = postcard::to_stdvec(&(number, 0_u8, 8_u8)).unwrap();
            assert_eq!(split_version(&bytes), (7, &bytes[..]));
        }
    }
}
