//! Reads the source's collations, and has it run each on the [probes](freshet_value::locale::probe) by which a replica
//! judges its own libraries. A query may name any of them, so all are read: about 800, where PostgreSQL has ICU.

use std::collections::{BTreeMap, BTreeSet};

use freshet_types::settings::{CollationDefinition, CollationProbe, CollationProvider};
use freshet_value::locale::probe;
use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use tracing::debug;

use crate::connection::Connection;
use crate::{Interruption, Result};

/// In one query.
const PROBES_MAX: usize = 64;

#[derive(Deserialize)]
struct Listed {
    name: String,
    in_sql: String,
    oid: u32,
    provider: char,
    locale: String,
    ctype: Option<String>,
    rules: Option<String>,
    is_deterministic: bool,
    /// An earlier one that has the same upper and lower case, which is much of the work.
    #[serde(skip)]
    case_as: Option<usize>,
}

/// The library's version, and the probe.
type Probed = (Option<String>, CollationProbe);

/// `stand_ins` gives the stand-in, if any, for a collation's name.
pub(crate) async fn read(
    sql: &mut Connection,
    stand_ins: &BTreeMap<String, String>,
) -> Result<Vec<CollationDefinition>> {
    let mut listed = list(sql).await?;
    let mut definitions = define(sql, &mut listed).await?;
    for (name, stand_in) in stand_ins {
        let position = |name: &str| {
            let advice = format!("it has no collation \"{name}\"; correct --collation-stand-in");
            listed.iter().position(|it| it.name == name).ok_or(Interruption::Setup(advice))
        };
        position(stand_in)?;
        definitions[position(name)?].stand_in = Some(stand_in.clone());
    }
    Ok(definitions)
}

/// Reads only the collations with these oids, which is quick.
pub(crate) async fn read_some(sql: &mut Connection, oids: &BTreeSet<u32>) -> Result<Vec<CollationDefinition>> {
    let mut listed = list(sql).await?;
    listed.retain(|collation| oids.contains(&collation.oid));
    define(sql, &mut listed).await
}

async fn list(sql: &mut Connection) -> Result<Vec<Listed>> {
    sql.ask_names(include_str!("collations.sql")).await
}

async fn define(sql: &mut Connection, listed: &mut [Listed]) -> Result<Vec<CollationDefinition>> {
    let mut first_of_kind = BTreeMap::new();
    for (index, collation) in listed.iter_mut().enumerate() {
        let first = collation.icu_case_rules().map(|rules| *first_of_kind.entry(rules).or_insert(index));
        collation.case_as = first.filter(|&first| first != index);
    }
    let (encoding, server_version): (String, u32) =
        sql.ask("SELECT json_build_array(getdatabaseencoding(), current_setting('server_version_num')::int)").await?;
    let mut definitions: Vec<_> = listed.iter().map(|it| it.definition(&encoding)).collect();
    // In another encoding the probes cannot be written.
    if encoding == "UTF8" {
        for (listed, definitions) in listed.chunks(PROBES_MAX).zip(definitions.chunks_mut(PROBES_MAX)) {
            for (probed, definition) in probe_each(sql, listed, server_version).await?.into_iter().zip(definitions) {
                (definition.version, definition.probe) =
                    probed.map_or((None, None), |(version, it)| (version, Some(it)));
            }
        }
    }
    for (index, first) in listed.iter().enumerate().filter_map(|(index, it)| Some((index, it.case_as?))) {
        let case = definitions[first].probe.as_ref().map(|probe| probe.case.clone()).unwrap_or_default();
        definitions[index].probe.iter_mut().for_each(|probe| probe.case.clone_from(&case));
    }
    Ok(definitions)
}

/// A collation whose locale has gone from the source fails the query that it is in, so then each is tried alone.
async fn probe_each(sql: &mut Connection, listed: &[Listed], server_version: u32) -> Result<Vec<Option<Probed>>> {
    if let Some(all) = probe_all(sql, listed, server_version).await? {
        return Ok(all.into_iter().map(Some).collect());
    }
    let mut each = Vec::new();
    for one in listed.chunks(1) {
        each.push(probe_all(sql, one, server_version).await?.and_then(|mut all| all.pop()));
    }
    Ok(each)
}

/// `None` if the source refuses.
async fn probe_all(sql: &mut Connection, listed: &[Listed], server_version: u32) -> Result<Option<Vec<Probed>>> {
    let array = |texts: Vec<String>| texts.iter().map(|text| escape_literal(text)).collect::<Vec<_>>().join(",");
    let query = format!(
        "WITH words AS (SELECT unnest(ARRAY[{}]) AS word),
              blocks AS (SELECT * FROM unnest(ARRAY[{}]) WITH ORDINALITY AS blocks (block, number))
         SELECT json_build_array({})",
        array(probe::words().into_iter().map(str::to_owned).collect()),
        array(probe::CASE_BLOCKS.iter().map(|block| block.clone().collect()).collect()),
        listed.iter().map(|it| it.probe(server_version)).collect::<Vec<_>>().join(",")
    );
    match sql.ask(&query).await {
        Ok(probed) => Ok(Some(probed)),
        Err(cause) => {
            debug!(first = listed[0].name, count = listed.len(), "the source cannot probe some collations: {cause}");
            // Only a connection that is still in order gets to the end of its reply.
            crate::connection::in_time(sql.next_row()).await.map(|_| None)
        }
    }
}

impl Listed {
    fn definition(&self, encoding: &str) -> CollationDefinition {
        let ctype = self.ctype.as_ref().filter(|_| self.provider == 'c').unwrap_or(&self.locale);
        // In these encodings bytes are in the same order as in UTF-8.
        let needs_no_library = matches!(encoding, "LATIN1" | "SQL_ASCII") && is_c(&self.locale) && is_c(ctype);
        CollationDefinition {
            name: self.name.clone(),
            oid: self.oid,
            provider: match self.provider {
                'i' => CollationProvider::Icu,
                'b' if encoding == "UTF8" => CollationProvider::Builtin,
                _ if needs_no_library => CollationProvider::Builtin,
                _ => CollationProvider::Libc,
            },
            locale: self.locale.clone(),
            ctype: ctype.clone(),
            rules: self.rules.clone(),
            is_nondeterministic: !self.is_deterministic,
            ..CollationDefinition::default()
        }
    }

    /// An expression that gives a [`Probed`].
    fn probe(&self, server_version: u32) -> String {
        let Listed { in_sql: name, oid, .. } = self;
        let digest = |text: String| format!("('x' || left(md5({text}), 8))::bit(32)::int8");
        let separator = escape_literal(probe::SEPARATOR);
        let order = digest(format!("string_agg(word, {separator} ORDER BY word COLLATE {name}, word COLLATE \"C\")"));
        let case = digest(format!("upper(block COLLATE {name}) || lower(block COLLATE {name})"));
        let case = if self.case_as.is_some() {
            "json_build_array()".to_owned()
        } else {
            format!("(SELECT json_agg({case} ORDER BY number) FROM blocks)")
        };
        let version = match server_version {
            _ if self.name != CollationDefinition::DEFAULT => format!("pg_collation_actual_version({oid})"),
            150_000.. => "(SELECT pg_database_collation_actual_version(oid) FROM pg_database
                           WHERE datname = current_database())"
                .to_owned(),
            _ if self.has_version() => "(SELECT pg_collation_actual_version(oid) FROM pg_collation
                                         WHERE collprovider = 'c' AND collversion IS NOT NULL LIMIT 1)"
                .to_owned(),
            _ => "NULL".to_owned(),
        };
        let (first, last) = (*probe::LETTERS_AMONG.start() as u32, *probe::LETTERS_AMONG.end() as u32);
        let letters = match self.has_version() || is_c(&self.definition("UTF8").ctype) {
            true => "NULL".to_owned(),
            false => format!(
                "(SELECT count(*) FROM generate_series({first}, {last}) AS code
                  WHERE CASE WHEN code NOT BETWEEN 55296 AND 57343 THEN chr(code) COLLATE {name} ~ '[[:alpha:]]' END)"
            ),
        };
        format!(
            "json_build_array({version}, json_build_object(
                'order', (SELECT {order} FROM words),
                'case', {case},
                'letters', {letters}))"
        )
    }

    /// ICU has the same rules for case in all languages but a few. `None` for another provider.
    fn icu_case_rules(&self) -> Option<&'static str> {
        let special = ["az", "el", "hy", "lt", "tr"].into_iter().find(|language| self.locale.starts_with(language));
        (self.provider == 'i').then(|| special.unwrap_or_default())
    }

    /// Whether PostgreSQL gives it a version that changes with the library's knowledge of Unicode.
    fn has_version(&self) -> bool {
        self.provider == 'i' || (self.provider == 'c' && !is_c(&self.locale) && !self.locale.starts_with("C."))
    }
}

fn is_c(locale: &str) -> bool {
    matches!(locale, "C" | "POSIX")
}
