#!/bin/bash
# Runs one privmm worker on each node of a Slurm partition while there is work.
# Usage: run-fleet.sh PARTITION --max-workers N [OPTIONS OF privmm fleet run]
# Run it on a trusted submit host, with PRIVMM_PROFILE set to a provisioner's directory.
# benchmarks/slurm_fleet.py tests it with Slurm 22.05, of Debian 12.
set -euo pipefail

export SBATCH_PARTITION=${1:?give a partition} SQUEUE_PARTITION=$1 SCANCEL_PARTITION=$1
shift
# A worker's key and shares must be on its own node's disk. A shared directory would pool all shares.
export PRIVMM_NODE_DISK=${PRIVMM_NODE_DISK:-/var/tmp}

# The nodes are untrusted, so they get only these variables. sbatch also sends every SLURM_* variable.
export PRIVMM_NODE_VARIABLES=PRIVMM_JOIN,PATH,LD_LIBRARY_PATH,PYTHONPATH
PRIVMM_NODE_VARIABLES+=,PRIVMM_MEMORY,PRIVMM_THREADS,PRIVMM_DISK,PRIVMM_PEER_PORT,PRIVMM_ADDRESS
unset SLURM_JWT

# The worker's name is its node's, so a node has one evaluation point, and an excluded node is not used again.
# sbatch passes PRIVMM_JOIN in the job's environment. A requeued job would repeat a used token.
# shellcheck disable=SC2016
launch='sbatch --quiet --export="$PRIVMM_NODE_VARIABLES" --exclusive --no-requeue --chdir="$PRIVMM_NODE_DISK" \
  --nodelist="$PRIVMM_WORKER_NAME" --job-name="privmm-$PRIVMM_WORKER_NAME" --output="privmm-%N.log" \
  --wrap="exec privmm worker run --data-directory privmm-$PRIVMM_WORKER_NAME"'
# shellcheck disable=SC2016
terminate='scancel --me --name="privmm-$PRIVMM_WORKER_NAME"'
# A pipe would hide a failure of squeue.
# shellcheck disable=SC2016
list='jobs=$(squeue --me --noheader --format=%j) && echo "$jobs" | sed -n "s/^privmm-//p"'

names=$(sinfo --noheader --Node --partition="$SBATCH_PARTITION" --format=%N)
exec privmm fleet run --launch "$launch" --terminate "$terminate" --list "$list" --names "${names:?no node}" "$@"
