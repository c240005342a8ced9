#!/usr/bin/env bash
# Times reports on a replica beside its PostgreSQL source and DuckDB, in turn on the same cores, and checks each answer.
set -euo pipefail

if [[ ${1:-} == -* ]]; then
    cat >&2 <<'EOF'
usage: [taskset -c 0-7] reports.sh [operations|clicks|orders ...]

ROWS lists the sizes of each suite's largest table (default: "300000 3000000"). QUERY_MEMORY is the replica's (4GB), ONLY a
regular expression for the queries' names, and LOCALE the database's (en_US.UTF-8). FRESHET names the binary, PG_BIN the
directory of initdb, and PORT the first of six (5600). DuckDB comes from PyPI. A million rows take about 2 GB under $TMPDIR.
EOF
    exit 2
fi

here=$(dirname "$(realpath "$0")")
freshet=${FRESHET:-$here/../target/release/freshet}
port=${PORT:-5600}
(($#)) || set -- operations clicks orders
source_url=postgres://postgres@127.0.0.1:$port/reports
replica_url=postgres://postgres@127.0.0.1:$((port + 1))/reports

packages=$(mktemp -d)
trap 'rm -rf "$packages"' EXIT
python3 -m venv "$packages"
"$packages/bin/pip" install --quiet --disable-pip-version-check duckdb pytz 'psycopg[binary]'

# shellcheck disable=SC2317 # A trap calls it.
clean_up() {
    kill -KILL "${nodes[@]}" 2>/dev/null || true
    wait 2>/dev/null
    "$here/postgres-peer.sh" destroy "$scratch/postgres"
    rm -rf "$scratch"
}

compare() { "$packages/bin/python" "$here/reports/compare.py" --source "$source_url" --scratch "$scratch" "$@"; }

# measure ROWS SUITE...
measure() (
    nodes=()
    scratch=$(mktemp -d)
    chmod 755 "$scratch"
    trap clean_up EXIT
    "$here/postgres-peer.sh" primary "$scratch/postgres" "$port" max_wal_size=2GB work_mem=256MB \
        max_parallel_workers="$(nproc)" max_parallel_workers_per_gather=$(($(nproc) - 1))
    psql --no-psqlrc --quiet "${source_url%/*}/postgres" \
        --command "CREATE DATABASE reports TEMPLATE template0 LOCALE '${LOCALE:-en_US.UTF-8}'"
    compare load --rows "$@"

    "$freshet" decoder --data "$scratch/decoder" --source "$source_url" \
        --peer-listen "127.0.0.1:$((port + 2))" --http "127.0.0.1:$((port + 3))" 2>"$scratch/decoder.log" &
    nodes+=($!)
    "$freshet" replica --data "$scratch/replica" --query-memory "${QUERY_MEMORY:-4GB}" \
        --upstream "127.0.0.1:$((port + 2))" --listen "127.0.0.1:$((port + 1))" \
        --peer-listen "127.0.0.1:$((port + 4))" --http "127.0.0.1:$((port + 5))" 2>"$scratch/replica.log" &
    nodes+=($!)
    echo "== $1 rows"
    compare run "${@:2}" --replica "$replica_url" --replica-pid "${nodes[1]}" --only "${ONLY:-}"
)

status=0
for rows in ${ROWS:-300000 3000000}; do
    # In the background, since a function that is called before `||` ignores `set -e`.
    measure "$rows" "$@" &
    wait $! || status=1
done
exit $status
