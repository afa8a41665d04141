# Seeing why a rule failed

A trial of 0.4.0 as a fleet's back end found that a parked task showed one line, that breakpoints showed no variables, and that JaCoCo counted 0 of 14 rule bodies as covered.

## The stack

| Option | Verdict |
|---|---|
| New forms of the stored failure, the reply and the backup's record | Three formats, for text that no node reads. Not built. |
| More lines in the error's text, which the client splits off | Chosen. Backups, images, quotas and the shortening in a full space needed no change. |

A client of 0.4.0 would show the whole text as the error, so one encoder drops the stack at level 4. The frames that a stack shares with the thread that caught it are left out.
Cutting at the first frame of the engine would have lost the rule's own frame whenever a key function threw inside `emit`.

## Variables

The first guess was that the rewriting dropped the table of local variables. It kept it. The budget check at a method's start had the method's first line, but lay *before* the label at which the parameters' scopes begin.
A debugger stops at a line's first instruction, so it stopped where no variable existed, and most rules are one line long. The check now follows that label.
A script on the Java Debug Interface then saw `[bills, fare, out]` there. `jdb` never stopped at all, as it binds a breakpoint to the first class of a name, which is the test's.

## Coverage

JaCoCo knows a class by a checksum of its bytes, so a rewritten copy cannot count for the original. The agent's version of a class cannot be had without an agent of our own, so we cannot rewrite that.
`Embedded.startWithOwnClasses()` therefore runs the test's classes. With JaCoCo 0.8.16, a small program had 5 of 8 lines covered under `start()`, and 8 of 8 so.
It is not the default, since a test should meet the budget checks and the fixed orders that a cluster has.

An agent moves instructions, while `LambdaSite` looks up a call's offset in the class file. A moved offset could land on another call, and so on another guard's code. It now checks the line too.

## Replay

| Option | Verdict |
|---|---|
| Store a task's inputs when it is parked | They may be 40 MiB for each task, in a space that may be full. |
| Bind the inputs in the test's thread | That needs one more implementation of binding, slots and rows in place, which could differ from the engine in just the case that failed. |
| Copy the present inputs to a node that has only that rule | Chosen. It needs no new request, and the real engine runs the task. It cannot show inputs that have changed since. |

The first version used the client's usual time limit. Held for 75 s at a breakpoint, the replay failed with "it does not answer". It now waits.
