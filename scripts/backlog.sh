#!/usr/bin/env bash
# How fast a replica applies small transactions: from a backlog, and on one core.
set -euo pipefail

usage() {
    cat >&2 <<'USAGE'
usage: backlog.sh drain|region|bulk|one-core [SECONDS [flags of freshet bench]]

drain     pauses a replica while the primary works flat out for SECONDS (10), then times its catching up
region    the same for all three replicas of a second region, which is fed through one of them
bulk      the same for one job of ROWS (3000000) invoices, flat out, however long that takes
one-core  confines a replica to one core (CORE, default 0), and offers 40,000 transactions a second. Two more replicas
          follow, and the decoders' processor time is given too

FRESHET, PORT and TMPDIR are as in scratch-cluster.sh.

example: backlog.sh region 300 --rate 40000
USAGE
    exit 2
}

[[ ${1:-} =~ ^(drain|region|bulk|one-core)$ ]] || usage
scenario=$1 seconds=${2:-10}
shift $(($# < 2 ? 1 : 2))
# shellcheck source=scripts/scratch-cluster.sh
source "$(dirname "$0")/scratch-cluster.sh"

jobs=(--jobs 0) rows=${ROWS:-3000000}
if [[ $scenario == bulk ]]; then jobs=(--job-rows "$rows" --rollback-share 0 --customers 1000); fi

bench() { "$freshet" bench --primary "$(url 0)" "${jobs[@]}" "$@" 2>"$scratch/log" || { cat "$scratch/log" >&2 && false; }; }

# load RATE [flags]: the given rate, unless the flags have one.
load() {
    if [[ " ${*:2} " != *' --rate '* ]]; then set -- "$@" --rate "$1"; fi
    bench --skip-load --connections 256 --readers 0 --before "$seconds" --after 0 "${@:2}"
}

await_replica() { psql -Xq -o /dev/null "$(url "$1")" -c "WAIT FOR LSN '$(psql -XAt "$(url 0)" -c 'SELECT pg_current_wal_lsn()')'"; }

commits() { status primary .totals.commits; }

processor_ms() { awk -v ticks="$(getconf CLK_TCK)" '{ print int(($14 + $15) * 1000 / ticks) }' "/proc/$(node "$1" pid)/stat"; }

# Over the middle of the load, since the bench reads every table before and after it.
sample() {
    local names=(r1 d1 d2) before=() index began from
    while (($(commits) < commits_before + 10000)); do sleep 0.2; done
    began=$(now_ms) from=$(commits)
    for index in "${!names[@]}"; do before+=("$(processor_ms "${names[index]}")"); done
    sleep $((seconds * 2 / 3))
    echo -n "at $((($(commits) - from) * 1000 / ($(now_ms) - began))) a second, of a core:"
    for index in "${!names[@]}"; do
        echo -n " ${names[index]} $((($(processor_ms "${names[index]}") - before[index]) * 100 / ($(now_ms) - began)))%"
    done
    echo
}

replicas=(1)
if [[ $scenario == region ]]; then
    replicas=(4 5 6)
    start_cluster --replicas 6 --regions 2 --retain 20GB
elif [[ $scenario == one-core ]]; then
    start_cluster --replicas 3 --retain 20GB
else
    start_cluster --replicas 1 --retain 20GB
fi
bench --load-only >/dev/null
pids=()
for index in "${replicas[@]}"; do
    await_replica "$index"
    pids+=("$(node "r$index" pid)")
done
first=r${replicas[0]} unit=transaction
commits_before=$(commits) processor_before=$(processor_ms "$first")

if [[ $scenario == one-core ]]; then
    taskset --all-tasks --pid --cpu-list "${CORE:-0}" "${pids[0]}" >/dev/null
    sample &
    sampler=$!
    load 40000 --replica "$(url 1)" "$@" | tail -n 1
    wait "$sampler"
    exit
else
    trap 'kill -CONT "${pids[@]}"; remove_cluster' EXIT
    kill -STOP "${pids[@]}"
    if [[ $scenario == bulk ]]; then
        bench --skip-load --connections 0 --before 0 --after 0 --json "$scratch/night.json" "$@" >/dev/null
        made=$rows took=$(jq '.nights[0].jobs.time.max_ms | ceil' "$scratch/night.json") unit=row
    else
        load 0 "$@" >/dev/null
        made=$(($(commits) - commits_before)) took=$((seconds * 1000))
    fi
    resumed=$(now_ms)
    kill -CONT "${pids[@]}"
    echo "primary: $made ${unit}s in $took ms, $((made * 1000 / took)) a second"
    for index in "${replicas[@]}"; do
        await_replica "$index"
        took=$(($(now_ms) - resumed))
        echo "r$index: level after $took ms, $((made * 1000 / took)) a second, new base backups $(($(status "r$index" .totals.seeds) - 1))"
    done
fi
echo "$first: $((($(processor_ms "$first") - processor_before) * 1000000 / made)) ns of processor time for each $unit"
