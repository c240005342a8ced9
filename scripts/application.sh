#!/usr/bin/env bash
# application.sh SYSTEM... [-- FLAG...]
#
# Runs `freshet bench application` on this machine against each SYSTEM in turn, each behind a new
# PostgreSQL primary. The flags go to that command. A SYSTEM is one of:
#
#   standby         PostgreSQL's physical standby
#   default         Freshet with no flag
#   pgoutput, wal   Freshet with that --read
#
# The replica has the last REPLICA_CORES (8) cores to itself. The source, the decoder and the load
# share the others. PG_BIN names the directory of PostgreSQL's programs, FRESHET the binary under
# test, and BENCH the one that makes the load. The servers listen from PORT (5600) up, and keep
# their files in TMPDIR. At the default sizes a run needs 30 GB there.
set -euo pipefail

here=$(dirname "$0")
freshet=${FRESHET:-$here/../target/release/freshet}
bench=${BENCH:-$freshet}
port=${PORT:-5600}
cores=$(nproc)
first_replica_core=$((cores - ${REPLICA_CORES:-8}))
replica_cores=$first_replica_core-$((cores - 1))
other_cores=0-$((first_replica_core - 1))
primary=postgres://postgres@127.0.0.1:$port/postgres

systems=()
while (($#)) && [[ $1 != -- ]]; do
    [[ $1 =~ ^(standby|default|pgoutput|wal)$ ]] || { echo "unknown system $1; see the top of $0" >&2 && exit 2; }
    systems+=("$1")
    shift
done
((${#systems[@]})) || { echo "name a system; see the top of $0" >&2 && exit 2; }
((first_replica_core > 0)) || { echo "this machine has $cores cores; set REPLICA_CORES to fewer" >&2 && exit 2; }
flags=("${@:2}")

with_children() { echo "$1" && { pgrep --parent "$1" || true; }; }

# The processor time of a process and its children, in hundredths of a second. A child may just have ended.
ticks() {
    with_children "$1" | while read -r pid; do cat "/proc/$pid/stat" 2>/dev/null || true; done |
        awk '{ sub(/.*\) /, ""); sum += $12 + $13 + $14 + $15 } END { print sum + 0 }'
}

# Passes the load's progress on, and says how many cores each of `pids` used while the load ran.
account() {
    local line name began
    local -A before
    while read -r line; do
        echo "$line" >&2
        if [[ $line == running ]]; then
            began=${EPOCHREALTIME/[.,]/}
            for name in "${!pids[@]}"; do before[$name]=$(ticks "${pids[$name]}"); done
        elif [[ $line == *'to catch up' ]]; then
            for name in "${!pids[@]}"; do
                echo "$name $(($(ticks "${pids[$name]}") - ${before[$name]})) $((${EPOCHREALTIME/[.,]/} - began))"
            done | sort | awk '{ printf "The %s used %.2f cores.\n", $1, $2 * 10000 / $3 }'
        fi
    done
}

start_standby() {
    "$here/postgres-peer.sh" replicas "$scratch/postgres" physical 1
    pids[replica]=$(head -n 1 "$scratch/postgres/replica1/postmaster.pid")
    with_children "${pids[replica]}" | xargs -n 1 taskset --pid --cpu-list "$replica_cores" >/dev/null
    replica=postgres://postgres@127.0.0.1:$((port + 1))/postgres
}

start_freshet() {
    # A standby starts after a checkpoint too, so both sources write the same page images.
    psql --no-psqlrc --quiet "$primary" --command CHECKPOINT
    "$freshet" decoder --data "$scratch/decoder" --source "$primary" "$@" \
        --peer-listen "127.0.0.1:$((port + 2))" --http "127.0.0.1:$((port + 3))" 2>"$scratch/decoder.log" &
    pids[decoder]=$!
    taskset --cpu-list "$replica_cores" "$freshet" replica --data "$scratch/replica" \
        --upstream "127.0.0.1:$((port + 2))" --listen "127.0.0.1:$((port + 1))" \
        --peer-listen "127.0.0.1:$((port + 4))" --http "127.0.0.1:$((port + 5))" 2>"$scratch/replica.log" &
    pids[replica]=$!
    nodes=("${pids[decoder]}" "${pids[replica]}")
    replica=127.0.0.1:$((port + 1))
}

clean_up() {
    kill -KILL "${nodes[@]}" 2>/dev/null || true
    wait 2>/dev/null
    "$here/postgres-peer.sh" destroy "$scratch/postgres"
    rm -rf "$scratch"
}

measure() (
    declare -A pids
    nodes=()
    scratch=$(mktemp -d)
    chmod 755 "$scratch"
    trap clean_up EXIT
    taskset --pid --cpu-list "$other_cores" $BASHPID >/dev/null

    "$here/postgres-peer.sh" primary "$scratch/postgres" "$port" max_wal_size=8GB
    "$bench" bench application --primary "$primary" --load-only "${flags[@]}"
    case $1 in
        standby) start_standby ;;
        default) start_freshet ;;
        *) start_freshet --read "$1" ;;
    esac
    pids[source]=$(head -n 1 "$scratch/postgres/primary/postmaster.pid")
    echo "== $1"
    { "$bench" bench application --primary "$primary" --replica "$replica" --skip-load "${flags[@]}" 2>&1 >&3 | account; } 3>&1
)

for system in "${systems[@]}"; do measure "$system"; done
