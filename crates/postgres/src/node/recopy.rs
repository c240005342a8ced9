//! The decoder's side of `freshet source recopy`. It answers once the stream says that the table needs a copy, so an
//! answer outlasts a restart.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_net::peer::{Broken, Link, Message};
use freshet_translate::Catalog;
use freshet_translate::pgoutput::Oid;
use freshet_types::{TableId, TableName};

use super::Node;

const PATIENCE: Duration = Duration::from_secs(20);

impl Node {
    pub(super) async fn answer_recopy(&self, name: &str, link: &mut Link) -> Result<(), Broken> {
        let mut released = self.released.subscribe();
        let old_ids = holders_of_rows(&released.borrow().catalog, name).map_err(Broken::Peer)?;
        self.status.recopies.lock().extend(old_ids.keys());

        let is_given_up = |catalog: &Catalog| {
            old_ids.iter().all(|(oid, id)| catalog.tables.get(oid).is_none_or(|table| table.id != *id))
        };
        let tables = match tokio::time::timeout(PATIENCE, released.wait_for(|it| is_given_up(&it.catalog))).await {
            Ok(Ok(it)) => old_ids.keys().filter_map(|oid| Some(it.catalog.tables.get(oid)?.table())).collect(),
            _ => return Err(Broken::Peer("it is not streaming just now; `freshet status` says why".into())),
        };
        link.sender.send(&Message::Tables(tables)).await
    }
}

/// The named table and those beneath it, but for partitioned ones, which have no rows.
fn holders_of_rows(catalog: &Catalog, name: &str) -> Result<BTreeMap<Oid, TableId>, String> {
    let spelled = TableName::parse(name).map(|name| name.to_string());
    let named = catalog.tables.values().find(|table| Some(table.schema.name()) == spelled);
    let named = named.ok_or_else(|| format!("it replicates no table {name}; name it as in SQL, with its schema"))?;
    let (mut unvisited, mut holders) = (vec![named], BTreeMap::new());
    while let Some(table) = unvisited.pop() {
        holders.extend(table.schema.file.map(|_| (table.schema.oid, table.id)));
        unvisited.extend(table.schema.children.iter().filter_map(|(oid, _)| catalog.tables.get(oid)));
    }
    Ok(holders)
}
