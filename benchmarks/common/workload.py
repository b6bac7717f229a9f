"""Seeded matrices of any size, and a check of their products that shares no code with privmm."""

import numpy as np

_BLOCK_BYTES = 1 << 22
_MAX_RESIDENT_BYTES = 1 << 27
"""Below a full-size model, of which every client has 40."""


class RandomMatrix:
    """An array-like of uniform values. A large one is generated again on each read."""

    def __init__(self, shape, seed, dtype=np.int16, value_range=None):
        self.shape, self.dtype, self._seed, self._value_range = shape, np.dtype(dtype), seed, value_range
        self._block_height = max(1, _BLOCK_BYTES // (shape[1] * self.dtype.itemsize))
        self.privmm_version = repr((shape, seed, str(self.dtype), value_range))
        """As an object store's version does, it spares a batch the hashing of the values."""
        self._values = None
        if shape[0] * shape[1] * self.dtype.itemsize <= _MAX_RESIDENT_BYTES:
            self._values = self[0 : shape[0]]

    def __getitem__(self, rows):
        if self._values is not None:
            return self._values[rows]
        start, stop, _ = rows.indices(self.shape[0])
        first, last = start // self._block_height, (stop - 1) // self._block_height
        blocks = np.concatenate([self._generate_block(index) for index in range(first, last + 1)])
        return blocks[start - first * self._block_height :][: stop - start]

    def multiply_vectors(self, vectors):
        """Return self @ vectors modulo 2**64."""
        starts = range(0, self.shape[0], self._block_height)
        return np.concatenate([self[start : start + self._block_height] @ vectors for start in starts])

    def project_rows(self, vector):
        """Return vector @ self modulo 2**64."""
        total = np.zeros(self.shape[1], np.int64)
        for start in range(0, self.shape[0], self._block_height):
            rows = slice(start, start + self._block_height)
            total += np.einsum("i,ij->j", vector[rows], self[rows])
        return total

    def _generate_block(self, index):
        generator = np.random.Generator(np.random.SFC64([*self._seed, index]))
        shape = (self._block_height, self.shape[1])
        if self._value_range:
            return generator.integers(*self._value_range, shape, self.dtype)
        count = shape[0] * shape[1]
        words = generator.bit_generator.random_raw(count * self.dtype.itemsize // 8 + 1)
        return words.view(self.dtype)[:count].reshape(shape)


class ProductChecker:
    """Freivalds' test modulo 2**64: u'Cv == (u'A)(Bv), for random u and v.

    An error that is 2**e times an odd number passes with probability at most (65 - e) / 2**(64 - e).
    """

    def __init__(self, shape, seed=None):
        generator = np.random.default_rng(seed)
        self._row_vector, self._column_vector = (
            generator.integers(-(2**63), 2**63, length, np.int64) for length in (shape[0], shape[2])
        )
        self._row_projections, self._column_projections = {}, {}

    def summarize_product(self, blocks):
        """Return u'Cv for the row blocks of C."""
        column = np.concatenate([np.einsum("ij,j->i", block, self._column_vector) for block in blocks])
        return int(self._row_vector @ column)

    def compute_expected_summary(self, a, b):
        if a not in self._row_projections:
            self._row_projections[a] = a.project_rows(self._row_vector)
        if b not in self._column_projections:
            self._column_projections[b] = b.multiply_vectors(self._column_vector)
        return int(self._row_projections[a] @ self._column_projections[b])
