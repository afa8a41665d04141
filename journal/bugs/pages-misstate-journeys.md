# The pages misstated journeys and health

**Found by** an outside tester of 0.7.0, a model, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A bus that left late and arrived on time had no sign of it, and no ride had planned times. | Only the arrival's delay was read. | Each time that differs from the plan has that beside it. |
| A stale journey passed for current if only the timetables' space had stopped. | The page asked only the roads for a fresh run. | One watch serves each space. |
| The reach of "car, then bus and train" left the drive out. | Isochrones took no `drive_m`. | They share `FirstDrive` with journeys. |
| A shared address gave another journey in another time zone. | It held the field's text. | It holds the instant, and the page says if the journey's clocks differ from the reader's. The field stays in the reader's time, since several timetables have no one zone. |
| A journey on the next day had no date. | | It has one if that is not the day asked for. |
| "Go by: car" stood over a walk. | | That choice is named after the profile. |
| An error blinked under an answer that looked current. | Each poll cleared the one line for all errors. | Each kind of request clears only its own, and the answer is marked. |
| A timetable without a map could not be used. | The page had no bounds to show. | Status gives the stops' bounds. |
| The dashboard said "healthy" beside "1 of 3 up". | It took the first survey without leaders for a drain's. | It does so only while no node is down, and silent partitions end "healthy" too. |
| A tall graph of rules, "178 min", labels that were cut, and a run of the timetables beside the roads'. | | The graph scrolls in its card, hours are hours, labels fit or wrap, and a journey's "Before" names no run. |

**Cost.** A page that shows a journey makes one fresh lookup every 4 s while the timetables are quiet.

**Tests.** `MapPageTest` and `DashboardTest`, in Chromium.
