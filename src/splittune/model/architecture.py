"""What the computation needs to know about a model. Each module of `families` builds this description."""

from dataclasses import dataclass


@dataclass(frozen=True, kw_only=True)
class ModuleNames:
    """Module names in a checkpoint. All omit `prefix`, and those inside a block are relative to it.

    None stands for a module that the family lacks.
    """

    prefix: str
    token_embedding: str
    position_embedding: str | None = None
    blocks: str
    attention_norm: str | None
    attention_inputs: tuple[str, ...]
    query_key_norms: tuple[str, ...] = ()
    attention_output: str
    attention_output_norm: str | None = None
    mlp_norm: str | None
    mlp_inputs: tuple[str, ...]
    """One module, or the gate and the up projection of a gated MLP."""
    mlp_output: str
    mlp_output_norm: str | None = None
    final_norm: str
    default_lora_targets: tuple[str, ...]

    @property
    def block_norms(self) -> list[str]:
        """Those of a block's norms that act on `hidden_size` values."""
        norms = (self.attention_norm, self.attention_output_norm, self.mlp_norm, self.mlp_output_norm)
        return [name for name in norms if name is not None]


@dataclass(frozen=True, kw_only=True)
class Architecture:
    family: str
    names: ModuleNames
    hidden_size: int
    intermediate_size: int
    block_count: int
    head_count: int
    key_value_head_count: int
    head_size: int
    vocabulary_size: int
    max_position_count: int
    activation: str
    norm_epsilon: float
    has_tied_head: bool
    has_attention_bias: bool = True
    has_attention_output_bias: bool = True
    has_mlp_bias: bool = True
    has_rms_norm: bool = False
    has_parallel_residual: bool = False
    has_transposed_weights: bool = False
    """Block weights are stored as [input, output]."""
    has_interleaved_heads: bool = False
    """The attention input projection is ordered [head, query|key|value, head_size]."""
    normalizes_each_head: bool = True
    """Otherwise each of `names.query_key_norms` acts on all heads together."""
    needs_bos_constraint: bool = False
    """See `BosConstraint`. GPT-2 and GPT-NeoX models train stably without it."""
    norm_weight_offset: float = 0.0
    """Is added to the stored weights of every norm."""
    embedding_scale: float = 1.0
    score_scale: float | None = None
    """Of the attention scores. Default: `head_size**-0.5`."""
    sliding_window: int | None = None
    """In the blocks of `sliding_block_indexes`, a position attends only to this many, itself included."""
    sliding_block_indexes: tuple[int, ...] = ()
    rotary_frequencies: tuple[tuple[float, ...], ...]
    """For each block. Empty for a block without a rotary embedding."""

    @property
    def rotary_size(self) -> int:
        return 2 * max(map(len, self.rotary_frequencies))

    @property
    def is_narrow(self) -> bool:
        """Compiling a kernel for a new shape costs more than running it. See journal/kernel-cache.md."""
        return self.hidden_size <= 128

    @property
    def row_multiple(self) -> int:
        """Row counts are rounded up to a multiple of this, because every shape needs its own kernels."""
        return 64 if self.is_narrow else 16

    @property
    def attention_input_sizes(self) -> tuple[int, ...]:
        """Output size of each module in `names.attention_inputs`."""
        key_size = self.key_value_head_count * self.head_size
        sizes = (self.head_count * self.head_size, key_size, key_size)
        return sizes if len(self.names.attention_inputs) > 1 else (sum(sizes),)

    @property
    def linear_shapes(self) -> dict[str, tuple[int, int]]:
        """[output size, input size] of each linear module of a block, in the order of computation."""
        names = self.names
        input_sizes = zip(names.attention_inputs, self.attention_input_sizes, strict=True)
        return {
            **{module: (size, self.hidden_size) for module, size in input_sizes},
            names.attention_output: (self.hidden_size, self.head_count * self.head_size),
            **dict.fromkeys(names.mlp_inputs, (self.intermediate_size, self.hidden_size)),
            names.mlp_output: (self.hidden_size, self.intermediate_size),
        }

    @property
    def norm_sizes(self) -> dict[str, int]:
        """Of each norm of a block."""
        sizes = dict.fromkeys(self.names.block_norms, self.hidden_size)
        for module, size in zip(self.names.query_key_norms, self.attention_input_sizes, strict=False):
            sizes[module] = self.head_size if self.normalizes_each_head else size
        return sizes
