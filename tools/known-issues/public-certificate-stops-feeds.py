#!/usr/bin/env python3
# flake8: noqa: E501,E731
# Once a service's `https.p12` comes from a public authority, as the manual allows, `meridian
# traffic --url` refuses that service, so feeds stop.

import shutil
import subprocess

from harness.secured import CONTROL, jdk, main, outside_key, until


def trial(c):
    c.up()
    c.run("meridian", "load", c.examples / "town.osm", "--partitions", 2)
    feed, own = c.add("feed", "write", "meridian"), c.add("service", "write", "meridian")
    shutil.copy(c.keys / "https.p12", own)
    service = c.serve(own, "--warm-up", 0)

    # The stand-in for a public authority is in the feed's default trust store, as a real one would be.
    key, authority = outside_key(c)
    store = c.dir / "cacerts"
    subprocess.run(
        [
            jdk(c) / "keytool",
            "-importcert",
            "-noprompt",
            "-file",
            authority,
            "-keystore",
            store,
            "-storepass",
            "changeit",
        ],
        check=True,
        capture_output=True,
    )
    env = {
        "BLACKBOARD_JAVA_OPTS": f"-Xmx256m -Djavax.net.ssl.trustStore={store} -Djavax.net.ssl.trustStorePassword=changeit"
    }
    (c.dir / "speeds.csv").write_text("9,6,5\n")
    send = lambda **more: c.run(
        "meridian",
        "traffic",
        "--url",
        f"https://localhost:{service}",
        "--speeds",
        "speeds.csv",
        keys=feed,
        env=env,
        **more,
    )
    print("before:", send().said)

    if CONTROL:
        c.bb("credentials", c.keys)
        key, authority = c.keys / "https.p12", c.keys / "ca.pem"
    shutil.copy(key, own / "https.p12")
    until(lambda: "new certificates" in c.log("service"), 30)
    until(
        lambda: c.call(service, "GET", "/v1/status", c.token(feed), ca=authority)[0] == 200,
        30,
        "the new certificate",
    )
    done = send(check=False)
    print(f"after: exit {done.returncode}: {done.said}")
    return done.returncode != 0


main(trial, nodes=1)
