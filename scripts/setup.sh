# shellcheck shell=bash
# Set-up functions that the other scripts source. They work from the repository's root.
cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit

# Usage: install_debian_packages PACKAGE...
install_debian_packages() {
  local as_root=(env DEBIAN_FRONTEND=noninteractive)
  if ! command -v apt-get >/dev/null; then
    echo "apt-get is missing: install the equivalent of these Debian packages, and run this again: $*" >&2
    exit 1
  fi
  if ((EUID != 0)); then as_root=(sudo "${as_root[@]}"); fi
  echo "Installing $*" >&2
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" apt-get install -qq --yes --no-install-recommends "$@" >/dev/null
}

# Usage: require_programs PROGRAM:PACKAGE...
require_programs() {
  local pair packages=()
  for pair in "$@"; do
    command -v "${pair%:*}" >/dev/null || packages+=("${pair#*:}")
  done
  if ((${#packages[@]})); then install_debian_packages "${packages[@]}"; fi
}

# Usage: run_uv ARGUMENT...
run_uv() {
  local uv=uv
  if ! uv --version >/dev/null 2>&1; then
    uv=build/uv/bin/uv
    if [[ ! -x $uv ]]; then
      python3 -c 'import ensurepip' 2>/dev/null || install_debian_packages python3-venv
      python3 -m venv build/uv
      build/uv/bin/pip install --quiet uv
    fi
  fi
  "$uv" "$@"
}

# Usage: create_environment [UV_SYNC_OPTION...]
# Installs the versions in uv.lock into .venv, and puts .venv/bin first on PATH.
create_environment() {
  run_uv sync --quiet --frozen --inexact --compile-bytecode "$@"
  export PATH="$PWD/.venv/bin:$PATH"
}
