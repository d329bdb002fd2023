import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonPrimitive;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Asks a local `qcmesh gateway` for a verdict, and prints what a payment service must do. It needs Java 17 and Gson 2.10. */
public final class Verify {
  private static final String COMMITTEE = "example";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final long ATTEMPT_TIMEOUT_MS = 2_500; // the gateway answers within 2 s
  private static final int RETRY_DELAY_MS = 100;
  private static final Pattern HTTP_RESPONSE = Pattern.compile("HTTP/1\\.[01] (\\d{3}) .*?\r\n\r\n(.+)", Pattern.DOTALL);
  private static final Gson GSON = new Gson();

  record Result(String verdict, String message, int retryAfterMs, List<String> possiblyAcceptedDigests, boolean historyIncomplete) {
    static Result buildHold(String message) {
      return new Result("VERDICT_HOLD", message, RETRY_DELAY_MS, List.of(), false);
    }

    String chooseAction() {
      return switch (verdict) {
        case "VERDICT_ACCEPT" -> "pay";
        case "VERDICT_REFUSE" -> possiblyAcceptedDigests.isEmpty() && !historyIncomplete ? "do not pay" : "reconcile";
        default -> "retry";
      };
    }
  }

  /** The mesh sees only a digest, so the service must tie the certificate to its payload. */
  static void checkCertificate(JsonObject certificate, byte[] payload) throws NoSuchAlgorithmException {
    String digest = Base64.getEncoder().encodeToString(MessageDigest.getInstance("SHA-256").digest(payload));
    Map.of("committee", COMMITTEE, "headDigest", digest).forEach((field, expected) -> {
      if (!new JsonPrimitive(expected).equals(certificate.get(field))) {
        throw new IllegalArgumentException("%s is %s, expected \"%s\"".formatted(field, certificate.get(field), expected));
      }
    });
  }

  /** Returns the whole HTTP response. java.net.http has no Unix sockets; with HTTP/1.0, the response ends with the connection. */
  static String sendRequest(Path socketPath, byte[] body) throws IOException {
    String header = "POST /qcmesh.v1.VerifierService/Verify HTTP/1.0\r\nHost: localhost\r\n"
        + "Content-Type: application/json\r\nContent-Length: " + body.length + "\r\n\r\n";
    try (SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX)) {
      // A channel has no timeout, but closing it ends a blocked call.
      CompletableFuture.delayedExecutor(ATTEMPT_TIMEOUT_MS, TimeUnit.MILLISECONDS, Runnable::run).execute(() -> closeChannel(channel));
      channel.connect(UnixDomainSocketAddress.of(socketPath));
      Channels.newOutputStream(channel).write(header.getBytes(UTF_8));
      Channels.newOutputStream(channel).write(body);
      return new String(Channels.newInputStream(channel).readAllBytes(), UTF_8);
    }
  }

  private static void closeChannel(SocketChannel channel) {
    try {
      channel.close();
    } catch (IOException error) {
      System.err.println("close the connection to the gateway: " + error);
    }
  }

  /** Makes one attempt. An unknown outcome is returned as a hold. A malformed request or a revoked identity is an exception. */
  static Result postCertificate(Path socketPath, JsonObject certificate) {
    try {
      var response = HTTP_RESPONSE.matcher(sendRequest(socketPath, GSON.toJson(Map.of("certificate", certificate)).getBytes(UTF_8)));
      if (!response.matches()) {
        return Result.buildHold(socketPath + ": the response is incomplete");
      }
      int status = Integer.parseInt(response.group(1));
      if (status == 200) {
        return GSON.fromJson(response.group(2), Result.class);
      }
      String message = "HTTP status " + status + ": " + response.group(2);
      if (status < 500) {
        throw new IllegalArgumentException(message);
      }
      return Result.buildHold(message);
    } catch (ClosedChannelException error) {
      return Result.buildHold(socketPath + ": no response within " + ATTEMPT_TIMEOUT_MS + " ms");
    } catch (IOException | JsonParseException error) {
      return Result.buildHold(socketPath + ": " + error);
    }
  }

  /** Returns an acceptance, a refusal or, after TIMEOUT, the last hold. */
  static Result verifyCertificate(Path socketPath, JsonObject certificate) throws InterruptedException {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      Result result = postCertificate(socketPath, certificate);
      if (!result.verdict().equals("VERDICT_HOLD") || System.nanoTime() - deadline > 0) {
        return result;
      }
      Thread.sleep((long) (result.retryAfterMs() * ThreadLocalRandom.current().nextDouble(1, 2)));
    }
  }

  public static void main(String[] arguments) throws InterruptedException, NoSuchAlgorithmException {
    if (arguments.length != 3) {
      System.err.println("usage: java -cp gson.jar Verify.java SOCKET_PATH PAYLOAD_FILE CERTIFICATE_FILE");
      System.exit(1);
    }
    try {
      JsonObject certificate = GSON.fromJson(Files.readString(Path.of(arguments[2])), JsonObject.class);
      if (certificate == null) {
        throw new IllegalArgumentException("the file is empty, expected a certificate");
      }
      checkCertificate(certificate, Files.readAllBytes(Path.of(arguments[1])));
      Result result = verifyCertificate(Path.of(arguments[0]), certificate);
      System.out.println(result.chooseAction() + ": " + result.message());
      System.exit(result.chooseAction().equals("pay") ? 0 : 1);
    } catch (IOException | JsonParseException | IllegalArgumentException error) {
      System.err.println(arguments[2] + ": " + error);
      System.exit(1);
    }
  }
}
