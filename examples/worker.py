#!/usr/bin/env python3
"""A worker for Jobs.java, using only HTTP.

    worker.py --space jobs http://127.0.0.1:7101 http://127.0.0.1:7103

A job may be worked on twice, if a worker stalls for longer than its lease. Only one result counts.
"""

import argparse
import hashlib
import http.client
import json
import sys
import time
import urllib.error
import urllib.request


def post(spaces: list[str], path: str, body: dict) -> dict:
    """Stays with a node until it fails.

    It needs no idempotency key: a lease whose reply is lost runs out, and a completion counts once.
    """
    headers = {"Content-Type": "application/json"}
    for _ in range(100):
        request = urllib.request.Request(spaces[0] + path, json.dumps(body).encode(), headers)
        try:
            # Longer than a node keeps a request, and well within a lease.
            with urllib.request.urlopen(request, timeout=10) as reply:
                return json.load(reply)
        except urllib.error.HTTPError as refusal:
            if refusal.code not in (429, 503):
                return json.load(refusal)
        except (OSError, http.client.HTTPException):
            pass
        spaces.append(spaces.pop(0))
        time.sleep(0.2)
    sys.exit("worker: no node answers")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("nodes", nargs="+", help="the HTTP addresses of some nodes")
    parser.add_argument("--space", default="jobs")
    parser.add_argument("--drain", action="store_true", help="stop once no job is waiting")
    options = parser.parse_args()
    spaces = [f"{node}/v1/spaces/{options.space}" for node in options.nodes]

    while True:
        taken = post(spaces, "/tuples/Job/lease?lease_ms=30000&wait_ms=1000", {})
        if "error" in taken:
            sys.exit("worker: " + taken["message"])
        if not taken["tuples"] and options.drain:
            return
        for job in taken["tuples"]:
            digest = hashlib.sha256(job["text"].encode()).hexdigest()
            result = {"id": job["id"], "batch": job["batch"], "sha256": digest}
            done = post(spaces, f"/leases/{taken['lease']}/complete", {"Result": [result]})
            if "error" in done:
                print(f"job {job['id']}: {done['message']}", file=sys.stderr)


if __name__ == "__main__":
    main()
