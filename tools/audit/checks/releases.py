"""Every run's answers are exact for one map, and each release switches the map at one run."""

from checks import roads
from checks.verdict import Verdict, answered
from loads.releases import MAPS, NEVER


def check(record, folder):
    exact = Verdict("release-exact", "a release switches at one run, with traffic and origins")
    fresh = Verdict("release-fresh", "runs keep rising through a release, and lookups stay fresh")
    kept = Verdict("release-traffic", "through a release, rows apply once and in order")
    answers, rows, origins = roads.history(record, "map")
    if answers:
        answers.sort(key=lambda answer: answer["got"]["run"])
        changes = roads.by_run(rows), roads.by_run(origins)
        wrong = [dict(roads.mistakes_in(folder / name, *changes, answers)) for name in MAPS]
        releases = record["map.release"]
        runs = sorted({answer["got"]["run"] for answer in answers})
        confirmed = sum(release["after"] != NEVER for release in releases)
        switched = max(switches(exact, runs, wrong, releases), confirmed)
        exact.saw("answers", len(answers))
        exact.saw("releases", switched)
        exact.saw("without a file, to tiers", len(record["map.reread"]))
        exact.note("attempts killed or failed", sum(len(r["attempts"][1:]) for r in releases))
        roads.freshness(fresh, roads.acknowledged(record, "map"), answers)
        for asked in record["map.dropped"]:
            fresh.require(asked["status"] != 200, f"a removed origin was answered: {asked}")
        roads.final_state(kept, folder / MAPS[switched % 2], rows, record, "map")
    return [exact, fresh, kept, pages(record["map.old_page"])]


def pages(later_pages: list[dict]) -> Verdict:
    verdict = Verdict(
        "release-pages", "after a release, a cursor goes on in its own run or expires"
    )
    for page in answered(later_pages):
        run = page["got"]["run"]
        verdict.require(run == page["run"], f"{page['path']} went on in the next map, at {run}")
    verdict.saw("cursors that expired", sum(page["status"] == 404 for page in later_pages))
    verdict.note("that went on", len(answered(later_pages)))
    return verdict


def switches(verdict, runs, wrong, releases) -> int:
    """Keeps each map for as long as its answers and its release's times allow. Counts switches."""
    done = 0
    for run in runs:
        while done < len(releases) and run >= releases[done]["after"]:
            done += 1
        if run in wrong[done % 2] and done < len(releases) and run > releases[done]["before"]:
            done += run not in wrong[(done + 1) % 2]
        verdict.require(run not in wrong[done % 2], f"map {done}: {wrong[done % 2].get(run)}")
        verdict.saw("runs that tell the maps apart", run in wrong[(done + 1) % 2])
    return done
