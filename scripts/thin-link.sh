#!/usr/bin/env bash
# usage: thin-link.sh MBIT [flags of freshet bench]
#
# A night with the link into the replica capped at MBIT megabits a second, in one queue that both lanes share. While
# the job is open, a transaction of 5 MB commits every few seconds.
#
# MODEST  how many of those (5)    Needs root, iproute2, psql, curl and jq.
set -euo pipefail
if [[ -z ${INSIDE:-} ]]; then INSIDE=1 exec unshare --net "$0" "$@"; fi
source "$(dirname "$0")/scratch-cluster.sh"
mbit=${1:?how many megabits a second}
shift

ip link set lo up mtu 9000
start_cluster --replicas 1 --decoders 1
load=(bench --primary "$(url 0)" --replica "$(url 1)" "$@")
"$freshet" "${load[@]}" --load-only >/dev/null 2>&1
psql -Xq "$(url 0)" -c 'CREATE TABLE modest (id bigint PRIMARY KEY, v text)'
until [[ $(psql -XAt "$(url 1)" -c 'SELECT count(*) FROM modest' 2>/dev/null) == 0 ]]; do sleep 0.1; done

# Only what the decoder sends from its peer port goes through the cap.
peer=$(node d1 peer)
tc qdisc add dev lo root handle 1: htb default 1
tc class add dev lo parent 1: classid 1:1 htb rate 100gbit quantum 65536 burst 10m cburst 10m
tc class add dev lo parent 1: classid 1:2 htb rate "${mbit}mbit" quantum 65536 burst 64k cburst 64k
tc filter add dev lo parent 1: protocol ip u32 match ip sport "${peer##*:}" 0xffff flowid 1:2

"$freshet" "${load[@]}" --skip-load 2>/dev/null >"$scratch/report" &
meter=$!
is_open() { [[ $(status primary '.open_transactions | length') -gt 0 ]]; }
until is_open; do sleep 0.1; done
for ((round = 0; round < ${MODEST:-5}; round++)); do
    sleep 2
    is_open || break
    last=$((round * 16000 + 16000))
    psql -Xq "$(url 0)" -c "INSERT INTO modest SELECT g, repeat(md5(g::text), 9) FROM generate_series($last - 15999, $last) g"
    began=$(now_ms)
    until [[ -n $(psql -XAt "$(url 1)" -c "SELECT id FROM modest WHERE id = $last") ]]; do :; done
    echo -n "5 MB visible after $(($(now_ms) - began)) ms; the job's backlog is "
    sent=$(status d1 '.open_transactions[0].received_bytes // 0')
    echo "$(((sent - $(status r1 '.open_transactions[0].received_bytes // 0')) / 1000000)) MB"
    status r1 '.cause // empty'
done
wait "$meter"
grep -E '^ +(before|during) the job|job over' "$scratch/report"
tail -n 1 "$scratch/report"
