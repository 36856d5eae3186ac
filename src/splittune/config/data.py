"""Settings for reading a data file and for turning its messages into batches."""

from dataclasses import dataclass

from splittune.config.validation import require_range
from splittune.errors import ConfigurationError

DEFAULT_LOCALE_COLUMN = "locale"
MAX_SAMPLE_TOKENS = 8192


@dataclass(frozen=True, kw_only=True)
class SampleSettings:
    """How messages become samples and batches. Part of the run's identity."""

    pack: bool = False
    """Join a user's messages into samples while they fit, instead of one sample for each message."""
    max_sample_tokens: int = 128
    """Tokens of a sample after its BOS. A longer message is divided into several samples."""
    batch_token_count: int = 1024
    """Target tokens of one step. A batch has at most `batch_token_count + max_sample_tokens`.

    4096 saves a fifth of the tensors' bytes, but steps take longer and more memory. Use it in data-rich runs.
    """
    max_phrase_repetitions: int = 4
    """Copies of a phrase on which one phone trains, until the model has learnt the phrase from other phones.

    This keeps one user's secrets out of the adapter. A run with little text for its adapters allows fewer.
    A model with a hidden size above 768 gets one. 0 removes the limit, which is safe only for public text.
    """

    def __post_init__(self) -> None:
        require_range(self, "max_sample_tokens", minimum=4, maximum=MAX_SAMPLE_TOKENS)
        require_range(self, "batch_token_count", minimum=4, maximum=32768)
        require_range(self, "max_phrase_repetitions", minimum=0, maximum=255)

    @property
    def max_batch_token_count(self) -> int:
        return self.batch_token_count + self.max_sample_tokens


@dataclass(frozen=True, kw_only=True)
class DataFileSettings:
    """How to read a data file. Letter case and surrounding spaces in a column's name are ignored."""

    user_column: str = "user"
    """The column that identifies the author of a message."""
    text_column: str = "text"
    """The column that holds the message."""
    locale_column: str = DEFAULT_LOCALE_COLUMN
    """The column that holds a message's locale, such as `pt-BR`. With the default name, it is optional."""
    backslash_escapes: bool | None = None
    r"""Whether a table has the text format of PostgreSQL's `COPY`, with `\n` and `\N` and without quoting.

    Default: it is CSV, but a file that may be either is refused as ambiguous.
    """

    def __post_init__(self) -> None:
        if self.user_column.strip().casefold() == self.text_column.strip().casefold():
            raise ConfigurationError(
                f"user_column and text_column are both {self.text_column!r}; they must name two columns"
            )
