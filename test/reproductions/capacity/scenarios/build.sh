# Sourced by the scripts. run_scenario NAME builds these files with the shared stress harness, and runs one scenario.
set -uo pipefail
scenario_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
run_scenario() {
  build_directory=$(mktemp -d)
  trap 'rm -rf "$build_directory"' EXIT
  export WORK_DIRECTORY=$build_directory/work
  mkdir "$WORK_DIRECTORY"
  cp "$HARNESS_DIRECTORY"/stress/{common,harness,traffic,gateway}.go "$scenario_directory"/*.go "$build_directory"
  (cd "$build_directory" && go mod init github.com/wilhaven/qcmesh/stress 2>/dev/null && go work init . "$QCMESH_SOURCE" && go build -tags reproduction -o stress .) ||
    { echo "ERROR: the scenario does not build"; exit 2; }
  timeout 280 "$build_directory/stress" "$1" | grep --line-buffered -v ' Connect: '
  local exit_status=${PIPESTATUS[0]}
  ((exit_status <= 1)) || { echo "ERROR: scenario $1 exited with status $exit_status"; exit 2; }
  ((exit_status == 1)) || echo PASS
  exit "$exit_status"
}
