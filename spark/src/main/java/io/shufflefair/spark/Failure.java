package io.shufflefair.spark;

import java.util.Locale;

/** Why there is no ticket or no tunnel. It is never the fault of whoever holds the blocks. */
final class Failure extends Exception {
  /** What is to be done about a kind of failure. */
  enum Remedy {
    /** Try again for as long as it takes: going direct would be the burst that we exist to stop. */
    RETRY,
    /** Do what {@code spark.shufflefair.whenUnavailable} says. */
    BY_SETTING,
    /** Cancel the stage. */
    NONE
  }

  /** The agent's error codes, and a few that only the plugin can see. */
  enum Reason {
    NO_COORDINATOR(Remedy.RETRY),
    NO_DRIVER(Remedy.RETRY),
    NOT_ADMITTED(Remedy.RETRY),
    COFLOW_CLOSED(Remedy.RETRY),
    STALE(Remedy.RETRY),
    NOT_IN_PLACE(Remedy.RETRY),
    SAME_HOST(Remedy.RETRY),
    PEER_DOWN(Remedy.RETRY),
    AGENT_DOWN(Remedy.BY_SETTING),
    AGENT_FULL(Remedy.BY_SETTING),
    UNKNOWN_HOST(Remedy.BY_SETTING),
    PEER_UNREACHABLE(Remedy.BY_SETTING),
    PORT_NOT_ALLOWED(Remedy.BY_SETTING),
    NO_TASK(Remedy.BY_SETTING),
    BAD_TOKEN(Remedy.NONE),
    CANCELLED(Remedy.NONE),
    BAD_REQUEST(Remedy.NONE);

    final Remedy remedy;

    Reason(Remedy remedy) {
      this.remedy = remedy;
    }

    String code() {
      return name().toLowerCase(Locale.ROOT);
    }

    static Reason of(String code) {
      for (Reason reason : values()) {
        if (reason.code().equals(code)) {
          return reason;
        }
      }
      return BAD_REQUEST;
    }
  }

  final Reason reason;
  final boolean unsent; // no agent can have seen the call

  Failure(Reason reason, String message) {
    this(reason, message, false);
  }

  Failure(Reason reason, String message, boolean unsent) {
    super(message, null, false, false);
    this.unsent = unsent;
    this.reason = reason;
  }
}
