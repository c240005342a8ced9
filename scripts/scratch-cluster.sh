# Sourced by the scenario scripts: a cluster in a scratch directory that goes when the script ends.
#
# FRESHET  the binary (target/release/freshet)    PORT  the primary's (7400)    TMPDIR  where the data lives
# shellcheck shell=bash

freshet=${FRESHET:-$(dirname "$(realpath "${BASH_SOURCE[0]}")")/../target/release/freshet}
port=${PORT:-7400}
replicas=${REPLICAS:-3}
scratch=$(mktemp -d -t freshet.XXXXXX)
dir=$scratch/nodes

remove_cluster() {
    jobs -p | xargs -r kill 2>/dev/null || true
    if [[ -f $dir/cluster.json ]]; then stop_cluster || true; fi
    rm -rf "$scratch"
}
trap remove_cluster EXIT
trap 'exit 130' INT TERM

start_cluster() { "$freshet" cluster up --dir "$dir" --port "$port" --detach "$@" >/dev/null; }
stop_cluster() { "$freshet" cluster down --dir "$dir" >/dev/null; }

# url N: node N's SQL address, where 0 is the primary.
url() { echo "postgres://freshet@127.0.0.1:$((port + $1))/freshet"; }

replica_urls() { jq -r '[.nodes[] | select(.role == "replica") | .sql] | join(",")' "$dir/cluster.json"; }

# The names of the decoders and replicas.
followers() { jq -r '.nodes[] | select(.role != "primary") | .name' "$dir/cluster.json"; }

# node NAME FIELD: from cluster.json.
node() { jq -r --arg name "$1" ".nodes[] | select(.name == \$name) | .$2" "$dir/cluster.json"; }

# status NAME FILTER: a jq filter over a node's status.
status() { curl -fsS "http://$(node "$1" http)/status" | jq -r "$2"; }

# kernel NAME FILE FIELD: the kernel's own figure for a node's process.
kernel() { awk -v field="$3:" '$1 == field { print $2 }' "/proc/$(node "$1" pid)/$2"; }

peak_memory() {
    echo -n 'peak MiB:'
    for name in primary $(followers); do echo -n " $name $(($(kernel "$name" status VmHWM) / 1024))"; done
}

now_ms() { date +%s%3N; }
