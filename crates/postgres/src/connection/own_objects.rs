//! Tells a database's own objects from those that came with it.
//!
//! A running server gives out oids from 16384 on. But `postgres --single` goes on from where `initdb` left off
//! (`GetNewObjectId`), so what a provisioning script has made before the first start lies below that.

use freshet_translate::pgoutput::Oid;

use super::Connection;
use crate::Result;

/// `initdb` ends with text search, the information schema and PL/pgSQL. Any of them may have been dropped, or made
/// again. A view's two types and its rule follow it, and a language follows its validator.
const FIRST_OWN_OID: &str = "
    SELECT coalesce(max(last) + 1, 16384) FROM (VALUES
        ((SELECT oid::int8 FROM pg_ts_config WHERE cfgname = 'english' AND cfgnamespace = 11)),
        ((SELECT pg_class.oid::int8 + 3 FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
          WHERE relname = 'user_mappings' AND nspname = 'information_schema')),
        (to_regproc('pg_catalog.plpgsql_validator')::oid::int8 + 1)
    ) AS of_initdb (last) WHERE last < 16384";

impl Connection {
    /// The lowest oid that `initdb` has not given out.
    pub async fn first_own_oid(&mut self) -> Result<Oid> {
        if let Some(known) = self.first_own_oid {
            return Ok(known);
        }
        let first = self.ask(FIRST_OWN_OID).await?;
        Ok(*self.first_own_oid.insert(first))
    }

    /// The query with [that oid](Connection::first_own_oid) in the place of `$FIRST_OWN`.
    pub async fn of_own_objects(&mut self, query: &str) -> Result<String> {
        Ok(query.replace("$FIRST_OWN", &self.first_own_oid().await?.to_string()))
    }
}
