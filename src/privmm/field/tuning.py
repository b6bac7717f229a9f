"""The register tiles and algorithms that suit this CPU. No result depends on them.

journal/kernel-strassen.md has the measurements, and benchmarks/alternatives/task_kernels.py repeats them.
"""

from typing import NamedTuple

from privmm.field.code_cache import TARGET

CPU_FEATURES = frozenset(TARGET[2].split(","))
HAS_AVX512 = "+avx512bw" in CPU_FEATURES
HAS_VBMI2 = "+avx512vbmi2" in CPU_FEATURES
_IS_AMD = "+sse4a" in CPU_FEATURES


class Tuning(NamedTuple):
    """How privmm.field.strassen multiplies a block."""

    level_count: int
    """Levels of Strassen's algorithm. Each saves an eighth of the multiplications, and needs more cache."""
    tile_row_count: int
    tile_vector_count: int
    """A tile of sums has this many vectors of 16 columns in each row, and must fit the registers."""
    winograd_row_count: int
    """Rows of a tile that use Winograd's inner product, which replaces a multiplication by two additions."""
    min_row_count: int
    """With fewer rows in a task, preparing the right operand costs more than it saves."""
    min_width: int
    """With fewer columns, preparing the left operand does."""


# AMD cores have two vector pipes that add but cannot multiply. Without VNNI, the accumulation fills them.
AMD_VNNI_TUNING = Tuning(0, 5, 4, 3, 64, 256)
AVX512_TUNING = Tuning(1, 6, 4, 0, 192, 512)
DEFAULT_TUNING = Tuning(2, 6, 1, 0, 32, 128)

if HAS_AVX512:
    TUNING = AMD_VNNI_TUNING if _IS_AMD and "+avx512vnni" in CPU_FEATURES else AVX512_TUNING
else:
    TUNING = DEFAULT_TUNING
