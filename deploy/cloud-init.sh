#!/bin/bash
# User data for a worker machine, which cloud-init runs once as root. The image holds privmm in /opt/privmm,
# the user privmm and privmm-worker.service. Replace the placeholder with this machine's own join token.
set -euo pipefail
umask 077

token='JOIN_TOKEN'
root=${PRIVMM_ROOT:-} # A directory that stands for /, to try this script without changing the machine.

if [[ $token != privmm1.* ]]; then
  echo "the user data holds no join token: create one with 'privmm worker token'" >&2
  exit 1
fi

# systemd reads this file as root, so the token appears in no command line and no unit file.
mkdir -p "$root/etc/systemd/system/privmm-worker.service.d"
printf 'PRIVMM_JOIN=%s\n' "$token" >"$root/etc/privmm-worker.env"
cat >"$root/etc/systemd/system/privmm-worker.service.d/join.conf" <<UNIT
[Service]
EnvironmentFile=$root/etc/privmm-worker.env
ExecStart=
ExecStart=$root/opt/privmm/bin/privmm worker run --data-directory $root/var/lib/privmm-worker
UNIT
chmod 644 "$root/etc/systemd/system/privmm-worker.service.d/join.conf"

systemctl daemon-reload
# A start that waited could deadlock with cloud-init's own boot stage.
systemctl enable --now --no-block privmm-worker
