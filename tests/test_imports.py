"""Imports between the packages point one way."""

import re
import subprocess
import sys
from pathlib import Path

import splittune

LAYERS = (
    {"errors", "event_loop", "futures", "sockets", "threads", "processes", "example", "kernels"},
    {"files", "forking", "locales", "monitoring"},
    {"config"},
    {"model", "objects"},
    {"codec", "commitlog", "replica"},
    {"references", "training"},
    {"ledger"},
    {"evaluation", "upgrade"},
    {"protocol"},
    {"rpc"},
    {"phone", "run"},
    {"shard"},
    {"aggregator"},
    {"report"},
    {"simulation", "audit"},
    {"planning"},
    {"cli"},
)
LAYER_INDEXES = {name: index for index, names in enumerate(LAYERS) for name in names}
ROOT = Path(splittune.__file__).parent


def test_packages_import_only_from_lower_layers():
    for path in set(ROOT.rglob("*.py")) - {ROOT / "__init__.py", ROOT / "__main__.py"}:
        package = path.relative_to(ROOT).parts[0].removesuffix(".py")
        # The upgrade of a phone's state belongs to the phone's layer.
        package = "phone" if package == "upgrade" and path.name.startswith("phone_") else package
        source = re.sub(r"splittune\.upgrade(\.| import )phone_", "splittune.phone.", path.read_text())
        imported = set(re.findall(r"^\s*(?:from|import) splittune\.(\w+)", source, re.MULTILINE))
        violations = {name for name in imported - {package} if LAYER_INDEXES[name] >= LAYER_INDEXES[package]}
        assert not violations, path


def test_aggregator_imports_only_the_listener_from_the_shard():
    source = "".join(path.read_text() for path in (ROOT / "aggregator").rglob("*.py"))
    statements = set(re.findall(r"(?:from|import) splittune\.shard\b.*", source))
    assert statements <= {
        "from splittune.shard.api import listener",
        "from splittune.shard.api.acceptor import accept_connections",
    }


def test_fleet_imports_no_torch():
    script = "import sys, splittune.cli.progress, splittune.simulation.fleet; print(*sys.modules)"
    assert "torch" not in subprocess.check_output([sys.executable, "-c", script], text=True).split()


def test_phone_imports_no_server_library():
    script = "import sys, splittune.phone.app, splittune.codec.registry; print(*sys.modules)"
    modules = set(subprocess.check_output([sys.executable, "-c", script], text=True).split())
    assert "splittune.phone.session.trainer" in modules
    assert not modules & {"torch", "transformers", "peft", "aiohttp", "splittune.ledger"}
