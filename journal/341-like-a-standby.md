# Advisory locks, and the time of the last commit

- **Topic:** SQL

One read in twenty of MediaWiki's log tries or releases an advisory lock. A standby grants those locally, so a replica does too. They are kept
with the session's activity, and so end with it. Those that wait, or last for a transaction, are still refused.

A statement that reads may be begun again, or compute a call for more rows than PostgreSQL would. A job queue's
`WHERE pg_try_advisory_lock(id) LIMIT 1` would then hold locks that its client knows nothing of. So only a `SELECT` that reads nothing may take one.

`pg_last_xact_replay_timestamp()` gives the source's time of the last commit applied. The decoder's heartbeat would have spared an idle
source from seeming late, but it would also have hidden a decoder that is behind.
