"""Mistral."""

from splittune.model.architecture import Architecture
from splittune.model.families import llama
from splittune.model.families.fields import Config, require_values

DEFAULTS = {"num_key_value_heads": 8, "max_position_embeddings": 131_072, "sliding_window": 4096}


def parse_config(config: Config) -> Architecture:
    # With layer_types, transformers loads the checkpoint as another family.
    require_values(config, layer_types=None)
    config = DEFAULTS | config | {"attention_bias": False, "mlp_bias": False}
    base = llama.parse_config(config)
    return llama.add_sliding_window(base, config, [True] * base.block_count)
