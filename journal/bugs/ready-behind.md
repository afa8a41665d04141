# `/ready` was 200 on a node that was far behind

- **Found by** an outside test of the operator's commands, by a model.
- **How it showed.** A node was paused while 120 MB were written. On waking it said 200 while it held none of them.
- **Cause.** It asked its leaders only until they had once found it current, so that a busy follower would not flap.
- **Fix.** It asks every time. [A bound in time](../what-current-means.md) keeps a busy follower ready. A replica that its group has just moved away from does
  not count.
- **Cost.** One status call to each of its leaders for each `/ready`; not measured.
- **Test.** `ReadinessTest`.
