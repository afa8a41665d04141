package meridian.transit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import meridian.graph.BadInputException;
import meridian.transit.gtfs.GtfsFeed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GtfsFeedTest {
  @TempDir Path folder;

  private GtfsFeed read(FeedText text) {
    return GtfsFeed.read("town", text.zip(folder.resolve("feed.zip")));
  }

  private static int[] busMinutes(GtfsFeed feed) {
    return Arrays.stream(feed.timetable().timings().getFirst().times())
        .map(it -> it / 60)
        .toArray();
  }

  @Test
  void blankTimesFollowTheShapesDistanceOrElseTheStraightOne() {
    assertThat(busMinutes(read(FeedText.small()))).containsExactly(0, 0, 10, 10, 40, 40, 50, 50);
    FeedText measured =
        FeedText.small()
            .replace("stop_times.txt", "stop_sequence", "stop_sequence,shape_dist_traveled")
            .replace("stop_times.txt", "B,2", "B,2,1.5")
            .replace("stop_times.txt", "C,3", "C,3,2.5")
            .replace("stop_times.txt", "D,4", "D,4,5.5");
    assertThat(busMinutes(read(measured))).containsExactly(0, 0, 10, 10, 20, 20, 50, 50);
  }

  @Test
  void anUntidyFeedReadsAsTheTidyOne() {
    FeedText untidy =
        FeedText.small()
            .replace("stops.txt", "stop_id,stop_name", "\ufeff\"stop_id\", Stop_Name ")
            .replace("stops.txt", "A,Abbey,52.00,13", " A , \"Abbey\" ,52.00,13,,,,")
            .add("stops.txt", "", ",,,", "door,,,,2,A")
            .replace("trips.txt", "\n", "\r\n")
            .replace("stop_times.txt", "bus,8:00:00,8:00:00,A,1\n", "")
            .add("stop_times.txt", "bus,,08:00,A,1")
            .add("transfers.txt", "from_stop_id,to_stop_id,transfer_type", "A,gone,0")
            .add("trips.txt", "slow,daily,empty");
    GtfsFeed feed = GtfsFeed.read("town", untidy.zip(folder.resolve("nested.zip"), "gtfs/"));
    assertThat(feed.timetable())
        .usingRecursiveComparison()
        .isEqualTo(read(FeedText.small()).timetable());
    assertThat(String.join("\n", feed.remarks()))
        .contains("trips.txt, line 4", "transfers.txt, line 2");
  }

  @Test
  void tripsThatNeverRunAreNamedAndAFeedOfOnlySuchIsRefused() {
    FeedText text =
        FeedText.small()
            .add("calendar_dates.txt", "service_id,date,exception_type", "Daily,20260601,2")
            .add("calendar.txt", "once,1,0,0,0,0,0,0,20260601,20260607")
            .add("calendar_dates.txt", "once,20260601,2")
            .replace("trips.txt", "daily,bus", "Daily,bus");
    assertThat(read(text).remarks()).singleElement().asString().contains("line 2", "never runs");
    text.replace("trips.txt", "daily,train", "once,train");
    assertThatThrownBy(() -> read(text)).hasMessageContaining("no trip ever runs");
  }

  @Test
  void aClockThatStartsAgainAtMidnightGoesOn() {
    FeedText night =
        FeedText.small()
            .replace("stop_times.txt", "8:00:00", "23:55:00")
            .replace("stop_times.txt", "8:10:00", "0:05:00")
            .replace("stop_times.txt", "8:50:00", "0:45:00");
    assertThat(busMinutes(read(night))).containsExactly(0, 0, 10, 10, 40, 40, 50, 50);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          stop_times.txt | ,B,2              | ,Z,2        | line 3: stop_id Z is not in stops.txt
          stop_times.txt | ,B,2              | ,B,1        | line 3: its trip has this stop_sequence on line 2
          stop_times.txt | 8:50:00           | 8:75:00     | line 5: arrival_time must be a time
          stop_times.txt | train,8:25        | tram,8:25   | line 7: trip_id tram is not in trips.txt
          stops.txt      | ,                 | ;           | line 1: the header lacks stop_id
          stops.txt      | 52.04             | north       | line 4: the stop_lat must be a number
          stops.txt      | C,Castle          | B,Castle    | line 4: stop_id B is on an earlier line
          stops.txt      | Bridge            | "Bridge     | line 3: a quote is not closed
          stop_times.txt | D,20              | D,"20       | line 7: a quote is not closed
          trips.txt      | fast,daily        | fast,never  | line 3: service_id never is not in
          trips.txt      | daily,bus         | daily,b,us  | line 2: it has 4 values
          calendar.txt   | 20261231          | 20260231    | line 2: end_date must be a date
          agency.txt     | Europe/Berlin     | Berlin      | line 2: agency_timezone must be a zone
          """)
  void aFaultIsNamedWithItsFileAndLine(String file, String old, String text, String message) {
    assertThatThrownBy(() -> read(FeedText.small().replace(file, old, text)))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("feed.zip: " + file + ", " + message);
  }

  @Test
  void twoStrayQuotesDoNotSwallowTheLinesBetweenThem() {
    FeedText text =
        FeedText.small()
            .replace("stops.txt", "Abbey", "\"Abbey")
            .replace("stops.txt", "Castle", "Castle\"");
    assertThatThrownBy(() -> read(text)).hasMessageContaining("line 2: a quote is not closed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "Hall "North""       | Hall "North"
          "C" Street           | "C" Street
          "Hall "North", East" | Hall "North", East
          "Hall "N, S" gate"   | Hall "N, S" gate
          "Pier 5""            | Pier 5"
          "Old~~Bridge, East"  | Old~~Bridge, East
          "Bridge~"            | Bridge
          """)
  void aNameWithStrayQuotesOrLineBreaksLoadsWithAWarning(String written, String name) {
    GtfsFeed feed =
        read(
            FeedText.small()
                .replace(
                    "stops.txt",
                    "Bridge,52.01,13",
                    written.replace('~', '\n') + ",52.01,\"13\",,"));
    assertThat(feed.timetable().stops())
        .extracting(it -> it.name() + it.latitude())
        .containsExactly(
            "Abbey52000000",
            name.replace('~', '\n') + "52010000",
            "Castle52040000",
            "Docks52050000");
    assertThat(feed.remarks()).singleElement().asString().contains("stops.txt, line 3");
  }

  @Test
  void repeatedLinesAreLeftOutWithAWarning() {
    GtfsFeed feed =
        read(
            FeedText.small()
                .add("stops.txt", "B,Bridge,52.01,13")
                .add("routes.txt", "slow,1,3")
                .add("calendar.txt", "daily,1,1,1,1,1,1,1,20260101,20261231")
                .add("trips.txt", "slow,daily,bus")
                .add("stop_times.txt", "bus,,,C,3", "bus,,,C,3", "train,8:15:00,8:15:00,B,10"));
    assertThat(feed.timetable())
        .usingRecursiveComparison()
        .isEqualTo(read(FeedText.small()).timetable());
    assertThat(feed.remarks()).hasSize(5).allMatch(it -> it.contains("repeats an earlier one"));
  }

  @Test
  void oneTripWithBadTimesIsLeftOutAndManyRefuseTheFeed() {
    GtfsFeed backward = read(FeedText.small().replace("stop_times.txt", "8:50:00", "8:05:00"));
    assertThat(backward.timetable().trips()).extracting(it -> it.id()).containsExactly("train");
    assertThat(backward.remarks())
        .singleElement()
        .asString()
        .contains("stop_times.txt, line 5: the trip arrives here before");
    FeedText untimed = FeedText.small().replace("stop_times.txt", "8:25:00", "");
    assertThat(read(untimed).remarks())
        .singleElement()
        .asString()
        .contains("stop_times.txt, line 7: a trip's first and last stops need times");
    assertThatThrownBy(() -> read(untimed.replace("stop_times.txt", "8:50:00", "8:05:00")))
        .hasMessageContainingAll("stop_times.txt, line 5: the trip arrives here before", "2 of 2");
  }

  @Test
  void aMissingTableOrACutFileIsRefused() throws IOException {
    assertThatThrownBy(() -> read(FeedText.small().without("stops.txt")))
        .hasMessageContaining("no stops.txt");
    assertThatThrownBy(() -> read(FeedText.small().without("calendar.txt")))
        .hasMessageContaining("neither calendar.txt");
    Path zip = FeedText.small().zip(folder.resolve("cut.zip"));
    Files.write(zip, Arrays.copyOf(Files.readAllBytes(zip), 600));
    assertThatThrownBy(() -> GtfsFeed.read("town", zip)).hasMessageContaining("not a whole zip");
  }
}
