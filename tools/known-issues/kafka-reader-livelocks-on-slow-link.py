#!/usr/bin/env python3
# Meridian's Kafka reader has a backlog of 1 MB, and its link to the service carries 80 kB/s. Passes
# if it catches up within 120 s. CONTROL=1 makes that 200 kB/s.

import socket
import threading
import time

from harness.broker import CONTROL, PORT, main, say, weights, within

RATE = 200_000 if CONTROL else 80_000


def aside(work, *words):
    threading.Thread(target=work, args=words, daemon=True).start()


def carry(source, sink):
    try:
        while data := source.recv(8192):
            sink.sendall(data)
            time.sleep(len(data) / RATE)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def proxy(door):
    while True:
        near = door.accept()[0]
        far = socket.create_connection(("127.0.0.1", PORT + 70))
        aside(carry, near, far)
        aside(carry, far, near)


def case(rig):
    rig.start()
    rig.load_town()
    url = rig.serve()
    aside(proxy, socket.create_server(("127.0.0.1", PORT + 71)))
    rig.kafka("create", "speeds", 1)
    rig.produce("speeds", ["1,2,12.5\n" * 1100] * 104)
    reader = rig.follow(f"http://127.0.0.1:{PORT + 71}", "speeds", "--speeds")
    done = within(120, lambda: time.sleep(3) or rig.committed("meridian-speeds") == 104)
    say(
        "offset",
        rig.committed("meridian-speeds"),
        "of 104; traffic",
        weights(url),
        reader.text()[-300:],
    )
    return not done


main(case)
