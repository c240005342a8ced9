# A busy follower blamed its link

**Fixed.**

- **Kind:** False errors and refusals
- **Found by:** a model-run test of a first copy of 50,000 tables.
- **How it showed:** A standby decoder that was busy with a large catalog logged "the link from d1 is too thin", on loopback.
- **Cause:** The link was blamed unless the receiving threads waited for a core or the disk. That they might be running all the time was not looked at.
- **Fix:** Such a node says that it is working at full speed.
- **Test:** `what_has_not_arrived_is_held_up_by_the_upstream_the_receiver_or_else_the_link`, in `monitor/src/diagnosis/tests.rs`.
