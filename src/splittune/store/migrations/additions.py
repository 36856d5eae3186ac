"""Schema versions 2 to 3 and 3 to 4, which only add tables and nullable columns."""

import sqlalchemy as sa

from splittune.store import schema


def add_missing_definitions(connection: sa.Connection) -> None:
    schema.metadata.create_all(connection)
    inspector = sa.inspect(connection)
    for table in schema.metadata.sorted_tables:
        stored_names = {column["name"] for column in inspector.get_columns(table.name)}
        for column in table.columns:
            if column.name not in stored_names:
                definition = sa.schema.CreateColumn(column).compile(connection)
                connection.exec_driver_sql(f"ALTER TABLE {table.name} ADD COLUMN {definition}")
