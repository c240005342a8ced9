//! Reads the history of each of the source's time zones. Zones' rules change several times a year, and two machines
//! seldom have the same edition of them, so replicas use the source's and not their own.
//!
//! PostgreSQL does not list a zone's changes, but only tells the offset at a given time. So we ask about the changes that we
//! know of, and at regular times besides. A change that we do not know of, and that is undone within weeks, would be missed.

use std::collections::BTreeMap;

use freshet_types::settings::ZoneHistory;
use freshet_value::locale::known_changes;
use postgres_protocol::escape::escape_literal;

use crate::Result;
use crate::connection::{Connection, array};

/// In one round trip.
const ZONES_MAX: usize = 200;

/// The default is among them even if it is a rule, such as `UTC+3`, and not a name.
const NAMES: &str = "
    SELECT json_agg(name) FROM (
        SELECT name FROM pg_timezone_names WHERE name !~ '^(posix|right)/' UNION SELECT current_setting('TimeZone')
    ) AS names";

/// Changes the session's time zone. `default` is the database's, if that is known.
pub(crate) async fn read(sql: &mut Connection, default: Option<&str>) -> Result<BTreeMap<String, ZoneHistory>> {
    let set = |name: &str| format!("SET TIME ZONE {};", escape_literal(name));
    let prepare = include_str!("zone-history.sql").replace("$END", &ZoneHistory::END.to_string());
    sql.execute(&format!("{} SET plan_cache_mode = force_generic_plan; {prepare}", set(default.unwrap_or("UTC"))))
        .await?;
    let (names, mut zones): (Vec<String>, _) = (sql.ask(NAMES).await?, BTreeMap::new());
    for names in names.chunks(ZONES_MAX) {
        let ask = |name: &String| format!("{} EXECUTE zone_history({});", set(name), array(known_changes(name)));
        let histories: Vec<ZoneHistory> = sql.ask_each(&names.iter().map(ask).collect::<String>()).await?;
        zones.extend(names.iter().cloned().zip(histories));
    }
    Ok(zones)
}
