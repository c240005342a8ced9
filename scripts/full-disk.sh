#!/usr/bin/env bash
# Gives each role a small file system of its own, and fills it while writes flow: first from outside, each role in
# turn, running and starting, and then with the database's own rows. It mounts tmpfs, so it needs root.
set -euo pipefail
# shellcheck source=scripts/scratch-cluster.sh
source "$(dirname "$(realpath "$0")")/scratch-cluster.sh"

roles=(primary d1 r1)
trap 'for name in "${roles[@]}"; do umount --lazy "$dir/$name"; done; remove_cluster' EXIT
for name in "${roles[@]}"; do
    mkdir -p "$dir/$name"
    mount -t tmpfs -o "size=${SIZE:-600m}" tmpfs "$dir/$name"
done
start_cluster --replicas 1 --decoders 1

sql() { psql "$(url "$1")" -qAtX -v VERBOSITY=verbose -c "$2"; }
fail() { echo "FAILED: $*" && tail -n 8 "$dir"/*.log && exit 1; }
await() {
    local began && began=$(now_ms)
    until eval "$2" &>/dev/null; do
        (($(now_ms) - began < 60000)) || fail "$1"
        sleep 0.02
    done
    echo "  $1: $(($(now_ms) - began)) ms"
}
# Bounded, since a filler that outlives its tmpfs would otherwise fill the real disk.
fill() { head -c 600M /dev/zero >>"$dir/$1/filler" 2>/dev/null || sleep 0.01; }
says_full() { [[ $(status "$1" .cause) == *"is full"* ]]; }
insert() { sql 0 "INSERT INTO $1 SELECT g, md5(g::text) || md5((g + 0.5)::text) FROM generate_series(1, $2) g"; }
has_room() { insert counted 1 && echo 1 >>"$scratch/acknowledged"; }
agree() { [[ $(sql 0 'SELECT count(*) FROM counted') == "$(sql 1 'SELECT count(*) FROM counted')" ]]; }

# Small and large transactions, until told to stop.
write() {
    while [[ ! -e $scratch/stop ]]; do
        if insert counted "$1" 2>>"$scratch/errors"; then echo "$1" >>"$scratch/acknowledged"; fi
        sleep 0.05
    done
}

sql 0 'CREATE TABLE counted (n int, v text)'
for name in "${roles[@]}"; do
    echo "another program fills the disk of $name"
    rm -f "$scratch/stop"
    write 1 &
    write 20000 &
    sleep 1.5
    # It goes on taking whatever the node gives back.
    while [[ ! -e $scratch/stop ]]; do fill "$name"; done &
    await "status names the cause" "says_full $name"
    sleep 10
    for node in 0 1; do timeout 10 psql "$(url $node)" -qAtXc 'SELECT count(*) FROM counted' >/dev/null || fail "a read"; done
    touch "$scratch/stop" && sleep 0.1 && rm "$dir/$name/filler"
    wait
    await "it takes writes" has_room
    await "the replica has caught up" agree
done

for name in "${roles[@]}"; do
    echo "$name starts on a disk that is full"
    kill -9 "$(node "$name" pid)" && sleep 0.5
    while :; do fill "$name"; done &
    filler=$! && sleep 1
    eval "setsid --fork $(node "$name" 'argv | @sh')" >>"$dir/$name.log" 2>&1
    await "status names the cause" "says_full $name"
    sleep 3 && kill "$filler" && sleep 0.1 && rm "$dir/$name/filler"
    await "it takes writes" has_room
    await "the replica has caught up" agree
done

echo "the database fills the disks itself"
sql 0 'CREATE TABLE padding (n int, v text)'
while insert padding 200000 2>>"$scratch/errors"; do :; done
tail -n 2 "$scratch/errors"
sql 0 'DROP TABLE padding'
await "after DROP TABLE it takes writes" has_room
for name in "${roles[@]}"; do mount -o remount,size=100% "$dir/$name"; done
await "with larger disks, the replica has caught up" agree

grep ERROR "$scratch/errors" | grep -v 53100 && fail "other errors than 53100"
[[ $(sql 1 'SELECT count(*) FROM counted') == $(($(paste -sd+ "$scratch/acknowledged"))) ]] || fail "rows were lost"
"$freshet" verify --dir "$dir"
