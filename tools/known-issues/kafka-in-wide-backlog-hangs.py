#!/usr/bin/env python3
# `kafka in`, with a heap of 512 MB, starts on a topic of 200 partitions that holds 2.5 million
# records of 200 bytes. It must move them all. CONTROL=1 puts the same records in 8 partitions.


from harness.small_heaps import CONTROL, env, kafka_backlog

kafka_backlog(
    8 if CONTROL else env("PARTS", 200),
    env("COUNT", 2500000),
    200,
    env("COMPRESSION", "lz4"),
    env("HEAP", 512),
)
