#!/usr/bin/env bash
# usage: beside-jobs.sh SYSTEM REPLICAS [JOBS:ORDER...]
#
# What flat-out jobs do to 40,000 small transactions a second, and how fast they are themselves: a night of night.sh for
# each of 1, 4, 300 and 3000 jobs in key and in random order, or for those that are named, such as 300:random.
# PostgreSQL alone is `pg-physical:max_connections=3200 0`.
#
# ROWS  of all the jobs together (3000000)    RATE  (40000)    Needs jq.
set -euo pipefail
system=${1:?name a system} replicas=${2:?give the number of replicas} rows=${ROWS:-3000000}
shift 2
(($#)) || set -- {1,4,300,3000}:{key,random}
report=$(mktemp)
trap 'rm -f "$report"' EXIT
ulimit -n "$(ulimit -Hn)"

for night; do
    jobs=${night%:*}
    savepoints=$((jobs > 300 ? 2 : jobs > 4 ? 10 : rows / 2400 / jobs))
    : >"$report"
    "$(dirname "$0")/night.sh" "$system" "$replicas" --rate "${RATE:-40000}" --jobs "$jobs" --job-rows $((rows / jobs)) \
        --job-order "${night#*:}" --savepoints "$savepoints" --before 5 --after 1 --seed "$RANDOM" --json "$report" \
        2>&1 | tail -n 1 | grep -v PASSED >&2 || true
    jq -r --arg night "$night" 'def ms: if . then .p99_ms * 10 | round / 10 else "-" end;
        .passed as $passed | .nights[0] | "\($night) passed=\($passed) rate=\(.orders.achieved_rate | round)"
        + " p99_ms_before=\(.orders.before | ms) during=\(.orders.during | ms)"
        + " job_rows_a_second=\(.jobs.rows / (.jobs.ended_s - .jobs.began_s) | round)"' "$report"
done
