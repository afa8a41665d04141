# The map page said false things

**Found by** a model that used the page of 0.5.0 in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| "Still closed for another reason" outlived the closure. | It was checked once. | It is checked at each run until the road is open. |
| That click also removed a `closed` row. | It sent `open` even if another's incident held the road. | It looks through the incidents first, and then changes nothing. |
| A closed lane had no mark in a view of a whole city. | Only the 60,000 fastest edges are fetched. | A view that is cut also asks `/v1/roads?closed=true`. That search reads at most 4,000 cells, and the page says when it may have missed some. |
| `?from=ID&to=ID` gave "the service does not answer". | Such a route has no snaps, and any `TypeError` counted as silence. | Ids work as ends, and only a failed fetch is silence. |
| A release that lacked the ends left the old route beside an error that advised a radius. | Only the ends were cleared. | One function takes away all that belongs to the ends. The advice is left out. |
| A click on a segment with both ends off screen did nothing. | `/v1/roads` gave only edges with an end in the box. | It gives those that touch the box, and a click that finds no road says so. The cells of a DIMACS graph have boxes around their vertices alone, so one of its edges can still be missed there. |
| A reload lost the isochrone, which had no legend. | | The address holds the reach and a lone start. Each shade has a key. |
| On a phone the panel hid the route, or the directions had no height. | The panel lay over the map, with heights for a desktop. | A small screen is divided between the two. |

**Cost.** A view of over 60,000 edges makes a second search at each refresh.

**Tests.** `MapPageTest`, in Chromium, and `AtlasTest`.
The script `box-misses-crossing-edge` shows what is left on a DIMACS graph: 13 of a grid's 1,740 edges are missed.
