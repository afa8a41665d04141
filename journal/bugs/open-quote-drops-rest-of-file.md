# One open quote dropped the rest of a table

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** `load --replace` served 3 of 16 trips, with status 0.
- **Cause.** The CSV reader took all up to the next quote, or the end of the file, as one value.
- **Fix.** `Lines` has the library cut each line at its commas, and reads quotes afterwards, one line at a time. An open quote refuses the feed at its line. Refusing every line break was simpler, but 0.7.0 loaded descriptions that have them. So lines are joined, with a warning, unless a later one has enough values to be a row. The first try joined whenever the first line had too few values, and the seeded test found a row that this swallowed.
- **Test.** `DamagedTableTest` changes one byte of seeded tables: the table is refused, or all other lines read as before. `GtfsFeedTest` has the cases with two quotes.
- **Cost.** A line with quotes is parsed twice. A million calls took 0.77 s to read against 0.64 s in 0.7.0, and 1.7 s against 0.54 s with every value in quotes (one warm run each, on a busy machine). A broken description whose lines look like rows is now refused.
