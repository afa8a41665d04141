# A take over HTTP dropped the fields of a record that implements `Map.Entry`

**Found by** an outside test of the clients, by a model.

**How it showed.** The take gave `{"ann":7}` and consumed the tuple, whose third field was then lost. An empty optional inside a
present one came out as plain `null`, and so could not be told from an empty one.

**Cause.** Jackson chooses a serializer by the interfaces of a class before it asks whether it is a record.

**Fix.** `ValueWriter` writes every record by its fields. The inner optional is `{"@present":null}`. See [One shape of JSON for
each type](../one-shape-of-json.md).

**Cost.** Such records have another JSON than before, which is now the one that they are read from.

**Test.** `JsonTest.aValueComesBackAsItWent`: every sample holds such a record.
