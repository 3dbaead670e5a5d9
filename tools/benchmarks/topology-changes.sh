#!/usr/bin/env bash
# Times topology changes on a local cluster under the benchmark's checked load.
# Usage: tools/benchmarks/topology-changes.sh CHANGES [OPTION OF 'bin/benchmark run']...
# CHANGES is none, replace, split or replace,split.
set -euo pipefail
bin_directory=$(dirname "$(readlink -f "$0")")/../../bin
changes=${1:?CHANGES is none, replace, split or replace,split}
work_directory=$(mktemp -d)
data_directory=$work_directory/cluster

run_adrollup() {
  "$bin_directory/adrollup" "$@" --data-dir "$data_directory"
}

time_change() {
  local start_seconds=$SECONDS
  run_adrollup topology "$@" --timeout 10m >/dev/null
  echo "topology $*: $((SECONDS - start_seconds)) s"
}

trap 'run_adrollup local down >/dev/null 2>&1; rm -rf "$work_directory"' EXIT
run_adrollup local up --sites "${SITES:-us-east,ap-south}" --detach >/dev/null
: >"$work_directory/progress"
"$bin_directory/benchmark" run --data-dir "$data_directory" --warmup-seconds 10 "${@:2}" \
  >"$work_directory/summary" 2>>"$work_directory/progress" &
benchmark_pid=$!
while kill -0 "$benchmark_pid" && ! grep -q 'Sending events' "$work_directory/progress"; do
  sleep 1
done
sleep 10

if [[ $changes == *replace* ]]; then
  kill -KILL "$(grep -om1 '^[0-9]*' "$data_directory/run/central-1.pid")"
  time_change replace central-1
fi
if [[ $changes == *split* ]]; then
  time_change split-shard 0
fi

exit_code=0
wait "$benchmark_pid" || exit_code=$?
((exit_code == 0)) || tail -n 5 "$work_directory/progress"
sed -nE 's/.*"node":"([^"]*)".*Finished a repair in ([0-9]+) ms.*unit=(\w+), completedCount=([0-9]+).*/\1 copied \4 \3 in \2 ms/p' \
  "$data_directory"/logs/central-*.log
cat "$work_directory/summary"
exit "$exit_code"
