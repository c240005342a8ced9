# Where PostgreSQL's sender becomes the limit

- **Topic:** Behind PostgreSQL

All of this is PostgreSQL 19 over loopback, on 32 cores that were shared at a load of 40 to 90. Each figure is one run, and rough.
The source did not hold 10,000 small transactions a second there with any kind of replica. [Later runs](244-earlier-benchmarks.md#behind-postgresql) have 3M rows.

**The sender alone.** A backlog of 684,000 messages from one job of 330-byte rows cost it 5.6 s of processor time: about
**120,000 rows a second**. Decoding the same WAL with no socket took 2.0 s. The rest is a `send` and a `recv` for nearly every row. The
decoder spent 3.2 s, on several threads. A job of 50,000 rows a second beside 8,000 small transactions kept the
sender at 89%, so that is about the edge. Past it, lag grows for as long as the job runs.

**Nights** of 750,000 rows and 5,000 savepoints, Zipf keys, one replica, 10,000 small transactions a second offered:

| Replica | Job | Small transactions | Worst lag | Sender's processor time |
|---|---|--:|--:|--:|
| Freshet | 17,000 rows/s | 6,556/s | 0.86 s | 27.7 s |
| Freshet | flat out | 9,789/s | 0.76 s | 19.2 s |
| | | 7,998/s | 0.25 s | 19.2 s |
| | | 3,815/s | 0.79 s | 14.5 s |
| PostgreSQL, `on` | flat out | 6,135/s | 10.6 s | 15.5 s |
| PostgreSQL, `parallel` | flat out | 6,882/s | 18.2 s | 14.4 s |

Freshet's figure for the sender includes its three other connections. In a smaller night, paced, at 2,000 a second, that was 5.1 s with
one replica and 4.4 s with twelve, and the worst lag 43 ms and 640 ms. With 300 jobs at once the decoder peaked at 56 MiB, and the
worst lag was 1.2 s. A copy of 304 MB took 0.5 s.

**Tried, for the sender's sake.**

| Idea | Result |
|---|---|
| Pause between reads, so that it wakes us less | 15.5 s without, 15.4 and 15.9 s with. Dropped. |
| Another `logical_decoding_work_mem` | Decoding took 1.95 s at 1 MB and at 4 MB, 2.04 s at 16 MB and 2.21 s at 256 MB. It stays at 1 MB, which leaves least for the commit. |
| Binary values | 1.38 s in place of 1.95 s, a tenth of the whole. But types that we do not know could then not be carried as text. |

```sh
night() { scripts/night.sh "$1:max_wal_size=6GB" "$2" --rate 10000 --zipf 0.9 --job-rows 3000000 "${@:3}"; }
night pg-freshet 1 --job-seconds 176
for system in pg-freshet pg-on pg-parallel; do night $system 1; done
night pg-freshet 12 --job-seconds 176
```
