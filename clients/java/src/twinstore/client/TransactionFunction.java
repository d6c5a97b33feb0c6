package twinstore.client;

/** It may run several times, so it must have no side effects. */
@FunctionalInterface
public interface TransactionFunction<T, E extends Exception> {
  T run(Transaction transaction) throws E;
}
