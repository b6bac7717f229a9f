"""How many workers may be malicious.

The bound is a fraction of the fleet's names. It says nothing of a part of the fleet: the recipients of a
share, or the workers with a peer port, may include every malicious worker. A name may have several
connections, so a count of connections is no count of workers.
"""

import math
from collections.abc import Iterable
from fractions import Fraction

MALICIOUS_FRACTION = Fraction(1, 10)
"""Promise 5 holds while at most this fraction of the fleet's names is malicious."""


def get_worker_name(key: str) -> str:
    """A worker chooses the instance ID that follows the last slash of its key. Its name is certified."""
    return key.rsplit("/", 1)[0]


def count_names(keys: Iterable[str]) -> int:
    return len(set(map(get_worker_name, keys)))


def count_malicious_workers(fleet_name_count: float) -> int:
    return math.ceil(MALICIOUS_FRACTION * fleet_name_count)


def has_honest_majority(name_count: int, malicious_count: int) -> bool:
    """Whether the honest workers among any `name_count` names must outnumber the malicious ones."""
    return name_count > 2 * malicious_count
