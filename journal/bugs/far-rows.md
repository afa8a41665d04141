# A task that wanted one row of a large key on another partition was parked

**Found** by an outside test of the engine, by a model.

**It showed** with 50,000 rows of 1 KB at one key, and a task that took the first of a range. It "may see at most 41943040 bytes".

**Cause.** A walk that missed asked for its whole range, and any task that had missed three times for the whole key.

**Fix.** A task asks for what it has touched, and for a *page* from where it missed: 4 KiB, and seven times what it has seen. `Lending` withholds a key only if
the touched rows and one more do not fit. Pages get the room that is left, and so does the whole key, which is now only a wish. The grant says which ranges it tells of.

**Not taken.** Asking for more while the round holds its keys. That saves copying, but holds a hot key for many round trips.

**Cost.** A long walk takes a few more rounds, and runs its start again in each. A new kind of letter. Not measured.

**Test.** `LargeKeysTest`, the cases of walks and looks.
