#!/usr/bin/env bash
# usage: many-jobs.sh JOBSxROWS...
#
# For each argument, a night in which JOBS transactions of ROWS rows each are open at once. A row is 330 bytes, and
# compresses well. The tables are loaded once, for the first argument; the nodes start afresh for each night, so that
# their counts and peaks are that night's. Decoders and replicas may open only 1,024 files.
#
# RATE  small transactions a second (40000), over CONNECTIONS (100)    REPLICAS  (3)    Needs curl and jq.
set -euo pipefail
source "$(dirname "$0")/scratch-cluster.sh"
: "${1:?name a night, such as 300x91000}"

bench() {
    "$freshet" bench --primary "$(url 0)" --replica "$(replica_urls)" --jobs "${1%x*}" --job-rows "${1#*x}" \
        --text repetitive --savepoints 10 --rate "${RATE:-40000}" --connections "${CONNECTIONS:-100}" "${@:2}" \
        2>"$scratch/progress" || { tail -n 3 "$scratch/progress" >&2 && false; }
}

start_cluster --replicas "$replicas"
bench "$1" --load-only --loaders 16 >/dev/null
for night; do
    stop_cluster
    start_cluster --replicas "$replicas"
    for name in $(followers); do prlimit --pid "$(node "$name" pid)" --nofile=1024:1024; done

    seed=$RANDOM
    echo -n "$night seed=$seed "
    bench "$night" --skip-load --seed "$seed" --before 5 --after 3 | tail -n 1
    echo "  $(peak_memory)"
    status d1 '.totals | map_values(. / 1e6 | round) as $mb | "  d1, MB: changes \($mb.chunk_change_bytes)"
        + ", received \($mb.received_bytes), to spools \($mb.spool_written_bytes)"
        + ", all writes '"$(($(kernel d1 io wchar) / 1000000)), to the device $(($(kernel d1 io write_bytes) / 1000000))"'"
        + "; mean chunk \(.chunk_change_bytes / ([.chunks, 1] | max) / 1e3 | round) kB"'
done
