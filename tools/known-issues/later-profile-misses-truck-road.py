#!/usr/bin/env python3
# A road that only trucks may use is closed by a row. The manual's van, which is like a truck, is
# loaded afterwards, and must find it closed. CONTROL=1 loads the van first.

from pathlib import Path

from harness.services import CONTROL, healthy, judge, load, node, ok, say, serve

MAP = """<osm version="0.6">
<node id="1" lat="45" lon="7"/><node id="2" lat="45" lon="7.001"/>
<node id="3" lat="45" lon="7.002"/>
<way id="1"><nd ref="1"/><nd ref="2"/><tag k="highway" v="residential"/></way>
<way id="2"><nd ref="2"/><nd ref="3"/><tag k="highway" v="residential"/>
<tag k="motor_vehicle" v="no"/><tag k="hgv" v="designated"/></way></osm>"""


def main() -> bool:
    Path("road.osm").write_text(MAP)
    Path("van.json").write_text('{"name": "van", "like": "truck"}')
    node()
    healthy(1)
    load("road.osm", "--partitions", 2, "--profile", "truck,van.json" if CONTROL else "truck")
    serve(0)
    assert not ok(0, "/v1/traffic", "2,3,closed")["rejected"]
    if not CONTROL:
        load("road.osm", "--partitions", 2, "--profile", "van.json")
    routes = [ok(0, f"/v1/route?from=1&to=3&profile={name}") for name in ("truck", "van")]
    say(routes)
    return any(route["reachable"] for route in routes)


judge(main)
