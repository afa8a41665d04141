#!/usr/bin/env python3
# Both lanes of a one-way street are closed to cars, by motorcar:lanes. CONTROL=1 writes the same
# ban as motorcar=no.

from harness.maps import CONTROL, judge
from harness.streets import ROUND, path, serve_profiles, town


def main():
    ban = {"motorcar": "no"} if CONTROL else {"motorcar:lanes": "no|no"}
    serve_profiles("truck", town({"oneway": "yes", "lanes": "2"} | ban))
    assert path("car") == ROUND
    return path("truck") != ROUND


judge(main)
