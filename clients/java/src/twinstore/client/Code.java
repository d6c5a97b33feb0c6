package twinstore.client;

/** The error codes of the Connect protocol. */
public enum Code {
  /** The calling thread was interrupted. */
  CANCELED,
  UNKNOWN,
  INVALID_ARGUMENT,
  DEADLINE_EXCEEDED,
  NOT_FOUND,
  ALREADY_EXISTS,
  PERMISSION_DENIED,
  RESOURCE_EXHAUSTED,
  FAILED_PRECONDITION,
  ABORTED,
  OUT_OF_RANGE,
  UNIMPLEMENTED,
  INTERNAL,
  UNAVAILABLE,
  DATA_LOSS,
  UNAUTHENTICATED;

  boolean isAmbiguous() {
    return this == CANCELED || this == UNKNOWN || this == DEADLINE_EXCEEDED || this == INTERNAL || this == DATA_LOSS;
  }

  /** Whether the same call may succeed later. */
  boolean isTransient() {
    return this == UNKNOWN || this == DEADLINE_EXCEEDED || this == UNAVAILABLE || this == RESOURCE_EXHAUSTED;
  }
}
