"""SmolLM3: Llama in which some blocks have no rotary embedding."""

from dataclasses import replace

from splittune.model.architecture import Architecture
from splittune.model.families import llama
from splittune.model.families.fields import (
    Config,
    read_block_values,
    read_flag,
    read_size,
)

DEFAULTS = {
    "num_key_value_heads": 4,
    "max_position_embeddings": 32_768,
    "rope_theta": 2e6,
    "tie_word_embeddings": True,
}


def parse_config(config: Config) -> Architecture:
    base = llama.parse_config(DEFAULTS | config)
    interval = read_size(config, "no_rope_layer_interval", 4)
    default_flags = [(index + 1) % interval for index in range(base.block_count)]
    # Despite the field's name, 0 marks a block without the embedding.
    rotary_flags = read_block_values(config, "no_rope_layers", int, default_flags)
    frequencies = tuple(base.rotary_frequencies[0] if flag else () for flag in rotary_flags)
    has_window = read_flag(config, "use_sliding_window", False)
    base = llama.add_sliding_window(base, config, [has_window and not flag for flag in rotary_flags])
    return replace(base, rotary_frequencies=frequencies)
