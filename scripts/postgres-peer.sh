#!/usr/bin/env bash
# PostgreSQL as the system to compare with: a primary and its replicas on this machine, tuned as an
# administrator would tune them for the Tidewater night, with durable commits.
#
# Every replica starts as a copy of the stopped primary's directory. That needs neither pg_basebackup nor pg_dump,
# and it gives a logical subscriber its tables and rows at once. So: start the primary, load it, add the replicas.
set -euo pipefail

usage() {
    cat >&2 <<'EOF'
usage: postgres-peer.sh primary DIR PORT [NAME=VALUE ...]   start a primary; the settings reach its replicas too
       postgres-peer.sh replicas DIR on|parallel|physical N add N replicas on the next ports; nothing may be writing
       postgres-peer.sh destroy DIR                         stop every node and delete DIR

`on` and `parallel` are logical subscribers with that kind of streaming. The user and database are `postgres`.
PG_BIN names the directory of initdb, pg_ctl and postgres (default: the newest in /usr/lib/postgresql); psql must be
on PATH. For root, the servers run as the user `postgres`, who must be able to reach DIR.

example: postgres-peer.sh primary /tmp/peer 5500 logical_decoding_work_mem=4MB
EOF
    exit 2
}

fail() {
    echo "postgres-peer.sh: $*" >&2
    exit 1
}

server() {
    local program=$PG_BIN/$1
    shift
    if ((EUID == 0)); then (cd / && runuser -u postgres -- "$program" "$@"); else "$program" "$@"; fi
}

start() {
    server pg_ctl start --pgdata "$1" --log "$1/log" --timeout 600 --silent </dev/null ||
        fail "$1 did not start: $(tail -n 3 "$1/log")"
}

# sql PORT STATEMENT...
sql() {
    local port=$1
    shift
    printf '%s;\n' 'SET client_min_messages = warning' "$@" |
        psql --no-psqlrc --quiet --set ON_ERROR_STOP=1 --output /dev/null "$(address "$port")"
}

address() { echo "host=127.0.0.1 port=$1 user=postgres dbname=postgres"; }

tuning() {
    local memory_mb major
    memory_mb=$(awk '$1 == "MemTotal:" { print int($2 / 1024) }' /proc/meminfo)
    major=$(<"$dir/primary/PG_VERSION")
    cat <<EOF
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 500
shared_buffers = $((memory_mb / 8 < 8192 ? memory_mb / 8 : 8192))MB  # several nodes share the machine
work_mem = 64MB
maintenance_work_mem = 1GB
random_page_cost = 1.1
jit = off

wal_level = logical
wal_buffers = 128MB
max_wal_size = 16GB
checkpoint_timeout = 30min
bgwriter_lru_maxpages = 1000
autovacuum_naptime = 10s
autovacuum_vacuum_cost_limit = 2000

max_wal_senders = 64
max_replication_slots = 64
max_worker_processes = 48
max_logical_replication_workers = 24
max_locks_per_transaction = 512  # a parallel apply worker keeps a lock for each savepoint
logical_decoding_work_mem = 256MB
wal_sender_timeout = 0           # a huge commit silences both ends for minutes
wal_receiver_timeout = 0
wal_retrieve_retry_interval = 500ms
hot_standby_feedback = on        # or replay would cancel reports
EOF
    if ((major >= 16)); then echo 'max_parallel_apply_workers_per_subscription = 16'; fi
    if ((major >= 17)); then printf '%s_buffers = 32MB\n' transaction subtransaction; fi
}

primary() {
    (($# >= 1)) || usage
    local port=$1 setting
    shift
    [[ ! -e $dir ]] || fail "$dir exists; destroy it or choose another"
    mkdir -p "$dir"
    echo "$port" >"$dir/port"
    if ((EUID == 0)); then chown postgres "$dir"; fi
    server initdb --pgdata "$dir/primary" --username postgres --auth trust --encoding UTF8 --locale C >/dev/null
    {
        tuning
        echo "port = $port"
        for setting in "$@"; do echo "${setting%%=*} = '${setting#*=}'"; done
    } >>"$dir/primary/postgresql.conf"
    start "$dir/primary"
}

replicas() {
    [[ $# == 2 && $1 =~ ^(on|parallel|physical)$ ]] || usage
    local kind=$1 count=$2 port index copy
    port=$(<"$dir/port")
    [[ ! -e $dir/replica1 ]] || fail "$dir has replicas already"

    sql "$port" 'VACUUM ANALYZE'
    server pg_ctl stop --pgdata "$dir/primary" --mode fast --timeout 600 --silent
    for ((index = 1; index <= count; index++)); do
        cp -a "$dir/primary" "$dir/replica$index"
    done
    sync --file-system "$dir"
    start "$dir/primary"
    if [[ $kind != physical ]]; then sql "$port" 'CREATE PUBLICATION tables FOR ALL TABLES'; fi

    for ((index = 1; index <= count; index++)); do
        copy=$dir/replica$index
        echo "port = $((port + index))" >>"$copy/postgresql.conf"
        if [[ $kind == physical ]]; then
            sql "$port" "SELECT pg_create_physical_replication_slot('replica$index', true)"
            echo "primary_conninfo = '$(address "$port")'" >>"$copy/postgresql.conf"
            echo "primary_slot_name = 'replica$index'" >>"$copy/postgresql.conf"
            touch "$copy/standby.signal"
            start "$copy"
        else
            start "$copy"
            # As with Freshet's replicas, a subscriber does not wait for its own disk: it can fetch a commit again.
            sql $((port + index)) "CREATE SUBSCRIPTION replica$index CONNECTION '$(address "$port")' PUBLICATION tables
                WITH (copy_data = false, streaming = $kind, binary = true, synchronous_commit = off)"
        fi
    done
}

destroy() {
    local node
    [[ -f $dir/port ]] || fail "$dir was not made by this script"
    for node in "$dir"/replica* "$dir/primary"; do
        if server pg_ctl status --pgdata "$node" &>/dev/null; then
            server pg_ctl stop --pgdata "$node" --mode immediate --silent
        fi
    done
    rm -rf "$dir"
}

[[ $# -ge 2 && $1 =~ ^(primary|replicas|destroy)$ ]] || usage
PG_BIN=${PG_BIN:-$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -n 1)}
[[ -x $PG_BIN/initdb ]] || fail "no initdb in $PG_BIN; install PostgreSQL or set PG_BIN"
dir=$(realpath -m "$2")
"$1" "${@:3}"
