# A repeat was refused after a deploy that normalizes a field

- **Found by** an outside test of the core on real processes, by a model.
- **It showed** as 400, "use a new one", for the same bytes under the same key, once the constructor lowered the case of a field.
- **Cause.** The first attempt's form was derived from the new program's records, which no longer had the original value.
- **Fix.** A write from JSON brings its text (`TupleSource`), which is read again with the first attempt's program. If the present program refuses the text,
  the key is looked up without being used up, and a repeat is answered all the same.
- **Cost.** A keyed write with a mistake in its JSON costs a call to a partition before it is refused.
- **Test.** `RepeatedTextTest`.
- **Later.** [Standard input and `complete`](repeat-refused-by-constructor.md) were mended too.
