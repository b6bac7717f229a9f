"""Which records reference each chunk, and which chunks each coordinator holds, updated with each change."""

import weakref
from collections.abc import Callable, Mapping

import msgspec

from privmm.metadata.catalog import Catalog, RecordKey
from privmm.metadata.records import Chunk, Record

CHUNK_FIELDS = ("chunks", "label_chunks")


def replace_holders(record: Record, get_holders: Callable[[Chunk], tuple[str, ...]]) -> Record:
    changes = {
        field: tuple(msgspec.structs.replace(chunk, holders=get_holders(chunk)) for chunk in chunks)
        for field in CHUNK_FIELDS
        if (chunks := getattr(record, field, ()))
    }
    return msgspec.structs.replace(record, **changes)


class ChunkIndex:
    """It agrees with the catalog at every await, because the catalog calls its subscribers synchronously."""

    def __init__(self, catalog: Catalog) -> None:
        self.references: dict[str, dict[RecordKey, Chunk]] = {}
        self.chunk_ids_by_holder: dict[str, set[str]] = {}
        self.single_holder_ids: set[str] = set()
        """Chunks that list fewer than two holders."""
        self._chunks_by_record: dict[RecordKey, Mapping[str, Chunk]] = {}
        self._subscribers: list[Callable[[str], None]] = []
        for record_type in Record.__subclasses__():
            for name, record in catalog.get_all(record_type).items():
                self._update_record(record_type, name, record)
        catalog.subscribe(self._update_record)

    def subscribe(self, callback: Callable[[str], None]) -> None:
        """Call `callback` with the ID of each chunk that gains or loses a reference or a holder."""
        self._subscribers.append(callback)

    def get_chunk(self, chunk_id: str) -> Chunk | None:
        """Return the chunk as its first record lists it, or None if no record references it."""
        return next(iter(self.references.get(chunk_id, {}).values()), None)

    def _update_record(self, record_type: type[Record], name: str, record: Record | None) -> None:
        key = (record_type, name)
        previous = self._chunks_by_record.pop(key, {})
        current = {chunk.id: chunk for field in CHUNK_FIELDS for chunk in getattr(record, field, None) or ()}
        if current:
            self._chunks_by_record[key] = current
        for chunk_id in previous.keys() | current.keys():
            if previous.get(chunk_id) != current.get(chunk_id):
                self._update_reference(chunk_id, key, current.get(chunk_id))

    def _update_reference(self, chunk_id: str, key: RecordKey, chunk: Chunk | None) -> None:
        if previous := self.get_chunk(chunk_id):
            self.single_holder_ids.discard(chunk_id)
            for holder in set(previous.holders):
                self.chunk_ids_by_holder[holder].remove(chunk_id)
                if not self.chunk_ids_by_holder[holder]:
                    del self.chunk_ids_by_holder[holder]
        references = self.references.setdefault(chunk_id, {})
        if chunk is None:
            del references[key]
        else:
            references[key] = chunk
        if current := self.get_chunk(chunk_id):
            for holder in current.holders:
                self.chunk_ids_by_holder.setdefault(holder, set()).add(chunk_id)
            if len(set(current.holders)) < 2:
                self.single_holder_ids.add(chunk_id)
        else:
            del self.references[chunk_id]
        for callback in self._subscribers:
            callback(chunk_id)


_indexes = weakref.WeakKeyDictionary[Catalog, ChunkIndex]()


def get_chunk_index(catalog: Catalog) -> ChunkIndex:
    """Return the one index of a started `catalog`."""
    if catalog not in _indexes:
        _indexes[catalog] = ChunkIndex(catalog)
    return _indexes[catalog]
