# A bag that lost its merge reordered the equal values of one write

- **Found by** the model that [ordered them by date](lost-merge-reorders-equal-values.md), which left this open.
- **How it showed.** Twenty jobs of one rank and one write were read in the order of their keys. So were all equal values if the index came in a later deploy.
- **Cause.** A merged tuple had only a date in milliseconds, and none if a rule was sure to consume it. Only a program with a sorted index used the dates.
- **Fix.** A merged tuple gets a number as it starts to wait, which is stored beside its date from level 7 on. A cancelled take and a backup keep it, and a bag that gains a merge passes its row numbers on. A bag that loses its merge is always numbered again in that order.
- **Cost.** Writing the number at once would cost a put and a remove for each tuple of a hot merged bag. So it is written at the end of the batch, and only if the tuple is still there: one list entry and one look-up for each that is not.
  A tuple that waits for a sure rule now has one more small row. Every deploy that takes a merge away moves each tuple twice.
- **Tests.** `RestoredOrderTest`: six cases, which all failed before.
