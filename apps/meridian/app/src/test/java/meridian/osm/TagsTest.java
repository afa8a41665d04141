package meridian.osm;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TagsTest {
  private static final Profile CAR = ProfileFile.car().profile();

  private static Map<String, String> tags(String text) {
    return Arrays.stream(text.split(",", -1))
        .map(tag -> tag.split("=", 2))
        .collect(toMap(tag -> tag[0], tag -> tag[1], (_, later) -> later));
  }

  private static WayUse way(String tags) {
    return WayUse.of(tags("highway=primary," + tags), CAR).orElseThrow();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      quoteCharacter = '`',
      textBlock =
          """
          access=no,motorcar=yes > OPEN > OPEN
          access=yes,vehicle=no > CLOSED > CLOSED
          motor_vehicle=agricultural;forestry > CLOSED > CLOSED
          motor_vehicle=delivery; destination > LOCAL > LOCAL
          access=customers > LOCAL > LOCAL
          access=permit > PRIVATE > PRIVATE
          access=agricultural > CLOSED > CLOSED
          motor_vehicle:backward=private > OPEN > CLOSED
          highway=track,access=private > CLOSED > CLOSED
          highway=pedestrian,motor_vehicle=delivery > CLOSED > CLOSED
          route=ferry,access=private > CLOSED > CLOSED
          access=whatever > CLOSED > CLOSED
          access=no,motorcar=whatever > CLOSED > CLOSED
          motor_vehicle:forward=no > CLOSED > OPEN
          vehicle:backward=destination > OPEN > LOCAL
          access:forward=no,motorcar=yes > OPEN > OPEN
          motor_vehicle:lanes:forward=no|no > CLOSED > OPEN
          access:lanes=no|yes > OPEN > OPEN
          access:lanes=no| > OPEN > OPEN
          hov=designated > CLOSED > CLOSED
          hov:lanes=designated|yes > OPEN > OPEN
          hov=designated,hov:lanes=designated|yes > OPEN > OPEN
          hov=designated,hov:lanes:forward=designated| > OPEN > CLOSED
          hov=designated,motor_vehicle=yes > OPEN > OPEN
          hov=designated,access=yes > CLOSED > CLOSED
          hov:lanes=designated|designated,motor_vehicle=yes > CLOSED > CLOSED
          access=no,hour_on=07:00,hour_off=09:00 > OPEN > OPEN
          access=private,access:forward=no,hour_on=07:00 > PRIVATE > PRIVATE
          access=private,hour_on=07:00 > PRIVATE > PRIVATE
          access=private,motorcar=no,hour_on=07:00 > PRIVATE > PRIVATE
          maxheight=6'0'' > CLOSED > CLOSED
          maxheight=6 ft 6 in > CLOSED > CLOSED
          maxheight=6 ft 7 in > OPEN > OPEN
          maxheight=6′-2″ > CLOSED > CLOSED
          maxheight=6.5 feet > CLOSED > CLOSED
          maxheight=1.8 meters > CLOSED > CLOSED
          maxweight=3000 lb > CLOSED > CLOSED
          maxweight=1.5 tons > CLOSED > CLOSED
          maxweight=1.5T > CLOSED > CLOSED
          hgv=no,motorcycle=no > OPEN > OPEN
          access:conditional=no @ (22:00-06:00) > OPEN > OPEN
          oneway=yes,oneway:motor_vehicle=no > OPEN > OPEN
          oneway:motorcar=-1 > CLOSED > OPEN
          oneway=alternating > OPEN > OPEN
          oneway=reversible > CLOSED > CLOSED
          junction=circular > OPEN > CLOSED
          highway=motorway,oneway=no > OPEN > OPEN
          highway=track > CLOSED > CLOSED
          highway=track,motorcar=yes > OPEN > OPEN
          highway=pedestrian,motor_vehicle=destination > LOCAL > LOCAL
          highway=footway,access=yes > CLOSED > CLOSED
          highway=steps,motorcar=yes > CLOSED > CLOSED
          highway=construction,motorcar=yes > CLOSED > CLOSED
          highway=service,service=emergency_access > CLOSED > CLOSED
          smoothness=impassable > CLOSED > CLOSED
          maxwidth=1.2 > CLOSED > CLOSED
          width=150 cm > CLOSED > CLOSED
          maxheight=6'2" > CLOSED > CLOSED
          maxheight=7' > OPEN > OPEN
          maxheight=default > OPEN > OPEN
          maxweight:backward=1500 kg > OPEN > CLOSED
          maxweight=3.5 > OPEN > OPEN
          maxlength=4 m > CLOSED > CLOSED
          route=ferry,foot=yes > CLOSED > CLOSED
          route=ferry,foot=yes,motor_vehicle=yes > OPEN > OPEN
          route=ferry,foot=no > OPEN > OPEN
          route=shuttle_train,bicycle=no > OPEN > OPEN
          route=ferry,foot=yes,bicycle=no > CLOSED > CLOSED
          access=no,motor_vehicle:lanes=yes|no > OPEN > OPEN
          access=no,motor_vehicle:lanes:forward=destination|no > LOCAL > CLOSED
          access=no,motor_vehicle:lanes=no| > CLOSED > CLOSED
          route=ferry,motorcar=no > CLOSED > CLOSED
          """)
  void aWayIsOpenAsItsTagsSay(String tags, Access forward, Access backward) {
    assertThat(way(tags).forward().verdict().access()).isEqualTo(forward);
    assertThat(way(tags).backward().verdict().access()).isEqualTo(backward);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          maxspeed=30 > 30
          maxspeed=22.5 > 22.5
          maxspeed=20mph > 32.2
          maxspeed=10 knots > 18.5
          maxspeed=walk > 6
          maxspeed=50;30 > 30
          maxspeed=DE:zone30 > 30
          maxspeed=DE:zone:20 > 20
          maxspeed=RU:urban > 60
          maxspeed=BE-BRU:urban > 30
          zone:traffic=BE-VLG:rural > 70
          maxspeed=CA-ON:rural > 80
          maxspeed=FR-75:rural > 80
          maxspeed=AR:urban > 40
          maxspeed=ZA:urban > 60
          maxspeed=RO:urban > 50
          maxspeed=DE:living_street > 6
          maxspeed:type=GB:zone20 > 32.2
          zone:maxspeed=FR:30 > 30
          maxspeed=signals,source:maxspeed=FR:rural > 80
          maxspeed=70,maxspeed:forward=40 > 40
          maxspeed=70,maxspeed:backward=40,maxspeed:hgv=10 > 70
          maxspeed=70,maxspeed:advisory=50 > 50
          """)
  void aSpeedLimitIsReadInEachSpelling(String tags, double limit) {
    assertThat(way(tags).forward().kilometresPerHour()).isCloseTo(limit * 0.85, within(0.1));
  }

  @ParameterizedTest
  @CsvSource({"45, 2700", "1:30, 5400", "00:10:30, 630", "PT1H5M, 3900", "soon, 0"})
  void aFerrysDurationIsReadInEachSpelling(String duration, long seconds) {
    assertThat(way("route=ferry,duration=" + duration).crossingSeconds()).isEqualTo(seconds);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          barrier=bollard > CLOSED
          barrier=bollard,motorcar=yes > OPEN
          barrier=something_new > CLOSED
          barrier=gate > OPEN
          barrier=gate,access=private > PRIVATE
          barrier=gate,locked=yes > CLOSED
          barrier=lift_gate,access=customers > LOCAL
          barrier=toll_booth > OPEN
          barrier=kerb > CLOSED
          barrier=kerb,kerb=lowered > OPEN
          barrier=height_restrictor,maxheight=1.8 > CLOSED
          barrier=gate,width=1.2 > CLOSED
          barrier=gate,width=3 > OPEN
          barrier=kerb,kerb=lowered,width=1.5 > OPEN
          highway=crossing,barrier=kerb,width=1.5 > OPEN
          barrier=no,width=1 > OPEN
          traffic_calming=hump,width=0.5 > OPEN
          motor_vehicle=no > CLOSED
          highway=traffic_signals > OPEN
          """)
  void aNodeIsPassedAsItsTagsSay(String tags, Access access) {
    assertThat(Barriers.judge(tags(tags), CAR).access()).isEqualTo(access);
  }

  @ParameterizedTest
  @CsvSource({"'10,000 lbs', OPEN", "'3,500 kg', OPEN", "'1,500 kg', CLOSED", "'1,500', CLOSED"})
  void aCommaInPoundsOrKilogramsSetsOffThousands(String limit, Access access) {
    assertThat(SizeLimits.judge(Map.of("maxweight", limit), CAR, "forward").access())
        .isEqualTo(access);
  }
}
