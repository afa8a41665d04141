# A keyed removal's repeat was refused after a change of key

- **Found by** reading, by a model, and then shown by the test below.
- **It showed** as "name a table and its key alone" for the repeat of a removal by a field, once a deploy had made something else the key.
- **Cause.** A removal counted as the same call under every program.
- **Fix.** `KeyedRemoval` works a repeat out with its first attempt's program, as writes and takes do.
- **Cost.** Like a write, a keyed removal without its home may be `unavailable` for 16 minutes after a deploy. One with a wrong template asks its key's home before it is refused.
- **Test.** `RepeatsAcrossUpgradesTest.aRepeatedRemovalGetsItsFirstResultOnceItsFieldIsNoLongerTheKey`.
