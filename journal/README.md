# The journal

One entry for each design decision: the problem, the options with their measurements, and what went wrong. An entry tells
how things stood when it was written; [the tour](../docs/architecture.md) tells how they stand now. Numbers are only names,
and some are unused. Start with 001, 003 and 007.

Each bug has a short entry of its own. [The list of bugs](bugs/README.md) has them by kind, as fixed or open.

[The status](status.md) says what is built, measured and missing.

## Old words

Entries up to 98 keep the words of their time. The code and the documents now use these:

| Then | Now |
|---|---|
| the crates `connect` and `credentials`; `stream::peer` | `net` |
| `log::env`, `log::sim` | `env` |
| the crate `sql`: `format`, `report`, `server` | the crates `value`, `query`, `server` |
| seed (of a store), seeder; pulse; a replica's mark | base backup, donor; progress report; route id |
| the stream's ledger, marks, tally; a lane's intake; a decoder's intake, setback | spool table, restart positions, running sum; consumer; front end, stream end |
| bookmark; landmark; lease (behind PostgreSQL) | source position; last commit; position limit |
| shape; surveyor, sentry; deed, stretch; fates (of subtransactions) | table schema; catalog poller, schema check; table event, subtransaction range; statuses |
| stranger, guest; lobby | unauthenticated, authenticated connection; handshake queue |
| blow, deck, storm; the load generator's ledger | fault, fault schedule, fault phase; history |
| folder | directory, data directory |
| crew, the applier's writers | `WorkerPool` |
| a statement's turn; a change of upstream's turn | permit; switch |
| survey, sight (of rows) | lookup, row state |
| a replica's life; candidate; sounding | supervisor; upstream; sample |
| bulletin, roster, sighting | status report, known nodes, observation |
| in the store: fate, fates; standing, judge | transaction status, transaction table; version status, status lookup |
| litter; debt; sweep, sweeper; ripe | garbage estimate; vacuum work; vacuum; settled |
| the store's ledger, books, account; vantage; waterline | metadata writer, metadata, write summary; horizon pin; flush boundary |
| brisk; home, away; a session's turn | short-running; dedicated, pooled; poll |
| ballast; a query's shape; report | row reservation; simple query; analytical query |
| in reports: passage; edition; shelves; starts; reading; refold | cache scan; zone version; entries; admission; estimate; sliding aggregate |

<!-- `make journal` writes from here -->

## The job, and the idea

- [001](001-the-job.md) The job and the target
- [002](002-how-others-stream.md) How other databases stream open transactions, and what we took
- [007](007-eager-against-at-commit.md) Staging eagerly, against applying at commit
- [027](027-measuring-lag.md) How lag is measured and answers are checked
- [100](100-the-layout.md) The layout, and the field's own words
- [246](246-the-manual.md) A shorter manual

## Logs and the stream

- [003](003-positions.md) One number for every change, and one format for every log
- [004](004-spools.md) Spools, and what a rollback costs
- [005](005-two-lanes.md) Keeping commits out of the bulk's queue
- [006](006-chunks-and-eviction.md) Chunk size, chunk age, and what the reorder buffer evicts
- [010](010-torn-tails.md) Telling a torn tail from damage
- [011](011-segments.md) Growing, zero-filled or recycled segments
- [082](082-format-versions.md) Versions, and samples that hold them *(superseded)*
- [191](191-a-thin-link-again.md) A thin link again: pauses, interruptions and urgent chunks
- [240](240-values-that-can-grow.md) Stored values that can grow, and reading format 7
- [241](241-what-the-stream-says-of-a-commit.md) What the stream says of a commit, and where later needs fit
- [710](710-files-that-must-agree.md) Files that must agree
- [740](740-a-links-own-delay.md) A link's own delay
- [812](812-leaving-a-relay-that-starves-jobs.md) Leaving a relay that starves jobs
- [813](813-the-window-on-real-links.md) The window on real links

## The store

- [013](013-the-store.md) The choice of store
- [014](014-garbage.md) Garbage collection
- [015](015-store-tuning.md) The store's memory, and reading hot rows
- [049](049-night-after-night.md) Does the disk grow from night to night?
- [059](059-scattered-reads-and-writes.md) The store under a job in random order
- [068](068-files-against-the-memtable.md) Sorted files against the memtable
- [069](069-what-a-job-writes.md) What a job writes, and what that does to commits
- [092](092-what-commits-wait-for.md) What small transactions wait for during a job
- [130](130-versions-that-are-not-whole-rows.md) Versions that are not whole rows
- [131](131-a-copy-that-commits-late.md) A copy that commits late
- [170](170-segments-as-one-more-layer.md) Segments as one more layer of the store
- [171](171-what-the-long-runs-found.md) What the long runs found
- [173](173-the-segment-format.md) Parquet as a container, with an index of our own
- [180](180-sealing-a-job.md) When a stager seals
- [181](181-trimming.md) Not folding what a job has just written
- [182](182-judging-segments.md) Judging sealing and folding
- [183](183-waiting-for-staging.md) An optional wait at a large COMMIT
- [258](258-a-tree-of-segments.md) A tree of segments
- [259](259-folding-in-parallel.md) Folding in parallel
- [266](266-a-cache-of-pages-and-rows.md) A cache of pages and rows, and what Parquet still costs
- [312](312-row-pages.md) Row pages beside a segment's columns
- [323](323-ranges-in-the-store.md) A copy's ranges in the store
- [324](324-marking-replaced-rows.md) Marking replaced rows by position
- [325](325-disk-beside-a-standby.md) A replica's disk beside a standby's
- [326](326-segments-for-counted-tables.md) Segments for tables with no key
- [571](571-reads-among-a-jobs-segments.md) Reads among a job's segments
- [572](572-a-backlog-is-sealed.md) Sealing a backlog of small commits
- [830](830-reads-amid-a-fold.md) Reads amid a fold
- [831](831-the-appliers-right-of-way.md) The applier's right of way
- [832](832-more-workers-for-a-backlog.md) More workers for a backlog

## Indexes

- [262](262-indexes-and-bounds.md) Replicas learn the source's indexes and partition bounds
- [272](272-runs-beside-segments.md) Index runs beside segments
- [273](273-indexing-recent-rows.md) Indexing the rows that are in RocksDB
- [274](274-what-probes-spent.md) What probes spent their time on
- [278](278-what-an-index-means.md) What an index means on a replica
- [279](279-choosing-an-index.md) Choosing an index at each execution
- [343](343-pages-that-point-at-their-children.md) Pages that point at their children
- [344](344-reading-the-index-alone.md) Reading the index alone
- [345](345-what-a-short-query-costs.md) What a short query costs
- [590](590-tokens-for-search.md) Tokens for search, ranges and BRIN
- [592](592-fewer-rows-fetched.md) Fewer rows fetched: intersections, and `INCLUDE`

## The primary

- [017](017-row-locks.md) Row locks for transactions of any size
- [018](018-group-commit.md) Group commit: the sync was not the slow part
- [019](019-large-transactions.md) A large transaction's way to the store
- [021](021-holding-replies.md) Holding replies, and when to send them
- [057](057-locking-without-a-second-read.md) Locking without a second read
- [058](058-borrowed-threads.md) One statement on several cores
- [091](091-working-ahead.md) Helpers that nobody waits for
- [184](184-admission-control.md) Large transactions get what small ones leave
- [185](185-two-pools-of-sessions.md) Two pools of threads for sessions
- [480](480-a-backup-replays-history.md) A backup replays the growth of tables

## Small transactions' speed

- [054](054-small-transactions.md) What a small transaction costs
- [072](072-shared-plans.md) One plan for all sessions, and for all literals
- [073](073-cold-cores.md) A small transaction is slow because its core is cold
- [075](075-sharing-a-backlog.md) Sharing a backlog
- [081](081-the-commits-round-trip.md) A commit's round trip
- [095](095-what-following-costs.md) What following costs, thread by thread
- [189](189-three-voters-latency.md) What three voters added to a commit
- [190](190-gaps-between-keys.md) Gaps between keys, and what else a small transaction costs
- [390](390-a-lone-voters-second-sync.md) A lone voter's second sync

## SQL

- [022](022-between-client-and-parser.md) Between the client and the libraries
- [023](023-an-evaluator-for-writes.md) Writes have an evaluator of their own
- [025](025-reports-as-postgresql.md) Making DataFusion answer as PostgreSQL does
- [047](047-schemas-and-system-tables.md) Schemas, and tables for psql
- [076](076-full-scans.md) Full scans, beside PostgreSQL
- [087](087-reading-the-sql-front.md) Reading the SQL front with fresh eyes
- [094](094-zones.md) Not reading a row twice *(superseded)*
- [098](098-computing-shared-rows-once.md) Computing shared rows once
- [110](110-types-from-the-source.md) A column has the source's type, or none that we would compute with
- [111](111-numerics-of-any-size.md) Numerics of any size
- [115](115-collations.md) Ordering text as the source does
- [116](116-the-sources-time-zones.md) Time zones have the source's rules
- [120](120-repeated-values-and-heavy-neighbours.md) Values that repeat, and heavy reports beside light ones
- [153](153-drivers-look-up-types.md) Drivers look up the types that they do not know
- [154](154-right-or-refused-by-hand.md) Right or refused, tried by hand
- [160](160-overrides.md) The source's own casts, overloads and names
- [163](163-the-order-of-rows.md) Answers that depend on the order of rows
- [174](174-scans-by-column.md) Scans by column, with no cache of columns
- [175](175-sieves-and-join-keys.md) Filters and the keys of joins, inside the scan
- [177](177-kernels.md) Kernels that may give up, on numerics that stay bytes
- [178](178-ordering-joins.md) Ordering joins from samples
- [179](179-memory-for-reports.md) How much memory and disk reports get
- [196](196-everyday-reports.md) Everyday reports
- [197](197-regular-expressions.md) Regular expressions that give text
- [233](233-arms-in-turn.md) The arms of `UNION ALL` in turn
- [234](234-fences.md) Fences
- [235](235-versions-and-encodings.md) Versions and encodings
- [248](248-printing-stored-values.md) Printing stored values of every type
- [249](249-jsonb-timestamps-and-floats.md) Three slow conversions: `jsonb`, timestamps and floats
- [253](253-postgresqls-own-grammar.md) PostgreSQL's own grammar: tried, and not taken
- [254](254-one-plan-of-our-own.md) One plan of our own, and the order in which the old binders go
- [255](255-short-plans.md) Short plans, run by row
- [283](283-from-as-a-tree.md) FROM as a tree
- [284](284-pruning-partitions.md) Pruning partitions
- [285](285-the-cost-of-each-query.md) What each short query costs beside its rows
- [310](310-full-joins-and-a-second-reading.md) Full joins that differ from the servers, and a second reading of the last fixes
- [338](338-the-sources-functions.md) The source's functions
- [340](340-types-that-were-only-shown.md) Types that could only be shown
- [341](341-like-a-standby.md) Advisory locks, and the time of the last commit
- [348](348-going-wide.md) Going wide: every operation beside PostgreSQL and DuckDB
- [349](349-holding-an-answer-back.md) Holding an answer back until its first plan cannot fail
- [350](350-operators-that-spill.md) Operators that spill, and one hash table for all partitions
- [420](420-a-third-plan.md) A third plan, and three differences that stay
- [492](492-names-with-two-meanings.md) Names with two meanings, and loops that wait
- [511](511-four-crates-of-sql.md) Four crates of SQL, and one walk
- [580](580-a-long-read-gives-up-its-place.md) A long read gives up its place
- [581](581-plans-that-outlast-ddl.md) Plans that outlast DDL on other names
- [591](591-the-whole-text-parser.md) The whole text parser, and other languages
- [602](602-checking-queries-and-forwarding.md) Checking an application's queries, and a design for forwarding the rest
- [730](730-which-errors-a-handler-catches.md) A handler catches only an error that is marked as the source's
- [750](750-arrays-in-loops.md) Arrays in loops
- [850](850-more-of-a-page-by-row.md) More of a page by row
- [851](851-wide-rows-and-repeated-loops.md) Wide rows, and loops that repeat
- [852](852-what-short-reads-still-cost.md) What short reads still cost

## Memory

- [028](028-the-allocator.md) Setting up the allocator
- [055](055-thousands-of-jobs.md) The primary's memory under thousands of jobs
- [056](056-what-sessions-hold.md) What sessions hold
- [074](074-wide-rows.md) Waiting for wide rows, and not waiting behind reports
- [215](215-peaks.md) Peak memory at a size, and at four times that
- [309](309-what-fills-a-small-replica.md) What fills a replica with the least budgets

## Regions

- [036](036-choosing-an-upstream.md) When to leave an upstream, and when to return
- [037](037-the-tree.md) One copy into each region
- [038](038-staleness.md) A bound on staleness that no clock can break
- [039](039-filling-a-long-link.md) Filling a long link
- [040](040-what-three-regions-taught.md) What three regions taught
- [084](084-the-whole-night.md) The whole night
- [391](391-the-whole-night-again.md) The whole night again
- [395](395-many-replicas.md) Many replicas behind PostgreSQL
- [525](525-where-the-time-goes.md) Where the night's time goes

## Losing the primary

- [009](009-more-than-one-lost-disk.md) When more than one disk is lost *(superseded)*
- [065](065-two-copies.md) Two copies of each commit *(superseded)*
- [066](066-epochs.md) Epochs are ranges of positions *(superseded)*
- [067](067-promotion.md) One procedure for a start, a return and a promotion *(superseded)*
- [078](078-attacking-failover.md) Five holes in failover *(superseded)*
- [096](096-custody.md) A log is a second copy only with a replica *(superseded)*
- [101](101-raft-over-the-wal.md) Raft over the WAL
- [102](102-old-groups.md) Keeping an old group from coming back
- [140](140-derived-nodes-and-forks.md) Decoders and replicas that count for nothing, and how they tell a fork
- [145](145-finding-the-leader.md) Finding the leader
- [146](146-restoring.md) Restoring from a voter or a replica
- [168](168-what-three-voters-still-lacked.md) A killed replica's spools, a full leader, and a removal that waits
- [169](169-one-url-and-a-night-that-goes-on.md) One URL for four drivers, and a night that outlasts its leader
- [711](711-waiting-for-a-known-follower.md) Waiting for a known follower

## Behind PostgreSQL

- [030](030-positions-behind-postgresql.md) Positions behind PostgreSQL
- [031](031-lost-rollbacks.md) The source's word on rollbacks is only a hint
- [032](032-an-insert-before-a-delete.md) An insert that is logged before the delete that makes room for it
- [033](033-the-copy.md) The copy is a large transaction *(superseded)*
- [034](034-schema-changes.md) Noticing a change of schema *(superseded)*
- [035](035-the-senders-limit.md) Where PostgreSQL's sender becomes the limit
- [079](079-a-source-that-was-put-back.md) A source that was put back
- [080](080-a-sentry-for-the-catalog.md) A sentry for the catalog *(superseded)*
- [089](089-a-cheaper-sender.md) A cheaper sender
- [090](090-two-delays-explained.md) Two delays explained, and three gaps closed
- [125](125-a-state-for-each-table.md) A state for each table, and where DDL lies in the stream
- [126](126-columns-by-number.md) Columns by number: a guess, and its proof
- [127](127-copying-one-table.md) Copying one table, and never holding its lock *(superseded)*
- [128](128-partitions.md) Publishing partitions, and tomorrow's from its first row
- [132](132-generated-columns-and-bad-bytes.md) Generated columns, excluded columns and bad bytes
- [133](133-random-migrations.md) Random migrations, checked from recorded reads
- [135](135-a-second-decoder.md) A second decoder behind PostgreSQL
- [136](136-the-sources-failover.md) The source's failover, and a standby as the source
- [150](150-a-hostile-administrator.md) A hostile administrator
- [155](155-children-that-come-and-go.md) Children that come and go unseen
- [156](156-describing-each-type-once.md) Describing each type once
- [158](158-generated-columns-that-differ.md) Generated columns that differ, or cannot be published
- [159](159-four-more-wrong-labels.md) Four more wrong labels
- [161](161-three-last-corners.md) Three last corners behind PostgreSQL
- [192](192-a-mirror-of-the-catalog.md) A mirror of the source's catalog *(superseded)*
- [193](193-views.md) Views in commit order, without locks
- [200](200-the-physical-wal.md) A second front end, which reads the physical WAL
- [201](201-a-catalog-for-the-wal.md) Files, columns and keys, with no catalog of the time *(superseded)*
- [202](202-reading-a-job-again.md) After a restart, a job is read again beside new commits *(superseded)*
- [203](203-judging-the-wal.md) Judging the second front end
- [226](226-side-connections.md) Side connections stay alive, and are opened again
- [230](230-the-sources-defaults.md) Every default of the source is followed, harmless or refused
- [232](232-defaults-that-the-decoders-user-hides.md) Defaults that the decoder's own user hides
- [236](236-a-bound-on-silence.md) A bound on how long a replica answers with no word of its source
- [237](237-commits-with-an-origin.md) Proving a commit that has a replication origin
- [238](238-positions-that-name-their-history.md) Positions that name their history
- [239](239-keeping-lost-commits.md) Keeping what may be the last copy of lost commits
- [263](263-one-form-for-catalog-changes.md) One form for changes of the catalog
- [288](288-the-catalog-from-the-wal.md) The catalog's rows, from the WAL *(superseded)*
- [289](289-commits-that-wait-for-nothing.md) Commits that wait for nothing
- [293](293-judging-tables-in-rust.md) Tables are judged in Rust, over the catalog's rows
- [294](294-a-cheap-poller.md) A poller that costs the same in any catalog
- [295](295-the-mirror-in-shards.md) The mirror is read in shards
- [298](298-rows-by-their-file.md) Rows are known by their file
- [299](299-a-catalog-that-shares-its-tables.md) A change of the catalog costs what it touches
- [303](303-choosing-the-front-end.md) Choosing the front end
- [304](304-rows-known-by-their-places.md) Rows that are known by their places
- [305](305-delayed-reads.md) Delayed reads
- [306](306-a-standby-as-the-source.md) The WAL of a standby, and its own lag
- [315](315-a-model-of-copying-in-ranges.md) A model of copying in ranges
- [318](318-one-way-to-copy.md) One way to copy
- [329](329-an-emptied-decoder-goes-on.md) An emptied decoder goes on from a replica
- [330](330-jobs-that-resume.md) Open jobs resume from bookmarks
- [331](331-the-proof-as-a-state-machine.md) The proof of history as a state machine
- [339](339-materialized-views-and-sequences.md) Materialized views and sequences
- [370](370-a-fresh-copy-over-a-long-link.md) A fresh copy over a long link
- [371](371-what-ranges-left-open.md) What copies in ranges had left open
- [385](385-beside-the-translator.md) Work beside the translator's thread
- [450](450-the-ordinary-failover.md) The ordinary failover
- [451](451-who-confirms-a-wait.md) Who confirms a wait
- [460](460-rows-must-add-up.md) A table's rows must add up
- [470](470-tables-whose-rows-lie-elsewhere.md) Tables whose rows lie elsewhere
- [471](471-a-brake-on-a-sender-that-crashes.md) A brake on a sender that crashes
- [473](473-rights-of-any-size.md) Rights of any size
- [501](501-time-zones-by-a-digest.md) The source confirms its time zones by a digest
- [520](520-a-checkpoint-of-the-catalog.md) A checkpoint of the catalog
- [530](530-counting-after-cluster.md) Counting a table after `CLUSTER`
- [540](540-patches-of-the-mirror.md) The mirror gets patches, and resumes
- [541](541-what-a-fault-still-waited-for.md) What a fault still waited for
- [550](550-replicas-that-come-and-go.md) Replicas that come and go, and one that is full
- [551](551-the-slot-outruns-an-open-transaction.md) The slot outruns an open transaction *(superseded)*
- [552](552-a-copy-beside-open-writers.md) A copy beside open writers
- [553](553-pgoutput-tables-that-come-late.md) With `pgoutput`, tables that come late
- [560](560-packers-and-cheaper-rows.md) Packers, rows with no `Value`, and a commit that reuses its memory
- [561](561-workers-on-slices.md) Workers on slices of the WAL
- [570](570-a-wait-in-one-round-trip.md) A wait in one round trip
- [610](610-two-tests-that-raced-with-the-decoder.md) Two tests that raced with the decoder
- [616](616-a-second-look-at-the-new-row-path.md) A second look at workers, open writers, the outrun slot and counts
- [623](623-faults-at-peak.md) Faults at peak, with the catalog's checkpoint
- [700](700-when-pgoutput-cannot-be-trusted.md) When `pgoutput` cannot be trusted
- [720](720-one-check-for-every-position.md) One check for every position
- [721](721-what-counts-as-a-receipt.md) What counts as a standby's receipt
- [722](722-standbys-that-the-url-does-not-name.md) Standbys that the URL does not name
- [723](723-counts-in-the-background.md) Counts in the background
- [741](741-a-job-costs-only-its-own-tables.md) An open job costs no slot, and at most a copy of its own tables
- [800](800-a-change-costs-the-same-beside-any-number-of-jobs.md) A change costs the same beside any number of open jobs
- [801](801-bookmarks-carry-only-what-is-new.md) Bookmarks carry only what is new
- [802](802-a-second-cursor-that-does-not-gain.md) A second cursor that does not gain
- [810](810-signs-of-life.md) Signs of life
- [811](811-a-first-copy-of-50000-tables.md) A first copy of 50,000 tables
- [820](820-comparing-migrated-tables.md) Comparing migrated tables with the source
- [821](821-whole-transactions-for-a-starving-table.md) Whole transactions for a table that starves
- [822](822-what-pgoutput-leaves-no-way-around.md) What `pgoutput` leaves no way around
- [840](840-one-sync-for-a-commit.md) One sync for a commit
- [841](841-what-a-commit-costs-the-nodes.md) What a commit costs the nodes, and what limits a drain
- [860](860-the-night-behind-postgresql.md) The whole night behind PostgreSQL, on separate machines

## Security

- [043](043-credentials.md) One folder of credentials
- [044](044-floods.md) A flood displaces only itself
- [077](077-a-lobby.md) A lobby for those who have not logged in
- [221](221-connecting-as-libpq-does.md) One connection layer, with libpq's rules
- [225](225-what-is-kept-off-stays-off.md) What is kept off stays off, wherever the source copies it
- [229](229-a-login-is-a-role.md) A login is the source's role of its name
- [231](231-remembering-dropped-roles.md) Remembering a dropped role wherever anything survives
- [333](333-rights-in-commit-order.md) 333: Rights travel in the stream
- [334](334-row-security.md) 334: Row security
- [335](335-the-sources-passwords.md) 335: The source's passwords
- [472](472-a-table-in-doubt-stays-off.md) A table in doubt stays off
- [490](490-login-triggers.md) Login triggers
- [491](491-revoked-functions-and-closed-schemas.md) Revoked functions and closed schemas
- [731](731-confirming-the-mirror.md) A statement that reads tables and the catalog waits until the mirror is confirmed

## Operation

- [029](029-finding-a-nodes-process.md) Finding a node's process
- [045](045-naming-the-cause.md) Naming the cause of lag
- [046](046-one-node-shows-all.md) How one node shows the whole cluster
- [048](048-when-a-decoder-is-healthy.md) When a decoder is healthy
- [062](062-a-full-disk.md) A full disk
- [063](063-a-damaged-store.md) A damaged store
- [064](064-verify.md) Verifying at one commit
- [188](188-where-a-slow-commit-spent-its-time.md) Where a slow commit spent its time
- [242](242-the-order-of-an-upgrade.md) The order of an upgrade
- [252](252-a-package-and-a-backup.md) A package, a build that needs no configuration, and a backup
- [328](328-retention-by-the-free-disk.md) Retention by the free disk, and an old store that outlasts a session
- [600](600-a-record-of-statements.md) A record of statements
- [601](601-what-monitors-are-told.md) What monitors are told
- [620](620-a-second-look-at-the-new-surface.md) A second look at the record of statements, the new forms, waits and the mirror

## Testing

- [008](008-what-separate-machines-found.md) What separate machines found
- [012](012-the-simulated-world.md) One set of seams, two worlds
- [050](050-the-simulator.md) A simulator for the whole cluster
- [051](051-what-the-simulator-found.md) What the simulator found
- [052](052-planted-bugs.md) Planted bugs
- [053](053-postgres-as-oracle.md) PostgreSQL as the oracle for concurrent sessions
- [060](060-judging-from-outside.md) Judging real processes from outside
- [061](061-fuzzing.md) Fuzzing without a second build
- [083](083-checking-every-promise.md) Checking every promise from outside
- [085](085-the-last-check-apart.md) The last check, on separate machines
- [086](086-tests-that-failed-by-chance.md) Tests that failed by chance
- [088](088-reading-the-core.md) Reading the core, and following the README as a stranger
- [097](097-the-last-check.md) The last check
- [121](121-random-queries.md) Random queries on a source and its replica
- [141](141-an-operator-who-is-not-careful.md) An operator who is not careful, and what the simulator found in Raft
- [147](147-three-voters-under-real-faults.md) Three voters under real faults
- [166](166-checks-that-had-been-loosened.md) Five checks that had been loosened
- [167](167-the-bugs-that-were-missed.md) The planted bugs that were missed, and runs that hang
- [210](210-the-promises.md) The promises, as they stood at `f6fbb40`
- [211](211-promises-checked.md) The promises, checked at `0d78d5d`
- [212](212-promises-checked-again.md) The promises, checked again at `1230cd0a`
- [213](213-promises-checked-a-third-time.md) The promises, checked at `87b896bf`
- [214](214-suspicions.md) What had only been suspected
- [216](216-a-million-queries.md) A million random queries
- [217](217-the-long-runs.md) The long runs at the end
- [218](218-the-promises-at-the-end.md) The promises, checked at `9e84e1cc`
- [219](219-the-documents.md) The documents, held against the binary and against `f6fbb40`
- [247](247-siblings-of-the-fixes.md) Trying the siblings of the fixes after 0.1.0
- [265](265-outside-checks-after-0-1-0.md) Outside checks of the first fixes after 0.1.0
- [269](269-reading-the-first-speed-work.md) Reading the first work on speed after 0.1.0
- [270](270-the-applications-load.md) A load that looks like an application
- [271](271-outside-checks-after-the-last-fixes.md) Outside checks after the last fixes
- [313](313-outside-checks-of-indexes-and-the-followed-catalog.md) Outside checks of indexes, and of the catalog from the WAL
- [353](353-outside-checks-of-ranges-rights-and-functions.md) Outside checks of ranges, recovery, rights and functions
- [354](354-outside-checks-of-copies-under-faults.md) Outside checks of copies under faults
- [357](357-regression-scripts-with-their-tables.md) PostgreSQL's regression scripts, with their tables
- [410](410-running-the-manual.md) Running the manual as a new user
- [430](430-the-last-outside-check.md) The last outside check before 0.2.0
- [443](443-a-restart-after-every-frame.md) A restart after every frame
- [446](446-a-stricter-oracle.md) A stricter oracle
- [500](500-one-queue-for-all-tests.md) One queue for all tests
- [505](505-failures-by-chance.md) Why tests failed by chance
- [506](506-changed-tests-reviewed.md) The tests that changed since `794afb5a`, reviewed
- [510](510-lists-that-write-themselves.md) Lists that write themselves, and a README that leads with a gain
- [523](523-after-the-fourth-fixes.md) After the fourth fixes
- [613](613-changed-tests-reviewed-again.md) The tests, promises and formats that changed since `6b3d3177`, reviewed
- [622](622-the-first-speed-work-measured.md) The first speed work, measured
- [760](760-changed-tests-reviewed.md) Tests that the fixes changed, reviewed
- [761](761-failures-in-whole-runs.md) Failures in the whole runs of version 0.2.0, and their causes
- [762](762-open-bugs-with-no-test.md) Open bugs that still have no expected failure
- [861](861-changed-tests-reviewed.md) Tests and promises that the work on speed changed, reviewed

## Accounts

- [220](220-what-the-fixes-cost.md) What the fixes cost
- [244](244-earlier-benchmarks.md) Benchmarks of the builds before 0.1.0
- [245](245-changes-before-the-release.md) Changes before the release
- [317](317-the-first-stage.md) The account at the end of the first stage (`173a94d3`)
- [356](356-the-second-stage.md) The second stage
- [358](358-the-third-stage.md) The account at the end of the third stage
- [440](440-the-fourth-stage.md) The fourth stage, which was taken back
- [441](441-what-the-first-fixes-cost.md) What the first fixes cost
- [442](442-open-bugs-with-no-test.md) Open bugs that have no test yet
- [444](444-what-the-second-fixes-cost.md) What the second fixes cost
- [447](447-what-the-third-fixes-cost.md) What the third fixes cost
- [448](448-after-the-third-fixes.md) The state after the third fixes

<!-- to here. -->
