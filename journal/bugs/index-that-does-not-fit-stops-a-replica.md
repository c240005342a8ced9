# An index that did not fit stopped a replica, even once it was dropped

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** a model-run test of full disks.
- **How it showed:** A replica had 70 MB free beyond its reserve, and a trigram index was made on the source. The replica built its own until it was at the reserve, and stopped replicating. So it never heard of `DROP INDEX`.
- **Cause:** Indexes' files, which a replica can do without, were written down to the same mark as commits.
- **Fix:** They are begun only while one and a half times the reserve is free. A probe scans what has no index.
- **Test:** `an_index_is_built_only_with_room_to_spare_beyond_the_reserve`, in `crates/store/tests/store/indexes.rs`.
- **Cost:** Within half a reserve of being full, queries by index get slower as rows are written. Files that have been built are not given up for room.
