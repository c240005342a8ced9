#!/usr/bin/env bash
# The whole night of journal/244-earlier-benchmarks.md, on separate machines. It reaches none of them itself: run it on each.
set -euo pipefail

usage() {
    cat >&2 <<'END'
usage: whole-night.sh serve HOST                  on each machine: runs its nodes, from empty directories, until stopped
       whole-night.sh load [flags of bench]       on the load's machine: fills the tables
       whole-night.sh night [flags of bench]      there too: one night, each replica's slow commits, and freshet verify

NODES       NAME=HOST for each node, separated by spaces, and the same everywhere. Several may share a machine.
            v1 to v5 are voters, and d1 and d2 decoders. r1 to r4 are at home, and r5 to r8 and r9 to r12 in two far regions.
RESTARTING  the replica that is killed a third of the way through the job, and started 10 s later (none)
JOINING     the replica that is first started half way through it (none)
CAPPED      replicas whose memory, page cache included, a cgroup caps at 4 GB; needs root (none)
JOB_ROWS (60000000), BURST_JOBS (300), PORT (7400), DIR (/var/tmp/whole-night), FRESHET (target/release/freshet)
VOTER_FLAGS (--memory 4GB), DECODER_FLAGS, REPLICA_FLAGS

Nodes listen on every address with no credentials, so use a private network. Their logs are in DIR, and so is probe.log,
which has every time that a byte between two machines, a sleep or a sync was late. Needs curl, jq and python3.

example: export NODES='v1=a v2=b v3=c d1=d d2=e r1=d r2=e r5=f r6=g r7=h' RESTARTING=r2 JOINING=r7
         whole-night.sh night --burst-at 200 --before 30 --after 60                        # flat out
         whole-night.sh night --job-seconds 3600 --burst-at 900 --before 60 --after 120    # the hour
END
    exit 2
}

[[ -n ${NODES:-} && ${1:-} =~ ^(serve|load|night)$ ]] || usage
scripts=$(dirname "$(realpath "$0")")
freshet=${FRESHET:-$scripts/../target/release/freshet} dir=${DIR:-/var/tmp/whole-night}
job_rows=${JOB_ROWS:-60000000} row_bytes=330 probe_port=${PORT:-7400}

# Each node has three ports of its own: for SQL, for its peers and for HTTP.
declare -A host port
names=()
for entry in $NODES; do
    host[${entry%=*}]=${entry#*=} port[${entry%=*}]=$((probe_port + 1 + 3 * ${#names[@]}))
    names+=("${entry%=*}")
done

named() { printf '%s\n' "${names[@]}" | grep "^$1" | sort -V; }
# addresses OFFSET NAME...: those of the nodes that there are, separated by commas.
addresses() {
    local name
    for name in "${@:2}"; do [[ -z ${host[$name]:-} ]] || echo "${host[$name]}:$((port[$name] + $1))"; done | paste -sd ,
}
status() { curl -fs --max-time 5 "http://$(addresses 2 "$1")/status" | jq -r "$2"; }
mapfile -t voters < <(named v)
mapfile -t steady < <(named r | grep -vx -e "${RESTARTING:-}" -e "${JOINING:-}")

# A far replica follows the earlier ones of its region, and then the decoders.
upstreams() {
    local number=${1#r} earlier=() decoders=(d1 d2)
    if ((number % 2 == 0 || number > 8)); then decoders=(d2 d1); fi
    if ((number > 4 && number <= 12)); then mapfile -t earlier < <(seq -f r%g $(((number - 1) / 4 * 4 + 1)) $((number - 1))); fi
    addresses 1 "${earlier[@]}" "${decoders[@]}"
}

# Becomes the node.
run_node() {
    local name=$1 role extras listen=(--listen "0.0.0.0:${port[$1]}")
    case $name in
    v*) role=(primary "${listen[@]}" --init --voters "$(addresses 1 "${voters[@]}")") extras=${VOTER_FLAGS:---memory 4GB} ;;
    d*) role=(decoder --source "$(addresses 1 "${voters[@]}")") extras=${DECODER_FLAGS:-} ;;
    r*) role=(replica "${listen[@]}" --upstream "$(upstreams "$name")") extras=${REPLICA_FLAGS:-} ;;
    esac
    if [[ " ${CAPPED:-} " == *" $name "* ]]; then
        local group=/sys/fs/cgroup/whole-night-$name
        mkdir -p "$group" && echo 4G >"$group/memory.max" && echo "$BASHPID" >"$group/cgroup.procs"
    fi
    read -ra extras <<<"$extras"
    exec "$freshet" "${role[@]}" "${extras[@]}" --name "$name" --data "$dir/$name" --insecure \
        --peer-listen "0.0.0.0:$((port[$name] + 1))" --http "0.0.0.0:$((port[$name] + 2))" >>"$dir/$name.log" 2>&1
}

# await_job DIVISOR: until that part of the job has reached a replica.
await_job() {
    local is_there="any(.open_transactions[]; .received_bytes > $((job_rows * row_bytes / $1)))"
    until [[ $(status "${steady[0]}" "$is_there") == true ]]; do sleep 0.5; done
}

# Ends this shell's children with it.
end_children() { trap 'jobs -p | xargs -r kill 2>/dev/null; wait' EXIT && trap 'exit 130' INT TERM; }

attend() {
    end_children
    if [[ $1 == "${JOINING:-}" ]]; then await_job 2; fi
    run_node "$1" &
    if [[ $1 == "${RESTARTING:-}" ]]; then
        await_job 3
        kill -KILL $!
        sleep 10
        run_node "$1" &
    fi
    wait
}

serve() {
    local name
    end_children
    mkdir -p "$dir"
    python3 "$scripts/probe.py" "$probe_port" "$dir" "${host[@]}" >"$dir/probe.log" &
    for name in "${names[@]}"; do
        if [[ ${host[$name]} == "$1" ]]; then
            rm -rf "${dir:?}/$name" "$dir/$name.log"
            attend "$name" &
        fi
    done
    wait
}

bench() {
    "$freshet" bench --primary "postgres://freshet@$(addresses 0 "${voters[@]}")/freshet?target_session_attrs=read-write" \
        --job-rows "$job_rows" --burst-jobs "${BURST_JOBS:-300}" --burst-rows 20000 "$@"
}

night() {
    local name failed=0 replicas=(--replica "$(addresses 0 "${steady[@]}")")
    if [[ -n ${RESTARTING:-} ]]; then replicas+=(--restarting-replica "$(addresses 0 "$RESTARTING")"); fi
    if [[ -n ${JOINING:-} ]]; then replicas+=(--joining-replica "$(addresses 0 "$JOINING")"); fi
    if [[ " $* " != *" --rate "* ]]; then set -- --rate 40000 "$@"; fi
    if [[ " $* " != *" --burst-seconds "* ]]; then set -- --burst-seconds 120 "$@"; fi
    local began
    began=$(date +%s%6N)
    bench "${replicas[@]}" --skip-load --recycle-orders 250000 "$@" || failed=1
    for name in $(named r); do
        status "$name" '[.commit_times.slowest[] | select(.logged > '"$began"')] | sort_by(-.seconds)[:3][] |
            def ms: "\(.seconds * 1000 | round) ms"; def at: if .node then " at \(.node)" else "" end;
            "'"$name"': \(ms) from \(.logged / 1e6 | floor | todate): " + ([(.spans[] | select(.seconds > 0.03) |
                "\(.stage)\(at) \(ms)"), (.stalls[] | "stood still\(at) \(ms)")] | join(", "))' || failed=1
    done
    # shellcheck disable=SC2046 # a word for each address
    "$freshet" verify --wait 300s $(addresses 2 "${voters[@]}" $(named r) | tr , ' ') || failed=1
    return "$failed"
}

case $1 in
serve) serve "${2:?which HOST of NODES this machine is}" ;;
load)
    until [[ $(status "${steady[0]}" .ready) == true ]]; do sleep 0.5; done
    if [[ " $* " != *" --text "* ]]; then set -- "$@" --text repetitive; fi
    bench --load-only "${@:2}"
    ;;
night) night "${@:2}" ;;
esac
