#!/usr/bin/env bash
# demo.sh [SECONDS]
#
# What `make demo` runs: application.sh, with a physical standby and then with Freshet, at a size
# that this machine can carry. Each gets about half of SECONDS (50) of load. Where PostgreSQL is
# not installed it runs `freshet demo` instead. See application.sh for PG_BIN, FRESHET and TMPDIR.
set -euo pipefail

here=$(dirname "$0")
seconds=${1:-50}
[[ $seconds =~ ^[1-9][0-9]*$ ]] || { echo "usage: demo.sh [SECONDS]" >&2 && exit 2; }
cores=$(nproc)

without_postgres() {
    printf '%s\n' "$1" "So this demo uses the built-in primary, and has no standby to compare with." ""
    exec "${FRESHET:-$here/../target/release/freshet}" demo --seconds "$seconds"
}

version=$("$here/postgres-peer.sh" version 2>/dev/null) || version=0
((version >= 14)) ||
    without_postgres "No PostgreSQL server, 14 or later, was found. Install one, or set PG_BIN to its programs."
command -v psql >/dev/null || without_postgres "psql is not on PATH."
((cores > 1)) || without_postgres "The source and the replica need a core each, and there is only one."

# The load grows with the cores, up to 32 of them, of which the replica gets a quarter.
scale=$((cores < 32 ? cores : 32))
rate=$((100 * scale)) invoices=$((500 * scale * seconds)) calm_seconds=$((seconds / 10 + 1))
export REPLICA_CORES=$(((scale + 3) / 4)) PORT=${PORT:-$((6000 + RANDOM % 40 * 10))}

cat <<EOF
PostgreSQL $version takes $rate transactions a second and bursts of migrations, while four bulk jobs
rewrite $invoices invoices. Its replica serves $rate short queries a second beside reports, and
every answer is checked. The replica is first a physical standby, and then Freshet with no flag.

EOF
exec "$here/application.sh" standby default -- --rate "$rate" --read-rate "$rate" --connections $((3 * scale)) \
    --invoices "$invoices" --accounts $((invoices / 16 + 100)) --tenants $((seconds / 5 + 1)) \
    --before "$calm_seconds" --after "$calm_seconds" --report-pause 0.5
