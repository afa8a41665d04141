# Folders of 0.5.0 hid their age and their damage

- **Fault.** Up to 0.5.0 a witness named no boot id, and each reboot drew an unrelated one, so a lone node's old copy passed for a reboot. 0.5.0 also acknowledged writes before it marked them as synced, so damage to them passed for a tear, and `--no-disk-restored` vouched for such a folder.
- **How it showed.** Three scripts lost 100 of 200 confirmed rows or could. They still failed once the old levels were deleted.
- **Fix.** `legacy/OldFolder`. A folder from below the floor is an old copy if the witness at its path was claimed by the same node, and names a mark that the folder lacks. Its replicas are not intact, and its start writes every segment again.
- **Options.** Without the claim, any other cluster's folder at that path would be refused. Dropping every intact replica would void a clean stop's token, and a cluster with one dead node could then not be upgraded without accepting a loss. The note of a clean stop is the log's last write, so it shows that the log is whole, and such a folder keeps them.
- **Cost.** A later folder that is moved back, whose segments have been recycled since, is taken for old too. That asks for a flag, and loses nothing.
- **Tests.** `OldReleasesCopyTest`, `OldReleasesTest.noOperatorCanVouchForAnOldFolder`.
