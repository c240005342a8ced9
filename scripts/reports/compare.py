"""Times reports on a replica, on its PostgreSQL source and on DuckDB, and checks the replica's answers.

A suite is a TOML file beside this script. Its `load` makes its `tables` on the source, with `{rows}` for the size. Its
`queries` are named texts, and each entry of `matrix` makes a query of every one of its `forms` for every one of its
`values`. A query may be a pair of texts, of which the second is for DuckDB.

Times are the best of several runs. Processor time is given too, since it changes little on a busy machine.
"""

import argparse
import hashlib
import json
import math
import os
import re
import sys
import time
import tomllib
from collections.abc import Callable
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import duckdb
import psycopg

# Parallel sums of floats are taken in no set order, so only these digits are compared.
FLOAT_DIGITS = 8
# A ratio counts each time as at least this, so that the cost of a round trip does not decide it.
MILLISECONDS_MIN = 5.0
COPY_SECONDS_MAX = 600


@dataclass
class Query:
    name: str
    sql: str
    duckdb_sql: str


@dataclass
class Outcome:
    wall_ms: float = math.nan
    processor_ms: float = math.nan
    digest: str = ""
    error: str = ""


def queries_of(suite: dict[str, Any]) -> list[Query]:
    def both(texts: str | list[str]) -> list[str]:
        return [texts, texts] if isinstance(texts, str) else texts

    queries = [Query(name, *both(texts)) for name, texts in suite.get("queries", {}).items()]
    for entry in suite.get("matrix", []):
        for name, form in entry["forms"].items():
            for value in map(both, entry["values"]):
                texts = (text.replace("{x}", it) for text, it in zip(both(form), value, strict=True))
                queries.append(Query(f"{name}: {value[0]}", *texts))
    return queries


def digest_of(rows: list[tuple[Any, ...]]) -> str:
    shown = [[f"{it:.{FLOAT_DIGITS}g}" if isinstance(it, float) else str(it) for it in row] for row in rows]
    return hashlib.sha256(repr(shown).encode()).hexdigest()


def measure(connection: Any, sql: str, runs: int, processor_seconds: Callable[[], float]) -> Outcome:
    walls, processors, rows = [], [], []
    try:
        for _ in range(runs):
            wall, processor = time.perf_counter(), processor_seconds()
            rows = connection.execute(sql).fetchall()
            walls.append(time.perf_counter() - wall)
            processors.append(processor_seconds() - processor)
    except (psycopg.Error, duckdb.Error) as error:
        return Outcome(error=str(error).splitlines()[0][:100])
    return Outcome(min(walls) * 1e3, min(processors) * 1e3, digest_of(rows))


def processor_clock(pid: int) -> Callable[[], float]:
    """Reads the processor time of all of a process's threads, by the clock that clock_getcpuclockid(3) names."""
    return lambda: time.clock_gettime((~pid << 3) | 2)


def load(suite: dict[str, Any], options: argparse.Namespace, source: Any, duck: Any) -> None:
    source.execute(suite["load"].replace("{rows}", str(options.rows)))
    rows = options.scratch / "rows.csv"
    for table in suite["tables"]:
        source.execute(f"VACUUM ANALYZE {table}")
        with rows.open("wb") as file, source.cursor().copy(f"COPY {table} TO STDOUT (FORMAT csv)") as copy:
            file.writelines(copy)
        columns = source.execute(
            "SELECT string_agg(attname || ' ' || replace(format_type(atttypid, atttypmod), 'jsonb', 'json'), ', '"
            " ORDER BY attnum) FROM pg_attribute WHERE attrelid = %s::regclass AND attnum > 0",
            [table],
        ).fetchone()[0]
        duck.execute(f"CREATE TABLE {table} ({columns})")
        duck.execute(f"COPY {table} FROM '{rows}' (HEADER false, ALLOW_QUOTED_NULLS false, AUTO_DETECT false)")
    rows.unlink()
    duck.execute("CHECKPOINT")


def replica_with(tables: list[str], url: str) -> Any:
    """Connects once the replica has copied these tables."""
    deadline = time.monotonic() + COPY_SECONDS_MAX
    while True:
        try:
            replica = psycopg.connect(url, autocommit=True, prepare_threshold=None)
            replica.execute("SET statement_timeout = '120s'; SET TimeZone = 'UTC'")
            for table in tables:
                replica.execute(f"SELECT count(*) FROM {table}")
            return replica
        except psycopg.Error:
            if time.monotonic() > deadline:
                raise
            time.sleep(1)


def ratio(ours: float, theirs: float) -> float:
    return math.nan if math.isnan(ours + theirs) else max(ours, MILLISECONDS_MIN) / max(theirs, MILLISECONDS_MIN)


def summary(ratios: list[float]) -> str:
    known = [it for it in ratios if not math.isnan(it)] or [math.nan]
    return f"{math.exp(sum(map(math.log, known)) / len(known)):.2f} (worst {max(known):.2f})"


def run(name: str, suite: dict[str, Any], options: argparse.Namespace, source: Any, duck: Any) -> bool:
    """Prints a line for each query, and returns whether all of the replica's answers were right."""
    # The peers' data stands still, so their outcomes are kept for the next run.
    kept_file = options.scratch / f"{name}.json"
    kept = json.loads(kept_file.read_text()) if kept_file.exists() else {}
    replica = replica_with(suite["tables"], options.replica)
    print(f"{name:60}{'ms':>8}{'source':>8}{'DuckDB':>8}{'cpu ms':>8}{'DuckDB':>8}{'ratio':>7}")
    to_source, to_duckdb, in_processor, failures = [], [], [], 0
    for query in (it for it in queries_of(suite) if re.search(options.only, it.name)):
        if query.sql not in kept:
            peers = [measure(source, query.sql, 1, float), measure(duck, query.duckdb_sql, 3, time.process_time)]
            kept[query.sql] = [asdict(it) for it in peers]
            kept_file.write_text(json.dumps(kept))
        judge, peer = (Outcome(**it) for it in kept[query.sql])
        ours = measure(replica, query.sql, options.runs, processor_clock(options.replica_pid))
        verdict = ours.error or judge.error or ("" if ours.digest == judge.digest else "WRONG")
        failures += bool(verdict)
        to_source.append(ratio(ours.wall_ms, judge.wall_ms))
        to_duckdb.append(ratio(ours.wall_ms, peer.wall_ms))
        in_processor.append(ratio(ours.processor_ms, peer.processor_ms))
        times = [ours.wall_ms, judge.wall_ms, peer.wall_ms, ours.processor_ms, peer.processor_ms]
        print(f"{query.name[:59]:60}{''.join(f'{it:8.0f}' for it in times)}{in_processor[-1]:7.1f} {verdict}")
    print(
        f"{name}: {failures} of {len(to_source)} failed or were wrong. Geometric means of the others: "
        f"{summary(to_source)} of PostgreSQL's time, {summary(to_duckdb)} of DuckDB's, "
        f"{summary(in_processor)} of its processor time."
    )
    return failures == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["load", "run"])
    parser.add_argument("suites", nargs="+", choices=sorted(it.stem for it in Path(__file__).parent.glob("*.toml")))
    parser.add_argument("--source", required=True, help="the URL of PostgreSQL")
    parser.add_argument("--scratch", required=True, type=Path, help="a folder for DuckDB's data")
    parser.add_argument("--rows", type=int, default=2_000_000, help="of each suite's largest table")
    parser.add_argument("--replica", help="the replica's URL")
    parser.add_argument("--replica-pid", type=int)
    parser.add_argument("--only", default="", help="a regular expression for the queries' names")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    if options.action == "run" and not (options.replica and options.replica_pid):
        parser.error("run needs --replica and --replica-pid")
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore

    source = psycopg.connect(options.source, autocommit=True, prepare_threshold=None)
    duck = duckdb.connect(options.scratch / "peer.duckdb", config={"threads": len(os.sched_getaffinity(0))})
    for connection in (source, duck):
        connection.execute("SET TimeZone = 'UTC'")
    all_right = True
    for name in options.suites:
        suite = tomllib.loads(Path(__file__).with_name(f"{name}.toml").read_text())
        if options.action == "load":
            load(suite, options, source, duck)
        else:
            all_right &= run(name, suite, options, source, duck)
    return 0 if all_right else 1


if __name__ == "__main__":
    sys.exit(main())
