package blackboard.web;

import blackboard.wire.DelayHistogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Collects the figures of one scrape, and answers with them in Prometheus's text format. */
public final class Metrics {
  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
  private final Map<String, HistogramSnapshot.Builder> histograms = new HashMap<>();

  public void gauge(String name, String help, Number value) {
    gauge(name, help, Labels.EMPTY, value);
  }

  public void counter(String name, String help, Number value) {
    counter(name, help, Labels.EMPTY, value);
  }

  public void gauge(String name, String help, Labels labels, Number value) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(name).help(help))
        .dataPoint(
            GaugeDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build());
  }

  /** The format adds {@code _total} to its name. */
  public void counter(String name, String help, Labels labels, Number value) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name(name).help(help))
        .dataPoint(
            CounterDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build());
  }

  public void histogram(String name, String help, Labels labels, DelayHistogram delays) {
    histograms
        .computeIfAbsent(name, _ -> HistogramSnapshot.builder().name(name).help(help))
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(
                    ClassicHistogramBuckets.of(DelayHistogram.boundsSeconds(), delays.counts()))
                .sum(delays.sumSeconds())
                .build());
  }

  public Response response() {
    return after(new byte[0]);
  }

  /** Adds these figures to a reply that has others. */
  public Response after(Response others) {
    return after(others.body());
  }

  private Response after(byte[] others) {
    List<MetricSnapshot> all = new ArrayList<>();
    gauges.values().forEach(gauge -> all.add(gauge.build()));
    counters.values().forEach(counter -> all.add(counter.build()));
    histograms.values().forEach(histogram -> all.add(histogram.build()));
    var text = new ByteArrayOutputStream();
    text.writeBytes(others);
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Response.of(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }
}
