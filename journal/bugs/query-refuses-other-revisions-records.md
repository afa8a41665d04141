# A Java query refused the records of another revision

**Found** by a reading of the manual against the known issues, by a model: an older client is promised to keep working.

**It shows** after a deploy adds a field. A client with the older record got `INVALID` from any query that took or gave it, and so did `Embedded.replay`.

**Cause.** `LookAlikes` copied a record through its bytes, which needs identical fields.

**Fix.** Where one record's fields begin with the other's, it copies field by field, with the defaults that older tuples get. It still refuses two things that would answer wrongly: a question with data in a field that the program lacks, and a set or map whose members would become one.

**Cost.** Reflection for such records only.

**Test.** `OtherRevisionsRecordsTest`, which used to assert the refusal.

**On the way.** Keys and templates keep the strict copy, since a default there would narrow the match.
