# A family of spaces

Profiles and timetables each got a space beside the car's, and each feature opened, checked and created its space in its own way. Five bugs of 0.7.0 were a check that one member had and another lacked. No option below was timed unless it has a number.

## Which run a message is checked against

| Option | Verdict |
|---|---|
| A fresh run for every message | Each would wait for the one before it to end, at least the pace of 100 ms. |
| A fresh read of `Shelf` | In a space with runs, a read waits for the same run. |
| **The last finished run** | One round trip. It has every load that has returned, which is all that a caller can know of. |

## A message too large for one task

| Option | Verdict |
|---|---|
| Only refuse journeys while a task is parked | Right, and all that 0.7.0's rules allow. But a feed of that size stops journeys again with each message. |
| Refuse by an estimate of the nodes' heaps | It refuses messages within the documented limits. |
| Several `Message`s in one write | A write is not atomic, so a run could show half of a dataset. |
| **Pieces in a table, then one tuple that names them** | All tasks follow from one tuple, so they share its run. Only that tuple is under the idempotency key, so a repeat that is cut differently does no harm. |

Plain `Message`s go through the same queue as the pieces. Otherwise one from a service of 0.7.0 could overtake the pieces of an earlier message.

## After an accepted loss

| Option | Verdict |
|---|---|
| Repair the numbering in the rules | It waits for `cluster finalize`, and does nothing for a `Shelf` that has gone back. |
| Silently ignore reports from before the loss | Planned times, and perhaps an old timetable, would pass for the truth. |
| Have the loader delete all reports, news and counters | Many removals, which a crash leaves half done. |
| **Refuse until a reload, which draws new lineages** | A report applies only to its lineage, so the switch ends them all in one task. It needs no new rule. |

The run of that reload is a page at a key that no edition has, as a map's loader keeps its label. A new type would have left unfinalized clusters without a way back to service.

## A service whose token lacks a new profile

| Option | Verdict |
|---|---|
| Leave the profile out when traffic is judged | A closure of a trucks' road would be rejected as unknown. |
| Refuse the load if a `write` token names only the car | Callers' tokens look just like that, so it refuses ordinary use. |
| Add the name to such tokens | A load would grant rights that nobody gave. |
| **The service says so in the car's space** | It sees the listing before the map is built, and may write a `FeedTime` there under 0.7.0's rules. The loader waits for that only if such a token exists. A service that is stopped cannot say; it fails `/ready` when it starts. |

## Protection

The runtime knows nothing of Meridian. Having `protect` cover every space named `NAME-…` would catch unrelated ones, and the second space of a move to a new layout. So loaders and services pass it on, and where neither has `admin` after a `protect`, only status says so.
