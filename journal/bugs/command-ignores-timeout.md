# `--timeout` was ignored while a command connected

- **Found by** an outside test of the clients, by a model.
- **It showed** with a node that stalled for 20 s as the command started. `--timeout 60` and `--timeout 1` both failed after 11 to 13 s.
- **Cause.** Connecting had a fixed 10 s, and opening the space a fixed 30 s. The option applied only afterwards.
- **Fix.** The option is the connection's own timeout, with a floor of 2 s for opening the space in a cold JVM.
- **Cost.** A command on a cluster that is not running now takes its default 30 s to fail, where it took 10.
- **Test.** `CommandTimeoutTest`.
