"""Qwen3: Llama with a norm on each head's query and key."""

from dataclasses import replace

from splittune.model.architecture import Architecture
from splittune.model.families import llama, qwen2
from splittune.model.families.fields import (
    Config,
)

NAMES = replace(llama.NAMES, query_key_norms=llama.QUERY_KEY_NORMS)
DEFAULTS = qwen2.DEFAULTS | {"head_dim": 128}


def parse_config(config: Config) -> Architecture:
    config = DEFAULTS | config | {"mlp_bias": False}
    base = qwen2.add_sliding_window(llama.parse_config(config), config)
    return replace(base, names=NAMES)
