# A sentry for the catalog

- **Topic:** Behind PostgreSQL
- **Superseded:** In part, by [125](125-a-state-for-each-table.md) and [294](294-a-cheap-poller.md).

**Problem.** [Looking at the catalog](034-schema-changes.md) twice a second left a gap. One transaction drops `prices`,
renames `tomorrow` in its place and writes a line in a diary. The replica showed the line beside yesterday's prices, which the
source never did, and told a client that waited for that commit's LSN that it had arrived. With `--publication`, a job that held
a table's lock kept the gap open for as long as it ran.

| Option | Why not |
|---|---|
| Look more often | The gap shrinks and stays. |
| The whole survey before each frame | It builds every table's shape as JSON. |
| Release frames with the prober's answers | Up to 50 ms more lag. |

None was built.

**Choice.** Before frames are released, one prepared query sums the versions of the catalog rows that a survey would read. Only if
the sum has changed is there a survey. The query also returns its snapshot, and is asked again until that sees every commit in
the frames, since PostgreSQL sends a commit before it shows. It has its own connection, so translating goes on meanwhile, and
the frames that have gathered share a look. Looks are at least 4 ms apart, and take at most a quarter of the time.

**Price.** One more connection, and a look in the way of every commit. At 1,000 commits a second, on a busy machine, it took 6% of
a core on the source with 2 tables, and 16% with 502.

Commits that wait for a synchronous standby now reach replicas only once they show on the source.

**What failed.** At first the sender's reader ended the session as soon as the translator had stopped, while frames were still
with the sentry. The translator's reason was lost, so the decoder reconnected for ever where it should have copied. Two tests
hung on that.
