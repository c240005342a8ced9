#!/usr/bin/env bash
# open-jobs.sh [FLAG...]
#
# Runs `freshet bench open-jobs` with these flags, behind a new PostgreSQL whose slots are capped, with two decoders
# of 256 MB and a replica. Both decoders are restarted, and later the active one is killed and started again, twice.
# Besides the lag, it prints each decoder's peak memory, the most WAL that the slot held, and every copy. A copy fails it.
#
# CAP  max_slot_wal_keep_size (1GB)    BENCH  the binary that makes the load    Needs curl, jq and 5 GB of disk.
set -euo pipefail
here=$(dirname "$0")
# shellcheck source=scripts/scratch-cluster.sh
source "$here/scratch-cluster.sh"
source_url=postgres://postgres@127.0.0.1:$((port + 99))/postgres
trap 'jobs -p | xargs -r kill; remove_source; remove_cluster' EXIT
remove_source() { "$here/postgres-peer.sh" destroy "$scratch/postgres"; }

start_nodes() { start_cluster --source "$source_url" --decoders 2 --replicas 1 --decoder-memory 256MB --replica-memory 2GB; }
note_peaks() { for name in d1 d2; do echo "$name $(($(kernel "$name" status VmHWM) / 1024))"; done >>"$scratch/peaks"; }

# end SIGNAL NAME...
end() {
    local name pids=()
    note_peaks
    for name in "${@:2}"; do pids+=("$(node "$name" pid)"); done
    kill -s "$1" "${pids[@]}"
    for name in "${pids[@]}"; do tail --pid "$name" --sleep-interval 0.01 --follow /dev/null; done
}

restart() { end TERM d1 d2 && start_nodes; }

takeover() {
    if [[ $(status d1 .duty) == standby ]]; then end KILL d2; else end KILL d1; fi
    sleep 5
    start_nodes
}

export freshet port scratch dir source_url
export -f restart takeover end note_peaks start_nodes start_cluster node status kernel

chmod 755 "$scratch"
"$here/postgres-peer.sh" primary "$scratch/postgres" $((port + 99)) "max_slot_wal_keep_size=${CAP:-1GB}" \
    max_wal_size=512MB shared_buffers=1GB
start_nodes
while sleep 1; do
    psql --no-psqlrc -At "$source_url" -c 'SELECT max(pg_current_wal_lsn() - restart_lsn)::bigint >> 20 FROM pg_replication_slots'
done >"$scratch/held" &
"${BENCH:-$freshet}" bench open-jobs --primary "$source_url" --replica "postgres://postgres@127.0.0.1:$((port + 1))/postgres" \
    --fault takeover --fault restart --fault takeover "$@"
note_peaks
echo "A decoder took at most $(cut -d ' ' -f 2 "$scratch/peaks" | sort -n | tail -n 1) MiB," \
    "the replica $(($(kernel r1 status VmHWM) / 1024)), and the slot held $(sort -n "$scratch/held" | tail -n 1)."
grep --no-filename 'go on from their bookmarks' "$dir"/d?.log | sort
! grep -E 'will be copied|afresh' "$dir"/d?.log
