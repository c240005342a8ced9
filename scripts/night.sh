#!/usr/bin/env bash
# One Tidewater night on one system, from an empty directory to a summary line, so that systems can be compared
# on the same machine with the same flags.
set -euo pipefail

usage() {
    cat >&2 <<'EOF'
usage: night.sh SYSTEM REPLICAS [flags of freshet bench]

SYSTEM  freshet[:FLAGS]          FLAGS go to `freshet cluster up`
        freshet-tls[:FLAGS]      the same with TLS on every connection, and passwords
        pg-freshet[:SETTINGS]    a PostgreSQL primary with Freshet's decoder and replicas
        pg-on[:SETTINGS]         PostgreSQL's logical replication with streaming = on
        pg-parallel[:SETTINGS]   the same with streaming = parallel
        pg-physical[:SETTINGS]   its physical standbys; SETTINGS are NAME=VALUE, separated by spaces

FRESHET  the binary (target/release/freshet)    PORT     the primary's; others follow it (7400)
PG_BIN   see postgres-peer.sh                   TMPDIR   where the data lives meanwhile (/tmp)

examples: night.sh 'freshet:--apply at-commit' 3 --rate 40000 --job-rows 3000000 --chart night.svg
          night.sh 'freshet:--voters 3' 3 --rate 40000 --job-rows 3000000
          night.sh pg-parallel:logical_decoding_work_mem=4MB 1 --zipf 0 --job-seconds 44
EOF
    exit 2
}

[[ $# -ge 2 && ${1%%:*} =~ ^(freshet|freshet-tls|pg-freshet|pg-on|pg-parallel|pg-physical)$ && $2 =~ ^[0-9]+$ ]] || usage
system=${1%%:*} replicas=$2 extras=()
if [[ $1 == *:* ]]; then read -ra extras <<<"${1#*:}"; fi
shift 2

scripts=$(dirname "$(realpath "$0")")
freshet=${FRESHET:-$scripts/../target/release/freshet}
port=${PORT:-7400}
[[ -x $freshet ]] || { echo "night.sh: $freshet is missing; run make build" >&2; exit 1; }

scratch=$(mktemp -d -t night.XXXXXX)
chmod 755 "$scratch"
dir=$scratch/nodes postgres=$scratch/postgres

clean_up() {
    if [[ -f $dir/cluster.json ]]; then "$freshet" cluster down --dir "$dir" >/dev/null || true; fi
    if [[ -f $postgres/port ]]; then "$scripts/postgres-peer.sh" destroy "$postgres" || true; fi
    rm -rf "$scratch"
}
trap clean_up EXIT
trap 'exit 130' INT TERM

# The values of one field of cluster.json, a line for each node.
field() { grep -oP "\"$1\":\s*\"?\K[^\",}]*" "$dir/cluster.json"; }

# A line for each of Freshet's nodes. Memory and processor time are the kernel's figures for the whole process.
footprint() {
    [[ -f $dir/cluster.json ]] || return 0
    local name pid data memory cpu
    paste <(field name) <(field pid) <(field data) | while IFS=$'\t' read -r name pid data; do
        memory=$(awk '$1 == "VmHWM:" { peak = $2 } $1 == "VmRSS:" { now = $2 }
            END { if (peak) printf "memory %5d MiB, peak %5d MiB", now / 1024, peak / 1024 }' \
            "/proc/$pid/status" 2>/dev/null) || true
        cpu=$(awk -v ticks="$(getconf CLK_TCK)" '{ print ($14 + $15) / ticks }' "/proc/$pid/stat" 2>/dev/null) || true
        printf '  %-12s %s, disk %6d MiB, processor %6.1f s\n' "$name" "${memory:-NOT RUNNING}" \
            "$(du -sm "$data" 2>/dev/null | cut -f 1)" "${cpu:-0}"
    done
}

# What decoding and sending have cost a PostgreSQL primary, with the queries that a Freshet decoder puts to it.
senders() {
    [[ -f $postgres/port ]] || return 0
    local pids="SELECT format('/proc/%s/stat', pid) FROM pg_stat_activity
        WHERE backend_type = 'walsender' OR application_name = 'freshet'"
    psql -XAt "$(url 0)" -c "$pids" | xargs -r awk -v ticks="$(getconf CLK_TCK)" '{ sum += $14 + $15 }
        END { printf "  %-12s %d processes, processor %6.1f s\n", "senders", NR, sum / ticks }' || true
}

# Passes the bench's progress on, and notes the footprint as each night ends.
follow() {
    local line night=0
    while IFS= read -r line; do
        echo "$line" >&2
        if [[ $line == 'the night is over' ]]; then
            echo "After night $((++night)):"
            footprint
            senders
        fi
    done
}

user=postgres
if [[ $system == freshet* ]]; then user=freshet; fi
if [[ $system == freshet-tls ]]; then
    extras+=(--credentials "$scratch/secrets")
    "$freshet" certify --credentials "$scratch/secrets" >/dev/null
    PGPASSWORD=$("$freshet" user set "$user" --credentials "$scratch/secrets")
    export PGPASSWORD PGSSLMODE=verify-full PGSSLROOTCERT=$scratch/secrets/ca.crt
fi
url() { echo "postgres://$user@127.0.0.1:$((port + $1))/$user"; }
nodes=()
if [[ $system != freshet* ]]; then nodes=(--primary "$(url 0)"); fi
for ((index = 1; index <= replicas; index++)); do nodes+=(--replica "$(url "$index")"); done

if [[ $system == freshet* ]]; then
    "$freshet" cluster up --dir "$dir" --replicas "$replicas" --port "$port" --detach "${extras[@]}" >&2
    nodes+=(--primary "$(jq -r .write_url "$dir/cluster.json")")
    "$freshet" bench "${nodes[@]}" --load-only "$@" >/dev/null
elif [[ $system == pg-freshet ]]; then
    "$scripts/postgres-peer.sh" primary "$postgres" "$port" "${extras[@]}"
    "$freshet" bench "${nodes[@]}" --load-only "$@" >/dev/null
    psql -Xq "$(url 0)" -c 'VACUUM ANALYZE' -c CHECKPOINT
    "$freshet" cluster up --dir "$dir" --source "$(url 0)" --replicas "$replicas" --port "$port" --detach >&2
else
    "$scripts/postgres-peer.sh" primary "$postgres" "$port" "${extras[@]}"
    "$freshet" bench "${nodes[@]}" --load-only "$@" >/dev/null
    "$scripts/postgres-peer.sh" replicas "$postgres" "${system#pg-}" "$replicas"
fi

status=0
"$freshet" bench "${nodes[@]}" --skip-load "$@" 2>&1 >"$scratch/report" | follow >"$scratch/footprint" || status=$?
head -n -1 "$scratch/report"
cat "$scratch/footprint"
if [[ -s $scratch/report ]]; then echo "$system replicas=$replicas $(tail -n 1 "$scratch/report")"; fi
exit "$status"
