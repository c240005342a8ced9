//! Reads the source's [`Overrides`]. Every catalog row that they rest on must be in `fingerprint.sql`.

use freshet_types::overrides::Overrides;
use postgres_protocol::escape::escape_literal;

use crate::connection::Connection;
use crate::{Result, Source};

pub(crate) const VIEWS: &str = include_str!("views.sql");

pub(crate) async fn read(sql: &mut Connection, source: &Source) -> Result<Overrides> {
    let query = format!(
        "SELECT json_build_object('relations', ({}), 'types', ({}), 'overloads', ({}), 'casts', ({}), 'collations', ({}), \
         'shared_names', ({}), 'views', (SELECT coalesce(json_agg(json_build_array(schema, name, digest)), '[]') FROM ({}) AS views))",
        include_str!("namesakes.sql").replace("$PUBLICATION", &escape_literal(&source.own_publication())),
        include_str!("type-namesakes.sql"),
        include_str!("overloads.sql"),
        include_str!("casts.sql"),
        include_str!("own-collations.sql"),
        include_str!("shared-names.sql"),
        VIEWS,
    );
    sql.ask_names(&query).await
}
