# A second `coordinator run` removed the running coordinator's etcd member

**Found by** the storage tester, a model. It is the same bug as [duplicate_coordinator](duplicate_coordinator.md).
