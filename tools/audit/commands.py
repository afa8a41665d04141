"""The product's two public commands, and the check's own Java programs."""

import json
import select
import subprocess
from pathlib import Path

HOME = Path(__file__).resolve().parents[2]
ANSWER_SECONDS = 600
RUN_JAVA = """home=$1; source "$home/scripts/launch.sh"; find_jdk; [[ -z $2 ]] || find_jars
exec "$JAVA_HOME/bin/java" -Xms64m -XX:+UseSerialGC --enable-native-access=ALL-UNNAMED \\
  --sun-misc-unsafe-memory-access=allow ${2:+-Xmx256m -cp "$lib/blackboard/*"} "${@:3}"
"""


def is_current(options):
    """Whether the cluster began on this release, or its upgrade has been finalized."""
    return options.release == HOME or (options.record / "upgraded").exists()


def installed(options, command):
    return (HOME if is_current(options) else options.release) / command


def line(command, *arguments):
    return [str(HOME / command), *map(str, arguments)]


def attempt(*words, timeout=900):
    try:
        return subprocess.run(line(*words), capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired as late:
        said = (late.stderr or b"").decode(errors="replace")
        return subprocess.CompletedProcess(words, -1, "", f"{said}no end within {timeout} s")


def output(*words):
    done = attempt(*words)
    if done.returncode != 0:
        raise RuntimeError(f"{' '.join(map(str, words))}: {done.stderr[-2000:]}")
    return done.stdout


def java(*words, with_client=False):
    """Starts a source file, with pipes to talk to it."""
    shell = ["bash", "-c", RUN_JAVA, "java", HOME, "yes" if with_client else ""]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    return subprocess.Popen(shell + line(*words), **pipes)


class JavaClient:
    """A program in loads/ that uses the Java client, and answers each line with one of JSON."""

    def __init__(self, name, cluster):
        self.process = java(f"audit/loads/{name}.java", cluster, with_client=True)
        self.process.stdout.readline()

    def ask(self, *words):
        print(*words, file=self.process.stdin, flush=True)
        if not select.select([self.process.stdout], [], [], ANSWER_SECONDS)[0]:
            raise TimeoutError(f"{words} got no answer in {ANSWER_SECONDS} s")
        return json.loads(self.process.stdout.readline())

    def close(self):
        """It closes its connection in order, which returns what it had taken and not kept."""
        self.process.stdin.close()
        self.process.wait(ANSWER_SECONDS)
