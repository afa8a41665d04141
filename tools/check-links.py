#!/usr/bin/env python3
"""Names each link between the project's Markdown pages whose file or heading does not exist."""

import re
import sys
from pathlib import Path

HOME = Path(__file__).resolve().parent.parent
PAGES = ("*.md", "docs/**/*.md", "journal/**/*.md", "tools/audit/*.md")


def prose(page: Path) -> str:
    return re.sub(r"(?s)```.*?```", "", page.read_text())


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"(?m)^#+ +(.*)", prose(page))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_broken(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    if not target.exists():
        return True
    return bool(anchor) and target.suffix == ".md" and anchor not in anchors(target)


def main() -> int:
    broken = [
        f"{page.relative_to(HOME)}: {link}"
        for pattern in PAGES
        for page in sorted(HOME.glob(pattern))
        for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", prose(page))
        if is_broken(page, link)
    ]
    for line in broken:
        print(f"broken link in {line}", file=sys.stderr)
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
