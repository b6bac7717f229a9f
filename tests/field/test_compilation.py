import os
import platform
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import privmm
from privmm.field.tuning import CPU_FEATURES

TEST_DIRECTORY = Path(__file__).parent
PACK_SCRIPT = """
import numpy as np
from privmm.field.packing import pack_residues
print("packed", pack_residues(np.zeros((1, 2), np.int16)).tobytes().hex())
"""


def start_python(*arguments, **environment):
    return subprocess.Popen(
        [sys.executable, *arguments],
        env=os.environ | environment,
        cwd=TEST_DIRECTORY.parents[1],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def wait_for_output(process):
    output, _ = process.communicate()
    assert process.returncode == 0, output
    return output


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the CPU names are x86-64 models")
def test_every_kernel_on_other_cpus():
    """Run this directory's other tests on each instruction set that the host can execute."""
    pad_tests, mac_tests = TEST_DIRECTORY / "test_pad_streams.py", TEST_DIRECTORY / "test_ghash.py"
    all_tests = [TEST_DIRECTORY, "--ignore", __file__]
    targets = [
        ("x86-64", "", [*all_tests, "--ignore", pad_tests]),  # Without AES, there is no such kernel.
        ("haswell", "+avx2,+fma,+aes,+pclmul", all_tests),
        ("haswell", "+avx2,+fma,+aes,+pclmul,+vaes,+vpclmulqdq", [pad_tests, mac_tests]),
        ("skylake-avx512", "+avx512f,+avx512bw,+aes,+pclmul", all_tests),
    ]
    processes = [
        start_python(
            *("-m", "pytest", "-q", "-p", "no:cacheprovider", *arguments),
            NUMBA_CPU_NAME=name,
            NUMBA_CPU_FEATURES=features,
            OPENBLAS_NUM_THREADS="1",
        )
        for name, features, arguments in targets
        if set(filter(None, features.split(","))) <= CPU_FEATURES
    ]
    for process in processes:
        assert " passed" in wait_for_output(process)


def test_no_kernel_emits_an_x86_intrinsic_for_arm64(tmp_path):
    """ARM64 has a feature named `aes` too. The host compiles the code that the features of ARM64 select."""
    script = """
from privmm.field import code_cache
code_cache.TARGET = ("aarch64-unknown-linux-gnu", "neoverse-n1", "+aes,+crc,+neon,+sha2")
from privmm.field.compilation import compile_kernels
from privmm.field.simd import Value
call, names = Value.call, set()
Value.call = lambda self, name, *arguments: names.add(name) or call(self, name, *arguments)
compile_kernels()
print(bool(names), [name for name in names if "x86" in name])
"""
    assert wait_for_output(start_python("-c", script, NUMBA_CACHE_DIR=str(tmp_path))) == "True []\n"


@pytest.mark.parametrize("name", ["AMD_VNNI_TUNING", "AVX512_TUNING", "DEFAULT_TUNING"])
def test_every_tuning_on_this_cpu(name, tmp_path):
    script = f"""
import sys, pytest
from privmm.field import tuning
tuning.TUNING = tuning.{name}
paths = ["tests/field/test_" + name + ".py" for name in ("strassen", "gemm", "ghash", "pad_streams")]
sys.exit(pytest.main(["-q", "-p", "no:cacheprovider", *paths]))
"""
    process = start_python("-c", script, NUMBA_CACHE_DIR=str(tmp_path), OPENBLAS_NUM_THREADS="1")
    assert " passed" in wait_for_output(process)


def copy_package(directory):
    ignore = shutil.ignore_patterns("__pycache__")
    shutil.copytree(Path(privmm.__file__).parent, directory / "privmm", ignore=ignore)


def truncate_to_half(data):
    return data[: len(data) // 2]


def zero_machine_code(data):
    """Zero the start of the object file's first section, which leaves the enclosing pickle valid."""
    start = data.index(b"\x7fELF") + 64
    return data[:start] + bytes(1024) + data[start + 1024 :]


def test_damaged_cache_file_is_compiled_again_and_replaced(tmp_path):
    def run_script():
        return wait_for_output(
            start_python("-c", PACK_SCRIPT, NUMBA_CACHE_DIR=str(tmp_path), NUMBA_DEBUG_CACHE="1")
        )

    run_script()
    for pattern, damage in [
        ("*.nbc", truncate_to_half),
        ("*.nbi", truncate_to_half),
        ("*.nbc", zero_machine_code),
    ]:
        [path] = tmp_path.rglob(pattern)
        path.write_bytes(damage(path.read_bytes()))
        output = run_script()
        assert [output.count(text) for text in ("data saved", "data loaded", "packed fee77f")] == [1, 0, 1]
    assert "data loaded" in run_script()


def test_kernel_runs_without_a_writable_install_or_a_home(tmp_path):
    """Files stand where the cache directories would be, since permissions do not stop root."""
    copy_package(tmp_path)
    for name in ("privmm/field/__pycache__", "home"):
        (tmp_path / name).touch()
    home = str(tmp_path / "home")
    environment = {"PYTHONPATH": str(tmp_path), "HOME": home, "XDG_CACHE_HOME": home, "NUMBA_CACHE_DIR": ""}
    output = wait_for_output(start_python("-c", PACK_SCRIPT, **environment))
    assert "packed fee77f" in output
    assert "kernel_cache_unusable" in output


def test_kernel_runs_when_the_cache_has_no_space(tmp_path):
    script = f"import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100)){PACK_SCRIPT}"
    process = start_python("-B", "-c", script, NUMBA_CACHE_DIR=str(tmp_path))
    assert "packed fee77f" in wait_for_output(process)


def test_concurrent_processes_compile_once_and_a_source_change_invalidates_the_cache(tmp_path):
    copy_package(tmp_path)
    environment = {
        "PYTHONPATH": str(tmp_path),
        "NUMBA_CACHE_DIR": str(tmp_path / "cache"),
        "NUMBA_DEBUG_CACHE": "1",
    }
    for _ in range(2):
        processes = [start_python("-c", PACK_SCRIPT, **environment) for _ in range(3)]
        output = "".join(wait_for_output(process) for process in processes)
        assert [output.count(text) for text in ("data saved", "data loaded", "packed fee77f")] == [1, 2, 3]
        with (tmp_path / "privmm/field/simd.py").open("a") as source_file:
            source_file.write("\n")


def test_compilation_starts_no_threads():
    script = """
import numpy, psutil
thread_count = psutil.Process().num_threads()
from privmm.field.compilation import compile_kernels
compile_kernels()
print(psutil.Process().num_threads() - thread_count)
"""
    assert wait_for_output(start_python("-c", script)) == "0\n"


def test_client_modules_do_not_import_numba():
    script = "import sys, privmm.field.primes, privmm.field.integers; print('numba' in sys.modules)"
    assert wait_for_output(start_python("-c", script)) == "False\n"
