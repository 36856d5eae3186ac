"""The package's calibration text: model-written or public messages, and the base model's continuations."""

from collections.abc import Callable, Collection
from importlib import resources

from splittune.codec.calibrated.calibration_text import generate_messages
from splittune.errors import ConfigurationError
from splittune.model.spec import ModelSpec, load_tokenizer

_PROMPT_TOKEN_COUNT = 48
_EVERY_LANGUAGE = "*"


def read_message_groups(language_codes: Collection[str] = ()) -> list[list[str]]:
    """Return the lines of `calibration_text.txt` that are in one of the languages, or else all of them."""
    text = resources.files(__package__).joinpath("calibration_text.txt").read_text(encoding="utf-8")
    groups = []
    known_codes = set()
    for heading, *lines in map(str.splitlines, text.split("\n# ")[1:]):
        codes = set(heading.partition(":")[0].split())
        known_codes |= codes - {_EVERY_LANGUAGE}
        if not language_codes or codes & {_EVERY_LANGUAGE, *language_codes}:
            groups += [line.split(" | ") for line in lines]
    if unknown_codes := sorted(set(language_codes) - known_codes):
        raise ConfigurationError(
            f"package.languages has {unknown_codes[0]!r}; expected codes among "
            f"{' '.join(sorted(known_codes))}. For another language, set package.prior_file"
        )
    return groups


def continue_message_groups(
    spec: ModelSpec, groups: list[list[str]], token_count: int, on_progress: Callable[[float], None]
) -> list[str]:
    """Sample equally many tokens from the base model after the start of each group."""
    tokenizer = load_tokenizer(spec)
    openings = [tokenizer.encode("\n".join(group)).ids[:_PROMPT_TOKEN_COUNT] for group in groups]
    # The last token may end inside a character.
    prompts = [tokenizer.decode(token_ids).rstrip("\ufffd") for token_ids in openings]
    return generate_messages(spec, token_count, on_progress, prompts)
