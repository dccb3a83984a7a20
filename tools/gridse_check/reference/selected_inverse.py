"""Selected entries of the inverse of a sparse matrix, by Takahashi's recurrence on its LU factors.

With Z = inverse(L U), a block B of consecutive indices, and the later indices F:

    Z[F, B] = -Z[F, F] L[F, B] inverse(L[B, B])
    Z[B, :] = inverse(U[B, B]) ([inverse(L[B, B]), 0] - U[B, F] Z[F, :])

The blocks are visited from the last to the first. Only the *front* of Z is kept: the indices that a factor or a
requested entry connects to an earlier block. It is small, because SuperLU numbers each subtree consecutively. Each of
its indices has a *slot* in one dense matrix.
"""

from typing import NamedTuple

import numpy as np
from scipy import linalg, sparse
from scipy.sparse.linalg import SuperLU

from gridse_check.reference.arrays import FloatArray, IntArray

BLOCK_SIZE = 48


class _InvertedColumns(NamedTuple):
    """For a lower triangular factor T: inverse(T[B, B]), and the non-zero rows of -T[F, B] inverse(T[B, B])."""

    diagonal_inverse: FloatArray
    coupling: FloatArray
    slots: IntArray


def _invert_columns(factor: sparse.csc_array[np.float64], block: range, slots: IntArray) -> _InvertedColumns:
    pointers, count = factor.indptr[block.start : block.stop + 1], len(block)
    entries = slice(pointers[0], pointers[-1])
    rows, offsets = np.unique(factor.indices[entries], return_inverse=True)
    dense = np.zeros((len(rows), count))
    dense[offsets, np.arange(count).repeat(np.diff(pointers))] = factor.data[entries]
    inverse = linalg.solve_triangular(dense[:count], np.eye(count), lower=True, check_finite=False)
    return _InvertedColumns(inverse, -dense[count:] @ inverse, slots[rows[count:]])


def _group_by_block(indices: IntArray, size: int) -> list[IntArray]:
    """Returns, for each block of `size` indices, the positions in `indices` of its members."""
    order = np.argsort(indices)
    return np.split(order, np.searchsorted(indices[order], np.arange(BLOCK_SIZE, size, BLOCK_SIZE)))


def compute_inverse_entries(factorization: "SuperLU[np.float64]", rows: IntArray, columns: IntArray) -> FloatArray:
    """Returns inverse(matrix)[rows, columns]. It is fast where the transposed matrix has an entry."""
    size = factorization.shape[0]
    rows, columns = factorization.perm_c[rows].astype(np.int64), factorization.perm_r[columns].astype(np.int64)
    factors = sparse.csc_array(factorization.L), sparse.csc_array(factorization.U.T)
    entry_starts, first_neighbors = np.minimum(rows, columns), np.arange(size)
    np.minimum.at(first_neighbors, np.maximum(rows, columns), entry_starts)
    for factor in factors:
        np.minimum.at(first_neighbors, factor.indices, np.arange(size).repeat(np.diff(factor.indptr)))
    entries_by_block, released_by_block = _group_by_block(entry_starts, size), _group_by_block(first_neighbors, size)
    slot_count = int(np.cumsum(np.bincount(first_neighbors) - 1).max()) + BLOCK_SIZE

    values, slots = np.zeros(len(rows)), np.zeros(size, dtype=np.int64)
    free_slots, front = np.arange(slot_count), np.zeros((slot_count, slot_count))
    for index, entries in reversed(list(enumerate(entries_by_block))):
        block = range(size)[index * BLOCK_SIZE :][:BLOCK_SIZE]
        block_slots, free_slots = free_slots[: len(block)], free_slots[len(block) :]
        slots[block.start : block.stop] = block_slots
        lower, upper = (_invert_columns(factor, block, slots) for factor in factors)
        front[:, block_slots] = front[:, lower.slots] @ lower.coupling
        front[block_slots] = upper.coupling.T @ front[upper.slots]
        front[block_slots[:, None], block_slots] += upper.diagonal_inverse.T @ lower.diagonal_inverse
        values[entries] = front[slots[rows[entries]], slots[columns[entries]]]
        free_slots = np.concatenate([slots[released_by_block[index]], free_slots])
    return values
