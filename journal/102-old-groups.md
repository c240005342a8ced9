# Keeping an old group from coming back

- **Topic:** Losing the primary

**The problem.** A voter's log says who the voters are, so an old disk names old members. If enough of those still run, they can
elect a leader among themselves, and acknowledge commits that the present group never sees. Seeds 4703227 and 7060294 did so
([141](141-an-operator-who-is-not-careful.md)). Each mend had added a condition to `join.rs`, and one way was still open.

**What can be had at all.** Take voters a, b and c. While b is down it is replaced, and then c is. Now put back an old disk on a, empty
c's, start all three with their first command lines, and cut them off from the newcomers. Every byte that they can read is as it
would be had the group never changed, and had lost power and c's disk. There they must carry on by themselves. So no protocol
can stop them here, unless something that does not go back in time tells them. We have one such thing, the `--voters` list.

With one bad disk among all the nodes that run, the lists are not needed. Each change of members is on a quorum of those before it,
so hearing from a member of every quorum leads from any old membership to the next, and on to the present one.

| Option | Why, or why not |
|---|---|
| Count no answer from an empty disk | The empty voter copies the old log from the other two, and then counts |
| The group keeps calling removed voters, to switch them off | It only narrows the window, and calls addresses that may have been given to others |
| Distrust a log that is older than some hours | A cluster that was off for a weekend would need a person, and commits would depend on clocks |
| An address that no log names must answer (what we had) | It missed a list that had only become shorter, and held up only the voter whose list it was. The other two could elect without it |
| **Treat each list as one more membership** | One rule for logs and lists, in place of three conditions |

So a start hears from a member of every majority of each *roster*: the best log's, its own list, and the list of each member that
answers. One true list among the old members who answer now keeps their group away, whatever their disks hold. If all of them have been
replaced, none has a true list, and only switching them off helps. Addresses that the best log has
removed are left out, or a stale list would wait for a dead machine for ever. A leader ends all doubt, but only while its lease
holds: before, one that had been paused and removed was believed too.

**The price.** A mistyped list on one voter can now hold up all of them when the whole group starts. Each says whose list it is.
And a lone voter waits 0.3 s at its start, since only a call from the others can tell it that it has had company.

**A wrong guess.** The first version counted a list's owner among those who must answer. With two addresses on the list, that one answer
was enough, though it came from the very disk in doubt. The new story in `members.rs` showed it.

**Not covered by a list:** a member that was removed and added again at the same address, if the old log knows only of the removal.
It takes two bad disks as well.
