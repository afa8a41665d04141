package meridian.generate;

/** The classes of road on a generated map, with the word that ends their names. */
enum Highway {
  STREET("residential", "Street"),
  MAIN_STREET("secondary", "Avenue"),
  COUNTRY_ROAD("primary", "Road");

  private static final String[] STEMS = {
    "Ash", "Birch", "Cedar", "Elm", "Fern", "Hazel", "Holly", "Larch", "Maple", "Oak", "Pine",
    "Reed", "Rose", "Stone", "Thorn", "Willow"
  };

  private static final String[] ENDINGS = {
    "bank", "bridge", "brook", "dale", "field", "ford", "gate", "grove", "hill", "mead", "mill",
    "moor", "ridge", "side", "well", "wood"
  };

  final String tag;
  private final String word;

  Highway(String value, String word) {
    this.tag = "highway=" + value;
    this.word = word;
  }

  /** The class whose speed is nearest to that with which a road was drawn. */
  static Highway of(double metres, int millis) {
    double speed = metres * 3600 / Math.max(1, millis);
    if (speed < (Tile.STREET_KMH + Tile.MAIN_STREET_KMH) / 2) {
      return STREET;
    }
    return speed < (Tile.MAIN_STREET_KMH + Tile.COUNTRY_ROAD_KMH) / 2 ? MAIN_STREET : COUNTRY_ROAD;
  }

  /** The same seed gives the same name. */
  String nameTag(long seed) {
    var dice = new Dice(seed);
    return "name=%s%s %s"
        .formatted(STEMS[dice.below(STEMS.length)], ENDINGS[dice.below(ENDINGS.length)], word);
  }
}
