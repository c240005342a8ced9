#!/usr/bin/env bash
# usage: deep-abort.sh GIGABYTES commit|abort...
#
# For each ending named, one transaction streams GIGABYTES of rows that compress well, all at the same time, beside
# small transactions and reports. `commit` then rolls back to a quarter of the way in, rolls back a tiny savepoint,
# writes more and commits. `abort` rolls back everything.
#
# RATE  small transactions a second (40000)    CONNECTIONS  that send them (200)    REPLICAS  (3)    Needs psql, curl and jq.
set -euo pipefail
source "$(dirname "$0")/scratch-cluster.sh"
rows=$((${1:?how many gigabytes} * 250000))
: "${2:?commit or abort}"
endings=("${@:2}")
declare -A input output xid expected

open_session() {
    mkfifo "$scratch/$1".{in,out}
    psql -XqAt -v ON_ERROR_STOP=1 "$(url 0)" <"$scratch/$1.in" >"$scratch/$1.out" &
    exec {to}>"$scratch/$1.in" {from}<"$scratch/$1.out"
    input[$1]=$to output[$1]=$from
}
send() { printf '%s;\n\\echo done\n' "$2" >&"${input[$1]}"; }
await() { read -r _ <&"${output[$1]}"; }
run() { send "$1" "$2" && await "$1"; }
insert() { echo "INSERT INTO deep_$1 SELECT g, md5(g::text) || repeat('freight ', 495) FROM generate_series($2, $3) g"; }

# on_followers COMMAND...: the largest figure that it prints, given each decoder's and replica's name in turn.
on_followers() { for name in $(followers); do "$@" "$name"; done | sort -g | tail -n 1; }
figure() { status "$2" "$1"; }
spool_kb() { find "$dir/$2/stream/spools" -name "${xid[$1]}.*" -printf '%k\n' | awk '{ sum += $1 } END { print sum + 0 }'; }
written() { for name in $(followers); do status "$name" .totals.spool_written_bytes; done; }

# step SESSION STATEMENT STALE PERCENT: what the statement costs the follower that it costs most. It has arrived when no
# status holds the text STALE, and then no more than PERCENT of the spool's space should stay.
step() {
    local before used began took arrived
    sleep 1.5
    before=$(written) used=$(on_followers spool_kb "$1") began=$(now_ms)
    run "$1" "$2"
    took=$(($(now_ms) - began))
    while [[ $(curl -fsS "${statuses[@]}") == *"$3"* ]]; do :; done
    arrived=$(($(now_ms) - began))
    until (($(on_followers spool_kb "$1") <= used * $4 / 100 || $(now_ms) - began > 90000)); do sleep 0.1; done
    echo -n "$2: $took ms, seen everywhere by $arrived ms; spool $used to $(on_followers spool_kb "$1") kB"
    echo -n " in $(($(now_ms) - began)) ms"
    sleep 1.5
    echo "; wrote $(paste <(written) <(echo "$before") | awk '{ print $1 - $2 }' | sort -g | tail -n 1) B"
}

start_cluster --replicas "$replicas"
mapfile -t statuses < <(for name in $(followers); do echo "http://$(node "$name" http)/status"; done)

# The bench's own job waits for a row that `gate` has locked, so its night lasts just as long as ours.
seed=$RANDOM
bench=("$freshet" bench --primary "$(url 0)" --replica "$(replica_urls)" --rate "${RATE:-40000}" --seed "$seed"
    --connections "${CONNECTIONS:-200}" --job-rows 100000 --savepoints 1 --rollback-share 0)
"${bench[@]}" --load-only >/dev/null 2>&1
open_session gate
run gate 'BEGIN; UPDATE tidewater_invoices SET amount = amount WHERE id = 1'
"${bench[@]}" --skip-load --before 3 --after 3 >"$scratch/report" 2>"$scratch/progress" &
meter=$!
until grep -q 'job running' "$scratch/progress"; do kill -0 "$meter" && sleep 0.1; done

began=$(now_ms)
for ending in "${endings[@]}"; do
    open_session "$ending"
    run "$ending" "CREATE TABLE deep_$ending (id bigint PRIMARY KEY, v text)"
    run "$ending" "BEGIN; $(insert "$ending" 1 1000)"
    xid[$ending]=$(status primary '[.open_transactions[].xid] | max')
done
for ending in "${endings[@]}"; do
    send "$ending" "$(insert "$ending" 1001 $((rows / 4))); SAVEPOINT deep; $(insert "$ending" $((rows / 4 + 1)) "$rows")"
done
for ending in "${endings[@]}"; do await "$ending"; done
echo "streamed $(status primary '[.open_transactions[].received_bytes] | join(" and ")') B in $(($(now_ms) - began)) ms"

for ending in "${endings[@]}"; do
    still_open="\"xid\":${xid[$ending]},"
    if [[ $ending == commit ]]; then
        kept=$((rows / 4 + 1000))
        step commit 'ROLLBACK TO deep' '"cuts":0,' 27
        run commit "SAVEPOINT tiny; $(insert commit -100 -1)"
        step commit 'ROLLBACK TO tiny' '"cuts":1,' 101
        run commit "$(insert commit $((rows / 4 + 1)) "$kept")"
        step commit COMMIT "$still_open" 101
        expected[commit]="$kept|$((kept * (kept + 1) / 2))|$((kept * 3992))"
    else
        step abort ROLLBACK "$still_open" 0
        expected[abort]='0||'
    fi
done
echo "slowest cut: $(on_followers figure '.totals.cut_seconds_max * 1e5 | round / 100') ms"

run gate ROLLBACK
wait "$meter" || { tail -n 5 "$scratch/progress" "$scratch/report" && exit 1; }
echo "seed=$seed $(tail -n 1 "$scratch/report")"
for ending in "${endings[@]}"; do
    seq 0 "$replicas" | while read -r index; do url "$index"; done |
        xargs -P 0 -n 1 psql -XAt -c "SELECT count(*), sum(id), sum(length(v)) FROM deep_$ending" >"$scratch/found"
    found=$(sort -u "$scratch/found")
    [[ $found == "${expected[$ending]}" ]] || { echo "after $ending, found $found, not ${expected[$ending]}" && exit 1; }
done
echo "every node is exact; $(peak_memory)"
