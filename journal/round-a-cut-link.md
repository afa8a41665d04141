# A partial cut: detours for posts and calls

## The problem

Of five nodes, two could not reach two others, and the fifth reached all. Every partition had a majority, and elected a leader.
Yet counts and runs stopped for the whole cut. Raft only needs its own three replicas to meet; a run needs every leader to reach
every other. A post for a leader that could not be reached went to another replica of its group. If all three were on the far
side, or the one in between was cut off from that leader itself, nothing got through. Calls to the control group failed likewise.

## Options

| Option | Why not, or what it gave |
|---|---|
| Move every leader to the node that reaches all | That node holds no replica of some groups, and one node would lead everything. |
| Let beats list the peers that their sender has lost, and pick a neighbour that lists nothing | A neighbour without a link to the target lists nothing either. Posts for a dead node would follow it there instead of looking for the new leader. |
| Tunnel everything, consensus included | It hides the cut from Raft, which handles it well, and puts entries on a link that was not sized for them. |
| Seek a way by knocking through a few neighbours, and trust it only while answers come back | Chosen. |

A way is sought only for a node that has been given up and that some post or call has wanted lately. A dead node answers no
knock, so failover is as before. In a large cluster only open links are used at first: otherwise every node asked would dial the dead one,
give it up, and begin to knock in its turn.

## Result

`PartialCutTest` cuts five nodes in this way, in five rotations and both kinds of space. With detours switched off, all 8 cases
stall. With them, each write, `await` and scan together take under a simulated second, and no replica is moved.

## Large clusters

Open links were not enough. About 1 ordinary seed in 10,000 stalled, and 11 of 1,000 once `--focus cuts` leaned to them: the one
node that reached both sides had no link to the far one. Each fix uncovered the next cause.

| Change | Seeds that still stalled |
|---|--:|
| After about 18 s, if the map still says that the node is up, neighbours dial it. A dead node is down in the map by then. | 1 of 3,000 |
| A link that such a knock has opened is not retired as idle. | 2 of 3,000 |
| A replica that may not stand for election stops holding posts. A leaving node repeats its load report, which a late copy of an older one had undone. | 0 of 4,000 |

These numbers are from the simulator alone.

## On real machines

Twelve virtual machines of 4 cores ran the main job at 40,000 updates a second, with five cut off from six and the twelfth reaching all.
The cut began during the warm-up. In the 20 s that were measured no request failed, none of 300 checked answers was wrong, and the
freshness p99 was 479 ms, against 326 without a cut.

## Clients

That run's services reached every node. A node's own HTTP API is a client on one side of the cut, and its keyed reads, scans and writes failed for as long as the cut
lasted. The outside check's `partial-cut` broke in 5 of 9 cuts.

| Option | Why not, or what it gave |
|---|---|
| A near replica forwards calls to its leader | A group may have no replica on the near side. Pushes and status would each need a path of their own. |
| Carry clients' calls on the nodes' detours | Large replies would share a link with consensus, and a client that does not read could not be pushed back. |
| A third node passes the whole connection on | Chosen. Calls, watches, subscriptions and status are unchanged above it, and the node in between reads none of it. |

The client pings through each other node in turn, and takes the first that answers. An overloaded node is silent too, and a new connection would
get past its back-pressure, so the present way is tried afresh first; if that answers, nothing changes. A node that the map has as down is not looked for.
Every 2 s a link on a detour tries the direct way. In the simulator the change of way takes about 14 of a client's ticks, which is 0.7 s by default.

| `audit/run --faults cut_pairs --rate 100`, on a busy machine of 32 cores | Cuts in which `partial-cut` held | Slowest `dial.set` |
|---|--:|--:|
| A way has 1 s to answer | 8 of 9 | 10.1 s |
| It has 4 s, and a silent helper is passed over instead of struck off | 9 of 9 | 1.7 s |

In the one bad cut, calls took 2 to 3 s throughout. The likely cause is that two handshakes in turn, through the check's proxies, outlasted the second, and were then
made again; that was not traced. Each row is one run.

The commands used to look for the control group's leader by themselves, and so did nodes. The commands now use a client, and nodes and clients share `Pursuit`.
`cluster status` still asks every node directly, and turns to the client for one that the map has as up and that is silent for 0.8 s.

## Two nodes in between

Two halves that one link joined finished no run for as long as the cut lasted, since the nodes away from that link need both of its ends.

| Option | |
|---|---|
| Put the whole path in the message | It needs a new message, and a search over pairs of nodes. |
| Exchange tables of links | That is a routing protocol, for a rare fault. |
| **The first node in between may use a detour of its own** | Chosen. The bytes are the same, and 0.4.0 only drops what it would not pass on. The second node sends only directly, so nothing circles. |

The first node seeks on another's behalf only while the map has the target as up. Otherwise two nodes would keep each other looking for a dead one for ever.
A client's tunnels could already be nested, so it now also tries a helper that it reaches through one other node.

All six rotations of that cut in `PartialCutTest` stalled before, and pass now. A way that needs three nodes in between is still not found, and two were not tried among more than 80 nodes.
