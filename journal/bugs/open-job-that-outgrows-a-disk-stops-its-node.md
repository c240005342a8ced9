# An open job that outgrows a node's disk holds up that node's commits

**Open.**

- **Kind:** Crashes and hangs
- **Workaround:** Make room, or roll the job back.
- **Found by:** a model-run reading of the code.
- **How it showed:** A job of 100 MB filled a replica's disk of 60 MB. A small commit did not show there. It does once the job is rolled back, or there is room.
- **Cause:** A node keeps all of an open transaction, and one check of the disk's room stops both lanes.
- **What a fix needs:** The bulk lane would have to stop earlier than the commit lane, and stagers with it. That only puts the stop off until the job commits, since every later commit must wait for rows that do not fit. It has not been built.
- **Test:** `an_open_job_that_outgrows_a_replicas_disk_holds_up_no_commit` in `full_disk.rs`, which is expected to fail.
- **Cost:** None.
