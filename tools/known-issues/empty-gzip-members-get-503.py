#!/usr/bin/env python3
# Posts a valid gzip body of 600 kB with 30,000 empty members between two rows. Passes if both rows
# are saved, or the body is refused for good with a 4xx. CONTROL=1 has 100 empty members.

import http.client
import json

from harness.maps import CONTROL, PORT, judge, osm, say, up


def main():
    import gzip

    up(osm("map.osm", {1: (0, 0), 2: (300, 0)}, {1: ([1, 2], {})}))
    body = (
        gzip.compress(b"1,2,20\n")
        + gzip.compress(b"") * (100 if CONTROL else 30000)
        + gzip.compress(b"2,1,20\n")
    )
    for _ in range(3):
        client = http.client.HTTPConnection("127.0.0.1", PORT + 40, timeout=60)
        client.request("POST", "/v1/speeds", body, {"Content-Encoding": "gzip"})
        reply = client.getresponse()
        said = json.loads(reply.read())
        say(reply.status, said)
        if reply.status < 500:
            return reply.status == 200 and len(said["runs"]) != 2
    return True


judge(main)
