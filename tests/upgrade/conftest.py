from tests.cli.conftest import isolate_environment, run_cli, start_cli

__all__ = ["isolate_environment", "run_cli", "start_cli"]
