# Speeds without line ends were read as one row

- **Found by** an outside test of the feeds, by a model.
- **How it showed.** `curl -d @speeds.csv` got 200. One of 200 speeds applied, and it had taken on the next id's digits: 202 km/h.
- **Cause.** Without a header, a row may have any number of further cells, since OSRM's files have some.
- **Fix.** A request's body is refused if it has no line end and the cells of several rows: more than five, or five that end in a number. Any other row without a header and with over five cells brings a warning.
- **Considered.** Refusing wide rows everywhere would stop feeds with many columns, and a Kafka record seldom ends in a line end. The cells' forms cannot tell joined rows from such columns. A warning alone would still save the wrong speed.
- **What failed on the way.** The first fix counted the commas in a quoted comment, and refused a sound row. A model that checked the change found that.
- **Cost.** A lone wide row must end in a line end.
- **Test.** Four cases in `FeedsTest`, and `CsvTest.cellsBeyondOsrmsAreReportedOnce`.
