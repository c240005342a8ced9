# Open bugs that have no test yet

Independent model-run tests of the fixes found these too late for a fix or an expected failure. Each was seen on real processes, and not without its trigger.
The causes are by reading. "The old binary" is `154e4b65`.

## column-added-to-a-single-user-table-never-arrives

- Kind: lost rows and a lost column, silently. Old too: b037dd97 mends only the WAL with the catalog taken from it.
- Seen: after initdb, in `postgres --single`: `create table t (id int primary key)`, and `u` alike. Insert 1 in each and start Freshet. Then `alter table t add n int default 4; insert into t values (2, 5); vacuum full u; insert into u values (2)`. With `--read pgoutput` neither new row arrives, WAIT FOR LSN succeeds, and the log ends with the first copy (1 of 1, and old). With the WAL and a polled catalog (`full_page_writes = off`), `t` answers without `n` even after a copy, and `u` still does not answer after 20 s (2 of 2, and in a longer story). Default settings: kept.
- Cause: the poller watches only oids from `FIRST_NORMAL_OID` (`poller/buckets.rs`, `row_watch.rs`, `fingerprint/mod.rs`). PostgreSQL publishes no table below 16384 (`is_publishable_class`, from memory), and Freshet does not set it aside.

## replica-never-starts-while-one-of-two-standbys-is-down

- Kind: an outage after an ordinary fault. **Regression** of 97b7f40e. Despite the case's name, the wait did end in every run.
- Seen: 3 of 3, on 18. The URL names two standbys and no primary (`?target_session_attrs=standby`, `--publication reports`). Stop the standby that is not followed, leave the primary idle, and restart the replica. It answers after 13, 15 and 30 s; old, 0.2 s.
- Cause: `hosts::are_all_standbys` takes a silent host for a primary. `catch_up_with` then waits for a proof which, by reading, only the primary's next WAL can give.

## renaming-two-labels-copies-every-table-of-the-enum

- Kind: needless copies from plain DDL, on default settings. **Regression** of b037dd97.
- Seen: 2 of 2; old copies nothing. Before Freshet starts: `create type role as enum ('member', 'admin')`, `alter table users add roles role[] default '{member}'`, and a table `audit` with a column of type `role`. Some 3 or 12 s after the start, in two commits: `alter type role rename value 'member' to 'MEMBER'`, and the same for `admin`. Both tables are copied, "because labels of an enum may have swapped their names during the last copy".
- Cause: `wal/cursor.rs` `follow` now ends the session for an outdated default, so polling sees both renames as one change.

## enum-from-single-user-mode-breaks-the-connection

- Kind: a panic in a query, and a malformed message to the client. Old too. Default settings.
- Seen: in the case and in two longer stories. In `postgres --single`: `create type mood as enum ('a', 'b')`. Make an ordinary table of it, and start Freshet. `alter type mood add value 'c'; insert into t values (2, 'c')`. `select * from t order by 1` then gives libpq's `got message type "D", length 0`, and `v::text` gives `XX000`. It lasted through every later step.
- Cause: `system_catalog/rows.rs` `mentions` (`own`) and the poller skip types below 16384, so the table never learns the label. Separately, a panic amid a row seems to send the half-written DataRow.

## revoked-set-config-still-changes-the-tenant

- **Kind:** b-leaks
- **Seen:** Set-up: `alter table t enable row level security; create policy own on t using (id = current_setting('app.tenant')::int); revoke execute on function set_config from public` . Queries: `set app.tenant=1;;prepare p(text) as select $1;;execute p(set_config('app.tenant','2',false));;select id from t`, `set app.tenant=1;;select - -1, set_config('app.tenant','2',false);;select id from t`, `set app.tenant=1;;select '\''', set_config('app.tenant','2',false);;select id from t`. Source 42501; the replica shows tenant 2's row in all three. Old too.
- **Cause:** access.rs check_built_ins searches the statement's reprinted text: `- -1` prints as a comment, and a quote after a backslash is not doubled. EXECUTE's arguments are not checked, nor are a function's defaults (`f(x text default md5('a'))` ran with md5 revoked). Check where the call is bound.

## open-snapshot-keeps-a-revoked-catalog

- **Kind:** b-leaks
- **Seen:** Set-up: `select 1` . Queries: `select count(*)>0 from pg_stat_activity`. First app runs `begin isolation level repeatable read; table t`, and the source `revoke select on pg_stat_activity from public`. Source 42501; the replica answers. The same for pg_proc. Old too.
- **Cause:** access.rs of_catalog takes grants from the snapshot's mirror, not Catalog::in_force.

## node-views-ignore-their-revoked-functions

- **Kind:** b-leaks
- **Seen:** Set-up: `select 1` . Queries: `select count(*)>0 from pg_stat_activity`, `select count(*)>0 from pg_settings`. After `revoke execute on function pg_stat_get_activity, pg_show_all_settings from public`: source 42501; the replica answers. Old too.
- **Cause:** lookup.rs find_exactly: a Found::System has no text for check_built_ins.

## pg-settings-hangs-while-the-decoder-is-away

- **Kind:** d-hangs-and-memory
- **Seen:** Set-up: `select 1` . Queries: `select setting from pg_settings where name='max_index_keys'`, `select count(*)>0 from pg_stat_activity`. First `alter table t add column c0 int` (three times), and SIGSTOP the decoder as soon as the replica shows the last column. Both wait until the 8 s statement_timeout (57014). NEW: old answers.
- **Cause:** lookup.rs find_exactly: the node's own pg_* views now need a current mirror for anybody but a superuser. The journal names a wait as a cost; it lasts through an outage, when monitors and drivers need these views.

## catalog-query-with-a-helper-starves-beside-ddl

- **Kind:** d-hangs-and-memory
- **Seen:** Set-up: `create function pretty(text) returns text language sql immutable as 'select upper($1)'` . Queries: `select pretty(relname) from pg_class where relname='t'`, `select pretty(relname) from pg_class where relname='t'`. While the source runs `drop table if exists x; create table x(id int primary key)` every 0.02 s, it waits until the 8 s timeout. NEW: old answers.
- **Cause:** access.rs check_execute notes Age::Tables for every function, even one that reads nothing, so no older mirror will do.

## json-view-without-the-excluded-column-is-refused

- **Kind:** c-wrong-answers
- **Seen:** Set-up: `create table people(id int primary key, pw text, name text); insert into people values(1,'x','n'); create view a as select json_agg(p) from (select id,name from people) p; create view b as select p.id, json_agg(t) from people p join t using(id) group by 1; create view c as select count(p.*) from t left join people p using(id)` --exclude-columns people.pw. Queries: `table a`, `table b`, `table c`. All 0A000, though none depends on pw. NEW: old is right. The journal's cost admits part of this.
- **Cause:** query/bind/excluded.rs check_row_may_be_partial asks whether any table so far has an excluded column, not whether this row does.

## unrelated-migration-aborts-a-report-on-a-view

- **Kind:** c-wrong-answers
- **Seen:** Set-up: `create type mood as enum('a'); alter table t add m mood default 'a'; create view v as select id from t where m='a'` . Queries: `table v`. First app runs `begin isolation level repeatable read; table t`, and the source `create type other as enum('y')`. 40001 "view has been altered"; the source answers. Also seen for ADD VALUE on another enum, ADD COLUMN on the view's table, and GRANT EXECUTE ON ALL FUNCTIONS to another role. NEW: old is right.
- **Cause:** access.rs check_definition compares digests, which in views.sql cover all of pg_enum and every column of each used table, and in routines.sql xmin.

## revoked-built-in-closes-what-never-calls-it

- **Kind:** c-wrong-answers
- **Seen:** Set-up: `revoke execute on function version(), pg_sleep, pg_get_expr(pg_node_tree,oid) from public; create schema api; grant usage on schema api to app; create function api.version() returns int return 1; create function f(x int) returns int language plpgsql as 'begin if x<0 then perform pg_sleep(1); end if; return x; end'` . Queries: `select api.version()`, `select f(1)`, `select count(*)>0 from information_schema.columns`, `with version(n) as (select 1) select * from version`. All 0A000; the source answers. NEW: old is right.
- **Cause:** access.rs check_built_ins matches `name(` in text, whatever its schema, and whether or not it is a call or is reached.

## offset-skips-a-pages-guard

- **Kind:** c-wrong-answers
- **Seen:** Set-up: `create function guard(int) returns int language plpgsql as $$begin if $1=2 then raise 'no'; end if; return $1; end$$` . Queries: `select * from (select id, guard(id) from t order by lower(x) limit 1 offset 2) p`. Source P0001; the replica gives (3,3). NEW: old raises.
- **Cause:** query/bind/effects.rs cut computes held outputs after OFFSET; PostgreSQL computes them for skipped rows too.

## sorted-return-query-loses-rows-before-a-caught-error

- **Kind:** c-wrong-answers
- **Seen:** Set-up: `create function guard(int) returns int language plpgsql as $$begin if $1=2 then raise 'no'; end if; return $1; end$$; create function r() returns setof int language plpgsql as 'begin return query select guard(id) from t order by id+0; exception when others then return next -1; end'` . Queries: `select r()`. Source 1, -1; the replica only -1, with no error. Old too; 2bfebed0's fails_at_once lets it through.
- **Cause:** plpgsql/run.rs fails_at_once tries LIMIT 1, but the replica computes outputs before the sort, so a later row's error passes for the first's.

## limited-cancel-query-is-refused

- **Kind:** c-wrong-answers
- **Seen:** Set-up: `select 1` . Queries: `select * from (select pg_cancel_backend(pid) from pg_stat_activity where application_name='x') s limit 200`, `select set_config('app.tenant',(select id::text from t where x='b'),false) from t limit 1`. Both 0A000. NEW: old is right. The first is a deliberate refusal, but applies though the limit drops nothing.
- **Cause:** query/bind/effects.rs check_acts_for_all goes by the plan's max_rows.

## shared-with-query-fails-for-an-unread-cast

- **Kind:** c-wrong-answers
- **Seen:** Set-up: `select 1` . Queries: `with p as (select id, x::int from t) select exists(select from p), (select id from p limit 1)`. Source (t,1); replica 22P02. NEW: old is right. It widens the open bug unread-column-now-fails-for-rows-never-reached to plain casts.
- **Cause:** ef6ec047 holds every fallible column of a materialized WITH (effects.rs may_guard, common_tables.rs), also for rows that PostgreSQL never fetches.

## source-restart-makes-commits-wait-for-old-wal

- **Seen:** after a clean restart of the source, a commit waited 32 s on a link of 10 MB/s, and 0.1 s with the old binary.
- **Cause:** `Sequencer::fall_back_to_slot` gives up the backlog's cursor. Both histories share all up to the last commit, so the live cursor could begin there, if a prepared
  transaction that was rolled back since counts as old.

## job-is-read-from-its-start-once-an-older-one-has-ended

- **Seen:** 405 MB of WAL were read again, and 4 MB with the old binary.
- **Cause:** `Resumed::needed_from` takes no transaction for ended. A start before the restart does prove that, unless the transaction is older than the slot.

## set-replica-identity-leaves-a-tsquery-key-aside

- **Seen:** with `pgoutput` and `--set-replica-identity`, such a table is set aside all the same.
- **Cause:** `identity_statement` and `HAS_KEY` do not know the new obstacle.

## verify-waits-ten-minutes-at-most

- **Seen:** `--wait 2h` ended after 600 s with "the peer has gone silent". The old binary does so too.
- **Cause:** `PATIENCE` in `CheckedNode::ask`, and again in `unless_hung_up` and `freshet_stream::verify::answer`.

## verify-fails-while-a-spare-decoder-is-down

- **Seen:** exit 1, though every replica agrees. The old binary does so too.
- **Cause:** `verify` takes a node's role from its answer, and not from `cluster.json`.

## twice-restored-voter-stops-for-its-decoder

This one has an expected failure in the simulator's `under_faults_every_promise_holds…`, and has not been tried on real processes.

- **Seen:** `freshet-sim --seed 147`. A lone voter is restored, gets a disk from before that, and is restored again. A decoder of the first restore then stops it, with "its disk is behind". The message's
  remedy, to empty that decoder and use `--trust-disk`, is one that the simulated operator lacks.
- **Cause:** it looks like the rest of [an older bug](bug-restored-copy-stops-the-group.md). The seed passed at `47b73377`. Whether later fixes only moved its schedule has not been shown.
