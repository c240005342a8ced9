"""Prints what asyncpg and psycopg read: read.py URL."""

import asyncio
import sys

import asyncpg
import psycopg
from psycopg.types import TypeInfo


async def with_asyncpg(url):
    connection = await asyncpg.connect(url)
    # A lookup that failed would take the transaction with it.
    async with connection.transaction():
        print(await connection.fetch("SELECT * FROM known WHERE stage = $1 AND id = ANY ($2)", "paid", [1, 2]))
        print(await connection.fetch("SELECT * FROM converted ORDER BY key"))
        print(await connection.fetch("SELECT tags, words FROM opaque"))
    await connection.close()


def with_psycopg(url):
    with psycopg.connect(url) as connection:
        for table in ["known", "opaque"]:
            print(connection.execute(f"SELECT * FROM {table} WHERE id = %s", [1]).fetchall())
        stage = TypeInfo.fetch(connection, "stage")
        print(stage.name, stage.oid, stage.array_oid, stage.delimiter)


asyncio.run(with_asyncpg(sys.argv[1]))
with_psycopg(sys.argv[1])
