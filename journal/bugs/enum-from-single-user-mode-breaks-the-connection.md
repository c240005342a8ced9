# An enum from single-user mode never got a new label, and reading one broke the connection

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** After `ALTER TYPE … ADD VALUE`, a row with that label gave `XX000`, or libpq's `got message type "D", length 0`.
- **Cause:** Columns were not listed under a type whose oid is below 16384, so their tables were not judged again. The unknown label then made a panic amid a row, and the error followed the half-written message.
- **Fix:** Any type from 12000 on [may be a user's](column-added-to-a-single-user-table-never-arrives.md). A panic takes back the message that it interrupts.
- **Test:** `single_user::its_enum_gets_new_labels`, and `a_panic_leaves_no_half_of_a_message` in `crates/server/src/client/replies.rs`.
- **Cost:** None.
