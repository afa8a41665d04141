#!/usr/bin/env python3
# flake8: noqa: E501
# A running node takes an expired `https.p12` in place of its good one, so all HTTPS clients fail.

import os
import shutil
import ssl
import subprocess
import time

from harness.secured import CONTROL, jdk, main, need, until


def trial(c):
    c.up()
    # An https.p12 as the cluster's authority would have made it 400 days ago: last year's file.
    file = c.dir / "https-of-last-year.p12"
    shutil.copy(c.keys / "authority.p12", file)
    for line in (
        f"-genkeypair -alias https -dname CN=https -keyalg EC -groupname secp256r1 -startdate -{1 if CONTROL else 400}d"
        " -validity 397 -signer ca -ext san=dns:localhost,ip:127.0.0.1 -ext eku=serverAuth",
        "-delete -alias ca",
    ):
        subprocess.run(
            [jdk(c) / "keytool", *line.split(), "-keystore", file, "-storepass", "blackboard"],
            check=True,
            capture_output=True,
        )
    need(c.call(c.web(1), "GET", "/v1/spaces", c.token())[0] == 200, "HTTPS at the start")
    seen = len(c.log("node1"))
    os.replace(file, c.keys / "https.p12")
    until(lambda: "certificate" in c.log("node1")[seen:], 30, "the node's look at its files")
    time.sleep(1)
    print(c.log("node1")[seen:])
    try:
        print(c.call(c.web(1), "GET", "/v1/spaces", c.token()))
    except ssl.SSLCertVerificationError as e:
        print(
            "HTTPS now fails:",
            e.verify_message,
            "; /ready without verifying:",
            c.call(c.web(1), "GET", "/ready", verify=False),
        )
        return True
    return False


main(trial, nodes=1)
