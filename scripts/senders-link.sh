#!/usr/bin/env bash
# usage: senders-link.sh [A QDISC AND ITS ARGUMENTS]
#
# Drains two backlogs through pgoutput over a link of its own, as in `senders-link.sh netem delay 10ms`. For each
# it prints the time, the sender's processor time, and the longest that the decoder's stream stood still.
#
# FRESHET, PG_BIN, SSLMODE (require), MTU (1500), COMMITS (100000), ROWS (600000)    Needs root, iproute2, curl and jq.
set -euo pipefail
if [[ -z ${INSIDE:-} ]]; then INSIDE=1 exec unshare --net "$0" "$@"; fi
freshet=${FRESHET:-target/release/freshet}
bin=${PG_BIN:-$(pg_config --bindir)}
scratch=$(mktemp -d)
chown postgres "$scratch"
as_owner() { runuser -u postgres -- env -C "$scratch" "$bin/$1" "${@:2}" >/dev/null; }
finish() {
    if [[ -n ${decoder:-} ]]; then kill -KILL "$decoder"; fi
    if [[ -n ${replica:-} ]]; then kill -KILL "$replica"; fi
    as_owner pg_ctl stop -D source -m immediate
    rm -rf "$scratch"
}
trap 'finish 2>/dev/null' EXIT

# The source has an address that is not loopback's, so that the decoder judges the link by its round trip.
host=192.0.2.1
ip link set lo up mtu "${MTU:-1500}"
ip address add "$host/32" dev lo
as_owner initdb -D source -A trust -E UTF8 --no-locale --no-sync
runuser -u postgres -- openssl req -new -x509 -nodes -subj /CN=source -out "$scratch/source/server.crt" \
    -keyout "$scratch/source/server.key" 2>/dev/null
echo "host all all $host/32 trust" >>"$scratch/source/pg_hba.conf"
as_owner pg_ctl start -D source -l source.log \
    -o "-k '' -h $host,127.0.0.1 -c wal_level=logical -c fsync=off -c ssl=on -c max_wal_size=4GB"
ask() { psql -XAtq "postgres://postgres@127.0.0.1:$1/postgres" -c "$2"; }
ask 5432 'CREATE TABLE t (id bigserial PRIMARY KEY, v text); CREATE TABLE marks (name text PRIMARY KEY)'

"$freshet" decoder --source "postgres://postgres@$host/postgres?sslmode=${SSLMODE:-require}" --read pgoutput \
    --data "$scratch/d" --peer-listen 127.0.0.1:7511 --http 127.0.0.1:7611 2>"$scratch/d.log" &
decoder=$!
"$freshet" replica --upstream 127.0.0.1:7511 --data "$scratch/r" --listen 127.0.0.1:7401 \
    --peer-listen 127.0.0.1:7521 --http 127.0.0.1:7621 2>"$scratch/r.log" &
replica=$!
disown -a
until ask 7401 'TABLE marks' 2>/dev/null; do sleep 0.2; done
if (($# > 0)); then
    tc qdisc add dev lo root handle 1: prio bands 2 priomap 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0
    tc qdisc add dev lo parent 1:2 "$@"
    tc filter add dev lo parent 1: protocol ip u32 match ip dst "$host" flowid 1:2
fi

now_ms() { date +%s%3N; }
sender=$(ask 5432 'SELECT pid FROM pg_stat_replication')
senders_ms() { awk '{ print int($1 / 1000000) }' "/proc/$sender/schedstat"; }
drain() {
    kill -STOP "$decoder"
    ask 5432 "$2"
    ask 5432 "INSERT INTO marks VALUES ('$1')"
    local began moved_at used seen last=0 stood=0
    began=$(now_ms) moved_at=$began used=$(senders_ms)
    kill -CONT "$decoder"
    until [[ -n $(ask 7401 "SELECT name FROM marks WHERE name = '$1'") ]]; do
        sleep 0.05
        seen=$(curl -s 127.0.0.1:7611/status | jq .received)
        # Heartbeats alone move it by less.
        if ((seen > last + 4096)); then last=$seen moved_at=$(now_ms); fi
        if (($(now_ms) - moved_at > stood)); then stood=$(($(now_ms) - moved_at)); fi
    done
    echo "$1: $(($(now_ms) - began)) ms, of which the sender ran $(($(senders_ms) - used)); longest standstill $stood ms"
}
drain commits "DO \$\$ BEGIN FOR i IN 1..${COMMITS:-100000} LOOP
    INSERT INTO t (v) VALUES (md5(i::text)), ('second'), ('third'); COMMIT; END LOOP; END \$\$"
drain job "INSERT INTO t (v) SELECT repeat(md5(g::text), 8) FROM generate_series(1, ${ROWS:-600000}) g"
sum='SELECT count(*), sum(id), sum(length(v)) FROM t'
[[ $(ask 5432 "$sum") == "$(ask 7401 "$sum")" ]] || { echo "the replica differs" && exit 1; }
