# A decoder that was upgraded from 0.1.0 forgot, with its disk, to keep rows under row security off the nodes

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** It lost its disk, and was back 20 s before its replica. With no `--lift`, a protected row then reached both nodes' files.
- **Cause:** The digest that marks the publication or the slot left that protection out.
- **Fix:** It is in the digest. A comment that an earlier release wrote still counts as the stream's own.
- **Test:** `lasting_exclusions::a_stream_that_keeps_tables_with_row_security_off_leaves_a_trace_of_that`. It used to check only the digest, and now tells the whole story.
- **Cost:** Until `--lift row-security`, such a stream is like one with an exclusion: its physical slot is `freshet_sel_OID`, and a decoder that starts waits up to ten seconds for a replica.
