# Rows behind a parked door were lost at a switch

- **Found by** a model's reading of the release's rules.
- **How it showed.** A malformed `Delivery` parked a door just after the switch was ordered. An acknowledged closure waited behind it, and a later retry sent it to the old map.
- **Cause.** Cells can tell a stranded write from a late one. The tasks in front of them cannot, and they failed when a tuple named a cell that has no key.
- **Fix.** Doors and incidents' reports drop a tuple that no service could have made, and origins skip such cells, so their input no longer makes them fail. A marker sent through each queue at the switch was considered, but if it were discarded, every late write would count as stranded and stop all lookups.
- **Cost.** A door looks once more at each change's cell.
- **Test.** `FailuresAtASwitchTest.aMalformedTupleHoldsUpNothingInFrontOfTheCells`.
- **Open.** By the code, the loss remains if such a task is parked for another reason within the few runs of a switch, as for an origin in over a million cells.
