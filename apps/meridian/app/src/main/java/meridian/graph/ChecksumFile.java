package meridian.graph;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The file {@code NAME.md5}, which the publishers of maps offer beside each download. */
public final class ChecksumFile {
  /** It comes first in the output of GNU's tool, and last in that of BSD's. */
  private static final Pattern SUM =
      Pattern.compile("(?i)\\A\\W*([0-9a-f]{32})\\b|= ?([0-9a-f]{32})\\b");

  private ChecksumFile() {}

  /**
   * Returns whether a checksum lies beside a file.
   *
   * @throws BadInputException if one does, and the file does not match it
   */
  public static boolean vouchesFor(Path file) {
    Path beside = file.resolveSibling(file.getFileName() + ".md5");
    if (!Files.exists(beside)) {
      return false;
    }
    if (!expected(beside).equalsIgnoreCase(actual(file))) {
      throw new BadInputException(
          "%s does not have the checksum in %s, so it is cut short, damaged or of another date; download both again"
              .formatted(file, beside.getFileName()));
    }
    return true;
  }

  private static String expected(Path checksum) {
    try {
      Matcher sum = SUM.matcher(Files.readString(checksum, StandardCharsets.ISO_8859_1));
      if (!sum.find()) {
        throw new BadInputException(
            checksum + " holds no MD5 checksum; download it again, or delete it");
      }
      return sum.group(sum.group(1) != null ? 1 : 2);
    } catch (IOException e) {
      throw InputFiles.unreadable(checksum, e);
    }
  }

  private static String actual(Path file) {
    try (InputStream bytes = Files.newInputStream(file)) {
      var digesting = new DigestInputStream(bytes, MessageDigest.getInstance("MD5"));
      digesting.transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(digesting.getMessageDigest().digest());
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this Java has no MD5", e);
    }
  }
}
