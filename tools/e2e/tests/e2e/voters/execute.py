"""Runs one statement: execute.py URL SQL."""

import sys

import psycopg
from psycopg.conninfo import conninfo_to_dict


def connect_to_each_in_turn(url):
    """An older psycopg spends the whole connect_timeout at the first host that is silent."""
    settings = conninfo_to_dict(url)
    for host, port in zip(settings["host"].split(","), settings["port"].split(",")):
        try:
            return psycopg.connect(url, host=host, port=port)
        except psycopg.OperationalError as error:
            last_error = error
    raise last_error


is_recent = tuple(map(int, psycopg.__version__.split(".")[:2])) >= (3, 2)
with (psycopg.connect if is_recent else connect_to_each_in_turn)(sys.argv[1]) as connection:
    connection.execute(sys.argv[2])
