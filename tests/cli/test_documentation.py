"""The examples of the README and of docs/. tests/api/test_http.py runs those of docs/api.md."""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import click
import numpy as np
import pandas as pd
import pytest

from privmm.cli.main import root_group
from tests.deploy.helpers import create_factors

REPOSITORY = Path(__file__).parents[2]
PAGES = [REPOSITORY / "README.md", *sorted((REPOSITORY / "docs").glob("*.md"))]


def find_examples(page, language):
    return re.findall(
        rf"^```{language}\n(.*?)^```", (REPOSITORY / page).read_text(), re.DOTALL | re.MULTILINE
    )


@pytest.fixture
def run_example(run_cli):
    """Run the page's shell example that starts a cluster."""

    def run_script(page):
        [script] = [example for example in find_examples(page, "sh") if "privmm cluster up" in example]
        path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
        subprocess.run(["bash", "-euc", script], env=os.environ | {"PATH": path}, check=True)

    yield run_script
    run_cli("cluster", "down")


def test_readme_shell_example(run_example):
    run_example("README.md")
    assert [Path("scores/north__heart.csv").read_text()] == find_examples("README.md", "csv")
    assert pd.read_parquet("one.parquet").values.tolist() == [["007", 14.5], ["655", 15.25]]


def test_readme_python_example():
    [example] = find_examples("README.md", "python")
    variables = {}
    exec(example, variables)
    assert variables["scores"].shape == (1000, 4) and variables["scores"].dtype == np.float64


def test_command_line_example_runs_on_the_cluster_that_the_readme_created(run_example, run_cli):
    run_cli("cluster", "init")
    a, b, expected = create_factors(0)
    for path, values in (("features.npy", a), ("cohorts/a.npy", a), ("models/b.npy", b)):
        Path(path).parent.mkdir(exist_ok=True)
        np.save(path, values)
    np.savetxt("weights.csv", b / 4, delimiter=",")
    run_example("docs/cli.md")
    np.testing.assert_array_equal(np.loadtxt("scores.csv", delimiter=","), expected / 4)
    np.testing.assert_array_equal(np.load("scores/a__b.npy"), expected)


def test_every_documented_command_and_flag_exists():
    """Covers the commands that need other machines. test_deployment.py runs their steps on loopback."""
    scripts = "".join(example for page in PAGES for example in find_examples(page, "sh")).replace("\\\n", " ")
    lines = re.findall(r"(?:^|\$\()privmm ([^#)|\n]*)", scripts, re.MULTILINE)
    lines += [line for page in PAGES for line in re.findall(r"`privmm ([a-z][^`]*)`", page.read_text())]
    commands = list(map(shlex.split, lines))
    assert len(commands) > 30
    for words in commands:
        command, arguments = root_group, list(words)
        while isinstance(command, click.Group) and arguments and not arguments[0].startswith("-"):
            assert arguments[0] in command.commands, words
            command = command.commands[arguments.pop(0)]
        flags = {flag for parameter in command.params for flag in parameter.opts}
        assert {word.partition("=")[0] for word in arguments if word.startswith("-")} <= flags, words


def test_readme_lists_every_page():
    for page in PAGES[1:]:
        assert f"(docs/{page.name})" in PAGES[0].read_text()
