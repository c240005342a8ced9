//! An invoice's text, as a SQL expression: the server makes it, so a 20 GB job sends only a few MB of statements.

use crate::shuffle::mix;

#[derive(clap::ValueEnum, Clone, Copy, Debug, Default, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Text {
    /// Words, numbers and digests, like a real record
    #[default]
    Mixed,
    /// One phrase over and over: highly compressible
    Repetitive,
    /// Nothing but hexadecimal digests: as incompressible as plain SQL can make it
    Random,
}

enum Field {
    Digest,
    Number { below: u32 },
}

const DIGEST_BYTES: usize = 32;
const PHRASE: &str = "; freight as agreed";
const CLAUSES: [(&str, Field); 6] = [
    ("; waybill number ", Field::Digest),
    ("; gross weight in kg ", Field::Number { below: 99_989 }),
    ("; seal on the box ", Field::Digest),
    ("; harbour dues ", Field::Number { below: 9_967 }),
    ("; cleared by customs as ", Field::Digest),
    ("; pay within thirty days, quoting ", Field::Digest),
];

impl Text {
    /// Exactly `bytes` of text that differs with the column `key`, the night and the seed.
    pub fn expression(self, key: &str, bytes: usize, night: i64, seed: u64) -> String {
        let salt = |part: usize| mix(&[seed, night as u64, part as u64]) >> 24;
        let digest = |part| format!("md5(({key} + {})::text)", salt(part));
        let heading = format!(" from Tidewater Freight, run {night}");
        let mut parts = vec![format!("'Invoice ' || {key}::text || '{heading}'")];
        match self {
            Text::Random => parts = (0..bytes.div_ceil(DIGEST_BYTES)).map(digest).collect(),
            Text::Repetitive => parts.push(format!("repeat('{PHRASE}', {})", bytes.div_ceil(PHRASE.len()))),
            Text::Mixed => {
                let mut bytes_min = "Invoice 1".len() + heading.len();
                while bytes_min < bytes {
                    let part = parts.len() - 1;
                    let (label, field) = &CLAUSES[part % CLAUSES.len()];
                    let (value, value_bytes_min) = match field {
                        Field::Digest => (digest(part), DIGEST_BYTES),
                        Field::Number { below } => (format!("(({key} * 7907 + {}) % {below})::text", salt(part)), 1),
                    };
                    parts.push(format!("'{label}' || {value}"));
                    bytes_min += label.len() + value_bytes_min;
                }
            }
        }
        format!("substr({}, 1, {bytes})", parts.join(" || "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_row_has_four_digests_and_is_fresh_for_each_night_and_seed() {
        let text = |night, seed| Text::Mixed.expression("id", 298, night, seed);
        assert_eq!(text(1, 1).matches("md5").count(), 4);
        assert_ne!(text(1, 1), text(2, 1));
        assert_ne!(text(1, 1), text(1, 2));
    }
}
