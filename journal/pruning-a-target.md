# Pruning a target

## The problem

A full target was never pruned, and a space of 20 MB with a trickle of writes would have kept about 590 copies a week. Only the chosen options were built.

## From when `--keep` counts

It counted back from the newest state, so that an outage deleted nothing. But a full target has no new state, so nothing ever came due. It now counts from [the earliest that the present can be](dating-states.md). The newest chain always stays, and nothing goes while that is damaged.

## Copies

| Option | What speaks against it |
|---|---|
| Give a step less weight | Every restore of the newest state could need days of steps. |
| Merge old steps | It loses "any second", and needs a new kind of file. |
| **Delete a base once the next is there** | Old states restore more slowly, and a damaged step costs more states. |

A base goes if its neighbours are within half of `--keep`, the steps between them hold under two copies' bytes, and no file between them is missing. The first bound lets old states go in time, and the second keeps the bases of a busy space. In the tester's case the target fell from 169 MB to 47 MB. A restore whose base goes under it lists the bases again.

## Parts that no point names

A follower that dies in each whole save left a copy each time. Such parts cannot simply be deleted at a start, since the dead follower's last put may still land and name them. So attempts are now numbered by time, and the newest two are spared for three minutes.
