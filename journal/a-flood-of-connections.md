# A flood of connections

## The problem

On separate machines, the main job over TLS failed one of two ten-minute runs. Clients opened a connection whenever all of theirs
were busy, the handshakes ran on the threads that serve lookups, and so more connections were busy. A service restarted under
load ran out of open files; its accepting thread died, and the process stayed.

## Options

| Option | Verdict |
|---|---|
| Run only the TLS engine's delegated tasks elsewhere | Not built. A profile put about two thirds of a handshake in them; the rest would stay. |
| Limit the handshakes under way | Not built. Silent connections would hold the places. |
| Shake hands on other threads, then move the connection | Chosen. |
| A native TLS library | Not tried. It would shorten the newcomers' wait, but not isolate the others. |

The thread that accepts also shakes hands, and accepts one connection a round. So the excess waits in the kernel, where no
handshake's timeout runs. Netty's default of 16 a round went past the bound on connections, which a test showed.

## Figures

`meridian bench --flood-at` opens 10,000 connections in one second. These runs had two serving threads, one for handshakes and
3,000 lookups a second, on a 32-core machine that other work kept at a load of 42 to 71. They show the shape only.

- At a load of 42, no established lookup failed, and their p99 over the 16 s from the flood was 21 ms. Of the newcomers 9,577 were served,
  half within 20 s; the rest timed out. One traffic request needed a new connection, waited with them, and took 10 s.
- At a load of 59 to 71 the driver fell seconds behind before the flood began, against this code and against 0.2.0 alike, and every lookup failed.
  So there is no fair figure for 0.2.0.

On 2918e114, two services on virtual machines of 8 cores took 40,500 updates and 50,000 lookups a second over TLS, and then 10,000 connections in 1.0 s. In the next
10 s no established lookup failed, but **their p99 was 162 ms**, against an aim of 50 and 12 without the flood. Of the newcomers 9,538 were served, half within 7.7 s. This is one run, and was not profiled.

## Exiting

A node's handler for a failed thread needed memory, so with a full heap it failed too. `Fatal` has its message and a thread ready
beforehand, and halts after 3 s whatever else happens. `-XX:+ExitOnOutOfMemoryError` serves Meridian, but not nodes, where a rule
that asks for too much must be parked.
