# Two tests that raced with the decoder

- **Topic:** Behind PostgreSQL

## A landmark before the slot lets go

`a_landmark_is_left_before_the_slot_lets_go_of_the_last_commit` failed once in six whole runs, and in none of 30 by itself. It killed
the decoder once a replica had passed four files of the WAL, and took that to mean that the slot had let go. But the slot stays
in the file of [the catalog's checkpoint](520-a-checkpoint-of-the-catalog.md) until the next is written, and no landmark is due so long.

Twelve such rounds in a row, on a shipped build, showed that. In nine there was no landmark when the replica had passed. In none
had the slot let go without one. The first guess was that packers let the slot overtake a frame. They do not: frames keep their order.

The test now waits for the slot itself. It first has a landmark left, so that the timer cannot leave the next for it.

Reading found a real gap, which the new test could have met. The need for a landmark was checked once in each turn of the session's loop.
A frame that left within a turn, because it was full or a commit waited for a glance, could release the slot first. A loss of the decoder,
the slot and the WAL just then, with a restart of the source, would have cost a refusal until a fresh copy. Each frame is now checked.
No test forces that order.

To leave a landmark as soon as the *stream* has passed the file would have kept the old test. It was rejected unmeasured: beside a job that
holds the slot anyway, small commits would wait for a landmark's flush at each of the job's files.

## A fresh answer amid endless migrations

`a_fresh_copy_that_ends_amid_migrations…` failed twice in quick builds, waiting for an answer that was at most 500 ms stale. In the
log that was read, the decoder's threads waited for a core 93% of the time, while the source migrated as fast as it could. The new replica
had its first answer after 5 s. So the test asked for a speed.

The guess was that [the watch on floods](541-what-a-fault-still-waited-for.md) misses views. It does not: with three clients and
6,200 migrations a second it ended the session after 21 s. The failed session had never taken its catalog from the WAL, so it was already polling.

The migrations now rest once both replicas show the copy. The wrong answers that the test is about come only before that, and
the bounded session asks throughout. It no longer shows that staleness falls under 500 ms while they go on.
