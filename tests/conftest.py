"""Makes the tests independent of the user's cache and of the machine's speed."""

import hypothesis
import pytest

# This built-in profile has fixed seeds, no deadline and no health check on speed.
hypothesis.settings.load_profile("ci")


@pytest.fixture(scope="session", autouse=True)
def isolate_cache(tmp_path_factory):
    """The user's cache may hold codec profiles that other revisions of the source have fitted."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.mktemp("cache")))
        yield
