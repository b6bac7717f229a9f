import subprocess
import sys
import sysconfig
import venv
import zipfile
from pathlib import Path

import pytest

from privmm import Job
from privmm.cli import demo

REPOSITORY = Path(__file__).parents[2]


def test_demo_passes_from_a_wheel_outside_the_checkout(tmp_path):
    subprocess.run(
        [sys.executable, "-m", "hatchling", "build", "-t", "wheel", "-d", tmp_path],
        cwd=REPOSITORY,
        check=True,
    )
    [wheel] = tmp_path.glob("*.whl")
    assert "privmm/client/status_page/static/index.html" in zipfile.ZipFile(wheel).namelist()
    venv.create("environment", symlinks=True)
    # This reuses the dependencies, but not the .pth file among them that points to the checkout.
    [site_directory] = Path("environment").glob("lib/python*/site-packages")
    (site_directory / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
    python = tmp_path / "environment/bin/python"
    subprocess.run([python, "-m", "installer", wheel], check=True)
    module_path = subprocess.check_output([python, "-c", "import privmm; print(privmm.__file__)"], text=True)
    assert Path(module_path).is_relative_to(tmp_path)
    output = subprocess.check_output([python.with_name("privmm"), "demo", "--workers", "20"], text=True)
    assert "all 2 liars, and none of the 18 honest workers" in output and "The demo passed" in output
    assert "between them" in output


@pytest.mark.parametrize(("fault", "message"), [("product", "differs"), ("exclusion", "worker-3")])
def test_demo_fails_on_a_wrong_product_or_exclusion(run_cli, monkeypatch, fault, message):
    monkeypatch.setattr(demo, "_SHAPE", (20, 10, 5))
    if fault == "product":
        get_result = Job.result
        monkeypatch.setattr(Job, "result", lambda job: get_result(job) + 1)
    else:
        monkeypatch.setattr(demo, "_get_excluded_names", lambda client: {"worker-0", "worker-3"})
    assert message in run_cli("demo", "--workers", 4, exit_code=1).stderr
