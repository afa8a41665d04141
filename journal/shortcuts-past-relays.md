# Shortcuts past relays

## The problem

On [1,000 nodes](a-thousand-nodes-at-full-load.md#4-relays-on-robbed-machines) the last partitions of a run waited 98 ms for their tuples. A post went through one of two relays, even if both limped.
A relay that is not yet said to limp costs too: it is a third machine in each step, and a node with no leads bears a loss of 45% before it says so.

Relays exist for spaces in which every partition talks to every other. The main job's traffic is a tree. A subtree talks to the door, its parent and its reporter, and only the door talks to hundreds.

## Options

| Option | Verdict |
|---|---|
| Dial when both relays limp | It mends only the worst case, a second or more after the theft begins. |
| Each sender dials its regular addressees | Acknowledgements make the door a regular addressee of 169 subtrees, which would all dial a new door at once. Handshakes run on its loop, so that is on every run's path. |
| Each pair has its turn in 30 s, as standby links do | That spares the door, but any new leader would use relays for 15 s, and leads changed 2.6 times a second. |
| Standby links between all replicas of such groups | Nine links for each pair of partitions, and 1,500 for the door's nodes. |
| **One end invites through the relay, and the other dials if it has time** | Chosen. Both ends keep their own pace and their own bound, and either can be overloaded. It is a new message, so it waits for the upgrade to be finalized. |

Only a node with 48 addressees or fewer invites. So leaves invite hubs, hubs accept six a second, and a space of hubs opens nothing. An ordinary pair has its link about a second after a lead has moved, and a new door has 169 within half a minute.
Until then posts take the relays as before. A shortcut closes as any link does, after 100 s without use.

The first rule asked for three uses in 8 s. Pairs with sparse traffic then stayed on their relays, and they set the slowest runs as much as busy ones. Two uses in 32 s are enough now.

## What else it showed

- When one relay limped and the link to the other was not open yet, a post waited for that handshake. Now any open relay comes first.
- On 320 real nodes, tuples waited 0.3 to 1.1 s just after five had joined. The likely cause is that a newcomer was a relay before it had links to the nodes beyond it. A link's first 30 s now count against its relay.
- The first bound was 320 links. A coordinator's 255 children and 62 relays had already reached that, so it follows the heap now.
- A shortcut is one more link that can be cut. The search for a detour tried a node's 62 neighbours three at a time, though only the two relays are sure to have links to both ends. It now asks those first.

## Measured

In the simulator, with no cost for a handshake's computing:

| ms | Relays | Shortcuts |
|---|--:|--:|
| `ShortcutsTest`: the slowest of ten runs of five stages, calm | 132 | 132 |
| The same, with 12 of 36 nodes robbed of 70% and 60 ms late | 204 | 141 |
| The same, just after four links between leaders are cut | 366 | 344 |
| 144 nodes and 24 partitions of `Pyramid`, calm: freshness p50 / p99 | 199 / 310 | 198 / 317 |
| The same, with half of the nodes that hold nothing stopped for 40 ms at a time, three tenths of the time | 219 / 395 | 206 / 345 |

The last two rows had the first rule.

`tools/noisy.py` ran 16 real nodes on four cores, with relays from nine nodes on, and runs of five stages over five partitions. Six nodes were then stopped 60% of the time, for 40 ms on average. Each group kept its leader and one follower.
The builds took turns, and other work slowed the machine during the third pair. Cells are a run's p50 / p90 in ms. This build has [quiet links](quiet-links.md) too.

| | 0.7.0, calm | Robbed | Shortcuts, calm | Robbed |
|---|--:|--:|--:|--:|
| First | 118 / 129 | **203 / 363** | 103 / 119 | **95 / 105** |
| Second | 102 / 128 | **123 / 270** | 118 / 135 | **104 / 126** |
| Third | 159 / 215 | **272 / 408** | 194 / 267 | **214 / 254** |

A cluster with eight nodes of each build worked, and gained nothing before its upgrade was finalized: 166 / 214, and then 243 / 367.

## What a reviewer measured

A lasting fault on a link between leaders now holds one run up for longer. On 25 simulated nodes with relays, one seed each, the slowest run took these ms before and after finalizing. Later runs were as usual.

| A cut | One way | Held connections | A narrow link | A dead leader |
|---|---|---|---|---|
| 622, 1,040 | 1,206, 1,836 | 1,197, 2,149 | 1,506, 2,231 | 531, 508 |
