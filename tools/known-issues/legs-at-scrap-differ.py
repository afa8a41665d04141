#!/usr/bin/env python3
# A stop lies on a one-way road that leaves the map. Passes if, with continue_straight=false, each
# leg equals the table's cell. CONTROL=1 makes that road two-way.


from harness.maps import CONTROL, judge, legs, ok, osm, place, say, up


def main():
    nodes = {1: (0, 0), 2: (500, 0), 3: (1000, 0), 4: (500, 400), 5: (500, 900)}
    up(
        osm(
            "map.osm",
            nodes,
            {1: ([1, 2, 3], {}), 2: ([2, 4, 5], {} if CONTROL else {"oneway": "yes"})},
        )
    )
    stops = place(100, 0), place(500, 700), place(900, 0)
    table = ok("/table/v1/driving/" + ";".join(stops))["durations"]
    cells = [table[0][1], table[1][2]]
    driven = [leg["duration"] for leg in legs(*stops, options="&continue_straight=false")]
    say("cells", cells, "legs", driven)
    return cells != driven


judge(main)
