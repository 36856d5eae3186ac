"""A large phone that finishes alone must not make the adapters fit only its text."""

import splittune
from benchmarks.accuracy import emulated_run
from benchmarks.accuracy.arrivals import ORDERS, order_steered
from benchmarks.accuracy.emulation import emulate_run
from splittune import example
from splittune.phone.data.reader import read_messages

SMALL_PHONE_COUNT = 40


def order_first_phone_late(plans, *arguments):
    """The first phone has half of the rate that it needs to finish with the others."""
    steps = order_steered(plans, *arguments)
    positions = {step: index * (1 if step.phone_index else 2) for index, step in enumerate(steps)}
    return sorted(steps, key=positions.__getitem__)


def test_large_phone_that_finishes_alone_costs_less_with_the_share_factor(pretrained_model, monkeypatch):
    """Only the large phone writes in capitals. Four seeds gained 2.6 to 3.9%."""
    monkeypatch.setitem(ORDERS, "steered", order_first_phone_late)
    values = {"model.name": str(pretrained_model), "model.lora_targets": "all-linear", "codec.name": "none"}
    settings = splittune.build_settings(values | {"samples.batch_token_count": 256, "seed": 0})
    users, held_out = (
        read_messages(path, settings.data) for path in (example.TRAIN_PATH, example.HELD_OUT_PATH)
    )
    texts = [text for messages in users.values() for text in messages]
    messages = {"large": [text.upper() for text in texts[::2]]}
    messages |= {str(index): texts[index::SMALL_PHONE_COUNT] for index in range(SMALL_PHONE_COUNT)}
    perplexity = emulate_run(settings, messages, held_out)["perplexity"]
    monkeypatch.setattr(emulated_run, "compute_share_factor", lambda *_: 1.0)
    assert perplexity < 0.98 * emulate_run(settings, messages, held_out)["perplexity"]
