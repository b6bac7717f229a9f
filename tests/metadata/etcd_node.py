"""A coordinator's main process, reduced to its store and its registration. Argument: a configuration file."""

import asyncio
import sys
from pathlib import Path

from privmm.config import CoordinatorConfig, load_config
from privmm.coordinator.control.membership.registration import Membership
from privmm.deploy.coordinator import open_store
from privmm.metadata.catalog import Catalog
from privmm.runtime import configure_logging, die_with_parent, run_service, run_until_stopped


async def hold_connection(reader, writer):
    await reader.read()
    writer.close()


async def serve_node(config):
    async with open_store(config) as store:
        catalog = Catalog(store)
        await catalog.start()
        try:
            await asyncio.start_server(hold_connection, config.endpoint.host, config.endpoint.port)
            print("ready", flush=True)
            await Membership(config, catalog).run()
        finally:
            await catalog.close()


if __name__ == "__main__":
    die_with_parent()
    configure_logging()
    run_service(
        lambda stop: run_until_stopped(stop, serve_node(load_config(Path(sys.argv[1]), CoordinatorConfig)))
    )
