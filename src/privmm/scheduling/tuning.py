"""The scheduler's tuning values. journal/scheduler-policies.md leads to the evidence."""

# What the scheduler believes of the fleet.

MIN_MEASURED_FRACTION = 1 / 3
"""A quantile is used once more than this fraction of the fleet has a measurement. Of fewer reports, the
malicious ones could set it."""
FULL_SPEED_QUANTILE = 0.7
"""The report that counts as full speed: above the slowed half, and below the malicious workers' claims."""
CAPACITY_QUANTILE = 0.2
"""The reported memory and disk that shares are sized for: nearly all have them, whatever the malicious
claim."""
MIN_CACHE_FRACTION = 1 / 64
"""Of the median cache. A smaller report does not shorten the lookahead of the other workers."""
THREAD_QUANTILES = (0.11, *(tenth / 10 + 0.05 for tenth in range(1, 9)), 0.89)
"""One for each tenth of the fleet. The outer two are just beyond the reach of the malicious workers."""
SLOW_SIZE_FRACTION = 0.5
"""Of the fleet's speed per thread. Machines of a size that reaches less are planned for as smaller ones."""
DEFAULT_MACS_PER_SECOND = 5e10
DEFAULT_LINK_BYTES_PER_SECOND = 2.5e8
"""Of a typical worker, until the fleet has been measured."""
SHARD_BYTES_PER_SECOND = 5e8
"""The rate at which one shard's core sends shares or receives pieces. Its link may be slower."""
MESSAGE_LATENCY_S = 0.02
"""From a command to a worker until the report of its piece, without the task itself."""
MAX_COMMAND_DELAY_S = 0.5
"""A command that is not urgent waits this long for another."""
PACE_INTERVAL_S = 0.25
"""Reports are gathered for this long before the quantiles are computed again."""
SHARD_JOIN_FRACTION = 0.9
SHARD_LEAVE_FRACTION = 0.5
"""A worker is usable only if it reaches every live shard. So a shard becomes live once nearly as many workers
reach it as reach any other, and stays so until half do not."""

# The window of open cells.

CONSUMER_MEMORY_FRACTION = 0.5
"""Of the shards' memory for cells: the blocks of all consumers, which each get an equal quota."""
MAX_BORROWING_FACTOR = 3
"""While that memory has room, a consumer may use this many times its quota. Otherwise the jobs of all
consumers would advance together, and a worker would need all their shares of B in memory at once."""
MAX_LAG_BLOCKS_PER_SHARD = 3
"""Times the cluster's shards: about one window. Others take the work of a machine that is further behind."""
REMOTE_BLOCK_MEMORY_FRACTION = 0.25
"""Of one shard's memory for cells: the initial limit of a consumer's blocks on other machines."""
MAX_READABLE_FRACTION = 0.5
"""Of a consumer's blocks. If more are decoded and wait for it, its reads are the limit."""
URGENT_MEMORY_FRACTION = 0.1
"""A cell may exceed a shard's capacity by this much if a less urgent class fills it, so small jobs never
wait."""
HOME_SHARD_LEAD = 1.5
"""In open cells: the preference for the shard that has a stripe's projection, and so computes its checks."""
REMOTE_SHARD_PENALTY = 0.5
"""In open cells: it only breaks ties, so that a consumer's machine gets no more than its part of the work."""
MIN_PRELOAD_BYTES = 32 << 20
"""A smaller share is read from a worker's disk while the task before it runs, and needs no notice."""

# Tasks.

MIN_QUEUE_LENGTH = 2
"""A worker computes one task while the piece of the last one leaves."""
DISK_READ_TASK_COUNT = 4
"""Further tasks, which a worker runs while others wait for a large share of side b from its disk.
It also reports their pieces together."""
QUEUE_MEMORY_FRACTION = 0.5
"""Of a worker's memory: the shares and pieces of its queued tasks, which it cannot evict."""
EXPRESS_SPARE_FRACTION = 0.25
"""Of R: the extra tasks of an express cell, which then waits for no straggler."""
EXPRESS_QUEUE_S = 0.1
"""The service time of the express tasks that a worker may hold, unless the measured round trip is longer."""
EXPRESS_ROUND_TRIP_COUNT = 1.5
"""Its tasks after the first may also last this long: a piece, the shard's report, and the next command."""
LATE_FACTOR = 1.25
"""A task is late at this multiple of its expected time, and of the time that the cell's quorum took."""
IDLE_FLEET_FRACTION = 2 / 3
IDLE_LATE_FACTOR = 2
"""Once that fraction of the fleet is idle, a race costs nothing. A task is then late this many task times
after its cell's last piece."""
MAX_SPARE_TASKS_PER_PIECE = 3
"""For each piece that a cell lacks. Otherwise a cell with many late tasks would take all the idle workers."""
OVERDUE_FACTOR = 4.0
"""A task is overdue at this multiple of its expected time and of the cell's median. A slowed worker needs
3."""
MIN_SAMPLE_FRACTION = 0.4
"""Of R: the pieces among which the malicious workers are a minority, so that the median is honest."""
MAX_OVERDUE_FRACTION = 0.25
"""Of the fleet. If more workers seem overdue, the likely cause is a slow shard."""
FREE_INTERRUPTION_COUNT = 1
"""A worker may give up its work this often between two verified pieces, as in a restart. It is then
overdue."""
MIN_CHECK_INTERVAL_FRACTION = 1 / 8
"""Of a task's expected time: the precision of its deadlines. One check then covers many tasks."""
MAX_CHECK_INTERVAL_S = 0.5
"""The precision of STALL_TIMEOUT_S."""

# Running ahead of the window.

HELD_PIECE_MEMORY_FRACTION = 0.1
"""Of a worker's memory: the finished pieces that it keeps outside its queue. In the main job that is a lead
of about 100 cells, which evens out speeds that change by the minute."""
MAX_EARLY_CELL_COUNT = 256
"""Bounds the cost of `advance` where pieces are small."""

# New plans.

STALL_TIMEOUT_S = 2.0
"""The least wait before a new plan. A worker reconnects in less."""
STALL_FACTOR = 2 * OVERDUE_FACTOR
"""The wait is also this multiple of the slowest piece: a task becomes overdue, and so does its
replacement."""
TRANSFER_TIMEOUT_S = 30.0
"""The most that the shares of other cells add to the wait. A worker that takes none keeps them in transit.
A task whose piece waits for collectors is overdue this much later."""
MAX_REFUSED_FRACTION = 0.05
"""Of the fleet. If holder limits shut out more, new sharings are considered."""

# Shares.

MAX_LOOKAHEAD_CELL_COUNT = 1024
LOOKAHEAD_CELLS_PER_CHANGE = 128
"""Shares are sent for this many cells ahead. Each change of the window pays for rebuilding a part of that."""
PACED_LOOKAHEAD_BLOCK_COUNT, PACED_BLOCK_COUNT = 2700, 1920
"""A dealt input's stripes are ordered from this far ahead of its first job, evenly over so many blocks."""
LOOKAHEAD_CACHE_FRACTION = 0.6
"""Of a worker's cache. The rest keeps shares that later cells use again, which a longer lookahead would
evict."""
ACTIVE_SHARE_MEMORY_FRACTION = 0.9
"""Of a worker's memory: the shares of side b in use, and all in transit. The rest is for stripes in use."""
WAVE_QUORUM_FRACTION = 1 / 3
"""A wave starts once this fraction of its recipients has link capacity. It exceeds MALICIOUS_FRACTION, so
malicious workers cannot start one, and is below the fraction at full speed, so slow ones cannot delay it."""
MAX_WAVE_LOAD = 2
"""A wave also includes the workers with up to this many times a full downlink on order, which saves a
wave."""
ORDER_LATENCY_S = 0.05
"""From an order until its first tile. A downlink has at least this much on order, and a segment this much
work."""
MAX_SEGMENT_S = 10.0
"""A longer segment would leave other shards idle, and hold its plaintext's memory for too long."""
SEGMENT_BACKLOG_S = 1.0
"""A shard with less to send takes another long segment. It lasts for two of the shard's reports."""
SEGMENT_MOVE_FACTOR = 1.5
"""Another shard starts a long segment again if its rest would take this multiple of the usual time."""
DECODING_LOAD_FACTOR = 4
"""A byte of a block that is being decoded counts as this many that its machine has yet to send."""
FREE_LOSS_COUNT = 2
"""After this many shares lost in use, a worker waits for the next: ORDER_LATENCY_S, doubled for each loss."""
MAX_PAUSE_EXPONENT = 10
"""Bounds that wait to about a minute."""
MAX_LOSS_CREDIT = 8
"""The losses that verified pieces excuse in advance. An honest worker with a full cache may evict several
shares just before their tasks reach it."""

# Dealers and collectors.

ROLE_PAUSE_S, ROLE_PAUSE_MEMORY_S = 60.0, 3600.0
"""A pause is twice as long as the last, unless that ended over ROLE_PAUSE_MEMORY_S ago."""
MIN_FLEET_PAUSE_S, MAX_FLEET_PAUSE_S = 30.0, 480.0
"""Nobody deals or collects for this long after a dealing has timed out for most recipients. The pause doubles
if the last one ended under MAX_FLEET_PAUSE_S ago."""
MAX_FORCED_COST_FACTOR = 4
"""Of a direct copy for every worker. Few dealers allow few slices, and would each get the whole sharing."""

# The placement of shares on slow links.

HALF_WEIGHT_CELL_INDEX = 256
"""The cell this far ahead weighs half as much as the most urgent one."""
SCARCITY_EXPONENT = 8
"""A cell with h > R holders weighs (R / h) to this power, and any other cell 1."""
SLOW_LINK_FRACTION = 0.6
"""A worker counts as slow below this fraction of a fast one's link rate, or of the shares that it holds."""
FIRST_SHARE_WEIGHT = 0.1
"""The part of a cell's weight that a share earns if the worker lacks the cell's other share."""

ADVANCE_INTERVALS_S = (0.001, 0.002, 0.004, 0.008, 0.008, 0.008, 0.008, 0.024)
"""By the smallest job's size class: events are gathered for this long after an `advance`."""
