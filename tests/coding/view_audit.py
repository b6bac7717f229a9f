"""An audit of all that logging workers receive while a cluster multiplies private matrices of zeros.

Their view is then linear in the masks, z and the pads. `View` solves for those secrets from T workers' logs,
and requires every other logged payload to be what the protocol defines for its receiver's own point. If the
secrets are also of full rank, any T of these workers see what the proof in docs/security.md assumes.
"""

import functools
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from privmm.coding.dealing import compute_mac
from privmm.field.packing import pack_residues, unpack_residues
from privmm.field.primes import PRIMES, get_packed_size
from privmm.protocol.collecting_messages import Forward, OpenCollection, Part
from privmm.protocol.commands import Task
from privmm.protocol.dealing_messages import DealerTile, DealingSealed, OpenDealing, Subshares
from privmm.testing.peers import load_peer_log
from tests.coding.share_audit import AuditError, group_tiles, list_mask_exponents, load_shares, reduce_rows

_SPARE_COLUMN_COUNT = 8
"""Uniform rows then lack full rank with probability below 2^-100."""
_BLOCK_ROW_COUNT = 64


def multiply(left, right, prime):
    return (np.asarray(left, float) @ np.asarray(right, float)).astype(np.int64) % prime


@functools.cache
def _list_powers(point, exponents, prime):
    return [pow(point, exponent, prime) for exponent in exponents]


def evaluate(coefficients, exponents, points, prime):
    return multiply([_list_powers(point, tuple(exponents), prime) for point in points], coefficients, prime)


def unpack(payload, prime_count, residue_count):
    values = np.empty((prime_count, residue_count), np.int16)
    if not unpack_residues(payload, values):
        raise AuditError(f"a payload of {len(payload)} bytes is not {values.shape} canonical residues")
    return values


class View:
    def __init__(self, root_directory, collusion_threshold, bad_dealer_names=()):
        """`root_directory` has one `share_log_directory` for each worker."""
        self._collusion_threshold = collusion_threshold
        self.secrets = defaultdict(list)
        """By kind: pairs of a prime and a row. The kind "raw" has what the logs do not determine."""
        self.counts = Counter()
        self.tile_slicings = defaultdict(list)
        """By sharing ID and tile: the slice count of each of its dealings."""
        self._records = defaultdict(list)
        for path in Path(root_directory).iterdir():
            for point, records in load_peer_log(path).items():
                for record in records:
                    if record.payload and not isinstance(record.message, DealerTile | Subshares | Part):
                        raise AuditError(f"the audit does not cover the payload of {record.message}")
                    self._records[type(record.message)].append((point, record))
        self._masks = self._solve_masks(load_shares(root_directory))
        self._solve_dealings(set(bad_dealer_names))
        self._solve_pads()

    def list_messages(self, message_type):
        return [record.message for _, record in self._records[message_type]]

    def _solve(self, kind, rows_by_point, exponents, prime):
        """Return the T coefficients that give all rows, or None if there are fewer than T rows."""
        points, rows, count = list(rows_by_point), np.array(list(rows_by_point.values())), len(exponents)
        if len(points) < count:
            self.secrets["raw"] += [(prime, row) for row in rows]
            return None
        powers = evaluate(np.eye(count), exponents, points[:count], prime)
        inverse = reduce_rows(np.hstack([powers, np.eye(count)]), prime)[0][:, count:]
        coefficients = multiply(inverse, rows[:count], prime)
        if not np.array_equal(evaluate(coefficients, exponents, points, prime), rows % prime):
            raise AuditError(f"the workers at {points} did not get values of one {kind} at their own points")
        self.secrets[kind] += [(prime, row.astype(np.int16)) for row in coefficients]
        return coefficients

    def _solve_masks(self, shares):
        """Return the exponents and the masks of each sharing ID, tile and prime."""
        masks = {}
        for key, tile in group_tiles(shares).items():
            exponents = list_mask_exponents(next(iter(tile.values())), self._collusion_threshold)
            rows = {x: (s.values if s.side == "a" else s.values.T).ravel() for x, s in tile.items()}
            if (coefficients := self._solve("mask", rows, exponents, key[2])) is not None:
                masks[key] = exponents, coefficients
        return masks

    def _evaluate_tile(self, share, tile_index, point, prime):
        """Return the (width x inner) tile at `point`, or None if its masks are unknown."""
        if known := self._masks.get((share.sharing_id, tile_index, prime)):
            return evaluate(known[1], known[0], [point], prime).reshape(share.width, -1)
        return None

    def _solve_dealings(self, bad_dealer_names):
        inputs, subshares = (defaultdict(lambda: defaultdict(list)) for _ in range(2))
        for point, record in self._records[DealerTile]:
            inputs[record.message.dealing_id][point].append(record.payload)
        for point, record in self._records[Subshares]:
            if record.payload and record.sender.name not in bad_dealer_names:
                subshares[record.message.dealing_id][point].append(record)
        seals = {message.dealing_id: message for message in self.list_messages(DealingSealed)}
        for dealing_id, slicing in {m.dealing_id: m.slicing for m in self.list_messages(OpenDealing)}.items():
            if slicing.mask_count != self._collusion_threshold:
                raise AuditError(f"a dealing has {slicing.mask_count} masks")
            for position in range(len(slicing.tile_sizes)):
                payloads = {y: items[position] for y, items in inputs[dealing_id].items() if items[position:]}
                terms = self._solve_dealt_tile(slicing, position, seals.get(dealing_id), payloads)
                self._check_subshares(slicing, position, terms, subshares[dealing_id])
        for point, record in self._records[DealingSealed]:
            self._check_macs(record.message, point)

    def _solve_dealt_tile(self, slicing, position, seal, payloads):
        """Return the coefficients of F(y, x) for each prime, as (y's exponent, x's exponent and residue)."""
        shape = len(slicing.exponents), slicing.slice_count, slicing.slice_lengths[position]
        values = {y: unpack(item, slicing.prime_count, shape[0] * shape[2]) for y, item in payloads.items()}
        tile_key, terms = seal and (seal.share.sharing_id, seal.first_tile + position), []
        self.tile_slicings[tile_key] += [slicing.slice_count] if seal else []
        for prime_index, prime in enumerate(PRIMES[: slicing.prime_count] if values else ()):
            rows = np.array([item[prime_index] for item in values.values()])
            if not (known := seal and self._masks.get((*tile_key, prime))):
                self.secrets["raw"] += [(prime, row) for row in rows[: self._collusion_threshold]]
                continue
            sharing = np.zeros((shape[0], shape[1] * shape[2]), np.int64)
            sharing[-slicing.mask_count :, : slicing.tile_sizes[position]] = known[1]
            slices = sharing.reshape(shape).swapaxes(0, 1).reshape(slicing.slice_count, -1)
            offsets = [(point - slicing.center) % prime for point in values]
            rows = rows - evaluate(slices, range(slicing.mask_count, slicing.threshold), offsets, prime)
            rows_by_offset = dict(zip(offsets, rows, strict=True))
            if (z := self._solve("z", rows_by_offset, range(slicing.mask_count), prime)) is not None:
                terms.append(np.vstack([z, slices]))
        return terms if len(terms) == slicing.prime_count else None

    def _check_subshares(self, slicing, position, terms, records_by_point):
        sizes = [slicing.prime_count * get_packed_size(length) for length in slicing.slice_lengths]
        columns, length = (
            slice(sum(sizes[:position]), sum(sizes[: position + 1])),
            slicing.slice_lengths[position],
        )
        for point, records in records_by_point.items():
            self.counts["checked subshares" if terms else "unchecked subshares"] += len(records)
            values = np.array(
                [unpack(item.payload[columns], slicing.prime_count, length) for item in records]
            )
            for prime, prime_terms, rows in zip(PRIMES, terms or (), values.swapaxes(0, 1), strict=False):
                by_exponent = prime_terms.reshape(slicing.threshold, -1, length).swapaxes(0, 1)
                column = evaluate(
                    by_exponent.reshape(len(by_exponent), -1), slicing.exponents, [point], prime
                )
                offsets = [(record.sender.point - slicing.center) % prime for record in records]
                expected = evaluate(column.reshape(-1, length), range(slicing.threshold), offsets, prime)
                if not np.array_equal(expected, rows % prime):
                    raise AuditError(f"the worker at {point} got a subshare that is not F(y, {point})")

    def _check_macs(self, seal, point):
        primes = np.array(PRIMES[: seal.share.prime_count])[:, None]
        for position, mac in enumerate(seal.macs):
            tiles = [
                self._evaluate_tile(seal.share, seal.first_tile + position, point, int(p))
                for p in primes.flat
            ]
            if all(tile is not None for tile in tiles):
                values = (np.reshape(tiles, (len(primes), -1)) + primes // 2) % primes - primes // 2
                tile = pack_residues(values.astype(np.int16))
                if mac != compute_mac(seal.mac_key, position, tile, len(primes)):
                    raise AuditError(f"the worker at {point} got a MAC that is not of its own tile")
                self.counts["checked MACs"] += 1

    def _solve_pads(self):
        """A pad is a part less the true piece of its author, whose own log is not needed."""
        forwards = self.list_messages(Forward)
        tasks = {task.cell_id: task for task in self.list_messages(Task)}
        cell_ids = {key: forward.cell_id for forward in forwards for key in forward.collection_ids}
        collections = {message.collection_id: message for message in self.list_messages(OpenCollection)}
        self.counts["repeated pad keys"] = len(forwards) - len({forward.pad_key for forward in forwards})
        for _, record in self._records[Part]:
            collection = collections[record.message.collection_id]
            prime, task = PRIMES[collection.prime_index], tasks.get(cell_ids.get(collection.collection_id))
            prefix = bytes(len(record.payload) * collection.prime_index)
            part = unpack(prefix + record.payload, collection.prime_index + 1, collection.residue_count)[-1]
            piece = self._compute_piece(task, record.sender.point, prime) if task else None
            if piece is None:
                self.secrets["raw"].append((prime, part))
            else:
                self.secrets["pad"].append((prime, ((part - piece.ravel()) % prime).astype(np.int16)))

    def _compute_piece(self, task, point, prime):
        a, b = (
            [self._evaluate_tile(share, index, point, prime) for index in range(share.tile_count)]
            for share in (task.a, task.b)
        )
        return None if any(tile is None for tile in a + b) else multiply(np.hstack(a), np.hstack(b).T, prime)


def compute_rank(matrix, prime):
    """Eliminate by blocks, since the audit of a large fleet has thousands of rows."""
    rows, rank = np.array(matrix, np.int64) % prime, 0
    while len(rows):
        block, block_rank = reduce_rows(rows[:_BLOCK_ROW_COUNT], prime)
        basis, rows, rank = block[:block_rank], rows[_BLOCK_ROW_COUNT:], rank + block_rank
        rows = (rows - multiply(rows[:, (basis != 0).argmax(axis=1)], basis, prime)) % prime
    return rank


def compute_joint_ranks(secrets):
    """Return the row count and the rank of each group: as many rows of one prime as their length allows."""
    results = []
    for prime in {prime for prime, _ in secrets}:
        rows = sorted((row for key, row in secrets if key == prime), key=len, reverse=True)
        while count := sum(len(row) > index + _SPARE_COLUMN_COUNT for index, row in enumerate(rows)):
            matrix = [row[: count + _SPARE_COLUMN_COUNT] for row in rows[:count]]
            results.append((count, compute_rank(matrix, prime)))
            rows = rows[count:]
    return results
