# A repeated real-time message got a new reply

- **Found by** reading, before 0.7.0 ([leads](../leads.md)).
- **How it showed.** Under its idempotency key, a repeat had `accepted` and `rejected` worked out against the timetables of that moment, or got 404 or 413, although the first try had applied.
- **Cause.** The cluster remembers a write's run, and nothing remembered the rest of the reply.
- **Fix.** The message carries its reply, and its task keeps that as a `Receipt`. The service reads one only if it would refuse the request, or if the write's run had finished before the request was checked. So a first try waits for no run. It needs `cluster finalize`.
- **Test.** `TimetableFaultsTest.aRepeatGetsItsFirstReplyWhateverIsLoadedNow`, and its random events.
- **Cost.** The compressed list of rejections, for 15 minutes.
