"""The views that a coordinator's main process sends to its children."""

from collections import defaultdict
from unittest.mock import Mock

from privmm.coordinator.control import supervisor
from privmm.metadata.records import RevocationRecord


def test_transaction_of_revocations_sends_one_view_at_once(monkeypatch):
    for name in ("Child", "AccessReplicator", "ApiProbe"):
        monkeypatch.setattr(supervisor, name, Mock())
    monkeypatch.setattr(supervisor, "find_leader", lambda _: (None, 0))
    tables = defaultdict(dict)
    catalog = Mock(get_all=tables.__getitem__, get=lambda *_: None)
    supervisor.Supervisor(Mock(catalog=catalog, config=Mock(shard_count=0)))
    [observe_change] = catalog.subscribe.call_args.args
    send_message = supervisor.Child.return_value.send_message

    def apply_transaction(changes):
        """Return the revoked serials of each view that `changes` cause."""
        records = tables[RevocationRecord] | changes
        tables[RevocationRecord] = {serial: record for serial, record in records.items() if record}
        send_message.reset_mock()
        for serial, record in changes.items():
            observe_change(RevocationRecord, serial, record)
        return [call.args[0].revoked_serials for call in send_message.call_args_list]

    assert apply_transaction(dict.fromkeys("abc", Mock())) == [set("abc")]
    assert apply_transaction(dict.fromkeys("abc", Mock())) == []
    assert apply_transaction(dict.fromkeys("cd", Mock())) == [set("abcd")]
    assert apply_transaction(dict.fromkeys("ab")) == [set("cd")]
