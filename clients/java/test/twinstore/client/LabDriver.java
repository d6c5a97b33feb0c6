package twinstore.client;

import com.google.gson.JsonPrimitive;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import twinstore.client.ConformanceDriver.Command;
import twinstore.v1.Add;
import twinstore.v1.Change;
import twinstore.v1.CommitRequest;
import twinstore.v1.Condition;
import twinstore.v1.Mutation;
import twinstore.v1.Outcome;
import twinstore.v1.ReadChangesResponse;
import twinstore.v1.Record;
import twinstore.v1.ScanRequest;
import twinstore.v1.Totals;
import twinstore.v1.Value;

final class LabDriver {
  interface Handler {
    Object runCommand(Command command) throws Exception;
  }

  private static final class FunctionException extends Exception {
    private static final long serialVersionUID = 1;
  }

  private Client client;
  private String feedToken;

  /** Returns the value of the command "return". */
  static Object serveCommands(Handler handler) throws Exception {
    while (true) {
      Command command = ConformanceDriver.readCommand();
      if (command.getText("op").equals("return")) return command.fields().get("value");
      if (command.getText("op").equals("raise")) throw new FunctionException();
      if (command.getText("op").equals("cancel")) throw new InterruptedException();
      try {
        Object reply = handler.runCommand(command);
        ConformanceDriver.writeReply(reply instanceof Map ? reply : Collections.singletonMap("result", reply));
      } catch (TwinstoreException error) {
        ConformanceDriver.writeReply(ConformanceDriver.describeError(error));
      } catch (InterruptedException error) {
        ConformanceDriver.writeReply(Map.of("error", "canceled", "is_unknown", false));
      } catch (FunctionException error) {
        ConformanceDriver.writeReply(Map.of("error", "not_found", "is_unknown", false));
      }
    }
  }

  Object runCommand(Command command) throws Exception {
    String id = command.getText("id");
    String outcomeKey = command.getText("outcome_key");
    switch (command.getText("op")) {
      case "open":
        client = new Client(ClientConfig.readFile(Path.of(command.getText("config"))))
                     .withTimeout(Duration.ofMillis(command.getNumber("timeout_ms")))
                     .withActor(command.getText("actor"));
        return null;
      case "get":
        return describeRecords(client.get(command.getTexts("keys")), 0);
      case "commit":
        var request = CommitRequest.newBuilder().setTransactionId(id).setOutcomeKey(outcomeKey);
        request.addMutations(Mutation.newBuilder()
                .setKey(command.getText("key"))
                .setAdd(Add.newBuilder().setDelta(command.getNumber("delta"))));
        for (String key : command.getTexts("absent")) request.addConditions(Condition.newBuilder().setKey(key));
        return describeCommit(client.commit(request.build()));
      case "abort":
        return describeCommit(client.abortTransaction(id, outcomeKey));
      case "transaction":
        return describeCommit(client.runTransaction(id, outcomeKey, LabDriver::runFunction));
      case "snapshot":
        try (Snapshot snapshot = client.openSnapshot(command.getTexts("prefixes"))) {
          ConformanceDriver.writeReply(Collections.singletonMap("result", null));
          return serveCommands(step -> readSnapshot(snapshot, step));
        }
      case "start_feed":
        feedToken = client.readChanges(command.getText("prefix"), "").getNextToken();
        return List.of();
      case "follow":
        return followChanges(command);
      case "aggregate":
        return describeTotals(client.aggregate(parseRange(command)));
      default:
        return describeRecords(client.scan(parseRange(command)), command.getNumber("pause_ms"));
    }
  }

  private static Object readSnapshot(Snapshot snapshot, Command command) {
    if (command.getText("op").equals("aggregate")) return describeTotals(snapshot.aggregate(parseRange(command)));
    return describeRecords(snapshot.scan(parseRange(command)), command.getNumber("pause_ms"));
  }

  private Object followChanges(Command command) {
    List<Object> changes = new ArrayList<>();
    for (ReadChangesResponse page : client.followChanges(command.getText("prefix"), feedToken)) {
      for (Change change : page.getChangesList()) {
        changes.add(Arrays.asList(
            change.getRecord().getKey(), describeValue(change.getRecord().getValue()), change.getActor()));
      }
      if (changes.size() >= command.getNumber("count")) break;
    }
    return changes;
  }

  private static Object runFunction(Transaction transaction) throws Exception {
    ConformanceDriver.writeReply(Map.of("result", "run"));
    return serveCommands(command -> runInTransaction(transaction, command));
  }

  private static Object runInTransaction(Transaction transaction, Command command) {
    String operation = command.getText("op");
    String key = command.getText("key");
    if (operation.equals("get")) return describeRecords(transaction.get(command.getTexts("keys")), 0);
    if (operation.equals("scan")) {
      ScanRequest range = parseRange(command);
      return describeRecords(
          transaction.scan(range.getPrefix(), range.getStartKey(), range.getEndKey(), range.getLimit()), 0);
    }
    if (operation.equals("add")) transaction.add(key, command.getNumber("delta"));
    if (operation.equals("delete")) transaction.delete(key);
    JsonPrimitive value = command.fields().getAsJsonPrimitive("value");
    if (value != null && value.isString()) transaction.put(key, value.getAsString());
    if (value != null && value.isNumber()) transaction.put(key, value.getAsLong());
    return null;
  }

  private static ScanRequest parseRange(Command command) {
    return ScanRequest.newBuilder()
        .setPrefix(command.getText("prefix"))
        .setStartKey(command.getText("start_key"))
        .setEndKey(command.getText("end_key"))
        .setLimit((int) command.getNumber("limit"))
        .build();
  }

  private static Object describeValue(Value value) {
    if (value.hasInteger()) return value.getInteger();
    return value.hasText() ? value.getText() : null;
  }

  private static Object describeRecords(Iterable<Record> records, long pauseMs) {
    List<Object> result = new ArrayList<>();
    for (Record stored : records) {
      result.add(Arrays.asList(stored.getKey(), describeValue(stored.getValue())));
      if (pauseMs > 0) Dispatcher.sleep(pauseMs);
    }
    return result;
  }

  private static Object describeTotals(Totals totals) {
    return List.of(totals.getRecordCount(), totals.getIntegerCount(), totals.getSum());
  }

  private static Object describeCommit(CommitResult<?> commit) {
    boolean isAborted = commit.response().getOutcome() == Outcome.OUTCOME_ABORTED;
    Map<String, Object> reply = new HashMap<>();
    reply.put("result", commit.isCommitted() ? "committed" : isAborted ? "aborted" : "conflict");
    reply.put("request_id", commit.requestId());
    reply.put("value", commit.value());
    return reply;
  }
}
