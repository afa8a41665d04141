# flake8: noqa: E501,E741
"""Real processes on loopback, from PORT on, and the calls that scripts make of them."""

import glob
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time


class Harness(Exception):
    pass


class Cluster:
    command_heap = "400m"

    def __init__(self, folder, nodes=3, heap="400m", extra=(), cores=2):
        self.bin = os.path.join(os.path.abspath(folder), "blackboard")
        self.port = int(os.environ.get("PORT", 28100))
        self.work = tempfile.mkdtemp()
        self.n, self.heap, self.extra, self.procs = nodes, heap, list(extra), {}
        self.cores = cores
        self.seeds = ",".join("127.0.0.1:%d" % (self.port + 2 * i) for i in range(nodes))

    def __enter__(self):
        try:
            self.start(0, create=True)
            self.up(0)
            for i in range(1, self.n):
                self.start(i)
            for i in range(1, self.n):
                self.up(i)
            self.healthy()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for p in self.procs.values():
            p.kill()
            p.wait()
        if os.environ.get("KEEP"):
            print("kept", self.work)
        else:
            shutil.rmtree(self.work, ignore_errors=True)

    def env(self, heap):
        return dict(os.environ, BLACKBOARD_JAVA_OPTS="-Xmx" + heap, BLACKBOARD_CLUSTER=self.seeds)

    def start(self, i, create=False):
        p = self.port + 2 * i
        how = ["--create"] if create else ["--join", self.seeds]
        self.procs[i] = subprocess.Popen(
            [
                self.bin,
                "node",
                "--data",
                "%s/n%d" % (self.work, i),
                "--listen",
                "127.0.0.1:%d" % p,
                "--http",
                "127.0.0.1:%d" % (p + 1),
                "--cores",
                str(self.cores),
                "--id",
                str(i + 1),
            ]
            + how
            + self.extra,
            stdout=open("%s/n%d.log" % (self.work, i), "a"),
            stderr=subprocess.STDOUT,
            env=self.env(self.heap),
        )

    def log(self, i):
        return open("%s/n%d.log" % (self.work, i)).read()

    def alive(self, i):
        return self.procs[i].poll() is None

    def kill(self, i):
        self.procs[i].kill()
        self.procs[i].wait()

    def signal(self, i, name):
        if self.alive(i):
            self.procs[i].send_signal(getattr(signal, name))

    def call(self, method, path, body=None, node=0, timeout=60, key=None):
        """Gives (status, JSON); the status is 0 if there was no answer."""
        if body is not None and not isinstance(body, (str, bytes)):
            body = json.dumps(body)
        c = http.client.HTTPConnection("127.0.0.1", self.port + 2 * node + 1, timeout=timeout)
        try:
            c.request(method, path, body, {"Idempotency-Key": key} if key else {})
            r = c.getresponse()
            text = r.read()
            try:
                return r.status, json.loads(text)
            except ValueError:
                return r.status, text.decode()
        except (OSError, http.client.HTTPException) as e:
            return 0, {"error": repr(e)}
        finally:
            c.close()

    def must(self, method, path, body=None, node=0, tries=8, key=None):
        for _ in range(tries):
            s, r = self.call(method, path, body, node, key=key)
            if s == 200:
                return r
            if s not in (0, 429, 503):
                break
            time.sleep(1)
        raise Harness("%s %s: %s %s" % (method, path, s, r))

    def until(self, what, test, seconds=90):
        end = time.time() + seconds
        while time.time() < end:
            if test():
                return
            time.sleep(0.3)
        raise Harness("gave up waiting for " + what)

    def up(self, i):
        def test():
            s, r = self.call("GET", "/health", node=i, timeout=3)
            return s == 200 and r.get("node")

        self.until("node %d" % i, test)

    def healthy(self, node=0):
        def test():
            s, r = self.call("GET", "/v1/cluster", node=node, timeout=10)
            return s == 200 and r["healthy"] and len(r["nodes"]) == self.n

        self.until("a healthy cluster", test)

    def cli(self, *args, timeout=120):
        try:
            p = subprocess.run(
                [self.bin, *args],
                env=self.env(self.command_heap),
                capture_output=True,
                text=True,
                timeout=timeout,
                cwd=self.work,
            )
        except subprocess.TimeoutExpired:
            return 124, "no answer"
        return (
            p.returncode,
            "".join(
                l for l in (p.stdout + p.stderr).splitlines(True) if "incubator" not in l
            ).strip(),
        )

    @staticmethod
    def source(body):
        return (
            "import blackboard.api.*; import java.util.*; import java.time.*; import java.math.*;\npublic class P implements Program {\n%s\n}\n"
            % body
        )

    def deploy(self, space, body, partitions=None, node=0):
        """Over HTTP."""
        q = "&partitions=%d" % partitions if partitions else ""
        return self.call(
            "PUT",
            "/v1/spaces/%s?source=P.java%s" % (space, q),
            self.source(body),
            node,
            timeout=120,
        )

    def deploy_cli(self, space, body, *options, timeout=120):
        with open(self.work + "/P.java", "w") as f:
            f.write(self.source(body))
        return self.cli("deploy", "--space", space, *options, "P.java", timeout=timeout)

    def java(self, text, *args, timeout=150):
        """Runs a Java client, given as the source of a class Main. Gives its exit code."""
        homes = [os.environ.get("JAVA_HOME", "")] + sorted(glob.glob("/usr/lib/jvm/*"))
        homes = [
            h
            for h in homes
            if os.path.exists(h + "/release") and 'JAVA_VERSION="25' in open(h + "/release").read()
        ]
        if not homes:
            raise Harness("no JDK 25")
        with open(self.work + "/Main.java", "w") as f:
            f.write(text)
        # Those of a release, or else of a checkout.
        home = os.path.dirname(os.path.realpath(self.bin))
        jars = ":".join(home + at + "/lib/blackboard/*" for at in ("", "/target/builds/current"))
        return subprocess.run(
            [homes[0] + "/bin/java", "-Xmx400m", "-cp", jars, "Main.java", self.seeds, *args],
            cwd=self.work,
            env=self.env("400m"),
            timeout=timeout,
        ).returncode

    def write(self, space, type, tuples, node=0):
        return self.must(
            "POST", "/v1/spaces/%s/tuples/%s" % (space, type), tuples, node, key=os.urandom(8).hex()
        )

    def read(self, space, type, query="", node=0):
        path, out = (
            "/v1/spaces/%s/tuples/%s?page_size=10000%s"
            % (space, type, "&" + query if query else ""),
            [],
        )
        while path:
            r = self.must("GET", path, node=node)
            out += r["tuples"]
            path = r.get("next")
            if path and path.startswith("http"):
                path = "/" + path.split("/", 3)[3]
        return out

    def finish(self, space, ms=20000, node=0):
        return self.must("POST", "/v1/spaces/%s/await?wait_ms=%d" % (space, ms), node=node)


def main(test):
    """Exits with 1 if test(folder) is true, with 0 if it is false, and with 2 if it could not tell."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shown = test(sys.argv[1])
    except Exception as e:
        print("harness failed:", repr(e))
        sys.exit(2)
    sys.exit(1 if shown else 0)


CONTROL = os.environ.get("CONTROL") == "1"
