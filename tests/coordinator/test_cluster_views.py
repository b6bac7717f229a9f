"""The views that a coordinator's main process sends to its children."""

from collections import defaultdict
from unittest.mock import Mock

import pytest

from privmm.coordinator.control import supervisor
from privmm.metadata.records import ExclusionRecord, RevocationRecord


@pytest.mark.parametrize(
    ("record_type", "field_name"),
    [(RevocationRecord, "revoked_serials"), (ExclusionRecord, "excluded_workers")],
)
def test_transaction_sends_one_view_at_once(monkeypatch, record_type, field_name):
    for name in ("Child", "AccessReplicator", "ApiProbe"):
        monkeypatch.setattr(supervisor, name, Mock())
    monkeypatch.setattr(supervisor, "find_leader", lambda _: (None, 0))
    tables = defaultdict(dict)
    catalog = Mock(get_all=tables.__getitem__, get=lambda *_: None)
    monkeypatch.setattr(supervisor, "load_issuer_name", str)
    supervisor.Supervisor(Mock(catalog=catalog, config=Mock(shard_count=0)))
    [observe_change] = catalog.subscribe.call_args.args
    send_message = supervisor.Child.return_value.send_message

    def apply_transaction(changes):
        """Return `field_name` of each view that `changes` cause."""
        records = tables[record_type] | changes
        tables[record_type] = {serial: record for serial, record in records.items() if record}
        send_message.reset_mock()
        for serial, record in changes.items():
            observe_change(record_type, serial, record)
        return [getattr(call.args[0], field_name) for call in send_message.call_args_list]

    assert apply_transaction(dict.fromkeys("abc", Mock())) == [set("abc")]
    assert apply_transaction(dict.fromkeys("abc", Mock())) == []
    assert apply_transaction(dict.fromkeys("cd", Mock())) == [set("abcd")]
    assert apply_transaction(dict.fromkeys("ab")) == [set("cd")]
