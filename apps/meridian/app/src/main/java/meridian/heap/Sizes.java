package meridian.heap;

/** The heap that objects take under the services' collector, whose references have eight bytes. */
public final class Sizes {
  private static final int ARRAY_BYTES = 16;
  private static final int STRING_BYTES = 32;

  private Sizes() {}

  public static long ofArray(long length, int bytesEach) {
    return ARRAY_BYTES + ((length * bytesEach + 7) & ~7L);
  }

  public static long of(int[] numbers) {
    return ofArray(numbers.length, Integer.BYTES);
  }

  public static long of(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > 0xff) return STRING_BYTES + ofArray(text.length(), Character.BYTES);
    }
    return STRING_BYTES + ofArray(text.length(), Byte.BYTES);
  }
}
