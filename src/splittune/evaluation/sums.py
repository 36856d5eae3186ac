"""The sums that an evaluation yields, and the figures that follow from them."""

import math
from dataclasses import dataclass
from typing import Annotated

import msgspec

from splittune.locales import LOCALE_PATTERN

MAX_MEAN_LOSS = 50.0
"""In nats per token. It keeps the perplexity of a diverged adapter finite."""


@dataclass(frozen=True, kw_only=True)
class Evaluation:
    """docs/getting-started/evaluation.md defines each figure."""

    perplexity: float
    loss: float
    """Mean cross-entropy in nats over all tokens, the end-of-message token included."""
    top1_accuracy: float
    """Of whole words, as is `top3_accuracy`."""
    top3_accuracy: float
    keystroke_savings: float
    end_of_message_accuracy: float
    token_count: int
    word_count: int


class EvaluationSums(msgspec.Struct, array_like=True, frozen=True):
    """Of some text under one model."""

    token_count: int = 0
    loss_sum: float = 0.0
    word_count: int = 0
    top1_word_count: int = 0
    top3_word_count: int = 0
    keystroke_count: int = 0
    saved_keystroke_count: int = 0
    end_count: int = 0
    """End-of-message tokens, of which `top1_end_count` were the likeliest token."""
    top1_end_count: int = 0

    def __add__(self, other: "EvaluationSums") -> "EvaluationSums":
        names = EvaluationSums.__struct_fields__
        return EvaluationSums(*(getattr(self, name) + getattr(other, name) for name in names))

    @property
    def is_consistent(self) -> bool:
        return (
            self.token_count > 0
            and 0 <= self.loss_sum <= MAX_MEAN_LOSS * self.token_count
            and 0 <= self.top1_word_count <= self.top3_word_count <= self.word_count
            and 0 <= self.top1_end_count <= self.end_count <= self.token_count - self.word_count
            and 0 <= self.saved_keystroke_count <= self.keystroke_count <= 256 * self.token_count
        )

    def replace_loss_sum(self, loss_sum: float) -> "EvaluationSums":
        """Limit `loss_sum` to the consistent range. NaN counts as the largest loss."""
        max_loss_sum = MAX_MEAN_LOSS * self.token_count
        return msgspec.structs.replace(self, loss_sum=max(0.0, min(max_loss_sum, loss_sum)))

    def compute_evaluation(self) -> Evaluation:
        loss = self.loss_sum / self.token_count
        return Evaluation(
            perplexity=math.exp(loss),
            loss=loss,
            top1_accuracy=self.top1_word_count / max(self.word_count, 1),
            top3_accuracy=self.top3_word_count / max(self.word_count, 1),
            keystroke_savings=self.saved_keystroke_count / max(self.keystroke_count, 1),
            end_of_message_accuracy=self.top1_end_count / max(self.end_count, 1),
            token_count=self.token_count,
            word_count=self.word_count,
        )


class PhoneReport(EvaluationSums, array_like=True, frozen=True):
    """All that an evaluating phone reports about its text."""

    size_class: Annotated[int, msgspec.Meta(ge=0, le=64)] = 0
    """The bit length of the number of its tokens, evaluated or not."""
    locale: Annotated[str, msgspec.Meta(pattern=LOCALE_PATTERN)] = ""
    """The commonest among its messages."""
