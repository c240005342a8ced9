#!/usr/bin/env bash
# usage: regions.sh [flags of freshet bench]
#
# A checked night on twelve replicas in three regions. While the job is open, a decoder, a region's lead and another
# replica are each paused and then killed, and come back. The bench reads from the replicas that are left alone; for
# each fault this prints the worst lag sampled on any other replica, and who came to follow whom. Needs curl and jq.
#
# VOTERS  how many (1)    For separate machines, see whole-night.sh.
set -euo pipefail
source "$(dirname "$0")/scratch-cluster.sh"

faults=(pause:d1 kill:d2 pause:r5 kill:r9 pause:r7 kill:r2)
outage_seconds=6

start_cluster --voters "${VOTERS:-1}" --replicas 12 --regions 3 --retain "${RETAIN:-200MB}"
names=$(jq -c '.nodes | map({(.peer): .name}) | add' "$dir/cluster.json")

load=(bench --primary "$(jq -r .write_url "$dir/cluster.json")")
for number in {1..12}; do
    if [[ " ${faults[*]} " != *":r$number "* ]]; then load+=(--replica "$(url "$number")"); fi
done
if [[ $# == 0 ]]; then set -- --rate 2000 --customers 50000 --job-rows 200000 --report-rows 10000 --report-every 2; fi
load+=(--job-seconds $((${#faults[@]} * 20)) --before 3 --after 3 "$@")

# pages EXCEPT: the addresses of the other replicas' statuses.
pages() { jq -r --arg except "$1" '.nodes[] | select(.role == "replica" and .name != $except) | "http://\(.http)/status"' "$dir/cluster.json"; }

# links: reads statuses, and prints "r6<r5" for each.
links() { jq -r --argjson names "$names" '"\($names[.peer])<\($names[.upstream // ""])"' | sort -uV; }

# sample PAGES: adds those statuses to the samples.
sample() { curl -fsS --max-time 5 "$@" >>"$scratch/samples"; }

is_as_laid_out() { [[ $(pages none | xargs curl -fs --max-time 5 | links) == "$(<"$scratch/tree")" ]]; }

strike() {
    local kind=$1 name=$2 pid until argv others
    mapfile -t others < <(pages "$name")
    pid=$(node "$name" pid)
    : >"$scratch/samples"
    if [[ $kind == pause ]]; then kill -STOP "$pid"; else kill -KILL "$pid"; fi
    until=$(($(now_ms) + outage_seconds * 1000))
    while (($(now_ms) < until)); do sample "${others[@]}"; done

    if [[ $kind == pause ]]; then
        kill -CONT "$pid"
    else
        mapfile -t argv < <(node "$name" 'argv[]')
        setsid --fork "${argv[@]}" >>"$dir/$name.log" 2>&1
    fi
    local back=$SECONDS
    until is_as_laid_out; do
        sample "${others[@]}"
        ((SECONDS - back < 90)) || { echo "the replicas have not returned to their upstreams" >&2; exit 1; }
    done
    printf '%-5s %-3s  worst lag %4d ms; all back after %2d s; detours: %s\n' "$kind" "$name" \
        "$(jq -s 'map(.lag_seconds) | max * 1000 | round' "$scratch/samples")" $((SECONDS - back)) \
        "$(links <"$scratch/samples" | grep -vxFf "$scratch/tree" | xargs)"
}

"$freshet" "${load[@]}" --load-only >/dev/null 2>&1
jq -c '.nodes[] | select(.role == "replica") | {peer, upstream: (.argv[(.argv | index("--upstream")) + 1] | split(",")[0])}' \
    "$dir/cluster.json" | links >"$scratch/tree"
until is_as_laid_out; do sleep 0.2; done

"$freshet" "${load[@]}" --skip-load 2>/dev/null >"$scratch/report" &
meter=$!
until [[ $(status d1 '.open_transactions | length') -gt 0 ]]; do sleep 0.1; done
for fault in "${faults[@]}"; do strike "${fault%:*}" "${fault#*:}"; done
wait "$meter" || { cat "$scratch/report"; exit 1; }
tail -n 1 "$scratch/report"
echo "base backups since each replica started: $(pages none | xargs curl -fsS | jq -cs 'map(.totals.seeds)')"
"$freshet" verify --dir "$dir"
