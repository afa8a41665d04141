#!/usr/bin/env python3
# flake8: noqa: E501,E731
# Step 1 of a change of authority cuts off the token clients of handmade credentials.

import subprocess
import time

from harness.secured import CONTROL, main, show


def trial(c):
    c.bb("credentials", c.keys)
    if not CONTROL:
        openssl = lambda line: subprocess.run(
            ["openssl", *line.split()], cwd=c.keys, check=True, capture_output=True
        )
        key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
        (c.keys / "uses").write_text(
            "subjectAltName=DNS:localhost,IP:127.0.0.1\nextendedKeyUsage=serverAuth,clientAuth\n"
        )
        openssl(f"req -x509 {key} -keyout ca.key -out ca.pem -days 900 -subj /CN=Acme")
        openssl(f"req {key} -keyout m.key -out m.csr -subj /CN=member")
        openssl(
            "x509 -req -in m.csr -CA ca.pem -CAkey ca.key -CAcreateserial -days 90 -extfile uses -out m.pem"
        )
        for name in ("member", "https"):
            openssl(
                f"pkcs12 -export -in m.pem -inkey m.key -certfile ca.pem -passout pass:blackboard -out {name}.p12"
            )
    c.up()
    app = c.add("app", "read")
    c.bb("access", "list", keys=app)
    c.bb("credentials", c.dir / "next")
    for folder in (c.keys, app):
        with open(folder / "ca.pem", "a") as all:
            all.write((c.dir / "next/ca.pem").read_text())
    time.sleep(2)
    return (
        show("a client after step 1", c.bb("access", "list", keys=app, check=False)).returncode != 0
    )


main(trial, nodes=1)
