package meridian.command;

import blackboard.topics.RecordBatch;
import blackboard.topics.RejectedTopic.Rejection;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.graph.BadInputException;
import meridian.graph.TrafficCsv;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One request, made of the first records of a batch. Each record is a CSV text by itself, and a
 * malformed one gives no row.
 */
final class TopicRequest {
  private static final String SOURCE = "the record";
  private static final int MOST_CAUSES = 20;

  private record Row(int record, long line, Consumer<StringBuilder> text, Header header) {}

  /** What a row needs above it. A fourth column is a time only under a header. */
  private enum Header {
    EITHER,
    TIMED,
    NONE
  }

  private final boolean speeds;
  private final boolean byWay;
  private final List<ConsumerRecord<byte[], byte[]>> records;
  private final List<Row> rows = new ArrayList<>();
  private final SortedMap<Integer, List<String>> causes = new TreeMap<>();
  private final Consumer<String> warnings;
  private Header header = Header.EITHER;

  /** The records that it covers. */
  final RecordBatch batch;

  TopicRequest(RecordBatch offered, boolean speeds, boolean byWay, Consumer<String> warnings) {
    this.speeds = speeds;
    this.byWay = byWay;
    this.warnings = warnings;
    records = offered.records();
    int first = 0;
    while (first < records.size()) {
      int end = first;
      while (end < records.size() && isPlainRow(records.get(end).value())) end++;
      end = Math.max(end, first + 1);
      if (!add(first, end)) break;
      first = end;
    }
    batch = offered.first(first);
  }

  /** Such records read the same together as alone, and a parser for each would cost far more. */
  private static boolean isPlainRow(byte @Nullable [] value) {
    if (value == null || value.length == 0 || value[0] < '0' || value[0] > '9') return false;
    for (int i = 0; i < value.length; i++) {
      if ((value[i] <= '"' || value[i] == ';') && !(value[i] == '\n' && i == value.length - 1))
        return false;
    }
    return true;
  }

  /** Adds one record, or plain rows. Returns false if they must wait for another request. */
  private boolean add(int first, int end) {
    List<Row> more = wellFormed(first, end);
    Header needed =
        more.stream().map(Row::header).filter(it -> it != Header.EITHER).findAny().orElse(header);
    if (header != Header.EITHER && needed != header) {
      causes.tailMap(first).clear();
      return false;
    }
    header = needed;
    rows.addAll(more);
    return true;
  }

  private List<Row> wellFormed(int first, int end) {
    try {
      return parse(first, end);
    } catch (BadInputException e) {
      if (end - first == 1) {
        reject(first, e.reason());
        return List.of();
      }
      int middle = (first + end) / 2;
      return Stream.concat(wellFormed(first, middle).stream(), wellFormed(middle, end).stream())
          .toList();
    }
  }

  private List<Row> parse(int first, int end) {
    var joined = new ByteArrayOutputStream();
    for (var record : records.subList(first, end)) {
      byte[] value = record.value();
      if (value == null || value.length == 0)
        throw new BadInputException("the record has no value");
      joined.writeBytes(value);
      if (end - first > 1 && value[value.length - 1] != '\n') joined.write('\n');
    }
    var text = new ByteArrayInputStream(joined.toByteArray());
    var parsed = new ArrayList<Row>();
    if (speeds) {
      TrafficCsv.readSpeeds(
          text,
          SOURCE,
          byWay,
          warnings,
          (row, line) -> parsed.add(new Row(first, line, row::appendTo, headerOf(row))));
    } else {
      TrafficCsv.readWeights(
          text,
          SOURCE,
          warnings,
          (row, line) ->
              parsed.add(new Row(first, line, out -> TrafficCsv.append(out, row), Header.EITHER)));
    }
    if (end - first > 1) {
      parsed.replaceAll(row -> new Row(first + (int) row.line - 1, 1, row.text, row.header));
    }
    return parsed;
  }

  private static Header headerOf(TrafficCsv.Speed row) {
    return row.observedMillis() != 0 ? Header.TIMED : row.mayBeTurn() ? Header.NONE : Header.EITHER;
  }

  boolean isEmpty() {
    return rows.isEmpty();
  }

  String body() {
    var body = new StringBuilder(header == Header.TIMED ? TrafficCsv.Speed.timedHeader(byWay) : "");
    rows.forEach(row -> row.text.accept(body));
    return body.toString();
  }

  /** Takes in what the service says of the rows. */
  void note(JsonNode reply) {
    for (JsonNode remark : reply.path("rejected")) {
      Row row = rows.get(remark.path("row").asInt() - 1);
      reject(
          row.record,
          "line %d is rejected: %s".formatted(row.line, remark.path("reason").asString()));
    }
    reply.path("warnings").forEach(remark -> warnings.accept(remark.path("reason").asString()));
  }

  void reject(int record, String cause) {
    List<String> known = causes.computeIfAbsent(record, _ -> new ArrayList<>());
    if (known.size() <= MOST_CAUSES) known.add(known.size() < MOST_CAUSES ? cause : "and more");
  }

  List<Rejection> rejections() {
    return causes.entrySet().stream()
        .map(it -> new Rejection(records.get(it.getKey()), String.join("; ", it.getValue())))
        .toList();
  }
}
