package blackboard.s3;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;

import blackboard.backup.Target;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A prefix in a bucket. The AWS SDK finds the region, the credentials and any other server's
 * endpoint in its usual places. The server must honour {@code If-None-Match} on a put, or it could
 * not stop a second follower.
 */
public final class S3Target implements Target {
  private static final Pattern ADDRESS = Pattern.compile("s3://([^/]+)/*(.*?)/*");

  /** A socket's own timeout does not cover a write to a server that has stopped reading. */
  private static final Duration ATTEMPT = Duration.ofMinutes(2);

  private static final Duration SILENCE = Duration.ofSeconds(10);

  /** Opens {@code s3://} addresses. */
  public static final class Provider implements Target.Provider {
    @Override
    public Optional<Target> open(String address) throws IOException {
      Matcher parts = ADDRESS.matcher(address);
      return parts.matches()
          ? Optional.of(new S3Target(parts.group(1), parts.group(2)))
          : Optional.empty();
    }
  }

  private final String bucket;
  private final String prefix;
  private final S3Client s3;

  private S3Target(String bucket, String path) throws IOException {
    this.bucket = bucket;
    prefix = path.isEmpty() ? "" : path + "/";
    // Other servers seldom have a host name for each bucket, or know AWS's trailing checksums.
    boolean isOtherServer =
        System.getenv("AWS_ENDPOINT_URL") != null || System.getenv("AWS_ENDPOINT_URL_S3") != null;
    s3 =
        call(() -> {
          var builder =
              S3Client.builder()
                  .httpClientBuilder(UrlConnectionHttpClient.builder().socketTimeout(SILENCE))
                  .overrideConfiguration(it -> it.apiCallAttemptTimeout(ATTEMPT));
          if (isOtherServer) {
            builder
                .forcePathStyle(true)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED);
          }
          return builder.build();
        });
  }

  @Override
  public boolean create(String folder, String name, byte[] bytes) throws IOException {
    return call(() -> {
      try {
        s3.putObject(
            it -> it.bucket(bucket).key(keyOf(folder, name)).ifNoneMatch("*"),
            RequestBody.fromBytes(bytes));
        return true;
      } catch (S3Exception e) {
        if (e.statusCode() == HTTP_PRECON_FAILED) return false;
        throw e;
      }
    });
  }

  @Override
  public Optional<byte[]> read(String folder, String name) throws IOException {
    return call(() -> {
      try {
        return Optional.of(
            s3.getObjectAsBytes(it -> it.bucket(bucket).key(keyOf(folder, name)))
                .asByteArrayUnsafe());
      } catch (NoSuchKeyException _) {
        return Optional.empty();
      } catch (S3Exception e) {
        // A server may hide that a key is missing from whoever may not list the whole bucket.
        if (e.statusCode() == HTTP_FORBIDDEN && !isListed(keyOf(folder, name))) {
          return Optional.empty();
        }
        throw e;
      }
    });
  }

  private boolean isListed(String key) {
    return s3.listObjectsV2(it -> it.bucket(bucket).prefix(key).maxKeys(1)).contents().stream()
        .anyMatch(it -> it.key().equals(key));
  }

  @Override
  public List<String> list(String folder, String after, String before) throws IOException {
    String start = keyOf(folder, "");
    return call(() ->
        s3
            .listObjectsV2Paginator(it ->
                it.bucket(bucket).prefix(start).startAfter(after.isEmpty() ? null : start + after))
            .contents()
            .stream()
            .map(it -> it.key().substring(start.length()))
            .takeWhile(name -> name.compareTo(before) < 0)
            .toList());
  }

  @Override
  public void delete(String folder, String name) throws IOException {
    var _ = call(() -> s3.deleteObject(it -> it.bucket(bucket).key(keyOf(folder, name))));
  }

  private String keyOf(String folder, String name) {
    return prefix + folder + "/" + name;
  }

  private <T> T call(Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (SdkException | UncheckedIOException e) {
      throw new IOException(this + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    s3.close();
  }

  @Override
  public String toString() {
    return ("s3://" + bucket + "/" + prefix).replaceFirst("/$", "");
  }
}
