"""Prints what psycopg, SQLAlchemy and pandas read. The environment has the connection's parameters."""
import datetime
import warnings

import pandas
import psycopg
import sqlalchemy

warnings.filterwarnings("ignore", "pandas only supports SQLAlchemy")
with psycopg.connect() as connection:
    frame = pandas.read_sql(
        "SELECT date_trunc('day', event_time) AS day, sum(cost_micros)::bigint AS cost FROM events"
        " WHERE campaign = ANY(%s) AND event_time >= %s GROUP BY 1",
        connection, params=([1, 2], datetime.date(2026, 1, 1)))
    print(frame.cost.sum(), frame.cost.dtype)
    print(connection.execute("SELECT sum(revenue_micros) FROM events", binary=True).fetchone()[0])
    with connection.cursor("all_events") as cursor:
        print(sum(1 for _ in cursor.execute("SELECT * FROM events")))

inspector = sqlalchemy.inspect(sqlalchemy.create_engine("postgresql+psycopg2://"))
print(inspector.get_table_names(), inspector.get_view_names())
table = sqlalchemy.Table("events", sqlalchemy.MetaData(), autoload_with=inspector.bind)
print(table.c.cost_micros.type, table.c.event_time.type.timezone)
