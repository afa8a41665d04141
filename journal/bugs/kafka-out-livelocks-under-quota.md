# Under a quota, `kafka out` committed nothing

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** At 250 kB/s, 31 MB were sent again and again for 300 s.
- **Cause.** A transaction had Kafka's usual minute, and a leased batch cannot shrink.
- **Fix.** After a producer has lasted that long and failed, the next gets ten minutes. Giving that to all would let any killed connector hold up its topic's consumers for as long.
- **Cost.** Such a producer does so if it is killed and has no successor. A batch that needs over ten minutes needs `--kafka-config`.
- **Test.** `tools/kafka/run.py --mishaps quota`.
