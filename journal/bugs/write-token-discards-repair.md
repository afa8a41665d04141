# A `write` token discarded repairs with `discardAnyway`

- **Found by** a reading of the access rules, and then shown by an outside test, by a model.
- **How it showed.** A feed's token discarded Meridian's parked repairs. A route then took 204 s instead of 780 s, with status 200.
- **Cause.** On the wire, a discard and one that overrides `neverDiscard` were the same request, which needed only `write`.
- **Fix.** The two now differ, and the leader lets only an admin override its program (`ProgramNeeds`). [The design](../checks-at-every-door.md) explains the encoding.
- **Cost.** A tool that calls `discardAnyway` on a guarded bag needs `admin`, as the loader has.
- **Test.** `DoorsTest`.
