"""The manifest of a run: its identity and its outcome, stored beside its outputs."""

import itertools
from collections.abc import Iterable, Sequence

import msgspec

from privmm.client.batch.ledger_store import Entries
from privmm.client.batch.plan import BatchPlan

_KEY_PREFIX = "manifest/"


class InputSide(msgspec.Struct, frozen=True):
    directory: str | None
    names: frozenset[str]


class RunManifest(msgspec.Struct, frozen=True, kw_only=True):
    """A part's store holds that of its last run in each batch."""

    batch_id: str
    ledger_id: str
    run_id: str
    part: tuple[int, int]
    shared_id: str
    sides: list[InputSide]
    missing_pairs: list[tuple[str, str]]
    """The part's products without an output: when the run started, or once it is committed, when it ended."""
    is_committed: bool

    def to_entries(self) -> Entries:
        return {_KEY_PREFIX + self.batch_id: msgspec.to_builtins(self)}


def describe_sides(plan: BatchPlan) -> list[InputSide]:
    return [
        InputSide(
            str(item.directory.resolve()) if item.directory else None,
            frozenset([*dict(item.inputs), *item.rejected_names]),
        )
        for item in plan.listings
    ]


def list_rejected_pairs(plan: BatchPlan) -> list[tuple[str, str]]:
    """Return the products that the entries which are no matrix would have had."""
    (features, weights), (all_features, all_weights) = plan.listings, describe_sides(plan)
    pairs = itertools.product(features.rejected_names, all_weights.names)
    return sorted({*pairs, *itertools.product(all_features.names, weights.rejected_names)})


def has_common_inputs(plan: BatchPlan, manifest: RunManifest) -> bool:
    sides = zip(describe_sides(plan), manifest.sides, strict=True)
    return all(current.names & earlier.names for current, earlier in sides)


def read_manifests(stores: Iterable[Entries]) -> list[RunManifest]:
    """A copy of a ledger has a new ID, and does not inherit its original's batches."""
    return [
        msgspec.convert(value, RunManifest)
        for entries in stores
        for key, value in list(entries.items())
        if key.startswith(_KEY_PREFIX) and value["ledger_id"] == entries.get("batch_id")
    ]


def list_covered_batches(plan: BatchPlan, manifests: Sequence[RunManifest]) -> list[str]:
    """Return the IDs of the batches of which `plan` has every missing product whose inputs still exist."""
    planned_pairs = {product.names for product in (*plan.products, *plan.other_products)}
    planned_pairs.update(list_rejected_pairs(plan))  # This run reports them again.
    sides, manifests_by_batch = describe_sides(plan), dict[str, list[RunManifest]]()
    for manifest in manifests:
        manifests_by_batch.setdefault(manifest.batch_id, []).append(manifest)

    def is_covered(manifest: RunManifest, has_all_parts: bool) -> bool:
        removed_features, removed_weights = map(_list_removed_names, manifest.sides, sides)
        all_pairs = itertools.product(manifest.sides[0].names, manifest.sides[1].names)
        return manifest.shared_id == plan.shared_id or all(
            pair in planned_pairs or pair[0] in removed_features or pair[1] in removed_weights
            for pair in (manifest.missing_pairs if has_all_parts else all_pairs)
        )

    return [
        batch_id
        for batch_id, parts in manifests_by_batch.items()
        if all(is_covered(manifest, len(parts) == manifest.part[1]) for manifest in parts)
    ]


def _list_removed_names(earlier: InputSide, current: InputSide) -> frozenset[str]:
    """A directory that has lost all of its inputs holds another batch, and not a repair."""
    is_same_directory = current.directory is not None and current.directory == earlier.directory
    return (
        earlier.names - current.names if is_same_directory and earlier.names & current.names else frozenset()
    )
