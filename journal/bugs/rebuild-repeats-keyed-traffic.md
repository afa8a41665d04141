# After a rebuild, a repeated request applied again

- **Found by** reading [an earlier fix](rebuild-then-keyed-traffic-gets-500.md), by a model, and then shown on real processes.
- **How it showed.** A weight was saved under an idempotency key, and a loss took its cell. After the rebuild, a repeat overwrote a newer weight.
- **Cause.** A repeat is known by the tuples that it had for the retired map. That map could no longer name the vertices, so it was passed over.
- **Fix.** The service writes a tuple that does nothing under the retired map's key. The cluster refuses that if the key was used for other tuples, and the request then gets 409 `used_before_loss`. This covers weights, speeds, incidents and origins alike.
- **Why it is a refusal.** The first reply cannot be made again without the lost names. Nor does a used key show that its rows were saved, so 200 could be false.
- **Cost.** None outside the 11 minutes after such a rebuild. If the loss took the cluster's memory of the key too, the request counts as new.
- **Test.** `DamagedIndexTest.aRepeatOfWhatALostCellTookDoesNotApplyAgain`. The script that showed the bug demanded 200 for the repeat, and was rerun with 409 in its place.
