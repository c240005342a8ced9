#!/usr/bin/env bash
# Many replicas in several regions behind PostgreSQL, under `freshet bench application`: see
# journal/395-many-replicas.md. The script reaches no other machine itself: run it on each.
set -euo pipefail

usage() {
    cat >&2 <<'END'
usage: many-replicas.sh certify                 once: makes the source's certificate; copy CERTIFICATE to every machine
       many-replicas.sh serve HOST              on each machine: runs its nodes, from empty directories, until stopped
       many-replicas.sh load [flags of bench]   on the load's machine: fills the tables, and times the first copy
       many-replicas.sh run [flags of bench]    there too, once for each load: the run. It compares one replica a region
       many-replicas.sh verify                  there too: compares all replicas with the source
       many-replicas.sh promote                 anywhere, once p1 is gone: promotes p2
       many-replicas.sh figures [FROM TO]       each region's lag and reads, between those seconds of the run
       many-replicas.sh costs FROM TO           on each machine: what its nodes used between those Unix times

NODES        NAME=HOST for each node, separated by spaces, and the same everywhere. Several may share a machine.
             p1 is PostgreSQL's primary, and p2 its synchronous standby. d1 is the active decoder, and d2 stands by.
             r1, r2 and so on are replicas. p2 and d2 may be left out.
REGION_SIZE  replicas in a region (16). Those of the first follow the decoders. Each other region has a lead and a deputy.
DOOMED       a replica that you will destroy during the run, and that is therefore not read (none)
PG_BIN       the directory of PostgreSQL's programs, 17 or later. For root, the servers run as `nobody`.
DIR (/var/tmp/many-replicas), LOGS (DIR/logs), CERTIFICATE (DIR/source.pem), PORT (7400)
FRESHET (target/release/freshet), BENCH (the same), DECODER_FLAGS, REPLICA_FLAGS, SHARED_BUFFERS (8GB)

Nodes listen on their HOST's address with no credentials, so use a private network. LOGS has each node's log and process
id, and probe.log, with every time that a byte between machines, a sleep or a sync was late. Needs curl, jq, openssl
and python3.

example: export NODES="p1=a p2=b d1=c d2=d $(echo r{1..4}=e r{5..8}=f)" REGION_SIZE=4
         many-replicas.sh load --accounts 200000 && many-replicas.sh run --rate 2500 --read-rate 200
END
    exit 2
}

[[ -n ${NODES:-} && ${1:-} =~ ^(certify|serve|load|run|verify|promote|figures|costs)$ ]] || usage
scripts=$(dirname "$(realpath "$0")")
freshet=${FRESHET:-$scripts/../target/release/freshet} dir=${DIR:-/var/tmp/many-replicas}
bench=${BENCH:-$freshet} logs=${LOGS:-$dir/logs} certificate=${CERTIFICATE:-$dir/source.pem}
region_size=${REGION_SIZE:-16} probe_port=${PORT:-7400}
mkdir -p "$dir" "$logs"

# Each node has three ports of its own: for SQL, for its peers and for HTTP.
sql=0 peers=1 http=2
declare -A host port
names=()
for entry in $NODES; do
    host[${entry%=*}]=${entry#*=} port[${entry%=*}]=$((probe_port + 1 + 3 * ${#names[@]}))
    names+=("${entry%=*}")
done
mapfile -t replicas < <(printf '%s\n' "${names[@]}" | grep ^r | grep -vx "${DOOMED:-}" | sort -V)

# addresses OFFSET NAME...: those of the nodes that there are, separated by commas.
addresses() {
    local name
    for name in "${@:2}"; do [[ -z ${host[$name]:-} ]] || echo "${host[$name]}:$((port[$name] + $1))"; done | paste -sd ,
}
# url USER SERVER...
url() { echo "postgres://$1@$(addresses $sql "${@:2}")/postgres"; }
ask() { "${PG_BIN:?}/psql" --no-psqlrc --quiet --tuples-only --no-align "$(url postgres "$1")" --command "$2"; }
await_row() { until [[ -n $(ask "$@" 2>/dev/null) ]]; do sleep 0.2; done; }
is_healthy() { [[ -n ${host[$1]:-} ]] && curl -fso /dev/null --max-time 3 "http://$(addresses $http "$1")/health"; }
await_health() { until is_healthy "$1"; do sleep 0.2; done; }
region_of() { echo $(((${1#r} - 1) / region_size)); }

# With no flag, a decoder reads the WAL of another machine only over a verified link.
certify() {
    openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=source -keyout "$certificate" -out "$certificate" \
        -addext "subjectAltName=DNS:${host[p1]},DNS:${host[p2]:-${host[p1]}}"
}

# Becomes the server. Its settings are arguments, so that the standby does not inherit the primary's.
run_postgres() {
    local name=$1 data=$dir/$1 owner=() setting arguments=()
    local settings=("listen_addresses=${host[$1]}" "port=${port[$1]}" unix_socket_directories= max_connections=300
        "shared_buffers=${SHARED_BUFFERS:-8GB}" maintenance_work_mem=512MB random_page_cost=1.1 jit=off wal_level=logical
        max_wal_size=8GB checkpoint_timeout=30min ssl=on ssl_cert_file=source.pem ssl_key_file=source.pem)
    install -d -m 700 "$data"
    if ((EUID == 0)); then
        owner=(setpriv --reuid nobody --regid nogroup --clear-groups env HOME=/)
        chown nobody "$data"
    fi
    if [[ $name == p1 ]]; then
        "${owner[@]}" "$PG_BIN/initdb" --pgdata "$data" --username postgres --auth trust --encoding UTF8 --locale C
        printf 'host %s all all trust\n' all replication >>"$data/pg_hba.conf"
        install -m 600 -o "$(stat -c %u "$data")" "$certificate" "$data/source.pem"
        if [[ -n ${host[p2]:-} ]]; then settings+=(synchronous_standby_names=p2 synchronized_standby_slots=p2); fi
    else
        await_row p1 'SELECT 1'
        "${owner[@]}" "$PG_BIN/pg_basebackup" --pgdata "$data" --checkpoint fast --create-slot --slot p2 \
            --write-recovery-conf --dbname "$(url postgres p1)?application_name=p2"
        settings+=(hot_standby_feedback=on sync_replication_slots=on)
    fi
    for setting in "${settings[@]}"; do arguments+=(-c "$setting"); done
    exec "${owner[@]}" "$PG_BIN/postgres" -D "$data" "${arguments[@]}"
}

# A far replica follows its region's lead, then its deputy, and then the decoders.
upstreams() {
    local number=${1#r} lead=$(($(region_of "$1") * region_size + 1)) earlier=()
    if ((lead > 1 && number > lead)); then earlier+=("r$lead"); fi
    if ((lead > 1 && number > lead + 1)); then earlier+=("r$((lead + 1))"); fi
    addresses $peers "${earlier[@]}" d1 d2
}

# Becomes the decoder or the replica.
run_freshet() {
    local name=$1 role extras
    if [[ $name == d* ]]; then
        role=(decoder --source "$(url freshet p1 p2)?sslmode=verify-full&sslrootcert=$certificate")
        if [[ -n ${host[d2]:-} ]]; then role+=(--decoders "$(addresses $peers d1 d2)"); fi
        read -ra extras <<<"${DECODER_FLAGS:-}"
        # `load` makes the role once the tables are full.
        await_row p1 "SELECT 1 FROM pg_roles WHERE rolname = 'freshet'"
        if [[ $name == d2 ]]; then
            await_row p1 "SELECT 1 FROM pg_replication_slots WHERE slot_name ~ '^freshet' AND active AND NOT temporary"
        fi
    else
        role=(replica --listen "$(addresses $sql "$name")" --upstream "$(upstreams "$name")" --region "$(region_of "$name")")
        read -ra extras <<<"${REPLICA_FLAGS:-}"
    fi
    exec "$freshet" "${role[@]}" "${extras[@]}" --name "$name" --data "$dir/$name" --insecure \
        --peer-listen "$(addresses $peers "$name")" --http "$(addresses $http "$name")"
}

# Prints "time name pid ticks threads pages" each second, for each node in `pids`. A server's children are listed
# under its name, and those that serve a decoder also under NAME-for-freshet.
sample_usage() {
    local name
    while sleep 1; do
        for name in "${!pids[@]}"; do
            echo "$name ${pids[$name]}"
            [[ $name == p* ]] || continue
            pgrep --list-full --parent "${pids[$name]}" |
                awk -v name="$name" '{ print name, $1 } / freshet / { print name "-for-freshet", $1 }' || true
        done | awk -v now="$EPOCHREALTIME" '{ node = $0; file = "/proc/" $2 "/stat" }
            (getline <file) > 0 { sub(/.*\) /, ""); print now, node, $12 + $13, $18, $22; close(file) }' || true
    done
}

serve() {
    local name here=${1:?which HOST of NODES this machine is}
    local -A pids
    trap 'jobs -p | xargs -r kill 2>/dev/null; wait' EXIT
    trap 'exit 130' INT TERM
    python3 "$scripts/probe.py" "$probe_port" "$dir" "${host[@]}" >"$logs/probe.log" &
    for name in "${names[@]}"; do
        [[ ${host[$name]} == "$here" ]] || continue
        rm -rf "${dir:?}/$name"
        if [[ $name == p* ]]; then run_postgres "$name"; else run_freshet "$name"; fi >"$logs/$name.log" 2>&1 &
        pids[$name]=$!
        echo $! >"$logs/$name.pid"
    done
    sample_usage >"$logs/usage.log" &
    wait
}

costs() {
    awk -v from="${1:?FROM}" -v to="${2:?TO}" -v page="$(getconf PAGESIZE)" '
        $1 >= from && $1 <= to {
            if (!first) first = $1
            last = $1
            if ($1 > first) ticks[$2] += $4 - before[$2, $3]
            if ((threads[$2, $1] += $5) > most_threads[$2]) most_threads[$2] = threads[$2, $1]
            if ($6 > most_pages[$2]) most_pages[$2] = $6
        }
        { before[$2, $3] = $4 }
        END {
            for (name in ticks) printf "%s: %.3f cores, at most %d threads, and %d MB in one process\n",
                name, ticks[name] / 100 / (last - first), most_threads[name], most_pages[name] * page / 1e6
        }' "$logs/usage.log" | sort -V
}

load() {
    local name began waits=()
    await_row p1 'SELECT 1'
    "$bench" bench application --primary "$(url postgres p1)?sslmode=disable" --load-only "$@"
    ask p1 "SELECT count(*) || ' tables have ' || sum(pg_table_size(relid))::bigint / 1000000 || ' MB' FROM pg_stat_user_tables"
    ask p1 'CREATE ROLE freshet LOGIN SUPERUSER'
    began=$(date +%s%3N)
    for name in "${replicas[@]}"; do
        await_health "$name" && echo "$name was healthy after $(($(date +%s%3N) - began)) ms" &
        waits+=($!)
    done >"$logs/first-copy.log"
    wait "${waits[@]}"
    sed -n '1p; 1!{$p}' "$logs/first-copy.log"
}

figures() {
    local name
    for name in "${replicas[@]}"; do region_of "$name"; done |
        jq --slurp --raw-output --slurpfile run "$logs/run.json" --argjson from "${1:-0}" --argjson to "${2:-null}" '
            [., $run[0].replicas] | transpose | group_by(.[0])[] | "region \(.[0][0]), \(length) replicas: " +
            ([.[][1].each_second[$from:$to][]] | "worst lag \(map(.worst_lag_ms) | max | round) ms, slowest read " +
                "\(map(.slowest_answer_ms) | max | round) ms, \(map(.unanswered) | add) reads unanswered")'
}

run() {
    local failed=0
    rm -f "$logs/run.json"
    "$bench" bench application --primary "$(url postgres p1 p2)?sslmode=disable" --skip-load --json "$logs/run.json" \
        --replica "$(addresses $sql "${replicas[@]}")" --compare-every "$region_size" "$@" >"$logs/run.log" || failed=1
    sed -n '1,/^$/p; /^WRONG/p; $p' "$logs/run.log"
    figures 0 null
    return "$failed"
}

verify() {
    local name nodes
    IFS=, read -ra nodes < <(addresses $http "${replicas[@]}")
    for name in d1 d2; do if is_healthy $name; then nodes+=("$(addresses $http $name)"); fi; done
    "$freshet" verify --wait 300s "${nodes[@]}" | tee "$logs/verify.log" | tail -n ${#replicas[@]}
}

promote() { ask p2 'SELECT pg_promote(wait => false)'; }

"$@"
