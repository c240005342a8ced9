"""Usage: pools.py STORY URL SOURCE_URL. Each story prints what its application would have seen."""

import asyncio
import contextlib
import sys

import asyncpg
import psycopg
from psycopg.rows import dict_row

story, url, source = sys.argv[1:]


def connect(**more):
    return psycopg.connect(url, autocommit=True, **more)


def discard_all():
    session = connect(user="web")
    session.execute("SET ROLE admin; SET app.tenant = 1")
    with contextlib.suppress(psycopg.DataError), session.pipeline():
        session.execute("-- ping")
        session.execute("DISCARD ALL")
        session.execute("SELECT %s::int", ["no number"])
    state = session.execute("SELECT current_user, current_setting('app.tenant')").fetchone()
    try:
        with session.pipeline():
            session.execute("SELECT 1")
            session.execute("DISCARD ALL")
    except psycopg.Error as error:
        print(state, error.sqlstate)


async def pool():
    connections = await asyncpg.create_pool(url, min_size=1, max_size=1)
    row = first = await connections.fetchrow("SELECT * FROM entries WHERE id = $1", 1)
    psycopg.connect(source, autocommit=True).execute(f"ALTER TABLE entries ADD COLUMN c{len(first)} int")
    while len(row) == len(first):
        row = await connections.fetchrow("SELECT * FROM entries WHERE id = $1", 1)
    print("one more column")


def prepared_fetch():
    session = psycopg.connect(url, row_factory=dict_row)

    def pages(columns):
        with session.transaction():
            session.execute(f"DECLARE page CURSOR FOR SELECT {columns} FROM entries")
            while rows := session.execute("FETCH 100 FROM page").fetchall():
                yield from rows

    print([sum(row["debit"] for row in pages(it)) for it in ("debit, credit", "credit, debit", "'a' AS a, id, debit")])


def settings():
    session = connect(options=r"-c app.account=CORP\\ann\ b\\ -c app.other=1")
    session.execute("SET app.tenant = 007")
    print(*session.execute("SELECT current_setting('app.account'), current_setting('app.tenant')").fetchone())


async def rest_after_preparing():
    session, idle = [
        await asyncpg.connect(url, server_settings={"idle_in_transaction_session_timeout": it}) for it in ("1s", "2s")
    ]
    statement = await session.prepare("SELECT debit FROM entries WHERE id = $1")
    await idle.execute("BEGIN")
    while not idle.is_closed():
        await asyncio.sleep(0.02)
    print(await statement.fetchval(1))


def named_cursors():
    session, listed = psycopg.connect(url), "SELECT name, is_holdable FROM pg_cursors WHERE name <> ''"
    with session.cursor("unused"), session.cursor("used") as used:
        used.execute("SELECT * FROM entries")
        while_open = session.execute(listed).fetchall()
    print(while_open, session.execute(listed).fetchall())


def prepare_before_set_role():
    for query in b"SELECT debit FROM entries WHERE id = $1", b"SELECT debit FROM entries WHERE id = $1 GROUP BY ROLLUP (1) ORDER BY 1":
        session = connect(user="web")
        session.pgconn.prepare(b"debit", query)
        for role in "NONE", "admin", "NONE":
            session.execute(f"SET ROLE {role}")
            result = session.pgconn.exec_prepared(b"debit", [b"1"])
            print((result.error_field(ord("C")) or result.get_value(0, 0)).decode(), end=" ")


async def codecs():
    session = await asyncpg.connect(url)
    await session.set_type_codec("jsonb", schema="pg_catalog", encoder=str, decoder=len)
    await session.set_type_codec("citext", encoder=str, decoder=len)
    print(await session.fetchval("SELECT '[1]'::jsonb"))


async def vectors():
    query = "SELECT indkey, indoption, indclass FROM pg_index WHERE indexrelid = 'entries_pkey'::regclass"
    print(*await (await asyncpg.connect(url)).fetchrow(query))


async def ranges():
    session = await asyncpg.connect(url)
    for it in asyncpg.Range(1, 5, upper_inc=True), asyncpg.Range(None, 3), asyncpg.Range(empty=True):
        print(await session.fetchval("SELECT count(*) FROM entries WHERE int4range(id, id + 1) && $1", it), end=" ")


def times():
    for it in "10:00:00+00", "10:00:00.5-03:30", "10:00 PM +0545":
        print(connect().execute("SELECT %s::time::text", [it]).fetchone()[0], end=" ")


def long_setting():
    session = connect()
    session.execute("SELECT set_config('app.projects', %s, false)", ["x" * 100_000])
    print(session.execute("SELECT length(current_setting('app.projects'))").fetchone()[0])


def reported_path():
    session = connect()
    for statement in b"SELECT", b"SET search_path = acme", b"BEGIN; SET LOCAL search_path = bolt", b"COMMIT":
        session.pgconn.exec_(statement)
        print(session.info.parameter_status("search_path"))


async def with_jdbcs_settings():
    session = await asyncpg.connect(sys.argv[2], server_settings={"TimeZone": "UTC", "client_encoding": "UTF8", "DateStyle": "ISO"})
    print(len(await session.fetch("SELECT int4range(1, 2)")))


def described_as_billing():
    described("billing")


def described(name="PostgreSQL JDBC Driver"):
    session = connect(application_name=name)
    session.pgconn.prepare(b"devices", b"SELECT active FROM devices")
    print(session.pgconn.describe_prepared(b"devices").ftype(0))


if coroutine := globals()[story]():
    asyncio.run(asyncio.wait_for(coroutine, 120))
