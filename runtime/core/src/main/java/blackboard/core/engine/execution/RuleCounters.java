package blackboard.core.engine.execution;

import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.UserCode;
import blackboard.core.store.Store;
import blackboard.program.RowExpiry;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Counts what the rules do, for people to look at. Nothing depends on it. */
public final class RuleCounters {
  /** A prime, so that a program's own periods do not hide keys from the sample. */
  private static final int TASKS_PER_SAMPLE = 31;

  /** Sampling all through a large batch cost a sixth of a tiny task. */
  private static final int SAMPLES_PER_BATCH = 4;

  /** After so long without a task, no sample is recent. */
  private static final long IDLE_MILLIS = 60_000;

  private static final int SAMPLES = 128;

  /** Any key can be sampled once or twice. */
  private static final int LEAST_HOT_SAMPLES = 4;

  private static final int HOT_KEYS = 5;
  private static final int MAX_KEY_CHARS = 200;

  private record Sample(TupleType type, Object key) {}

  /** An expiry's rows are no tasks, so it is saved with its count in the second place. */
  private record Counts(long fired, long retriedInVain) {}

  /** By name, which a rule keeps through upgrades. */
  private record Saved(Map<String, Counts> rules) {}

  private static final Codec<Saved> SAVED = Codec.of(Saved.class);

  private final Store store;
  private final Map<String, Counts> saved = new TreeMap<>();
  private boolean hasFired;
  private long firedInAll;
  private final Schema schema;
  final Emissions emissions;
  private final long[] fired;
  private final long[] retriedInVain;
  private final @Nullable Sample[] samples = new Sample[SAMPLES];
  private int nextSample;
  private int untilSample;
  private int samplesLeft;
  private long samplesEndMillis = Long.MAX_VALUE;

  public RuleCounters(Store store, Schema schema, Emissions emissions) {
    this.store = store;
    this.emissions = emissions;
    this.schema = schema;
    fired = new long[schema.rules().size()];
    retriedInVain = new long[fired.length];
    byte[] bytes = store.get(Trees.META, Trees.META_TASKS, 0, 0);
    if (bytes != null) {
      saved.putAll(SAVED.decode(bytes).rules());
    }
    firedInAll = saved.values().stream().mapToLong(Counts::fired).sum();
    for (RuleDef rule : schema.rules()) {
      Counts counts = saved.getOrDefault(rule.name(), new Counts(0, 0));
      fired[rule.index()] = counts.fired();
      retriedInVain[rule.index()] = counts.retriedInVain();
    }
  }

  public void beginBatch(long clockMillis) {
    forgetOldSamples(clockMillis);
    samplesLeft = SAMPLES_PER_BATCH;
  }

  private void forgetOldSamples(long clockMillis) {
    if (clockMillis >= samplesEndMillis) {
      samplesEndMillis = Long.MAX_VALUE;
      Arrays.fill(samples, null);
    }
  }

  /** The counts commit with their tasks, so the next leader goes on from them. */
  public void endBatch(long clockMillis) {
    if (hasFired) {
      hasFired = false;
      samplesEndMillis = clockMillis + IDLE_MILLIS;
      for (RuleDef rule : schema.rules()) {
        saved.put(rule.name(), new Counts(fired[rule.index()], retriedInVain[rule.index()]));
      }
      store.put(Trees.META, Trees.META_TASKS, 0, 0, SAVED.encode(new Saved(saved)));
    }
  }

  void fired(RuleDef rule) {
    hasFired = true;
    fired[rule.index()]++;
    firedInAll++;
  }

  public void expired(RowExpiry expiry) {
    hasFired = true;
    saved.put(expiry.name(), new Counts(0, of(expiry) + 1));
  }

  /** How many rows it has deleted or moved. */
  public long of(RowExpiry expiry) {
    Counts counts = saved.get(expiry.name());
    return counts == null ? 0 : counts.retriedInVain();
  }

  void blocked(Task task) {
    retriedInVain[task.rule.index()] += task.waiting().wokenAt == 0 ? 0 : 1;
  }

  /** Runs the key function, which is user code. */
  void sample(TupleType type, Object trigger) {
    if (samplesLeft > 0 && --untilSample < 0) {
      samplesLeft--;
      untilSample = TASKS_PER_SAMPLE - 1;
      samples[nextSample] = new Sample(type, type.rawKeyOf(trigger));
      nextSample = (nextSample + 1) % SAMPLES;
    }
  }

  public Reply.RuleStats of(RuleDef rule, long backlog, long blocked) {
    List<String> types =
        schema.types().stream()
            .filter(type -> emissions.has(rule, type.id()))
            .map(TupleType::name)
            .toList();
    return new Reply.RuleStats(
        rule.name(), fired[rule.index()], backlog, blocked, retriedInVain[rule.index()], types);
  }

  /** Also by rules that the program no longer has. */
  public long firedInAll() {
    return firedInAll;
  }

  public List<Reply.HotKey> hotKeys(long clockMillis) {
    forgetOldSamples(clockMillis);
    var counts = new LinkedHashMap<List<String>, Integer>();
    int total = 0;
    for (Sample sample : samples) {
      if (sample != null) {
        String key = UserCode.orElse(sample.key::toString, error -> error);
        key = key.substring(0, Math.min(key.length(), MAX_KEY_CHARS));
        counts.merge(List.of(sample.type.name(), key), 1, Integer::sum);
        total++;
      }
    }
    var hot = new ArrayList<Reply.HotKey>();
    for (var count : counts.entrySet()) {
      if (count.getValue() < LEAST_HOT_SAMPLES) continue;
      List<String> name = count.getKey();
      hot.add(new Reply.HotKey(name.get(0), name.get(1), (double) count.getValue() / total));
    }
    hot.sort(Comparator.comparingDouble(Reply.HotKey::share).reversed());
    return List.copyOf(hot.subList(0, Math.min(HOT_KEYS, hot.size())));
  }
}
