"""The Slurm script gives the untrusted nodes their settings, and nothing else of the submit host's."""

import os
import subprocess
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).parents[2] / "deploy/slurm/run-fleet.sh"
STUBS = {
    "sinfo": "print('node1')",
    # Runs the launch command once, as the controller would.
    "privmm": """import os, subprocess, sys
variables = {"PRIVMM_JOIN": "token", "PRIVMM_WORKER_NAME": "node1"}
command = sys.argv[sys.argv.index("--launch") + 1]
subprocess.run(command, shell=True, env=os.environ | variables, check=True)""",
    # Prints the names that reach a job, by the rules of --export in sbatch(1).
    "sbatch": """import os, sys
names = next((item[9:] for item in sys.argv if item.startswith("--export=")), "ALL").split(",")
print(*(name for name in os.environ if "ALL" in names or name in names or name.startswith("SLURM_")))""",
}


def test_nodes_get_only_the_token_and_the_settings_of_a_worker(tmp_path):
    for name, source in STUBS.items():
        (tmp_path / name).write_text(f"#!{sys.executable}\n{source}\n")
        (tmp_path / name).chmod(0o755)
    names = ["AWS_SECRET_ACCESS_KEY", "SLURM_JWT", "PRIVMM_PROFILE", "PRIVMM_MEMORY", "PRIVMM_PEER_PORT"]
    environment = dict.fromkeys(names, "value") | {"PATH": f"{tmp_path}:{os.defpath}"}
    output = subprocess.check_output([SCRIPT_PATH, "night"], env=environment, text=True)
    assert set(output.split()) == {"PATH", "PRIVMM_JOIN", "PRIVMM_MEMORY", "PRIVMM_PEER_PORT"}
