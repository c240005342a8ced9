#!/usr/bin/env bash
# Full-table aggregates on a Freshet replica or on a PostgreSQL standby, with the same rows and the same cores.
set -euo pipefail

usage() {
    cat >&2 <<'USAGE'
usage: aggregates.sh freshet|postgres [ROWS [CORES]]

Loads ROWS (3000000) invoices of 330 bytes and as many narrow rows, and times each query on the replica: its first run,
and then the median of three more. It does so once the replica has settled; with one row in 10,000 changed before every
run, which leaves Freshet nothing to reuse; and just after one transaction has rewritten every row, before any vacuum or
vacuum. CORES is a list for taskset (0-3). PostgreSQL gets a process for each core.

FRESHET, PORT and TMPDIR are as in scratch-cluster.sh, and PG_BIN as in postgres-peer.sh.
USAGE
    exit 2
}

[[ ${1:-} =~ ^(freshet|postgres)$ ]] || usage
system=$1 rows=${2:-3000000} cores=${3:-0-3}
scripts=$(dirname "$0")
# shellcheck source=scripts/scratch-cluster.sh
source "$scripts/scratch-cluster.sh"

RUNS=3
queries=(
    'SELECT count(*), sum(amount) FROM tidewater_invoices'
    'SELECT customer % 100, count(*), sum(amount) FROM tidewater_invoices GROUP BY 1'
    'SELECT sum(length(detail)) FROM tidewater_invoices'
    'SELECT count(*), sum(amount) FROM narrow'
    'SELECT branch, count(*), sum(amount) FROM narrow GROUP BY 1'
)

# sql NODE STATEMENT...
sql() { printf '%s;\n' "${@:2}" | psql -XAtq -v ON_ERROR_STOP=1 "$(url "$1")"; }

await_replica() { sql 1 "WAIT FOR LSN '$(sql 0 'SELECT pg_current_wal_lsn()')'" >/dev/null; }

# Of the replica, with the processes that it has had.
processor_ms() { awk -v ticks="$(getconf CLK_TCK)" '{ print int(($14 + $15 + $16 + $17) * 1000 / ticks) }' "/proc/$pid/stat"; }

# Flushes and vacuums come every ten seconds.
await_rest() {
    local before=-1000
    while (($(processor_ms) - before > 500)); do before=$(processor_ms) && sleep 11; done
}

# timed QUERY: in milliseconds.
timed() {
    psql -XAtq -v ON_ERROR_STOP=1 "$(url 1)" "${settings[@]/#/--command=}" -c '\timing on' -c "$1" | awk '$1 == "Time:" { print int($2 + 0.5) }'
}

scatter() {
    local keys
    keys=$(seq -s , 1 10000 "$rows")
    sql 0 "UPDATE tidewater_invoices SET amount = amount + 1 WHERE id IN ($keys)" "UPDATE narrow SET amount = amount + 1 WHERE id IN ($keys)"
    await_replica
}

# measure STATE [COMMAND]: the command comes before each run.
measure() {
    local query before first median
    for query in "${queries[@]}"; do
        "${2:-true}" && before=$(processor_ms) && first=$(timed "$query")
        printf '%-8s %-9s cores %-5s first %5d ms (processor %5d),' "$system" "$1" "$cores" "$first" $(($(processor_ms) - before))
        before=$(processor_ms)
        median=$(for ((run = 0; run < RUNS; run++)); do "${2:-true}" && timed "$query"; done | sort -n | sed -n "$((RUNS / 2 + 1))p")
        printf ' again %5d ms (processor %5d)  %s\n' "$median" $((($(processor_ms) - before) / RUNS)) "$query"
    done
}

settings=()
if [[ $system == postgres ]]; then
    url() { echo "postgres://postgres@127.0.0.1:$((port + $1))/postgres"; }
    chmod 755 "$scratch"
    trap '"$scripts/postgres-peer.sh" destroy "$dir"; remove_cluster' EXIT
    "$scripts/postgres-peer.sh" primary "$dir" "$port" max_parallel_workers=32 min_parallel_table_scan_size=0 \
        parallel_setup_cost=0 parallel_tuple_cost=0 wal_level=replica max_wal_size=1GB
else
    start_cluster --replicas 1 --decoders 1
fi
"$freshet" bench --primary "$(url 0)" --load-only --job-rows "$rows" --rollback-share 0 --customers 100000 &>"$scratch/log" ||
    { cat "$scratch/log" >&2 && false; }
sql 0 'CREATE TABLE narrow (id bigint PRIMARY KEY, branch int, amount int)' \
    "INSERT INTO narrow SELECT g, g % 100, g % 99989 FROM generate_series(1, $rows) g"
if [[ $system == postgres ]]; then
    "$scripts/postgres-peer.sh" replicas "$dir" physical 1
    pid=$(head -n 1 "$dir/replica1/postmaster.pid")
    settings=("SET max_parallel_workers_per_gather = $(($(taskset --cpu-list "$cores" nproc) - 1))")
    # So that its first run is not spent on filling shared buffers.
    sql 1 'SELECT count(*) FROM tidewater_invoices' 'SELECT count(*) FROM narrow' >/dev/null
else
    pid=$(node r1 pid)
    await_replica
    await_rest
fi
taskset --all-tasks --pid --cpu-list "$cores" "$pid" >/dev/null
measure settled
measure scattered scatter

# An old snapshot on the replica keeps the replaced rows, for either system.
mkfifo "$scratch/held"
psql -Xq -o /dev/null "$(url 1)" <"$scratch/held" &
exec 3>"$scratch/held"
echo 'BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM narrow LIMIT 1;' >&3
sql 0 BEGIN 'UPDATE tidewater_invoices SET amount = amount + 1' 'UPDATE narrow SET amount = amount + 1' COMMIT
await_replica
measure rewritten
