#!/usr/bin/env python3
# flake8: noqa: E501
# The owner's token, which the manual hands to administrators, is refused by every command and by a
# Meridian service that is set up as the manual says.

import shutil

from harness.secured import CONTROL, main, need, until


def trial(c):
    c.up()
    c.run("meridian", "load", c.examples / "town.osm", "--partitions", 2)
    # What the manual's table gives to an administrator, and to a service.
    admin = c.dir / "administrator"
    admin.mkdir()
    for file in ["ca.pem", "token"] + (["member.p12"] if CONTROL else []):
        shutil.copy(c.keys / file, admin)
    own = c.add("service", "write", "meridian")
    shutil.copy(c.keys / "https.p12", own)
    service = c.serve(c.keys if CONTROL else own, "--warm-up", 0)
    need(
        c.call(c.web(1), "GET", "/v1/spaces", c.token(admin))[0] == 200,
        "the token is not the owner's",
    )
    until(
        lambda: c.call(service, "GET", "/v1/status", c.token(own))[0] == 200,
        30,
        "a named token at the service",
    )

    refused = 0
    for command in (
        "cluster status",
        "access list",
        "access add app --role read --space meridian --out app",
    ):
        done = c.bb(*command.split(), keys=admin, check=False)
        print(f"blackboard {command}: exit {done.returncode}: {done.said[:160]}")
        refused += done.returncode != 0
    reply = c.call(service, "GET", "/v1/status", c.token(admin))
    print("the service answers the owner's token with", reply[0], reply[1][:120])
    done = c.run(
        "meridian",
        "traffic",
        "--url",
        f"https://localhost:{service}",
        "-",
        stdin="9,6,77777\n",
        check=False,
    )
    print(
        f"meridian traffic --url, with the owner's whole folder: exit {done.returncode}: {done.said[:160]}"
    )
    return refused > 0 or reply[0] in (401, 403)


main(trial, nodes=1)
