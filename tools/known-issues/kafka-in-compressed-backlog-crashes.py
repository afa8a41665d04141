#!/usr/bin/env python3
# `kafka in`, with a heap of 1 GB, starts on a topic that holds 12,000 documents of 100 KB,
# compressed with zstd. It must move them all. CONTROL=1 leaves the same records uncompressed.


from harness.small_heaps import CONTROL, env, kafka_backlog

kafka_backlog(
    env("PARTS", 48), env("COUNT", 12000), 100000, "none" if CONTROL else "zstd", env("HEAP", 1024)
)
