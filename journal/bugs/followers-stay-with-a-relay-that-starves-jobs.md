# Followers stayed with a relay that starved their jobs

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test of a whole night, on separate machines.
- **How it showed:** A region's lead got open jobs' rows at 0.7 MB/s. Its followers, which could reach a decoder, showed those jobs' commits as late as it did.
- **Cause:** Only a decoder was left for being behind on jobs, lest followers crowd a region's full link.
- **Fix:** They [go around a relay on trial](../812-leaving-a-relay-that-starves-jobs.md).
- **Test:** `an_upstream_that_starves_its_jobs_is_left`, in `replica/src/upstreams/tests.rs`.
- **Cost:** On a full link, a few trials of 8 to 14 s in which the followers share it with their lead.
