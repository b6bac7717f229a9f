"""The health check and Prometheus metrics. They expose counts only."""

from collections.abc import Iterator

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, PROCESS_COLLECTOR, Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from privmm.coordinator.api.operations import describe_cluster, read_cluster_status
from privmm.coordinator.api.reports import create_local_report
from privmm.coordinator.api.routing import ApiState, Call, RouteTable
from privmm.metadata.records import CoordinatorRecord, RetirementRecord
from privmm.protocol.operations_api import Health

LOW_DISK_FRACTION = 0.05

routes = RouteTable()


class _ApiCollector(Collector):
    """Reads only this coordinator's memory, so that a scrape works without a quorum."""

    def __init__(self, api: ApiState) -> None:
        self._api = api

    def collect(self) -> Iterator[Metric]:
        report = create_local_report(self._api.context)
        cluster, node = describe_cluster(self._api, [report]), report.coordinator
        coordinator_count = len(self._api.catalog.get_all(CoordinatorRecord))
        for name, description, value in (
            ("coordinators", "Registered coordinators", coordinator_count),
            ("is_leader", "Whether this coordinator is the leader", node.is_leader),
            ("collusion_threshold", "Workers that may collude", cluster.collusion_threshold),
            ("matrices", "Stored matrices", cluster.matrix_count),
            ("under_replicated_chunks", "Chunks short of copies", cluster.replication.under_replicated_count),
            ("open_stripes", "Stripes in progress on this coordinator", node.open_stripe_count),
            ("disk_free_bytes", "Free space for the data directory", node.disk_free_bytes),
            ("disk_size_bytes", "Size of the data directory's file system", node.disk_total_bytes),
        ):
            yield GaugeMetricFamily(f"privmm_{name}", description, value)
        for name, counts in (("jobs", cluster.job_counts), ("workers", cluster.worker_counts)):
            gauge = GaugeMetricFamily(f"privmm_{name}", f"Number of {name} by state", labels=["state"])
            for state, count in counts.items():
                gauge.add_metric([state], count)
            yield gauge
        totals = report.telemetry.totals
        for name, description, value in (
            ("sent_bytes", "Bytes sent to workers", totals.sent_bytes),
            ("received_bytes", "Bytes received from workers", totals.received_bytes),
            ("accepted_pieces", "Pieces that passed verification", totals.accepted_piece_count),
            ("rejected_pieces", "Pieces that failed verification", totals.rejected_piece_count),
        ):
            yield CounterMetricFamily(f"privmm_{name}", description, value)
        responses = CounterMetricFamily("privmm_api_responses", "API responses", labels=["status"])
        for status, count in self._api.response_counts.items():
            responses.add_metric([str(status)], count)
        yield responses
        yield from PROCESS_COLLECTOR.collect()


@routes.add("GET", "/metrics", reply_media_type="text/plain")
async def get_metrics(call: Call) -> web.Response:
    """Return this coordinator's metrics in the Prometheus text format."""
    body = generate_latest(_ApiCollector(call.api))
    return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})


@routes.add("GET", "/health")
async def get_health(call: Call) -> Health:
    """Answer 200 if this coordinator reaches the metadata store, with any problems; otherwise 503."""
    cluster, _ = await read_cluster_status(call.api)
    problems = []
    active_count, required_count = cluster.worker_counts["active"], 2 * cluster.collusion_threshold + 1
    if active_count < required_count:
        problems.append(f"{active_count} workers are active, and a private job needs {required_count}")
    if cluster.replication.under_replicated_count:
        problems.append(f"{cluster.replication.under_replicated_count} chunks are under-replicated")
    reachable_names = {node.name for node in cluster.coordinators if node.is_reachable}
    etcd = call.api.context.config.etcd
    expected_names = {node.name for node in cluster.coordinators} | set(etcd.members if etcd else ())
    expected_names -= call.api.catalog.get_all(RetirementRecord).keys()
    problems += [f"coordinator {name} is unreachable" for name in sorted(expected_names - reachable_names)]
    problems += [
        f"the etcd member of {name} is stopped or rejoining"
        for name in cluster.replication.unavailable_etcd_members
        if name in reachable_names
    ]
    problems += [
        f"coordinator {node.name} has only {node.disk_free_bytes} bytes of free disk space"
        for node in cluster.coordinators
        if node.disk_free_bytes < LOW_DISK_FRACTION * node.disk_total_bytes
    ]
    return Health(status="degraded" if problems else "ok", problems=problems)
