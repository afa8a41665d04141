# A different write under a used key is taken for a repeat

**Found** by an outside test of the core, by a model.

**It shows** when a key is used for a write that leaves off an added field, and then again, by mistake, for the same write with that field at its default. The second should be refused. It gets the first one's reply, and is not made.

**Cause.** `Replay.stableLength` hashes a tuple without its trailing zeros, so that a repeat is known across a deploy that adds a field.

**Why it stayed open.** A true repeat has other lengths too, if its caller was restarted with the newer record, and the bytes cannot tell the two apart.
We now refuse both, with a message that says what differs, because a refusal can be seen and a false acknowledgement cannot.

**Fix.** `GivenFields` hashes how many fields each row gives, for tables and merged bags that have gained fields. The mark is added to `FirstUse.places`.
Release 0.4.0 only compares that number, and fetches the first program if it differs, so the fix needs no new format. Across a deploy, only the fields that both programs know count.

**A use that 0.4.0 noted has no mark.** Then there are two cases.

- The repeat leaves its trailing defaults off. If the first write gave them, making the repeat as well would change no row, so it succeeds.
- The repeat gives a default. It finishes the write, since it is most likely a true repeat, and then reads those rows (`StoredDefaults`). If they have the defaults, it succeeds; otherwise it ends as `Unknown`.
  At first it always ended so. A roll between real processes of both releases then gave 503 to every true repeat of such a write, and Java callers always give every field.
  Refusing it before sending was rejected: a write that 0.4.0 had saved in part could then never be finished.

**Cost.** One more pass over such rows, which was not measured. During a rolling upgrade, a true repeat in that second case gets `Unknown` if the field has been set since, or it has over 1,000 such rows, or they are merged.
A client of 0.4.0 still takes the different write for a repeat.

**Test.** `RepeatedFieldsTest`.
