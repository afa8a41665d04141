# Journeys used doors that a live report had shut

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** Riders boarded where `pickup_type` was `NONE`, and left where `drop_off_type` was.
- **Cause.** The fields are newer than the protobuf library, and the stored call had no place for them.
- **Fix.** They are read as unknown fields, kept by `CallCodes`, and laid over the plan's doors for every kind of trip. See [the design](../live-reports.md).
- **Test.** `LiveReportsTest.aReportShutsDoors`, and `RandomJourneysTest` through `ReportForms`.
- **Cost.** A report with doors is stored with its `stop_sequence` filled in.
