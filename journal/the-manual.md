# The manual

## The problem

The manual had 42,000 words at 0.4.0, and 60,000 once the next release's features had been described. It read as if each fix had added a sentence, so a rare exception got as much room as the normal case.
At 0.4.0 it linked to the journal 34 times and named earlier releases 30 times. It used words before it defined them, and "key" meant two things on one page. This was typical:

> A keyed call needs that home only in runs, or for 16 minutes after a deploy that may have moved its tuples from a lost partition; only the control group can rule that out.

A model that played a new user of 0.4.0 had to open the source three times: for timers in `Embedded`, for `oldest_wait_seconds` and for `ca.pem`. It found no page on testing rules or on calling an outside service.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Shorten the old sentences | They were hard because they were already too tight. |
| Add guides beside the old pages | The reader would meet the old pages at the first link, and facts would stand twice. |
| Delete the rare cases | They are true, and somebody with that problem needs them. |
| Write anew by task, and move the rare cases | Chosen. Its cost is that a rare answer is one link further away. |

## The layout

The user's pages are the top level of `docs/`. At the trial below there were 27, with 22,000 words, of which 3,300 were measurements.

| Reader | Pages |
|---|---|
| Programmer | tutorial, model, debugging, changing-programs, client, indexes, outside-services, guarantees, http, commands, kafka |
| Operator | operations, upgrading, sizing, security, metrics, alerts, containers |
| Meridian's user | meridian, and its pages on OSRM, feeds, maps and operations |
| Everyone | glossary, limits, known-issues, performance |

A guide begins with the normal case and an example. The workings and the rare cases are in `docs/internals/`, and history is in the changelog and here.

## How it is tested

`examples/tests/Manual.java` takes code blocks out of the pages. It runs a page's `console` commands, and compares what they print with what the page shows.

| Test | What it runs |
|---|---|
| `ManualTest` | The tutorial and its upgrade, and the Java of the programmer's pages. It fails if a page has Java that no test takes. |
| `OperatorsManualTest` | The HTTP requests and the commands. |
| `InstallationManualTest` | A secured installation, with a loopback address for each machine, and its tokens. |
| `MeridianManualTest` | Meridian's five pages, as one story on one service. |

These tests do not check prose, nor most `sh` blocks. They also cannot notice that something is missing, so the manual was given to a reader.

## A trial with only the manual

A model that had not seen the project got the release archive, the user's pages and `--help`. It also read the changelog, where the upgrade page sent it. It did all of the following without opening the source, the internals or an example.

| Job | Result |
|---|---|
| Write a program that books car chargers, with two tables, a timer, a sorted index and a leased bag with retries | It compiled, passed two `Embedded` tests and ran on three nodes at the first attempt. |
| Use it from Java and HTTP, and find out why a task failed | `explain` and `parked` gave the exception and its line. |
| Add a field, grow a nested record, convert a table, and roll back | The new fields kept their data while the oldest program rewrote their rows. |
| Back up, restore, and make a read-only token | The parked task could be retried in the copy. The token could read and back up, but not write or take. |
| Serve Utrecht to npm's unchanged `osrm-rest-client` and `osrm-text-instructions` | They got a route of 23 steps, a table and the nearest streets. |
| Send expiring speeds and an incident, and ask for a table and an isochrone | A route went from 444 s to 789 s and back, and then to 486 s. |
| Release Utrecht again while serving, and then another city | All 76 lookups during the first release gave the same time, with its traffic. |
| Roll three nodes from 0.4.0, with a program and a map | All 201 writes, retried at another node when one was down, were stored once. A second cluster, with TLS and a service, also went back and forward again. |
| Renew the certificates, and change the authority | Nodes and the service answered after every step. |

### Where it stalled or had to guess

Nothing stopped it for good. The two real traps each lay where one procedure followed another, and each procedure was right by itself.

| What happened | What changed |
|---|---|
| A rollback after converting a table left the old table empty and the new one hidden, and reported plain success. | `rollback` names the types that it hides, as `deploy` did. The page says to forbid it with `dataVersion`. |
| The steps for a new authority left the old `authority.p12` in place. The next renewal then replaced good certificates with ones that `ca.pem` rejects, and reported success. | `credentials` refuses such a key, and the page has a step for it. |
| It could not make a token on its local cluster, and no page said how to secure one. | The security page says how. |
| Revisions went 5, 7, 9, and it found no list for `rollback --to`. It wrongly took that for a missing feature. | The page and `--help` point to `spaces`. |
| "The service" in the upgrade steps could mean Meridian's or systemd's. Nor did they say which release takes the backup. | The steps say both. |
| Every write's reply has a `version` that the HTTP page did not explain, and `explain` said "guard" for the manual's "condition". | The first is explained, and the second reworded. |
| It learned by trying that `await` ignores future timers and leases, that reads see leased tuples, and that an incident outlives its edge. | Each has a few words. |

One misleading message was already known: after a removal had left one copy of everything, status said only "The cluster is healthy". It now warns of each space that has too few nodes for its replicas.
`healthy` stays true, because scripts wait for it, also on a cluster that is meant to have one node.

### What the trial does not show

It was one model on one machine, and it read 17 whole pages before it wrote any code, which a person in a hurry would not do. All processes shared one credentials folder, so each step of the change of authority reached them at once.
It did not try Kafka, containers, sizing, alerts or an installation on several machines.
