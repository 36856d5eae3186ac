"""Gemma 3, text only: four norms a block, and separate rotary embeddings in local and global blocks."""

from dataclasses import replace

from splittune.model.architecture import Architecture
from splittune.model.families import llama
from splittune.model.families.fields import (
    Config,
    read_activation,
    read_field,
    read_size,
    require_values,
)

NAMES = replace(
    llama.NAMES,
    query_key_norms=llama.QUERY_KEY_NORMS,
    attention_output_norm="post_attention_layernorm",
    mlp_norm="pre_feedforward_layernorm",
    mlp_output_norm="post_feedforward_layernorm",
)
DEFAULTS = {
    "num_key_value_heads": 4,
    "head_dim": 256,
    "max_position_embeddings": 131_072,
    "sliding_window": 4096,
    "rope_parameters": None,
    "rope_scaling": None,
    "rope_theta": 1e6,
    "rope_local_base_freq": 1e4,
    "tie_word_embeddings": True,
}


def parse_config(config: Config) -> Architecture:
    require_values(
        config, attn_logit_softcapping=None, final_logit_softcapping=None, use_bidirectional_attention=False
    )
    config = DEFAULTS | config
    full = _parse_layer_type(config, "full_attention")
    sliding = _parse_layer_type(config, "sliding_attention")
    period = read_size(config, "sliding_window_pattern", 6)
    default_flags = [(index + 1) % period > 0 for index in range(full.block_count)]
    return replace(
        llama.add_sliding_window(full, config, default_flags),
        names=NAMES,
        activation=read_activation(config, "hidden_activation", "gelu_pytorch_tanh"),
        norm_weight_offset=1.0,
        embedding_scale=full.hidden_size**0.5,
        score_scale=read_size(config, "query_pre_attn_scalar", 256) ** -0.5,
        rotary_frequencies=tuple(
            (full if layer_type == "full_attention" else sliding).rotary_frequencies[0]
            for layer_type in llama.read_layer_types(config, default_flags)
        ),
    )


def _parse_layer_type(config: Config, layer_type: llama.LayerType) -> Architecture:
    """Describe the model as if all its blocks had `layer_type`."""
    rope_by_type = read_field(config, "rope_parameters", dict[llama.LayerType, Config | None] | None) or {}
    rope = rope_by_type.get(layer_type) or {}
    if layer_type == "full_attention":
        rope |= read_field(config, "rope_scaling", Config | None) or {}
    else:
        rope = {"rope_theta": config["rope_local_base_freq"]} | rope
    overrides = {"rope_parameters": rope, "rope_scaling": None, "mlp_bias": False}
    return llama.parse_config(config | overrides)
