package twinstore.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import twinstore.v1.Add;
import twinstore.v1.Condition;
import twinstore.v1.Delete;
import twinstore.v1.GetRequest;
import twinstore.v1.GetResponse;
import twinstore.v1.Mutation;
import twinstore.v1.Record;
import twinstore.v1.ScanRequest;
import twinstore.v1.ScanResponse;
import twinstore.v1.Value;

/**
 * What one run of a transaction's function has read and written. The first read of a key counts for the whole run, and
 * later reads show the run's own writes. Nothing is written before the function has returned. Use it only within that
 * function. A failed call fails the run, even if the function catches it.
 */
public final class Transaction {
  /** The version that a transaction sees on a record that it has written itself. */
  public static final long UNCOMMITTED_VERSION = Long.MAX_VALUE;
  private static final int MAX_READ_COUNT = 10_000;
  private static final int PAGE_RECORD_COUNT = 1000;
  private static final Pattern TAGGED_PREFIX = Pattern.compile("(?=[^/]+/)[^{]*\\{[^}]+}");
  /** Keys sort by their UTF-8 bytes, and Java's strings by UTF-16 units. */
  private static final Comparator<String> KEY_ORDER =
      (left, right) -> Arrays.compare(left.codePoints().toArray(), right.codePoints().toArray());

  private final TransactionRun run;
  private final boolean usesNearestCopy;
  /** A key within {@code ranges} is absent unless it is in {@code reads}. */
  private final Map<String, Record> reads = new LinkedHashMap<>();
  private final List<Condition.Builder> ranges = new ArrayList<>();
  final Map<String, Mutation> writes = new LinkedHashMap<>();
  boolean mayBeStale;
  TwinstoreException error;
  private boolean isFinished;

  Transaction(TransactionRun run, boolean usesNearestCopy) {
    this.run = run;
    this.usesNearestCopy = usesNearestCopy;
  }

  /** An absent record has version 0 and no value. */
  public Record get(String key) {
    return get(List.of(key)).get(0);
  }

  /** Returns one record per key, in order, with one request. */
  public List<Record> get(List<String> keys) {
    return trackCall(() -> {
      List<String> unknownKeys =
          keys.stream().filter(key -> (!writes.containsKey(key) || writes.get(key).hasAdd()) && !isKnown(key)).toList();
      if (!unknownKeys.isEmpty()) {
        GetRequest request = GetRequest.newBuilder().addAllKeys(unknownKeys).setNearestCopy(usesNearestCopy).build();
        GetResponse response = run.read("Get", request, GetResponse.parser());
        addReads(response.getRecordsList(), response.getMayBeStale());
      }
      return keys.stream().map(this::getVisibleRecord).toList();
    });
  }

  /**
   * Returns all records of {@code prefix}, which must contain a whole {tag}. The commit requires that none has entered
   * or left it.
   */
  public List<Record> scan(String prefix) {
    return scan(prefix, "", "", 0);
  }

  /**
   * The same from {@code startKey} to before {@code endKey}, which may be empty. Unless {@code limit} is 0, it reads
   * only that many records.
   */
  public List<Record> scan(String prefix, String startKey, String endKey, int limit) {
    return trackCall(() -> {
      if (!TAGGED_PREFIX.matcher(prefix).lookingAt()) {
        throw refuseCall("prefix is \"" + prefix
            + "\"; a scan in a transaction needs a keyspace and a whole {tag}, so that the commit can validate it");
      }
      if (limit < 0) throw refuseCall("limit is " + limit + "; expected at least 0");
      Condition.Builder range = Condition.newBuilder().setPrefix(prefix).setStartKey(startKey).setEndKey(endKey);
      if (!isInRange(KEY_ORDER.compare(prefix, startKey) > 0 ? prefix : startKey, range)) return List.of();
      return scanPages(range, limit == 0 ? Integer.MAX_VALUE : limit);
    });
  }

  private List<Record> scanPages(Condition.Builder range, int limit) {
    ScanRequest.Builder request = ScanRequest.newBuilder()
                                      .setPrefix(range.getPrefix())
                                      .setStartKey(range.getStartKey())
                                      .setEndKey(range.getEndKey())
                                      .setSinglePage(true)
                                      .setNearestCopy(usesNearestCopy);
    List<Record> records = List.of();
    do {
      ScanResponse page = run.read(
          "Scan", request.setLimit(Math.min(limit - records.size(), PAGE_RECORD_COUNT)).build(), ScanResponse.parser());
      addReads(page.getRecordsList(), page.getMayBeStale());
      if (!ranges.contains(range)) ranges.add(range);
      range.setEndKey(page.getNextStartKey().isEmpty() ? request.getEndKey() : page.getNextStartKey());
      records = Stream.concat(reads.keySet().stream(), writes.keySet().stream())
                    .distinct()
                    .filter(key -> isInRange(key, range))
                    .sorted(KEY_ORDER)
                    .map(this::getVisibleRecord)
                    .filter(visible -> visible.getVersion() != 0)
                    .limit(limit)
                    .toList();
      request.setStartKey(page.getNextStartKey());
    } while (!request.getStartKey().isEmpty() && records.size() < limit);
    return records;
  }

  public void put(String key, String text) {
    put(key, Value.newBuilder().setText(text).build());
  }

  public void put(String key, byte[] data) {
    put(key, Value.newBuilder().setData(ByteString.copyFrom(data)).build());
  }

  public void put(String key, long integer) {
    put(key, Value.newBuilder().setInteger(integer).build());
  }

  public void put(String key, Value value) {
    trackWrite(key, () -> Mutation.newBuilder().setPut(value));
  }

  public void delete(String key) {
    trackWrite(key, () -> Mutation.newBuilder().setDelete(Delete.getDefaultInstance()));
  }

  /** Concurrent adds do not conflict, unless the function also reads {@code key}. */
  public void add(String key, long delta) {
    add(key, delta, false);
  }

  /** With {@code returnValue}, the sum is in the response's results, and the commit locks the record. */
  public void add(String key, long delta, boolean returnValue) {
    trackWrite(key, () -> {
      Mutation earlier = writes.getOrDefault(key, Mutation.getDefaultInstance());
      if (!earlier.hasPut() && !earlier.hasDelete()) {
        long sum =
            computeSum(key, Value.newBuilder().setInteger(earlier.getAdd().getDelta()).build(), delta).getInteger();
        return Mutation.newBuilder().setAdd(
            Add.newBuilder().setDelta(sum).setReturnValue(returnValue || earlier.getAdd().getReturnValue()));
      }
      if (returnValue)
        throw refuseCall("add to key \"" + key + "\" with returnValue follows a put or delete of it; use get");
      return Mutation.newBuilder().setPut(computeSum(key, earlier.getPut(), delta));
    });
  }

  /** Waits for a call of another thread, and refuses later ones. */
  synchronized void finish() {
    isFinished = true;
  }

  List<Condition> listConditions() {
    List<Condition> conditions = new ArrayList<>();
    reads.forEach(
        (key, read) -> conditions.add(Condition.newBuilder().setKey(key).setVersion(read.getVersion()).build()));
    ranges.forEach(range -> conditions.add(range.build()));
    return conditions;
  }

  /** Whether the reads are known to have been current at one moment, without a commit. */
  boolean isLinearizable() {
    return !mayBeStale && ranges.isEmpty() && reads.size() <= 1;
  }

  private void trackWrite(String key, Supplier<Mutation.Builder> buildMutation) {
    trackCall(() -> writes.put(key, buildMutation.get().setKey(key).build()));
  }

  private synchronized<T> T trackCall(Supplier<T> call) {
    if (isFinished) throw new TwinstoreException(Code.FAILED_PRECONDITION, "the transaction's function has returned");
    if (error != null) throw error;
    try {
      return call.get();
    } catch (TwinstoreException failure) {
      error = failure;
      throw failure;
    }
  }

  private boolean isKnown(String key) {
    return reads.containsKey(key) || ranges.stream().anyMatch(range -> isInRange(key, range));
  }

  /** A later read may contradict an earlier one. The commit validates only the earlier, so the later is hidden. */
  private void addReads(List<Record> records, boolean isFromCopy) {
    mayBeStale |= isFromCopy;
    for (Record read : records) {
      if (!isKnown(read.getKey())) reads.put(read.getKey(), read);
    }
    if (reads.size() > MAX_READ_COUNT)
      throw refuseCall("the transaction has read more than " + MAX_READ_COUNT + " records");
  }

  private Record getVisibleRecord(String key) {
    Record absent = Record.newBuilder().setKey(key).build();
    Record stored = reads.getOrDefault(key, absent);
    Mutation write = writes.get(key);
    if (write == null) return stored;
    if (write.hasDelete()) return absent;
    Value value = write.hasPut() ? write.getPut() : computeSum(key, stored.getValue(), write.getAdd().getDelta());
    return absent.toBuilder().setVersion(UNCOMMITTED_VERSION).setValue(value).build();
  }

  private static boolean isInRange(String key, Condition.Builder range) {
    return key.startsWith(range.getPrefix()) && KEY_ORDER.compare(key, range.getStartKey()) >= 0
        && (range.getEndKey().isEmpty() || KEY_ORDER.compare(key, range.getEndKey()) < 0);
  }

  private static Value computeSum(String key, Value base, long delta) {
    if (base.hasText() || base.hasData())
      throw refuseCall("add to key \"" + key + "\": the record does not hold an integer");
    try {
      return Value.newBuilder().setInteger(Math.addExact(base.getInteger(), delta)).build();
    } catch (ArithmeticException overflow) {
      throw refuseCall("add to key \"" + key + "\": delta " + delta + " takes the sum out of the 64-bit integer range");
    }
  }

  private static TwinstoreException refuseCall(String message) {
    return new TwinstoreException(Code.INVALID_ARGUMENT, message);
  }
}
