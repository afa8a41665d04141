"""Adds to maps.py a town with a straight street from 1 to 3, and a longer way round it."""

from .maps import osm

NODES = {1: (0, 0), 2: (160, 0), 3: (320, 0), 4: (0, 440), 5: (320, 440), 6: (-160, 0), 7: (480, 0)}


def town(straight: dict, nodes: dict = {}, ways: dict = {}) -> str:
    """Writes the map, with these tags on the straight street, and with further nodes and ways."""
    own = {1: ([1, 2, 3], straight), 2: ([1, 4, 5, 3], {}), 3: ([6, 1], {}), 4: ([3, 7], {})}
    return osm("town.osm", NODES | nodes, own | ways)
