# Writes that share an entry

## The problem

On 16 machines a request of 200 updates touches nearly every partition, so each leader saw a steady trickle of small writes. `Gathering`
let a leader rest between entries only after three calls had shared a batch, which a partition among many seldom sees. Nearly every
write was an entry of its own, with three syncs and four frames.

## Options

Sixteen virtual machines of 2 cores, 12.6 million edges and 200,000 updates a second. The settings were switched within one run, so that
the machines' drift falls on all of them alike. The figure is the median of each second's freshness p99.

| Setting | ms |
|---|--:|
| neither | 1,490 |
| the client holds writes for 16 ms | 1,146 |
| the leader rests for 16 ms | 1,056 |
| both | 1,019 |

The leader's rest was chosen, from two calls in a batch. It works for any number of clients, and holding writes longer in the client adds 37 ms of gain, which is within
the noise. A lone caller never rests, and a rest is at most an eighth of a run.

## The wrong guess

`Gathering` was expected to go once runs overlapped, as something that only made up for the barrier. It pays for entries, not for barriers, and it gained more than
[tiers](runs-in-tiers.md) did. It and `Convoy` [were later measured again](small-machines.md), and each still gains. `Practice` and `TrialRuns` stay on their old figures.
