# Trying the product as a new user

## Problem

Every feature had a test, but all of them ran in a checkout on a developer's machine. Nobody had seen the README on a bare
system, the service file under systemd, the dashboard full, or an upgrade. We did each by hand, on real processes and busy cores.

## What held

| Trial | Result |
|---|---|
| A minimal Debian 13 with only its JDK 25 and Maven, an ordinary user, a fresh clone, an empty Maven cache on a fast mirror | The tutorial's answer after the kill came at 25 s, and at 36 s in a second trial, mostly for the build. The demo took 55 s. |
| Three copies of the service file under systemd, in a container, with TLS | A killed node came back with its log intact. A drained one stayed down. |
| The archive in a folder with a space in its name, and a clone | Both passed the main job on a million edges. The project from `new` built, and Maven found the sources and Javadoc. |
| A backup of 3 million edges under 6,700 updates a second, from 12 partitions into 7 | 2.3 s to take and 5.6 s to restore. Its 49,892 changed edges were exactly those of its run, and 400 routes matched Dijkstra. |
| A backup of a million accounts under transfers, from 12 into 5 | 840,000 receipts, none twice, none missing that had been acknowledged; every balance exact. |
| 0.1.0 stopped and started as 0.2.0, with 20,000 transfers held by a paused rule | Each paid once, although they were sent again under their old key. A 0.1.0 service went on serving. |
| Requests over a size limit | Refused in 2 to 61 ms, each with its limit. |
| Markup as a rule's name, a key and an error | Text in the dashboard and the metrics. |

## What did not

| Found | Mended by |
|---|---|
| A closure sent from elsewhere changed the route in 0.2 s, but its mark came after 3.1 to 3.6 s. Earlier trials had timed the route alone. | Resting between fetches of the roads for as long as one takes, in place of 3 s: 0.23 to 0.50 s. |
| Latitude before longitude gave "0 min 0 s": both ends snapped to one corner of the map. | A 400, if the position is over a degree from any vertex and inside the map when swapped. A plain limit on distance would have broken a documented reply. |
| Deploying one program over another hid every tuple without a word. | `deploy` names the types left out. |
| `depots` and `Depots` in one file silently made two origins. | A warning. Folding case or refusing would both change what a valid file means. |
| The launcher needed `ps`. `./test` needed `npx`, and failed under Debian 13's `black`. The archive lacked the main job's script. | Each directly. |
| The service file advertised the short host name, which peers could not resolve. | A full name, to be edited. |
| `meridian route --url` took 1.09 s for a lookup of a few milliseconds. | `HttpURLConnection` in place of `HttpClient`, and only the quick compiler: 0.57 s. A class archive alone had halved the processor time and left the wall time at 1.26 s of 1.34, which pointed to a wait at exit. |

## The dashboard on a large cluster

Its one picture from 1,000 nodes had shown only "connecting". Each refresh, once a second, called every node at once, then every
partition, and opening the page scanned the space.

Figures could travel up the control group's tree, which would make a refresh cheap. We did not build that: every cluster would pay for
it all the time, and the page must work without a control leader. Instead the page costs less when it is open:

- The first picture comes from the node's own map, with no call.
- At most 50 nodes are asked at once, so that none is taken for down behind a thousand handshakes.
- A refresh waits 2.5 ms for each call that it made, and a hidden page makes none.
- A space of more than 64 partitions is read only on request. That scan took 2.6 to 7.1 s under load.

| 1,000 partitions on | Asking the nodes | Asking the partitions |
|---|--:|--:|
| 150 idle nodes | 40 to 140 ms | 60 ms |
| 120 nodes that saturate 16 cores | 0.3 to 1.2 s | 0.2 to 1.3 s |
| 1,000 nodes on one machine, under Meridian's traffic | 0.3 to 0.5 s; 1.8 s the first time | 0.2 to 0.4 s; 0.8 s the first time |

On 1,000 nodes the map had arrived 1.0 s after the page was opened, and all the figures after 3.7 s. An open page added 1 MB to the heap of the node that served it, among 150.

Two things misled at that size. Hot keys were ranked by their share of a partition's tasks, so a partition that had run seven tasks
came first; they are now ranked by tasks. Partitions that did not answer counted as empty, which looked like lost data; the page
now says how many it leaves out.
