# Rehearsing the last check

The [outside check](../docs/internals/testing.md#the-outside-check) ran to its verdicts twice, without a change to its old checkers.
It saw no lost or doubled tuple, but `key-order` broke once. Neither run was whole, and both shared 32 cores at a load of 100 to 180.

## The real check

```sh
audit/run --power --release DIR --keep RECORD    # as root, with unchanged 0.5.0 in DIR
```

Allow an hour. Here the upgrade took 13 minutes, a later fault about 50 s, and the rebuild and the verdicts 5 minutes. With `--slow 3`, one sample showed 9 cores and 13 GB in use.

## From 0.5.0, on f0808ac5

That command, with `--slow 3` and the seed 167971, kept 79 of 85 verdicts over 467,665 calls.
The upgrade ran whole. The run was cut short for time after 20 of the 36 other faults, and the rebuild followed. The cluster recovered from each.

| Verdict | Why it was not kept |
|---|---|
| `rush-rate` broke | 25 of 46 seconds between faults were short. Of those, 22 came before the first fault, on cold processes of 0.5.0. The [last check](last-check-of-0.5.md) broke alike. |
| `recovery`, `status`, `partial-cut`, `departed` and `detour` were untested | Twelve faults never ran: `kill_majority`, `cut_service`, `cut_pairs`, `fill`, `slow_one`, `cut_all`, `removed_returns`, `earlier_folder`, `split`, `drained_returns`, `lose_for_long` and `damage`. |

`kill_one`, `pause_one`, `cut_one` and `power_majority` ran only before `finalize`.

## Eight faults, on 351122aa

With `--power --slow 3` and the seed 276692, it dealt the three new faults, `damage`, `fill`, `earlier_folder`, `cut_pairs` and `kill_majority`. It kept 78 of 87 verdicts.

| Verdict | Why it was not kept |
|---|---|
| `key-order` broke | Eight sales at one key were confirmed just as `fill` began, and eight refunds were then sent. All the refunds fired before seven of the sales. |
| `rush-rate` broke | One of five seconds between faults was short. |
| `minority`, `two-lost`, `unsafe-step`, `placement`, `departed`, `detour` and `five-replicas` were untested | Their faults were not chosen. |

**`key-order` is [open](bugs/held-task-overtaken.md).** It was seen once. Four full disks under the tills alone did not show it, here or on 0.5.0. One possible cause is that tasks now wait when a partition on other nodes lacks room, and that other rules' tasks
[may overtake them](../docs/internals/overload.md#tasks), as the manual of 0.5.0 already allows. But triggers at a key are also promised [their order, whichever rules they trigger](../docs/internals/programs.md#order-at-a-key), so the checker stays as it is.

## What the check gained

Each new verdict rejects a doctored record, and was kept in the second run. On five nodes without other load, each was kept by this release and broken by 0.5.0.

| Verdict | What it meets | On 0.5.0 |
|---|---|---|
| `left-in-pause` | Callers hang up in a pause of 0.8 s. | 28 of 48 later writes were undone. |
| `left-in-queue` | Callers hang up in a full queue of connections. | All 12 were undone. |
| `failed-start` | Starts fail or are killed on a damaged log, beside an emptied disk. | The partition served 1 of 100 rows. |
| `grown-records` | Older rules move and wrap grown records after a rollback. | 12 of 24 lost their newer field. |

The new faults have not run after an upgrade. Five workloads that 0.4.0 could not serve still begin only after `finalize`, although 0.5.0 has their features.

## A third run

A third run on 351122aa, with `--slow 3 --minutes 0` and the seed 986697, dealt the other seven faults, and kept 74 of 83 verdicts. `rush-rate` broke in all 3 seconds between faults. `hang-up` and `unknown-order` had no case to judge, and the faults of `two-lost`, `status`, `unsafe-step`, `partial-cut`, `detour` and `five-replicas` were not chosen.
