# Which run a live report is about

Six bugs of 0.7.0 had one cause: a report was guessed onto a run, and then thinned out. New and replaced trips had a path of their own, which knew nothing of delays, doors or plans.
Now three steps serve every kind: name the run, take its calls from the plan or else from the report, and lay times and doors over them.
The thresholds below are judgments. No real feed was at hand to measure them on.

## Naming the run

| Option | Verdict |
|---|---|
| Reject every `start_time` that is not the plan's | It loses good delays, since producers give slightly wrong starts. |
| Prefer a known extra run whenever a report is read | A new service reads stored reports in any order, so two services would disagree. |
| Decide once, when the report is posted, and store the decision | Chosen. `Intake` rewrites a report on an extra run as `ADDED`, or marks it in `copy`. It drops the start of a report on the planned run, which so survives an edition that moves the trip. |

The poster's view may lack an extra run that was added a moment ago. So a start that is neither planned nor known has the message judged again on a fresh view.

A vehicle of `frequencies.txt` may give any start. Moving it onto the nearest planned start would let two bunched vehicles erase each other. It is a run of its own, which displaces the nearest planned one.

Without a date, "the nearest day" gave a morning's cancellation of the 23:00 trip to yesterday. "The next run" is wrong too: feeds keep a cancelled trip all day, which would cancel tomorrow's. Today's run wins once yesterday's has been over for three hours.

## A stop that is passed twice

The nearest time alone puts a bus that leaves 16 minutes late on a 30-minute loop at its end. So being early weighs three times as much as being late, and a tie goes to the earlier pass. Rejecting every doubtful report was the other option, and would lose the delays of all producers that omit `stop_sequence`.

## Times

Moving inferred times only when they would run backwards leaves hops of a second. Carrying any earliness back to the first stop makes riders miss a bus that has not left. An inferred time now leaves a hop half of its planned duration.

The random test failed on that at once: its vehicles made hops in no time, and left the time before to be inferred. It keeps those vehicles, and now states both times for them. `ReportForms` also says each truth in a random one of the allowed forms: by sequence or stop, by time or delay, with `NO_DATA`, with doors in place of `SKIPPED`, without a date, and as `NEW` with scheduled times.

## Storing doors and scheduled times

A stored record cannot gain a field, and a new type would protect nobody before `cluster finalize`. `CallCodes` uses bits that 0.7.0 ignores: the upper half of `sequence`, and the seconds of an unknown moment. 0.7.0 would take a coded call without a sequence for a wrong one, so the sequence is filled in first. During a roll, its services place reports as they always did.
Live headsigns are text, and have no such place.

## Left as it was

A new trip on an unknown route is served without a route, since the vehicle does run.

## Cost

Posting 2,000 entities with 40,000 calls by `stop_id`, and then asking for a fresh journey, took 345 and 410 ms, against 203 and 219 ms in 0.7.0 (medians of 15, on a busy machine).
That covers every change since 0.7.0, and was not profiled. `Passes.byStop` is a suspect, since it scans the whole pattern for each call.
