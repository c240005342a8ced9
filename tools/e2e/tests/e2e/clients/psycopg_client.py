"""Uses a primary as an application would, through psycopg 3. Takes the primary's URL."""

import datetime as dt
import decimal
import sys
import uuid

import psycopg
from psycopg import errors

COLUMNS = "id int PRIMARY KEY, b bool, i bigint, f float8, n numeric(10,2), t text, by bytea, d date, ts timestamp, tz timestamptz, u uuid"
NOON = dt.datetime(2024, 2, 29, 12, 0, 0, 123456)
VALUES = (True, -(2**63), 0.1, decimal.Decimal("-12.50"), "it's ü", b"\0\xff", NOON.date(), NOON, NOON.replace(tzinfo=dt.timezone.utc), uuid.uuid4())
INSERT = "INSERT INTO things VALUES (" + ", ".join(["%s"] * 11) + ")"


def fails(connection, error, sql):
    try:
        with connection.transaction():
            connection.execute(sql)
    except error:
        return
    raise AssertionError(f"{sql} did not raise {error}")


def count(connection):
    return connection.execute("SELECT count(*) FROM things").fetchone()[0]


with psycopg.connect(sys.argv[1]) as connection:
    connection.execute(f"CREATE TABLE things ({COLUMNS})")

    # executemany is a pipeline, and a statement that is used often is prepared.
    connection.cursor().executemany(INSERT, [(id, *VALUES) for id in range(100)])
    for id in range(20):
        row = connection.execute("SELECT * FROM things WHERE id = %s", [id], binary=id % 2 == 0).fetchone()
        assert row == (id, *VALUES), row
    assert connection.execute("UPDATE things SET t = %s WHERE id < %s", [None, 10]).rowcount == 10
    assert connection.execute("SELECT count(t) FROM things WHERE n < %s AND d = %s", [0, NOON.date()]).fetchone() == (90,)
    connection.commit()

    # A nested block is a savepoint. After a rollback the driver deallocates what it has prepared.
    with connection.transaction():
        connection.execute("DELETE FROM things WHERE id >= 50")
        fails(connection, errors.UniqueViolation, "INSERT INTO things VALUES (1)")
        fails(connection, errors.SyntaxError, "SELEC")
        fails(connection, errors.FeatureNotSupported, "CREATE INDEX ON things (t)")
    connection.execute("TRUNCATE things")
    connection.rollback()
    assert count(connection) == 50

    with connection.cursor().copy("COPY things FROM STDIN") as copy:
        for id in range(1000, 2000):
            copy.write_row((id, *VALUES))
    with connection.cursor().copy("COPY (SELECT id, t FROM things WHERE id >= 1999) TO STDOUT") as copy:
        assert list(copy.rows()) == [("1999", "it's ü")]

    wide = "0123456789abcdef" * 1_000_000
    connection.execute("INSERT INTO things (id, t) VALUES (-1, %s)", [wide])
    assert connection.execute("SELECT t FROM things WHERE id = -1").fetchone() == (wide,)

with psycopg.connect(sys.argv[1], target_session_attrs="read-write") as connection:
    assert count(connection) == 1051
