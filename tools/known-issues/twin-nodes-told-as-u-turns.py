#!/usr/bin/env python3
# A straight road runs south, and two of its nodes are 3 cm apart. Passes if no manoeuvre is
# announced. CONTROL=1 puts them 1 m apart.


from harness.maps import CONTROL, judge, legs, say, tags, told, up


def main():
    latitudes = [
        "45.0030000",
        "45.0020003",
        "45.0019910" if CONTROL else "45.0020000",
        "45.0000000",
    ]
    with open("map.osm", "w") as f:
        f.write(
            '<osm version="0.6">'
            + "".join(f'<node id="{i}" lon="7" lat="{y}"/>' for i, y in enumerate(latitudes, 1))
        )
        f.write(
            '<way id="1">'
            + "".join(f'<nd ref="{i}"/>' for i in (1, 2, 3, 4))
            + tags({"highway": "primary", "oneway": "yes"})
            + "</way></osm>"
        )
    up("map.osm")
    (leg,) = legs("7,45.0029", "7,45.0001")
    say(leg["annotation"]["nodes"], told(leg))
    return len(leg["steps"]) > 2


judge(main)
