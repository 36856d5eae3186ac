import fcntl

import pytest

from splittune.model.backend import use_single_thread
from tests.pretrained_model import create_pretrained_model


@pytest.fixture(scope="session")
def pretrained_model(request, tmp_path_factory):
    """The directory of a model that all of xdist's workers share, and must not modify."""
    base_directory = tmp_path_factory.getbasetemp()
    if hasattr(request.config, "workerinput"):
        base_directory = base_directory.parent
    directory = base_directory / "pretrained_model"
    with directory.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not directory.exists():
            with use_single_thread():
                create_pretrained_model(tmp_path_factory.mktemp("model")).rename(directory)
    return directory
