# Four small faults of Meridian's

**Found by** models that read the code. The count of origins was seen in an outside test of the clients.

| How it showed | Cause and fix | Cost | Test |
|---|---|---|---|
| Under a header, `1,2,0,5` closed the road, and `Main St, 12` before the speed gave 12 km/h. | Further cells were always ignored. They are now refused where a note or a decimal comma could explain them. | Under a header, a whole speed before a further whole number needs that column named. | `CsvTest.aRowWithMoreCellsThanItsHeaderIsRefusedIfItsSpeedIsInDoubt` |
| Two stray quotes hid a closure with a mistyped id. | Only a line with both ids counted as a row. One id is now enough, if the line has all its cells. | More notes of several lines look like rows, and are refused. A line with no id at all still passes as a note. | `CsvTest.twoStrayQuotesHideNoRowWithAMalformedId` |
| A request that took over 16 runs to work out was always told to retry, while others added edges. | `GrowthBudget` forgot growth after 16 runs. It now keeps older growth, up to 50,000 cells. | At most 1% of the heap. | `RoomTest.aRequestThatTookManyRunsToWorkOutIsJudgedWithWhatCameSince` |
| `load --replace` printed twice the origins. | It counted those of a rival's map too. | It scans the origins. | `RivalReleasesTest.theCountOfOriginsLeavesOutThoseOfARivalsMap` |
