# Workers filled the queue that they drained

**Found by** a new tester, a model.

**How it showed.** Workers completed 3.4 million tiny jobs one by one. The space grew from 142 to 173 MiB while half of them went, and then leases were refused for up to 16 minutes. The node held 44 MiB more than its account showed.

**Cause.** Any client may repeat a completion, so its reply stays for 16 minutes. It took a row of about 65 bytes, and 16 in an index that nobody charged. A job took 44.

| Option | Verdict, on paper |
|---|---|
| Forget replies early on a full node | A repeat would be told that its lease ran out, although it had completed it. |
| Let leases pass regardless | The node ends. |
| File replies by their lease's number | A recall after a deploy has only the hash, and would search them all. Merging bags have no such numbers. |
| **Pack them by hash, up to 16 in a row, with a set of rows for every 3 minutes** | About 22 bytes each, and no index. |

**The fix** is the last (`PackedReplies`). An earlier leader would not look there, so it begins at `cluster finalize`. The index of the other replies is now charged.

**Test.** `CompletionsTest`.

**Cost.** A completion rewrites a row of about 200 bytes, where it appended 25, and looks into up to seven rows. The replies still have a size: 10,000 single completions a second hold about 220 MB.
