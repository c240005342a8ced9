# `voters remove` of a voter's other name succeeded, and removed nothing

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** A voter that began alone was listed by its IP address. `freshet voters remove` of its name exited 0 with a note, and it stayed a member.
- **Cause:** Addresses are compared as text, and removing one that is no member succeeds, so that the command can be repeated.
- **Fix:** If the name resolves to a member's address, the command fails and says how that member is listed. It does not remove it, since the address may have
  passed to a newcomer. A name that leads to no member is still a success with a note. A lone voter now [needs a list](lone-era-disk-forks-the-group.md) before it grows, and is known by the
  name that it has there.
- **Test:** `removing_a_voter_by_a_name_that_the_group_does_not_use_is_no_success` in `tools/e2e/tests/e2e/voters/membership.rs`.
- **Cost:** none.
