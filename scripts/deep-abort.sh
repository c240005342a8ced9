#!/usr/bin/env bash
# usage: deep-abort.sh GIGABYTES commit|abort SECONDS
#
# Streams GIGABYTES of rows that compress well in one transaction, beside SECONDS of small transactions. Then either
# rolls back to a quarter of the way in, rolls back a tiny savepoint, writes more and commits; or aborts it all.
# Needs psql, curl and jq.
set -euo pipefail
source "$(dirname "$0")/scratch-cluster.sh"
rows=$((${1:?how many gigabytes} * 250000)) ending=${2:?commit or abort} seconds=${3:?how many seconds}

start_cluster --replicas 1 --decoders 1
load=(bench --primary "$(url 0)" --replica "$(url 1)" --jobs 0 --rate "${RATE:-40000}")
"$freshet" "${load[@]}" --load-only >/dev/null 2>&1
"$freshet" "${load[@]}" --skip-load --before "$seconds" 2>/dev/null >"$scratch/report" &
meter=$!

coproc JOB { psql -XqAt -v ON_ERROR_STOP=1 "$(url 0)"; }
run() { echo "$1; SELECT 'done';" >&"${JOB[1]}" && read -r _ <&"${JOB[0]}"; }
insert() { run "INSERT INTO deep SELECT g, md5(g::text) || repeat('freight ', 495) FROM generate_series($1, $2) g"; }
space() { du -sk "$dir/$1/stream/spools" | cut -f 1; }

# Times a statement, and what it costs the decoder and the replica. The second argument is a jq test of their status.
step() {
    local name written=() used=() began
    sleep 1
    for name in d1 r1; do written+=("$(status "$name" .totals.spool_written_bytes)") used+=("$(space "$name")"); done
    began=$(now_ms)
    run "$1"
    echo -n "$1: $(($(now_ms) - began)) ms"
    for name in d1 r1; do until [[ $(status "$name" "$2") == true ]]; do :; done; done
    sleep 3
    set -- 0
    for name in d1 r1; do
        echo -n "; $name wrote $(($(status "$name" .totals.spool_written_bytes) - written[$1])) B"
        echo -n ", spools ${used[$1]} to $(space "$name") kB in 3 s"
        set -- 1
    done
    echo
}

run 'CREATE TABLE deep (id bigint PRIMARY KEY, v text); BEGIN'
began=$(now_ms)
insert 1 $((rows / 4))
run 'SAVEPOINT deep'
insert $((rows / 4 + 1)) "$rows"
echo "streamed $(status d1 '.open_transactions[0].received_bytes') B in $(($(now_ms) - began)) ms"
expected='0|'
if [[ $ending == commit ]]; then
    step 'ROLLBACK TO deep' '.totals.cuts == 1'
    run 'SAVEPOINT tiny'
    insert -100 -1
    step 'ROLLBACK TO tiny' '.totals.cuts == 2'
    kept=$((rows / 4 + 1000))
    insert $((rows / 4 + 1)) "$kept"
    step COMMIT '.open_transactions == []'
    expected="$kept|$((kept * (kept + 1) / 2))"
else
    step ROLLBACK '.open_transactions == []'
fi
kill -0 "$meter" || { echo "the small transactions ended before the job; give more seconds"; exit 1; }
for name in d1 r1; do echo "$name: slowest cut $(status "$name" '.totals.cut_seconds_max * 1000') ms"; done
wait "$meter"
tail -n 1 "$scratch/report"
found=$(psql -XAt "$(url 1)" -c 'SELECT count(*), sum(id) FROM deep')
[[ $found == "$expected" ]] || { echo "the replica has $found, not $expected"; exit 1; }
echo "the replica is exact; peak memory $(for name in primary d1 r1; do status "$name" .memory.peak_bytes; done | xargs)"
