# A fix to a rule would not have reached existing spaces

- **Who found it.** A model that read 0.7.0 for the causes of outside testers' finds.
- **Cause.** Services replaced a map's rules only if the space lacked a type, and nothing ever replaced those of timetables.
- **Fix.** They compare the program's hash, for the car, each profile and the timetables, once the upgrade is finalized. Loaders do the same. A release of loaded profiles no longer asks for `finalize`, and a first timetable now does, as a first map did.
- **Weighed.** An edition number would keep two builds of one level from replacing each other's rules, but somebody must remember to raise it, and the layout does not show `dataVersion`. So a service replaces rules once for each layout that it sees. One without the role `admin` serves on 0.7.0's rules with a warning, since those do not trust a `write` token too far.
- **Cost.** A service packs each program once at its start, in the background.
- **Test.** `RulesUpgradeTest`, on backups that 0.7.0 made.
