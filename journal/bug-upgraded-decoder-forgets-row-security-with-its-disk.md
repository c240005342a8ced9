# A decoder that was upgraded from 0.1.0 forgets, with its disk, to keep rows under row security off the nodes

**Open.**

- **Kind:** Security
- **Found by:** An independent model-run test of the operator's tools.
- **How it showed:** It lost its disk, and was back 20 s before its replica. With no `--lift`, a protected row then reached both nodes' files. Replicas still apply the policies.
- **Cause:** The digest that marks the publication or the slot leaves that protection out. So the source shows none, and the decoder waits only ten seconds for a replica.
- **What a fix needs:** That protection in the digest. This changes the comment and the slot's name of every stream from 0.1.0 at its upgrade, and has not been tried.
- **Test:** `a_stream_that_keeps_tables_with_row_security_off_leaves_a_trace_of_that` in `crates/freshet/tests/e2e/postgres_source/lasting_exclusions.rs` is expected to fail. It shows the cause only, since the whole story needs a build of 0.1.0.
- **Cost:** None so far.
