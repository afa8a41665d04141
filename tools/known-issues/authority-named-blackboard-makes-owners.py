#!/usr/bin/env python3
# flake8: noqa: E501,E731
# An outside authority named "Blackboard ..." still makes owners.

import subprocess

from harness.secured import CONTROL, main, show


def trial(c):
    c.bb("credentials", c.keys)
    openssl = lambda line, *more: subprocess.run(
        ["openssl", *line.split(), *more], cwd=c.dir, check=True, capture_output=True
    )
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    (c.dir / "uses").write_text(
        "subjectAltName=DNS:localhost,IP:127.0.0.1\nextendedKeyUsage=serverAuth,clientAuth\n"
    )
    openssl(
        f"req -x509 {key} -keyout ca.key -out ca.pem -days 900 -subj",
        "/O=Acme/CN=" + ("Acme" if CONTROL else "Blackboard") + " HTTPS CA",
    )
    openssl(f"req {key} -keyout web.key -out web.csr -subj /CN=localhost")
    openssl(
        "x509 -req -in web.csr -CA ca.pem -CAkey ca.key -CAcreateserial -days 90 -extfile uses -out web.pem"
    )
    with open(c.keys / "ca.pem", "a") as all:
        all.write((c.dir / "ca.pem").read_text())
    c.up()
    other = c.add("monitor", "monitor")
    openssl(
        f"pkcs12 -export -in web.pem -inkey web.key -certfile ca.pem -passout pass:blackboard -out {other}/member.p12"
    )
    show(
        "a monitor with a web certificate",
        c.bb(
            "access",
            "add",
            "boss",
            "--role",
            "admin",
            "--all-spaces",
            "--out",
            "boss",
            keys=other,
            check=False,
        ),
    )
    return "boss" in show("tokens", c.bb("access", "list").said)


main(trial, nodes=1)
