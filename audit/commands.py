"""The product's two public commands."""

import subprocess
from pathlib import Path

HOME = Path(__file__).resolve().parent.parent


def line(command, *arguments):
    return [str(HOME / command), *map(str, arguments)]


def attempt(*words, timeout=600):
    try:
        return subprocess.run(line(*words), capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(words, -1, "", f"no end within {timeout} s")


def output(*words):
    done = attempt(*words)
    if done.returncode != 0:
        raise RuntimeError(f"{' '.join(map(str, words))}: {done.stderr[-2000:]}")
    return done.stdout
