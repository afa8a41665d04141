"""A real Prometheus with the shipped rules, and Meridian's processes."""

import subprocess

from harness.nodes import BIN, ENV, PORT, WORK, address, call, need, started, until


def alerts():
    found = call(19, "GET", "/api/v1/alerts")[1]["data"]["alerts"]
    return sorted(
        {
            (
                it["labels"]["alertname"],
                it["labels"].get("space", ""),
                it["labels"]["severity"],
                it["state"],
            )
            for it in found
        }
    )


def metrics(slot):
    code, text = call(slot, "GET", "/metrics")
    need(code == 200, "no metrics")
    return {
        line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
        for line in text.decode().splitlines()
        if line[:1] not in "#"
    }


def meridian(*words):
    process = subprocess.Popen(
        [BIN + "/meridian", *map(str, words)],
        cwd=WORK,
        stdin=subprocess.DEVNULL,
        env=dict(
            ENV, BLACKBOARD_JAVA_OPTS="-Xmx500m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
        ),
    )
    started.append(process)
    return process


def load_grid(side=12):
    ends = [(v, v + 1) for v in range(1, side * side) if v % side] + [
        (v, v + side) for v in range(1, side * side - side + 1)
    ]
    with open(WORK + "/g.gr", "w") as f:
        f.write("p sp %d %d\n" % (side * side, 2 * len(ends)))
        f.writelines("a %d %d 7000\na %d %d 7000\n" % (a, b, b, a) for a, b in ends)
    with open(WORK + "/g.co", "w") as f:
        f.write("p aux sp co %d\n" % (side * side))
        f.writelines(
            "v %d %d %d\n" % (v + 1, 7000000 + v % side * 1270, 45000000 + v // side * 900)
            for v in range(side * side)
        )
    need(
        meridian("load", "--cluster", address(0), "--coords", "g.co", "g.gr").wait(120) == 0, "load"
    )


def serve(slot):
    process = meridian(
        "serve",
        "--cluster",
        address(0),
        "--port",
        PORT + 2 * slot + 1,
        "--warm-up",
        1,
        "--threads",
        2,
    )
    need(until(lambda: call(slot, "GET", "/ready")[0] == 200, 90), "the service did not get ready")
    return process
