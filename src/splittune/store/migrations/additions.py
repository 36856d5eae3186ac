"""Schema versions 2 to 3 and 3 to 4, which add tables and nullable columns, and rename one column."""

import sqlalchemy as sa

from splittune.store import schema


def _fence_older_releases(connection: sa.Connection) -> None:
    """Releases 0.2.0 and 0.3.0 check the schema version once, but read this column in every transaction."""
    if any(column["name"] == "joint_version_count" for column in sa.inspect(connection).get_columns("runs")):
        connection.exec_driver_sql("ALTER TABLE runs RENAME joint_version_count TO legacy_version_count")


def add_missing_definitions(connection: sa.Connection) -> None:
    schema.metadata.create_all(connection)
    _fence_older_releases(connection)
    inspector = sa.inspect(connection)
    for table in schema.metadata.sorted_tables:
        stored_names = {column["name"] for column in inspector.get_columns(table.name)}
        for column in table.columns:
            if column.name not in stored_names:
                definition = sa.schema.CreateColumn(column).compile(connection)
                connection.exec_driver_sql(f"ALTER TABLE {table.name} ADD COLUMN {definition}")
