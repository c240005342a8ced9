# A decoder's core dump had other databases' rows and password verifiers

**Fixed.**

- **Kind:** Security
- **Found by:** reading the manual for warnings that stand in for a default.
- **How it showed:** By reading. The manual told users to turn core dumps off.
- **Cause:** The physical WAL passes through the decoder's memory whole.
- **Fix:** A decoder sets its soft limit on core dumps to one byte, which also stops those that are piped to a program.
  `PR_SET_DUMPABLE` was passed over, since it gives the process's files in `/proc` to root.
- **Test:** `security::files::a_decoder_dumps_no_core`.
- **Cost:** Whoever wants a dump raises the limit with `prlimit`.
