package io.shufflefair.spark;

/** What lets a stage's fetches into tunnels. */
final class Ticket {
  final String text;

  /** It is the tenant's standing ticket, as no coflow could be registered for the stage. */
  final boolean standing;

  Ticket(String text, boolean standing) {
    this.text = text;
    this.standing = standing;
  }

  boolean sameAs(Ticket other) {
    return other != null && text.equals(other.text);
  }
}
