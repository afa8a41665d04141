# The loss of the whole control group cannot be accepted

**Open.** No fix was tried.

- **How it shows.** Three of four nodes are lost, and they were the control group. `cluster remove --accept-data-loss` says that the group has no other replica.
- **Cause.** An accepted loss lets a surviving replica of a group go on. Nothing makes a first replica from a node's copy of the map.
- **Test.** `tools/known-issues/control-group-lost-for-good.py`.
