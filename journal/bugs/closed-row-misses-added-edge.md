# A `closed` row left the car's added edge open if a truck had that road

- **Who found it.** An outside tester of 0.7.0, a model.
- **How it showed.** The reply had no rejection and no warning, and the car still took the edge.
- **Cause.** The car rejected the row, the truck's map accepted it, and the reply hid the rejection.
- **Fix.** A side road's weight, closure or reset also goes to the car's added edge. A speed gets a warning, since an added edge keeps no times and so could not expire it.
- **Test.** `RoadsByPlaceTest`.
- **Cost.** A row for a trucks' road between two of the car's vertices waits for a fresh run, to learn whether the edge was just added.
