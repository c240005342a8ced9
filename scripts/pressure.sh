#!/usr/bin/env bash
# usage: pressure.sh memory|processor|disk|all [flags of freshet bench]
#
# A night with one replica under pressure, until it has drained. Prints the replica's lag, memory and diagnosis as time
# goes by, and fails unless its memory stayed under budget, its answers were right, and `status` named that pressure.
#
#   memory     --memory MEMORY (128MB, the least that a replica takes)
#   processor  one core, CORE (0), shared with LOOPS (3) busy loops
#   disk       a file system of its own that writes DISK_MB (15) MB a second; needs root, a loop device and cgroups
#
# The last two are lifted RELIEF (20) seconds after the job ends. Needs curl and jq.
set -euo pipefail
kind=${1:?memory, processor, disk or all}
shift
if [[ $kind == all ]]; then
    failed=0
    for kind in memory processor disk; do "$0" "$kind" "$@" || failed=1; done
    exit "$failed"
fi
source "$(dirname "$0")/scratch-cluster.sh"
memory=512MB data=$scratch/replica http=127.0.0.1:$((port + 21)) loops=() replica='' group=''
mkdir "$data"

press_memory() { :; }
lift_memory() { :; }

press_processor() {
    taskset --all-tasks --cpu-list --pid "${CORE:-0}" "$replica" >/dev/null
    for ((loop = 0; loop < ${LOOPS:-3}; loop++)); do
        taskset --cpu-list "${CORE:-0}" timeout 1h sh -c 'while :; do :; done' &
        loops+=($!)
    done
}

lift_processor() {
    kill "${loops[@]}"
    taskset --all-tasks --cpu-list --pid "$(awk '/^Cpus_allowed_list/ { print $2 }' /proc/$$/status)" "$replica" >/dev/null
}

# limit_writes BYTES, in either version of cgroups; 0 is no limit.
limit_writes() {
    local device
    device=$(mountpoint --fs-devno "$data")
    if [[ -f $group/io.max ]]; then
        echo "$device wbps=${1/#0/max}" >"$group/io.max"
    else
        echo "$device $1" >"$group/blkio.throttle.write_bps_device"
    fi
}

press_disk() {
    group=/sys/fs/cgroup/freshet-pressure-$$
    if [[ -d /sys/fs/cgroup/blkio ]]; then group=/sys/fs/cgroup/blkio/freshet-pressure-$$; fi
    mkdir "$group"
    echo "$replica" >"$group/cgroup.procs"
    limit_writes $((${DISK_MB:-15} * 1000000))
}

lift_disk() { limit_writes 0; }

clean_up() {
    if [[ $replica ]]; then kill -KILL "$replica" && wait "$replica" 2>/dev/null || true; fi
    if [[ $group ]]; then rmdir "$group" || true; fi
    if mountpoint --quiet "$data"; then umount "$data"; fi
    remove_cluster
}
trap clean_up EXIT

case $kind in
memory) memory=${MEMORY:-128MB} ;;
processor) ;;
disk)
    truncate --size 100G "$scratch/disk"
    mkfs.ext4 -q -E lazy_journal_init=1 "$scratch/disk"
    mount -o loop,discard,noinit_itable "$scratch/disk" "$data"
    ;;
*) echo "pressure.sh: give memory, processor, disk or all" >&2 && exit 2 ;;
esac

start_cluster --replicas 0 --decoders 1 --retain 20GB --primary-memory 4GB
"$freshet" replica --data "$data/r1" --name r1 --upstream "$(node d1 peer)" --memory "$memory" --http "$http" \
    --listen "127.0.0.1:$((port + 20))" --peer-listen "127.0.0.1:$((port + 22))" 2>"$scratch/log" &
replica=$!
await_calm() {
    until [[ $(curl -fs "http://$http/status" | jq '.ready and .cause == null') == true ]]; do
        kill -0 "$replica" 2>/dev/null || { cat "$scratch/log" >&2 && exit 1; }
        sleep 0.2
    done
}
await_calm
load=(bench --primary "$(url 0)" --replica "$(url 20)" "$@")
if (($# == 0)); then
    load+=(--jobs 8 --job-rows 1000000 --row-bytes 130 --savepoints 10 --customers 200000 --before 3 --after 5)
fi
"$freshet" "${load[@]}" --load-only >/dev/null 2>&1
await_calm

echo "== $kind"
"press_$kind"
"$freshet" "${load[@]}" --skip-load --readers 0 2>"$scratch/progress" >"$scratch/report" &
bench=$! began=$SECONDS last_open='' is_lifted=''
echo "  time      lag   memory  limit       storing threads: running, queued, in I/O; share stalled"
while kill -0 "$bench" 2>/dev/null; do
    sleep 2
    now=$(curl -fs "http://$http/status")
    # The reports that then check the answers are not under --memory.
    if grep -q comparing "$scratch/progress"; then break; fi
    tee -a "$scratch/statuses" <<<"$now" | jq -r '[.lag_seconds // 0,
        .memory.resident_bytes / 1e6, .limit // "-", (.pressure | (.storing | .running, .queued, .in_io), .stalled)] | @tsv' |
        xargs printf '%4d s %6.2f s %5.0f MB  %-11s %5.2f %5.2f %5.2f %5.2f\n' $((SECONDS - began))
    if [[ $(status primary '.open_transactions | length') -gt 0 ]]; then last_open=$SECONDS; fi
    if [[ $last_open && ! $is_lifted ]] && ((SECONDS > last_open + ${RELIEF:-20})); then
        "lift_$kind"
        is_lifted=yes
    fi
done
wait "$bench" || { cat "$scratch/report" && exit 1; }
tail -n 1 "$scratch/report"

# The diagnosis that was given most often.
jq -rs --arg kind "$kind" --arg memory "$memory" --argjson budget "$(numfmt --from=si "${memory%B}")" '
    (map(select(.limit)) | group_by(.limit) | max_by(length) | .[length / 2 | floor]) as $named
    | "worst lag \(map(.lag_seconds) | max * 10 | round / 10) s, and \(last.lag_seconds * 1000 | round) ms at the end",
      "peak memory \(last.memory.peak_bytes / 1e6 | round) MB of \($memory)",
      "cause: \($named.cause)", "advice: \($named.advice)",
      if $named.limit != $kind then "status did not name the pressure\n" | halt_error(1)
      elif last.memory.peak_bytes > $budget then "memory went over budget\n" | halt_error(1) else empty end
' "$scratch/statuses"
