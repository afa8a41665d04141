#!/usr/bin/env python3
# Opened as https://user:TOKEN@host/, the dashboard says that its node does not answer.
# CONTROL=1 sends the token in a header.

from harness.browser import Browser, says
from harness.secured import CONTROL, Cluster, main


def trial(c: Cluster) -> bool:
    c.up()
    with Browser() as page:
        if CONTROL:
            page.send_token(c.token())
        login = "" if CONTROL else f"user:{c.token()}@"
        page.open(f"https://{login}127.0.0.1:{c.web(1)}/")
        if page.soon(says("#nodes", c.address(1))):
            return False
        page.need(says("#problems", "does not answer"))
        return True


main(trial, nodes=1)
