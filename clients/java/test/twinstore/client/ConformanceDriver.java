package twinstore.client;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Connects the Java client to the conformance tests. tests/conformance/README.md has the protocols. */
final class ConformanceDriver {
  private static final BufferedReader INPUT =
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
  private static final PrintStream OUTPUT = new PrintStream(System.out, true, StandardCharsets.UTF_8);
  private static final Gson GSON = new GsonBuilder().serializeNulls().create();

  /** An absent field is empty or 0. */
  record Command(JsonObject fields) {
    String getText(String name) {
      return fields.has(name) ? fields.get(name).getAsString() : "";
    }

    long getNumber(String name) {
      return fields.has(name) ? fields.get(name).getAsLong() : 0;
    }

    List<String> getTexts(String name) {
      return fields.has(name) ? fields.getAsJsonArray(name).asList().stream().map(JsonElement::getAsString).toList()
                              : List.of();
    }

    Command getObject(String name) {
      return new Command(fields.getAsJsonObject(name));
    }
  }

  private ConformanceDriver() {}

  static Command readCommand() throws IOException {
    String line = INPUT.readLine();
    if (line == null) System.exit(0);
    return new Command(JsonParser.parseString(line).getAsJsonObject());
  }

  static void writeReply(Object reply) {
    OUTPUT.println(GSON.toJson(reply));
  }

  static Map<String, Object> describeError(TwinstoreException error) {
    return new HashMap<>(
        Map.of("error", error.getCode().name().toLowerCase(Locale.ROOT), "message", error.getMessage(), "is_unknown",
            error.isOutcomeUnknown(), "is_disk_full", error.isDiskFull(), "request_id", error.getRequestId()));
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("lab")) LabDriver.serveCommands(new LabDriver()::runCommand);
    var driver = new PolicyDriver();
    while (true) writeReply(driver.handleCommand(readCommand()));
  }
}
