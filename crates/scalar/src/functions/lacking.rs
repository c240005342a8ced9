//! PostgreSQL's other overloads of the functions that replicas have. A call of one is refused, and not blamed as a mistake.
//!
//! The list is from calling each function of PostgreSQL 18's `pg_proc` on a replica.

use freshet_types::OidKind;
use freshet_types::Type::{Bytea, Float8, Int4, Int8, Oid, Text, Timestamp, TimestampTz};

use super::{Function, NUMERIC, lacking};

pub(super) static FUNCTIONS: &[Function] = &[
    lacking("bit_length", &[Bytea]),
    lacking("btrim", &[Bytea, Bytea]),
    lacking("gcd", &[NUMERIC, NUMERIC]),
    lacking("lcm", &[NUMERIC, NUMERIC]),
    lacking("length", &[Bytea, Text]),
    lacking("ltrim", &[Bytea, Bytea]),
    lacking("make_timestamptz", &[Int4, Int4, Int4, Int4, Int4, Float8, Text]),
    lacking("overlay", &[Bytea, Bytea, Int4]),
    lacking("overlay", &[Bytea, Bytea, Int4, Int4]),
    lacking("pg_get_viewdef", &[Oid(OidKind::Plain), Int4]),
    lacking("pg_lsn", &[NUMERIC]),
    lacking("pg_relation_size", &[Oid(OidKind::Class), Text]),
    lacking("pg_size_pretty", &[NUMERIC]),
    lacking("pg_terminate_backend", &[Int4, Int8]),
    lacking("random", &[NUMERIC, NUMERIC]),
    lacking("reverse", &[Bytea]),
    lacking("rtrim", &[Bytea, Bytea]),
    lacking("timezone", &[Timestamp]),
    lacking("timezone", &[TimestampTz]),
];
