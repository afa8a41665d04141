# A download that ended in an error was loaded as a whole map

**Found by** an outside test of Meridian's maps and files, by a model.

**How it showed.** OpenStreetMap's API reports a failure in mid-reply with a last `<error>` element in well-formed XML. `load
--replace` took such a file, and routes then made a banned turn, since relations come last.

**Cause.** `XmlFile` knew only Overpass's `<remark>`, and skipped every other unknown element.

**Fix.** Both are refused as an incomplete download, with the server's words.

**Cost.** None.

**Test.** `MapFilesTest.refusesWhatIsNotAWholeMap`.
