"""Results on standard output."""

import json
from collections.abc import Mapping


def print_rows(rows: Mapping[str, object]) -> None:
    width = max(map(len, rows))
    for label, value in rows.items():
        print(f"{label:<{width}}  {value}")


def print_json(value: object) -> None:
    print(json.dumps(value, indent=2))
