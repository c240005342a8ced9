//! Has the server print the [expressions](Expressions) that tables are judged by. It takes no lock
//! on any of their tables.

use freshet_translate::built_in_types;
use freshet_translate::judge::{Expressions, TextKey, TextKind};

use super::without_comments;
use crate::Result;
use crate::connection::{Connection, HANG_UP_IF_UNREAD, array};

/// So many are asked for at once, so that an answer usually fits in the socket's buffers.
const PART_TEXTS: usize = 250;

/// The texts of those among the wanted objects that the connection's snapshot shows.
pub(crate) async fn read(sql: &mut Connection, wanted: &[TextKey]) -> Result<Vec<(TextKey, Expressions)>> {
    let mut texts = Vec::new();
    for part in wanted.chunks(PART_TEXTS) {
        let oids = |kind| array(part.iter().filter(|key| key.kind == kind).map(|key| key.oid));
        let of_columns = without_comments(include_str!("generated-texts.sql"))
            .replace("$PRINTED", &printed("adbin"))
            .replace("$DEPENDS_ON_WRITER", &without_comments(include_str!("writers-settings.sql")))
            .replace("$DEFAULTS", &oids(TextKind::GeneratedColumn));
        let of_keys = without_comments(include_str!("key-texts.sql"))
            .replace("$PRINTED_EXPRESSIONS", &printed("expressions"))
            .replace("$PRINTED_PREDICATE", &printed("predicate"))
            .replace("$BUILT_IN", &array(built_in_types()))
            .replace("$INDEXES", &oids(TextKind::Index))
            .replace("$TABLES", &oids(TextKind::PartitionKey));
        let queries = sql.of_own_objects(&format!("{HANG_UP_IF_UNREAD}; {of_columns}; {of_keys}")).await?;
        sql.ask_rows_of_names(&queries, |text| texts.push(text)).await?;
    }
    Ok(texts)
}

/// A query for the tokens of the stored expression `tree`.
fn printed(tree: &str) -> String {
    without_comments(include_str!("printed.sql")).replace("$TREE", tree)
}
