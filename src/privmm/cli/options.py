"""Option types and options that several commands share."""

import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import click
import msgspec

from privmm.cli.output import start_json_output
from privmm.config import ConfigT, Endpoint, load_config
from privmm.errors import InvalidInputError
from privmm.paths import parse_local_path

FunctionT = TypeVar("FunctionT", bound=Callable[..., Any])
Decorator = Callable[[FunctionT], FunctionT]

POSITIVE_INTEGER = click.IntRange(min=1)
POSITIVE_NUMBER = click.FloatRange(min=0, min_open=True)
DEFAULT_PORT = 7700
_MAX_PORT = 65535


class _LocalPathType(click.Path):
    def convert(self, value: Any, parameter: click.Parameter | None, context: click.Context | None) -> Any:
        try:
            return super().convert(parse_local_path(value), parameter, context)
        except InvalidInputError as error:
            self.fail(str(error), parameter, context)


class _SizeType(click.ParamType[int]):
    name = "size"

    def convert(self, value: Any, parameter: click.Parameter | None, context: click.Context | None) -> int:
        match = re.fullmatch(r"(\d+(?:\.\d+)?) ?(?:([kmgt])(i?))?b?", str(value).lower())
        if match is None:
            self.fail(f"{value!r} is not a size such as 512MiB, 2.5GB or 1000000", parameter, context)
        number, prefix, is_binary = match.groups()
        return int(float(number) * (1024 if is_binary else 1000) ** " kmgt".index(prefix or " "))


class _AddressType(click.ParamType[Endpoint]):
    name = "host:port"

    def split_envvar_value(self, value: str) -> list[str]:
        return value.replace(",", " ").split()

    def convert(
        self, value: Any, parameter: click.Parameter | None, context: click.Context | None
    ) -> Endpoint:
        match = re.fullmatch(r"(?:([A-Za-z0-9._-]+)|\[([0-9A-Fa-f:.]+)\])(?::([0-9]+))?", value)
        port = int(match[3] or DEFAULT_PORT) if match else 0
        if match is None or not 0 < port <= _MAX_PORT:
            self.fail(f"{value!r} is not an address such as db1:7700 or [fd00::1]:7700", parameter, context)
        return Endpoint(match[1] or match[2], port)


PATH = _LocalPathType(path_type=Path)
DIRECTORY = _LocalPathType(file_okay=False, path_type=Path)
EXISTING_PATH = _LocalPathType(exists=True, path_type=Path)
EXISTING_DIRECTORY = _LocalPathType(exists=True, file_okay=False, path_type=Path)
SIZE = _SizeType()
ADDRESS = _AddressType()


def add_option(flag: str, *names: str, **settings: Any) -> Decorator[Any]:
    """Declare an option that the variable PRIVMM_<FLAG> can also set."""
    return click.option(flag, *names, envvar="PRIVMM_" + flag[2:].upper().replace("-", "_"), **settings)


def combine_options(*decorators: Decorator[Any]) -> Decorator[Any]:
    def decorate(function: FunctionT) -> FunctionT:
        for decorator in reversed(decorators):
            function = decorator(function)
        return function

    return decorate


def get_default_directory() -> Path:
    """A user ID without a home directory gets the root directory, as in Docker."""
    data_home = os.environ.get("XDG_DATA_HOME") or os.path.expanduser("~/.local/share").removeprefix("~")
    return Path(data_home, "privmm/cluster")


def load_node_config(path: Path, role: str, config_type: type[ConfigT], **overrides: object) -> ConfigT:
    """Load a configuration file, or the one in a node's directory, and apply the overrides that are set."""
    config = load_config(path / f"{role}.toml" if path.is_dir() else path, config_type)
    changes = {key: value for key, value in overrides.items() if value not in (None, [])}
    fields = msgspec.structs.asdict(config) | {
        key: value.absolute() if isinstance(value, Path) else value for key, value in changes.items()
    }
    try:
        return msgspec.convert(fields, config_type, from_attributes=True)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid setting: {error}") from error


def _select_json(context: click.Context, _: click.Parameter, as_json: bool) -> bool:
    if as_json:
        start_json_output(context)
    return as_json


json_option = add_option(
    "--json", "as_json", is_flag=True, is_eager=True, callback=_select_json, help="Print one JSON document."
)
directory_option = add_option(
    "--directory",
    "-d",
    type=DIRECTORY,
    default=get_default_directory,
    show_default="~/.local/share/privmm/cluster",
    help="The cluster directory.",
)
lifetime_option = add_option(
    "--lifetime-days",
    type=click.FloatRange(0, 3650, min_open=True),
    help="Validity of the certificate. Default: 1 for a worker, and 365 for others.",
)
fleet_options = combine_options(
    add_option("--workers", type=click.IntRange(min=0), help="Number of local workers."),
    add_option(
        "--collusion-threshold",
        "-T",
        type=POSITIVE_INTEGER,
        help="How many workers may pool their shares and learn nothing.",
    ),
    add_option(
        "--coordinators", type=POSITIVE_INTEGER, help="Number of local coordinators; more than 1 needs etcd."
    ),
)
