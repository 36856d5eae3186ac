from tests.replicated_store_fixture import replicated_store, running_store  # noqa: F401
from tests.upgrade.old_run import old_tables, run  # noqa: F401
