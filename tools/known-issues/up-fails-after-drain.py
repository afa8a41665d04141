#!/usr/bin/env python3
# flake8: noqa: E401,E402,E501,E731,E741
# It can pass by chance.
# A local cluster of four. `cluster scale --nodes 3` is interrupted with Ctrl-C; the drain outlives
# its command (R12), and node 4 exits. After `cluster down`, `cluster up` must start the cluster (L4).
# CONTROL=1 lets the command finish. HOW=address drains by `cluster drain --cluster HOST:PORT 4` instead.
import json, os, shutil, signal, subprocess, tempfile, time
from harness.cluster import CONTROL, Harness, main


def test(folder):
    work, port = tempfile.mkdtemp(), os.environ.get("PORT", "28100")
    home, tool = work + "/c", os.path.abspath(folder) + "/blackboard"
    env = dict(os.environ, BLACKBOARD_JAVA_OPTS="-Xmx300m", BLACKBOARD_CLUSTER=home)

    def run(*args, quiet=False):
        p = subprocess.run(
            [tool, *args], env=env, cwd=work, capture_output=True, text=True, timeout=200
        )
        if not quiet:
            print("$", *args, "->", p.returncode, (p.stdout + p.stderr).strip()[-700:], flush=True)
        return p

    try:
        if run(
            "cluster", "up", "--nodes", "4", "--port", port, "--memory", "400", "--cores", "1"
        ).returncode:
            raise Harness("no cluster")
        run(
            "deploy",
            "--space",
            "s",
            "--partitions",
            "64",
            os.path.dirname(tool) + "/../examples/Bank.java",
        )
        pid = int(open(home + "/node-4.pid").read().split()[0])
        if os.environ.get("HOW") == "address":
            run("cluster", "drain", "--cluster", "127.0.0.1:" + port, "4")
        else:
            scale = subprocess.Popen(
                [tool, "cluster", "scale", "--nodes", "3"],
                env=env,
                preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
            )
            import urllib.request

            while not CONTROL and scale.poll() is None:
                nodes = json.load(
                    urllib.request.urlopen("http://127.0.0.1:%d/v1/cluster" % (int(port) + 1))
                )["nodes"]
                if "draining" in json.dumps(
                    [[v for v in n.values()] + [k for k in n if n[k] is True] for n in nodes]
                ):
                    scale.send_signal(signal.SIGINT)
                    break
            print("scale exited with", scale.wait())
        for _ in range(200):
            if not os.path.exists("/proc/%d" % pid) or ") Z" in open("/proc/%d/stat" % pid).read():
                break
            time.sleep(0.3)
        else:
            raise Harness("node 4 did not leave")
        run("cluster", "down")
        codes = [run("cluster", "up").returncode for _ in range(2)]
        run("cluster", "status")
        if os.environ.get("MORE"):
            run("cluster", "up", "--nodes", "5"), run("cluster", "scale", "--nodes", "4"), run(
                "cluster", "status"
            )
        return any(codes)
    finally:
        run("cluster", "down", quiet=True)
        shutil.rmtree(work, ignore_errors=True)


main(test)
