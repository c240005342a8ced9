#!/usr/bin/env bash
# usage: migration-stalls.sh
#
# Migrates a table on PostgreSQL while its physical standby and a Freshet replica both serve reads by key. Prints how
# long each migration took, and each replica's slowest read. Fails if a read does, or if the rows differ in the end.
#
# ROWS  in the table (2000000)    PG_BIN  PostgreSQL's programs    Needs psql and pgbench.
set -euo pipefail
here=$(dirname "$0")
# shellcheck source=scripts/scratch-cluster.sh
source "$here/scratch-cluster.sh"
rows=${ROWS:-2000000}
primary=postgres://postgres@127.0.0.1:$((port - 2))/postgres
declare -A readers replica_url=([standby]=postgres://postgres@127.0.0.1:$((port - 1))/postgres [freshet]=$(url 1))

# Each is one transaction, as frameworks run them.
migrations=(
    "ALTER TABLE orders ADD currency text; UPDATE orders SET currency = 'EUR'; ALTER TABLE orders ALTER currency SET NOT NULL"
    'ALTER TABLE orders ADD CHECK (total >= 0); CREATE INDEX ON orders (note)'
    'ALTER TABLE orders ALTER customer TYPE bigint'
    'ALTER TABLE orders DROP note'
)

chmod 755 "$scratch"
"$here/postgres-peer.sh" primary "$scratch/postgres" $((port - 2)) shared_buffers=1GB
trap '"$here/postgres-peer.sh" destroy "$scratch/postgres"; remove_cluster' EXIT
psql -Xq "$primary" -c "CREATE TABLE orders (id bigint PRIMARY KEY, customer int, total numeric, note text);
    INSERT INTO orders SELECT g, random() * 100000, g % 1000, md5(g::text) FROM generate_series(1, $rows) g;
    CREATE INDEX ON orders (customer)"
"$here/postgres-peer.sh" replicas "$scratch/postgres" physical 1
start_cluster --source "$primary" --replicas 1

# The division fails unless the read finds its row.
printf '%s\n' "\\set id random_zipfian(1, $rows, 1.1)" 'SELECT 1 / count(*) FROM orders WHERE id = :id AND total = :id % 1000' >"$scratch/read.sql"
read_until_done() {
    until [[ -e $scratch/done ]]; do
        pgbench --no-vacuum --file "$scratch/read.sql" --time 2 --log --log-prefix "$scratch/$1-$SECONDS" "${replica_url[$1]}" >/dev/null
    done
}
for name in standby freshet; do
    until psql -Xq "${replica_url[$name]}" -c 'SELECT 1 FROM orders LIMIT 1' &>/dev/null; do sleep 0.1; done
    read_until_done "$name" &
    readers[$name]=$!
done

for migration in "${migrations[@]}"; do
    began=$(now_ms)
    psql -Xq "$primary" -c "$migration"
    echo "$(($(now_ms) - began)) ms: $migration"
    sleep 2
done

summary='SELECT count(*), sum(customer), sum(total), max(currency) FROM orders; SELECT * FROM orders WHERE id = 1'
expected=$(psql -XAt "$primary" -c "$summary")
for name in standby freshet; do
    deadline=$((SECONDS + 120))
    until [[ $(psql -XAt "${replica_url[$name]}" -c "$summary") == "$expected" ]]; do
        ((SECONDS < deadline)) || { echo "the rows of $name differ" >&2 && exit 1; }
        sleep 0.5
    done
done
touch "$scratch/done"
for name in standby freshet; do
    wait "${readers[$name]}"
    cat "$scratch/$name"-* | awk -v name="$name" '$3 > worst { worst = $3 } END { printf "%s: %d reads, the slowest %.0f ms\n", name, NR, worst / 1000 }'
done
