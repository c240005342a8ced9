#!/usr/bin/env bash
# Whether jobs outrun a replica that has few cores, and what each of their rows costs it.
set -euo pipefail

usage() {
    cat >&2 <<'USAGE'
usage: small-replica.sh night|cost [flags of freshet bench]

night  40,000 small transactions a second, and reports, beside JOBS (4) jobs of ROWS (4000000) each, flat out
cost   those jobs alone: the replica's processor time and written bytes for each row, until it has gone quiet

The replica is confined to CORES (0,1), and has the default memory. FRESHET_SEAL_SIZE=0 has it keep every row in RocksDB.
FRESHET, PORT and TMPDIR are as in scratch-cluster.sh.

example: CORES=0-3 small-replica.sh night --job-order random
USAGE
    exit 2
}

[[ ${1:-} =~ ^(night|cost)$ ]] || usage
scenario=$1 jobs=${JOBS:-4} rows=${ROWS:-4000000}
shift
# shellcheck source=scripts/scratch-cluster.sh
source "$(dirname "$0")/scratch-cluster.sh"

bench() {
    "$freshet" bench --primary "$(url 0)" --jobs "$jobs" --job-rows "$rows" "$@" 2>"$scratch/log" || { cat "$scratch/log" >&2 && false; }
}

processor_ms() { awk -v ticks="$(getconf CLK_TCK)" '{ print int(($14 + $15) * 1000 / ticks) }' "/proc/$(node r1 pid)/stat"; }

# Twelve seconds at under a tenth of a core: longer than the store waits before it folds.
await_quiet() {
    local quiet=0 before
    while ((quiet < 4)); do
        before=$(processor_ms)
        sleep 3
        if (($(processor_ms) - before < 300)); then quiet=$((quiet + 1)); else quiet=0; fi
    done
}

start_cluster --replicas 1 --primary-memory 12GB --retain 4GB
taskset --all-tasks --pid --cpu-list "${CORES:-0,1}" "$(node r1 pid)" >/dev/null
bench --load-only >/dev/null
await_quiet

if [[ $scenario == night ]]; then
    bench --skip-load --replica "$(url 1)" --rate 40000 --recycle-orders 250000 "$@"
else
    processor_before=$(processor_ms) written_before=$(kernel r1 io wchar)
    bench --skip-load --connections 0 --before 0 --after 0 "$@" >/dev/null
    await_quiet
    echo "each row: $((($(processor_ms) - processor_before) * 1000000 / (jobs * rows))) ns," \
        "$((($(kernel r1 io wchar) - written_before) / (jobs * rows))) bytes written"
    "$freshet" verify "$(node primary http)" "$(node r1 http)" | tail -n 1
fi
peak_memory && echo
