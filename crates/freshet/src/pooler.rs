//! Finds a pooler in transaction mode before a command sets anything for a session.
//!
//! Such a pooler gives the session to another client next, often the application, which would inherit our search path and
//! timeouts. No message tells of it, so two clients take turns at asking which process serves them. With sessions of their
//! own, each always hears of the same one, and never of the other's.

use std::time::Duration;

use anyhow::{Context, ensure};
use freshet_net::sql_client::Server;
use tokio::time::timeout;
use tokio_postgres::Client;

/// Which of the two clients asks at each turn. Pools give out the session that was freed last, or each in turn.
const TURNS: [usize; 9] = [0, 1, 1, 0, 0, 1, 0, 0, 1];
/// A pool that has one session free keeps the second client waiting.
const PATIENCE: Duration = Duration::from_secs(20);

/// Fails if `server` shares its sessions among clients. A login or a query that fails, as for want of a grant, is left
/// for the caller's own to explain.
pub async fn refuse_shared_sessions(server: &Server) -> anyhow::Result<()> {
    let (Ok((first, _)), Ok((second, _))) = tokio::join!(server.connect(), server.connect()) else { return Ok(()) };
    let (clients, mut processes) = ([first, second], [None; 2]);
    for turn in TURNS {
        let asked = timeout(PATIENCE, process_of(&clients[turn])).await;
        let late =
            || format!("{server} has not served two clients at once; if it is a pooler, give the server's own address");
        let Some(process) = asked.with_context(late)? else { return Ok(()) };
        ensure!(
            *processes[turn].get_or_insert(process) == process && processes[1 - turn] != Some(process),
            "{server} is a pooler that shares its sessions among clients, so Freshet's settings would reach the \
             application; give the server's own address"
        );
    }
    Ok(())
}

async fn process_of(client: &Client) -> Option<i32> {
    client.query_typed_one("SELECT pg_catalog.pg_backend_pid()", &[]).await.ok()?.try_get(0).ok()
}
