"""The health check and Prometheus metrics. They expose counts only."""

import contextlib
from collections.abc import Iterator
from importlib.metadata import version

from aiohttp import web
from cryptography import x509
from prometheus_client import CONTENT_TYPE_LATEST, PROCESS_COLLECTOR, Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, InfoMetricFamily
from prometheus_client.registry import Collector

from privmm.coordinator.api.operations import describe_cluster, describe_workers, read_cluster_status
from privmm.coordinator.api.reports import NodeReport, create_local_report
from privmm.coordinator.api.routing import ApiState, Call, RouteTable
from privmm.coordinator.control.holders import count_holders
from privmm.metadata.records import CoordinatorRecord, RetirementRecord, SharingSetRecord
from privmm.protocol.authorization import IDENTITY_KEY
from privmm.protocol.identity import CA_FILE_NAME, CERTIFICATE_FILE_NAME, Identity
from privmm.protocol.operations_api import Health

LOW_DISK_FRACTION = 0.05
_VERSION = version("privmm")

routes = RouteTable()


class _ApiCollector(Collector):
    """Reads only this coordinator's memory, so that a scrape works without a quorum."""

    def __init__(self, api: ApiState, scraper: Identity) -> None:
        self._api = api
        self._scraper = scraper

    def collect(self) -> Iterator[Metric]:
        report = create_local_report(self._api.context)
        cluster, node = describe_cluster(self._api, [report]), report.coordinator
        coordinator_count = len(self._api.catalog.get_all(CoordinatorRecord))
        sets = self._api.catalog.get_all(SharingSetRecord).values()
        for name, description, value in (
            ("coordinators", "Registered coordinators", coordinator_count),
            ("is_leader", "Whether this coordinator is the leader", node.is_leader),
            ("collusion_threshold", "Workers that may collude", cluster.collusion_threshold),
            ("matrices", "Stored matrices", cluster.matrix_count),
            ("sharing_sets", "Live sets of sharings", len(sets)),
            ("max_sharing_holders", "Most holders of one sharing", max(map(count_holders, sets), default=0)),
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
        yield InfoMetricFamily("privmm_build", "The version of this coordinator", {"version": _VERSION})
        yield self._collect_expiries(report)
        yield from PROCESS_COLLECTOR.collect()

    def _collect_expiries(self, report: NodeReport) -> Metric:
        """The role "client" is the scraper's own certificate, and "worker" the earliest of an active one."""
        config = self._api.context.config
        workers = describe_workers(self._api.catalog, [report])
        expiries = {"client": self._scraper.expires_at}
        paths = {
            "coordinator": config.credential_directory / CERTIFICATE_FILE_NAME,
            "authority": config.credential_directory / CA_FILE_NAME,
        } | ({"etcd": config.etcd.credential_directory / CERTIFICATE_FILE_NAME} if config.etcd else {})
        for role, path in paths.items():
            with contextlib.suppress(OSError, ValueError):  # An operator may be copying the file.
                certificate = x509.load_pem_x509_certificate(path.read_bytes())
                expiries[role] = certificate.not_valid_after_utc.timestamp()
        if times := [
            w.certificate_expires_at for w in workers if w.state == "active" and w.certificate_expires_at
        ]:
            expiries["worker"] = min(times)
        gauge = GaugeMetricFamily(
            "privmm_certificate_expiry_timestamp_seconds", "When a certificate expires", labels=["role"]
        )
        for role, expires_at in expiries.items():
            gauge.add_metric([role], expires_at)
        return gauge


@routes.add("GET", "/metrics", role="monitor", reply_media_type="text/plain")
async def get_metrics(call: Call) -> web.Response:
    """Return this coordinator's metrics in the Prometheus text format."""
    body = generate_latest(_ApiCollector(call.api, call.request[IDENTITY_KEY]))
    return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})


@routes.add("GET", "/health", role="monitor")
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
    if cluster.is_restoring:
        problems.append("a restore is unfinished, so no job runs")
    if error := call.api.access_state.error:
        problems.append(f"revocations would not survive the loss of the metadata store: {error}")
    return Health(status="degraded" if problems else "ok", problems=problems)
