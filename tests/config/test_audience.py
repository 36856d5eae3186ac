import pytest

from splittune.config.audience import Audience, select_audience
from splittune.errors import ConfigurationError

PHONE_IDS = [index.to_bytes(16) for index in range(2000)]


@pytest.mark.parametrize(
    ("locale", "expected"),
    [("pt_BR", "brazil"), ("PT-pt", "portuguese"), ("ptx", "all"), ("de", "all"), ("", "all"), (None, "all")],
)
def test_most_specific_locale_wins(locale, expected):
    audiences = {"brazil": Audience(("pt-BR",)), "portuguese": Audience(("pt",)), "all": Audience()}
    assert select_audience(audiences, PHONE_IDS[0], locale) == expected


def test_message_of_another_locale_has_no_run():
    for locale in ("pt", "de", None):
        assert select_audience({"brazil": Audience(("pt-BR",))}, PHONE_IDS[0], locale) is None


def test_newest_run_wins_among_equal_audiences():
    assert select_audience({"old": Audience(), "new": Audience()}, PHONE_IDS[0], "en") == "new"


def test_experiments_take_disjoint_shares_from_a_newer_run():
    audiences = {"a": Audience(share=(0, 0.1)), "b": Audience(share=(0.1, 0.3)), "main": Audience()}
    selections = [select_audience(audiences, phone_id, "en") for phone_id in PHONE_IDS]
    for key, fraction in (("a", 0.1), ("b", 0.2), ("main", 0.7)):
        assert selections.count(key) / len(PHONE_IDS) == pytest.approx(fraction, abs=0.03)


@pytest.mark.parametrize(
    "fields",
    [{"locales": ("",)}, {"locales": ("en,de",)}, {"share": (0.5, 0.5)}, {"share": (0, float("nan"))}],
)
def test_invalid_audience_is_refused(fields):
    with pytest.raises(ConfigurationError, match=next(iter(fields)).removesuffix("s")):
        Audience(**fields)
