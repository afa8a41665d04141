"""The cluster is lost, and rebuilt from backups at the same addresses under a living client."""

from contextlib import closing

import commands
from calls import local_part

NAME = "rebuild"
# What each space's dials hold in its backup, and what live's are set to afterwards.
SAVED = {"audit-live": 1, "audit-trial": 2}
LOST, LATE, DIALS = 3, 4, 4


def run(cluster, recorder):
    """It ends every space, so it comes when the workloads are done."""
    # In two new clusters the spaces get the same numbers, which an old client could mix up.
    cluster.recreate()
    source, files = (commands.HOME / "audit/programs/Dials.java").read_text(), {}
    for space, value in SAVED.items():
        path = f"/v1/spaces/{space}?source=Dials.java&partitions=3"
        cluster.caller().call("deploy", "PUT", path, source, timeout=60)
        set_dials(cluster, space, value)
        files[space] = cluster.folder / f"{space}.backup"
        command(cluster, "backup", space, files[space])
    with closing(commands.JavaClient("JavaSurvivor", cluster.addresses)) as client:
        set_dials(cluster, "audit-live", LOST)
        before = [client.ask("read"), client.ask("mirror")]
        cursor = local_part(page(cluster, "audit-live", 1)["next"])
        cluster.recreate()
        for space in reversed(SAVED):
            command(cluster, "restore", space, files[space])
        restored = values(cluster)
        after = [client.ask("read"), client.ask("mirror")]
        wrote = client.ask("write", LATE)
    paged = cluster.caller().once("rebuilt.page", "GET", cursor, answers=(200, 404), timeout=30)
    seen = {"before": before, "restored": restored, "after": after, "wrote": wrote}
    recorder.add("rebuilt", **seen, paged=paged["status"], last=values(cluster))


def command(cluster, verb, space, file):
    commands.output("blackboard", verb, "--cluster", cluster.addresses, "--space", space, file)


def set_dials(cluster, space, value):
    dials = [{"id": number, "value": value} for number in range(DIALS)]
    cluster.caller().keyed("rebuilt.write", "POST", f"/v1/spaces/{space}/tuples/Dial", dials)


def page(cluster, space, size):
    path = f"/v1/spaces/{space}/tuples/Dial?page_size={size}"
    return cluster.caller().call("rebuilt.read", "GET", path)["got"]


def values(cluster):
    rows = {space: page(cluster, space, 100)["tuples"] for space in SAVED}
    return {space: sorted(dial["value"] for dial in rows[space]) for space in SAVED}
