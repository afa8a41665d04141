"""Adds to maps.py a town with a straight street from 1 to 3, and a longer way round it."""

from .maps import load, node, ok, osm, serve

NODES = {1: (0, 0), 2: (160, 0), 3: (320, 0), 4: (0, 440), 5: (320, 440), 6: (-160, 0), 7: (480, 0)}
STRAIGHT, ROUND = [6, 1, 2, 3, 7], [6, 1, 4, 5, 3, 7]


def town(straight: dict, nodes: dict = {}, ways: dict = {}) -> str:
    """Writes the map, with these tags on the straight street, and with further nodes and ways."""
    own = {1: ([1, 2, 3], straight), 2: ([1, 4, 5, 3], {}), 3: ([6, 1], {}), 4: ([3, 7], {})}
    return osm("town.osm", NODES | nodes, own | ways)


def serve_profiles(profiles: str, file: str) -> None:
    """Serves the car and these."""
    node()
    load("--profile", profiles, "--partitions", 2, file)
    serve()


def path(profile: str, start: int = 6, end: int = 7) -> list[int]:
    found = ok(f"/v1/route?from={start}&to={end}&path=true&profile={profile}")["path"]
    print(profile, found)
    return found
