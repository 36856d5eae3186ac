"""Llama, up to 3.3, and SmolLM2. Most other families are described by how they differ from it."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Literal

from splittune.model.architecture import Architecture, ModuleNames
from splittune.model.families.fields import (
    Config,
    read_activation,
    read_block_values,
    read_flag,
    read_fraction,
    read_size,
    require_values,
)
from splittune.model.families.rotary import compute_rotary_frequencies, read_rope_parameters

NAMES = ModuleNames(
    prefix="model.",
    token_embedding="embed_tokens",
    blocks="layers",
    attention_norm="input_layernorm",
    attention_inputs=("self_attn.q_proj", "self_attn.k_proj", "self_attn.v_proj"),
    attention_output="self_attn.o_proj",
    mlp_norm="post_attention_layernorm",
    mlp_inputs=("mlp.gate_proj", "mlp.up_proj"),
    mlp_output="mlp.down_proj",
    final_norm="norm",
    default_lora_targets=("self_attn.q_proj", "self_attn.v_proj"),
)
LayerType = Literal["sliding_attention", "full_attention"]
QUERY_KEY_NORMS = ("self_attn.q_norm", "self_attn.k_norm")


def parse_config(config: Config) -> Architecture:
    hidden_size = read_size(config, "hidden_size")
    block_count = read_size(config, "num_hidden_layers")
    head_count = read_size(config, "num_attention_heads")
    head_size = read_size(config, "head_dim", hidden_size // head_count)
    rope = read_rope_parameters(config, config.get("rope_theta", 1e4))
    require_values(config | rope, partial_rotary_factor=1.0)
    has_attention_bias = read_flag(config, "attention_bias", False)
    return Architecture(
        family=config["model_type"],
        names=NAMES,
        hidden_size=hidden_size,
        intermediate_size=read_size(config, "intermediate_size"),
        block_count=block_count,
        head_count=head_count,
        key_value_head_count=read_size(config, "num_key_value_heads", head_count),
        head_size=head_size,
        vocabulary_size=read_size(config, "vocab_size"),
        max_position_count=read_size(config, "max_position_embeddings", 2048),
        activation=read_activation(config, "hidden_act", "silu"),
        norm_epsilon=read_fraction(config, "rms_norm_eps", 1e-6),
        has_tied_head=read_flag(config, "tie_word_embeddings", False),
        has_attention_bias=has_attention_bias,
        has_attention_output_bias=has_attention_bias,
        has_mlp_bias=read_flag(config, "mlp_bias", False),
        has_rms_norm=True,
        needs_bos_constraint=True,
        rotary_frequencies=(compute_rotary_frequencies(rope, head_size),) * block_count,
    )


def read_layer_types(config: Config, default_flags: Sequence[bool]) -> list[LayerType]:
    """`default_flags` says which blocks have a sliding window if `config` has no `layer_types`."""
    default_types = ["sliding_attention" if flag else "full_attention" for flag in default_flags]
    return read_block_values(config, "layer_types", LayerType, default_types)


def add_sliding_window(base: Architecture, config: Config, default_flags: Sequence[bool]) -> Architecture:
    if config.get("sliding_window") is None:
        return base
    window = read_size(config, "sliding_window")
    layer_types = read_layer_types(config, default_flags)
    indexes = [index for index, name in enumerate(layer_types) if name == "sliding_attention"]
    return replace(base, sliding_window=window, sliding_block_indexes=tuple(indexes))
