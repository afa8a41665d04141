# A U-turn between two carriageways was told as two left turns

- **Found by** an outside trial of navigation and dispatch, by a model.
- **How it showed.** Of 1,000 routes in Leipzig, 621 had two instructions within 25 m. OSRM had 129.
- **Cause.** Each node was judged alone.
- **Fix.** `CloseSteps` merges them afterwards, which leaves 121. A left and a right stay two, and so do two turns whose sum would name another road at the first.
- **Wrong guess.** I expected pairs of turns. In Utrecht most pairs had a `new name` for a few metres of bridge or junction.
- **Test.** `CloseStepsTest`.
