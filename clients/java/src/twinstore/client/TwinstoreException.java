package twinstore.client;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** A failed call. A failed condition is a result, not an exception. */
public final class TwinstoreException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_EARLIER_CAUSE_COUNT = 3;

  private final Code code;
  private final String text;
  long retryAfterMs;
  private boolean isDiskFull;
  private String requestId = "";
  private String transactionId = "";
  private String outcomeKey = "";

  TwinstoreException(Code code, String text) {
    super(code.name().toLowerCase(Locale.ROOT) + ": " + text);
    this.code = code;
    this.text = text;
  }

  public Code getCode() {
    return code;
  }

  /** False if the call certainly applied nothing. */
  public boolean isOutcomeUnknown() {
    return code.isAmbiguous();
  }

  /** With {@link Code#RESOURCE_EXHAUSTED}: waiting will not help. */
  public boolean isDiskFull() {
    return isDiskFull;
  }

  /** The delay that a busy reply asks for; zero if none. */
  public Duration getRetryAfter() {
    return Duration.ofMillis(retryAfterMs);
  }

  /** The node's Twinstore-Request-Id, which leads to its log lines. Empty if no node replied. */
  public String getRequestId() {
    return requestId;
  }

  /** With the outcome key, the name with which to repeat, look up or abort the transaction. Empty for other calls. */
  public String getTransactionId() {
    return transactionId;
  }

  public String getOutcomeKey() {
    return outcomeKey;
  }

  TwinstoreException setName(String id, String key) {
    if (!key.isEmpty()) {
      transactionId = id;
      outcomeKey = key;
    }
    return this;
  }

  /** The copy has the stack trace of the current thread. */
  TwinstoreException reword(Code newCode, String newText) {
    var copy = new TwinstoreException(newCode, newText);
    copy.initCause(getCause());
    copy.retryAfterMs = retryAfterMs;
    copy.isDiskFull = isDiskFull;
    copy.requestId = requestId;
    return copy;
  }

  TwinstoreException copyForCaller() {
    return reword(code, text);
  }

  /** A failed read applies nothing, whatever its code. CANCELED stays, because a retry would fail too. */
  TwinstoreException convertReadError() {
    return isOutcomeUnknown() && code != Code.CANCELED ? reword(Code.UNAVAILABLE, text) : this;
  }

  /** For a response whose status is not 200. */
  static TwinstoreException decodeResponse(String url, Transport.Response response) {
    TwinstoreException error;
    try {
      JsonObject document =
          JsonParser.parseString(new String(response.body(), StandardCharsets.UTF_8)).getAsJsonObject();
      Code code = Code.valueOf(document.get("code").getAsString().toUpperCase(Locale.ROOT));
      error = new TwinstoreException(code, document.has("message") ? document.get("message").getAsString() : "");
    } catch (RuntimeException cause) {
      error =
          new TwinstoreException(Code.UNKNOWN, url + ": HTTP status " + response.status() + " without a Connect body");
    }
    // Only a node sends this header. A refusal without it may come from a proxy that forwarded the request.
    if (error.code == Code.CANCELED
        || !error.isOutcomeUnknown() && !response.getHeader("twinstore-not-applied").equals("true")) {
      error = new TwinstoreException(Code.UNKNOWN, error.getMessage());
    }
    long milliseconds = parseNumber(response.getHeader("twinstore-retry-after-ms"));
    error.retryAfterMs = milliseconds > 0 ? milliseconds : 1000 * parseNumber(response.getHeader("retry-after"));
    error.isDiskFull = response.hasHeader("twinstore-disk-full");
    error.requestId = response.getRequestId();
    return error;
  }

  private static long parseNumber(String header) {
    return header.matches("[0-9]{1,10}") ? Long.parseLong(header) : 0;
  }

  /** Returns the error of a call whose attempts failed with {@code errors}, in that order. */
  static TwinstoreException combineErrors(List<TwinstoreException> errors, boolean isReadOnly) {
    if (errors.isEmpty())
      return new TwinstoreException(Code.UNAVAILABLE, "the timeout elapsed before the request was sent");
    TwinstoreException error = errors.get(errors.size() - 1);
    // The last attempt had only the rest of the timeout, so its failure must not hide why the others failed.
    if (error.code.isTransient()) {
      if (isReadOnly || error.code == Code.UNAVAILABLE) {
        error = errors.stream()
                    .filter(other -> other.code == Code.RESOURCE_EXHAUSTED)
                    .reduce(error, (earlier, later) -> later);
      }
      String text = error.text;
      String causes = errors.stream()
                          .filter(other -> !other.isOutcomeUnknown() && !other.text.equals(text))
                          .map(other -> "; an earlier attempt failed: " + other.text)
                          .distinct()
                          .limit(MAX_EARLIER_CAUSE_COUNT)
                          .collect(Collectors.joining());
      error = error.reword(error.code, text + causes);
    }
    if (!isReadOnly && !error.isOutcomeUnknown() && errors.stream().anyMatch(TwinstoreException::isOutcomeUnknown)) {
      error = error.reword(Code.UNKNOWN, "an earlier attempt may have been applied; then " + error.getMessage());
    }
    for (int index = errors.size() - 1; index >= 0 && error.requestId.isEmpty(); index--) {
      error.requestId = errors.get(index).requestId;
    }
    return error;
  }
}
