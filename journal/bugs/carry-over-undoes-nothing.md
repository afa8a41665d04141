# A second `carry-over` kept what the feed had since undone

- **Who found it.** The project's own records of 0.7.0.
- **How it showed.** By reading, and then in a test: an edge that was reset between two attempts kept its weight, and an ended incident or removed origin stayed. Two graphs with the same counts and places passed for one, so a row could add an edge.
- **Cause.** It only added.
- **Fix.** It resets what the new space has before it copies, and compares a digest of both graphs' edges. Since swapped names would now erase the live space, it refuses to copy a newer space without traffic over an older one that has some.
- **Test.** Two in `CarryOverTest`.
- **Cost.** It reads both maps whole, where it read one. Origins that were loaded only into the new space go.
