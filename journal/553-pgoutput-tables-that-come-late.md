# With `pgoutput`, tables that come late

- **Topic:** Behind PostgreSQL

## A table that is about to get an identity

A tool that builds a table with no key and swaps it in had that refused with `55000` for 2 to 4 s, even with `--set-replica-identity`.
The poller now marks a table that this flag would mend, and its state is "copying", so queries wait. Should the statement keep failing,
they fail with `55006` after ten seconds, and the error has the statement. To mend at once was not chosen: a new table's key often comes in the next statement.

## A table that is attached

A partition that was made and attached between two readings already waited for no writer, since its parent published it.
One that an earlier reading had seen did wait, though `ATTACH PARTITION` has outlasted its earlier writers just the same. Both are now treated alike.

## Left

A job that writes a new table before the decoder has published it is still waited for, and so is one that follows a rewrite within a poll.
The first has rows that are never sent, and its commit may not be sent either. The poller would have to watch for its end, and take that for a change of the table.

## A start while the source is away

With `--max-source-silence 0` a replica was made to answer after three seconds with no position, once it showed all that an upstream had reported.
To answer with no upstream at all was not chosen: after a crash it would show less than before.

**That was taken back,** since it broke promise 6 for those who already give the flag. A replica shows commits before it syncs them, and an old disk looks like
the latest. So neither it nor an upstream that has also restarted can tell how much was shown. Nor can any node but the source tell what that has acknowledged.
A sound form needs a flag of its own, and a limit to the promise that only its users take on.
