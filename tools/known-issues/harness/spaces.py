# flake8: noqa: E501
"""Deploys small programs to one node, over HTTP."""

import json
import time

from harness.services import address, call, command, node


def n(path, body=None, method=None, **more):
    return call(
        -39,
        "/v1/spaces/" + path,
        body if body is None or isinstance(body, str) else json.dumps(body),
        method,
        **more,
    )


def source(types, rules):
    return f"import blackboard.api.*; import java.util.*; import java.time.*;\npublic class P implements Program {{\n{types}\npublic void define(Rules rules) {{ var ids = rules.hashed(Long.class);\n{rules} }} }}"


def deploy(space, types, rules, partitions=2):
    return n(f"{space}?partitions={partitions}&source=P.java", source(types, rules), "PUT")


def bb(*words, **more):
    return command("blackboard", *words, "--cluster", address(), **more)


def must(result):
    if result[0] != 200:
        raise RuntimeError(result)
    return result[1]


def up(**more):
    p = node(0, **more)
    for _ in range(400):
        if call(-39, "/v1/spaces")[0] == 200:
            return p
        time.sleep(0.2)
    raise RuntimeError("the node did not start")
