# The Slurm script sent the submit host's secrets to the nodes

**Found by** the tester of users' reports, a model, in 0.4.0.

**Symptom.** With `AWS_SECRET_ACCESS_KEY` in the controller's shell, every job's environment held it, so any node could read the cohorts.

**Cause.** `sbatch --export=ALL`.

**Fix.** The script lists the variables that a worker needs. sbatch(1) of 22.05 says that `SLURM_*` variables are always sent, so the script also unsets `SLURM_JWT`.
`env -i` was rejected, because the token would be on its command line.

**Same mistake.** The cloud-init script sends only the token. The controller's commands keep its environment, because a provider's tool needs its keys.

**Test.** `tests/deploy/test_slurm_script.py`. `benchmarks.slurm_fleet --workers 4` ran both nights on Slurm 22.05 with this script, with 32 exact products.
