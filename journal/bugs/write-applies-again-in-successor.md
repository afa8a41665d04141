# A write that was saved in a dropped space was made again in its successor

**Found** by an outside test of the core, by a model.

**It showed** when a node missed its writes' replies while their space was backed up, dropped and restored. All got 200, and some were stored twice.

**Cause.** The client called any write refused once its space was gone, though an attempt might have applied. The HTTP service believed that, and made it again in the space that had the name.

**Fix.** It ends as `Unknown` if an attempt may have applied, like any other change.

**Cost.** Over HTTP, such a call gets 503 `outcome_unknown`.

**Test.** `WriteBesideDropTest`.
