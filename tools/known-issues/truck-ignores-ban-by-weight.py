#!/usr/bin/env python3
# A street is closed to trucks over 7.5 t, by a conditional tag. CONTROL=1 writes the same ban as
# maxweight.

from harness.maps import CONTROL, judge
from harness.streets import ROUND, STRAIGHT, path, serve_profiles, town


def main():
    ban = {"maxweight": "7.5"} if CONTROL else {"hgv:conditional": "no @ (weight&gt;7.5)"}
    serve_profiles("truck", town(ban))
    assert path("car") == STRAIGHT
    return path("truck") != ROUND


judge(main)
