# `@OpenToWriters` opened every record of the same simple name

**Found by** a check of the fixes to access, by a model.

**How it showed.** The list had `Own.Reset`. A `write` token wrote a tuple that held `Global.Reset`, a case of another sealed interface.

**Cause.** `WritersLimit` compared simple names, which are unique only within one interface.

**Fix.** It collects all the classes in the program's types, and closes each that is not listed. A node decodes into those classes, so its verdict is exact.

**Cost.** One more lookup in a set for each record that a `write` token writes to such a program.

**Test.** `WritersLimitTest`, which failed before the fix.

**On the way.** Comparing classes alone would make a client refuse its own look-alike records. Those are still judged by name, and the leader has the last word.
