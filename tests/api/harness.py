"""Coordinator APIs and data servers on a background thread, over one SQLite store and real mutual TLS.

No dispatcher runs: `finish_job` stores a product that NumPy computed, so tests control every transition.
"""

import asyncio
import contextlib
import errno
import http.client
import json
import os
import socket
import threading
import time

import msgspec
import numpy as np
from aiohttp import web

from privmm.chunks.preservation import Preserver
from privmm.chunks.replication import ChunkReplicator
from privmm.chunks.server import create_data_application
from privmm.client import Client
from privmm.config import ClientConfig, CoordinatorConfig, Endpoint, EtcdConfig
from privmm.coordinator.api import create_api_application
from privmm.coordinator.context import Context
from privmm.coordinator.control.access.policy import admit_coordinator
from privmm.coordinator.control.jobs.job_table import JobTable
from privmm.coordinator.control.jobs.streams import Streams
from privmm.coordinator.control.maintenance import run_maintenance
from privmm.coordinator.control.membership.registration import Membership
from privmm.coordinator.telemetry import Telemetry
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.errors import ClusterUnavailableError
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import CoordinatorRecord, Counters, JobRecord, MatrixRecord, ResultRecord
from privmm.metadata.sqlite import SqliteStore
from privmm.protocol.api import REQUEST_ID_HEADER
from privmm.protocol.identity import create_client_context, create_server_context
from tests import waiting

HOST = "127.0.0.1"


def wait_until(predicate, timeout_s=30):
    return waiting.wait_until(predicate, timeout_s)


def create_listeners():
    """Return the sockets of an API port and its first data port."""
    while True:
        api_listener = socket.create_server((HOST, 0))
        data_port = Endpoint(HOST, api_listener.getsockname()[1]).get_data_port(0)
        try:
            return api_listener, socket.create_server((HOST, data_port))
        except (OSError, OverflowError):
            api_listener.close()


class LaggingStore:
    """Delays the watch, or refuses every call as a store without a quorum does."""

    def __init__(self, store):
        self._store = store
        self.watch_delay_s = 0.0
        self.has_quorum = True

    def __getattr__(self, name):
        if not self.has_quorum:
            raise ClusterUnavailableError("the metadata store has no quorum")
        return getattr(self._store, name)

    async def watch(self, revision):
        async for entries in self._store.watch(revision):
            await asyncio.sleep(self.watch_delay_s)
            yield entries


class Node:
    """`mode` is "running", "paused" (holds requests), "crashed" or "lossy" (drops API replies)."""

    def __init__(self, harness, name, is_replicated):
        self.listeners = create_listeners()
        credential_directory = harness.issue_credential("coordinator", name, hosts=[HOST])
        self.config = CoordinatorConfig(
            name=name,
            endpoint=Endpoint(HOST, self.listeners[0].getsockname()[1]),
            credential_directory=credential_directory,
            data_directory=harness.directory / f"{name}-data",
            collusion_threshold=1,
            etcd=EtcdConfig(credential_directory=credential_directory) if is_replicated else None,
        )
        self.telemetry = Telemetry()
        self.mode = "running"
        self.paths = []
        self.held_request_count = 0
        """Of clients' API requests. Other coordinators send requests in the background at any time."""

    async def start(self, store, resources):
        self.store = LaggingStore(store)
        self.catalog = catalog = Catalog(self.store)
        await catalog.start()
        resources.push_async_callback(catalog.close)
        await admit_coordinator(self.config, catalog)
        self.chunks = chunks = ChunkReplicator(self.config)
        resources.push_async_callback(chunks.close)
        coordinators = catalog.get_all(CoordinatorRecord)
        catalog.subscribe(lambda *_: chunks.set_coordinators(list(coordinators.values())))
        membership = Membership(msgspec.structs.replace(self.config, etcd=None), catalog)
        streams = Streams(JobTable(1, lambda message: None), None)
        context = Context(self.config, catalog, membership, chunks, lambda: self.telemetry, lambda: streams)
        applications = (
            create_api_application(context),
            create_data_application(self.config, chunks, lambda serial: False),
        )
        for application, listener in zip(applications, self.listeners, strict=True):
            application.middlewares.insert(0, self._inject_faults)
            runner = web.AppRunner(application, shutdown_timeout=0.1)
            await runner.setup()
            resources.push_async_callback(runner.cleanup)
            tls = create_server_context(self.config.credential_directory)
            await web.SockSite(runner, listener, ssl_context=tls).start()
        for coroutine in (membership.run(), run_maintenance(context, Preserver(chunks.store, catalog))):
            task = asyncio.create_task(coroutine)
            resources.push_async_callback(asyncio.wait, [task])
            resources.callback(task.cancel)
        await catalog.wait_until(lambda: membership.is_registered, 30)

    def fill_disk(self):
        async def fail_write(*_):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

        self.chunks.store.write = fail_write

    @web.middleware
    async def _inject_faults(self, request, handler):
        self.paths.append(request.path)
        transport = request.transport
        if self.mode == "paused":
            if request.path.startswith("/v1/"):
                # A paused process finds the whole request in its socket, although the client has left.
                await request.read()
                request = self._keep_identity(request)
            is_from_client = REQUEST_ID_HEADER in request.headers
            self.held_request_count += is_from_client
            while self.mode == "paused":
                await asyncio.sleep(0.01)
            try:
                return await handler(request)
            finally:
                self.held_request_count -= is_from_client
        if self.mode == "crashed":
            transport.abort()
            return web.Response()
        response = await handler(request)
        if self.mode == "lossy" and request.path.startswith("/v1/"):
            transport.abort()
        return response

    @staticmethod
    def _keep_identity(request):
        extra_info = {"peercert": request.transport.get_extra_info("peercert")}

        class ClosedTransport:
            get_extra_info = staticmethod(extra_info.get)

        class DelayedRequest(type(request)):
            __slots__ = ()
            transport = ClosedTransport()

        request.__class__ = DelayedRequest
        return request


class Harness:
    def __init__(self, directory, node_count):
        self.directory = directory
        self.authority = CertificateAuthority.create(directory / "authority")
        self.nodes = [Node(self, f"c{index}", node_count > 1) for index in range(node_count)]
        self.credential_directory = self.issue_credential("client", "analyst")
        self.finishes_jobs = False
        self._clients = contextlib.ExitStack()
        self._resources = contextlib.AsyncExitStack()
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)

    def __enter__(self):
        self._thread.start()
        self.run(self._start())
        return self

    def __exit__(self, *_):
        self._clients.close()
        for node in self.nodes:
            node.mode, node.store.has_quorum = "running", True
        self.run(self._stop())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result(60)

    def issue_credential(self, role, name, **options):
        self.authority.issue(self.directory / name, role, name, **options)
        return self.directory / name

    def connect(self, nodes=None, credential_directory=None, **options):
        """Return a client that tries `nodes` in the given order."""
        endpoints = [node.config.endpoint for node in nodes or self.nodes]
        config = ClientConfig(
            credential_directory=credential_directory or self.credential_directory, coordinators=endpoints
        )
        client = self._clients.enter_context(Client(config, **options))
        client._connection.transport._endpoints = endpoints
        return client

    def send_request(self, method, path, body=None, credential_directory=None, headers=None):
        """Return the status and body of one raw request to the first node."""
        context = create_client_context(credential_directory or self.credential_directory)
        port = self.nodes[0].config.endpoint.port
        with contextlib.closing(http.client.HTTPSConnection(HOST, port, context=context)) as connection:
            is_raw = body is None or isinstance(body, bytes)
            connection.request(method, path, body if is_raw else json.dumps(body), headers or {})
            response = connection.getresponse()
            return response.status, response.read()

    def get_records(self, record_type):
        async def read_records():
            await self.catalog.synchronize()
            return dict(self.catalog.get_all(record_type))

        return self.run(read_records())

    def finish_job(self, job_id, state="succeeded", row_count=None, **fields):
        """Store the first `row_count` rows of the product, and set the job's state."""
        self.run(self._finish_job(job_id, state, row_count, fields))

    def set_job_state(self, job_id, state, **fields):
        """Store no product."""
        finished_at = None if state in ("queued", "running") else time.time()
        job = self.get_records(JobRecord)[job_id]
        job = msgspec.structs.replace(job, state=state, finished_at=finished_at, **fields)
        self.run(self.catalog.transact({}, {(JobRecord, job_id): job}))

    async def _start(self):
        store = SqliteStore(self.directory / "metadata.sqlite")
        self._resources.push_async_callback(store.close)
        self.catalog = Catalog(store)
        await self.catalog.start()
        self._resources.push_async_callback(self.catalog.close)
        self._tasks = set()
        self.catalog.subscribe(self._dispatch_job)
        for node in self.nodes:
            await node.start(store, self._resources)
        for node in self.nodes:
            await node.catalog.synchronize()

    async def _stop(self):
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._resources.aclose()

    def _dispatch_job(self, record_type, name, record):
        if self.finishes_jobs and isinstance(record, JobRecord) and record.state == "queued":
            self._tasks.add(asyncio.create_task(self._finish_job(name, "succeeded", None, {})))

    async def _finish_job(self, job_id, state, row_count, fields):
        await self.catalog.synchronize()
        job, revision = self.catalog.get(JobRecord, job_id), self.catalog.get_revision(JobRecord, job_id)
        if job is None or job.is_terminal:
            return
        chunks = next(node for node in self.nodes if node.mode == "running").chunks
        writes = {
            (JobRecord, job_id): msgspec.structs.replace(job, state=state, finished_at=time.time(), **fields)
        }
        matrices = [self.catalog.get(MatrixRecord, matrix_id) for matrix_id in (job.a_id, job.b_id)]
        if 0 not in job.shape:
            a, b = [await chunks.read_region(m.chunks, (0, m.shape[0]), (0, m.shape[1])) for m in matrices]
            product = a[:row_count].astype(np.int64) @ b.astype(np.int64)
            stored = await chunks.write_matrix(job.run_id, product, 0, 0, -(-job.magnitude_bits // 8))
            writes[ResultRecord, f"{job.run_id}/0-0"] = ResultRecord(
                run_id=job.run_id,
                rows=(0, len(product)),
                columns=(0, job.shape[2]),
                chunks=tuple(stored),
                counters=Counters(100, 50, 3, 1),
            )
        await self.catalog.transact({(JobRecord, job_id): revision}, writes)
