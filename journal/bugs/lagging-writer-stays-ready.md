# A lagging service with the role `write` stayed ready

- **Who found it.** A reader of the fix for lagging services, a model.
- **How it showed.** A service that lagged behind its twin passed `/ready`, unless it had `admin`.
- **Cause.** Its call to the others was an `Outpost`, which `write` may not save, since that would let a feed redirect regional services. The refusal was taken for a passing failure.
- **Fix.** The call is a record of its own, `HelpCall`, which is open to writers and holds only a number.
- **Test.** `FamilyTest.aServiceThatMayOnlyWriteLearnsThatItIsLeftBehind`.
- **Cost.** One more table in the rules of 0.8.0. A service with only `read` still cannot call.
