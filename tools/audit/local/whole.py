"""The whole check on this machine: a cluster, the clients, the faults, and then the verdicts."""

import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import commands
import report
from checks.replies import SLIP
from local import faults, hangups, partial, pasts, rebuild, rolling
from local.cluster import PORTS, SERVICES, SPACES, Cluster, heap_mb
from local.disk import Disk
from local.proxy import LOOPBACK
from record import Recorder, now

CALM_SECONDS = 30


def run(options):
    known = faults.NAMES + partial.NAMES + hangups.NAMES + pasts.NAMES + [rebuild.NAME]
    known += faults.DISK_NAMES if options.power else []
    known += faults.SMALL_HEAP_NAMES if heap_mb(options) <= faults.SMALL_HEAP_MB else []
    options.faults = options.faults or known
    if unknown := set(options.faults) - set(known):
        sys.exit(f"no fault is called {', '.join(unknown)}; choose from {', '.join(known)}")
    os.environ.pop("BLACKBOARD_CREDENTIALS", None)
    folder = (options.keep or Path(tempfile.mkdtemp(prefix="audit-"))).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.iterdir()):
        sys.exit(f"{folder} is not empty; name a new folder")
    say(f"Seed {options.seed}, in {folder}")
    failed = 1
    try:
        commands.output("blackboard", "--version")
        with ExitStack() as cleanup:
            exercise(options, folder, cleanup)
        failed = report.run(folder / "record")
    finally:
        if failed or options.keep:
            say(f"The record and the logs are kept in {folder}")
        else:
            shutil.rmtree(folder)
    return failed


def exercise(options, folder, cleanup):
    recorder = Recorder(folder, "faults")
    ports = range(options.port, options.port + PORTS) if options.port else free_ports()
    cluster = Cluster(folder, ports, recorder, options)
    cleanup.callback(remove_disks, folder)
    cleanup.callback(cluster.close)
    for slot in cluster.slots if options.power else []:
        cluster.disks[slot] = Disk(folder / slot)
    cluster.create()
    clients = start_clients(options, cluster, cleanup)
    # The record's folder is the clients' to make; the open file follows the rename.
    (folder / "faults.jsonl").rename(folder / "record" / "faults.jsonl")
    inject(options, cluster, recorder, clients)
    say("Reading the final state")
    clients.send_signal(signal.SIGUSR1)
    clients.wait()
    if rebuild.NAME in options.faults:
        deal(rebuild.NAME, lambda: rebuild.run(cluster, recorder), cluster, recorder, clients)
    for log in folder.glob("*.log"):
        for line in log.read_text(errors="replace").splitlines():
            if SLIP.search(line):
                recorder.add("slip", log=log.name, line=line)


def start_clients(options, cluster, cleanup):
    record = cluster.folder / "record"
    words = "audit/run", "clients", record, "--cluster", cluster.addresses, "--minutes", "inf"
    words += "--http", ",".join(f"http://{address}" for address in cluster.http.values())
    for flag, space in SPACES.items():
        names = [name for name in SERVICES if SERVICES[name] == space]
        words += flag, ",".join(map(cluster.service_url, names))
    words += "--seed", options.seed, "--edges", options.edges, "--rate", options.rate
    words += "--rush-edges", options.rush_edges, "--release", options.release
    words += "--slow", options.slow
    clients = subprocess.Popen(commands.line(*words), stdout=sys.stderr, start_new_session=True)
    cleanup.callback(kill_group, clients)
    await_mark(clients, record / "started")
    return clients


def await_mark(clients, file):
    while not file.exists():
        if clients.poll() is not None:
            raise RuntimeError("the clients could not start")
        time.sleep(0.1)


def inject(options, cluster, recorder, clients):
    """Deals every fault once, however long that takes, and goes on while there is time.

    After SIGUSR1 it deals no more, so that a slow run can still end with its verdicts.
    """
    told = []
    signal.signal(signal.SIGUSR1, lambda *_: told.append(True))
    end, dealer = now() + options.minutes * 60, random.Random(options.seed)
    calm = min(CALM_SECONDS, 5 + options.minutes * 5)
    time.sleep(calm)
    begin, injector = now(), rolling.Faults(cluster, recorder, options.seed)
    # Copying the disks for later has paused each node in turn.
    recorder.add("disturbance", begin=begin, end=now())
    names = [name for name in options.faults if name != rebuild.NAME]
    deck = dealer.sample(names, len(names))
    deck += rolling.steps(names)[::-1] if options.release != commands.HOME else []
    while not told and (deck or names and now() < end):
        name = deck.pop() if deck else dealer.choice(names)
        if not deal(name, getattr(injector, name), cluster, recorder, clients):
            return
        # The next fault should meet the whole rate, not the end of this one's backlog.
        time.sleep(dealer.uniform(2, 5))
    for name in deck:
        recorder.add("undealt", name=name)
    time.sleep(calm if told else max(calm, end - now()))


def deal(name, fault, cluster, recorder, clients):
    """Causes and records one fault, and says whether the cluster recovered."""
    begin, trouble = now(), None
    try:
        fault()
        undone = now()
        cluster.await_healthy()
        cluster.await_http()
        if name == "finalize":
            await_mark(clients, cluster.folder / "record" / "all-started")
        say(f"{name}: {undone - begin:.0f} s, and healthy {now() - undone:.0f} s later")
    except (OSError, RuntimeError, subprocess.TimeoutExpired) as error:
        trouble = repr(error)
        say(f"{name}: {trouble}")
    recorder.add("fault", name=name, begin=begin, end=now(), trouble=trouble)
    return not trouble


def free_ports():
    """They lie below the kernel's own range, so no connection takes one while its node is down."""
    lowest = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    while True:
        first = random.randrange(max(1024, lowest - 10_000), max(1025, lowest - PORTS))
        with suppress(OSError), ExitStack() as held:
            for port in range(first, first + PORTS):
                held.enter_context(socket.create_server((LOOPBACK, port)))
            return range(first, first + PORTS)


def kill_group(process):
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def remove_disks(folder):
    for path in folder.iterdir():
        if path.is_dir() and path.name != "record":
            shutil.rmtree(path)


def say(text):
    print(time.strftime("%H:%M:%S"), text, file=sys.stderr, flush=True)
