"""Qwen2 and Qwen2.5: Llama with biases on the queries, keys and values."""

from dataclasses import replace

from splittune.model.architecture import Architecture
from splittune.model.families import llama
from splittune.model.families.fields import (
    Config,
    read_field,
    read_flag,
)

DEFAULTS = {"num_key_value_heads": 32, "max_position_embeddings": 32_768, "sliding_window": 4096}


def parse_config(config: Config) -> Architecture:
    config = DEFAULTS | config | {"attention_bias": False, "mlp_bias": False}
    base = add_sliding_window(llama.parse_config(config), config)
    return replace(base, has_attention_bias=True)


def add_sliding_window(base: Architecture, config: Config) -> Architecture:
    if not read_flag(config, "use_sliding_window", False):
        return base
    first_index = read_field({"max_window_layers": 28} | config, "max_window_layers", int)
    return llama.add_sliding_window(base, config, [index >= first_index for index in range(base.block_count)])
