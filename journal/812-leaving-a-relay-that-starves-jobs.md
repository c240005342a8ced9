# Leaving a relay that starves jobs

- **Topic:** Logs and the stream

## The problem

A region's lead got a job's rows at 0.7 MB/s, and its three followers [starved with it](bugs/followers-stay-with-a-relay-that-starves-jobs.md). They must leave it.
But if the region's link is full, they would each fetch the same rows over that link, and all would be later.

## Options

| Option | Verdict |
|---|---|
| Leave it as a decoder is left | Followers on a full link would never come back, since the lead stays behind |
| Have the relay report whether it waits for its link | Not built. It cannot tell a link of its own from the region's, nor a stolen processor from a wait |
| **Go around it on trial** | Chosen. It needs no new message |

A follower leaves a relay that is 5 s behind another upstream on open jobs. After some 8 s it comes back, unless it has outrun the relay by 3 s.
The next trial comes when the relay is four times as late as at the last, until that has caught up.
A relay that will have caught up within 30 s, as after an outage, is not left: a trial would only slow it.

## Cost

On a full link, each trial takes 8 to 14 s of the link from the lead. In the unit test's story a job that falls 18 minutes behind meets four trials. That was not measured on real links.
