# The triggers at a key fire oldest first

## The problem

Of two transfers from one account, the second sent after the first was acknowledged, the second was paid and the first declined for
144 of 1,000 accounts. They needed different partitions, so they went in different rounds. A woken task also went to the back of
the agenda, a new leader ran tasks while it was still finding others, and a client's write passed every trigger that was waiting.

## What was built

The agenda gives the oldest task first, by its trigger's row number. That is stored, so it outlives a leader, and a task that runs
at once pays one comparison. Only a task that leaves the agenda unsettled opens a *lane* at its key. A client's write of a row waits
behind a *fence*. Holding back a trigger's acknowledgement until it was tried would have ordered writes at other keys too, but then
no write could be saved while a partition that its rule names is away.

One task a round would cap a hot account at a few hundred a second, so a long lane goes whole, in a round over all its partitions.

## Order cost throughput, until rounds changed

`bench bank`, in thousands of transfers a second, on three nodes and the driver in one virtual machine of 8 cores. Each pair is this
build and then 0.2.0, in turn. The machines drift by a factor of two, so only the pairs mean anything.

| Step | A million accounts | One hot account | 20,000 accounts | 1,000 accounts |
|---|---|---|---|---|
| Lanes | 31 / 36, 44 / 50 | 50 / 70, 60 / 74 | 35 / 37, 40 / 35 | 5.5 / 12, 7.1 / 9.8 |
| Rounds try for keys | 108 / 134, 160 / 113 | 126 / 113, 121 / 136 | 49 / 32, 41 / 39 | 5.0 / 9.8, 4.7 / 10 |
| Deep lanes are pooled | 136 / 83, 145 / 88 | 88 / 88, 100 / 92 | 54 / 42, 52 / 36 | 14 / 11, 12 / 11 |

The clue was a median of 0.1 s beside a p99 of 4 s, in 0.2.0 too. A round of a thousand transfers shares about a dozen keys with any
other at its partition, and queued whole for them while holding its lower partition's keys, so waits multiplied along the order of
partitions. Now a round that is spread over many keys takes those that are free, and only the tasks that met a held key queue. With a
million accounts p99 fell from over 2 s to 0.4 s. A busy lane ends at its first lost key, so it queues up to its own partition, and
tries at all the higher ones at once.

With the data in memory, three more pairs gave 132 / 83, 100 / 85 and 91 / 82, and 105 / 114, 113 / 118 and 120 / 108 on one account.
Tiny tasks did not change beyond the noise. Against the commit before the lanes, in turn on two such machines, `bench relay --hops 20`
averaged 4.5 against 4.6 million tasks a second over six runs each, and `bench hot --hops 15` 2.6 against 2.6 over eighteen. Against
0.2.0, warm runs of relay were level, and a fresh cluster's first run was 3 to 15% slower; we did not find which change does that.

## What order had to give up

The first version kept a held task's place always, and four tests failed.

- **Room.** A tree of tasks on 61 keys finishes only if it is walked depth first, and oldest first is breadth first. Giving way only
  when a space stalls would reorder a bank just when it is full. So the exception goes by the rule: one that emits its own triggers
  keeps no place while it is held. Any other keeps its place among its own tasks, and lets other rules pass, since those may be its consumers.
- **A lost partition.** A task behind one that needs it must wait, or a fault would change the answer. The test that tasks on other
  keys go on had given all its triggers one key, and now gives them their own.

That change to the test hid a fault. Run in its old form, it hung on reading a key of a living partition, which no task that needed the
lost one had named. A busy lane goes to all its partitions, and so did its older tasks; pooled lanes took nine unrelated keys with them.
Now such a round is called off when a partition has not answered for 2 s, and no round is widened to that partition until it grants
keys again. Marking the tasks instead was not built: after one slow round, a hot lane's thousands would each have gone alone.
Three cases of `LostMajorityTest` fail without the call-off. Its cost in throughput was not measured.

`Bag.inOrder()` stays. It is about a *parked* tuple, which cannot fire and which this order therefore passes.

## The watermark

A windowed sum with one watermark row counted 126 to 140 of 300,000 events as late that were not. It now counted none in six runs,
at about 0.6 times the speed. That is no promise: the row waits for the events at its own key, and the others happened to be
ahead of those. With the watermark at the events' key it is one, and five times as fast.

## The checker

`KeyOrder` asks at each firing whether an older trigger of that rule and key could have fired with the same inputs. With lanes switched
off, 8 of 200 seeds failed, and it reported overtaking. A trace does not show when a client's write began, so the order of writes and
of different rules is checked by `KeyOrderTest` alone, which fails with the fences off.
