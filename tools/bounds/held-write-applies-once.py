#!/usr/bin/env python3
# A proxy holds an HTTP write for seconds. Its client repeats it under its key until it is answered,
# so the held copy cannot overwrite the next write. CONTROL=1 leaves the repeat out, and it does.

import http.client
import socket
import threading
import time

from harness.one_node import CONTROL, PORT, deploy, judge, node, ok, read, write


def main():
    node()
    deploy(
        "s", "public record Row(long id, long value) {}", "rules.table(Row.class, ids, Row::id);", 1
    )
    write("s", "Row", [dict(id=1, value=0)])
    listener = socket.create_server(("127.0.0.1", PORT + 2))
    go = threading.Event()
    passed = threading.Event()

    def proxy():
        # It delays the bytes, and then delivers them and the hang-up in their order.
        client = listener.accept()[0]
        data = b""
        while chunk := client.recv(65536):
            data += chunk
        go.wait(60)
        with socket.create_connection(("127.0.0.1", PORT + 1)) as server:
            server.sendall(data)
        passed.set()

    threading.Thread(target=proxy, daemon=True).start()
    c = http.client.HTTPConnection("127.0.0.1", PORT + 2, timeout=1)
    c.request(
        "POST",
        "/v1/spaces/s/tuples/Row",
        '[{"id":1,"value":1}]',
        {"Idempotency-Key": "first", "Host": f"127.0.0.1:{PORT + 1}"},
    )
    try:
        c.getresponse()
        raise RuntimeError("the proxy answered")
    except TimeoutError:
        c.close()
    if not CONTROL:
        ok("POST", "s/tuples/Row", '[{"id":1,"value":1}]', key="first")
    time.sleep(4)
    write("s", "Row", [dict(id=1, value=2)])
    assert read("s", "Row", "id=1")[0]["value"] == 2
    go.set()
    assert passed.wait(30)
    time.sleep(3)
    (row,) = read("s", "Row", "id=1")
    print(row)
    return row["value"] != 2


judge(main)
