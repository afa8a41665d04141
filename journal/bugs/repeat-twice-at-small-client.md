# A repeat applied twice where an earlier program did not fit into memory

- **Found by** reading, by a model, and then shown in the simulator by the test below. It was not tried on real processes.
- **It showed** when a keyed write was repeated after a deploy that moved it, while its key's home and its first partition were lost, by a client that ran out of memory as it loaded the first program.
- **Cause.** `PastPrograms` passed over a program that did not load, as if no call could have been made under it. A program whose code ran out of memory on the call was likewise taken to have refused it.
- **Fix.** Such a refusal keeps its cause. If that is a lack of memory, stack or time, the call fails as `UNAVAILABLE`.
- **Cost.** At such a process, calls that need the earlier programs fail, new ones too: late completions with outputs, and keyed calls without their home or just after an upgrade from 0.3.0.
- **Second fix.** A program that failed to load for any other reason was still passed over, and the same test then paid twice. Every kept program has loaded somewhere, so a failure may always be this machine's.
  It is now passed over only once the client has known its successor for 16 minutes. Never passing it over was rejected: one such program would turn every late completion into `Unknown` for ten more deploys.
- **Test.** `KeysWithoutHomeTest.norIsItByAClientThatCannotLoadTheEarlierProgram`.
