#!/usr/bin/env python3
# Sends the URL that Leaflet Routing Machine builds when requestParameters sets overview. Passes if
# it gets a route, or at least a refusal with OSRM's code. CONTROL=1 names the option once.


from harness.maps import CONTROL, call, judge, osm, place, say, up


def main():
    up(osm("map.osm", {1: (0, 0), 2: (300, 0)}, {1: ([1, 2], {})}))
    query = (
        "" if CONTROL else "overview=false&"
    ) + "alternatives=true&steps=true&hints=;&overview=full"
    status, reply = call(f"/route/v1/driving/{place(0, 0)};{place(300, 0)}?{query}")
    say(status, str(reply)[:200])
    return "code" not in reply


judge(main)
