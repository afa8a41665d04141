# `kafka in --restored` swapped a key's records

- **Found by** an outside test of the connectors, by a model. No release had it.
- **How it showed.** A topic grew after the backup, and the old space read on. The restored one had 88 of 240 keys out of order.
- **Cause.** `KeyOrder` took the group's offsets for progress, though some were still the old space's. It never looked at the records before them.
- **Fix.** An offset counts only if its note names this space and this topic, or an operator has set it.
- **Cost.** None.
- **Test.** `tools/kafka/run.py --mishaps restored_growth`. It races, since the workers must start at different times.
