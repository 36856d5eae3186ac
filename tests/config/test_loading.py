import pytest

from splittune.config.loading import Settings, build_settings, format_settings, load_settings
from splittune.errors import ConfigurationError


def load_text(tmp_path, content, overrides=None):
    path = tmp_path / "settings.toml"
    path.write_bytes(content)
    return load_settings(path, overrides or {})


def test_overrides_take_precedence_over_the_file(tmp_path):
    settings = load_text(tmp_path, b"seed = 4\n[training]\nepochs = 7\n", {"training.epochs": 2})
    assert (settings.seed, settings.training.epochs) == (4, 2)


def test_byte_order_mark_and_crlf_are_accepted(tmp_path):
    assert load_text(tmp_path, b"\xef\xbb\xbf[fleet]\r\nlink = '3g'\r\n").fleet.link == "3g"


def test_formatted_settings_load_unchanged(tmp_path):
    settings = build_settings({"codec.svd.hidden_error_bound": 0.01, "fleet.phones": 3, "samples.pack": True})
    assert settings != Settings()
    assert load_text(tmp_path, format_settings(settings).encode()) == settings


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (b"[training]\nlearning_rat = 0.1", "did you mean training.learning_rate?"),
        (b"[trainig]\nepochs = 2", "did you mean training.epochs?"),
        (b"epochs = 2", "did you mean training.epochs?"),
        (b"[Model]\nLoRA_Rank = 2", "did you mean model.lora_rank?"),
        (b"[training]\nepochs = 'many'", "training.epochs is 'many'"),
        (b"[training]\nepochs = 0", "epochs is 0"),
        (b"[fleet]\nlink = '5g'", "fleet.link is '5g': it must be one of none, wifi"),
        (b"codec = 'svd'", "did you mean codec.name?"),
        ("seed =\xa01\n".encode(), r"'seed =\xa01'"),
        (b"[training\n", "line 1"),
        ("seed = 1".encode("utf-16"), "not UTF-8"),
    ],
)
def test_error_names_the_file_and_the_cause(tmp_path, content, expected):
    with pytest.raises(ConfigurationError) as caught:
        load_text(tmp_path, content)
    assert expected in str(caught.value)
    assert "settings.toml" in str(caught.value)


def test_syntax_error_does_not_quote_a_password(tmp_path):
    with pytest.raises(ConfigurationError, match="line 2") as caught:
        load_text(tmp_path, b"[store]\nurl = postgresql://user:hunter2@host/name\n")
    assert "hunter2" not in str(caught.value)
