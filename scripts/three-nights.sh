#!/usr/bin/env bash
# Every night rewrites every invoice. Do the disk, the memory and the reports' time stay flat? Stores and logs are
# measured apart, since logs grow by design until they reach --retain. Order keys are recycled, so orders add nothing.
#
# usage: three-nights.sh [NIGHTS [INVOICES [flags of freshet bench]]]
#
# RATE  small transactions a second (5000)    REPLICAS  (3)    RETAIN  --retain (64MB)
# HOLD  the night through which one snapshot is held (none)
set -euo pipefail
# shellcheck source=scripts/scratch-cluster.sh
source "$(dirname "$0")/scratch-cluster.sh"

nights=${1:-3} invoices=${2:-1000000}
shift "$(($# < 2 ? $# : 2))"
start_cluster --replicas "$replicas" --decoders 1 --retain "${RETAIN:-64MB}"
bench=("$freshet" bench --primary "$(url 0)" --replica "$(replica_urls)" --job-rows "$invoices" --customers 100000
    --recycle-orders 50000 --rate "${RATE:-5000}" --before 5 --after 2 "$@")

megabytes() { { du -sm "$@" 2>/dev/null || true; } | awk '{ sum += $1 } END { print sum + 0 }'; }

stores() { megabytes "$dir"/*/store; }

# The vacuum looks for garbage every ten seconds, and a store is larger while it is being rewritten.
settle() {
    local before=
    while [[ $before != "$(stores)" ]]; do
        before=$(stores)
        sleep 12
    done
}

# row LABEL REPORT_MS: each node's store, everything else in its directory, and its resident memory, in MiB.
row() {
    printf '%-8s' "$1"
    jq -r '.nodes[] | "\(.name) \(.data)"' "$dir/cluster.json" | while read -r name data; do
        store=$(megabytes "$data/store")
        printf '%10d%7d%7d' "$store" "$(($(megabytes "$data") - store))" "$(status "$name" '.memory.resident_bytes / 1048576 | floor')"
    done
    printf '%12s\n' "$2"
}

"${bench[@]}" --load-only >/dev/null 2>&1
printf '%-8s' ''
jq -r '.nodes[].name' "$dir/cluster.json" | xargs printf '%24s'
printf '\n%-8s%s%12s\n' MiB "$(printf '     store   logs memory%.0s' $(seq $((replicas + 2))))" 'report, ms'
row loaded -
for ((night = 1; night <= nights; night++)); do
    flags=(--skip-load --json "$scratch/night.json")
    if ((night == ${HOLD:-0})); then flags+=(--hold-snapshot); fi
    "${bench[@]}" "${flags[@]}" >"$scratch/output" 2>&1 || { cat "$scratch/output"; exit 1; }
    jq -r --arg night "$night" '"night \($night): \(.summary)", (.nights[0].replicas | max_by(.first_report.max_ms)
        | "  the slowest first report took \(.first_report.max_ms | round) ms, where \(.usual_report_ms | round) is usual")
    ' "$scratch/night.json" >>"$scratch/summaries"
    settle
    row "night $night" "$(jq '.nights[0].replicas[0].billing_reports.p50_ms' "$scratch/night.json")"
done
cat "$scratch/summaries"
