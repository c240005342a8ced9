"""Prints what psycopg 3, SQLAlchemy's reflection and pandas learn of the database at the URL."""

import sys
import warnings

import pandas
import psycopg
import sqlalchemy
from psycopg.types import TypeInfo
from psycopg.types.composite import CompositeInfo
from psycopg.types.enum import EnumInfo

warnings.simplefilter("ignore")
url = sys.argv[1]

with psycopg.connect(url) as connection:
    print(TypeInfo.fetch(connection, "citext"), TypeInfo.fetch(connection, "hstore"))
    print(EnumInfo.fetch(connection, "stage").labels, CompositeInfo.fetch(connection, "dimensions").field_names)
    print(connection.execute("SELECT name FROM customers WHERE id = ANY (%s) ORDER BY id", [[1, 2]]).fetchall())
    with connection.cursor("named") as cursor:
        print(cursor.execute("SELECT * FROM monthly ORDER BY month").fetchmany(2))

driver = "psycopg2" if sqlalchemy.__version__ < "2" else "psycopg"
engine = sqlalchemy.create_engine(f"postgresql+{driver}://{url.split('://')[1]}")
inspector = sqlalchemy.inspect(engine)
print(inspector.get_schema_names(), inspector.get_enums())
for schema in None, "billing":
    views = sorted(inspector.get_view_names(schema))
    print([inspector.get_view_definition(view, schema) for view in views], sorted(inspector.get_sequence_names(schema)))
    for table in sorted(inspector.get_table_names(schema)) + views:
        for aspect in "columns pk_constraint foreign_keys indexes unique_constraints check_constraints table_comment".split():
            print(table, aspect, getattr(inspector, f"get_{aspect}")(table, schema))

with engine.connect() as connection:
    print(connection.exec_driver_sql("SHOW default_table_access_method").scalar())
    for table in "customers", "orders", "monthly":
        frame = pandas.read_sql_table(table, connection)
        print(frame.dtypes.to_dict(), frame.sort_values(frame.columns[0]).to_csv(index=False))
