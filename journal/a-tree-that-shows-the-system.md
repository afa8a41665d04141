# A tree that shows the system

## The problem

Sixteen modules stood side by side, so nothing said which were the runtime, which its first user and which only tools. `core/partition`
did five jobs in 39 files, and the protocols of free-running spaces and of runs shared one class, which tiers were about to change.

## What was chosen

`runtime/`, `apps/meridian/` and `tools/`. Progress is a package with one interface, `Protocol`, from reports to what may happen next, and
two implementations, `FreeRunning` and `InRuns`. [Tiers](runs-in-tiers.md) then went into `InRuns`. [tools-apart.md](tools-apart.md) covers the jars.

| Option | Verdict |
|---|---|
| Move files as each change reaches them | No. Every change under way would have met renames in its merge, again and again. |
| One commit of moves alone, made by a script | Chosen: ee858f3. In a trial of the script, 150 simulator seeds gave the same fingerprints before and after, so the move changed no behaviour that they reach. |
| Rename the artifacts too | No. Users' builds name them. |

`sim` and `audit` stay at the top as links, because users' scripts run them from there.
