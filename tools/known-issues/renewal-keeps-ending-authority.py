#!/usr/bin/env python3
# Credentials that were made 3,640 days ago are renewed as status advises. Passes if that ends the
# advice, or the command speaks of the authority. CONTROL=1 makes them 390 days old.

import os
import subprocess
import time

from harness.services import BIN, CONTROL, address, command, judge, node, say


def main() -> bool:
    made = subprocess.run(
        [
            "faketime",
            "-f",
            "-390d" if CONTROL else "-3640d",
            BIN + "/blackboard",
            "credentials",
            "keys",
        ],
        env=dict(os.environ, FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0"),
    )
    assert made.returncode == 0
    os.environ["BLACKBOARD_CREDENTIALS"] = os.path.abspath("keys")
    node()

    def is_advised() -> bool:
        return (
            "renews it"
            in command("blackboard", "cluster", "status", "--cluster", address(), must=False)[1]
        )

    assert any(is_advised() or time.sleep(1) for _ in range(30)), "status does not warn"
    code, said = command("blackboard", "credentials", "keys", must=False)
    say(code, said)
    if code or "authority" in said.replace("authority.p12", ""):
        return False
    time.sleep(3)
    return is_advised()


judge(main)
