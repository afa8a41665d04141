#!/usr/bin/env python3
# The machine of a Meridian service dies, so nothing closes its connections. `access revoke` must
# name it during its lease of 40 s, and not afterwards. CONTROL=1 kills only the process.

import re
import shutil
import signal
import subprocess
import time

from harness import require_isolation
from harness.secured import CONTROL, Cluster, main, need, show

require_isolation()


def silence_connections(pid: int, to: str) -> None:
    listed = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True)
    ports = re.findall(rf":(\d+)\s+\S*{to.split(':')[1]}\s.*pid={pid},", listed)
    need(ports, "the service has no connection")
    drops = "".join(f"tcp {end} {port} drop;" for port in ports for end in ("sport", "dport"))
    rules = "table inet dead { chain in { type filter hook input priority 0; %s }; }" % drops
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def trial(c: Cluster) -> bool:
    c.up()
    c.run("meridian", "load", c.examples / "town.osm", "--partitions", 2)
    token, own = c.token(c.add("app", "read", "meridian")), c.add("service", "write", "meridian")
    shutil.copy(c.keys / "https.p12", own)
    c.serve(own, "--warm-up", 0, "--token-lease", 40)
    service = c.procs[-1]
    time.sleep(2)

    service.send_signal(signal.SIGSTOP)
    if not CONTROL:
        silence_connections(service.pid, c.address(1))
    service.kill()
    service.wait()
    c.add("early", "read", "meridian")
    if show("in the lease", c.bb("access", "revoke", "early", check=False)).returncode == 0:
        return True
    time.sleep(42)
    revoke = show("access revoke", c.bb("access", "revoke", "app", check=False))
    status = c.call(c.web(1), "GET", "/v1/spaces/meridian", token)[0]
    need(status == 401, f"the revoked token gets {status}")
    need(revoke.returncode == 0 or "service" in revoke.said, "it failed for another reason")
    return revoke.returncode != 0


main(trial, nodes=1)
