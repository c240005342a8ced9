//! The system relations that are mirrored, and the SQL that sorts their rows by the object that
//! each belongs to.

use std::collections::BTreeMap;

use freshet_translate::pgoutput::Oid;
use freshet_types::mirror::MirroredRelation;
use postgres_protocol::escape::escape_identifier;
use serde::{Deserialize, Serialize};

use super::withheld::Withheld;
use crate::connection::array;

/// A query for the [`Catalogs`].
pub(super) const LISTING: &str = include_str!("relations.sql");

const REGPROC: u32 = 24;
/// SQL for the digest of some rows' versions. Those of parts add up to that of the whole.
const DIGEST: &str = "sum(hashint8(version::text::int8)) + count(*)";
/// Each of these is read whenever the second is, and has no digest of its own.
const COMPANIONS: [(&str, &str); 2] = [("pg_authid", "pg_roles"), ("pg_stat_user_tables", "pg_class")];

/// A row belongs to the object in the first of these columns that it has, or else to the oid zero.
const OWNER_COLUMNS: [&str; 22] = [
    "attrelid",
    "adrelid",
    "conrelid",
    "indrelid",
    "inhrelid",
    "partrelid",
    "polrelid",
    "prrelid",
    "tgrelid",
    "stxrelid",
    "seqrelid",
    "ftrelid",
    "relid",
    "ev_class",
    "enumtypid",
    "rngtypid",
    "aggfnoid",
    "mapcfg",
    "objid",
    "objoid",
    "roleid",
    "oid",
];

/// The objects from one oid to another, both included.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct OidRange {
    pub low: Oid,
    pub high: Oid,
}

/// The objects that are read together.
#[derive(Clone, Copy)]
pub(super) enum Objects<'a> {
    Within(OidRange),
    /// None of them is built in.
    Listed(&'a [Oid]),
}

impl Objects<'_> {
    /// SQL to follow an oid.
    pub fn condition(self) -> String {
        match self {
            Objects::Within(OidRange { low, high }) => format!("BETWEEN '{low}' AND '{high}'"),
            Objects::Listed(oids) => format!("= ANY ({}::oid[])", array(oids)),
        }
    }

    /// Whether they are those that `initdb` has made.
    pub fn are_built_in(self) -> bool {
        matches!(self, Objects::Within(OidRange { low: 0, .. }))
    }
}

/// By name.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Catalogs(BTreeMap<String, SystemRelation>);

#[derive(PartialEq, Serialize, Deserialize)]
struct SystemRelation {
    /// We may read the `xmin` of its rows. Otherwise the rows themselves make its digest.
    has_versions: bool,
    mirrored: MirroredRelation,
}

impl SystemRelation {
    /// SQL for the oid of the object that a row belongs to.
    fn owner(&self) -> String {
        let is_shown = |name: &&str| self.mirrored.columns.iter().any(|it| it.name == *name && !it.is_withheld);
        format!("{}::oid", OWNER_COLUMNS.into_iter().find(is_shown).unwrap_or("0"))
    }

    /// SQL for whether a row belongs to no temporary relation or type. Those come and go with the source's
    /// sessions, and their definitions are not read, so replicas get none of their rows.
    fn is_lasting(&self, name: &str, objects: Objects) -> String {
        let (owner, condition) = (self.owner(), objects.condition());
        match name {
            "pg_type" => "NOT pg_is_other_temp_schema(typnamespace)".into(),
            _ if ["pg_class", "pg_rewrite"].contains(&name) || owner.ends_with("relid::oid") => {
                format!("{owner} NOT IN (SELECT oid FROM pg_class WHERE oid {condition} AND relpersistence = 't')")
            }
            _ => "true".into(),
        }
    }
}

impl Catalogs {
    /// Each one's name as replicas know it, and its columns.
    pub fn declarations(&self) -> impl Iterator<Item = (String, MirroredRelation)> {
        self.0.iter().map(|(name, it)| (format!("pg_catalog.{name}"), it.mirrored.clone()))
    }

    /// A query for the digest of all rows.
    pub fn digest_of_all(&self) -> String {
        let versions = self.versions(|version, _, _| version.into(), |_| "true".into());
        format!("SELECT to_json({DIGEST}) FROM ({versions}) AS versions (version)")
    }

    /// A query for the digest of each range, by its place from 1 on. `lows` are their first oids, in order.
    pub fn digests_of_ranges(&self, lows: &[Oid]) -> String {
        format!(
            "SELECT json_object_agg(place, digest) FROM (
                 SELECT width_bucket(owner::int8::float8, {}::float8[]) AS place, {DIGEST} AS digest
                 FROM ({}) AS versions (version, owner) GROUP BY 1
             ) AS ranges",
            array(lows),
            self.versions(|version, owner, _| format!("{version}, {owner}"), |_| "true".into())
        )
    }

    /// A query for the digest of each object in a range, in order, and the places among the catalogs
    /// of those that have any row there.
    pub fn digests_of_objects(&self, range: OidRange) -> String {
        let columns = |version: &str, owner: &str, place| format!("{version}, {owner}, {place}");
        format!(
            "WITH versions (version, owner, catalog) AS ({})
             SELECT json_build_array(ARRAY(
                 SELECT json_build_array(owner::int8, hashint8({DIGEST})) FROM versions GROUP BY owner ORDER BY owner
             ), ARRAY(SELECT DISTINCT catalog FROM versions))",
            self.versions(columns, |relation| self.is_among(relation, Objects::Within(range)))
        )
    }

    /// For each of the catalogs at these places: its name as replicas know it, and a query for these objects' rows,
    /// each followed by its owner.
    pub fn rows_of_objects(&self, places: &[u8], objects: Objects, withheld: &Withheld) -> Vec<(String, String)> {
        let listed = self.0.keys().zip(0..).filter(|(_, place)| places.contains(place));
        let listed: Vec<_> = listed.map(|(name, _)| name.as_str()).collect();
        // A table may have only the system's columns, which are in no digest.
        let is_implied = |name| {
            let mut pairs = COMPANIONS.into_iter().chain([("pg_attribute", "pg_class")]);
            pairs.any(|(companion, main)| companion == name && (listed.contains(&main) || !self.0.contains_key(main)))
        };
        let wanted = self.0.iter().filter(|(name, _)| listed.contains(&name.as_str()) || is_implied(name.as_str()));
        wanted
            .map(|(name, relation)| (format!("pg_catalog.{name}"), self.rows_of(name, relation, objects, withheld)))
            .collect()
    }

    fn rows_of(&self, name: &str, relation: &SystemRelation, objects: Objects, withheld: &Withheld) -> String {
        let columns = relation.mirrored.columns.iter().map(|column| match column.type_oid {
            _ if column.is_withheld => "NULL".to_owned(),
            _ if column.name == "attmissingval" => {
                format!("CASE WHEN NOT {} THEN attmissingval END", withheld.stored_default())
            }
            _ if column.name == "relchecks" => withheld.check_count(),
            REGPROC => format!("{}::oid", escape_identifier(&column.name)),
            _ => escape_identifier(&column.name),
        });
        // Of a table that is withheld altogether, replicas need know only whether it is empty.
        let limit = if relation.mirrored.columns.iter().all(|column| column.is_withheld) { "1" } else { "ALL" };
        let readable = if name == "pg_authid" { "pg_roles" } else { name };
        let (columns, condition) =
            (Vec::from_iter(columns.chain([relation.owner()])).join(", "), self.is_among(relation, objects));
        let is_lasting = relation.is_lasting(name, objects);
        let is_withheld = withheld.row_of(name);
        format!(
            "SELECT {columns} FROM {readable} WHERE {condition} AND {is_lasting} AND NOT {is_withheld} LIMIT {limit}"
        )
    }

    fn is_among(&self, relation: &SystemRelation, objects: Objects) -> String {
        let (owner, condition) = (relation.owner(), objects.condition());
        match owner.as_str() {
            // The index of pg_depend begins with the object's catalog, so each of those is searched in turn.
            "objid::oid" => format!(
                "{owner} {condition} AND classid = ANY (ARRAY(
                     SELECT oid FROM pg_class WHERE oid < 16384 AND relkind = 'r' UNION ALL SELECT 0
                 ))"
            ),
            _ => format!("{owner} {condition}"),
        }
    }

    /// A union over all catalogs. `columns` makes a select list from the SQL for a row's version and
    /// its owner, and from the catalog's place.
    fn versions(
        &self,
        columns: impl Fn(&str, &str, u8) -> String,
        condition: impl Fn(&SystemRelation) -> String,
    ) -> String {
        let query = |((name, relation), place): ((&String, &SystemRelation), u8)| {
            let shown = relation.mirrored.columns.iter().filter(|it| !it.is_withheld);
            let shown: Vec<_> = shown.map(|it| escape_identifier(&it.name)).collect();
            let version = match relation.has_versions && name != "pg_subscription" {
                true => "xmin".into(),
                false => format!("hashtext(ROW({})::text)::oid::text::xid", shown.join(", ")),
            };
            let rest = match name.as_str() {
                "pg_attribute" => "AND attnum > 0",
                // Replicas know only whether there is a large object. The first one stands for all.
                "pg_largeobject_metadata" => "ORDER BY pg_largeobject_metadata.oid LIMIT 1",
                _ => "",
            };
            let columns = columns(&version, &relation.owner(), place);
            format!("(SELECT {columns} FROM {name} WHERE {} {rest})", condition(relation))
        };
        let digested = self.0.iter().zip(0..).filter(|((name, _), _)| COMPANIONS.iter().all(|pair| pair.0 != *name));
        let queries = Vec::from_iter(digested.map(query));
        if queries.is_empty() {
            // Every catalog is closed to the public. One constant row keeps the digests from being NULL.
            return format!("SELECT {}", columns("'0'::xid", "0::oid", 0));
        }
        queries.join(" UNION ALL ")
    }
}
