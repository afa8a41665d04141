# Readers in a crowd got 503 from a sound node

**Found by** a run of all tests on a crowded machine, by a model.

**How it showed.** Of 80 readers of 4 MB pages, up to 34 in two rounds got 503 "partition 0 is not available: this client has left too many answers unread".

**Cause.** A node drops large answers for a client that is behind, and says so in a redirect. The client took every redirect's reason for an outage. It shows once that lasts a request's whole 8 s, which takes starved cores.

**Fix.** That reason counts as load, so the call ends as `BUSY`, or 429.

**Cost.** None.

**Test.** `GreedyReadersTest`, unchanged. It failed in two of three runs side by side on the crowded machine.

**On the way.** The newest change to reads was suspected, and undone for a trial. One run of three still failed.
