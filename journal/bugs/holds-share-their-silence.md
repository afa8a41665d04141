# A deploy was refused after ten seconds of deploys without a pause

- **Found by** a model that wrote a test of hundreds of deploys, in the simulator. It is open, and has not been seen on real processes.
- **How it showed.** One client deployed twice a second. About its 21st deploy was refused with "the space changed while the deploy checked it; deploy again". Its hold had been ended as abandoned at once.
- **Cause.** `Unattended` counts the beats at which a space is held, and starts again only at a beat that finds it free, or at its client's sign of life. Short holds give no sign, and here every beat fell within one.
- **Not tried.** It could start again at each new revision.
- **Test.** `ManyDeploysTest.knownIssueAHold…`.
