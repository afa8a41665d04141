#!/usr/bin/env python3
# One of two services is cut off from the cluster for 20 s under traffic. Passes if it fails /ready,
# or else answers a fresh lookup. CONTROL=1 leaves the cut out.

import os
import subprocess
import time

from harness import require_isolation
from harness.maps import CONTROL, PORT, call, judge, ok, say, serve, up
from harness.streets import town


GROUP = 5001
CUT = f"""table inet cut {{
  chain out {{ type filter hook output priority 0; meta skgid {GROUP} tcp dport {PORT} drop; }}
}}"""


def main() -> bool:
    require_isolation()
    up(town({}))
    # The filter tells the second service's packets by its group.
    os.setgid(GROUP)
    serve(at=1)
    os.setgid(0)
    if not CONTROL:
        subprocess.run(["nft", "-f", "-"], input=CUT, text=True, check=True)
    for n in range(100):
        ok("/v1/traffic", f"1,2,{20_000 + n}\n")
        time.sleep(0.2)
    ready, fresh = (call(it, at=1)[0] for it in ("/ready", "/v1/route?from=6&to=7&wait_ms=900"))
    say("/ready gives", ready, "and a fresh lookup", fresh)
    return ready == 200 and fresh != 200


judge(main)
