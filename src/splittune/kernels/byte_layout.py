"""The layout of the operands of 8-bit products, and whether this processor has their instruction."""

import platform

from splittune.kernels.library import list_processor_features

BLOCK_ROW_COUNT = 48
BLOCK_COLUMN_COUNT = 8
GROUP_SIZE = 64
"""Values of a row that share a scale. One scale for a whole row has five times the error."""
GROUP_WORD_COUNT = GROUP_SIZE // 4
"""The instruction multiplies the four bytes of a word, and adds the products."""
HAS_WIDE_PRODUCT = platform.machine() == "x86_64"
"""Only x86 also multiplies the two halves of a word, at half that rate."""
MAX_WIDE_LEVEL, MAX_WIDE_WEIGHT = 4095, 8191
"""The sum of a group's products then fits int32."""
WEIGHT_BIAS = 128 if platform.machine() == "x86_64" else 0
"""Is added to each 8-bit weight, because x86 needs one unsigned operand."""


def has_byte_product() -> bool:
    return bool(list_processor_features() & {"AVX512_CLX", "AVX512_ICL", "ASIMDDP"})
