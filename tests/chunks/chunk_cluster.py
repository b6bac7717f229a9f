"""Coordinators in one process, with real files and mutual TLS, and one SQLite store in place of etcd."""

import asyncio
import contextlib
import errno
import os
import shutil

import aiohttp
import msgspec
from aiohttp import web

from privmm.chunks.copies import COPIES_PATH, CopyQuery, list_local_copies
from privmm.chunks.preservation import Preserver
from privmm.chunks.replication import ChunkReplicator
from privmm.chunks.server import create_data_application
from privmm.chunks.transfer import ChunkTransfer
from privmm.config import CoordinatorConfig, Endpoint, EtcdConfig
from privmm.coordinator.api import create_api_application
from privmm.coordinator.context import Context
from privmm.coordinator.control.access.policy import admit_coordinator
from privmm.coordinator.control.maintenance import run_maintenance
from privmm.coordinator.control.membership.registration import Membership
from privmm.coordinator.telemetry import Telemetry
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import CoordinatorRecord
from privmm.metadata.sqlite import SqliteStore
from privmm.protocol.identity import create_client_context, create_transport_context
from privmm.protocol.tls_sockets import accept_tls_connections
from tests import waiting
from tests.api.harness import create_listeners

HOST = "127.0.0.1"


async def wait_until_async(predicate, timeout_s=30):
    await waiting.wait_until_async(predicate, timeout_s)


def create_config(directory, authority, name, listener, is_replicated=True):
    credential_directory = directory / name / "credential"
    authority.issue(credential_directory, "coordinator", name, hosts=[HOST])
    return CoordinatorConfig(
        name=name,
        endpoint=Endpoint(HOST, listener.getsockname()[1] - Endpoint(HOST, 0).get_data_port(0)),
        credential_directory=credential_directory,
        data_directory=directory / name / "data",
        collusion_threshold=1,
        etcd=EtcdConfig(credential_directory=credential_directory) if is_replicated else None,
        repair_delay_s=1.0,
    )


def create_record(config):
    return CoordinatorRecord(name=config.name, endpoint=config.endpoint, shard_count=config.shard_count)


def create_session(credential_directory):
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=create_client_context(credential_directory))
    )


async def serve_application(config, application, listener):
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    stack = contextlib.AsyncExitStack()
    stack.push_async_callback(runner.cleanup)
    context = create_transport_context(config.credential_directory)
    await stack.enter_async_context(accept_tls_connections(runner.server, listener, context))
    return stack


class Node:
    def __init__(self, cluster, name, is_replicated):
        self.cluster = cluster
        self.name = name
        # The node keeps its ports while it is stopped, so no request can reach another program.
        self.api_listener, self.listener = create_listeners()
        self.config = create_config(cluster.directory, cluster.authority, name, self.listener, is_replicated)
        self.chunk_directory = self.config.data_directory / "chunks"
        self.is_resumed = asyncio.Event()
        self.tasks = []
        self.runner = None

    async def start(self, with_maintenance=True):
        self.is_resumed.set()
        self.catalog = Catalog(self.cluster.store)
        await self.catalog.start()
        self.replicator = replicator = ChunkReplicator(self.config)
        self.preserver = Preserver(replicator.store, self.catalog)
        await self.preserver.load_state(self.name)
        coordinators = self.catalog.get_all(CoordinatorRecord)
        self.catalog.subscribe(lambda *_: replicator.set_coordinators(list(coordinators.values())))
        membership = Membership(msgspec.structs.replace(self.config, etcd=None), self.catalog)
        self.context = Context(
            self.config,
            self.catalog,
            membership,
            replicator,
            Telemetry,
            save_checkpoint=self.preserver.save_checkpoint,
        )

        @web.middleware
        async def wait_for_resume(request, handler):
            await self.is_resumed.wait()
            return await handler(request)

        application = create_data_application(
            self.config, replicator, self.cluster.revoked_serials.__contains__
        )
        application.middlewares.insert(0, wait_for_resume)
        self.runner = await serve_application(self.config, application, self.listener.dup())

        async def list_copies(request):
            query = msgspec.json.decode(await request.read(), type=CopyQuery)
            await self.preserver.save_checkpoint(query.checkpoint_revision)
            return web.json_response(await list_local_copies(replicator, query))

        api = web.Application(middlewares=[wait_for_resume])
        api.router.add_post(COPIES_PATH, list_copies)
        if self.cluster.serves_api:
            await admit_coordinator(self.config, self.catalog)
            api = create_api_application(self.context)
            api.middlewares.insert(0, wait_for_resume)
        await self.runner.enter_async_context(
            await serve_application(self.config, api, self.api_listener.dup())
        )
        self.tasks = [asyncio.create_task(membership.run())]
        await wait_until_async(lambda: membership.is_registered)
        if with_maintenance:
            self.start_maintenance()

    def start_maintenance(self):
        self.tasks.append(asyncio.create_task(run_maintenance(self.context, self.preserver)))

    async def stop(self, wipe=False):
        if self.runner is not None:
            for task in self.tasks:
                task.cancel()
                with contextlib.suppress(asyncio.CancelledError):
                    await task
            await self.runner.aclose()
            await self.replicator.close()
            await self.catalog.close()
            self.runner = None
        if wipe:
            shutil.rmtree(self.config.data_directory)

    def fill_disk(self):
        def fail_write(*_):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

        self.replicator.store._write_file = fail_write

    def list_files(self):
        return {path.name for path in self.chunk_directory.iterdir() if path.is_file()}

    def flip_bit(self, chunk_id, offset=-1):
        path = self.chunk_directory / chunk_id
        content = bytearray(path.read_bytes())
        content[offset] ^= 1
        path.write_bytes(content)


class ChunkCluster:
    def __init__(self, directory, node_count=3, with_maintenance=False, serves_api=False):
        self.directory = directory
        self.serves_api = serves_api
        self.authority = CertificateAuthority.create(directory / "authority")
        self.revoked_serials = set()
        self.nodes = [Node(self, f"c{index}", node_count > 1) for index in range(node_count)]
        self._with_maintenance = with_maintenance
        self._sessions = []

    async def __aenter__(self):
        self.store = SqliteStore(self.directory / "metadata.sqlite")
        self.catalog = Catalog(self.store)
        await self.catalog.start()
        for node in self.nodes:
            await node.start(self._with_maintenance)
        for node in self.nodes:
            await node.catalog.synchronize()
        self.client = ChunkTransfer(self.create_session("client"))
        self.client.set_coordinators([create_record(node.config) for node in self.nodes])
        return self

    async def __aexit__(self, *_):
        for session in self._sessions:
            await session.close()
        for node in self.nodes:
            await node.stop()
            node.listener.close()
        await self.catalog.close()
        await self.store.close()

    def create_session(self, role):
        name = f"{role}-{len(self._sessions)}"
        self.authority.issue(self.directory / name, role, name, point=int(role == "worker"))
        self._sessions.append(create_session(self.directory / name))
        return self._sessions[-1]

    def get_node(self, name):
        return next(node for node in self.nodes if node.name == name)

    async def write_record(self, record_type, name, record):
        assert await self.catalog.transact({}, {(record_type, name): record})
