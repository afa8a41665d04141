# After a rollback, "discard all" deleted the tuples of a hidden `neverDiscard` bag

- **Found by** an outside test of the operator's tools, by a model.
- **How it showed.** A rollback left out a bag with three parked payments. The discard answered 3, and the next deploy found none.
- **Cause.** The mark lives in the program, and a type that the program lacked counted as free to go.
- **Fix.** A leader refuses to drop a type that its program has left out, unless an admin insists. The client asks the last program in the history that had the type, and insists only if that one allows it. [The design](../checks-at-every-door.md) says why the mark is not stored.
- **Cost.** In Java such a discard now needs `admin`. It needs the control group, and takes a call for each task. If the history no longer has such a program, one must be deployed first.
- **Later.** That cost was a regression, so [the leader now asks the history too](left-out-bag-blocks-discards.md).
- **Test.** `DoorsTest`, with a bag that is guarded and one that is not.
