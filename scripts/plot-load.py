#!/usr/bin/env python3
"""Draws the main job's delays against its load, as SVG on standard output.

Standard input has one report of `meridian bench --json` on each line.
"""
import json
import math
import sys

WIDTH, HEIGHT, LEFT, TOP, PLOT_WIDTH, PLOT_HEIGHT = 760, 400, 70, 20, 520, 320
DECADES = 4
SERIES = [
    ("freshness", "#1660d8", 1000, lambda report: report["freshness"]),
    ("acknowledgements", "#b86e00", 100, lambda report: report["acknowledgements"]),
    ("pair lookups", "#1b8a4b", 20, lambda report: report["lookups"]["pair"]),
]


def height_of(millis: float | None) -> float:
    """A delay that is infinite, or off the scale, is drawn at the top."""
    decades = DECADES if millis is None else min(DECADES, math.log10(max(1, millis)))
    return round(TOP + PLOT_HEIGHT * (1 - decades / DECADES), 1)


def text(x: float, y: float, words: str, anchor: str = "start", colour: str = "#333") -> None:
    print(f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{words}</text>')


def rule(y: float, style: str) -> None:
    print(f'<path d="M{LEFT} {y}h{PLOT_WIDTH}" {style}/>')


def main() -> None:
    reports = sorted(map(json.loads, sys.stdin), key=lambda report: report["updates_per_second"])
    rates = [report["updates_per_second"] for report in reports]
    places = [round(LEFT + PLOT_WIDTH * rate / rates[-1], 1) for rate in rates]
    print(
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}"'
        ' font-family="sans-serif" font-size="13">'
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="#fff"/>'
    )
    for millis in (10**decade for decade in range(DECADES + 1)):
        rule(height_of(millis), 'stroke="#ddd"')
        text(LEFT - 6, height_of(millis) + 4, f"{millis:,} ms", "end")
    for place, rate in zip(places, rates):
        text(place, TOP + PLOT_HEIGHT + 18, f"{rate:,.0f}", "middle")
    caption = "updates a second, with 1.25 lookups each; lines are p99, dashes the limits"
    text(LEFT + PLOT_WIDTH / 2, HEIGHT - 16, caption, "middle")
    for name, colour, limit, delays in SERIES:
        points = [(x, height_of(delays(report)["p99"])) for x, report in zip(places, reports)]
        line = " ".join(f"{x},{y}" for x, y in points)
        rule(height_of(limit), f'stroke="{colour}" stroke-dasharray="5 5"')
        print(f'<polyline points="{line}" fill="none" stroke="{colour}" stroke-width="2"/>')
        for x, y in points:
            print(f'<circle cx="{x}" cy="{y}" r="3.5" fill="{colour}"/>')
        text(LEFT + PLOT_WIDTH + 12, height_of(limit) + 4, name, colour=colour)
    print("</svg>")


if __name__ == "__main__":
    main()
