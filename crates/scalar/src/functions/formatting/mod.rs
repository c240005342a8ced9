//! `to_char`, and the functions that read what it writes. Those take only text that plainly fits its template, where
//! PostgreSQL would also guess.

mod numbers;
mod read_time;
mod template;
mod write_time;

use freshet_types::Type::{Date, Float4, Float8, Int4, Int8, Interval, Text, Time, Timestamp, TimestampTz};

use super::{Function, NUMERIC, immutable};

pub(super) static FUNCTIONS: &[Function] = &[
    immutable("to_char", &[TimestampTz, Text], Text, write_time::of_timestamp),
    immutable("to_char", &[Timestamp, Text], Text, write_time::of_timestamp),
    immutable("to_char", &[Interval, Text], Text, write_time::of_interval),
    immutable("to_char", &[Time, Text], Text, write_time::of_interval),
    immutable("to_char", &[Int4, Text], Text, numbers::write),
    immutable("to_char", &[Int8, Text], Text, numbers::write),
    immutable("to_char", &[NUMERIC, Text], Text, numbers::write),
    immutable("to_char", &[Float4, Text], Text, numbers::write),
    immutable("to_char", &[Float8, Text], Text, numbers::write),
    immutable("to_number", &[Text, Text], NUMERIC, numbers::read),
    immutable("to_date", &[Text, Text], Date, read_time::read),
    immutable("to_timestamp", &[Text, Text], TimestampTz, read_time::read),
];
