# `verify` said that a replica agreed, having read another node

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** two machines' replicas both listened on loopback. One was cut off, with 1 row of 1,000, and `verify` said that it agreed.
- **Cause:** it dialled the peer address in the node's status, and checked only the database's id. `source recopy` did the same.
- **Fix:** each process draws an id, which its status shows. Those commands send it ahead of their request, on the same
  connection, and any other process refuses.
- **Test:** `a_replica_is_not_said_to_agree_when_another_node_answers_at_its_address` in `tools/e2e/tests/e2e/verify.rs`. Without the fix `verify` exited 0.
- **Cost:** one new message. `verify` fails for a node that restarts between its status and the call.
- **Attack:** a second reader looked for other commands that dial an address from a status, and found none.
