package twinstore.client;

/** Under overload, reports are refused first, and counters last. */
public enum Priority { COUNTER, BATCH, REPORT }
